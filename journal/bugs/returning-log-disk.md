# A removed log node revived a deleted branch, and a retired one blocked it

Found by independent models that tested the operator's tools and the log. A design review by another found the common cause.

**Symptoms.**
- Two log nodes were removed, and the branch was restored, promoted over and deleted. One node then started with its disk, and the old
  writer acknowledged 20 of 20 commits on the URL of `main`.
- After the same recovery with emptied nodes, removing one of them made promotion, verification, rotation and deletion fail for good.
- A node that was replaced at a new address kept a log with a rebooted member waiting, and no command released it.
- A change toward a spare that had failed was never reverted, so after a reboot the log waited for a node that never held it.

**Cause.** Each process inferred a loss from its present topology, and nothing recorded that a fence had been skipped for it.

**Fix.** `lost_disks` has the one definition. A fence of a log without a quorum stores the lost disks in the cluster record, and raises the
term of the remaining member. A repair pass fences the logs of a stored disk that has returned, and only then removes the entry. It also
stores the disks of members whose nodes are removed. A target that cannot join is reverted. `node remove` refuses a node that answers pings.

Making an entry final was rejected: it would turn a mount error into the loss of unarchived commits, and earlier releases have left
entries for disks that are members today. A cluster with three such entries was upgraded node by node; the entries went, and all rows stayed.

**Still open.** If both removed nodes return, they are an unfenced quorum until the next pass. A check at a node's start cannot close that,
because nodes that were only paused or cut off never start. Only a lease from the catalog could, and commits would then stop in each
outage of the object store. `removed_log_nodes_that_resume_are_fenced_without_a_controller` is expected to fail.

**Cost.** One write of the cluster record per lost disk, and one fence per log of a disk that returns.

**Tests.** `removed_log_nodes_that_return_reject_the_writer_of_a_replaced_branch`, `lost_disk_stays_lost_after_its_node_is_removed`,
`replacement_at_a_new_address_releases_a_log_with_a_rebooted_member`, `change_toward_a_spare_that_has_failed_is_reverted`.
The last one first passed without the fix: unless it is draining, the old member is itself a candidate for the target.
