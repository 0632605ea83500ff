# An undo missed an earlier `ALTER SEQUENCE ... RESTART`

The model that limited the undo's estimate of such a restart found this, and left it open.

## How it showed

A sequence at 5,200 was restarted, and half of the rows were deleted. After the undo, the sequence was at 2, below the restored keys.

## Cause

`RESTART` gives a sequence a new file, and the undo read only the log of the current one. It assumed a restart only if no other row was ahead.

## Failed attempt

Commit 18e95540 read the log of each file of the sequence, as a promotion does. An independent model that tested the undo showed that this
cancels deliberate restarts. After a `RESTART` had corrected a `setval` to the maximum, the undo of one `DELETE` exhausted the sequence, and every
insert failed. A yearly number jumped from 4 to 4,001, and the file of a rolled-back `RESTART` counted too.

That is worse than the bug, in which the sequence was below other rows' keys before the undo. The commit is reverted, and the bug is open.

## Test

`undo_schema::known_issues::a_restarted_sequence_skips_restored_keys_beside_other_rows`, an expected failure.
