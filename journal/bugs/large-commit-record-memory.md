# Large commit records exceeded the memory budgets

**Found by** an independent model that read the code. We then reproduced it.

**Symptom.** A transaction that alters a publication of 1,000 tables 4,000 times takes 5 s, and has a commit record of 64 MB. With 16 shards,
it took all three log nodes to over 1,160 MiB, against a budget of 256 MiB. Twelve tenants' records of 32 MB took a page node to 637 MiB, against 512 MiB.

**Cause.** The splitter copied the whole record for each shard. A page node reserved 6 MiB for a response of any size, and decompressed it first.

**Fix.** Other shards than shard 0 get a commit or abort with only its dropped relations, which is still a valid record for earlier page nodes.
A page node reserves the memory for a response above 8 MiB before it decompresses it.

**What remains.** One record is held whole. One of 249 MB on 16 shards took the page node to 478 MiB, and the log nodes to up to 1,067 MiB,
against their default budget of 1,024 MiB.

**Cost.** A record that exceeds the page node's share for the log can wait 2 s for its turn, and so can other backlogs behind it.

**Test.** `nodes_stay_within_their_memory_budgets_with_large_commit_records`, which fails without either half of the fix.
