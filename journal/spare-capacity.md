# Loading pages with spare capacity

**Problem.** At 2 TB, 16 pages crossed the compute host's link for each commit, where 5 or 6 were needed. No metric said why. Each slot now
records the cause of its fetch until its first read, and the benchmark prints the counts. They showed the working set's load, and hedges of it.

**Method.** 6 GB generated, 64 shards with standbys on four page nodes, and encryption on loopback. All ran on 6 cores of a machine at a load average of 90 to 190, so
counts are more reliable than times. The kernel has no `netem`, so there is no added latency. `tc htb` limited all that the page nodes sent. Each figure is one run.

## When to send

| Option | Verdict |
|---|---|
| A lower fixed concurrency | Rejected. What is harmless on one link wastes another |
| The latency of the compute's own misses | Rejected. It includes downloads and disks, a promoted copy has no misses yet, and it would not protect another compute on the host |
| The latency of the load's batches | Rejected. A page node's time for 64 pages varies more than the queue that is to be detected |
| **A probe that a page node answers at once, against the host's lowest for that node** | Chosen |

Two late probes in a row halve the window. It never closes entirely, because a compute saves no smaller list until its load has ended.

| 300 commits a second offered after a restart, with a cache of 1 GB | Before | After |
|---|---|---|
| At 200 Mbit/s: commits a second | 184 | 300 |
| Commit p50; p99, ms | 2,386; 6,257 | 15; 379 |
| Pages for each commit: misses; working set; served, with hedges | 5.7; 19.7; 49.1 | 5.1; 2.4; 11.7 |
| The slowest of five restores, ms | 5,258 | 650 |
| Without a limit: commit p50; p99, ms | 49; 593 | 6.3; 31 |
| Pages loaded in 6 s | 101,000 | 68,000 |

The second column has all changes of this entry and of [the next](fewer-waits.md). Their own gains were not separated.

**The cost** is in the last row, and is larger on saturated cores. Unthrottled, the old load finished at once at the misses' expense, and the first 22 s then had 2.0 misses a commit
and 4,295 commits a second. The new one loaded almost nothing, and had 2.3 and 3,803.

| `recent-promotion` at 4,000 a second on those saturated cores, two alternating runs: share of the source's rate | Second 1 | 2 | 3 | 5 | Mean of 10 |
|---|---|---|---|---|---|
| Before | 1%; 2% | 70%; 72% | 92%; 96% | 89%; 92% | 80%; 83% |
| After | 32%; 31% | 55%; 49% | 46%; 59% | 98%; 90% | 89%; 87% |

So a promoted copy no longer stalls at first, but reaches 90% up to two seconds later. It has not been measured on idle cores.

## What to load

PostgreSQL's buffers hide repeated reads, so the hottest pages and the accidental ones both have a frequency of 1.

| Option | Verdict |
|---|---|
| Skip the blocks that were read once | Rejected. A working set that fits the buffers would never be loaded |
| Allow further blocks for each loaded one that is read | Rejected by calculation. A factor that loads a uniform set of 8 GB within 30 s also loads the tail of a Zipf distribution |
| **Load a sample, and compare its reads with the misses** | Chosen. The ratio is the share of the misses that the others would prevent |

The sample's decision has a unit test. No run here had a database large enough to refuse a list.

## Hedges

The delay is at most 100 ms, so behind a longer queue on the host's own link every read was sent twice. A budget alone would make a silent owner's reads wait
while it is exhausted. So the hedge then waits for a probe of the other replica, which passes through the same queue.

| At 200 Mbit/s with a cache of 0.8% | Before | After |
|---|---|---|
| 96 clients: commits a second; pages fetched; served, for each commit | 902; 6.6; 7.2 | 957; 6.2; 6.6 |
| 384 clients | 331; 16.7; 29.5 | 745; 9.4; 10.2 |
| The slower of two restores beside them, ms | 1,132 and 6,290 | 995 and 1,653 |

384 clients are still slower here. Their pages exceed the 16 MB of buffers, so a commit has 8.2 misses instead of 5.8. The p99 of 6.9 s is probably
the queue for the busiest invoice, which gets 1.1% of the commits at this size and 0.3% at 2 TB. Neither was examined further.

**My wrong guess** was that the many hedges of a steady load were reads. A label showed that 98% were barriers, whose calls a page node delays on purpose.

## A copy's start

A trace of the start and the first query with 64 shards showed these round trips in series. The savings are counted from the trace and the code.

| Step | Before | After |
|---|---|---|
| Boot state | 1 | 1, while all shards open the branch |
| About 600 catalog pages | 3, since each shard first answered `NotOpen`. A batch waited for the slowest of up to 40 shards, and large parts shared a connection with scans | 1, for the page's own shard |
| Operator families, on PostgreSQL 18 | 2 | 0 |
| Two B-tree roots | 2 | 0 |
| Inner pages, leaves, rows, a visibility map and `pg_xact` | 10, and 2 more for each unopened shard | 10 |

The level below the roots would save two more at 2 TB, for about 1,000 pages. It was not built.
