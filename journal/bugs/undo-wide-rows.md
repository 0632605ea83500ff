# An undo failed for a wide row

An independent model that tested the recovery tools found that 600 `float8` columns failed with "row is too big". The failure for 1,597
columns or more, also of `diff --sql`, was a known issue. Neither changed anything.

## Cause

The staging table used composite columns by the number of columns, and not by their size. The plan table and the table of traced
versions added four columns to those of the row.

## Fix

The largest size that a row can have without its TOAST values decides. For such a table, the plan has one composite column too, and
a subquery unpacks it, because a query may have 1,664 columns.

## Failed attempts

An `UPDATE` that assigns each field of both versions exceeds that limit, so it assigns whole composite values.

## Cost

The slower form now starts at 163 columns of variable length. We did not measure the time.

## Tests

`undo_schema::limits::restores_rows_of_the_maximum_width`, and `writes_a_script_for_a_table_with_1600_columns` in `pg-diff`.
