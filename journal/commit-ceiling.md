# The commit rate of the dense tenant on one machine

**Problem.** `bench dense --phase commits --restores 0` stopped near 12,000 tps at 20 GB with a third of
32 cores idle. More clients only lengthened each miss, which suggested a serial resource.

Unless noted, figures are single runs of 3 to 4 s with 96 clients at 2 GB, built without LTO, on an
otherwise idle virtual machine with 32 AMD EPYC vCPUs. Nothing here was measured at 20 GB.

**Finding.** No serial resource was found. The rate follows the CPU time per transaction, with 21 to 25
cores in use. These runs share one tenant, and the cluster was restarted between them:

| Run | tps | CPU µs per transaction | Of which page node | Cores in use |
|---|---|---|---|---|
| 1st | 17,271 | 1,223 | 257 | 21.1 |
| 2nd | 15,870 | 1,362 | 357 | 21.6 |
| 6th | 13,688 | 1,650 | 522 | 22.6 |
| 13th | 12,287 | 1,894 | 710 | 23.3 |
| 16th, 200 clients | 10,615 | 2,317 | 871 | 24.6 |

The growth was the [number of chains in a read](materialized-pages.md), not interrupted compaction as guessed. On a
fresh tenant of 1 GB its profile is flat: no symbol exceeds 7%.

Part of the idle time cannot be used. `perf sched` counted 66,000 exits from idle a second, and mean
scheduling delays of 75 to 100 µs in the host, the page node and PostgreSQL (`guest_halt_poll_ns` was
0). A miss needs several wake-ups in series.

**Roofline.** 30,000 tps on 23 cores allow 770 µs per transaction, and PostgreSQL alone takes about 600,
as does the stock server (601 µs at 500 MB). With `--rate 15000` the machine was saturated, and p99 was
605 ms including the time behind schedule.

## Tried, and not kept

| Change | tps | Nearest runs without it | Note |
|---|---|---|---|
| `SCHED_FIFO` for the host and the page node | 14,550 | 14,049 | A miss fell from 1,539 to 735 µs, and the wait moved to commits and clients |
| A worker that never sleeps, in the host | 15,597 | 15,394 | |
| The same in the page node | 15,527 | 15,394 | |
| Two such in the host, three in the page node | 15,323 | 15,394 | |
| 3 host workers and 8 page node workers | 15,319 | 15,394 | |
| A session, and so an autogroup, for each node | 15,083; 12,049 | 15,870; 12,287 | |
| That with autogroup nice -10 | 16,170 | 15,870; 13,688 | Needs privileges |
| Sessions, and 16 connections instead of 4 | 14,151 | 13,688 | |
| Sessions, and a page node thread for each of 8 or 32 connections | 14,534; 13,912 | 13,688 | |
| 8 such threads, and one miss in each request | 9,292 | 12,049 | |
| The page node pinned to 8 cores, the compute to the rest | 12,337 | 12,287 | |
| A `SCHED_IDLE` busy loop on each core, so that none halts | 7,474 | 12,287 | |

Requests of up to 16 misses instead of 4 were run alternately on fresh tenants of 1 GB: 15,401 and 16,164
tps against 15,248, 15,308 and 15,802. The host and the page node together took 490 to 510 µs instead of
555 to 557. The rates overlap, and reads from the disk were not measured, so the limit stays at 4.

**Wrong guesses.** Tokio's serial wake-up of workers, the four connections and autogroups each looked like
the cause. A first series seemed to show every variant as slower, but the page node's cost rose from run to
run whatever the variant.
