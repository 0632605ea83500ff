# An application's commit was taken for an earlier undo

**Found by.** An independent model that repeated an undo's 32-bit ID one epoch later.

**Symptom.** The undo of a `DROP COLUMN` was refused as irreversible.

**Cause.** A ledger entry's `xmin` identified its undo for good. The order of recreated objects came from `age()`, too.

**Fix.** A new column's default records the full ID, so a worker of an earlier release records it as well. Stored entries get the
ID of the `ALTER TABLE` as an upper bound, without a rewrite, which would change their `xmin`.

**Rejected.** Requiring that the commit wrote the ledger still confuses two undos. Two snapshots for each candidate are exact, but slow.

**Remaining.** An entry from before that column can match a commit from before it.

**Cost.** The first undo after the upgrade alters the ledger, and so waits for a running one.

**Test.** `id-of-an-earlier-undo` of `counters::a_reused_id_is_no_identity`.
