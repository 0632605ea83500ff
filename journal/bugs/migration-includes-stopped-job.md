# The printed undo of a migration reversed a job that the migration had ended

**Found by** an independent model that tested the changes to undo.

**Symptom.** A dropped column made a worker fail. The undo of the drop had 59 commits in place of 2, and deleted the worker's 5,700 orders.

**Cause.** The [fix for omitted batches](migration-omits-batches.md) wrongly assumed that an application's job continues after a migration.

**Fix.** Routine batches count only after a schema change or the tool's first row in the same migration, or as its only work. That was [not enough](migration-includes-job-after-truncate.md).

**Cost.** A migration that starts with routine batches and then has another step omits them again. Its log is that of the stopped job.

**Rejected.** Accepting batches that insert nothing and write one table: a job that expires or marks rows does that too.

**Tests.** In pg-ingest's `history_migrations`: `a_job_that_ends_at_a_migration_is_no_part_of_it`, `a_migration_may_consist_of_batches`, and the expected failure `a_migration_starts_with_its_batches`.
