# The dense tenant at 200 GB and 2 TB

The largest dense database had 20 GB, on one machine. [The results](../docs/performance/size.md) of the larger two are
single runs, in one period of 50 minutes on 224 machines, which cost about 450 core-hours.

## Getting 2 TB

One compute wrote 130–160 MB of log a second on these machines, so a load would take over three hours.

| Option | Verdict |
|---|---|
| Generated WAL, as for the sparse table | Not built. It is still one log |
| Generated heaps, and `CREATE INDEX` | Not built. One compute would read 1.5 TB and sort 9 billion keys |
| Each shard generates its own pages | Chosen: 152–272 s for 32 GB on two cores, with 64 at once |

A leaf must know the keys of a range of ranks, and their rows. So the key of rank `r` is a random point in the `r`th of
equal intervals, and a Feistel permutation maps ranks to rows. A reference is another permutation, modulo the number of
targets, so its inverse lists a target's rows. The loaded database uses the same functions. That costs some realism, since
each customer has exactly four invoices, but an expected answer no longer takes a pass over all rows.

The generators create the manifests of shards that do not exist yet, and the tenant is split afterwards. So no page
node can hold an outdated manifest, and the page service needed no change.

**My mistake:** I put the generated summary below the first epoch. A view at a branch's start has none of its runs, so the
first merge found no base for a busy page. The test with `amcheck` was too short for a merge. The large run logged one
warning, for an index leaf: its delta did not apply to an empty page, so the merge kept the deltas, and the page read correctly.
A delta of a visibility map would have applied, and cleared that page's other bits. The summary now starts an epoch.

## Loading 200 GB in 28.5 minutes

- The loader ran on the compute host, whose cache was in memory, so that sort files had the disk.
- Transactions have 250,000 rows, and each records its step. A second attempt would have had no time to start over.
- A table's indexes are built together with 64 MB each, while the next table is copied. The five scans of the invoices stayed
  on the same page for at least 75 of 110 GB. Then the GIN build fell behind, and fetched its pages again.
- The copies ended after 116, 848, 1,165 and 1,396 s, the indexes after 1,607 s, and the history after 1,707 s.
- The controller split the tenant at about 70 and 140 GB. No sample of the page nodes showed an uncovered shard.
- After the second split, some uploads timed out for 30 s. The cause is unknown; the load went on.
- 4.4 million pages passed through the spill file. That was not investigated.

## What grew with size

| Finding | Change | Result |
|---|---|---|
| The local object store kept a branch's layers on one server | `--s3-spread-layers` | 866 GB on 46 servers |
| A cluster with 46 of them took about 70 s to start: each identity object followed a sequential read of all | Parallel reads and writes | Not measured again |
| One shard moved every 30 s | All moves with different targets start together | In the planner's test, 64 shards leave one node in three rounds |
| A node whose shard was still opening counted as empty | It is charged the largest sibling's size | 128 replicas on 128 nodes, warm after 5.4 minutes |
| 10,000 foreign-key checks took 19 s and 17 s, against 2.2 s for the same lookups in a join | A miss in a visibility map fetches 128 blocks | 5 s and 3 s |
| A compute sent its spec, which names all shards, to all 128 replicas each second | Intervals grow above 16 shards, also those of status queries and log polls | Control traffic fell from 1.0 to 0.25 MB/s |
| Misses that were found together waited for the slowest of their shards | One fetch for each shard | With the previous change, 1,120 to 1,240 tps, which is within the noise |
| A copy's standby asked for seven absent manifests in each poll | It asks for one | Not measured again |
| `verify` checked one shard after another | All at once | Still unfinished after six minutes |

For the foreign keys I first suspected the fourth level of the B-tree. The page counts gave the cause: 31,179 against the
join's 27,509, and 10,000 random rows hit about 3,750 of the map's 4,114 pages. Locking a row reads its map page.

My first rule for parallel moves was that they share no node. Then a wrong start script put all 64 shards on one page node,
which that rule would have relieved in half an hour. A drain did it in seconds, and the rule now counts only targets.

## Why `verify` did not finish

The suspect was memory, because a page node's machine was lost in each cluster, 164 and 284 s after the start.
Their logs were lost with them. **The figures below are calculated from the code, not measured.**

**The check's memory does not explain the losses.** A batch of 4–6 MiB was loaded only on a compaction thread, and nodes with
2 or 4 cores have two. That is under 40 MB for any number of shards and retries, on machines with 8 and 16 GB. Only the
plans had no limit for the node: about 5 MB for a moment for each 32 GB of runs, and then 0.25 MB. No other page node logged
anything when the machines were lost. Memory use outside the check is not excluded.

| Fault | By calculation | Change |
|---|---|---|
| A batch held its thread during four serial GETs: root, inner node, leaves, blocks | 32 GB are about 7,000 batches. At 25 ms a GET and 25 ms of transfer, two threads need over 7 minutes | Up to 16 batches download without a thread, and take one only to decompress, block by block |
| A lost owner restarted the whole tenant, while the abandoned calls ran on | Both lost nodes owned a shard. Every unfinished shard would then have had two passes on the same two threads | The controller keeps finished reports, and waits for running calls |
| There was one retry | A second loss would have failed the command | It retries while shards finish or owners change |
| Each repeated command added a pass | No limit | One pass runs for each handle, and later requests share the next |
| Downloads were hedged, and outside the background budget | | They are unhedged, and blocks take the budget |
| A pass queued up to 64 batches for the compaction threads, and a job 8 | Compaction got as little as a ninth of them | Only downloaded batches queue |
| The controller read 8 archive objects of 16 MiB for each of 16 branches | Up to 2 GiB decoded, for each command | 8 objects for the process |
| The shards waited for the archive's check | | Both run at once |

A request could join the running pass, which would save a retry's wait. But that pass may have read an object before it was
damaged, and the request would then report it intact.

## What remains

- **Packets.** With 64 shards nearly every page is a request of its own. At 1,000 tps the compute host had 1,154 connections
  and about 35,000 packets a second, and its tunnel was the limit. Up to an eighth of the requests were hedges.
- **Restores** spend 63 ms on the request at both sizes. The connection takes 96 and 186 ms, and the first query 141 and 247 ms,
  about in the ratio of the clusters' round trips. With a log node lost, the connection took 410 ms.
- **Aborts go to every shard.** With 128 replicas on one loaded machine, 4 million of them delayed a compute's start by over 30 s.
  The log nodes then took more than 2 s to split archived objects, so every replica downloaded the whole archive.
  On separate machines this did not occur.
- With a paused page node on that loaded machine, one of five restores took 9.5 s to connect. Fifteen more on a later
  build did not, and the logs were gone.
- Each shard's orphan sweep lists all of the branch's objects. By calculation, a takeover ingests up to one memtable's worth of log
  for each shard, or 4 GB with 64.
- Two page nodes' machines were lost during `verify`, and a log node's while idle. The cause is unknown.
- `verify` has not run again at these sizes. Only a metric shows its progress, and it cannot be cancelled.
