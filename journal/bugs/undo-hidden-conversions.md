# An undo missed a conversion of an added column

Independent models that tested undo found these. In each, the undo succeeded and a restored row had a wrong value in a column that was added since.

| How it showed | Cause | Fix |
|---|---|---|
| One commit added a column and converted it with `USING id > 1`. The row with `id` 1 got `true` | Equal values in all copies were taken for the default | The log shows an update of the column's definition before a rewrite. Unless the copies have the default, the rows are conflicts |
| `USING fee * 100` ran on the emptied table. The rows got 30, not 3000 | A cast value that equalled the default counted as proof, but `USING` does not convert the default | A conflict, unless another table of the hierarchy shows a cast |
| The default was `f()`, with an argument `DEFAULT random()`. The rows of an emptied table got NULL | The stored expression has no default arguments | `EXPLAIN` gives the volatility, so the planner decides as it did for `ADD COLUMN` |
| One commit added a column to an empty table, rewrote it and replaced the default (found while fixing these) | The last default was taken for the first | A conflict |

The first version lost a column's history if its update was the commit's first listed change, as after a savepoint.

## Cost

A plain widening of an empty table leaves the same log as one with `USING`, so it is now a conflict too, and the scenario `same-default` expects that.
So is a commit that adds a column, widens it and changes its default. Two other changes of the column before a rewrite look like a conversion.

## False conflicts

A cast was not recognized if its commit also inserted a row, or cast a second column of a table without a key. The digest now also tries
the copies alone, and the casts of all columns. A parenthesis in a literal hid the `IS NOT NULL` of a check, so quoted text is now ignored.

## Tests

`undo_schema::added_columns`.
