# The backup's time passed the last commits of a purged tenant that a recovery brought back

**Found by** an independent model, which reviewed the backup's handling of purges and reused names.

**How it showed.** With two backup nodes, the backup bucket refused writes of the catalog while a tenant was purged and its name was used again.
After a loss of the region, the purged tenant was back, and had none of 65 rows that were acknowledged before the reported `backup_time`.

| Cause | Fix |
|---|---|
| The log nodes delete a purged log at once. A round that saw this before the record had been read took the missing commits for a tail that was never acknowledged | A log keeps its targets while the backup lacks a version of its tenant's record |
| The node counted a record as copied once it named a tenant of another node, although the bucket still had the record of its own tenant | It waits until the other node has replaced that record |

**Cost.** After a name has passed to another node's tenant, the time can wait for one more retry of the record's copy, which is at most 5 s.

**Test.** `time_passes_no_missing_commit_of_a_purged_tenant_whose_record_the_backup_still_has`.

A poll could still [see the deletion without the record](backup-poll-misses-purge.md).
