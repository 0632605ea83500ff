# The printed undo of a migration reversed a job that started with `TRUNCATE`

**Found by** an independent model that tested the recovery tools.

**Symptom.** A job truncated a staging table and ran batches until a dropped column made it fail. The undo of the drop had 37 commits in place of 2, and deleted the job's 3,400 orders.

**Cause.** The [fix for stopped jobs](migration-includes-stopped-job.md) took any schema change before the batches for the start of the migration.

**Fix.** Only the tool's row or a column change counts as that start, and not the column change of a table that the same steps create or truncate.

**Cost.** A migration omits its routine batches again if only other schema changes precede them, such as a new table or index. Its log is that of the job.

**Rejected.** Accepting any schema change of the batches' table, or any column change: a job indexes its staging table, and a new primary key changes a column.

**Open.** The log names no session. A job still joins a migration that ends it if the job starts with a column change of an existing table, or if the migration has no events.
The job's listed commits within a second of a migration join it too.

**Tests.** In pg-ingest's `history_migrations`: `a_job_that_starts_with_schema_changes_is_no_part_of_a_migration`, and the expected failure `a_migration_includes_its_batches_after_a_new_table`.
