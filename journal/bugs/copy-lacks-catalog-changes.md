# A controller accepted a copy without its last catalog changes (partly open)

**Found by** an independent model, and left open by [an earlier fix](incomplete-copy-at-new-url.md).

**Symptom.** The bucket was copied, a password was rotated, and the nodes were stopped and moved to the copy. It had the last heartbeat, so the controller accepted it, and the old password was valid again.

**Cause.** A heartbeat in 5 s says nothing about the catalog changes after it.

**Fix.** At a clean stop, a controller stores and records one more heartbeat after its last API request has ended. No copy from an instant before the stop has that one.

**Cost.** A GET, a PUT and a flush for each stop. During an outage of the store, the stop takes 5 s longer, and logs a warning.

That left a controller that is killed, or whose last heartbeat fails, and a copy that has the heartbeat without an earlier change.

**Second fix.** A controller keeps the newest version of each record that it has written or read in `catalog.versions` in its data directory, and flushes that before it acknowledges a change.
At a new location, it reads each of those records before its first write there, and exits if one is missing or earlier. A controller that remembers no store deletes the file, so a recovery resets it.

| Rejected | Why |
|---|---|
| Waiting for the flush without a limit | A controller's failed disk would stop failovers. The wait ends after 250 ms. Appends do not queue behind flushes, so a slow flush loses a version only with a power failure |
| The check at every start | It reads every record. At the same URL, each read compares its own record |

**Cost.** An append and a shared flush for each catalog write, concurrent with the copies on log nodes. About 100 bytes of memory and disk for each tenant name, also after its purge, and one GET for each at a new location.

An independent model timed restores through the API, with debug builds on 32 cores at a load of about 200. Each figure is the median of 15 restores, and the runs of each pair alternated.

| Cluster | Medians, in ms |
|---|---|
| On ext4, an earlier commit without the file | 62, 58, 64, 74, 56, 58 |
| On ext4, with the file | 82, 76, 51, 61, 44, 71 |
| In memory | 42, 45, 58 |
| In memory, with the controller's directory on ext4 | 63, 49, 57 |
| In memory, while every write of the file fails | 310 |

So the flush's cost is within the noise of that machine, and a failed disk adds the timeout to each restore.

**Still open.** The controller that made the change does not take part, because its disk is lost or has stalled, or because another one has accepted the copy before it starts. It then exits, but too late.

**Left to try.** At a new location, no controller accepts the copy until each registered one has passed its check, or is removed. It was not built.

**Tests.** `stopped_controller_refuses_a_copy_without_its_last_change`, and `killed_controller_refuses_a_copy_without_its_last_change`, which was an expected failure. `controller_without_its_versions_refuses_a_copy_without_its_last_change` is expected to fail.
