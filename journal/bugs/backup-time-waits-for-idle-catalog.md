# The backup's time stood still for as long as the catalog was busy

**Found by** the fault test, in CI. An independent model reproduced it in two of four runs, at a load average of 200 on 32 cores.

**How it showed.** The drill reported one `backup_time` for 120 s, or that the first copy was incomplete. The node logged nothing, and kept copying.

**Cause.** A log that no record names holds the time until it is known to be purged. That required an instant with no copy of any record in
progress, and no record on the log nodes that the backup lacked. With five tenants whose records change every second, one copy was always in progress.
So one purged branch stopped the time for good, and the log nodes' hold with it. An idle machine has such instants by chance.

**Fix.** A record exists before its logs. So the node waits only for what one later sweep and the next poll have found, and later changes do not count.
`RecordBarrier` has the rule. A log that the backup's stored record still needs is never taken for purged.

Reading for the fix found two more ways in which a purged log held the time for good, because it stayed known:

| State | Fix |
|---|---|
| The node had read a tenant's record, and the next one that it read was the tombstone. It forgot the tenant only if it replaced the stored record itself, so not if the first copy was unfinished or a peer was faster | Each round derives the purged tenants from the records |
| A copy of layers that had begun with an earlier record opened the log again | A log is added only if the newest record needs it |

**Rejected.** Comparing the records' backlog with the time of the log's report. Those times come from wall clocks, and a step would release a live log.

**Cost.** One more pass over the known tenants in each round.

**Tests.** `time_passes_a_purged_log_although_some_record_is_always_being_copied` and `time_passes_a_tenant_that_was_purged_before_its_first_copy_had_ended`. Both time out without the fix.
The reopened log has no test of its own. The model `backup_time` has no purge and checks no liveness, so it could not find these.
