# A truncation counted as a conversion

An independent model found this while it tested earlier fixes of undo, one of which had caused it.

## How it showed

The undo of a dropped partition was a conflict after one transaction had set a default and truncated the other partition.

## Cause

A commit that updated a column's definition and replaced the table's file counted as an `ALTER TYPE`.

## Fix

It counts only if it also wrote and deleted a row of `pg_class`, as every rewrite does for its transient relation.

## Cost

The same query of the log also returns the changes of `pg_class`.

## Tests

`truncated` in `undo_schema::exactness::a_restored_child_table_has_the_columns_of_its_parent`.
