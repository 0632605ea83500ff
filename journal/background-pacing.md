# A long run, and a page node's background work

**Problem.** No run of the dense tenant had lasted over two minutes. Compaction, cleanup and the kernel's writeback had therefore never reached a steady state beside commits.

## A scaled run

```sh
bunting up --detach --retention 60s
bunting bench dense --running --size 1GB --phase commits --rate 3000 --clients 24 --warm-up 5s --duration 20m \
    --restores 300 --wraparound-vacuum-after 8m
```

Commit 5cff9dc5 on PostgreSQL 18, beside other load at a load average of up to 86, so its latencies say nothing. It made 3.6 million commits, and all 300 restores were right.
Each process's memory, descriptors, disk and metrics were sampled every 20 s.

| Quantity | After 5 minutes | After 19 | Verdict |
|---|---|---|---|
| Page node's anonymous memory, MB | 1,684 | 2,120 | Near 1,850 for most of the run; the peak was 2,380 of a budget of 3,221 |
| Other nodes' memory, and all descriptors | | | Flat after the first eight minutes |
| The object store; the disk cache, GB | 2.6; 2.2 | 2.5; 2.1 | They cycle with the epochs, between 1.2 and 2.7 and between 0.9 and 2.2 |
| Ingest lag, MB | At most 0.7 | At most 0.5 | Flat |
| Runs that a read from the layers searched | | | 4 to 7 in the first nine minutes, by the age of the epoch |
| The value table's file, GB | 1.9 | 3.3 | **Grew by 8 MB a second, until its share of the disk.** The database had 1 GB |
| The compute's spill file, MB | 3 | 15 | Grows by 4 bytes a commit, which is the size of `pg_subtrans` until a checkpoint |
| Deleted logs that a log node remembers | 41 | 252 | One small record for each purged copy |

## The value table's file

It is only appended to, and was erased only at 15% of the disk cache, which is over 100 GB on a disk of a terabyte. Nearly all of that would be replaced images, in the kernel's cache too.

| Option | Verdict |
|---|---|
| Copy the live images forward | Not built. It reads and writes pages that nobody has asked for |
| Reuse the slots of replaced images | Not built. Each write would be a random one |
| **Erase the oldest part once the file has three images for each entry** | Chosen. A page that is still read enters again |

## Writeback

A script wrote 16 KiB with `O_DIRECT | O_DSYNC` in a loop, as a log node does, while another process sent 600 MB of dirty pages to the same disk. Two runs of 3 s each, beside other load:

| Writeback | Median, ms | Slowest, ms | Time in writes above 5 ms |
|---|---|---|---|
| None | 0.18, 0.24 | 5, 7 | 0%, 0% |
| All at once, as the kernel does | 0.18, 0.25 | **51, 112** | 8%, 7% |
| 8 MiB pieces, at 200 MB/s | 0.19, 0.26 | 7, 14 | 1%, 3% |
| **1 MiB pieces** | 0.21, 0.24 | 5, 8 | 0%, 1% |
| 256 KiB pieces | 0.25, 0.25 | 8, 12 | 1%, 2% |

So one thread now writes the page node's files back in pieces of 1 MiB. **The cost:** a run that is deleted within seconds now reaches the disk, which the kernel would have spared. A
delay would avoid that, but the kernel writes a whole file once its first page is 30 s old, and the value table's file is always that old. The compute's cache is still left to the kernel.

## Compaction

A job took eight threads whenever it started. Their nice value does not protect other processes where the kernel schedules each session as a group, and each PostgreSQL process is a session.

| Option | Verdict |
|---|---|
| `SCHED_IDLE` | Not built. It too acts only within the group, and such a thread could hold a lock that a read needs |
| Fewer threads | Not built. A batch holds its thread while it downloads, so the limit would depend on the store's latency |
| **Space the batches' starts by their mean CPU time** | Chosen: a tenth of the cores, while clients read and the epoch has under 30 runs |

**Neither pacing's own effect on the commit latency was measured.** A job comes only every few seconds, and the kernel's writeback starts after minutes.

## When the indexes do not fit in memory

A decoded leaf takes 32 bytes a key, so the summary of a 2 TB database alone needs 8 GB. To imitate a smaller cache at 2 GB, a temporary switch made every read load its leaves again, and
`--read-disk` evicted the files. A read then waited for each run's leaf, and then for each block, in turn. Two alternating runs of 5 s at 600 commits a second, beside other load:

| | kB from the disk for each commit | µs for each wait | Page node, CPU µs a commit |
|---|---|---|---|
| Before | 148, 145 | 1,689, 2,115 | 1,099, 1,361 |
| Without the kernel's readahead | 79, 84 | 2,505, 1,983 | 1,251, 1,223 |
| That, and all leaves and then all blocks at once | 79, 86 | 1,868, 1,532 | 1,212, 1,147 |

With its leaves in memory and its files cached, the same node took 377 µs a commit. The switch overstates the difference, because it also decodes a leaf again in a read's second pass.
A page node for terabytes therefore needs memory for its leaves, or several times the cores.

## What the page node's CPU time consists of

In a profile in which the table answered 18% of the reads, context switches and wake-ups were 19% of the samples, zstd 10%, the search of indexes and filters 9%, the allocator 4% and copying 4%. No
other function reached 2%. Per-CPU buffers and fewer shared counters were estimated at a tenth of the total, and were not built. **The target of 80 µs for a whole miss is missed.**
