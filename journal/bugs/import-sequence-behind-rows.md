# An import succeeded with a sequence behind its rows

**Found by** an independent model that tested the latest fixes of the operator's tools.

**Symptom.** The source repeated `TRUNCATE`, `ALTER SEQUENCE ... RESTART` and `INSERT`. In the copy, `nextval` returned an existing key.

**Cause.** `pg_dump` reads a sequence's current value, whatever its snapshot. Only the sequences that a saved table owns were saved with it,
and nothing detected a restart. A single restart after a `DELETE` had the same effect.

**Fix.** A sequence with a new file causes another attempt, as a table does. Once any relation is saved, all dumped sequences are.
A saved value counts only if it comes from the file that the snapshot sees.

**Rejected.** Following column defaults misses a `nextval` in a trigger or in the application.

**Cost.** Without a spare connection, a restart during the dump fails the import. A backward `setval` leaves no trace in the catalogs, and has [its own fix](import-sequence-set-back.md).

**Tests.** `import_values::copies_a_sequence_that_is_restarted_after_the_snapshot`, `copies_a_truncated_table_with_an_unowned_sequence_and_a_lookup`.
