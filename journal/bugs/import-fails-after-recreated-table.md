# An import failed at its end if a job recreated a table with a `serial` column

**Found by** an independent model that tested [the fix for altered types](import-altered-types.md), which caused it.

**Symptom.** The source ran `DROP TABLE` and `CREATE TABLE` while rows were copied. The import failed with "the copy may have wrong values".

**Cause.** The job waits for the dump's lock, and commits as the dump exits. The final check then found a new sequence with a dropped one's name.

**Fix.** That check accepts the drop of a sequence that a column's default or identity used once the dump had its locks. Such a drop needs the table's exclusive lock, so it followed the dump.

**Rejected.** Accepting every dropped sequence: one that no column uses can be replaced before the dump reads it.

**Limits.** A rename, or the replacement of a sequence that no column uses, still fails the import even if it waited for the dump.
A column's sequence that is renamed and replaced during the dump, and dropped as it exits, counts as [set back](import-sequence-set-back.md).

**Test.** The cases `recreated` and `replaced` of `import_values::handles_a_change_outside_the_snapshot_while_it_copies_rows`.
