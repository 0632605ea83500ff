# Measuring releases on an idle machine

## 0.2.0

**Problem.** The pages had 18,000 words, and most figures were from c1fd502 or earlier. Two hours of one 32-core virtual machine could repeat only a part.
Keeping old figures with a label had made readers judge each table's age. So they were removed, and each target that was not repeated is listed with its last verdict.
`git show 5d64d7c8:docs/performance/PAGE` has the removed figures, also those of runs on separate machines that other journal entries link to.

Three series ran, each on its own machine with release builds: 5d64d7c8 and ea8b045e against c1fd502, and 35ca6d7d against the baseline.
The phases that only 0.2.0 ran have no alternating partner. [The performance pages](../docs/performance.md) have the results.

**The first run's p99 of 424 ms did not recur.** It was 9.9 ms, against 11.1 and 10.0 later. The earlier series ran on a fresh copy of the cluster, and this one was loaded in place and synced.
That suggests the copy's writeback, and does not show it. The first run's unthrottled rate was still a fifth lower.

| At 15,000 offered | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Backlogs, which took 0.5 to 0.6% of the time | 5 | 4 | 5 |
| Sessions that waited for the log quorum at their starts | 92% | 74% | 76% |
| The page node's downloads for 1,000 commits | 17 | 3.5 | 6.9 |
| Bytes of layers written for each commit | 3,879 | 2,707 | 4,452 |
| Cores of the page node's background threads, at most | 0.8 | 0.7 | 0.9 |
| Cores of autovacuum | Under 0.05 | Under 0.05 | Under 0.05 |

**Short runs flatter the p99.** Runs of 30 s gave 10 ms, and one of 12 minutes with cleanup and a vacuum gave 70. The machine waited only 7 CPU seconds for its host.
Its p99 in each 10 s, in ms, where the vacuum was due from the 55th:

```
11.9, 37.3, 9.3, 7.2, 11.9, 12.8, 560, 77.9, 6, 12.5, 6.2, 10.8, 53.2, 6.5, 5.8, 7.3, 6.9, 71.6, 5.9, 5.7, 5.7, 7.1, 66.4, 14.5,
9.7, 8.8, 7.6, 6.7, 61.8, 10.1, 7.7, 484, 7.4, 48.5, 6.3, 10.8, 50.3, 10.9, 64.5, 9.6, 6.7, 6.2, 7.1, 55.2, 6.9, 6.3, 8.4, 8.7,
63.3, 11.4, 11.3, 13.5, 29.4, 134, 162, 11.4, 16.9, 15.2, 22.2, 337, 14.7, 105, 12.2, 37.1, 28.2, 21.6, 19.1, 56.7, 44.3, 57.1, 21.1, 104
```

A spike recurs about every 50 s, or 2 GB of log, and was not traced. At the starts of the 242 backlogs, 57% of the sessions waited for the quorum and 31% for a page.
The page node's channel threads grew from 3.3 to 5.4 cores.

**The undo's two prefetch fixes gain little.** At 6 GB, with a cluster for each version, in seconds:

| | 6135af59, without them | 35ca6d7d |
|---|---|---|
| Deletes | 3.51; 3.47; 3.42 | 3.42; 3.35; 3.63 |
| Updates | 2.43; 2.54; 2.44 | 2.65; 2.43; 2.50 |
| Deletes, with an empty page node | 9.11; 9.28; 8.81 | 8.90; 8.65; 8.62 |

The cold undo at 20 GB took 20 s, twice the 9.4 s of c12b21b on another machine. It ran after six promotions and on a longer history, and c1fd502 did not run beside it,
so a regression is neither shown nor excluded. The same holds for the cold restore of 1 GB, at 637 ms against the 535 below.

**What failed.** `bench application --binary` with c1fd502 failed three times at the start: the launcher writes a store identity of format 2, which that release cannot read.
c1fd502 has no such scenario of its own, so the application has no figure for it.

## The previous release

The performance pages cited nine commits and many single runs, most of them from before the changes to the log and the
read path. The aim was three measurements of each figure, in about an hour of one 32-core virtual machine.

Loading 20 GB takes about three minutes, so the dense phases and the faults were repeated on one cluster instead of on three.
Those measurements are not independent: the index-only scan read 24,000, 34,000 and 77,000 pages as the tenant aged.

### Dense, commit c12b21b

| Offered | Commits a second, in order | p99, ms |
|---|---|---|
| 15,000, with restores | 14,624, 14,925, 15,092 | 3,115, 477, 1,025 |
| Unthrottled | 15,875, 13,437, 15,159 | 13.7, 19.6, 14.9 |

The target rate is the ceiling, so the first p99 measures a backlog. For that reason the faults ran at 10,000.

Four shards ingested 159, 140 and 116 MB/s, and one 137, 129 and 128. The log nodes' 2.7, 3.0 and 3.7 s of CPU time are
88% of each run's duration, which points to a serial split. No profile confirms it.

### Against 0.1.0, commit 3b7c403

Each version ran its own benchmark client. The host was busier than in the dense runs.

| Measure, in order | 936737d | 3b7c403 |
|---|---|---|
| Main job, tps | 38,385, 29,486, 38,096 | 32,298, 27,804, 33,284 |
| Its CPU time for each commit, µs | 415, 463, 391 | 410, 457, 389 |
| Of that, the compute host | 27, 33, 27 | 32, 36, 31 |
| Peak memory of the page node, MB | 1,090, 1,068, 1,111 | 701, 675, 719 |
| Cold restore p50, ms | 490, 348, 413 | 535, 546, 493 |
| Cold scan, MB/s | 737, 1,124, 1,156 | 964, 871, 779 |
| `ingest --duration 6s --accounts 100000`, ledger, MB/s | 378 | 311 |
| The same in MB per CPU second, and after compaction | 116, 63 | 85, 72 |
| Small records, MB/s | 117 | 110 |
| The same in MB per CPU second, and after compaction | 52, 29 | 31, 23 |

The main job lost throughput at equal CPU time, so a commit waits longer somewhere. Compressing frames on the commit path is
one untested guess. The other losses are not explained.

### What failed

All three runs of `bench migrations` reached a timeout of 200 s in the phase `idle-transaction`. The timeout came from a
guess that a run takes 100 s, and the scenario prints its figures only at the end. That used up the time for pgbench and
the other ingest runs, so those pages keep the figures of 0.1.0, as does the page on space. Run separately, with a debug build on
a loaded machine, `idle-transaction` finished in 58 s and `shared-rewrite` in 145 s, so neither hung there.

## 0.1.0 against `baseline`

Runs of the tag [`baseline`](baseline.md), commit 310dc53, alternated with those of 857e219
in the first two rows, and of 7feb566 in the others. Each cell lists all three.

| Measure | `baseline` | Bunting | Stock PostgreSQL with two standbys |
|---|---|---|---|
| Restore during an unlimited load, p50 in ms | 162, 159, 160 | 103, 105, 99 | 7,152, 8,025, 7,575 |
| The same, slowest of 15 | 318, 188, 266 | 138, 196, 133 | |
| Cold restore, p50 in ms | 537, 613, 540 | 401, 399, 387 | |
| The same, slowest of 8 | 717, 720, 693 | 528, 490, 476 | |
| Cold scan, MB/s | 726, 763, 756 | 1,151, 1,106, 1,170 | |
| Scan with a warm page node, MB/s | 887, 855, 901 | 1,275, 1,168, 1,287 | |
| Point read, p50 in ms | 0.46, 0.49, 0.48 | 0.53, 0.47, 0.53 | |

The main job reached 37.0, 39.2 and 37.2 thousand tps at 857e219, and 29.7, 26.2 and 26.8 at `baseline`, with a p99 of
5.1–5.5 ms against 37–41 ms. pgbench at 8d4d2dc, in thousand tps:

| Script | Clients | `baseline` | Bunting | Peer | Ratio to the peer | Target |
|---|---|---|---|---|---|---|
| simple-update | 1 | 0.79 (0.74–0.82) | 0.84 (0.79–0.89) | 0.64 (0.60–0.73) | 1.23 (1.14–1.49) | **1.75: missed** |
| | 32 | 16.4 (14.5–16.5) | 16.6 (12.7–16.8) | 11.5 (8.9–11.7) | 1.44 (1.43–1.44) | 1.4 |
| | 128 | 26.6 (22.5–29.1) | 30.3 (20.3–32.2) | 20.3 (16.4–22.0) | 1.46 (1.24–1.49) | 1.4 |
| tpcb-like | 1 | 0.68 (0.65–0.75) | 0.66 (0.63–0.71) | 0.54 (0.53–0.60) | 1.20 (1.18–1.22) | **1.75: missed** |
| | 32 | 11.9 (10.5–12.8) | 11.5 (8.2–11.9) | 9.3 (7.6–9.5) | 1.24 (1.08–1.25) | **1.4: missed** |
| | 128 | 19.0 (15.3–20.3) | 18.5 (16.3–19.7) | 14.8 (11.8–15.7) | 1.25 (1.25–1.38) | **1.4: missed** |
