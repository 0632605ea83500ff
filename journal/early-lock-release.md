# Early lock release

The sections up to "Limits" describe 0.1.0, and were written after its design, from the code, its history and
the notes on a prototype. [Hold by default](#hold-by-default) replaced its way of deciding who waits.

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

## Hold by default

### Problem

0.1.0 had two more holes. A parallel worker could call `pg_xact_status`, and noted the dependency in its own
memory, which the leader never read. And `SELECT ... WHERE state = 'new' LIMIT 1` skipped the old version of
an updated row and stopped before it reached the new one. All three holes had one cause: the shim listed the
ways to depend on a pending commit, and a way that it missed did not wait.

### Options

| Option | Result |
|---|---|
| Patch both holes | Rejected: nothing would exclude a fourth |
| Turn the feature off | Safe. Writers of a hot row lose a factor of 10 or more |
| Hold all output in `send`, except the reply to the session's own commit (9c7de1b) | Safe, with a proof of three sentences. Readers lose a factor of 6 to 10 |
| **The same, and exempt a lookup of a durable row by a unique key** (96da3fb) | Chosen. Those readers lose nothing measurable |
| Also exempt queries on tables without a pending commit | Not built. It needs complete read and write sets, which is what failed |
| Hide pending commits from readers' snapshots | Not built. No reader would wait, but pruning and index cleanup would have to be held back too |

64 clients of `zipf-update` and 8 uniform readers, a 1 ms round trip, runs of 2 s in alternation. **These are rough
figures**: development builds on 32 shared cores with a load average of 49 to 77.

```sh
bunting bench pgbench --scale 10 --script zipf-update --clients 64 --readers 8 --duration 2s --round-trip 1ms
```

| Design | Thousand writes a second | Thousand reads a second | Read p50, ms |
|---|---|---|---|
| 0.1.0 | 23.7, 17.6, 9.5 | 41.6, 36.5, 13.1 | 0.14, 0.11, 0.10 |
| Off | 1.7, 1.9, 1.1 | 37.2, 37.5, 16.8 | 0.12, 0.12, 0.05 |
| Hold all output | 20.8, 17.3, 8.0 | 4.9, 3.8, 2.1 | 1.82, 2.08, 3.17 |
| Exempt key lookups | 24.4, 19.3, 11.9 | 41.1, 36.6, 16.8 | 0.14, 0.12, 0.05 |

Readers of the hot row itself made 3.4, 3.8 and 4.1 thousand reads a second, against 3.2, 2.3 and 3.6 in 0.1.0.

### What the other statements pay

The third row shows the cost for a statement that is not a key lookup, which in 0.1.0 did not wait unless it touched
the contended table. Two writers of one row could thus slow a whole database. So the registry keeps a balance: each
contended commit adds the number of lock waiters, each held reply subtracts one, and nothing is released early while
the balance is negative. It has no part in the safety argument.

pgbench with writers of one row and 16 readers of 11-row ranges of another table, no added round trip, runs of
2 s. The load average was 93 to 140, so only the readers' figures with two writers are above the noise.

| Writers | Balance | Writes a second | Thousand reads a second |
|---|---|---|---|
| 2 | Without | 729, 992, 183 | 15.2, 16.3, 4.3 |
| 2 | With | 689, 675, 42 | 55.4, 50.8, 67.5 |
| 32 | Without | 5,990, 5,180, 6,431 | 15.1, 14.9, 12.0 |
| 32 | With | 3,350, 5,674, 5,844 | 9.9, 11.5, 13.8 |

### Does the test find holes?

`pending_commits` runs 720 probes against 12 lost commits. On 0.1.0, seeds 1 to 3 report 7, 12 and 7 disclosures; those
of seed 1 are four through parallel workers and three through a skipped row. The new design has none, also with 4,320
probes of seed 2. Removing one condition of the key lookup at a time gave these results with seed 1:

| Condition removed | Disclosures |
|---|---|
| Only built-in immutable functions | 3 |
| A whole unique key | 5 |
| No array of keys | 2 |
| The row's creator is durable | 4 |
| One plan, and nothing else before it | 10 |
| No release with subtransactions | 1 |
| No release with catalog changes | 1 |

The test's first version reported 20 disclosures on 0.1.0. It counted "postmaster exited during a parallel transaction",
which the kill itself causes, as an answer.

A review found a hole that the generator cannot produce. PostgreSQL reports a function call when the executor starts, at Bind.
An asyncpg cursor binds in one request and executes in the next, which passed for a key lookup: `pg_xact_status` in its target
list answered `committed` for a pending commit. Such a function now cancels the exemption for the rest of its transaction.

### Commits without logged changes

A commit that wrote only unlogged rows was asynchronous, so it was acknowledged with no log node running, and it could publish what
its transaction had read from a pending commit without waiting for the log. 0.1.0 had a separate wait for the latter. Now
every commit record waits for the quorum, which removes that case from the proof. Writers of unlogged and temporary tables pay one
commit latency; that cost was not measured. `NOTIFY` alone waits after it has released its locks, because PostgreSQL
serializes notifying transactions on one lock.
