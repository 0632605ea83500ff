# A split from 16 to 64 shards stopped commits

**Found by** an independent model. It explains the stall that [an earlier entry](shards-read-whole-archive.md) left open.

**Cause.** A split fenced the old shards without a flush, and each new shard replays the log from its parent's durable LSN. A shard flushes at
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

**Fix.** Before a manual or automatic split, the controller flushes each open branch of each old shard through its ingested LSN, and repeats that once
for the log that arrived meanwhile. After 10 s or a failure it logs a warning and splits anyway. Page nodes of earlier releases know both requests.
The second round's own gain was not measured.

| Debug builds, one run each, no page node erased | Without the flush | With it |
|---|---|---|
| Log positions replayed by 4 new shards after 8.4 MB of log | 33.6 MB | 0 |
| 16 to 64 shards as above: log positions ingested in the next 20 s, by all shards and standbys | 32.4 GB, for 67 MB of new log | 5.7 GB, for 39 MB |
| The same, less 128 times the new log | 23.9 GB | 0.7 GB |
| Duration of the command | 0.2 s | 1.2 s |
| Slowest copy | 2.3 s | 0.8 s |

The stall of 15 s did not recur in either run: the slowest 5 s around the split had 4,071 and 3,432 commits a second. Other work loaded the machine
unevenly, so only the counts compare.

**Tests.** `new_shards_do_not_replay_the_log_from_before_the_split` and `split_succeeds_while_no_layer_can_be_uploaded`.

**Still open.** After a failed flush each new shard replays the unflushed log, and so does the new owner after a takeover.
`new_shards_replay_no_log_after_a_failed_flush` and `new_owner_replays_no_log_after_a_takeover` count those bytes, and are expected to fail.
No benchmark times either on many shards, or the split of a tenant with hundreds of generations of branches.
