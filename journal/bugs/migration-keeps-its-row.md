# The undo of a slow migration kept the tool's row

**Found by** an independent model that tested the recovery tools.

**Symptom.** After a Prisma migration of over a second, the undo left its row as that of a failed migration. After a `CREATE INDEX CONCURRENTLY` that
waited for a reader, it dropped the index and kept the version row.

**Cause.** Bookkeeping was searched only within a second of an event's commit, and a pause ended a migration even within one statement.

**Fix.** An update of Prisma's table leads back to the preceding insert, and the steps that adjoin them are one migration. So are the commits of a concurrent index statement.

**Failed attempt.** Searching the insert only before a sequence's first step. The slow step's own log had joined the previous migration to that sequence.

**Open.** A squashed Django migration inserts several rows, and the undo deletes one. The log is the same if the others record later migrations without events,
which a deletion would [run twice](migration-takes-previous-row.md).

**Tests.** In pg-ingest's `history_migrations`: `a_slow_migration_includes_the_insert_that_started_it`, `a_migration_includes_all_commits_of_a_slow_concurrent_index_build`,
and the expected failure `a_squashed_migration_includes_all_of_its_rows`.
