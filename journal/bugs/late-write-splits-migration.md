# A backfill that read for long before its first write split its migration

**Found by** an independent model that tested the changes to undo.

**Symptom.** With four inserts per second by another session, the printed undo left a dropped column of another table, or golang-migrate's dirty row.

**Cause.** After the [fix for earlier events](migration-includes-earlier-event.md), a late step continued only a schema change of its own table, and nothing if it changed the schema itself.

**Fix.** It also continues a column change of any table, if the log since its first record accounts for the time. The only step between golang-migrate's truncations may change the schema.

**Cost.** An unrelated column change joins a later backfill if it precedes its commit by less than a second per MiB of that log.

**Rejected.** Continuing every schema change or event of the table: applications truncate, refresh views and delete rows, and the undo would reverse that.

**Open.** A delete before a late backfill, and the steps before a slow insert, stay omitted. The log is the same if they are other sessions'.

**Tests.** In pg-ingest's `history_migrations`: `a_backfill_may_write_late_after_a_column_change_of_another_table`, `a_schema_change_between_two_truncations_may_write_late`,
and the expected failures `a_migration_starts_with_its_delete_before_a_late_backfill` and `a_migration_continues_after_a_slow_insert`.
