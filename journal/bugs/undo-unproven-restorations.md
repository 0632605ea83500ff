# An undo took equal values or an earlier undo's update for one row

The model that reviewed the tracing of rows through rewrites found these, and showed each on the unchanged binary.

## How it showed

The undo reported success, with a dropped value on another row or a child under another parent.

| Case | Cause | Fix |
|---|---|---|
| An earlier undo exchanged keys | It deletes and inserts such rows, and they were matched by their new values | An undo's inserts never continue its own deletes |
| A skipped row had an equal successor, which another undo restored | The oldest deleted row with those values matched | Only the rows that the undo's commits deleted match |
| An earlier undo reversed a delete and an insert of one key | It does that by an update, which the log links | The ledger lists those versions, and they are untraceable |
| A child was assigned to another parent, and then to the new holder of its old key | Only its first and last versions were compared | The versions between them are read too |
| A parent's table or columns were replaced | The key was the only common column | Columns also match by name, and a lost one prevents the comparison. The first version allowed that if no column was added, which an independent model showed to be wrong |
| `--merge-columns` after a delete and an insert of one key, found by the twin test | A column in which both rows were equal counted as unchanged, and kept the other row's later value | Such a row must be unchanged in every column |
| A foreign key was moved to another table | That table had no earlier row with the key, which counted as no change | The earlier parent comes from the earlier foreign key |
| An undo had reversed only the first commit, or another partition | That counted as the reversal of the parent's replacement | The entry must cover the whole step and the parent's partition |

## Failed attempts

New seeds of the twin test found two faults in the first version. An update in the ledger's list no longer counted as a possible
restoration, so the restored row lost its dropped value. And the undo of such an undo took its parent for another row. The list is
now ignored if that undo is reversed whole.

Three other failures of those seeds were the test's. A key from a sequence differs between a statement's trial and its run. The oracle
lacked the conflict of a parent that changes after a script is printed, and that of a column with a default in a table to be dropped.

## Cost

The ledger stores 16 bytes for each replaced row. Undos of earlier releases have no such entry, so their updates are still followed.
The check of a child opens up to 16 more snapshots, and reports a conflict beyond that. We did not measure the time.

## Tests

`undo_schema::restorations`.
