# An undo guessed a restored row's value in an added column

Two independent models that tested the recovery tools found these.

| How it showed | Cause |
|---|---|
| A column was added without a default and got one later. The restored row got 7, and the others had NULL | A column without a missing value took its current default |
| One commit added a column and rewrote the table. The row got a later default, or the time of the undo for `now()` | A default counted as constant if its text had no parenthesis, and any update switched the check off |
| Widening an added column made an earlier `DELETE` a conflict, which the previous release reversed | Every conversion was rejected |
| The rows of a recreated partition got the current default (found while fixing the others) | The same guess, in `alignment.sql` |

## Fix

One rule: the value is that of a row which is older than the column and which no statement has written. Without a rewrite, PostgreSQL
gives such a row the missing value, or else NULL. For a rewrite, the undo links the rows before and after the commit, and reads the value
in the unwritten copies. An earlier attempt took the value that all rows shared, and so mistook a backfill for it.

A single copy proves nothing, because a volatile default or `USING` can have given it a value of its own. The copies that the same commit
updated are dead tuples in every snapshot. In those cases the log must show that the default was never replaced, or a digest that the
conversion was a cast of every row. Otherwise the rows are conflicts.

Exactness alone would have broken a common migration: add, backfill, set a default, `SET NOT NULL`. The exact NULL is then no valid value, so
the row gets the default. Our first digest of a table without a key covered only the column, and took an exchange of two values for a cast.

An independent model found more guesses in the first version. An emptied partition now takes the value from another. The number of updates of
the column's catalog row, and no longer the backfilled values, tells whether `ADD COLUMN` had the default. Compound checks and domains can forbid NULL too.

## What cannot be known

A `USING` expression is stored nowhere. The first version gave a restored row what other rows with its value became, so `days * 2` gave 60.
But `USING id > 1` and `USING NOT added` leave the same log if all remaining rows have an `id` above 1, and the row got a wrong value. Only a cast is
accepted now. In the commit that adds the column, such a conversion still looks like a replaced default.

## Cost

A rewrite that added or converted such a column is read in full, on two snapshots. Without a rewrite, nothing more is read.

## Tests

`undo_schema::added_columns`. In `undo_schema::rewrites`, three scenarios expect the exact value instead of a conflict.
The privilege test in `undo_schema::service_role` relied on the later default. Its column is now `NOT NULL`, so the default still runs.
