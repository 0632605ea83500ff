# The CPU time of slow tenants

## Problem

With 400 tenants at 13 tps on separate machines, Bunting used 690 µs for each commit, five times as much as with one busy
tenant. The target was 300. Profiles showed no expensive function, but 13 context switches for each commit with 150 tenants.

## Measurements

`bunting bench traffic --active 400 --rate 5200`, with every node on one shared 32-core machine, TLS, and one log thread.
Cells are µs per commit over 10 s. 0.1.0 is its release build, and the others have no LTO. Each column is one run.

| Threads | 0.1.0 | Before | Slowest member always deferred | Final | Final, limit 100% |
|---|---|---|---|---|---|
| Log nodes, append | 181 | 135 | 80 | 122 | 141 |
| Log nodes, others | 118 | 116 | 47 | 46 | 49 |
| Host, log thread | 101 | 102 | 97 | 105 | 120 |
| Host, others | 65 | 59 | 23 | 17 | 20 |
| Page node | 87 | 78 | 35 | 28 | 32 |
| **All, with controller and proxy** | **554** | **493** | **284** | **320** | **364** |
| Load average | 40 | 47 | 83 | 53 | 58 |

**The target is missed.** The figures also depend on the machine's load more than on some changes: a thread that waits for a
core or the disk finds larger batches. The last column should have been below the one before it. With 150 tenants at a load
of 28, the build before took 1,074 µs, and one with the first two changes below and constant deferral 642.

| Change | Where it shows |
|---|---|
| A slow log is read once a second instead of every 150 ms, at times shared with other logs, and from one member | Page node and log nodes' other threads: 194 to 82 µs, decompression included |
| Commit notices wait 20 to 40 ms, and with renewals they wait for the next append on their stream | Append threads and log thread. Not measured alone; in the log thread, compression uses it up |
| CPU samples read clocks and two open files, instead of opening a file for each process on a blocking thread | Host: 47 to 12 µs |
| Ingest status queries coincide | Host: 11 to 6 µs |
| PostgreSQL's background writer and WAL writer wake every second instead of every 200 ms | They took 25 µs. PostgreSQL's context switches fell from 2.7 to 2.3 per commit |

A subscription for many logs in one message was not built. At one read a second for each log, aligned timers share the same
wake-ups with no new protocol.

## The slowest member

Deferring its appends saves about 55 µs: 270, 309 and 301 in the host and the log nodes, against 358, 346 and 367 in
alternating runs with 40 tenants. But a commit then waits for two given members instead of any two. The p50s of those runs were
5.3, 2.1 and 1.3 ms against 1.7, 1.3 and 1.6, too noisy to decide.

Alternating every few milliseconds within one run gave 5 to 29% more time to a quorum, among three equally fast nodes on one
disk. Where one zone is clearly farther, it should cost nothing. That experiment therefore stayed in the product, and decides.
`--log-batching-latency-percent` sets the limit. The default of 7 assumes that the quorum is 70% of a client's commit.

With files in memory, constant deferral and 24 tenants, each log node in turn was paused for 1.5 s. The slowest commits took 28, 17
and 10 ms, against 20 and 10 without a fault, at a load average of 145. For one tenant, `bench failover` reported 0.01 to 0.03
lost seconds for a killed or paused log node, and 0.01 to 0.04 without a fault.

Delaying the other two members' appends was not built, because it can only add latency.

## 300 tenants on eight cores

With the host and its computes confined to 8 cores, 300 tenants at 3,900 tps used 1.6 cores, 19 threads in the host, and 6 GB
with page tables. Their databases are a few megabytes. Shared buffers become resident as they are used, so 300 tenants that
each read more than about 80 MB need smaller ones than the default to fit in 32 GB.
