# Following a source with net batches

## Problem

An import was one snapshot over one connection, so 50 GB meant about 40 minutes without writes. In a prototype, one session applied 830 to 890
TPC-B transactions a second singly, and 5,600 to 6,400 at 100 per commit. The target was 15,000.

## Decisions

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Reading the slot | `pg_recvlogical` confirms what it has printed, before the target commits. `pg_logical_slot_peek_binary_changes` decodes from the restart position at every call. A Rust client would read URLs, TLS options and password files differently from the `psql` of the copy | libpq, loaded at run time |
| Applying | A statement for each change | The net effect of 100 ms by key, with one statement of each kind for each table. Rows that exchange a unique value fall back to one statement that deletes and inserts |
| Joining the copy to the stream | The slot's exported snapshot precedes the locks, and [misses a rewritten table's rows](import-locks-before-snapshot.md) | The slot first, then the usual snapshot. Transactions that it sees are skipped by their ID. The import waits until every earlier ID has ended, because a commit can be in the log and not yet visible |
| The publication | `FOR ALL TABLES` needs a superuser, and breaks the updates of a later table without a key | A list |
| Stopping writes | `default_transaction_read_only` misses open sessions. Locking all tables together deadlocks with the application | Triggers that are created one at a time and do nothing, and one replacement of their function |
| Comparing | Inside the stop it takes time in proportion to the data. After it, it comes too late | Before the stop, at the snapshot of a temporary slot, at which the applier pauses |
| Detecting schema changes | The catalogs' `xmin` also changes with the cut-over's own triggers | The text of `pg_dump` |
| Large objects and unlogged tables | A copy inside the stop | Refused, or copied once on request |

## Results

[The figures](../docs/performance/moving.md) are for all changes together. At 15,000 transactions a second, a development build used 0.16 cores for the applier,
0.29 for the tenant's session and 0.28 for the source's sender, so the limit should be near 50,000 (extrapolated).

The parallel copy took 16 s with a development build at a load average of 125 to 150, against 12 s for stock, and 9.5 to 10.8 s with a release build and a parallel `ANALYZE`, which fell from 1.5 to 0.4 s.
Its sessions mostly wait for `WALWrite`, at about 130 MB/s, so the next gain is in the log's path. Indexes could also start while other tables load.

## What failed

- A follower that had just started took the slot from the cut-over that had replaced it. A new follower now waits for a cut-over, which also repeats its preparation.
- A later import of a source that was cut over would have copied the triggers that refuse its writes. An import's objects are now never copied.
