# An import succeeded with an empty table

**Found by** an independent model that tested the recovery tools.

**Symptom.** A source transaction reloaded a table after `TRUNCATE`, or changed a column's type, and committed while the import
started. The copy had none of the table's rows, and no note.

**Cause.** `pg_dump` takes its snapshot before its locks, and these statements are not MVCC-safe. It also reads by name, so
a table or a column that a migration replaces under the same name has the same effect.

**Fix.** Each table's file number, name and column names are read just before the snapshot, and compared once `pg_dump` has its locks.
A difference fails the import, because the snapshot's rows may no longer exist.

**Rejected.** Adding the file number to the access check's hash: that is read much earlier, and would refuse harmless maintenance.

**Cost.** One more catalog query. `VACUUM FULL`, `ADD COLUMN` or `CREATE TABLE` in that interval fails the import too, although it loses nothing.

**Test.** `import_values::copies_a_table_that_is_replaced_between_the_snapshot_and_the_lock`. The import now
[takes another snapshot](import-refuses-truncating-source.md) instead of failing.
