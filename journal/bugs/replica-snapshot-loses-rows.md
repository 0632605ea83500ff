# A snapshot on a replica lost rows

**Found by** an independent model.

**Symptom.** A `REPEATABLE READ` transaction counted 1,000 rows and then 0, after `CREATE INDEX CONCURRENTLY`. After a `VACUUM FULL` on a writer that had just started, it saw half of a commit.

**Cause.** An index build and a rewrite omit the rows that no snapshot of the writer needs, and log no conflict. The reported horizon hid that, except from a concurrent build, which does not wait for it, and from a new writer, which has none.

**Fix.** A statement fails with `40001` unless its own snapshot sees the current file of each table and index that it uses. Redo cancels all snapshots at the rewrite of a catalog, because that check reads catalogs under the old snapshot.

| Rejected | Why |
|---|---|
| The writer waits for replicas' horizons | A silent replica would block DDL, or again be forgotten |
| The writer logs a conflict for each build | It cancels snapshots that never use the table, and needs a new writer |
| Redo cancels all snapshots at each new file | Every `CREATE TABLE` would end every long transaction |
| The planner hides later indexes | Cached plans still need the check. It would only turn some errors into slower answers |

**Cost.** An old snapshot fails on a rewritten or new table even where the horizon had kept its rows. A statement whose snapshot lacks the latest catalog change scans `pg_class` and `pg_index` a few times for each relation. Not measured.

**Tests.** `a_snapshot_reads_no_table_or_index_that_omits_its_rows`, `a_snapshot_outlasts_changes_that_replace_none_of_its_files`, and the long snapshots of `fault-test --replica-reads`.
