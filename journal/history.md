# Deriving the history from the log

## Problem

A customer who deleted the wrong rows needs the commit's time and the table's name within about a
second, over seven days. The log has neither names nor statements: at `wal_level=replica`, a delete
record has a file number and a row position, and a truncation has no record of its own.

## Options

Only the last one was built. The others were rejected by reasoning, without numbers.

| Option | Why not |
|---|---|
| Scan the archive for each request | A busy tenant has 24 TB of it |
| Write names into the log from the preload library | Adds hooks to every backend's commit path, and cannot be tested on a stock server's log |
| Mirror the catalogs in ingest | An update record omits the bytes that the old row shares, and a delete has only a position, so the mirror needs every row of `pg_class` and `pg_attribute`, loaded whenever ingest opens. `CREATE DATABASE` and `VACUUM FULL` each need their own handling |
| Read catalog pages during ingest | Ingest would wait for reads, from other shards too |
| **Store positions during ingest, and read the pages during the query** | Chosen. The page service already has every catalog page at every position. Just before the commit record, the old and the new row both exist |

## Cost in ingest

The log of `pgbench -i -s 5` and 256,000 transactions from 32 clients (186 MB, 1.8 million records)
was ingested into an in-memory store, alternately with and without the recorder, through a temporary
switch that was not committed. Release build, shared and loaded 32-core virtual machine. CPU time in
milliseconds, flush included, as median (range) of five:

| Records per append | With | Without | Increase |
|---|---|---|---|
| 1,000 | 2,400 (2,260–2,560) | 2,280 (2,120–2,330) | 5% |
| 100 | 2,580 (2,440–2,740) | 2,460 (2,090–2,530) | 5% |

An earlier series under twice the load gave 10% and 9%, with overlapping ranges.

## Query time

The first version found a file's name in the block where the head's `pg_class` had it, and otherwise
scanned `pg_class` at the commit. With 2,143 events, all on tables that still existed, the slowest
request took 0.7 s. Adding deletes from tables that were later dropped showed the gap: each cost a
scan of up to 500 pages, and with 4,537 events a `--table` request took 1.1 s cold and 0.83 s warm
(3.4–4.4 s cold when the machine was busier). The commit that drops a table names the row's block, so
commits are now described in two phases, and the first leaves hints for the second. Together with
groups of 1,024 commits instead of 256, that gave 0.62–0.68 s cold and 0.39–0.47 s warm. The two
changes were not timed separately.

## Wrong guesses

- One row per 8 kB page seemed a fair threshold for "large", about 1%. With rows of 250 bytes it is
  3%, and a test's delete of 1% went unlisted. It is now one row per four pages; the rule for routine
  changes bounds the extra events.
- Any new version of a `pg_attribute` row seemed to mean an altered column. A table rewrite also
  updated the row of a column that the statement did not name, so the type, default and `NOT NULL`
  fields are compared.
- `VACUUM FULL` of `pg_class` appeared as the creation of `pg_temp_1259`: the transient row is inserted
  in the old file and deleted in the new one, so the two did not cancel.
- Three large runs once lacked 10 to 12 whole steps, which looked like loss in compaction. Their binary
  still had the temporary switch, which the ingest measurement was toggling at the same time. Five
  later runs were complete.

## A busy week

On a busy tenant each event lies in runs of its own, so each lookup at an old position costs object-store
requests. The first synthetic week missed that: its filler wrote new pages, and a cold query of all 1,877
events made only 89 requests. With filler that rewrites eight pages, so that summaries pay, it made 757.

A large delete needs only its table's name. Every commit that changes a row of `pg_class` has a summary that
names the relation, so the row at the head answers unless such a summary lies in between. One pair of
concurrent cold runs on a shared, loaded machine:

| Request | Reads at each commit | Rows from the head |
|---|---|---|
| Newest 100 | 0.55 s, 91 requests | 0.36 s, 48 |
| `--table`, whose only event is the oldest | 0.96 s, 774 | 1.01 s, 637 |
| All events | 1.07 s, 757 | 0.79 s, 607 |
| All events, warm | 0.28 s | 0.11 s |

Each schema change still reads its catalog rows at its commit. Deciding by the head row's `xmin` was rejected
by reasoning: at 15,000 tps, transaction IDs wrap around twice in a week.

## Version 0.1.0

The [history of seven days](../docs/performance/recovery.md#history-of-seven-days), as the range of three runs. A release
build of commit 8d4d2dc on 32 cores, at a load average of 68 to 166.

| Request | Cold | Object-store requests | Warm |
|---|---|---|---|
| Newest 100 | 0.34–0.85 s | 63–81 | 0.05–0.11 s |
| `--table`, whose only event is the oldest | 1.5–2.5 s | 889–1,122 | 0.21–0.33 s |
| All events | 1.3–2.1 s | 905–1,099 | 0.11–0.23 s |
| The console's activity | | | 0.02–0.07 s |
