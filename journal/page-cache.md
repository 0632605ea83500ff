# The page node's caches: blocks on a miss, covered runs, pages in memory

Unless a figure says otherwise, it is one run on a shared 32-core machine at a load average of 45 to 140.
Counts of bytes and requests are reliable there, CPU times vary by about 15%, and rates mean little.

## Problem

- A miss downloaded 256 KiB, and three misses a whole 16 MiB object. At 200 MB/s those downloads
  saturated the link, and demand reads queued behind them.
- The disk cache was one CLOCK over one unnamed file. A scan evicted any working set, a restart lost
  everything, and nothing refilled it.
- Each chain of a page cost the decompression of a 32 KiB block.

Rooflines: 10,000 pages at 48 kB take 2.4 s at 200 MB/s. At 512 requests in flight and 25 ms each, three
requests a page take 1.5 s. 150,000 pages a second on 8 cores leave 53 µs a page, the RPC included.

## Misses

`bench dense --size 1GB --phase commits,cold-pages --method GET --bandwidth-mb 200`:

| Design | 10,000 pages | kB a page | Requests a page |
|---|---|---|---|
| 256 KiB chunks and whole objects, 32 KiB blocks | 11.6 s | 230 | 0.81 |
| **4 KiB sectors, 4 KiB blocks, 512 entries a node** | 3.0 s, 2.1 s | 11.4, 11.8 | 1.36, 1.40 |

The download unit and the geometry changed together, so neither was measured alone. By arithmetic, exact reads
of 32 KiB blocks would cost 20 kB for each run that has the page, and miss the target at three runs. The cost of
small blocks in compression ratio and flush time was not measured.

Slots of 256 KiB with a bitmap of sectors were rejected unbuilt: a scattered page would use 3% of its slot.
A sparse file per run wastes nothing, frees its space when the run is deleted, and its holes are its index after
a restart. A general cache library would need an entry for every 4 KiB block.

Whether a read is dense is decided by the share of a chunk that is *cached*, not by a history of misses. A cache
that is too small to keep the chunk then never widens a request.

The background budget is a window and not a rate, because the link's rate is unknown and shared. It follows the
lowest latency of 16 requests, since one request's latency varies between 5 and 100 ms on an idle link. Only a unit
test covers it; its gain alone was not measured.

A trace of a cold restore of 2 GB (0.99 s) showed about twelve dependent misses, most of them the first query's
B-tree descents, at one to three round trips each. A root's inner nodes are therefore downloaded together. That
applies only to runs above 1 GB of pages, and its gain was not measured.

Exact reads made the cold restore of a small tenant on an unlimited link slower, because its first query had
profited from whole chunks. `bench cold --accounts 150000`, two runs at a load average of 20, with the
variants of each run side by side:

| Variant | Cold restore p50, ms | Of which the first query | Cold scan, MB/s | Cold index scan, rows/s |
|---|---|---|---|---|
| Chunks and whole objects | 405, 469 | 48, 39 | 1,334, 1,297 | 1,180, 1,331 |
| Sectors | 499, 513 | 114, 139 | 1,057, 978 | 1,742, 2,059 |
| Sectors, and chunks for each run's first 16 index misses | 475 | 110 | 1,010 | 2,260 |
| **Sectors, and chunks for the node's first 64 misses in 10 s** | 416 | 57 | 1,141 | 2,257 |

Those chunks add at most 1.7 kB to each of 10,000 pages. Scans remain 12-25% slower, and the cause is not isolated:
the first row's binary also lacks hint bits and the compute's prefetch, and smaller blocks take longer to decompress.

## Cached runs or materialized pages

Materialized pages on disk were built in 93dfc75 and removed in d692013. Both ran on `bench dense --size 1GB`
with a memory cache of 64 MiB, alternately. The tenant's history grew from run to run.

| Design | Uniform reads, µs a page | Commits, page-node µs a transaction | Disk writes at 4,000 tps | Disk space |
|---|---|---|---|---|
| Runs | 60, 63, 68 | 512, 666, 703; 730 with 700 MiB | Flushes and compaction | 0.5 to 0.9 GB |
| Runs, and pages on disk | 54 | 374, 434 | Also 8 kB for 77-79% of the reads, about 100 MB/s | Up to 1.06 GB more |

Pages on disk use a third less CPU under commits, which was more than expected: a page that a compute reads is one
that it changes, so the guess was that a cached page would always be outdated. It is, but by one delta instead of
one chain in every run.

They lost on everything else. Compaction and restores still need the runs, so the disk must be two to three times as
large. At 15,000 tps they would write about 370 MB/s (extrapolated), less what the kernel's cache absorbs. A replacement
node cannot download them, but must materialize each one.

The prototype also had a wrong answer, found by reading: it took the absence of versions above a cached LSN as
proof. A summary moves a tombstone to its floor or drops it, so a truncated page could return.

**Chosen, and [later replaced](materialized-pages.md): runs on disk, and materialized pages in memory**, for reads that combined several chains. A cached page
counts only once the search finds a visible chain that starts at or before it. This searches more layers than the
prototype did (5.3 against 2.8, and 8.1 without either).

## What each part gains

Switched on and off within one run of commits at 2 GB, with 8 MiB memtables for the depth of a larger tenant
(11 layers a read) and a memory cache of 256 MiB. The figures are µs of the serving threads per page, ingest included.
The machine's load changed during the first round.

| | First round | Second round |
|---|---|---|
| Filters and pages in memory | 99 | 118 |
| Without filters | 93 | 143 |
| Without pages in memory | 70 | 122 |
| Without both | 117 | 131 |
| With both, and no decoded blocks in memory | 94 | 117 |

So at this memory size the two together gain 10-15%, and the noise hides each alone.

Uniform single-page reads of the same tenant, with the node pinned to 8 shared cores and 256 requests in flight:

| Memory cache | With filters, µs a page | Without |
|---|---|---|
| 256 MiB | 76 | 79 |
| 16 MiB | 156 | 177 |

76 µs would be 105,000 pages a second on 8 cores, so the target is missed. The measured rate was 44,000.

A profile of uniform reads before the filters was flat: the kernel 19%, zstd 15%, index searches 13%, copies 6%,
allocation 6%, redo 4%. Pinned to one core, a page took 53 µs instead of 60 to 68, so contention is a small part.

## Files of purged branches

A purge asks every page node to erase its files, but gives up on one that is down for a retention window. A durable
list of purged branches would grow for ever, so a node instead lists the manifests of each closed branch that it has
files of. An empty listing erases them, and a failed one erases nothing.

## Wrong guesses

- The first measurement showed a sixth of the old version's rate, and a serializing lock was suspected. The old
  binary was as slow a few minutes later: the machine's load had doubled.
- The local manifest was first written only after a manifest write. A node that had only read it had no copy, which
  the test with an outage found.

## Not solved

- At 2 TB, a cold scattered page needs a leaf of each large run, which may exceed 48 kB. Stored filters would not
  help, since they must be downloaded too.
- Log nodes keep 128 MiB of archived log. A busy tenant's page node that restarts in an outage may need more.
