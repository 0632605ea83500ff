# Early lock release

This entry was written after the design, from the code, its history and the notes on a prototype.

## Problem

A transaction holds its row locks until its commit is durable, so one row takes one commit per quorum
round trip, whatever the number of clients. With a Zipf exponent of 1.2 over a million rows, the busiest
row gets 19% of the updates. At 5,800 tps it is therefore updated every 0.9 ms, and the clients that queue
for it see a p99 of 140 to 190 ms.

Releasing the locks before the quorum removes that limit, and makes a commit visible that may yet be
lost. No client may learn of such a commit.

## Options

The first four ran in a prototype outside this repository, with 64 clients and a 1 ms round trip to the
log, on a shared machine whose repeats differed by a third.

| Option | Hot-row tps | Cost | Result |
|---|---|---|---|
| Keep the locks | 2,840 | None | Kept, as `--early-lock-release false` |
| Always release, and hold every reply until the log is durable | 29,400 | A mix with 90% reads fell from 139,000 to 19,800 tps | Rejected |
| The same, but let command tags through inside a transaction | 29,100 | `UPDATE 1` disclosed a value that was not durable | Rejected as incorrect |
| Release only under contention, and then hold every reply | 30,400 | Beside a hot row, the median read rose from 0.16 to 1.9 ms | Not good enough for a default |
| **Release only a commit that has a waiter, and hold only what can depend on it** | See below | The shim must classify every statement | Chosen, and on by default |

## How a reader finds out

A wait for each table would stop every reader of a table that has one hot row. The check is therefore
made for each row version: the shim puts itself in front of a scan's filter, and looks the row's `xmin` up
among the pending commits. It does so only if one of the query's tables has a pending commit.

That check cannot see an absence. After a delete, or an update of an indexed column, a scan finds no row to
stop at. Such commits mark the table, and its readers wait at their start. Whatever the shim does not
recognize waits for all pending commits.

The first version had one hole of this kind, which the [release review](release-review.md) found: an index
on the whole row did not count as an index on the updated column (fixed in 8b333c0).

## Result

Commit 25767ec, 32 cores, medians of three runs. [commit.md](../docs/performance/commit.md#early-lock-release)
has the commands and later runs.

| Round trip | Release | Writers alone, tps | Their p99 | With 8 readers: reads a second | Read p50 | Read p99 |
|---|---|---|---|---|---|---|
| None added | Off | 5,778 | 180 ms | 35,343 | 0.17 ms | 0.44 ms |
| None added | On | 41,968 | 4.8 ms | 32,961 | 0.18 ms | 0.45 ms |
| 1 ms | Off | 2,013 | 489 ms | 34,858 | 0.18 ms | 0.37 ms |
| 1 ms | On | 22,921 | 4.8 ms | 28,895 | 0.20 ms | 0.91 ms |

Writers gain 7 and 11 times. Readers lose 7% and 17%, while they share the machine with that many more
writes; the runs do not separate waits from competition for the CPU. One writer alone has no waiter, and
ran at 1,703 tps with the feature and 1,580 without, so its bookkeeping costs nothing measurable.

## Limits

- Those readers choose rows uniformly. At 8d4d2dc, eight readers of the hot row itself fell from 26,485 to 7,501
  reads a second with the feature, and from 32,042 to 5,726 with a 1 ms round trip. That is the reason to keep the
  switch.
- An interactive transaction is never released early, because its successor would wait at its next reply
  instead. pgbench's tpcb-like script therefore gains nothing.
