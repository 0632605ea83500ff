# A read's cost must not follow the history

The [value table](value-table.md) has replaced this design.

**Problem.** The page node's CPU time for each commit of the dense tenant grew from 257 to 871 µs over 16 short runs.

Figures are single runs of `bench dense --size 2GB`, built without LTO, on a 32-core virtual machine at a load average of
30 to 95. Counts are reliable, CPU times vary by about 15%, and rates mean little. Memtables of 8 or 16 MiB and a memory
cache of 74 MiB gave the tenant the depth and the cache share of one of 20 GB.

## Cause

A new tenant cost 278 µs a commit. With those settings, after 30 s of commits, it cost 614 µs with no job pending, and
flushes and compaction were 14% of that. A request searched 14.5 layers, and its longest page had 85 versions. Chains are
bounded in each run, but a page that changes every few seconds has a chain in nearly every run, and an epoch of 20 GB lasts
minutes. The profile was flat because every part follows the number of chains: index searches 12%, zstd 11%,
allocation 7%, copies 7%, system calls for reads about 6%.

The roofline is one read of 8 kB, one checksum and one send. Each further chain adds a leaf search, a read and a decompression.

## Options

| Option | Verdict |
|---|---|
| Store an image in the layers after a costly read | Not built. An image of 4 kB for six updates of 0.5 kB doubles the stored history |
| A merge fanout of 3 | Not built. A fanout of 4 already [misses the write budget](layer-layout.md) |
| Every read page on disk | [Built earlier](page-cache.md): a third less CPU, and a write for 78% of the reads |
| Materialized pages in memory | Replaced. The index leaves that take random inserts are alone larger than the memory cache |
| **Pages on disk once a read needs three blocks** | Chosen |

A write costs about as much as a block, so a threshold of two would cost the same CPU time by arithmetic, with twice the
writes. At three, a read needed 1.8 to 2.2 blocks in 13 runs of one tenant with restarts between them, and 23-28% of the reads wrote a page. The
pages took 0.7 to 0.8 GB. At 15,000 tps they would write about 80 MB/s (extrapolated), less what the kernel's cache absorbs,
since a new version reuses the last freed slot.

Scattered keys also got a synchronous path that decodes in the thread's own buffer. The two were not measured apart.

| Change | Page node, µs a commit | µs a uniformly random page, 256 in flight |
|---|---|---|
| None | 614 | Not measured with these settings |
| Pages on disk, and the synchronous path | 324; 251 to 425 in later runs | 65, 57 |
| Also a table of filters and inner nodes for each CPU | 293 to 374 | 50, directly after the run with 57 |

The pages are lost at a restart, after which each page's first read costs what it did before.

## A wrong answer

The first version applied some deltas twice on a standby, and a compute that received such pages wrote log that did not replay.
A staged run's chain that starts below the standby's join cannot confirm a cached page, so an older run did, and only that
run's versions were cut off at the cached LSN. A run that an expiry has divided has such chains too. Every version is now
compared with the cached LSN.

The model test had passed for two reasons. It has no standby. And its oracle was blind: a value was a sequence of CRCs of the
previous value, all such sequences have the same CRC, and so only a key's last delta mattered. A test of lost writes had shown
that collision earlier, and it was wrongly taken for a reason to use a longer checksum. The new random test reached the faulty
case 82 times and still passed without the fix. With a real hash it fails without the fix, and passes with it.
