# A merge deleted a row with a later value in an added column

Seed 1840406 of the twin-branch test found this on PostgreSQL 18.

## How it showed

A mistake inserted a row. Later commits added a column and wrote it in that row. An undo with `--merge-columns` deleted the row, and reported no conflict.

## Cause

An insert counts as a write of every column, but only of those that existed then.

## Fix

Such a row is a conflict unless each added column has the value with which it was added. It costs
a conflict if the row was written again with equal values, and a rewrite has removed that value from the catalog.

## Test

`undo_schema::restorations::a_merge_deletes_no_later_value_of_an_added_column`.
