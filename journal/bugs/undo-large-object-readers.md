# A reader of any large object made an undo fail

The model that added the lock against concurrent writes of large objects found this, and left it open.

## How it showed

A transaction read one object and stayed open. The undo of a write to another failed after 60 s, and blocked all objects meanwhile.

## Cause

An append locks no row, so the undo locked `pg_largeobject`. PostgreSQL gives a reader the same lock on it as a writer.

## The attempt that failed

A transaction without an ID has written nothing. If only such transactions held the lock, the undo locked just the rows of its own objects,
and counted the pages that `lo_unlink` deleted to detect an append before it.

An independent model that tested the undo then appended after `lo_unlink`. The client took its offset from the old, longer object, and both
committed. The object had 8,192 zero bytes that nobody wrote. No row lock excludes such an append, and no count can follow the undo's commit.

We reverted the change, because the failure that it replaced changes nothing. A fix needs a lock per object, for which PostgreSQL has no hook.

## Test

An expected failure in `undo_schema::known_issues`.
