# A bulk writer delays itself

## Problem

In 0.1.0, a table rewrite cut the same tenant's commits by 91-98%, at a p99 of 128-328 ms. The log is one
ordered stream, and a rewrite produces it faster than the log nodes store it. Every commit then waited
behind up to 64 MiB of uncommitted log. Under a rate limit it waited behind the ring and the WAL buffers,
4 MiB, which is 32 ms at 130 MB/s. No limit in the host can help, because a commit record cannot overtake
earlier log. The bulk must not be written yet.

## Where a backend can wait

It must hold no lightweight lock, which `InterruptHoldoffCount` shows.

| Point | Decision |
|---|---|
| After a relation read or write, and before a statement runs | Chosen. Rewrites, loads and index builds extend a file, and large updates read |
| A timer signal | Not built: it could sleep under a spinlock or a cache lock |
| `client_connection_check_interval` | Not built: it misses autovacuum, and changes what a disconnect does |
| A wrapper around each plan node | Not built: it would add only statements whose pages are all in shared buffers |

## How long it waits

A window of 4 ms bounds each commit's latency. It cannot keep throughput: clients that wait 1 ms for a
commit lose most of their rate at 5 ms. A fixed share of the time would slow a migration even if the other
clients have time to spare. So the writer pauses for 10 ms, compares the others' commit rate in pauses with
that between them, and chooses the interval that gives them 85% of the former. Clients with a fixed request
rate gain nothing from a pause, and the writer then keeps 90% of its time. `commit-channel/src/pacing.rs`
tests both cases in a simulation. The window and the pauses were not measured separately.

## Results

Eight pgbench simple-update clients, while `VACUUM FULL` of 58 MB alternates with 0.4 s of idle time for
12 s. One run each, on a shared machine with 32 cores. The load differed, so compare the shares and not the rates.

| Version, directory, machine load | Log rate limit | Commit rate kept | p99 without and with the rewrite | Rewrite |
|---|---|---|---|---|
| No pacing, memory, 70 | None | 10% | 7.4, 72.6 ms | 239 MB/s |
| | 130 MB/s | 5% | 5.0, 70.7 ms | 124 MB/s |
| Target 80%, memory, 70 | None | 73% | 4.8, 6.9 ms | 86 MB/s |
| | 130 MB/s | 76% | 6.4, 8.4 ms | 65 MB/s |
| Target 85%, memory, 30 | None | 83% | 1.0, 2.5 ms | 108 MB/s |
| | 130 MB/s | 88% | 1.3, 1.6 ms | 101 MB/s |
| Target 85%, disk, 30 | None | 86% | 2.3, 3.8 ms | 58 MB/s |
| | 130 MB/s | 86% | 9.4, 9.2 ms | 43 MB/s |

The price is a rewrite that takes two to three times as long beside clients that commit as fast as they can.

`bench migrations` compares one long rewrite with the seconds before and after it. With the target at 80%
and machine loads of 60 to 100, it gave 41% to 106%, at a p99 of 8 to 31 ms. Its baselines varied twofold and
had a p99 of 7 to 12 ms, so those runs decide nothing. They may also show an effect that a 10 ms pause cannot
see, because it outlasts the pause: writeback of the cache files, and the page node's flushes on the same machine.

## Limits

- A writer that waits after extending a table holds its extension lock, so other sessions that extend the
  same table wait with it.
- The first commit after 10 s without one meets a window of 50 ms.
- The window is at least 256 kB without a rate limit, so it exceeds 4 ms on a log slower than 64 MB/s.

## Two near misses

On a quiet machine, `VACUUM FULL` under the shared rate left the other commits 68%, although the writer aimed for 85%. The suspected
cause is idle priority: such a compute loses its cores to the flushes that its own log causes, and those outlast a pause. Under a rate limit the
target is now 90%, and the window is the host's own 128 KiB, so that no log waits in the host ahead of a commit.
The window alone gave 103% and 78% at a load average of 107, against 46% and 83% without it at 205. Those runs decide nothing, and
the new target was not measured. It makes such a rewrite up to half as long again.

An idle transaction with 40 subtransactions left 88%. Any open transaction with an ID stops PostgreSQL from pruning, so the benchmark
now has one subtransaction and a stock peer as controls. One run at a load average of 94 gave 93%, 109% and 91% for 1, 40 and 400, and
the peer 90%, 95% and 118%. It shows no cost of subtransactions, within a noise of 20 points. The product was not changed.
