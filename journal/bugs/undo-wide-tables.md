# An undo failed for a table with 800 columns

A model that tested the recovery tools found this.

## How it showed

The undo, and `diff --sql`, failed with PostgreSQL's limit of 1,600 columns.

## Cause

The staging table had two columns for each column of the table.

## Fix

Above 795 columns, it has one composite column for each version.

## Cost

PostgreSQL unpacks the composite value for each field that it reads, so the time per row is quadratic in the columns; not measured.
The plan table adds four columns, so 1,597 or more still fail.

## Tests

`undo_schema::exactness::rows_with_more_than_800_columns_return_whole`.
