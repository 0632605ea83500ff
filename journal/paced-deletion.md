# Freeing disk space without stalls

**Problem.** Over 15 minutes at 15,000 commits a second, commit p99 was 1,221 ms on half-idle cores. Each stall coincided with the deletion of large cache files on ext4
with `discard`. All figures below are from an otherwise idle virtual machine with 32 cores and 128 GB, whose ext4 has no journal. A file system with a journal was made on a loop device.

## What delays a write and a read

A C program wrote 16 KiB with `O_DIRECT | O_DSYNC` in one thread, and read 8 KiB with `O_DIRECT` in another, while a third acted on a file of 2 GiB. Each figure is the slowest request of one run, in ms.
The last column is a run without the writer, as on a page node that has its disk to itself.

| Action | Took, s | Write | Read | Read alone |
|---|---|---|---|---|
| None | | 0.5 | 0.3 | 0.2 |
| Delete it | 0.2 to 0.5 | **27; 29; 57** | 9; 10; 19 | **22** |
| Delete it while all its pages are dirty, so that it has no blocks | 0.08 | 0.5 | 0.2 | |
| Drop it from the kernel's cache | 0.07 | 0.5 | 0.3 | |
| Write all its dirty pages at once | 0.4 to 0.9 | **39** | 22 | **118** |
| Overwrite it in paced pieces (reuse); write a new file so | 2.0; 2.2 | 1.8; 1.3 | 1.7; 1.2 | |
| Punch holes of 16 MiB, with pauses | 3.5 | 4.8 | 3.9 | |
| Of 4 MiB | 3.6 | 2.0; 4.2 | 1.8; 2.2 | 3.4 |
| **Of 1 MiB** | 4.0 | 8.6; 1.0; 5.5 | 8.2; 0.7; 1.3 | **0.8** |
| Of 256 KiB | 5.8 | 1.5 | 4.6 | |
| Of 1 MiB, without pauses | 1.0 | 1.1 | 0.7 | |

| On a loop device | Write | Read |
|---|---|---|
| Delete it without `discard`: with a journal; without | 8.8; 11 | 8.3; 5.7 |
| With `discard`: with a journal; without | 64; 54 | 34; 24 |
| With `discard,commit=30`: holes of 1 MiB, with pauses | **39** | 20 |
| That, and a journal commit after every 32 MiB; **8 MiB** | 11; 2.7 | 7.1; 2.9 |
| Scattered holes of 256 KiB in 1 GiB, as in eviction | 14; 40; 54 | 13; 21; 27 |
| **That, and a commit after every 8 MiB** | 4.7; 2.3; 1.4 | 3.0; 1.8; 0.9 |

So the discard is the cause. Pauses alone do nothing where there is a journal, because the file system collects the discards until its next commit. XFS was not measured.

## Options

| Option | Verdict |
|---|---|
| Reuse deleted files | No faster than a new file and paced holes. A cache file's holes are its index after a restart, and a deleted tenant's bytes would stay in named files |
| Rename to a trash directory | Not built. It needs a sweep after a crash, and most of these files have no name anyway |
| **Unlink at once, keep a descriptor, and punch holes on one thread** | Chosen. After a crash the kernel frees the rest |
| Count references, to know that no reader is left | Not built. PostgreSQL's processes inherit the compute's cache files, and one run can have several descriptors |
| **Ask the kernel for a write lease on a new descriptor** | Chosen. It is granted only if no other descriptor exists in any process |

The first version committed the journal only for queued files. A full cache frees most of its space by eviction, so now every hole counts.

## The dense tenant

`bench dense --running --phase commits --rate 15000 --warm-up 20s --duration 3m --restores 22` at 20 GB, with `--retention 2m`, the object store in memory, and no LTO. Both versions took turns
on one cluster, so each run has more history than the one before. The probe is a synchronous write of 4 KiB every 5 ms.

| Run | Version | p99; worst 10 s, ms | Most MB discarded a second | Slowest probe in the ten worst periods, ms | Page node's cores |
|---|---|---|---|---|---|
| 1 | 26e5bcab | 49; 518 | 7,494 | 50 | 5.4 |
| 2 | **Paced** | **9.7; 38** | 447 | 8 | 6.1 |
| 3 | 26e5bcab | 211; 464 | 1,862 | 41 | 7.5 |
| 4 | **Paced** | 320; 649 | 419 | 32 | 8.6 |
| 5, of 2 minutes | 26e5bcab, on a loop device without `discard` | 4,152; 4,447 | 0 | 19 | 7.9 |
| 6, of 2 minutes | Paced, first version, on that device with `discard,commit=30` | 45,150; 46,110 | 7,137 | 146 | 7.2 |

- **The spike every 50 s** is the deletion of about 900 MB. In runs 1 and 3 each such period had a p99 of 42 to 82 ms. Runs 2, 4 and 5 have no such spike.
- **Deletion is not the only cause.** Runs 3, 4 and 5 each have 20 to 30 s in which the page node takes 11 to 13 cores, the machine 26 to 28, and the median latency rises too, with few discards or none.
  In run 4 the object store and the cache files also took 105 GB of the memory.
- Runs 5 and 6 began with a cold kernel cache, and run 5 took 30 s to clear that backlog. Its later periods had 12 to 16 ms, apart from two of 127 and 375. So it is a weak control, and the small program is the better one.
- Run 6 reached only 11,340 commits a second, with 3.3 ms for each page wait and up to 980 MB of writes a second. Probably its disk of 56 GB was too small for the cache, which then evicted and downloaded. It led to the commit after evictions, and was not repeated.

## With the page node's index leaves in memory

One run of f82d544d for 400 s, with 50 restores, on a new cluster. That commit has other changes to the page node and the miss path too. An earlier attempt, which also was to compare a page node that has its own disk, failed in the measuring script.

| Measure | Result | Target |
|---|---|---|
| Commit p50; p99; maximum, ms | 2.9; 16; 157 | A p99 of 10, **missed** |
| Worst 10 s, ms | 84. Another period had 68, and 14 of 40 were above 10 | 50, **missed** |
| Slowest probe, ms | 18 | |
| Page node's cores in each 30 s | 4 to 6, with no trend | |
| Restore p50; p99, ms | 100; 196 | |

**The two worst periods are not the disk's.** Their slowest probes took 8 and 6 ms. Their median latency rose to 4.6 and 4.9 ms, the page node reached 8 and 9 cores, of which at most 3 were flushes and compaction,
and the machine 25. That is where [its rate stops](quorum-wait.md), and the mean is already 19. What the page node's other threads do then was not profiled.

Five more runs of the scattered holes, in 512 MiB, gave slowest writes of 25 to 49 ms without the commits, and 2.2; 3.0; 15; 3.8; 3.0 with them.

## Before and after

One run of 7accdff1, a release build, on a new cluster that was restarted after its load. The earlier version was not run beside it: its column is run 1 above,
on another machine and without LTO.

| Measure | 26e5bcab, 180 s | 7accdff1, 260 s | Target, for 30 minutes |
|---|---|---|---|
| Commit p99, ms | 49 | 9.9 | 10 |
| Worst 10 s, ms | 518 | 25 | 50 |
| Page node's cores | 5.4 | 5.4, 5.2, 5.6 and 5.0, by minute | No more than 1.2 times the first |
| Object store at the start and after each minute, GiB | | 25, 29, 33, 27 and 16 | |

Cleanup kept up in this run. On the cluster of runs 1 to 6, which was restarted between them, the store had grown to 79 GB after 16 minutes of load, and that is not explained.

## Thirty minutes

The only idle machine had 32 cores, 64 GiB of memory and about 20 GB of free disk, so the tenant had 6 GB. A first attempt fell behind after 80 s, while up to 11 cores were stolen,
and was stopped. The second, on another machine, kept the rate for 7 minutes, with a p99 of 4 to 460 ms in each 10 s, and fell behind for good after 15.
[The manual](../docs/performance/dense.md#a-long-run) has its figures. The object store grew from 6 to 48 GiB, its limit, although the window was 2 minutes.

| After 17 minutes | Value |
|---|---|
| The page node's channel threads; its background threads | 6.1 cores; 1.2 |
| Page reads that the table of pages served | 58% |
| Layers; versions, for each other read | 21; 97 |
| Layers written by flushes; merges; summaries | 19; 102; 20 MB/s |
| Layers in the store; the oldest | 29 GB; over 12 minutes |

So reads replay ever longer chains, and summaries lag the window by 10 minutes. That compaction falls behind is inferred from these figures, and the full disk may contribute. [A later run](steady-state.md) found the cause.

## What remains

- The kernel writes a compute's dirty cache back at once, every 30 s by default and every 600 s on the measured machine. The compute rewrites its whole cache within seconds, so writing ahead would not leave fewer dirty pages. Its effect on commits was not measured.
- Files of up to 4 MiB, PostgreSQL's temporary files, and whatever is pending when a process ends, are freed at once.
