# A controller accepted a copy without its last catalog changes (partly open)

**Found by** an independent model, and left open by [an earlier fix](incomplete-copy-at-new-url.md).

**Symptom.** The bucket was copied, a password was rotated, and the nodes were stopped and moved to the copy. It had the last heartbeat, so the controller accepted it, and the old password was valid again.

**Cause.** A heartbeat in 5 s says nothing about the catalog changes after it.

**Fix.** At a clean stop, a controller stores and records one more heartbeat after its last API request has ended. No copy from an instant before the stop has that one.

**Cost.** A GET, a PUT and a flush for each stop. During an outage of the store, the stop takes 5 s longer, and logs a warning.

**Still open.** A controller that is killed, or whose last heartbeat fails. A copy that is not of one instant can also have the heartbeat without an earlier change.

**Left to try.** The controller keeps each tenant's last written version on its disk before it acknowledges the change, and compares those with the store. That adds a flush to each restore,
makes the catalog depend on that disk, and needs a reset at each recovery. It was not built.

**Tests.** `stopped_controller_refuses_a_copy_without_its_last_change`. `killed_controller_refuses_a_copy_without_its_last_change` is expected to fail.
