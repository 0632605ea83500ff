# The load of a working set delayed every miss

**Found by** an independent model, which saw 16 pages cross the link for each commit at 2 TB. Counters by cause then showed the load.

**Symptom.** After a restart on a link of 200 Mbit/s, 300 offered commits a second fell to 184, with a median of 2.4 s. Restores took up to 5.3 s.

**Cause.** The load kept 16 batches of 64 blocks in flight, whatever the link carried. Scattered blocks of 64 shards made those up to 1,024 small
requests, on the connections of the misses. They exceeded the hedge delay, so most were sent twice. One loaded page in 40 was read during the run.

**Fix.** [Loads follow the round-trip time](../spare-capacity.md), batch by shard, and sample the blocks that were read once. A hedge waits for a probe while
recent ones have lost.

**Cost.** A host whose link or cores are saturated loads only 640 pages a second, and warms up by its misses.

**Tests.** `opens_on_an_idle_link_and_closes_behind_a_standing_queue`, `batches_of_scattered_blocks_descend_by_frequency_and_have_one_shard_each` and
`a_queue_on_the_own_link_causes_few_hedges_and_hides_no_silent_owner` check the decisions. No test measures the delay itself.
