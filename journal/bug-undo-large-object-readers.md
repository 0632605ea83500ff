# A reader of any large object made an undo fail

The model that added the lock against concurrent writes of large objects found this, and left it open.

## How it showed

A transaction read one object and stayed open. The undo of a write to another failed after 60 s, and blocked all objects meanwhile.

## Cause

An append locks no row, so the undo locked `pg_largeobject`. PostgreSQL gives a reader the same lock on it as a writer.

## Fix

A transaction without an ID has written nothing. If only such transactions hold the lock, the undo locks the rows of its own objects.
An append can still start then. If it commits after `lo_unlink`, its pages stay or cause a unique violation. If it commits before,
`lo_unlink` deletes more pages than were locked, and the undo fails with no change.

## What stays open

SQL cannot see another transaction's uncommitted pages, so the undo still waits for one that has written anything and used any object.
A removal also waits for readers: one that has the object open could append to it later, and that write would be lost.

## Cost

The undo waits a second before it gives up the table lock. Without that lock, a writer of the same object fails instead of waiting.

## Tests

`undo_schema::large_objects`.
