# Memory budgets

A storage node's peak resident memory must stay within one configured number. In ten minutes of 97 MB/s of
log with 30 restores, the page node peaked at 3.41–3.6 GB, against 3.22 GB for its write buffer, compaction
and cache together. The log node had no total at all.

## The page node

### What was not counted

| Use | Bound before | Now |
|---|---|---|
| Freed memory | The allocator keeps it for 4 s, and a busy node never asked for it back | Returned above 75% of the budget |
| Archive prefetch | 192 MiB for each branch | One share for all branches |
| Chunks from log nodes, and their batches | About 10 MiB for each busy branch, by estimate | The same share |
| Uploads of spilled objects | Four objects for each branch, held through a whole outage | Four objects in all, released between attempts |
| Downloads | 512 requests of up to 1 MiB, and any number that waited for the disk cache | Permits that last until the disk cache has the chunk |
| Page reads | 16,384 pages, and one request for every tenant | A share; requests above a tenant's part take turns |
| Unsent responses | 16,384 calls a connection | A reservation until the socket has taken them |
| Flush and compaction threads, memtables, objects | By the core count, or fixed | Scaled down with the budget |

These come from reading the code. The 3.6 GB itself was not broken down: the shared machine could not
sustain that rate.

### Options

| Option | Verdict |
|---|---|
| Return all freed memory at once | Rejected earlier: 60% more CPU time ([layer-layout.md](layer-layout.md#memory-while-catching-up)) |
| Fixed shares whose worst cases add up to the budget | Not built. Allocator overhead and the state of open branches have no fixed bound, so the cache would have to be tiny |
| **Shares of 92%, and a thread that samples resident memory** | Chosen. Below 75% it only reads `/proc`. Above, it returns freed memory, and then shrinks the cache and the write buffer |
| A plain semaphore for the log | Not built: it can deadlock. A child holds its own log while it waits for its parent's, and a repair reads the log while ingest holds a window |
| **A semaphore that grows by one request after 2 s without progress** | Chosen. Prefetch leaves a quarter of it free, so one stalled branch delays nobody |

### Wrong guess: a few megabytes for each branch do not matter

`crates/bunting/tests/retention/page_memory.rs` gives a page node 512 MiB. Tenants load rows while layer
uploads fail; the node loses its disk and ingests every backlog at once; then all tenants are restored and
scanned with empty caches. The first version passed with 8 tenants and failed with 96. Peak MiB in single
runs of a development build on a shared machine; each row includes those above it:

| Change | Tenants | Uploads fail | Backlogs | Restores and scans |
|---|---|---|---|---|
| Shares and the sampling thread (cb9bf07) | 8 | 393 | 383 | 381 |
| The same | 96 | **668** | | |
| Every log chunk of 64 KiB or more is charged three times. One that finds no memory is dropped and read again | 96 | 456 | **525** | |
| Page requests above a tenant's share take turns; prefetch permits last until the disk write | 96 | 451 | 407 | **532** |
| Foreground downloads and unsent responses are bounded (d2236b8) | 96 | 406 | 432 | 391 |
| No huge pages below 2 GiB, as a precaution after the log node's result below | 96 | 419 | 407 | 382 |

With cb9bf07 and 512 MiB, a release build peaked at 386 MiB in `bench ingest`, 360 in `bench cold` and 397
with bursts of 16 restores. The earlier code, with 128 MiB each for the write buffer and the cache, reached
597 MiB in `bench ingest`.

### Cost at the default budget

Alternating runs on an otherwise idle 32-core virtual machine, with `--directory` in memory:
`bench ingest --duration 10s --accounts 100000` and `bench cold --duration 2s --accounts 150000 --restores 3`.

| Figure | Before (7af4f0f) | With the changes through d2236b8 |
|---|---|---|
| Ledger ingest, MB/s | 386, 402, 418 | 384, 438, 416 |
| Ledger, MB per CPU second | 82, 91, 93 | 86, 93, 94 |
| Small records, MB/s | 136, 121, 107 | 120, 133, 130 |
| Cold restore, median ms | 408, 408, 455 | 353, 486, 394 |
| Cold scan, MB/s | 1,029, 1,005, 943 | 797, 786, 1,075 |
| Warm scan, MB/s | 1,239, 1,290, 1,011 | 871, 1,011, 1,191 |
| Peak during ingest, MiB | 1,061, 874, 1,002 | 878, 1,008, 986 |

Ingest is unchanged. **Scans may be slower:** the ranges overlap, but the medians are a fifth lower. The host
delayed the virtual CPUs most in the first of the new runs. The limit on pages in flight fell from 16,384 to
10,000, but a compute prefetches at most 8,192. Three concurrent pairs on a loaded machine did not settle it: cold scans reached 248, 280
and 387 MB/s with 3 GiB, and 322, 268 and 499 with 6 GiB. These runs stay below 75% of the budget, so they do
not show the cost of returning memory.

At 8d4d2dc, the ten-minute run from the top of this page reached 100 MB/s, and the page node peaked at 2,521 MB
of its 3,221 MB.

### Cached reads behind stalled ones

The turns made one queue for all tenants. In an outage, reads that waited for the object store filled its
budget, and a cached scan then waited 2 s for each read ahead of it.

| Option | Verdict |
|---|---|
| Release the reservation while a read waits for the store | Not built. The read keeps the blocks that it has decoded, so memory would have no bound |
| Cancel a read that has held its turn for some time | Not built. Each stalled read still delays the queue by that time, and a slow store would make no progress |
| Try every read against the caches first | Not built. Every cold read would search its indexes twice |
| **Only a read that finds the budget full tries the caches first, in a separate eighth of it** | Chosen. A miss frees that memory at once and joins the queue. Uncontended reads do no more work |

One run each of a development build on a shared machine, with 512 MiB and 96 tenants of 8 MB. Layer downloads
failed, 95 tenants started cold scans, and 3 s later another scanned a table that the page node had cached:

| The cache-only attempt | Cached scan | Peak MiB |
|---|---|---|
| Disabled | Not finished after 20 s | 382 |
| Enabled | 42 ms | 383 |

That run takes 90 s and is timed, so the permanent tests cover the admission and the cache-only read separately,
and check only the answers of both together.
A tenant's own stalled reads still fill its share. Letting cached reads pass those too would let a busy tenant exceed its share.

## The log node

Only its cache had a configured size, 128 MiB. The peak was 258 to 416 MB in ten minutes of full load, and 557 MiB while the archive caught up after an outage. Reading the code showed worse cases that no run had reached:

| Buffer | Bound before | Now (7c021f7) |
|---|---|---|
| Unsent responses | 16,384 calls a connection, of 2 to 16 MiB each | A reservation that lasts until the socket has taken the response |
| Uploads | 192 MiB of WAL for each of two priorities, but compression needs up to four times the WAL | Four times the WAL and 256 bytes a frame; after compression, the object's length |
| Frame index | 8 million extents in an array that doubles, so up to 768 MiB while it grows | Chunks of 1,024 extents, counted by capacity |
| Receive buffers | 0.5 to 2 MiB for every stream | A limit for each round; beyond the first few streams, an empty buffer is freed |

Each now has a fixed share of `--memory-budget`. One pool for all of them would let a backlog of uploads delay readers and restores. The default is 1 GiB because of the index: at 32 bytes an append, a smaller one would stop a busy tenant earlier in an object-store outage than the default disk budget does.

### Wrong guess: bounded buffers give a bounded process

`crates/bunting/tests/retention/log_memory.rs` runs three nodes with the smallest budget, 256 MiB. It writes 400 MB to 1,005 logs (later 3,005) over 100 streams during an outage, lets a member catch up, stalls 1,500 reads, and lets the archive catch up. With every buffer bounded, it failed on the node that served the catch-up. That node had 97 threads, each with its own heap in partly used huge pages. Single runs of a development build on a shared machine:

| Change | Highest peak, MiB |
|---|---|
| Bounded buffers, and freed memory returned above 75% | 449, 392 |
| With only `MIMALLOC_ALLOW_THP=0` added | 226 |
| With only 4 worker threads instead of 24 | 247 |
| No huge pages and a worker for each 64 MiB, 3,005 logs | 222 |
| **The same, and at most 8 disk reads at once** | 194 |

194 MiB is about the threshold at which freed memory is returned. The states of logs, a partly received message on each stream and a single very large record remain outside the shares.

At first each connection could hold a quarter of the readers' share. A client opens four, so one paused page node could have blocked every reader for 15 s; the limit is now an eighth. With all four connections of each slow reader stalled, two more runs peaked at 197 and 215 MiB. In an outage of 82 s at 29 MB/s with the same budget, the three nodes peaked at 167, 189 and 183 MiB.

The log node's limits cost no speed at the default. Alternating runs of `bunting bench --accounts 100000 --duration 12s --restores 12`, release builds on an idle machine:

| Commit | Thousand tps | Commit p99, ms | Restore p50, ms | Highest peak of a log node, MB |
|---|---|---|---|---|
| Before, 6543084 | 39.3, 34.8, 37.6 | 5.0, 6.0, 5.5 | 109, 110, 103 | 397, 323, 334 |
| 6722e19, 1 GiB | 41.3, 36.8, 38.3 | 4.8, 5.9, 5.0 | 107, 101, 105 | 333, 337, 336 |
| 6722e19, 256 MiB, one run | 29.0 | 9.5 | 111 | 182 |
