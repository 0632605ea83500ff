# `--only` and `--table` classified rows by their key

The generated migrations of the twin test found the first three. We found the fourth while fixing the third.

| How it showed | Cause | Fix |
|---|---|---|
| `--only delete` succeeded without a deleted row whose key a new row had taken | Staging joins the two to one update | `replacement_halves.rs` separates them again |
| `--table users` exchanged two keys, and left the cascaded children with the other parent | A child that the commits wrote counted as older than them | That holds only if the undo covers the child's changes. Any other child must have had its reference before the commits |
| `--only update` succeeded without the updates of a table that the commits also converted | The conflicts of such a table were filtered by their unpaired halves, which are never updates | A half that may be part of an update counts |
| With `--only delete` or `--skip-conflicts`, a row returned that had moved to a partition which was dropped since | Only one half of the move was staged | Refused |

## Wrong guesses

Not joining the halves under `--only` looked simpler. But the ledger entries of earlier releases know the pair as one update, so a
later whole undo would have taken the delete for reversed and removed the new row. The halves therefore keep the pair's ID.

## Cost

`--only delete` is a conflict for each row that the period replaced with other values, and `--only update` leaves such rows out.
Under `--only update`, every row of a converted table is a conflict.

## Tests

`undo_schema::identities::a_selection_classifies_rows_by_their_identity`. The generated migrations no longer avoid `--only` for
periods with replacements or moves.
