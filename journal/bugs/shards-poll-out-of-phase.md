# With 64 shards, the log was split several times

**Found by** a profile of the dense benchmark, after an independent model had reported that 64 shards halve its rate. This is a small part of that.

**Cause.** A shard that found a cached split got nothing newer, and so was up to two intervals behind. Barriers then hurried it, and it asked other log nodes, which split the log again.

**Fix.** The shards poll at the same time, and a response continues past an outdated split. No message changed. See [the measurements](../page-node-cpu.md#64-shards).

**Tests.** `shards_of_a_busy_log_read_at_the_same_time` in `log-reader`, `response_continues_only_after_an_old_split_of_a_busy_log` in `log-node`, and
`short_splits_pass_fork_sizes_on_and_yield_identical_layers` in `pg-ingest`.
