# The printed undo of a migration deleted an application's row

**Found by** an independent model that tested the recovery tools.

**Symptom.** An insert into `immigration_documents (id, name, filename, created_at)` within a second of a `DROP COLUMN` was reversed with it.

**Cause.** A custom name only had to contain `migration`, and `filename` counted as specific to migration tools.

**Fix.** Only the names of known tools count again.

**Rejected.** Requiring a name that ends with the word, and stricter columns: `account_migrations (id, version)` can still be an application's.

**Cost.** With a custom name, the printed undo covers one commit and keeps the tool's row. [A later fix](history-incomplete-migrations.md) compares all columns.

**Test.** `history::a_table_that_resembles_that_of_a_tool_is_no_part_of_a_migration` in pg-ingest's `ingest`.
