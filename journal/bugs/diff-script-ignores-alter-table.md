# `diff --sql` put a deleted row back without a later `ALTER TABLE`

**Found by** the model that fixed [the same bug for a recreated child](diff-script-guesses-child-values.md).

| After the `DELETE` | Restored row | Cause |
|---|---|---|
| `ALTER total TYPE bigint USING total * 100` | Had 12, and equal rows 1200 | Any type that could store the old value was accepted |
| `ADD days int`, then `SET DEFAULT 7` | Had 7, and the other old rows NULL | Without an `attmissingval`, which a rewrite also clears, the current default was used |

**Fix.** A comparison now reads a branch's history through the interface of an undo, whose code finds an added column's first value.
For a new type, it compares the rows directly before and after the rewrite, in either branch. It refuses unless some row has a value there and all have kept theirs.
If a rewrite has expired, the rows that both branches have must be equal in a converted column, and all rows in an added one.

The first version took a `USING` that keeps the type for an `UPDATE`, and an independent model that tested the recovery tools showed a partition returning unconverted.
It is refused if the new branch's history shows such a conversion, and the old branch's shows none.

This fix caused [several regressions](diff-script-misreads-rewrites.md).

**Rejected.**

- Refusing after every rewrite, as for a recreated child. That refuses a plain `integer` to `bigint`.
- Comparing only the two branches. One `UPDATE` by the application then looks like a conversion.
- Selecting the rows whose `xmin` is the rewrite's. A row that was updated before the rewrite has it too.

**Cannot be fixed.** A `USING` that keeps every remaining value, and would have changed only deleted rows, leaves the same pages as a cast.

**Not changed.** `--overwrite` gives all rows their old values, which is how a wrong `USING` is reversed.

**Cost.** A refusal if the table was empty at its conversion. Two snapshot computes for each rewrite, and a sorted read of both versions of a converted column.

**Tests.** pg-diff's `altered_columns`, and `diff::a_deleted_row_follows_later_changes_of_a_table_that_is_also_updated` in `recovery`.
