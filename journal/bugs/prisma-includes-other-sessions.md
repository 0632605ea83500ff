# A slow Prisma migration included the commits of other sessions

**Found by** an independent model that tested the changes to undo.

**Symptom.** The printed undo reversed an application's `TRUNCATE` and reload during a step of 4 s, and a checkout in that step's last second.

**Cause.** The [fix for Prisma's row](migration-keeps-its-row.md) joined every schema change between the tool's insert and its update.
The comparison of transaction IDs measured a step's duration from the first event, which was the checkout.

**Fix.** Only the steps that adjoin the insert or the update are joined. The duration is measured from the tool's first row,
and a slow last step after such a row excludes schema changes with a higher transaction ID too.

**Cost.** If Prisma commits several transactions, those between two gaps are omitted. The log does not distinguish them from another session's.

**Tests.** In pg-ingest's `history_migrations`: `a_slow_prisma_migration_excludes_other_sessions`, and the expected failure `a_prisma_migration_includes_its_step_between_two_gaps`.
