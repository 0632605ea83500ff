# The page node's CPU time in a long run, and with 64 shards

**Problem.** In 15 minutes at 15,000 commits a second on 20 GB, the page node's CPU time rose from 5 cores to 8, and it wrote 6.3 kB of layers for each
2.7 kB of log. The target was a rise of at most a fifth.

**Finding.** The number of reads rises, because autovacuum starts and the database grows. A read also got more expensive once the index leaves outgrew the memory
cache. Only that part is fixed. **The target is missed in the scaled runs, and the written bytes are unchanged.** No run had 20 GB.

All runs are of `bench dense --phase commits` with 24 clients, without LTO, on eight cores of a machine at a load average of 90 to 215. Unless noted, the two versions
ran at the same time, so that they had the same noise. Counts are reliable. CPU times are inflated, and each is from one run. The later version also has unrelated changes.

## A twentieth of the tenant

1 GB at 2,000 commits a second for 8 minutes, with `--retention 45s`, memtables of 3.2 MiB and a memory cache of 37 MiB. That stands for 21 minutes at full size, except that
autovacuum's rate is not scaled, and so weighs more. Cells are for each commit, before and after.

| Sixth of the run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Pages read, before | 4.4 | 6.1 | 6.9 | 9.9 | 4.6 | 7.7 |
| Leaves decoded, before | 0.02 | 0.03 | 0.38 | 0.96 | 0.35 | 0.15 |
| After | 0.01 | 0.01 | 0.01 | 0.01 | 0.01 | 0.01 |
| Page node's µs, before | 373 | 442 | 484 | 819 | 451 | 584 |
| After | 383 | 436 | 442 | 777 | 431 | 627 |
| The same for each page read, after | 86 | 74 | 65 | 78 | 94 | 78 |

The means are 505 and 496 µs, which is within the noise. The last sixth costs 1.6 times the first, with 1.8 times the reads. In an earlier pair, which kept its rate throughout, both versions cost 1.1 times the first.
A first run of the old version alone fell behind its rate, and decoded 1.1 leaves a commit at its end.

| Suspect | Evidence | Verdict |
|---|---|---|
| Delta chains, and runs for each read | In that first run, a read from the layers searched 13.6 layers and decoded 2.7 blocks at first, and 12.3 and 2.5 at last | They do not grow |
| The value table's hit rate | 62% at first, and 66% at last | It does not fall |
| Reads | The compute's misses and prefetches, which rise and fall within the run. They were not attributed to processes; autovacuum is inferred | The main cause |
| Compaction | 55 to 65 µs, and 95 to 150 while an expiry rewrites the database, which never happens in the first minutes | A quarter of the rise |
| Index leaves | 32 bytes a key and 24 a block, and those of replaced runs stayed cached | Fixed |

The profile is flat. Of 470 µs, zstd has about 75, the kernel 136, copies 27, the allocator 21 and the search of indexes 23.

## At the memory limit

A process above 75% of its budget shrinks its cache, down to an eighth. An earlier run at 20 GB peaked at 79%, so this may be what the full size adds; that is not shown.
With 96 clients, 200 MB of live allocations took 1,000 MB, because each of 180 threads keeps partly used pages of about 40 size classes.

2.5 GB with the smallest budget, 512 MiB, stays at that limit. These are the second 50 s at 1,000 commits a second:

| For each commit | Before | After |
|---|---|---|
| Leaves decoded | 4.1 | 1.6 |
| Reads that the table answered, and images that it wrote | 0.71, 1.05 | 0.87, 0.34 |
| µs of the channel threads, and of the page node | 333, 722 | 249, 640 |

## Changes

| Change | Its own gain | Kept |
|---|---|---|
| Leaves packed to about 10 bytes a key, and a run's items evicted when it leaves the current epoch | The decodes above, and 4 µs of searches. The two were not measured apart | Yes |
| Admission to the value table follows a shrunken table | The writes above. The filter had remembered eight times as many keys as the table could hold | Yes |
| Blocks leave as much memory unused as the tables take | Not measured. Blocks had filled 30 to 48% of the cache | Yes |
| liblz4 instead of `lz4_flex` | About 5 µs, all in decompression. The blocks have the same size | Yes |
| No merge of runs that an expiry will replace | **6.4 kB of layers instead of 6.0.** Expiries came more often, and most large merges still ran, because inserted rows free nothing | No |

The 6.0 kB are a flush of 1.25, three merges of 1.2 each, and summaries of 1.2. By arithmetic, a fanout of 8 gives 5.5, and a later expiry about 5 with more stored bytes. Neither was built.

**Wrong guesses.** The first profile had the disk cache on tmpfs, which refuses `RWF_NOWAIT`, so every read was done twice. It also attached `perf` to processes, which made context switches look several times as expensive.

## 64 shards

Each shard polled on a schedule of its own, and most got the split that another had caused up to 40 ms earlier. A compute's barrier then hurried them after 50 ms, and their second requests made all three
log nodes split the same log. Each batch also created a zstd context, whose CPUID instruction took 17 µs in this virtual machine, and repeated the notes of relations' sizes.

Now the shards poll at multiples of the wall clock, a response continues past an outdated split, a split inherits the sizes of the previous one, and threads keep their contexts.
Only the last was measured apart: 52 µs a commit.

1 GB at 1,000 commits a second for 30 s. Each shard had a standby, so 128 readers followed the log. The runs on 64 nodes were consecutive.

| | One shard, after | 64 on 4 nodes, before | After | 64 on 64 nodes, before | After |
|---|---|---|---|---|---|
| Page nodes' background threads, µs a commit | 48 | 570 | 325 | 1,183 | 969 |
| Log nodes without their append threads | 44 | 273 | 146 | 479 | 283 |
| Bytes split for each byte of log | 0 | 2.6 | 1.0 | 4.0 | 1.2 |
| A barrier's mean wait for a shard, ms | 39 | 33 | 20 | 32 | 19 |
| Requests of barriers and status, a second | 69 | 5,800 | 7,200 | 5,400 | 8,200 |

What remains is mostly a fixed cost for each of 3,400 polls a second, so it should be a twentieth as much for each commit at 20,000 a second; that was not measured. One request for all of a node's shards would
remove most of it on 4 nodes, and needs a new message. Shorter barriers follow each other sooner, which is the rise in the last row.
