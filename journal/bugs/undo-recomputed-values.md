# An added or a generated column got another value

An independent model that tested the recovery tools found both. The undo reported success.

| How it showed | Cause | Fix |
|---|---|---|
| After `ADD COLUMN ... DEFAULT`, `SET DEFAULT` and `VACUUM FULL`, a restored row got the new default | A rewrite clears `attmissingval` | It is read from the snapshot before the rewrite. If that commit added the column, its default after that commit is used, and it is a conflict if no row has that value. A later conversion or renamed label is a conflict |
| The undo of `DROP COLUMN` computed a generated column in another time zone | Only the row engine compared generated values, and it does not fill that column | The undo is refused if inputs that existed before the drop now give another value |

The first version took any value that all rows shared after the rewrite. Another independent model showed that a backfill makes that wrong.

The second fix compares by inputs, and so needs no tracing of rows. Evaluating the expression in the old snapshot would have been
shorter, but misses a replaced function.

## Cost

Two snapshots for each rewrite since a delete, if the table has gained a column. Two scans of a table whose recreated column calls a
function that is not built in. We did not measure the time.

## Tests

`undo_schema::rewrites::a_restored_row_gets_the_value_of_an_added_column_after_a_rewrite` and
`undo_schema::expressions::a_recreated_generated_column_has_its_old_values`.
