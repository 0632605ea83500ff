# A restored child referred to a later row with its parent's key

The model that made the twin-branch test compare parents by identity found this, and left it open.

## How it showed

A mistake deleted the cards of user `bob`. Later commits deleted that user and registered another `bob`. The undo
succeeded, and gave the cards to the new user.

## Cause

The check of a foreign key accepted any row with the key.

## Fix

If a restored row's parent was written after the step, the undo follows the row that had the key then through the log. The child is a
conflict unless that leads to the row that has the key now, or both rows have equal values. That exception keeps a way to resolve a
missing parent by an insert.

Seed 9052 of the same test skipped one row too many. Two restored rows had one unique value, and the one that won it was a conflict
for its missing parent. A row that is already a conflict now takes no value. Seed 7009 passes too; we did not establish whether the
fix or the oracle's new rule for such children is the reason.

## Options that we rejected

- Comparing the traced `ctid` with the live table. `FOR KEY SHARE` admits updates, so that version can be pruned and its slot reused.
  The comparison uses a snapshot of the head.
- Following only the row that had the key after the step. A repetition, after the undo has returned the key to its first row, would
  then be a false conflict.

## Cost

Not measured. An undo that restores a reference to an existing row starts one more snapshot compute per step. If that row was written
since, it starts one for the head too, and reads the parent table's log while it holds its row locks. A parent that the application
deleted and inserted with other values, or whose values changed in a commit that rewrote its table, now makes its children conflicts.
A script cannot detect a parent that is replaced after it was printed.

## Tests

`undo_schema::exactness::a_restored_child_does_not_refer_to_a_later_row_with_the_key_of_its_parent`. The twin-branch test now
exempts only a parent that was replaced after a script was printed.
