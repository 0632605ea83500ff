# The backup mixed two histories after the primary was set back

**Found by** an independent model.

**How it showed.** After the return to the operator's own copy of the bucket, the backup node accepted its old bucket, reported a lag of 0, and copied nothing.

**Cause.** The old bucket had higher versions and longer logs, which looked like a complete copy.

**Fix.** The claim has a sequence number that rises in the primary first. A node refuses a bucket whose copy of it is higher.

**Rejected.** Comparing each record's version. A single outdated record is ordinary damage, and equal versions can have different contents.

**Cost.** A copy from the last 2 s is not noticed. If the primary loses the claim while no backup node runs, the backup needs an empty bucket, or the deletion of `backup/claim`.

**Test.** `backup_refuses_a_primary_that_was_set_back_and_its_last_node_can_be_removed`.
