# What the fixes after 0.2.0 cost

Release builds of 5115433b (0.2.0) and 7ff48106 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores.
The runs are short, so only differences outside both ranges count. The second run of 0.2.0 waited 14 CPU seconds for its host.

| Measure | 0.2.0 | With the fixes |
|---|---|---|
| `bench dense --size 2GB --phase commits --warm-up 4s --duration 10s --restores 10`: commits a second | 23,054; 19,585; 21,755 | 21,771; 22,286; 21,569 |
| Commit p99, ms | 10.8; 11.1; 11.1 | 10.6; 10.3; 11.9 |
| Restore p50, ms | 95; 92; 102 | 94; 86; 90 |
| `bench ingest --duration 4s --accounts 20000`: small records, MB/s | 109; 89; 102 | 104; 92; 91 |
| Transactions of 2.7 kB, MB/s | 327; 281; 292 | 251; 274; 286 |
| The same for each CPU second | 135; 101; 98 | 99; 90; 92 |
| `bench pgbench --scale 10 --clients 32 --duration 2s --peer --round-trip 1ms`, default settings: select-only against the peer | 0.93; 0.97; 0.94 | 0.13; 0.13; 0.13 |
| tpcb-like | 1.04; 1.12; 1.06 | 0.60; 0.59; 0.59 |
| pgbench at scale 10 for 2 s on the pooled URL: prepared reads of 16 clients, a second | 18,383; 17,505; 18,332 | 19,424; 19,996; 18,980 |
| Prepared reads of 200 clients | 30,242; 22,078; 30,979 | 43,013; 43,861; 41,327 |
| Simple reads of 200 clients | 35,204; 32,503; 38,369 | 49,333; 46,631; 47,131 |
| Writes of 200 clients | 6,561; 5,726; 6,468 | 6,472; 6,939; 7,125 |
| The same on a replica: reads of 32 clients | 31,899; 29,916; 31,554 | 34,096; 31,493; 31,008 |
| Beside 2,000 commits a second | 16,806; 15,524; 16,488 | 14,664; 13,950; 13,785 |

- The quorum's verification of reads is the large cost. The dense transaction always commits, and so needs none.
- A replica beside a busy writer answers 15% fewer reads. It waits for the writer to show each commit.
- Ingest's medians are 6 to 10% lower, within overlapping ranges. The cause was not isolated.
- The pool in the host is faster than PgBouncer with 200 clients. An earlier comparison found it 23 to 38% slower, but set a development build against a release build on a saturated machine.

Not measured: 20 GB, `recover` with its new checks, and the recompilation of functions after a pooled session has moved, which came later.
