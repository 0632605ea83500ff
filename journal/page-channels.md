# A miss in one exchange

These channels now serve only a tenant whose shards are all on one page node. [Shared channels](shared-channels.md) serve the others.

**Problem.** With every page cached, the dense tenant committed twice as fast as with a cache of a twentieth
(22,000 against 10,500 tps on 16 cores). A miss took 228 µs of CPU time: 86 in the backend, 47 in the compute host, 74 in
the page node and 21 through smaller log batches. It had four wake-ups in series, and took 1.3 ms under load.
[Tuning the threads](commit-ceiling.md) around that path had gained nothing.

## Roofline, and the relay

A C prototype served pages from a flat table, with 64 clients on 16 cores. It has no versions and no real backend.

| Path | Pages a second | Latency µs | CPU µs a page: client + relay + server |
|---|---|---|---|
| One relay thread and a cache file | 55,000 | 1,172 | 21 + 18 + 10 |
| The relay through shared memory | 64,000 | 1,004 | 18 + 16 + 10 |
| Direct, to 4 epoll threads | 137,000 | 467 | 30 + 29 |
| Direct, to a thread for each connection | 438,000 | 146 | 17 + 19 |
| That with AES-GCM and pages stored as LZ4 | 479,000 | 134 | 18 + 15 |
| That with two pages in each request | 721,000 | 178 | 13 + 9 |

The cheapest relay is close in CPU time, 44 µs against 36, but only because its one thread is saturated and so batches. With one
client it takes 186 µs and 146 µs of CPU time, against 95 and 77. More relay threads would give up the batches and keep the four
wake-ups. So no cheaper relay was built. The existing one serves what a channel cannot.

## Options for the connection

| Option | Verdict |
|---|---|
| The backend connects, with a ticket that the host signs | The shim needs a TLS client and name resolution, a ticket needs expiry and revocation, and an operator could no longer block the network for the computes' users |
| A pool of sockets that all backends inherit | Helps short sessions, but every idle compute pays for the descriptors, and a paused backend holds a connection with another's state |
| **The host connects, and passes the socket** | Chosen. The connection is the credential, `shutdown` revokes it, and the shim needs only one AEAD |

A channel serves all of a branch's shards on one node, so connections grow with busy backends × page nodes, not shards. Hard limits and
shares bound them, and a refused backend only loses speed.

A backend may be paused, or may raise an error between its request and the reply. The host's claim, "I will fill this slot", would
then leave others waiting. So a slot that is requested on a channel obliges nobody, and the next reader requests the block again.

The first marks were one counter in each bucket of the slot table. A small cache that spills has more entries than buckets, so
they became a separate array of a million counters.

## The first measurement, and the memtable's lock

`bench dense --phase commits` at 8 GB on an otherwise idle 32-core virtual machine, with one binary and `--page-channels 0` as
the baseline. The cluster was restarted before each run of 7 s, and the page node's cost rose from 289 to 1,293 µs a commit over the series.

| Pair | tps without; with channels | The same, encrypted |
|---|---|---|
| 1 | 11,181; 14,393 | 11,740; 13,376 |
| 2 | 13,567; 13,804 | 11,695; 9,537 |
| 3 | 7,216; 9,008 | 6,286; 9,851 |

That was far below the estimate, and the host's CPU time had hardly fallen. With channels the compute spilled 2.4 to 2.9 pages a commit,
and without them none. A spilled page is read through the host, so up to half of the misses never reached a channel.

The first guess, a cache too small for its write rate, was wrong. Ingest was up to 17 MB behind, so eviction barriers were late.
Ingest yielded the memtable's lock after every 32 versions. With 96 reader threads instead of a few workers, one was waiting at
almost every yield, and ingest then waited for its wake-up. It now yields after 1,024. Single runs at 2 GB, beside other load:

| Versions for each lock | Mean wait for ingest | Spills a commit | Host CPU µs a commit |
|---|---|---|---|
| 32 | 150 ms | 2.67 | 152 |
| 1,024 | 52 ms | 0.31 | 64 |

With that, and with the page node's [table of pages](value-table.md) and the prefetch of known keys, a run at 2 GB beside other load took
984 µs of CPU time a commit: PostgreSQL 572, the page node 250 including compaction, and the host 59. It had 3.1 misses and 2.1 waits a commit.

## What remains in the compute

From a profile of that run. A backend made 21 system calls a commit: 5.3 `pwrite`, 4.8 `recv`, 4.0 `send`, 2.9 `pread`, 2.2 `futex` and
1.0 `epoll_wait`.

| Part | Share of the backends' and the host's samples |
|---|---|
| PostgreSQL itself, and libc | 52% |
| The backends' sockets, to the client and the page node | 15% |
| The shim, in which no function has a tenth | 9% |
| The host's log thread | 8% |
| Writes and reads of the cache files | 4% |
| The host's eviction and remaining fetches | 4% |

So the cache's second copy of a page is not worth much: all its writes take under 3%.
It also costs slots. Pages of a file whose fetches are nearly all followed by a write now bypass the cache.

## Result

`bench dense --phase commits` at 8 GB with 96 clients, on an otherwise idle 32-core virtual machine, built without LTO. One cluster ran
three rounds of 6 s for each row, in this order, and only its compute host was restarted. The bypass was turned off by a temporary edit.

| Variant | tps | Wait for a page, µs | Misses a commit | Host CPU µs a commit | All CPU µs a commit |
|---|---|---|---|---|---|
| Channels and bypass | 21,016; 23,097; 22,984 | 554–834 | 2.73–2.78 | 53–57 | 1,020–1,092 |
| `--page-channels 0` | 16,968; 17,492; 17,571 | 1,556–1,701 | 2.78–2.98 | 182–190 | 1,175–1,224 |
| Channels without bypass | 19,946; 21,086; 20,517 | 683–843 | 2.91–3.08 | 63–65 | 1,168–1,245 |
| Channels and bypass, encrypted | 20,431; 20,688; 20,012 | 687–774 | 2.83–3.00 | 59–61 | 1,154–1,271 |

Channels alone gain 17 to 21%, and 24 to 32% with the bypass. The bypass's share is uncertain: the order was fixed, the page node's CPU time varied
from 277 to 472 µs with compaction, and a later run of the first variant reached only 18,866, under a profiler. With 192 clients the rate
was 17,729. One run with 15,000 offered had a p99 of 9.7 ms, and waited 383 µs for a page.

The targets of 30,000 tps and 0.3 ms are missed. So is that of 80 µs for a miss, against the prototype's 33: the channel threads alone took
about 80 µs a page in the profiled run. The machine is now 80% busy. PostgreSQL takes 34% of it, the channel threads 15% and compaction 11%, and
commits wait longer for the log than for pages.
