# A suspended branch's unlogged tables were on one disk for a whole outage

**Found by** an independent model that tested the operator's tools. [Earlier fixes](bug-unlogged-tables-after-timeouts.md) left it as a known issue.

**How it showed.** A branch was suspended while uploads failed. Its host was then down for over 30 s, and another host started the branch with empty unlogged tables.

**Cause.** Until the upload ended, only the host's disk had the saved state.

**Fix.** Another host copies a state whose upload is pending, and uploads it too. A start waits for as long as either host reports that upload.
The copy is pulled, so one task owns the receiver's files and removes them if the transfer fails.

**Rejected.** Waiting for the silent host without a limit. A start cannot tell a paused host from a destroyed one, so the loss of one machine would close a
branch's logged tables until an operator acts. Merging a late state is unsafe, because clients may have written the emptied tables.

**What stays open.** A host that fails before any second copy exists: within about half a second of the shutdown plus the transfer, or while no other host accepts
a replica. Some interval with one copy is unavoidable, because a running compute has the only one. No command has reported such a stop as complete.

**Cost.** A state whose upload takes over 0.2 s crosses the network up to three times. A start after the host's loss now waits for as long as the object store refuses
the replica's upload, where it continued with empty tables after 30 s. Two new internal requests; a host of the previous release takes no replica.

**Tests.** `unlogged_tables_survive_a_host_that_is_down_for_long_before_its_upload` was an expected failure.
`host_loss_before_the_upload_is_a_crash_and_serves_no_outdated_rows` required empty tables after the same faults, so its second host's disk now refuses the replica.
`unlogged_tables_without_a_replica_survive_a_host_that_is_down_for_long` is the expected failure for the rest.
