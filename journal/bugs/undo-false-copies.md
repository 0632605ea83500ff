# An undo took other rows for the copies of a rewrite

An independent model found this while it tested the tracing of rows through rewrites, which had caused most of it.

## How it showed

| Later transaction | Result of the undo |
|---|---|
| `ALTER TABLE`, `TRUNCATE` and `INSERT` | It deleted or overwrote the new rows, or gave them an old row's dropped values |
| `ALTER TYPE ... USING` that permutes the keys | Dropped values returned on other rows |
| The rows are copied out, the table is truncated, and they are inserted again | A dropped column returned empty, without a conflict |
| A column's rename and a rewrite | A false conflict |

A period with `DROP COLUMN` and `VACUUM FULL` of 60 partitions also blocked readers for 17 to 19 s.

## Cause

A truncation was recognized only if no column had changed, because `ALTER TABLE` logs its copies as inserts too. A converted key still
identified a row. A step's rewrites were compared under the table's lock.

## Fix

Inserts are copies only if the exchange of files with a transient relation follows them in `pg_class`. With a converted key, the rows
must keep their physical order. A truncation followed only by rows that the table had makes the undo of a dropped column a refusal.
A rename's update of `pg_attribute` no longer counts as a conversion. A step's rewrites are compared before the tables are locked.

## Failed attempts

The first check for reinserted rows compared only the key if a column had changed, and so refused a reload with other rows.
We did not refuse every converted key, because that includes each change from `int` to `bigint`.

## Cost

One more query of the log and one more sort for some rewrites, not measured. A commit that reloads one table twice, or reloads and then
rewrites it, makes the rows of every table that it rewrites untraceable.

## Tests

`undo_schema::exactness::only_a_copy_continues_a_row_in_a_new_file`. The time under the lock has no test.
