# A suspended branch's unlogged tables were on one disk for a whole outage

**Found by** an independent model that tested the operator's tools. [Earlier fixes](unlogged-tables-after-timeouts.md) left it as a known issue.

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

## Faults of the first version

An independent model that tested the replicas found these.

| Fault | Cause | Fix |
|---|---|---|
| A failure of the source's disk dropped the replica | Missing files counted as an upload's end | Only a completed upload or a discard drops it. Missing files no longer cause a marker either |
| A damaged replica took the key of an intact page object | Pages were uploaded unchecked | A replica checks them. An upload that fails ends once another host has stored the state |
| So did a damaged file of the source, after that fix | Only replicas checked their pages | Both check them (`damaged_pages_of_a_source_are_replaced_by_its_replica`). Without an intact copy, the upload stays pending and names the file |
| A start waited for a damaged replica with no explanation | Its host reported a pending upload | The start fails, and names the file |
| A drain and an exit ignored the last copy | They knew only the host's own states | Both wait |

Their tests are `replica_outlasts_the_disk_of_its_source_and_delays_a_drain_and_an_exit` and `damaged_replica_is_not_uploaded_and_is_named_by_a_start`.
