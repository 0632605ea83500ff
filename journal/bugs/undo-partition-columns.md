# A restored partition had its values in another column or unit

An independent model found this while it tested the fixes of undo.

## How it showed

After a partition was dropped, a commit renamed `amount` and added another `amount`. The undo put the old values into the new column.
After `ALTER amount TYPE int USING amount * 100`, it restored 5 beside 700.

## Cause

`ATTACH PARTITION` matches columns by name. Conversions were searched only in the dropped partition's own file.

## Fix

Before a table is attached, each of its parent's old column names must belong to the same `attnum`, or to that column's recreation
by an undo. For a column whose definition changed, the rewrites of another partition say whether it was converted. Otherwise the undo is
a conflict.

The same model found two smaller faults. A domain column was recreated with its base type, which failed if a child table declared it too; a
domain without a default or `NOT NULL` is now used directly there. `bunting_mark_inherited` accepted a lock that came from
`LOCK` on the parent; it now also needs the privileges of the table's owner.

## Cost

If no other partition has existed throughout, any change of a parent's column is a conflict.

## Tests

`undo_schema::exactness::a_restored_child_table_has_the_columns_of_its_parent`.
