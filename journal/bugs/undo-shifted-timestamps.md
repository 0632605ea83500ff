# Undo and diff shifted restored timestamps

An independent model that tested the recovery tools found this. A database had `TimeZone = 'Asia/Tokyo'`. After a mistake, a session in UTC changed a
column from `timestamp` to `timestamptz`, which rewrites nothing. An undo or `diff --sql` then restored values that were 9 hours off, and `--overwrite` shifted every row.

It was a regression. To evaluate defaults and generated columns as the application does, the transaction had got the owner's time zone. We assumed that this
changes the meaning of no value's text. That holds only within one type: the old text has no offset.

The changes of a table with a column of another type are now loaded in UTC. PostgreSQL omits the rewrite only in that zone, and a diff checks its conversions in it.

Test: the scenario `converted-timestamp` in `undo_schema::expressions`.
