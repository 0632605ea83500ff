# The repetition of a failed undo reversed later commits

The model that made a committed undo record its end found this, and left it open.

## How it showed

An undo without `--until` failed with a conflict. Its repetition also reversed the commits since.

## Cause

The end was written in the undo's own transaction, and rolled back with it.

## Fix

`--apply` first commits the end in an entry of its own. That entry does not exempt the repetition from the check for overlapping undos.

## Cost

One more commit on the branch, also if the undo fails. An attempt that cannot write to the database still records nothing.

## Tests

`failed-attempt` in `undo_schema::exactness::a_repetition_without_until_keeps_later_commits`.
