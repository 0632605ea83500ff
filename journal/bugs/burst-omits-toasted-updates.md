# Updates of TOASTed values were no burst

**Found by** an independent model that tested the recovery tools.

**Symptom.** 300 commits that each blanked a value of 4.8 kB had no event. With mixed sizes, the printed undo left the first and the last large values blank.

**Cause.** An update counts only if its transaction writes no other table, and ingest reads no catalog, so a TOAST table was another table.

**Fix.** Ingest already stores the deletes of the chunks as a burst, which has no name. A query maps it to its table, and counts that table's updates of the
period in the change index. It does the same for a stored burst of updates. The stored format is unchanged.

**Rejected.** Recognizing a TOAST table in ingest, by an adjacent file number or by a row lock before its writes. A column that is added later
has a distant file, and `SELECT FOR UPDATE` before an audit insert logs the same lock.

**Limits.** Updates that only insert chunks leave no stored burst to start from. A request searches about 1 GiB of log.

**Test.** `history::a_burst_includes_the_updates_of_toasted_values` in pg-ingest's `ingest`.
