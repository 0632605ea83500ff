# A takeover passed over a flapping standby for a node without the pages

**Found by** an independent model that read [the backoff between flapping nodes](slow-page-nodes-exchange-shards.md). It was not shown on a cluster.

**Cause.** The backoff removed the standby from the candidates. A shard's owner and standby are the busy nodes, so they flap first, and an idle node then got the
shard at once. It has to ingest the log and download the pages, which is the work that the backoff should save, while the standby could serve the reads.

**Fix.** The takeover waits for the backoff of a standby or displaced owner.

**Cost.** Such a shard has no owner for up to 16 s, even beside an idle node.

**Test.** `flapping_standby_is_not_passed_over_for_a_node_without_the_pages`. `backoff_applies_only_if_both_the_owner_and_the_target_flap` expected the earlier choice, and now has that case without a standby.
