# The baseline

The tag `baseline` is commit 310dc53, the reference for later speed work. It is no release. At that commit
two tests of later work failed (failover control and simulation replay), clippy was not clean, and the test
of a tenant's privileges came later.

It has the pipelined commit path and passes cleartext sockets. It has no early lock release, and few of the
[restore changes](restore-latency.md).

## Figures

Runs of 310dc53 and 7feb566 alternated on one otherwise idle 32-core AMD EPYC virtual machine, each commit
with its own benchmark code. Other guests of the physical machine probably explain the main job's spread.

| `bunting bench` | Figure | 310dc53 | 7feb566 |
|---|---|---|---|
| `--duration 15s --restores 15` | tps | 32,740, 18,137, 25,686 | 42,602, 26,290, 21,633 |
| | Commit p99, ms | 36, 59, 43 | 4.5, 8.1, 8.9 |
| | CPU per commit, µs | 485, 637, 564 | 391, 489, 541 |
| | Restore p50, ms | 159, 166, 155 | 105, 120, 136 |
| `pgbench --scale 100 --shared-buffers 4GiB --duration 5s` | `pgbench -i`, s | 10.5, 11.4, 11.5 | 10.0, 10.0, 9.3 |
| | simple-update, 1 client, tps | 851, 820, 893 | 1,061, 979, 987 |
| | simple-update, 128 clients | 31,877, 27,577, 31,356 | 32,451, 32,910, 33,822 |
| | tpcb-like, 128 clients | 21,510, 20,412, 20,628 | 22,201, 21,476, 20,850 |
| `cold --rate 15000 --duration 5s --restores 8` | Cold restore p50, ms | 537, 613, 540 | 401, 399, 387 |
| | Cold scan, MB/s | 726, 763, 756 | 1,151, 1,106, 1,170 |
| | Point read p50, ms | 0.46, 0.49, 0.48 | 0.53, 0.47, 0.53 |

The main job's commit p99 fell to a fifth, restores take about a quarter less time, and cold scans are 1.5
times as fast. The main job's throughput and tpcb-like did not change beyond the noise. Point reads did not
improve, and two of three runs were slower.

The baseline's benchmark checkpoints its peer after loading, which [flatters Bunting](commit-path.md). Its
peer figures are therefore not used.
