# Values returned to other rows

An independent model that tested the recovery tools found this.

## How it showed

Undoing `DROP COLUMN` gave a deleted user's bank account to a new user with the same key, and left other rows empty.
After `CLUSTER`, a dropped key column returned permuted. `--merge-columns` wrote into a new row that reused a key. A
domain's default replaced NULLs.

## Cause

Rows were followed through the log only if the drop was the last step, only up to the start of the undo, and not past a
rewrite or 500,000 commits. Everything else silently used the key, or `xmin` and too few columns.

## Fix

Every such change is followed by `ctid`: between steps, in pages of commits, and again once the table or the rows are
locked. Across a rewrite, the snapshots directly before and after that commit are matched by a digest of the rows. A row
that an earlier undo restored is matched in the same way. An untraceable row is a conflict, or for a dropped column a
refusal. A domain column is filled as its base type, and converted afterwards.

## Failed attempts and wrong guesses

- The log shows `ALTER TABLE`'s copies as inserts, like `TRUNCATE` and `INSERT`. We first told them apart by the live
  columns. A generated case added and dropped a column in one commit, which then counted as a truncation: 10 of 18 seeds
  lost values. Dropped columns now count.
- The first version refused a dropped column if a later delete had been undone. That is the natural order of two undos,
  so restored rows are now followed.

## Cost

These undos read the table's changes since the commits, and sort the table twice for each rewrite. A script cannot read
the log, so it fails if a row of a refilled table is written after it was printed. A `BEGIN ATOMIC` function that was
dropped with a domain column probably blocks the conversion, as a conflict. We did not measure the time.

## Tests

`dropped_values_return_to_their_own_rows` and `a_row_is_followed_through_its_restoration` in `undo_schema::exactness`,
and the three tests of `recovery::undo_twin`.
