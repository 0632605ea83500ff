# The wait for the log quorum

**Problem.** The dense tenant's 96 clients spent half of their time waiting for the log quorum, 2.2 ms for each commit, and the rate stopped near
22,000 a second. [The earlier profile](dense-commit-limit.md) could not tell whether the disk or scheduling caused that.

**Finding.** The disk is the smaller part, and the wait does not limit the rate. It is where the clients queue on a machine that is short of CPU time.
Every way of shortening it moved the queue to pages and to the clients, and the rate stayed at 24 to 26 busy cores divided by the CPU time of a commit.

All runs are of `bench dense --phase commits` at 6 GB on PostgreSQL 18, for 7 or 8 s, without LTO, on an otherwise idle 32-core virtual machine.
A thread's time on a core and in the run queue is from `/proc/PID/task/TID/schedstat`. Repeats of one configuration differ by 8 to 15%, so most rows show
no more than the absence of a large gain.

## Where the time goes

| Step | Roofline | At 15,000 offered | Unthrottled |
|---|---|---|---|
| One journal write, with three writers on one disk | 270 µs; 141 µs for one writer | 363 µs | 597 µs, of which up to 250 in the run queue |
| The rest of the write before it, on average half | 135 µs | 180 µs, at most | 300 µs |
| Four wake-ups in series, and the host's log thread | 200 µs, estimated | 620 µs, the remainder | 1,350 µs, the remainder |
| **The whole wait** | **0.6 ms** | **1.2 ms** | **2.2 ms** |

The write's roofline is a direct, synchronous write of 4 or 32 kB with no Bunting code. About half of it is the cache flush.

The host's log thread is on a core 85 to 90% of the time at both rates. It takes whatever has arrived, so its rounds grow with the load. In a profile beside other load, 37% of
its samples woke backends, which is about 15 µs for each on this machine, about a quarter compressed, and 14% sent.

Unthrottled, 6 to 8 cores are idle while 19 threads on average wait in run queues. With 192 clients and real-time priority, 4 to 5 still are. The likely cause is the time that a halted
virtual CPU takes to wake, which was not measured.

## Diagnostics

One cluster, restarted for each row. The page node's cost rose from 256 to 478 µs a commit over the series, which lowers the later rates.

| Change | tps | Clients' time in the quorum | p99 at 15,000 offered, ms |
|---|---|---|---|
| None, first and last | 22,679; 20,055 | 53%; 42% | 6.1; 19 |
| Journals in memory, so not durable | 19,259 | 55% | 6.5 |
| `SCHED_FIFO` for the log thread and the append threads | 23,101 | 32% | 10.5 |
| Both | 24,282 | 25% | 13 |
| 192 clients; with `SCHED_FIFO` | 20,674; 19,527 | 56%; 15% | |

## Options

From here on, each run starts from the same copy of the cluster.

| Change | tps | PostgreSQL's µs a commit | p99 at 15,000 offered, ms | Kept |
|---|---|---|---|---|
| None | 23,002 | 606 | 6.5 | |
| The log thread with `SCHED_FIFO`, and the append threads too | 24,854 | 595 | | No: it raised p99 above |
| One thread that sends, and another that wakes backends | 21,342 | 626 | | No |
| The two threads, with `SCHED_FIFO` | 21,976; 23,695 | 636; 601 | 13 | No. The host took 80 µs instead of 53 |
| That, and PostgreSQL's code in huge pages | 23,125 | 620 | | No |
| That, and its shared memory too | 24,307 | 575 | | The shared memory |
| That, and its heap too | 23,982 | 575 | 8.1 | No |
| The two threads with `SCHED_FIFO`, and each backend confined to 8 cores | 25,132 | 580 | | No: one sample, and it would need placement among tenants |
| The two threads with `SCHED_FIFO`, and Reno instead of BBR | 24,412 | 581 | 10 | No |

The last series ran twice, with five restores during the run at 15,000. Its first half had 1 to 12 CPU seconds of waiting for the machine's host in each run, and its second at most 1.5.

| Change | tps | PostgreSQL's µs a commit at 15,000 | p99 at 15,000, ms | Kept |
|---|---|---|---|---|
| None | 22,162; 23,986 | 680; 665 | 7.2; 5.9 | |
| **Shared memory in huge pages** | 20,507; 24,192 | 663; 638 | 7.4; 5.1 | Yes |
| **That, and a session for each node** | 22,727; 26,208 | 668; 603 | 6.6; 5.1 | Yes |
| Both, and time slices of 100 µs for the log and append threads | 23,235; 26,433 | 631; 595 | 5.1; 5.0 | No: within the noise |
| That, and one session for all backends | 24,386; 26,262 | 595; 552 | 7.3; 5.7 | No: less CPU time, but a longer tail |
| Both, and `SCHED_FIFO` for the append threads alone | 24,364; 25,919 | 660; 593 | 6.9; 6.1 | No |

**Huge pages** save 3 to 4% of PostgreSQL's time at 15,000, and nothing measurable unthrottled. These shared buffers are only 75 MB, and larger ones were not measured. PostgreSQL's `huge_pages` needs reserved memory, and
collapsing everything at the start would make each idle compute's buffers resident. So the background worker collapses only ranges that are at least half resident, at a pace that follows the log. A compute that only reads gets none.

**Sessions.** With automatic scheduling groups, Linux divides CPU time between sessions, and each backend starts its own. `bunting up` left every node in one session with the
benchmark's client, so all of them together had the weight of one backend. Under a service manager each node has its own group, so this changes only a cluster on one machine.

## Wrong guesses

- **The disk.** Without it, the wait was as long.
- **The saturated log thread is the serial limit.** Two threads did the same work in smaller batches, and each now slept and waited for a core.
- **Priority shortens the tail.** It lengthened it. The log thread runs for milliseconds, and probably delays backends that it preempts while they hold a lock.
- A series at 8 GB gave nothing: the machine waited 54 to 278 CPU seconds for its host in each run. With 10 cores stolen, a journal write took 1.5 to 2.3 ms and the rate fell to about 10,000.

## What remains

30,000 commits a second on 26 busy cores allow 870 µs each, and the best runs took 950. PostgreSQL's profile is flat: its own code has 55%, the kernel 24%, libc 9% and the shim 11%, with no function of the shim above 0.8%.
The misses are still half of the total, so the next gain is in their number or in the page node's 250 µs.

With a cache of 0.8% of 6 GB, 48 MB, the eviction task saturates its thread and a transaction waits 3 to 5 ms for free slots, because pinned pages crowd so small a cache. With 160 MB of the same data it waited 33 µs.
