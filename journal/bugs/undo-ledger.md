# Several undos did not add up

An independent model that tested the recovery tools found this.

## How it showed

After an undo with `--table` or `--only`, the rest counted as reversed: large objects stayed unlinked, and a column
returned empty. After a column's undo, an older delete's rows returned without that column. A repetition filled another
table that had taken the name.

## Cause

An entry meant all changes of its table and kind except the skipped ones, and some left-out changes were in neither set.
A recreated column has a new `attnum`, which nothing recorded. A recreated table was found by name.

## Fix

Left-out changes go into `skipped_ids`, so the meaning of an entry is unchanged. No entry covers the values of a column
that the same transaction recreates. New kinds of entry record recreated columns, and a repetition finds its table by
the recorded OID.

## Cost

Refused: a dropped column after `--only delete` has restored rows without it, and old rows whose column an undo of
5a2e65e may have recreated.

## Tests

`undo_schema::exactness::several_undos_add_up`.
