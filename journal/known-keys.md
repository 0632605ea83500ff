# Pages with known keys

## Problem

A dense transaction waited for each of its misses in turn: 3.0 at 2 GB with a cache of a twentieth. Two of those pages are
leaves of the inserted payment, whose keys are parameters. Streams do not help, because each scan reads one row.

**Roofline.** The invoice's leaf, its row, the customer's leaf and its row depend on each other. A model of the cache with an ideal
policy leaves 1.74 waits in series at a twentieth, and 2.40 at 2 TB with 16 GB.

## Options

| Option | Result |
|---|---|
| At `ExecutorStart`, for plans that have missed before | Not built. It needs an identity for plans, which unprepared statements lack. It also descends the first scan's index twice, and pays in executions that are cached |
| After the first miss has been sent | Not built. The same waits, but a second request |
| **Before the first miss is sent, in the same request** | Chosen. That miss is the next page of the running scan, so only the other nodes need a descent |
| The leaf and its row in one request, by a search on the page node | Not built. The model gives 1.84 waits at 2 TB |

The price is that the code runs inside a read, where no catalog may be consulted and an `INSERT` has not opened its indexes.
So a process remembers each index in which it has missed. That also leaves out the indexes that never miss, such as one on a sequence.

A descent keeps the root's block number, because PostgreSQL caches the metapage privately and the shared caches soon lose it. A root
with a right sibling has split, and sends the next descent to the metapage.

## Measurements

`bunting bench dense --running --size 2GB --phase commits`, single runs on a 32-core machine beside other load. Only counts are usable.

| Version | Pages fetched for each commit | Waits in series |
|---|---|---|
| Before, through the host | 3.01 | 2.99 |
| With known keys, through the host | 2.84 | 1.97 |
| With known keys, on page channels | 2.83 | 1.93, and as many requests |

The first run had a shorter history, and the change itself does not alter the number of pages. Through the host, a batch may be split between
requests, and one run on a saturated machine had 2.66 waits.

## At saturation

On an otherwise idle 32-core virtual machine, at 4 GB with 96 clients, three runs each:

| Load | Commits a second | Waits in series |
|---|---|---|
| Unthrottled, cache of a twentieth | 16,700–18,000 | 2.44–2.52 |
| 15,000 offered, cache of 0.8%, which is only 33 MB here | 4,100–5,100 | 5.1–5.3, for 5.2–5.5 pages |

So the second **misses** the target of 2.5, and its predictions had almost no effect. The likely cause is that written pages pin most of so
small a cache, and hints had to leave a quarter of the reserve free. Known keys may now take the last free slots. That change has not been
measured at saturation, and neither has 0.8% of a larger database.

At saturation, small caches also spill. With 100 MB, a run beside other load spilled 1.8 pages for each commit, and 0.7 of its 3.7 misses were not
fetched from the page node. The host serves spilled pages separately, so they do not share a wait with the others.

## Not solved

The parent row of a foreign-key check, a cast of a parameter, and a PL/pgSQL variable outside the stored row are not predicted.
