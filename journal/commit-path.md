# The commit path

## Problem

A commit must be neither visible nor acknowledged before two of three log nodes have it, on unmodified PostgreSQL, and faster than stock PostgreSQL with two synchronous standbys.

## Choice

The shim completes PostgreSQL's wait for a synchronous standby, and `fdatasync` returns at once, so several flushes are in flight. A prototype had measured this at about 1.4 times the throughput of blocking inside `fdatasync`, which holds `WALWriteLock` across the network. That was not measured again here. One thread of the host does the whole round trip, and one thread of each log node reads, writes the journal and replies.

The first complete version already met the throughput targets, so the work was to find out what was left. Figures are from otherwise idle 32-core virtual machines. Those of the next three sections are single pgbench runs of 3 or 4 s at scale 100. Repeats of one configuration differed by up to 10%.

## Wrong guess: wake-ups are the cost, so poll

One client's simple-update took 1.02 ms, against 0.71 ms with `fsync=off`. The host spent 178 µs of CPU per commit and each log node about 140 µs, for a handful of system calls. A commit crosses four sleeping threads, so I expected busy polling to remove most of the difference, and polling for the client's next request to beat `fsync=off`.

Commit f037a77 added a switch for each place, and ba56b62 removed them. Transactions per second:

| Who polls | 1 client | 8 | 32 | 128 | CPU per commit, 1 client |
|---|---|---|---|---|---|
| Nobody | 979 | 5,140 | 16,590 | 31,777 | 1,043 µs |
| A backend, for its next request (200 µs) | 927 | 6,743 | 17,049 | 16,703 | 1,234 µs |
| A backend, for the quorum (1 ms) | 697 | 5,414 | 14,557 | 17,981 | 1,874 µs |
| The host's log thread (1 ms) | 1,021 | 5,388 | 17,137 | 32,367 | 1,796 µs |
| The log nodes (1 ms) | 1,044 | 5,328 | 17,183 | 31,223 | 2,718 µs |
| Both backend switches | 1,035 | 6,646 | 9,734 | 10,669 | 1,595 µs |
| All four | 1,014 | 6,184 | 8,168 | 9,905 | 4,179 µs |
| Standbys, for comparison | 652 | 3,622 | 10,182 | 19,045 | 986 µs |
| `fsync=off` | 1,407 | 9,006 | 26,697 | 38,665 | 397 µs |

With everything polling, one client gains 4% for four times the CPU. I concluded that wake-ups are not the limit, and guessed that the guest already polls in its idle loop (`haltpoll`). [A later check](#one-client-again) found that polling turned off. Polling backends lose up to 69% at 128 clients, although they call `sched_yield`. The only clear gain, 31% at 8 clients, would need a controller that watches the machine's load, and would count against a tenant's CPU limit.

What remains is the disk. A direct, synchronous 4 kB write takes 146 µs alone, half of it the cache flush, and the three log nodes share one device.

## Wrong guess: the third log node slows the other two

If the shared disk is the limit, sending to two nodes at once and to the third in batches should help. Killing one log node is an upper bound on that gain: 970, 4,794, 14,330 and 20,990 tps, no better than with three. That run was disturbed by other guests of the physical machine, but the one-client figure shows no gain either. A quorum of three also takes the faster two. Not built.

## The peer must not be checkpointed after loading

The benchmark first ran `CHECKPOINT` on the peer before measuring. With 1.5 GB of uniformly chosen rows and short runs, the peer then logged a whole page for most transactions, and Bunting led by 2.48 and 2.54 times at 32 and 128 clients. Without that checkpoint the lead is 1.63 and 1.67. The benchmark now gives the peer the second case, and measures checkpoints as a row of their own.

## The tail was the object store's fsync

With data ten times the compute's cache and one log node down, commit p99 was 8 to 13 ms against a target of 10. I suspected cache misses. Single runs said otherwise: p99 was 8.5 ms as configured, still 7.4 ms with a cache that holds everything, and 6.4 ms with the small cache on a memory file system. So the disk mattered more than the misses.

The local object store shares that disk, and synchronized each object with one `fsync`. The device has one queue, so a journal write waited behind megabytes of layers. The store now calls `sync_file_range` after every 256 KiB (41cbf86). Three alternating runs of 10 s at 15,000 tps:

| Object writes | Commit p99, ms | Journal writes above 2.5 ms | Above 5 ms |
|---|---|---|---|
| One `fsync` | 13.2, 9.1, 11.0 | 0.40%, 0.28%, 0.23% | 0.049%, 0.076%, 0.062% |
| **Writeback every 256 KiB** | 7.9, 6.5, 6.6 | 0.09%, 0.08%, 0.06% | 0.010%, 0.004%, 0.004% |
| Every 512 KiB, one writeback at a time | 21.1, 7.2, 8.1 | 0.57%, 0.07%, 0.07% | 0.014%, 0.004%, 0.005% |

pgbench's throughput did not change beyond the noise. The gain applies only to a cluster on one disk.

## One client, again

The first polling figures were single runs, so I repeated them three times at scale 5, also without `sched_yield`. The switches were those of f037a77.

| Who polls | simple-update tps | CPU per commit, µs |
|---|---|---|
| Nobody | 701, 958, 916 | 1,328, 925, 982 |
| The backend, for its next request (300 µs), with `sched_yield` | 781, 923, 921 | 1,265, 1,076, 1,121 |
| The same, spinning | 756, 759, 949 | 1,410, 1,397, 1,119 |
| All four places, the backend spinning | 865, 866, 1,201 | 4,766, 4,693, 3,447 |
| Standbys, for comparison | 581, 707, 745 | |

Even the best run is 1.61 times the peer, so polling stays out. `guest_halt_poll_ns` is 0 on these machines, and I did not find out why polling gains so little.

Wake-ups do cost. Confined to one core, where no virtual CPU sleeps, `fsync=off` rose from 1,522 to 4,413 tps. Bunting rose only from 930 to 1,154, and the peer from 765 to 850.

To find the floor, three spinning threads each made one direct, synchronous 4 kB write at the same moment, with no Bunting code. Means of 3,000 rounds, on two machines:

| Wait for | µs |
|---|---|
| One write of one | 210, 229, 218; 283, 232, 174 |
| Two of two | 357, 326, 303 (second machine) |
| Two of three | 358, 309, 334; 289, 355, 301 |

On the first machine, Bunting's median transaction took 217, 322 and 256 µs longer than with `fsync=off`. The disk thus explains all of a commit's cost, and writing to two nodes only would gain nothing. `fsync=off` itself ran at 1.90 to 2.03 times the peer, so 1.75 times leaves 60 to 130 µs for durability.

## The last few percent

Several targets were missed by 2 to 5%, and I expected to find that much in the shim or in the wake-ups. `perf record -e cpu-clock -g` on tpcb-like with 32 clients at 11,803 tps (scale 100) found little:

| Threads | Cores | Shares of their samples |
|---|---|---|
| Backends | 8.1 | PostgreSQL 47%, sockets and `epoll_wait` 22%, scheduler 16%, page faults 4%, libc 3%, **shim 2.2%**, futexes 0.4% |
| pgbench's four | 2.7 | `send` 65% |
| The three append threads | 0.9 | The write 34%, scheduler 25%, own code 15% |
| The host's log thread | 0.6 | `send` 31%, waking other threads 27%, own code 15% |

A shim that cost nothing would save 15 µs of a 2.7 ms transaction. There is no local WAL write to remove. Commits 6546bb8 and 6e8a52e added switches for what remained, and 2573952 removed them. The time slice was set from outside, with `sched_setattr`. Three alternating runs of 2 s at scale 30, in tps for one client and thousand tps for 32:

| Change | simple-update, 1 | tpcb-like, 1 | simple-update, 32 | tpcb-like, 32 |
|---|---|---|---|---|
| None | 806, 761, 816 | 653, 763, 807 | 17.1, 15.6, 16.1 | 8.5, 9.5, 10.9 |
| Each woken backend wakes two more | 727, 760, 954 | 690, 716, 713 | 12.7, 13.9, 15.7 | 5.4, 9.1, 8.9 |
| A backend follows its client's CPU (`SO_INCOMING_CPU`) | 852, 937, 989 | 792, 795, 835 | 7.8, 8.5, 8.4 | 5.2, 5.7, 6.2 |
| Log and append threads get a 100 µs time slice, so that they preempt others | | | 13.3, 15.0, 17.5 | 9.0, 9.7, 10.9 |
| 16 pgbench threads instead of 4, to see whether the client is the limit | | | 13.3, 12.7, 18.2 | 8.0, 9.4, 10.2 |

Only locality gains anything: 4 to 16% for one client, where the target needs 30 to 55%. It halves the throughput of 32 clients, whose backends then share the four CPUs of pgbench's threads; one receive queue of a network card would have that effect on unrelated tenants. None was kept.

## Bulk work

CREATE INDEX runs at 0.97 to 0.99 of the peer. In a profile on a loaded machine, PostgreSQL's own code had 67% of the samples, the kernel 26%, libc 5% and the shim 3%. The kernel's part is mostly reads, writes and page faults that the peer has too. The index is small, so a faster log has little to win.

| Change | Gain | Kept |
|---|---|---|
| `crc-fast` for the cache file's checksums | 499 to 204 ns a page. CREATE INDEX at scale 20 took 0.67, 0.65 and 0.54 s against 0.92, 0.53 and 0.59 s, which is noise | Yes |
| `wal_buffers` of 16 MB instead of 2 MB | None: 0.96, 0.61 and 0.56 s. `pgbench -i` took 3.0 to 3.7 s against 2.3 to 2.6 s | No |

A later profile on an idle machine agreed: PostgreSQL 70%, page faults 7%, reads 6.5%, writes 6%, libc 5% and the shim 3%. The `fstat` with which the shim counts temporary files against the disk budget took 0.8%, less than the runs differ, so it stays.

## Measurement errors

- A backend that had exited but was not yet reaped counted no CPU time, so one server seemed to need 4 µs for a transaction. The benchmark now waits before it samples.
- In one series of 4 s runs, 128 clients reached only 0.85, 1.24 and 1.05 times the peer. During the first, the virtual CPUs waited heavily for the physical machine. During the others the page node used 46 to 60 µs a commit instead of 3 to 9, probably to compact the initial load. Twelve later runs without that work reached 24,500 to 35,300 tps, against 20,500 and 23,200.
- That series, at 25767ec, also had worse runs than those published for checkpoints and for 32 tenants. Across checkpoints, simple-update reached 0.63, 1.64 and 1.83 times the peer at 32 clients and 1.08, 2.25 and 2.44 at 128; tpcb-like reached 0.73, 1.64 and 1.76, and 1.28, 2.09 and 2.09. The tenants reached 1.9, 4.6 and 4.0. Its ten-minute run gave 38,833 tps at a p99 of 8.6 ms, with 3.6 GB on the page node.
- Series differ by more than the misses that I had tried to close. From 7feb566 to 8d4d2dc, with runs of 5 and 4 s on different machines, tpcb-like fell from 1.35 to 1.24 times the peer at 32 clients and from 1.40 to 1.25 at 128. The unchanged `baseline` went from 1.37 to 1.35 and from 1.34 to 1.29, so the second series cannot exclude a small regression at 32 clients. CREATE INDEX rose from 0.98 to 1.06, with no change aimed at it.

## Left undone

- A commit that no other follows within 2 ms costs a second message to each log node, and its reply, to carry the commit position. That doubles the packets of a tenant with few commits. A longer delay would slow a restore to the present by as much. [fleet-scale.md](fleet-scale.md#the-second-run) has two attempts to remove it, which gained nothing measurable.
