# What provenance, verified layers and the log's checks cost

c1fd502 against db68b469, release builds, on an otherwise idle virtual machine with 32 AMD EPYC cores whose host has other tenants.
Three alternating runs, of which none failed. `git show 5d64d7c8:docs/performance.md` has the medians.

```sh
bunting --json bench --duration 15s --restores 15
bunting --json bench dense --size 2GB --object-store-directory /dev/shm --warm-up 3s --duration 10s --restores 10 --phase commits,undo
bunting --json bench pgbench --scale 20 --script select-only,tpcb-like --clients 1,32 --duration 3s --peer standbys,stock
```

| Main job | c1fd502 | db68b469 |
|---|---|---|
| Commits a second | 35,163 / 33,533 / 33,235 | 32,218 / 27,316 / 31,690 |
| Commit p99, ms | 5.68 / 5.91 / 6.12 | 6.00 / 7.40 / 6.33 |
| Log bytes for each commit | 2,627 / 2,628 / 2,631 | 2,669 / 2,669 / 2,668 |
| CPU µs for each commit | 377 / 393 / 394 | 421 / 447 / 416 |
| Of that in PostgreSQL | 224 / 235 / 235 | 249 / 269 / 249 |
| Of that in the unchanged load generator | 40.0 / 42.0 / 41.7 | 42.5 / 48.0 / 43.7 |
| A restore's connection, mean ms | 20 / 25 / 37 | 51 / 33 / 46 |
| Wait for the host's CPUs, s | 7.4 / 11.3 / 13.3 | 11.6 / 33.1 / 29.4 |

The log grew by the predicted 40 bytes a commit. The rate fell by 5.5%, but two of the later commit's runs waited more than twice as long for
the host's CPUs, and the unchanged load generator slowed by 5% too. No fix was timed alone.

## A second benchmark

Five more alternating runs on another such machine, with a third build that installs no provenance hooks.

| Build | Commits a second | Median |
|---|---|---|
| c1fd502 | 34,604 / 34,365 / 30,912 / 33,435 / 28,569 | 33,435 |
| db68b469 | 34,610 / 25,491 / 33,575 / 30,211 / 33,427 | 33,427 |
| db68b469 without provenance | 34,382 / 33,202 / 32,650 / 32,849 / 31,158 | 32,849 |

The slowdown did not repeat, and provenance's cost in time is below the variation. Over all eight runs the medians are 33,484 and 31,954.
The slowest runs of both commits waited longest for the host's CPUs. The undo of updates was not repeated.
