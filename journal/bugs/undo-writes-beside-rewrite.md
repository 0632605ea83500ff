# Reinserted rows got the dropped values of deleted rows

An independent model found this while it tested earlier fixes of undo, one of which had caused it.

## How it showed

After `DROP COLUMN b`, one transaction deleted all rows, inserted others with their keys and converted a column. The undo gave the
new rows the old values of `b`.

## Cause

Rows were matched with their copies by value, also in a commit that had written rows.

## Fix

For such a commit, the log links each row with the version that was copied, the order of the logged inserts links that with its copy,
and the log links the copy with its last version. The key must agree too. Any other row is untraceable. This also ends a false conflict of
`--merge-columns`. Refusing every such commit would have been shorter, but a conversion with a backfill is a common migration.

## Cost

Not measured. The controller holds a position and a digest for each row of such a table. Writes beside `CLUSTER`, between two
rewrites or beside a synchronized scan that starts within the table make all rows untraceable.

## Tests

`undo_schema::exactness::a_row_that_a_rewriting_commit_wrote_is_not_identified_by_its_values`.
