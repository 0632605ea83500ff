# Barriers' races closed the page channels of a sharded tenant

**Found by** an independent model: with 64 shards on four page nodes, channels carried a quarter of the pages, and the rate fell to 0.6 of one shard's.

**Cause.** A barrier's call was hedged sooner than a healthy shard ingests. An owner that lost three such races lost the shard's route, which closed every
channel to that node. With 64 nodes, a channel for each backend and node also reached the limits.

**Fix.** Barriers are hedged after 100 ms, a grant no longer depends on which replica is preferred, and backends share their channels
([shared-channels.md](../../journal/shared-channels.md)).

**Tests.** `sessions_share_the_channels_to_each_page_node`, and the barrier's case of `returns_the_first_answer_or_the_error_that_matters`.
