# The log does not show what an undo's own writes mean

The model that fixed the tracing of rows found the first case by reading, and left it as a known issue. Seed 1540073 of the twin-branch
test found the second, and we derived the others from it.

## How it showed

Each undo reported success.

| An earlier undo | It wrote | Then |
|---|---|---|
| Reversed a delete and an insert of one key | An update | Its own undo gave the children that were added since to the other row |
| Moved a row back to its partition | A delete and an insert | The undo of an earlier `DROP COLUMN` left the row without its value |
| The same | | Its own undo could reverse one half, with `--skip-conflicts` or `--only`, and so duplicate or lose the row |
| Exchanged unique values, or changed a `GENERATED ALWAYS` identity | A delete and an insert | The same, if the key changed. Otherwise the row's later children were false conflicts |

## Fix

The ledger already listed the updates of the first kind, but only the tracing of later commits read that list. `earlier_undos.rs` now
classifies an undo's writes for the named commits too, where such an update becomes a delete and an insert. The list also has the
deletes of moves. A moved row is a conflict for a dropped column, as after any move, and a partial reversal of such moves is refused.
The rows that an undo deletes and inserts in one table are its first inserts there, in the order of a second list, so each pair is read as an
update. A dropped column now follows those rows, which was refused before.

The earlier release wrote no list. Then the log decides: an undo updates a row that its commits
inserted only to replace it. Where that cannot be followed, all its updates count.

We rejected writing a replacement as a delete and an insert, which would make the log truthful. A concurrent `UPDATE` of that key would
find no row, and earlier undos would remain. A move cannot be an `UPDATE` of the partitioned table if a foreign key refers to a partition.

An independent model found that the first version listed no move whose halves were unpaired, and missed an undo that followed a rewrite in the
same period. It also removed the lists when their undo was reversed, which caused false conflicts.

## Cost

New conflicts and refusals in the cases above. An undo without a list costs a read of the table's log since its commits. Not measured.
Nothing identifies the replacements of an undo that the earlier release has both made and reversed, nor those of that reversal.

## Tests

In `undo_schema::restorations`: `the_reversal_of_an_undo_that_replaced_a_row_keeps_its_later_children`,
`a_row_that_moved_to_another_partition_is_one_row`, `a_row_that_an_undo_deleted_and_inserted_is_one_row`,
and one that starts with the earlier release.
