# Patches instead of pinned pages, and a local spill

## Problem

In 0.1.0, a page with a running transaction's nonzero command ID stayed pinned. Pinned pages went to
the object store and came back one request each, and the sweep waited for each upload. Four reported
slowdowns had that cause:

| Case | 0.1.0 | Why |
|---|---|---|
| A cascading `DELETE` of 100,000 rows | 239 s, against 12 s in batches | Each trigger call is a command, so every touched page was pinned |
| An idle transaction with 40 subtransactions | A third of the commit rate | The list held 32 IDs, and all later ones counted as running |
| An idle temporary table in an outage | No commits for half of the time | Eviction waited for uploads that timed out |
| 1,000 lookups in an unlogged table after a suspension | 39 s | One 20 ms request for each page |

## Design

**Patches.** The host keeps the command ID, combo flag and speculative token of the running transactions'
tuples, as runs over item numbers, and writes them into each fetched copy. A patch belongs to one written
version, and each eviction replaces it, so pruning and the reuse of line pointers need no rule of their own.

These alternatives were rejected by argument:

| Alternative | Why not |
|---|---|
| Only spill to the local disk | A rewrite would need the table's size on the host |
| One hash entry for each patched page | 20 GB of memory for a 2 TB rewrite. A range map holds one entry, if the last run of a patch has no end |
| Expire a patch with its epoch's barrier | An idle transaction would keep everyone's patches, and differing epochs would split the ranges. A patch names its transactions instead |
| A longer list of IDs | PostgreSQL itself lists only 64 subtransactions. The worker reads `pg_xact` past that, and sends 20 ranges, with the smallest gaps closed |

`pg_xact` changes before PostgreSQL stops listing a transaction. That is harmless for command IDs, but not
for hint bits, so after an overflow hints stop at the oldest running transaction.

**Spill.** Other pinned pages go to a file on the host, one page at a time: with extents of 256 pages,
random updates would keep several times the live size. The object store is the second tier, with uploads in
the background.

**Saved pages.** The second scattered read of an object downloads it to the spill file. Keeping the staged
files after their upload would have helped only on the same host, and would use disk for suspended branches.

## Results

`bench migrations --rows 330000`, one run each, both versions at the same time, on a machine with a load
of about 100 on 32 cores. "Before" is the commit that added prefetch. Counts are reliable, and times show
only the direction.

| | Before | After |
|---|---|---|
| Cascade in one statement; in batches | 18.6 s; 2.2 s | 2.3 s; 2.9 s |
| Object-store requests of those computes | 22,862 | 4 |
| Unlogged lookups; logged ones | 3.2 s; 0.12 s | 0.38 s; 0.11 s |
| Commit rate beside 40 and 400 idle subtransactions | No figure | 97% and 89% |
| Commit rate and longest commit in an outage with a temporary table | The phase had not ended at the run's 100 s limit | 104%, 39 ms |

With `--rows 300000`, a load and three rewrites of a table 15 times the cache made 2 requests under `compute/`.

## Evidence of exactness

Under continuous eviction, the regression suite passed with 7,170 patched fetches and the isolation suite
with 4,419. A unit test compares 2,000 random pages byte for byte. Six faults were planted:

| Fault | Caught by |
|---|---|
| No combo flag; a multixact's updater ignored; a patch expired early | Random transactions, and the scripted cursors |
| A run's step ignored; an older patch kept | Random transactions |
| No speculative token | The blocked upsert |

## Wrong guesses

- *The sweep should never wait for an upload.* Without disk space for a spill, it then dropped pages that
  a scan was about to read. A primary key on an unlogged table twice an 8 MiB cache took 9.1 s instead of
  3.6 s. It now waits up to 250 ms unless the last upload failed, which gives 5.0 s. So the start of an outage
  can delay a compute without spill space once.
- *After a start, the spill file holds only copies of objects.* A test damaged it and expected a fallback.
  The state's inline pages had been spilled too, and their loss rightly stops the compute.

## Limits

- A stop copies the spilled pages of unlogged tables to the staging directory, so it can now take the
  time of 40 GiB and not 8.
- GiST and BRIN pages are still spilled beside a long transaction.
- Past 32,768 running subtransactions, later transactions' patches remain until that transaction ends.
