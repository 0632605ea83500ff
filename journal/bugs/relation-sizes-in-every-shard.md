# Each copy of a sharded tenant with many tables took 140 MiB

**Found by** an independent model: 12 copies of 20,000 tables on 64 shards took a page node to 2,100 MiB, against a budget of 512.

**Cause.** The ingester of every shard of every branch loaded all relation sizes into its own hash table.

**Fix.** Ingesters share the directory's buckets by content, in their stored form. Each has a table of only the forks that its log has named, so a record still costs one lookup.

**Rejected.** Reading a size on demand, because translation does no I/O. One directory for all shards, because they are at different positions.

**Result.** A copy adds about 5 MiB. The reproduction ends at 499 MiB, after a peak of 587 (debug build, one run).

**What remains.** That peak exceeds the budget: the branch that created the tables still has them in each shard, until it closes.

**Test.** `directories_share_their_buckets_and_keep_their_changes_apart`. The reproduction failed on the release.
