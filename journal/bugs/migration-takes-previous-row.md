# The undo of a failed migration deleted the previous migration's row

**Found by** an independent model that tested the recovery tools.

**Symptom.** With Sequelize, the next deployment ran the previous migration again, and multiplied prices twice.

**Cause.** Work that no bookkeeping followed took the row before it, if it was the nearer commit. Work also took all overwrites after it, even those of later migrations without events.

**Fix.** The comparison of times is removed. A row precedes its work only in Prisma's table, in Bun's if a row precedes all work, as a truncation, or if an update follows the work.
Only a migration with such a row has several later ones.

**Changed test.** `an_event_names_the_undo_and_the_instant_for_its_whole_group` had exactly this sequence in `schema_migrations`. It now uses Prisma's table, with the same assertions.

**Tests.** `a_migration_does_not_include_the_row_of_another` and `a_tool_may_insert_its_row_before_or_after_the_work` in pg-ingest's `history_migrations`.
