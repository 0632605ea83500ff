# A split from 16 to 64 shards stops commits

**Found by** an independent model. Not fixed. It explains the stall that [an earlier entry](shards-read-whole-archive.md) left open.

**Cause.** A split fences the old shards without a flush, and each new shard replays the log from its parent's durable LSN. A shard flushes at
64 MiB of its own versions or after `--flush-interval`, 5 minutes, so the unflushed log grows with the shard count. One page node's shards ingested
10 GB of log positions in the 15 s after a split. Reads wait for that.

**Measurements.** Three page nodes, 24 writers with 16 MiB of shared buffers, a split after 35 to 40 s. One run each, with debug builds on a machine at
a load average of 100 to 175. The first used a slightly earlier build. Every copy was exact.

| Page node erased at the split | `--flush-interval` | Commits nearly stopped for | Slowest copy | Reads of the archive without a filter |
|---|---|---|---|---|
| Yes | 5 minutes | 15 s | 54.7 s | 237 |
| No | 5 minutes | 15 s | 10.9 s | 0 |
| Yes | 3 s | No 5 s period; the slowest had 1,399 commits a second | 1.1 s | 0 |

**Wrong guess.** The lost disk was expected to cause the stall. The run without it stalled as long.

**Not isolated.** In the first run, the controller also made 22 changes of page nodes for shards with a backlog, and all 237 reads followed a timeout of
`ReadArchivedRecords`. A log node splits archived objects at a nice value of 10, and discards a split whose caller has timed out, so saturated
cores are the probable cause of those timeouts.

**Possible fix, untried.** Flush the open branches of the old shards just before the catalog's change.
