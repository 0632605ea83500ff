# A restarted sequence stayed below distant restored values

The model that first fixed sequences after an undo found this, and left it open.

## How it showed

After `ALTER SEQUENCE RESTART`, one `nextval` and the undo of a delete, the sequence was at 2 below a restored 5001.

## Cause

A restart before the commits was assumed only if a restored value was within 1,000 steps.

## Fix

`RESTART` gives the sequence a new file, so a sequence whose file number is not its OID is always advanced. We did not advance
every sequence: that would move one into a range that the application assigns by itself.

## Cost

Other `ALTER SEQUENCE` options replace the file too, and then cause a gap. `setval` leaves no trace: it gives the same state as an
explicit value, and stays an estimate.

## Tests

`distant-restart` in `undo_schema::exactness::a_sequence_repeats_no_value`.
