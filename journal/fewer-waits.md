# Fewer waits in series

**Problem.** On separate machines with a cache of 0.8%, a dense commit waited for 3.5 pages in series, and those waits set the rate. An ideal
cache leaves 2.4: it holds all of the customers' primary key, and then as much of the invoices' as fits.

A model of PostgreSQL's buffers over the cache, with the six files of the transaction at 20 GB, gave 3.54 waits and 5.4 misses from a cold start. It also showed that the
policy reaches 2.6, but only after 13 commits for each slot, which is 26 million at 2 TB. Until a leaf has been read several times, it looks like a row that was read by chance.

## Options

| Option | Verdict |
|---|---|
| Rank by the measured hit rate of each file's cached pages | Not built. The buffers hide a page's first hits, so a file that is evicted early would never show its worth |
| Credit each block with its file's misses for each absent block | Good at 0.8%. At 5% it raised the waits from 1.69 to 1.85, by keeping leaves that known keys fetch without a wait |
| **The same, counting only the misses that wait** | Chosen |
| **Also load a file whole that is missed all over** | Chosen. The customers' key has 770,000 pages at 2 TB, and as many commits fetch only 63% of them |

Simulated waits for each commit, in the period that ends after this many commits for each slot:

| Cache | Policy | 0.2 | 0.4 | 0.8 | 1.6 | 3.2 | 26 |
|---|---|---|---|---|---|---|---|
| 0.8% | Before | 3.54 | 3.22 | 3.15 | 2.88 | 2.81 | 2.60 |
| | Only the whole file | 3.13 | 3.18 | 3.15 | 2.88 | 2.81 | 2.60 |
| | Only the credit | 3.54 | 3.08 | 2.76 | 2.60 | 2.53 | 2.53 |
| | Both | 3.11 | 2.65 | 2.57 | 2.54 | 2.59 | 2.53 |
| 5% | Before | 2.75 | 2.01 | 1.93 | 1.80 | 1.73 | 1.69 |
| | Both | 2.51 | 1.95 | 1.72 | 1.64 | 1.65 | 1.65 |

Twice the credit changed little. The model gives the load three pages for each commit, which a saturated link does not.

## Measured

[The same cluster](spare-capacity.md) of 6 GB, with a cache of 3% and 32 clients, one run of 40 s each after a restart:

| For each commit | Before | After |
|---|---|---|
| Demand misses in the first 10 s; in the last | 1.85; 1.84 | 2.06; 1.68 |
| Waits in the first 10 s; in the last | 2.50; 2.44 | 2.59; 2.31 |

The first seconds are worse, because the saturated cores left no capacity for the working set. With 96 clients, in the 10 s after 8 s, two runs each had 2.78 and 2.88 waits before, and 2.92 and 3.07
after. At 0.8% this cache has only 48 MB, and the waits were 3.9 to 4.0 both times. The files here are too small for a whole load to matter.

On separate machines at 200 GB with a cache of 0.8% and 96 clients, the waits had been 3.5 to 3.7. In one run of 100 s after a restart they now fell from 3.77 in the first
10 s to 2.96 in the fourth and 2.81 in the last, and the demand misses from 3.5 to 2.49. Stolen CPU time made that run's rate useless. The whole load
added only 0.02 to 0.11 pages to a commit, so the credit did most of that. `WaitForIngest` fell to 441 calls a second.

The waits exceed the demand misses by 0.6, because an insertion often reaches a leaf whose prefetch is still in flight. Those waits are short.

## Inner pages

A file whose leaves are written bypasses the cache, and its inner pages did too. They were then in no list, so each restart at 2 TB would fetch about 85,000 of them
one by one. They now stay in the cache, and come first in the list. That gain was not measured.

## Barriers

Every sweep started three barriers, and each called all 64 shards: 1,400 to 1,900 calls a second on separate machines. A large cache evicts pages that were written long ago, so a sweep
now starts them only at an unreleased pin, or once a second. With a cache of 1 GB the page nodes got about 500 calls a second, and with 180 MB still 2,500.
