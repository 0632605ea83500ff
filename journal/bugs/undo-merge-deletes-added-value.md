# A merge deleted a row with a later value in an added column

Seed 1840406 of the twin-branch test found this on PostgreSQL 18.

## How it showed

A mistake inserted a row. Later commits added a column and wrote it in that row. An undo with `--merge-columns` deleted the row, and reported no conflict.

## Cause

An insert counts as a write of every column, but only of those that existed then.

## Fix

Such a row is a conflict unless each added column has NULL or the value with which it was added, or after a rewrite its constant default.
An independent model found that the first version accepted neither NULL nor that default. Any other default still costs a conflict.

## Test

`undo_schema::restorations::a_merge_deletes_no_later_value_of_an_added_column`.
