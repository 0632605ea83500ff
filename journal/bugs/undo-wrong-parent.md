# Children passed to another parent

The twin-branch test showed this with seed 7011, and an independent model reproduced it on the released binary.

## How it showed

A mistake replaced user 1 by another user 1. The undo gave the new user's orders to the old one. With a foreign key that
the mistake dropped, `--skip-conflicts` gave the old user's orders to a new one.

## Cause

A delete and an insert of one key are reversed as an update, in which no key changes. A foreign key that is recreated
after the rows recorded no dependency.

## Fix

Such an update removes and adds its key. Whenever a key passes to another row, the snapshot after the step says which
children were written later, and those make a conflict. A recreated foreign key is checked against the skipped parents.
The oracle's exemption is gone, the generator reuses keys under `--merge-columns` again, and the test compares parents
by identity.

## Failed attempts and wrong guesses

- `pg_xact_status` in the snapshot called later transactions committed, because a snapshot compute assigns their IDs
  again. The bound is now the ID at which it started.
- Seed 7011, for which the oracle had been widened, failed twice more. The child's parent was inserted and removed by
  the named commits, so it had no net change. Then a repetition restored the skipped child, which the ledger now
  prevents.
- Seed 9096 had a child that the mistake itself inserted, and whose removal was skipped. Its parent now depends on that
  removal. Seed 9052 skips one row more than the oracle permits: it loses a unique value to a row that is skipped too.
- Left open: later commits delete a parent and insert its key again. The restored child then refers to that row. Following
  the parent would find this, but inserting a missing parent is also how a user resolves a conflict, and the log cannot
  tell the two apart. [A later fix](undo-later-parent.md) covers this, and both failing seeds.
- With rewrites, seed 7009 fails on the oracle. Our reading is that the concurrent transaction inserts a missing parent,
  for which the undo has no reason to wait.

## Cost

An old child that was merely updated since also makes a conflict.

## Tests

`undo_schema::exactness::a_row_that_reuses_a_key_is_another_row`.
