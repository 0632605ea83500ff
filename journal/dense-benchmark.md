# The dense benchmark

## The problem

The figures of 0.1.0 came from a 1 GB table that fit every cache, and from an object store without a
bandwidth limit. They showed how fast a copy opens, but not how fast it can be used. On a 2 GB database
with UUID keys, an index range over 10,000 pages took 74 ms on the source, 3.3 s on a copy, and 182 s
with an empty page node.

## The design

[docs/performance/dense.md](../docs/performance/dense.md) has the method. Each choice excludes one way to
look fast without being fast.

| Choice | Excludes |
|---|---|
| Random UUID keys, and one index that is built row by row | Sequential read-ahead that happens to serve an index scan |
| A compute cache of 5%, and a cold page node cache of 1.5% | Caching everything |
| 200 MB/s for all reads of the object store | Downloading the whole database |
| Loading through PostgreSQL, then updates over 4 million transaction IDs | Pages without deltas, and visibility checks on one `pg_xact` page |
| The source commits during each query | An idle page node |
| A forced and checked plan | The planner choosing the one plan that is prefetched |
| Answers computed from the seed | A wrong page that source and copy agree on |
| `--binary` | Comparing versions under different benchmarks |

## Version 0.1.0 (936737d)

**One run**, on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GB. The benchmark was
that of 51c63ad, with two edits: it printed each figure at once, and it omitted a controller flag that
0.1.0 rejects.

```sh
BUNTING_DISK_CACHE_SIZE=24GiB bunting --json bench dense --binary bunting-0.1.0 \
    --rate 15000 --restores 10 --query-timeout 10s --object-store-directory /dev/shm \
    --phase commits,warm-reads,promotion,cold-reads
```

The run took 565 s, of which 142 s loaded the 20.2 GB (rows 87 s, indexes 18 s, vacuum 15 s, history 22 s).
At their peaks it used 18.7 GiB of disk, 27.6 GiB for the object store and 5.3 GiB of anonymous memory.

| Commits, for 30 s | |
|---|---|
| Rate | 10,028 tps of the 15,000 offered; 25.8 MB/s of log, 2,582 bytes each |
| Latency | p50 10.4 s, p99 15.9 s. This is the backlog behind the schedule, not the time of a commit |
| CPU per transaction | 2,097 µs: page node 898, PostgreSQL 663, compute host 336, log nodes 105 |
| Restore to first result, 10 times | p50 178 ms, maximum 279 ms |

A cell with a page count is a query that was cancelled after 10 s, and gives the pages that it had read.

| Plan | Source | Copy, warm page node | Copy, empty page node | Restore, empty page node |
|---|---|---|---|---|
| `index-forward` | 9.6 ms | 5,224 pages | 20 pages | 8.5 s |
| `index-backward` | 9.0 ms | 5,741 pages | 19 pages | 11.7 s |
| `index-only` | 403 ms | 5,789 pages | 22 pages | 12.6 s |
| `bitmap` | 12.7 ms | 460 ms | 648 pages | 12.1 s |
| `nested-loop` | 39.8 ms | 5,780 pages | 15 pages | 12.1 s |
| `toast` | 24.7 ms | 5,345 pages | 26 pages | 16.9 s |
| `gin` | 13.5 ms | 438 ms | 430 pages | 11.6 s |
| `foreign-key` | 108 ms | 5,467 pages | 78 pages | 11.8 s |
| `first-scan` | 222 ms | 914 ms | 2,252 ms | 12.9 s |

Restore and promotion together took 436 ms. The application then had 52%, 81%, 86%, 95% and 90% of the
source's 10,903 tps in seconds 1, 2, 3, 5 and 10, and 90% over 20 s.

What the run shows:

- The source misses the offered rate. A transaction costs four times the CPU that one on the 1 GB table
  does, and the page node is the largest part.
- With a warm page node, a plan that reads one page at a time pays 1.7–1.9 ms for each. The two bitmap
  plans, which PostgreSQL prefetches, pay 0.045 ms.
- With an empty page node, each cancelled query saw 2.1–2.2 GB of downloads in its 10 s, which is the
  whole bandwidth. The counters do not separate the copy's reads from the source's or from compaction, so
  the resulting 3–149 MB for each page are not the cost of one miss. The likely cause, not isolated here,
  is the prefetch of a whole 16 MiB object at its third miss.
- The restore itself then takes 8.5–16.9 s, where the published p99 with empty caches was 493 ms.

Limits of the run: the warm page node was not free of downloads (2.0 GB during `index-forward`, about
0.25 GB during four other queries), and the kernel's page cache could hold its whole disk cache. The
promotion's percentages are relative to a source that was itself saturated.

## A wrong guess: restores became slower after 0.1.0

Restores seemed to have lost 5–10 ms by 51c63ad. Each binary ran
`bunting bench --rate 15000 --duration 15s --restores 30` three times, alternately, on the same machine.

| ms | 0.1.0 | 51c63ad |
|---|---|---|
| Restore p50 | 98, 109, 110 | 90, 106, 89 |
| Restore mean | 101, 109, 116 | 96, 111, 94 |
| Slowest of 30 restores | 143, 141, 189 | 164, 185, 154 |
| Commit p99 | 3.9, 4.1, 4.2 | 3.8, 4.2, 4.2 |

All ranges overlap, so these runs show no regression.

## The same benchmark while the read path changed

Each row is one run at 20 GB on an idle machine. The machines differed, and so did their wake-up times, so differences
of a fifth prove nothing. The middle two builds had no link-time optimization, and their load was unthrottled.

| Commit | Commits a second | Page node's CPU for each | What the run showed |
|---|---|---|---|
| d53be16 | 8,186 | 490 µs | Slower than 0.1.0, with only 14 cores busy. An undo of 10,000 rows took 102 s |
| 3a49c75 | 11,600 | 497 µs | Exactly 8 to 9 requests were in flight, which was the compute host's limit |
| cb83b7e | 11,601 | 411 µs | Removing that limit gained nothing, so it was a wrong guess ([commit-ceiling.md](commit-ceiling.md)). The undo took 14 s |
| bb757c1 | 13,800 | 427 µs | The published run |

Single pages at 256 in flight gave 92,000, 41,000 and 112,500 a second in the first, third and fourth run. The 41,000 came
directly after a promotion, and is not explained.

The benchmark's first version checked a sample of each cold copy while the source still committed. With 0.1.0's five
pages a second, a run at 1 GB took eight minutes. The load now stops at the query's result.
