# A repetition with another `--table` reversed schema changes again

The generated migrations of the twin test found this.

## How it showed

After an undo had recreated a table and a user had dropped it, `--table` of the same commits recreated it once more. A whole undo
after `--table` was a conflict. A repetition failed once a restored column or table had been dropped.

## Cause

The ledger had one digest of all of an undo's schema changes, so any other selection counted as new.

## Fix

The ledger also lists the address of each reversed change. The plan omits those, and the transaction checks the list again under the
ledger's lock. A missing column counts as dropped, and a missing table is no conflict if all its changes are reversed.

## Cost

One more ledger row. An undo by an earlier release has only the digest, and is recognized only with the same selection.

## Tests

`undo_schema::identities::a_repetition_reverses_only_the_remaining_schema_changes`.
