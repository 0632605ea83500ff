# Four checks that had become weaker, and two bugs behind the backup

A reading of the fault test and the simulation against c1fd502 found four exemptions. Each had been added with a feature,
because the earlier rule no longer held as written.

| Exemption | Rule now | Rejected |
|---|---|---|
| The fault test restored to the instant before a migration's commit, never to the printed `restore_at`, and skipped bursts | It restores to both. The copy at `restore_at` must lack the action's first commit, and every event's `restore_at` must equal the documented instant | Restoring only to `restore_at`: an action's later commits would lose their check |
| A head under a sealed configuration could lack any acknowledged commit | It may lack only commits of writers with a later configuration | No exemption at all: a cached spec legitimately finds the parked base after a wake |
| Simulated members always answered that the backup had their frames | Seeds from 140,000 have a backup that stalls | A backup in the existing ranges: it would change every schedule, and the seeds that guard past bugs |
| What a replica had shown counted as known to nobody | It counts for later replica reads, as does a copy | Counting it for the writer, which may show a durable commit later than a replica |

The earlier equality of `restore_at` was also wrong for a shared session, whose events cover only their own commit. By the code, a writer
that stalled for 2 s between two commits could have failed it falsely. No run had shown that.

The acknowledgements by generation add states only where a writer commits before a seal: 33,325 became 50,919 in
`wakes_a_log_during_its_seal`, and 81,795 became 123,448 in `parks_and_wakes_beside_a_paused_writer`.

## A log was parked before the backup had its end

Seed 141,282 parked a log at 0/80 while the backup ended at 0/48. Each member compared the backup with its own commit position, and one
answer sufficed. After crashes and rollbacks, no member that answered knew the last commit. The archive had it, so only a loss of the
bucket in that interval would have lost it.

| Option | Result |
|---|---|
| Require answers from a majority | Not enough by reasoning: a seal completes once one member knows the commit position |
| Require every member | A member that is down would prevent parking |
| Send the sealed end, and let a member that lacks it fail | Chosen. That seed passes, and in 1,300 seeds a member lacked the end 217 times |

## A tenant was lost with an emptied bucket

One `lose-bucket` run lacked a tenant after the recovery. The first guess was the change above, because the tenant's log had just been parked.
The logs showed another cause. The backup node was down when the bucket came back empty, so its record was gone, and the controllers concluded that the
cluster had no backup. For about a second, until they refused the bucket, they acknowledged a new tenant without storing its record on the log nodes.

A backup node now counts for an hour after its record disappears. Telling a removal from a loss would need evidence in the bucket, which is
what is lost. After a real removal, the cost is two small writes for each catalog change in that hour.
