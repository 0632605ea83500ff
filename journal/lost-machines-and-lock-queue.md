# Another attempt at the machines lost in `verify`, and at the queue on a busy row

A model ran both on a release build of 99fba4a9 with PostgreSQL 18, in three zones with one network namespace for each machine. Other work kept
the 32 cores at a load of 60 to 120. Each ran once, and neither reproduced. That excludes no cause that needs the first runs' size or network latency.

## [Machines that were lost during `verify`](dense-at-size.md#why-verify-did-not-finish)

Four `verify` requests ran at once on a tenant with 16 shards and 16 branches. Each read 4.6 GB in 816 objects, and all ended within 44 s with no problem. No node exited.

| Resident memory in MiB, sampled every 100 ms | Before | Peak |
|---|---|---|
| The page nodes | 637, 554, 482 | 684, 665, 482 |
| The controller | 77 | 208 |

## [A queue that never drained](fleet-load.md)

260 pgbench clients transferred between 100,000 rows, of which one got 2% of the transactions. They reached 19,900 tps with no limit. At a scheduled 13,900 tps,
all log nodes were paused for 3 s. The backlog was gone 25 s later.

In the last 20 s the rate fell to 12,200 tps and the lag grew to 2 s, at a load average of 117. Those backends waited for the log quorum. No sample, taken every 5 s,
had `LockManager` among its three most frequent waits, or more than one backend in `transactionid` there. The first run had 210 of 260 in those two.
