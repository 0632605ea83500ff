# An undo left the sequence of a computed key behind the restored rows

An independent model that tested the recovery tools found this.

## How it showed

With the default `'n' || nextval('ids')`, a script ran `setval('ids', 1)` and then `DELETE` as two commits. After the undo of the delete,
the next insert got a restored key.

## Cause

A computed key does not tell which value it was made of, so the undo read the sequence's log only from its own commits on. An earlier
version had read all of it, and so exhausted a sequence that was reset every day.

## Fix

The default can be evaluated, though it cannot be inverted. If the sequence may have been set back, the undo replaces `nextval` by the values
that are still to come, and advances past the last one that gives a restored key. Keys with an earlier date match none.

## What stays open

A sequence without a column has no default to evaluate. Its reset before the commits leaves the same log whether or not the application
made the restored keys of it, so it stays, like every commit that the undo does not name.

## Cost

A read of the sequence's retained log for each computed key. After a reset, up to 100,000 evaluations, and one for each number in a restored key.

## Test

`undo_schema::sequences::the_sequence_of_a_computed_key_passes_the_restored_rows_after_an_earlier_reset`.
