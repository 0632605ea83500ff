# A row's history omitted a backfill, and its condition depended on the time zone

**Found by.** An independent model that compared the history with an audit trigger, and passed its condition to an undo.

| Symptom | Cause | Fix |
|---|---|---|
| A transaction added a column, filled it and rewrote the table, and the row had no version for it | After a rewrite, only the values of the older columns were compared | If the row has gained a column, the change index tells whether the commit updated it |
| The console's undo of one row changed another | The condition had the key as typed. The history reads that in UTC, and `--where` in the tenant's time zone | The condition has the type's output, with its offset |

**Rejected.** Listing every rewrite that adds a value would list each volatile default as an update.

**Between two rewrites** of one transaction, an update of only a new column was still missed, because only the first and the last file were read. Provenance names
the others. The row is followed backwards: its rank among a file's copies is its rank among the live rows of the previous file, all of which the log has. A `CLUSTER` logs
no copies, so any write beside it counts for every row. Such a version has the right values, but may only be the column's default.

**Cost.** Two queries of the change index for each such rewrite.

**Tests.** `row_history::a_backfill_beside_a_rewrite_is_a_version_and_the_condition_has_an_offset`, `a_backfill_between_rewrites_is_a_version_of_only_its_rows`.
