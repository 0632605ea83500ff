# A split before the first flush never stopped the old shard

**Found by** an independent model that tested the page service.

**Symptom.** The unsplit shard ingested and stored the whole log beside the new shards, for as long as the branch committed.

**Cause.** A split fences the old shard through its manifest, and there was none yet.

**Fix.** A shard repeats the fence whenever its own manifest's version is a power of two. Writing an empty fence at
every open was rejected: it would add a write to each restore of a sharded tenant.

**Cost.** A logarithmic number of background reads per shard. The old shard runs for the first few flushes.

**Test.** `shard_that_first_flushes_after_its_split_is_fenced`.
