# Splitting the log by shard

## Problem

Four shards ingested 0.9 to 1.5 times as fast as one, because each downloaded, decompressed, verified and parsed
the whole log ([earlier attempts](ingest-speed.md#shards)). Traffic also grew with the shard count.

## Options

| Who filters | Result |
|---|---|
| The log node, for each request | Not built. It would parse the log once for each shard and standby, on the machine that serves commits |
| Shard 0, or the shards in turn | Not built. The log crosses the network twice, and one slow page node delays the others |
| The archiver, with one object for each shard | Rejected. The archive stays stock WAL, and a split would not apply to the past |
| **The log node, once for all shards** | Chosen, for the archive too |

The splitter has no state between batches, so any log node can serve any range. Three things needed state, and got a
conservative rule instead:

- Relation sizes: every shard gets a note for each block that exceeds the highest one so far in the batch.
- History reads new rows of `pg_class`, whose file number changes: shard 0 gets every insert with that many columns.
- Deferred effects on databases: every shard gets all aborts, and all commits that have invalidations or drop files.

A test ingests a log both ways, and requires byte-identical layers. For other shards' records, shard 0 gets a length, an ID and the
changed rows, in 3 bytes if the record inserts its transaction's next item. Each record's checksum and back pointer are zeroed
after verification, because they do not compress.

The first version told a shard that more log existed whenever it got a cached split. Shards that poll out of phase would then each
cause a split, which all others fetch: quadratic in the shard count. A response now joins all cached splits, and asks for an
immediate poll only at a 2 MiB boundary. This was found by reading.

## Result

`bunting bench shards --shards 1,4`: 722 MB of 80-byte records, one core for each page node. Three runs of a release build
without cross-crate LTO, at load averages of 35 to 100.

| | One shard | Four |
|---|---|---|
| MB/s | 80, 100, 90.07 | 319, 293, 199 |
| MB per CPU second of the busiest page node | 82, 106, 91.93 | 403, 435, 301 |
| CPU seconds of the three log nodes together | 0.34, 0.23, 0.32 | 5.44, 5.02, 4.82 |
| MB that log nodes split | 0 | 732, 762, 746 |
| MB that all shards received from log nodes | | 210, 210, 214 |

The CPU ratio exceeds four for two reasons. Verification moved to the log nodes, which are not confined, and only the single shard
accumulates enough runs for a merge. The total CPU time rose. Updates with many commits were not measured; shard 0 alone stores
commit statuses, so they will scale less well. An unsharded tenant's stream is still uncompressed WAL.

**A wrong guess.** The first two runs gave 175 and 174 MB/s, with 6.5 CPU seconds on the log nodes, which looked like repeated splits.
The counter shows few. That build did not inline small copies in the record parser, and the load average was up to 184, at which
the splitter's low-priority threads get little time.

**Another wrong guess.** With compressed frames, on an idle machine, four shards reached 116–159 MB/s against 128–137 for one, and
the log nodes used about one core in sum. That looked like serial splits of the journal. Splitting six reads ahead, in parallel, gave
130–189 MB/s against 129–207 without it (five alternating runs of 481 MB on a loaded machine), and was not committed. The counters
then showed that the backlog comes from the archive, twelve objects at a time. In one traced run it had arrived after 1.5 s of 2.7.
In another, the page nodes used about two thirds of the time, and uploaded their layers only at the end. So the start and the last
flush weigh heavily on a backlog this short. A longer one was not measured.

## Version 0.1.0

`bunting bench shards --shards 1,2,4 --rows 1000000`. Each page node is confined to one core. The backlog is 481 MB of 80-byte insert records. These are three runs of commit
8d4d2dc, in order. The machine was shared (load average 91 to 164), and `--directory` was on a memory file system.

| Shards | Ingest, MB/s | MB per CPU second of the busiest node | Scan of a new copy, MB/s |
|---|---|---|---|
| 1 | 106, 115, 106 | 177, 135, 118 | 162, 317, 223 |
| 2 | 83, 153, 139 | 146, 215, 157 | 180, 318, 403 |
| 4 | 124, 171, 100 | 221, 257, 169 | 521, 312, 297 |

Within each run, two shards ingest 0.8 to 1.3 times as fast as one, and four 0.9 to 1.5 times.
