# An undo overwrote the values of an added column

An independent model that tested the recovery tools found this.

## How it showed

A mistake deleted and inserted the same keys. A later column's committed NULLs became its default, and random UUIDs were
generated again. Undoing `ADD COLUMN` dropped the data of a newer `INHERITS` child.

## Cause

The delete got the default before it was paired with the insert, so the pair looked like a change of that column. A row
that returned to another partition had the same fault. The check for lost objects listed only partitions.

## Fix

A pair keeps a column that is newer than both halves, and a moved row takes its current value along. The check lists all
descendants.

## Cost

One more statement for each pair of partitions that have moves and an added column.

## Tests

`undo_schema::exactness::a_column_that_was_added_since_keeps_its_values`.
