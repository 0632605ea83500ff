# The printed undo of a migration reversed an application's earlier commit

**Found by** an independent model that tested the recovery tools.

**Symptom.** A checkout that deleted 12 rows was reversed with a `CREATE TABLE` that ran 20 s later, and `restore_at` was 20 s early.

**Cause.** A step could follow the previous event by a second per MiB of all log in between, whoever wrote it and whenever the step began.
For the same reason, an application's event during a slow step joined the migration.

**Fix.** The record index locates the step's first record. Only the log from there counts, and the commits around it bound its time.
A row change with a higher transaction ID than a slow step that commits later is another session's.

**What the log cannot decide.** Only commit records have a time. On an idle branch, "a delete, 20 s of nothing, a fast update" and
"a delete, an update of 20 s" are the same log. The earlier events then count only if one changes the schema or the same table.

**Cost.** On an idle branch, a migration that starts with row changes and continues with a slow step on another table is now split.
A schema change by hand shortly before such a step still joins it.

**Rejected.** Ending a migration wherever the first record is late: a backfill that computes a join first, `VALIDATE CONSTRAINT` and a concurrent
index build get their transaction ID late. They continue a schema change of their table. Excluding all overlapping transactions:
Sequelize runs a migration's statements on a pool.

**Tests.** In pg-ingest's `history_migrations`: `other_traffic_does_not_join_an_earlier_event_to_a_migration`,
`a_slow_step_joins_schema_changes_but_not_rows_of_other_tables`, `a_delete_during_a_slow_step_is_no_part_of_its_migration`,
`a_backfill_of_an_altered_table_may_write_late`, and the expected failure `a_migration_starts_with_its_row_changes_before_a_slow_step`.
