# Logical decoding

## Problem

There was no change data capture, and no way to leave without stopping writes. PostgreSQL keeps a slot in three kinds of files that WAL does not
restore, and reads its log from local segments. A compute has neither after a stop. On stock servers, a lost snapshot file silently skipped
two of three commits, and a lost mapping file silently removed a column.

## Where the log comes from

| Option | Result |
|---|---|
| The local segments | They are sparse, hold uncommitted log, and start with a made-up page |
| A tail in the host's memory, and `log-reader` behind it | Not built. It saves the delay with which a log node learns of a commit, and adds a second path beside the commit path |
| `log-reader` alone, over one socket for each decoder | Chosen. One client's commits arrived after 10 ms at the median and 38 ms at p99, beside other load, against a target of 100 ms |

## Where slots are stored

| Option | Result |
|---|---|
| The saved state of a clean stop | Lost in a crash |
| The ingest checkpoint | It is encoded at every append, and a copy or a start below the head needs the state at its own position |
| An image of all slots for each record | A catalog's rewrite writes a record for each transaction ID, so the cost is quadratic |
| One key with deltas | Chosen. The translator keeps no state, and compaction folds the deltas |

The record holds fields instead of the file, so that an 18 compute can show a 15 slot as invalid.

## What was wrong at first

- **Inheriting the replaced branch's slots from the branch point.** The first test of a promotion found no slot: a branch point is a commit, and the slot's
  record came after the last one. A restore to before the slot's creation, or a reset, has the same gap. The promotion now reads the slots at the
  fenced head, and stores their names in the catalog.
- **Giving an invalid slot a confirmed position, so that Debezium fails.** After a promotion, Debezium 3.7.1 delivered nothing and logged no error about the slot for 25 s.
  With that position it did the same, so the change is removed. It may be waiting for a restart position, which a stock server's lost slot lacks too.
- **Skipping the checkpointer's saves.** Its save clears the dirty flag, after which the slot's holder saves nothing and still raises its horizon.
- **PostgreSQL's `RUNNING_XACTS` every 15 s.** A slot then restarts up to 30 s back, which is over a gigabyte at 40 MB/s. The worker logs one after each second of progress.

## Turning the setting off

Refusing while slots exist needs an answer from every branch, parked ones included, and races with a creation. Invalidating loses changes after a mistyped
command. A branch with slots therefore keeps `wal_level = logical`, and only refuses consumers.

## An idle branch

A slot restarts before its last commit, so the horizon would pass it although its consumer has everything. Advancing it at a clean stop races with the
last backends, and misses crashes. At a start no transaction runs, so the host adds a record that says so and moves the slot there.
The first version moved the confirmed position too. A live import from such a branch took that for another consumer's work, and stopped for good.
PostgreSQL accepts a confirmed position before the restart position, because it decodes from the later of the two.

## Throughput

One walsender must decode a transaction in 67 µs to follow 15,000 a second. A profile of a backlog put up to 72% of its time in `send`: it writes each of a TPC-B
transaction's six messages alone, and each wakes the consumer. `TCP_CORK`, released before each sleep, needs no buffer in the shim, whose partial writes PostgreSQL would not wait for.

The backlog was 100,000 transactions on PostgreSQL 15, read by pg_recvlogical into `/dev/null`, at a load average of 50 to 70 on 32 cores. The runs did not alternate, and those with the cork used a debug build.

| Plugin | Without the cork, µs of CPU for each | With it |
|---|---|---|
| `pgoutput` | 22, 53 (under `perf`), 24, 24, 20 | 17, 15, 16 |
| `test_decoding` | 53, 30 | 19 |

About 9 µs of that is user time, mostly PostgreSQL's decoder. The rest is one `send` for each message and one `recv` for each record.

## A slot that passes its own decoder

An independent recorded check saw `there is no contrecord flag` without any fault. PostgreSQL keeps a proposed restart position in shared memory after its decoder has gone.
The next consumer's first confirmation applies it, while that walsender still reads from the old one, and the shim made up empty pages for all log before the new one.
Keeping the position of the first read is not enough, because the confirmation can precede that read. Clearing the proposal races with the previous walsender's exit.
The shim now notes each slot's position when a replication command arrives.
