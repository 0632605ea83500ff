# A tenant with many branches delayed the backup's repair by minutes

**Found by** an independent model, while it repeated the fault test's scenarios of the backup at a load average of 200 on 32 cores.

**How it showed.** In one run, the audit noticed a lost layer after 78 s. The drill that followed had not ended 43 s after the repair, so the test failed.
In another, one tenant's record was not copied for 30 s. The longer such a wait, the more branches the clients create, and the longer the next one.

| Cause | Fix |
|---|---|
| The check of a tenant sent about ten requests for each branch, one after the other. The drill and `recover` use the same check | It checks 16 branches at once. The bound over all tenants is unchanged |
| The audit paused for nine times a check's duration, so one slow check delayed all others | The pause is at most `--layer-interval` |
| A copy of layers waited 30 s for log, and held the lock that the copy of the record needs. A trace showed the wait. That the primary had deleted this log is inferred: only a later record gets past such a gap | The wait ends once the primary's horizon has passed the backup's log, or the branch is purged |
| By reading: a record's copy skipped to the horizon if the primary's archive had lost the log, although the log nodes still held it. `recover` refuses such a gap until the record follows | The record's members are asked first. A first version asked the nodes that had reported the log, and a restarted node knows none |
| Under random pauses of processes: the drill and `recover` listed the nodes with a timeout of 3 s | It is 30 s, as for their other requests |

**Cost.** A manifest that waits for the archive reads the primary's record twice a second.

**Tests.** `log_that_left_the_window_during_an_outage_is_copied_from_the_log_nodes`, `drill_waits_for_a_slow_listing_of_the_nodes`, and the scenarios `lose-region-after-backup-faults` and `lose-bucket-after-backup-faults`, unchanged. The first three causes affect only durations, so they have no test of their own.
The fixes were measured only together, and with [that of the backup's time](backup-time-waits-for-idle-catalog.md). Both scenarios in one run, debug build, load average 100 to 220:

| | Runs | Failed | Passing runs, s | On two cores, s |
|---|---|---|---|---|
| Before | 9 | 3 | 255 to 389 | 389 |
| After | 14 | 0 | 194 to 231 | 308 to 334 |

A fifteenth run was void, because its binary was deleted under it.
