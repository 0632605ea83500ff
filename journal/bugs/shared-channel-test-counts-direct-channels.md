# The test of shared channels could fail after a failover

**Found by** an independent model. With one of its two page nodes killed, `sessions_share_the_channels_to_each_page_node` counted 16 channels, and allows 15.

**Cause.** A node that misses its pings or loses races, as on a saturated machine, leaves all shards to the other. Each session then rightly gets a direct channel.

**Fix.** The host counts its attempts to open one, and the test subtracts those. While both nodes serve there are none, so the limit is unchanged.

**Tests.** That one, and `only_a_node_that_is_preferred_for_every_shard_gets_direct_channels` for the rule that it no longer checks.
