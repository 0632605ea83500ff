# Layer layout: epochs of size-tiered runs

## Problem

A busy tenant writes 24 TB of log in a window, over a 2 TB database. Any LSN in it must be readable with
a bounded number of requests, at no more than 5 bytes written and 1.5 stored per byte of log, archive
included. Log and deltas compress about 2:1, so the archive and the first flush already take 1.0 of
both budgets. That leaves 0.5 of space for page images, and 4 of writes for compaction.

## Options

The first three were rejected by arithmetic and never built.

| Option | Why not |
|---|---|
| Leveled compaction | It rewrites each byte about half the level ratio times per level. Thousands of flushes need at least three levels, so well over 4 |
| Key-partitioned delta layers, and full images on a timer | A daily image of 2 TB stores 7 TB, or 0.29, which fits. But a 100 MB database at the same rate needs an image every few seconds, and a slow one almost never. No interval suits all three |
| One manifest entry per object | 16 MiB objects make about a million entries in a window |
| **Epochs** | Chosen |

An epoch is sealed with a summary when its history is twice the summary's size. That one rule adapts
to the database: summaries cost at most half the history, or 0.25 per byte of log, whatever the
database's size. Merging is size-tiered and confined to the current epoch, so old history is never
rewritten and expires by whole epochs. A run has one descriptor however many objects it has.

## Parameters (simulated)

`cargo test -p layers --lib week -- --nocapture` runs the real planner over seven days at 40 MB/s, with
output sizes from a model of uniform updates. Each cell is bytes written and stored per byte of log,
archive included, and the most runs in an epoch. Each row changes one parameter.

| Merge fanout, history per summary byte | 100 MB database | 10 GB | 2 TB | Inserts only |
|---|---|---|---|---|
| **6, 2** | 1.21, 1.21, 6 | 2.48, 1.25, 17 | 3.97, 1.22, 32 | 4.27, 1.00, 36 |
| 4, 2 | 1.61, 1.21, 5 | 3.00, 1.25, 14 | 5.02, 1.22, 26 | 5.24, 1.00, 28 |
| 10, 2 | 1.21, 1.21, 6 | 2.22, 1.25, 23 | 3.19, 1.22, 45 | 3.41, 1.00, 49 |
| 6, 1 | 1.35, 1.35, 4 | 2.42, 1.50, 16 | 3.94, 1.48, 31 | 4.27, 1.00, 37 |
| 6, 4 | 1.45, 1.12, 7 | 2.51, 1.12, 19 | 4.01, 1.09, 34 | 4.27, 1.00, 36 |

A fanout of 4 misses the write budget, and 10 adds 13 runs to a read of a large database. One byte of
history per summary byte uses all the space. Four looks better than two here, but the model ignores
expiry: an epoch is freed only when its end leaves the window, so longer epochs keep more expired
history. At 2 TB an epoch is already 2 TB of stored history, a sixth of the window.

The model also runs jobs in no time. A real summary of 2 TB takes hours and starts again if its page node
restarts; that has not been run.

Images replace a delta after 256 deltas or 64 KiB. Eight pages' worth of deltas per image keeps the
images of a hot page at an eighth of its history. Other values were not measured.

## What the running cluster showed

- **A rebuild that met a second damaged run failed for good.** The crate's test rebuilt runs oldest
  first, as `verify` lists them. A read meets the newest first, and its rebuild needs the older ones. The
  page node now keeps a stack of runs to rebuild.
- **Nothing repaired a run that only compaction read.** The job failed every 5 s, and the depth bound was
  suspended meanwhile. A failed job now starts the repair.
- **A fenced owner reported damage.** The new owner had deleted runs that the old manifest named. Repair
  and `verify` now reread the manifest before they believe a missing object.
- **`verify` passed with the manifest deleted**, because that looks like a branch that never flushed. It
  now requires the durable LSN to reach the horizon. This was found by reading, and confirmed by a test.
- **Catch-up after an outage ignored the memory settings.** See below.

## Memory while catching up

The outage test (60 s at 40 MB/s, a write buffer of 256 MiB, a memory cache of 128 MiB) allows a page node
1,024 MiB resident and a log node 768 MiB. The page node stayed at 746 MiB while 940 MiB spilled to disk,
and broke its limit once the outage had ended. Each row is one run on a shared, loaded 32-core machine.

| Change | Page node, MiB | Largest log node, MiB | Verdict |
|---|---|---|---|
| None | 1,187 | 737 | Four merges start at once |
| The number of jobs follows the write buffer's size | 1,091 | 793 | Kept, but jobs were not the main cause, as first guessed |
| That, and `MIMALLOC_PURGE_DELAY=0` | 708, 679 | 417, 417 | Rejected: in concurrent runs it took about 60% more CPU than a delay of 25 ms |
| That, with a delay of 25 or 100 ms instead | 977, 990 | 732, 693 | Rejected: little gain |
| The job limit, half the parallel layer uploads, and at most 40 MiB of uncompressed log | 876 | 554 | Kept. Catch-up was no slower: 497 MB/s |

The allocator holds about 350 MiB of large buffers that were freed, so the cure was to have fewer of them
alive at once. Setting the delay to zero in the test alone was tried and reverted: it measured a
configuration that nobody runs.

## Stored bytes at short windows

At a two-minute window and 40 MB/s, the mean was 1.62 bytes per byte of log and the peak 1.78 (quiet
machine). Replaced layers waited 20 s for deletion. That wait only spares a stale reader a retry, so it is
now 5 s, which gave 1.46 and 1.62 (loaded machine). At an eight-minute window the same change took the mean
from 1.36 to 1.32, and the peak from 1.48 to 1.42.

A crate test then overshot its space limit by 2%. The planner assumed 4 KiB images for the test's 64-byte
values, so the first epoch covered six tenths of the window, and stayed whole until its end expired. The
assumed size now follows the geometry. The overshoot itself is real: a database that rewrites itself about
twice per window stores up to two windows of history. Splitting a sealed epoch at the horizon would cap
that, at the price of one more summary. It is not built.

## Two owners' versions do not join anywhere

**An inexact restore.** The full-size cleanup race, at 8d4d2dc, produced a copy that ended 151 ms before its
instant and lacked four acknowledged commits of one writer. A page node had been killed 0.4 s after that end, and
2% of the object store's writes were delayed.

When a previous owner's flush landed after the new owner had begun to ingest, the new owner kept that flush and
hid its own versions up to the flush's end. That assumed that the versions of an LSN range do not depend on who
wrote them. The record index does: a chunk ends with each append, and is stored at the LSN where it starts. The
new owner's chunk that spanned the flush's end was hidden, so a search in its remainder read the previous owner's
last chunk and returned that chunk's end. The model test and the simulation store no such values. The failed
cluster's data was gone, so the cause was inferred from the timing; a test in `crates/pg-ingest/tests/ingest/cuts.rs`
reproduces the same wrong cut. A race with 70% of manifest writes delayed and 53 kills did not: its 700 instants
were random, and only those just before a kill are affected.

| Option | Verdict |
|---|---|
| Overwrite the late manifest | No: it may also record compactions whose inputs are deleted |
| Store each chunk at its end too | No: a format change, and a child cannot read above its branch point |
| **Close the shard and ingest again from the late flush's end** | Chosen. The shard is unavailable for 2 s, which can also happen when a busy shard moves |

The repair of a run had the same flaw where an epoch starts within the run, and now starts an append there. A chunk
that ends before the requested LSN is now an error, so any other gap cannot shorten a cut. The model test used to
require that the new owner is never closed; it now permits that only if the stored manifest is further ahead.

## A close under backpressure

The model test timed out once in a full suite, at step 155 of seed 18, and its process then did not exit. A slow
machine would explain the first and not the second, so a thread had to be blocked or busy. The first guesses, a
spawn under the state lock and a permit held by an unpolled future, were wrong.

A flush at the depth bound polled `wait_until` under a timeout and discarded both results. On a closed branch
`wait_until` fails at once, so the loop never yielded, and cancellation takes effect only where a task yields. The
compaction that it waited for had been cancelled. On a page node, moving or fencing a shard whose compaction lagged
would have taken a runtime thread until the next restart.

The unchanged test, repeated on four cores, failed in 4 of 70 runs, each time at that seed and step, with one thread in
that loop. The wait now returns the error, and 103 of 103 runs passed.
`branch_closes_while_its_flush_waits_at_the_depth_bound` builds the state on a paused clock, and
hangs without the fix.
