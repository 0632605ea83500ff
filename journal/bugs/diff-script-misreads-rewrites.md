# `diff --sql` drew wrong conclusions from a table's rewrites

**Found by** an independent model that tested [the fix for a later `ALTER TABLE`](diff-script-ignores-alter-table.md). All but the third were regressions of that fix.

| Symptom | Cause | Fix |
|---|---|---|
| Deleted users returned with `is_admin = true` | After a rewrite whose history had expired, the remaining rows' value counted as the first default. An `UPDATE` had set it | The rows must agree with the current default, or the script is refused |
| After 24 reloads by `TRUNCATE`, the comparison took 296 s, and its lock blocked the next reload | Every column with a changed value opened snapshots around every rewrite | Only a column whose `pg_attribute` row has changed is traced, and all in one pass |
| Rows returned in the old unit if none remained, or only zeros | Equal rows in the two branches overrode the history | A conversion that only the new branch has is always refused |
| A refusal after `integer` to `bigint` in a transaction that also wrote a row | That row counted as converted | None. Omitting the rows that the commit wrote [was reverted](diff-script-misses-conversion-of-written-rows.md) |
| Every row was skipped under `CHECK (total IS NULL OR currency IS NOT NULL)` | Only an unconditional check replaced an added column's NULL | None. Using the default if no remaining row has NULL [was reverted](diff-script-replaces-allowed-null.md) |

**Rejected.** Comparing the `xmin` of the column's definition between the two branches, which can use one transaction ID for different changes. It is compared with their ancestor's.

**Cost.** With expired history, `DEFAULT 30`, a rewrite and `SET DEFAULT 7` is now refused, and its test case expects that. It leaves the same rows and catalog as `DEFAULT 7` and an `UPDATE` to 30.
A table with a changed column definition still needs up to three snapshot computes for each rewrite or `TRUNCATE`.

**Open**, each with an expected failure:

- A cast is refused if its transaction also updated the column, or inserted a row and the column is a key.
- A conversion and its reversal (`total * 100`, then `total / 100`) are refused, because each rewrite is judged alone. This is a regression of the third fix, which another independent model found.
- A row is skipped with a warning if a later check forbids its first default, or forbids its NULL under a condition.
- A restored NULL stays NULL after `USING coalesce(total, 0)`.

A `USING` that keeps the type also goes unnoticed if the table was unlogged at that time. No test shows that.

**Tests.** pg-diff's `altered_columns`, and `diff::a_deleted_row_follows_later_changes_of_a_table_that_is_also_updated` in `recovery`. No test counts the snapshot computes.
