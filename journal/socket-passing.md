# Socket passing against relaying

The sections before "Optimizing the relay" were written after the design, from the code, its history and
the notes on a prototype.

## Problem

Every client reaches its compute through the proxy. A relay adds two reads, two writes and up to two
wake-ups to each round trip, and pgbench's simple-update makes five round trips for a commit. In a
prototype, a cleartext relay cut select-only from 323,000 to 154,000 tps and tpcb-like from 19,700 to
11,800. With the socket passed to PostgreSQL, no cost was measurable.

## Steps

| Commit | Change | Reason |
|---|---|---|
| 8e48258 | A backend takes a cleartext client's socket | The backend receives it, not the postmaster, which must never block |
| c2009bf | The same for TLS 1.3: the proxy completes the handshake and sends the traffic secrets along | Clients outside loopback must use TLS, so none of them had the fast path |
| 943b9b1 | The compute host passes a relayed session's stream to the backend | A session between machines had crossed two relays |
| 4c685e2 | Each proxy thread has its own runtime and epoll set | On a work-stealing runtime, the thread that polls wakes another to handle the message |

No measurement of the last two steps alone was recorded.

## TLS options

Only the last was built, beside the relay.

| Option | Objection |
|---|---|
| Pass the socket before the handshake, and route by SNI | Every tenant's process would hold the private key, and the route is in the encrypted startup packet |
| Kernel TLS | The module is often unavailable |
| **The TLS 1.3 record layer in the shim** | Chosen. It is code of our own on a security boundary, so it is tested against rustls. PostgreSQL sees no TLS, so there is no channel binding |

## Result of passing

Commit 25767ec, 32 clients on 32 cores, medians of three runs in transactions a second.
[commit.md](../docs/performance/commit.md#socket-passing) has the ranges and the commands.

| Workload | Passed | Relayed | Loss | Proxy CPU for a relayed transaction | Peer, with no proxy |
|---|---|---|---|---|---|
| select-only | 130,791 | 81,171 | 38% | 71 µs | 128,057 |
| select-only, TLS | 99,904 | 62,546 | 37% | 89 µs | 90,363 |
| simple-update | 17,786 | 10,282 | 42% | 428 µs | 12,203 |
| simple-update, TLS | 14,847 | 8,608 | 42% | 507 µs | 10,035 |
| simple-update, 1 ms to the log | 9,992 | 7,063 | 29% | 415 µs | 8,102 |
| The same with TLS | 9,651 | 7,421 | 23% | 455 µs | 7,573 |

A passed session is as fast as a direct one, and the shim's record layer is no slower than PostgreSQL's
OpenSSL. The relay lost nearly as much as the prototype's did, and fell behind the peer. TLS is
about a fifth of its CPU time, so a faster cipher would not help.

Passing is the default. The relay stays because a socket cannot leave its machine, and `--always-relay`
exercises that path on one.

## Optimizing the relay

Figures are three alternating runs of 1–2 s of `pgbench -n -M prepared` at scale 10, in thousand
transactions a second, on virtual AMD EPYC machines. "32 cores" is an otherwise idle machine. "8 cores" are
reserved cores of a busy one, where only large differences count. pgbench had up to one thread per two
cores, so the figures do not compare with the table above.

### Profile

`strace -c` showed that the relay was already at the minimum of 2 reads and 2 writes per round trip, plus
1.1 `epoll_wait`. No read ended in EAGAIN, because Tokio clears readiness after a short read. With TLS on
both sides, `perf` put 84% of the proxy's time in the kernel: 57% in `writev`, which on loopback also
delivers the segment and wakes its receiver, 22% in `epoll_wait` and 4% in `recvfrom`. All of the proxy's
own code, rustls included, was 14%. That bounds the gain of rustls's unbuffered API, which was not built.

### Mechanisms

A cleartext prototype in C (commit 9e37892, removed in ce75a7f) ran select-only against stock PostgreSQL on
32 cores. The two halves of the table are from two machines. Each row changes the first relay row of its
half only as stated. "Yield" is `sched_yield` before each poll.

| Option | 1 client | 8 | 32 | 128 | Relay CPU at 32, µs |
|---|---|---|---|---|---|
| No relay | 5.9, 6.3, 7.1 | 47, 47, 50 | 190, 207, 210 | 211, 223, 241 | |
| epoll, 16 threads, as in the proxy | 5.1, 5.6, 6.0 | 28, 28, 30 | 105, 110, 116 | 154, 165, 169 | 55 |
| 4 threads | | | 75, 81, 85 | | 46 |
| 8 threads | | | 75, 97, 99 | | 53 |
| An extra read that ends in EAGAIN | | | 97, 113, 114 | | 56 |
| `SCHED_BATCH` | | | 95, 113, 113 | | 55 |
| `splice` | | | 101, 112, 110 | | 59 |
| `io_uring`, one system call per batch | 4.7, 5.4, failed | 26, 28, 29 | 96, 106, 107 | 129, 155, 166 | 58 |
| eBPF socket map | 5.0, 5.0, 4.9 | 37, 37, 40 | 122, 132, 142 | 155, 156, 181 | In the kernel |
| Poll for 100 µs | | | 106, 135, 140 | | 76 |
| Poll for 100 µs, yield | 7.4, 6.8, 8.4 | 39, 42, 44 | 112, 148, 156 | 167, 158, 181 | 66 |
| 8 threads, poll for 100 µs, yield | | | 99, 109, 119 | | 52 |
| No relay | 6.3, 6.5, 6.4 | 50, 50, 50 | 195, 189, 206 | 218, 226, 231 | |
| epoll, 16 threads | 5.6, 5.4, 5.3 | 30, 28, 29 | 107, 110, 111 | 154, 142, 166 | 55 |
| 32 threads | 5.5, 5.8, 5.5 | 30, 29, 32 | 144, 152, 157 | 143, 128, 156 | 49 |
| 32 pinned threads | | | 109, 150, 153 | | 49 |
| The same; a socket follows its `SO_INCOMING_CPU` | 5.1, 5.5, 5.4 | 33, 33, 35 | 87, 123, 129 | 143, 159, 168 | 57 |
| The last with polling and yield | 9.1, 8.4, 8.5 | 47, 48, 46 | 136, 120, 154 | 163, 166, 182 | 81 |
| 32 pinned threads, poll for 100 µs, yield | | | 226, 225, 238 | | 60 |
| 32 threads, poll for 30 µs, yield | | | 228, 221, 236 | | 50 |
| 32 threads, poll for 100 µs, yield | 7.7, 7.8, 8.5 | 46, 44, 45 | 234, 259, 255 | 211, 234, 250 | 52 |
| 128 threads, poll for 100 µs, yield | 8.1, 8.5, 8.4 | 44, 45, 44 | | 214, 220, 237 | |
| **32 threads, poll for 300 µs, yield** | | | 270, 252, 283 | | 47 |

In the failed run, the driver connected before the prototype listened. That also voided most runs with 32
or more threads on the first machine, so the second repeated them.

- The first guess, fewer and busier threads, was wrong. Four threads never slept and still took 46 µs per
  round trip: a write pays for waking its receiver's idle CPU, and a thread's sessions queue behind that.
- System calls and copies are not the cost, so `io_uring` and `splice` gain nothing.
- The socket map gains 20% at 32 clients, but needs privileges and cannot carry TLS, which every session
  between machines uses.
- With a polling thread per core, a relay is faster than no relay. The likely reason is that no virtual CPU
  halts, so clients and backends wake cheaply too. That gain needs all three on one machine.

### In the proxy

Commit 94b2718, with temporary switches for each step, on 32 cores with 32 clients. TLS is on both sides of
the proxy. A cell gives the runs, then the median proxy CPU per transaction and the median p99.

| Step | select-only | select-only, TLS | simple-update |
|---|---|---|---|
| Passed | 163, 163, 168; 0; 0.55 ms | 164, 132, 162; 0; 0.68 ms | 17.7, 17.2, 17.5; 1 µs; 2.9 ms |
| The old relay | 101, 100, 103; 69 µs; 0.69 ms | 85, 68, 83; 85 µs; 0.83 ms | 12.8, 12.1, 12.6; 421 µs; 4.0 ms |
| A thread per core | 127, 125, 122; 64 µs; 0.95 ms | 102, 88, 105; 85 µs; 0.70 ms | 13.2, 12.3, 13.6; 447 µs; 3.6 ms |
| And the new copy loop | 136, 120, 125; 65 µs; 0.97 ms | 105, 82, 106; 82 µs; 0.70 ms | 12.9, 13.4, 13.9; 440 µs; 3.6 ms |
| And polling for 100 µs | 219, 214, 185; 60 µs; 0.39 ms | 107, 94, 107; 81 µs; 0.73 ms | 12.6, 13.3, 13.2; 451 µs; 3.7 ms |
| **Or for 300 µs** | 203, 203, 207; 73 µs; 0.32 ms | 160, 159, 154; 94 µs; 0.41 ms | 15.5, 15.5, 15.4; 797 µs; 3.5 ms |

| select-only | Passed | Old relay | New relay | Proxy CPU, old and new |
|---|---|---|---|---|
| 1 client | 5.7, 5.3, 5.8 | 4.4, 4.4, 4.3 | 6.2, 5.8, 6.6 | 76 and 159 µs |
| 128 clients | 201, 162, 188 | 144, 96, 125 | 186, 167, 194 | 50 and 48 µs |
| 8 clients at 1,000 tps in all | | | | 100 and 102 µs |
| 32 clients, the proxy in its own scheduler group | | 100, 100, 100 | 189, 189, 190 | 66 and 80 µs |
| 32 clients beside 32 CPU-bound processes | | 76, 70, 80 | 92, 93, 99 | 52 and 51 µs |

### What polling costs

- **CPU-bound neighbours.** A thread that has yielded is runnable, so a message does not wake it, and it
  waits for its neighbour's whole time slice. The last row fell to 16, 18, 28. A yield of over 1 ms
  therefore suspends polling for 20 times its duration. A factor of 100 with a burst allowance was no better.
- **A slow network.** The first policy looked only at a thread's message rate. On twelve machines with
  round trips of milliseconds, two 4-core proxies and 375 TLS sessions, it gave 16.4, 21.1, 16.4 at 107–142%
  of a core per proxy. Without polling the runs were 23.7, 18.6, 20.1 at 56–64%, and the old relay's were
  21.6, 17.7, 22.1 at 51–57%. One machine had hidden this. Since 3e4bbbd, only a session whose own round trips
  average under 1.2 ms causes polling. With 90 rate-limited sessions on 8 cores, that cut the CPU per
  transaction from 82, 109, 101 µs to 69, 76, 87, against 69, 75, 75 without polling and 58, 62, 69 for the old relay.
- **Scheduler groups.** On 8 saturated cores, a proxy in its own session, and so its own autogroup, gained
  less: 34, 39, 32 against the old 34, 36, 35 in one series, at twice the CPU, and 47, 35, 49 against 33, 30, 41 in another.
- **Other sessions.** Four passed clients beside eight relayed ones, on 8 cores, went from 30, 26, 27 to
  33, 28, 43. Their p99 went from 0.32, 0.36, 0.38 ms to 0.57, 0.87, 0.26.

### The copy loop

Tokio's `copy_bidirectional` keeps two buffers per session, and a task's cooperative budget lets it copy
about a megabyte or more before the thread's other sessions run. The new loop allocates per read, yields
after each chunk, and gives rustls whole chunks instead of 4 KiB reads. It was expected to speed up bulk
transfers, and did not. It stays for fairness. One relay thread carried four `COPY TO` of random hexadecimal
text and one select-only client, on 8 cores:

| Loop | COPY, MB/s | Median SELECT, ms | With TLS: COPY | SELECT |
|---|---|---|---|---|
| Old | 1,014, 1,084, 1,023 | 11.9, 7.8, 11.2 | 583, 590, 691 | 6.1, 6.5, 6.7 |
| **64 KiB chunks** | 745, 783, 791 | 0.78, 0.74, 0.74 | 555, 670, 508 | 0.97, 0.86, 1.03 |
| Old, in a noisier series | 1,047, 1,058, 888 | 9.9, 16.4, 13.8 | 582, 544, 575 | 9.0, 9.3, 11.2 |
| 32 KiB | 656, 725, 442 | 1.6, 1.4, 1.9 | 475, 421, 496 | 1.3, 1.9, 1.0 |
| 64 KiB | 574, 793, 717 | 3.2, 1.5, 1.6 | 514, 475, 528 | 1.3, 1.9, 1.3 |
| 128 KiB | 662, 694, 871 | 3.2, 1.9, 1.6 | 538, 563, 613 | 3.6, 2.4, 2.0 |
| 256 KiB | 732, 768, 971 | 4.8, 3.7, 2.3 | 607, 698, 661 | 3.4, 3.2, 3.2 |

In the second series, reads of 8 KiB or more caused no polling. One COPY of 300 MB on 32 cores, in MB/s:

| Direction | Passed | Old relay | New relay |
|---|---|---|---|
| In | 345, 344, 353 | 371, 321, 356 | 331, 349, 313 |
| In, TLS | 354, 356, 342 | 327, 296, 341 | 361, 336, 320 |
| Out | 753, 763, 755 | 1,043, 846, 1,133 | 802, 812, 756 |
| Out, TLS | 713, 603, 621 | 589, 544, 597 | 572, 512, 585 |

Cleartext output lost 23%, down to a passed session's speed. A later series pointed to polling: 621, 812,
587 with it, 927, 865, 1,040 without, and 789, 761, 935 for the old relay. So since 5541db4, reads of 8 KiB
or more cause no polling. That fix is unconfirmed: it was measured only on 8 cores, where the loss does not
appear (medians of seven runs: 745 old, 777 without polling, 817 before the rule and 755 after).

### Result

Commit 3e4bbbd on 32 cores. The last column is the median per transaction.

| Workload | Clients | Passed | Old relay | New relay | Proxy CPU, old and new |
|---|---|---|---|---|---|
| select-only | 1 | 5.3, 5.3, 4.9 | 4.3, 4.6, 4.1 | 6.6, 5.9, 5.4 | 74 and 169 µs |
| | 32 | 149, 170, 162 | 86, 104, 93 | 189, 195, 196 | 70 and 76 µs |
| | 128 | 182, 194, 189 | 121, 129, 126 | 189, 185, 180 | 50 and 49 µs |
| select-only, TLS | 32 | 146, 159, 154 | 73, 82, 76 | 151, 154, 154 | 90 and 98 µs |
| simple-update | 32 | 14.9, 16.8, 16.7 | 10.7, 12.1, 11.4 | 14.0, 14.8, 14.6 | 448 and 833 µs |
| simple-update, TLS | 32 | 15.3, 15.7, 15.6 | 9.9, 10.9, 11.0 | 12.1, 13.6, 14.2 | 527 and 893 µs |

The relay became faster, but not cheaper: it spends idle CPU time to save wake-ups. Separate machines with
a round trip below 1 ms were not measured.

## Polling is off by default

0.1.0 polled for 300 µs by default. Under load that kept 6 to 16 cores busy, and between machines, which is the only
place where the relay runs by default, it gained nothing. The default is now 0. The flag stays for clients that are
relayed on the proxy's own machine, such as those with TLS 1.2. `--always-relay` with `--encrypt-loopback` reproduces
the path between machines on one.
