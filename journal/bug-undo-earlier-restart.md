# An undo missed an earlier `ALTER SEQUENCE ... RESTART`

The model that limited the undo's estimate of such a restart found this, and left it open.

## How it showed

A sequence at 5,200 was restarted, and half of the rows were deleted. After the undo, the sequence was at 2, below the restored keys.

## Cause

`RESTART` gives a sequence a new file, and the undo read only the log of the current one. It assumed a restart only if no other row was ahead.

## Fix

If a restored value is ahead of a sequence that has had another file, the undo reads the log of each of its files, as a promotion does.

## Cost

In that case, the page nodes replay the retained versions of `pg_class`. A computed key does not show that it is ahead, so it keeps the estimate.

## Test

`restarted-with-rows` in `undo_schema::sequences`.
