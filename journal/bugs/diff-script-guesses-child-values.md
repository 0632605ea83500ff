# `diff --sql` wrote guessed values into a recreated child

**Found by** an independent model that tested the recovery tools.

| After `DROP TABLE child` | Restored rows | Cause |
|---|---|---|
| `ALTER total TYPE bigint USING total * 100` | Had 12, and equal rows 1200 | Any type that could store the old value was accepted (since ef5407d1) |
| `ADD days int`, then `SET DEFAULT 7` | Had 7, and the other old rows NULL | Without an `attmissingval`, `alignment.sql` used the current default (for inheritance since 58cc5987) |

**Fix.** `inherited_values.rs` looks for tables of the hierarchy with the same file in both branches. Such a table proves that no
value was converted, and its `attmissingval`, or else NULL, is what `ADD COLUMN` gave the rows. Without one, a child with rows is refused.
An undo is unchanged.

**Rejected.** Comparing the remaining rows: equal rows do not prove that `USING` would have kept the child's values.

**Cost.** A plain `integer` to `bigint` is refused again, because it leaves the same catalog as one with `USING`; that test case
now expects the refusal. A dropped partition is newly refused if its parent has gained a column and no partition has kept its file.

A deleted row of a table that still exists had [the same bug](diff-script-ignores-alter-table.md).

**Tests.** In pg-diff's `exactness`: `refuses_a_dropped_child_with_unknown_values_until_both_branches_have_the_change` and
`writes_a_script_for_a_dropped_child_whose_parent_has_changed`.
