# Sequence values repeated after an undo

An independent model that tested the recovery tools found this.

## How it showed

A sequence that was dropped at the end of a period continued at about 34, although it had issued 200. One that was
restarted before a delete stayed at 1.

## Cause

Both read the sequence in the snapshot before the commits.

## Fix

A recreated sequence is also read before each commit that replaced or dropped its file. A surviving one is advanced
beyond its earlier value if it had none, or if a restored value is within 1,000 steps.

## Cost

The second rule is an estimate, because a restart leaves no trace. A sequence that was restarted and used before the
commits, and whose restored values are all further away, is not advanced.

## Tests

`undo_schema::exactness::a_sequence_repeats_no_value`.
