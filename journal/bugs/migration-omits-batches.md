# The printed undo of a backfill reversed only ten batches

**Found by** an independent model that tested the recovery tools.

**Symptom.** After a migration with 15 batches of 1,000 rows, the undo succeeded and left 5,000 rows changed. `restore_at` could lie after the backfill.

**Cause.** Ingest stores no summary after ten large changes of a table in an hour, and a migration consisted of summaries only.

**Fix.** Where several summaries change one table, a query follows the equally large commits in the change index, so it works on stored history too.

**Rejected.** Adding every such commit near a migration. An application's job that runs all day would then be reversed back to the start of the hour.
The batches must start with a listed one, have no gap, and end before a row of the tool. That was [not enough](migration-includes-stopped-job.md).

**Open.** A last batch that is too small to be an event is a [small commit](history-incomplete-migrations.md). So are the batches of a table that was already routine.

**Tests.** `a_migration_includes_all_of_its_batches` and `a_job_that_continues_after_a_migration_is_no_part_of_it` in pg-ingest's `history_migrations`.
