# Misses with many shards

**Problem.** With 64 shards on 64 page nodes, [a channel for each backend and node](page-channels.md) carried 1 to 15% of the pages, and the compute
host had up to 1,658 connections. On one machine with four nodes, where no limit is reached, channels still carried only a quarter.

*One machine* below means `bench dense --phase commits` at 2 GB with a cache of 3%, 96 clients and encryption, for 8 s, on 12 cores of a 32-core
virtual machine whose load average was 110 to 220. Counts are reliable. One binary's rate varied by half, and its CPU time by 40%.
*Real machines* means 200 GB on 64 page nodes with a compute host of 8 cores, a round trip of 2.1 ms through a user-space tunnel, and single runs.

## Why channels fell away with four nodes

Each shard had a standby. A barrier's call was hedged after 25 ms, but a shard of 64 reads the log only every 40 ms, so the standby won a fair share of
those races. Three losses took the shard off its node's route, and any change of a route closed all of that node's channels.
A race that the standby won also raised the read LSN above the owner's ingest, so the owner declined reads.

| One machine, 64 shards on 4 nodes, counts in 4 s | Channel pages, of all | Hedged calls | TCP connections opened | TCP segments a page |
|---|---|---|---|---|
| Before | 18%; 14% | 6,236; 4,174 | 861 | 6.6; 8.5 |
| Shared channels, whose grant names all shards of which the node is a replica | 83% | 8,674 | 219 | 4.2 |
| That, and barriers hedged after 100 to 200 ms and sharing their calls | 98% | 23 | 160 | 2.4 |

The last row also spaced the barriers by the number of shards. That was dropped for a better rule: a barrier starts only when a sweep meets an unreleased pin.
With one shard, the longer hedge delay cut the blocks that the owner declined from 15–17% to 2% or less. It has a cost: barriers now wait for
the owner, so a cache of 57 MB spilled up to 1.2 pages a commit where it had spilled under 0.1.

**Wrong guesses.** Spilled or marked blocks, hint bits and pages on disk were suspected. The first runs had no spill, and hardly a declined block.

## Options for the connections

A C program measured the real machines' link. It carries about 70,000 packets or 170 MB a second. With 96 requests in flight it gave 24,800 pages a second
on 64 connections, 22,800 on 128, and 16,000 on 6,144, whose idle connections send bare acknowledgements. Four pages in a request gave 39,900.

| Option | Verdict |
|---|---|
| A pool of sockets that backends lease for one exchange | Not built. It keeps two wake-ups, but never batches, and each backend would need hundreds of descriptors |
| One socket for each node, which a waiting backend reads for the others | Not built. A paused backend would stall them |
| A relay thread, and one connection for each node with replies out of order | Not built. The page node would hand disk reads to other threads and answer them in further packets, and it needs a new protocol |
| **A relay thread, and a few connections for each node with one request on each** | Chosen. The page node's side stays, so does the protocol, and a slow page holds up only its own request |

A ring would let a paused producer block its consumer, so each miss has a cell and a bit. The relay thread only copies the page, and the backend
decodes and stores it, so the bypass of the cache still works and the thread takes no lock that a backend can hold.
The blocks of one request do wait for each other. The page node therefore starts all of their disk reads before it waits for one; that was not measured by itself.

| Real machines | Commits a second | Channel pages, of the misses | Pages a request | Packets a commit |
|---|---|---|---|---|
| Before, 96 clients | 2,638 | 15% | | 19 |
| Shared channels, 96 clients | 2,883, and 2,131 with 19% of stolen CPU time | Nearly all | 1.2 | 16 |
| Before, 384 clients | 3,415 | 4% | | 18 |
| Shared channels, 384 clients | 4,385 | Nearly all | 2.6 | 12 |

Windows of 1 and 8 requests for each node were run too, but with 27 and 36% of stolen CPU time, so they decide nothing.
Those runs showed two faults, whose fixes came after them:

- **A prefetched page that had arrived counted as a wait.** Enough unpredicted waits start a plan's prefetch, which then fetched 1.4 to 1.9 pages a commit,
  and nearly all of them were evicted unread. The host's calls had hidden this, because they fill the slot.
- **With 384 clients the link's bytes were the limit,** and LZ4 made a page 5.2 kB where the calls' zstd had made it 4.6. On 60 MB of cached pages, LZ4 gives
  5,782 bytes at 803 MB/s, zstd -1 5,207 at 259, and zstd 1 4,853 at 207. Level 3 is no smaller. A relay thread now asks for level 1 if the round trip takes 0.5 ms.

## One shard

The first version removed the backends' own channels. Alternating runs on one machine, with the cluster's scheduling groups at a high priority:

| One shard | Commits a second | Host CPU µs a commit |
|---|---|---|
| A channel for each backend | 11,444; 7,576; 9,961; 7,244 | 73; 131; 90; 122 |
| Relay threads | 9,903; 9,575; 7,935; 6,950 | 145; 148; 175; 192 |
| A window of 64, and 4 blocks a request | 7,483; 6,112 | 195; 220 |
| One relay thread | 8,763 | 141 |

Without that priority, the relay threads lost both pairs by more: 4,259 and 4,177 against 5,166 and 7,779. More than half of a relay thread's time is the wake-up of
backends. The rates overlap, but the relay costs about 15 µs a page and two wake-ups, and with one node the connections grow only with the backends.
So a tenant with one page node keeps its direct channels, and relay threads serve its short sessions.

## Before and after on 32 cores

Release builds of 613f9449 and 7accdff1 took turns on a virtual machine that ran nothing else, by [the manual's method](../docs/performance/dense.md#many-shards).
The later commit has other changes to the miss path and the page node too. The machine's cores waited for their host for 1,054; 378; 310 s in the rounds before, and for 323; 303; 26 s in those after,
beside about 2,300 s of CPU time each. That favours the later commit, so the counts say more than the rates.

| Case | Measure | 613f9449 | 7accdff1 |
|---|---|---|---|
| 4 GB, 1 shard | Commits a second | 11,248; 14,348; 10,079 | 13,059; 13,648; 12,616 |
| | p99, ms | 29; 21; 28 | 27; 31; 34 |
| | Host CPU µs a commit | 91; 81; 91 | 90; 109; 137 |
| 4 GB, 64 shards on 4 nodes | Commits a second | 2,256; 4,567; 7,957 | 10,818; 9,099; 12,568 |
| | As a share of one shard's | 0.20; 0.32; 0.79 | 0.83; 0.67; 1.00 |
| | p99, ms | 144; 77; 44 | 32; 35; 31 |
| | Misses a commit | 4.4; 4.3; 4.3 | 4.3; 4.3; 4.3 |
| | Channel pages, of those fetched, with the warm-up | 20%; 36%; 42% | 97%; 97%; 94% |
| | Host CPU µs a commit | 857; 527; 392 | 281; 272; 275 |
| | Page nodes' CPU µs a commit | 4,867; 3,073; 1,635 | 873; 1,085; 665 |
| 20 GB, 1 shard | Commits a second | 8,107; 22,292; 14,423 | 10,250; 19,118; 22,763 |
| | p99, ms | 39; 11; 21 | 26; 13; 10 |
| | CPU µs a commit | 1,772; 1,108; 1,237 | 1,614; 1,175; 1,031 |
| | Misses; waits in series, median | 2.7; 2.0 | 2.9; 1.7 |

All six runs with 384 clients failed, because the tenant had the default of 256 connections. They were repeated for 7accdff1 alone.

## What remains

- The ratio of 64 shards to one has a median of 0.83, against a target of 0.9, and was not measured on a quiet machine.
- On one machine, 384 clients reach 0.50; 0.48; 0.43 of the rate of 96. The cache has 64 MB and the shared buffers 16 MiB there. This was not profiled.
  On [the cluster of 64 shards](../docs/performance/dense.md#many-shards), compare `--clients 96` with
  `bunting bench dense --running --query nested-loop,child-join --size 4GB --cache-percent 1.6 --phase commits --warm-up 8s --duration 15s --restores 0 --clients 384`.
- Spec renewals and status polls were not changed. By calculation they are under 200 calls a second with 64 shards.
- A plan's prefetch still uses the host's calls, on connections that are mostly idle.
- With 96 clients the rate is bound by latency: 3.5 waits for pages in series, and the quorum.
