# After a cut-over, the source admitted a load with disabled triggers

**Found by** two independent models. `ALTER TABLE ... DISABLE TRIGGER USER` and an `INSERT` succeeded in the source, and the tenant lacked the rows.

**Cause.** The only guard was a user trigger.

**Fix.** Each table also gets a `CHECK ... NOT VALID` constraint, whose function is replaced together with the trigger's. The switch fails if a job has disabled a trigger meanwhile.
After it, the database is read-only by default, which covers the DDL of new sessions. That comes last because a session keeps the default, also if the writes resume.

| Rejected | Why |
|---|---|
| `default_transaction_read_only` alone | Open sessions ignore it, and some drivers begin with `READ WRITE` |
| `REVOKE` | A superuser ignores it, a deployment's `GRANT ALL` reverses it, and the SQLSTATE would change |
| A rule on `DELETE` | It breaks `MERGE` and `RETURNING` from its creation on, so it would need every table's exclusive lock inside the stop |
| An event trigger | It needs a superuser |

No constraint covers `DELETE` or `TRUNCATE`, so the cut-over also [ends the open sessions](cut-over-keeps-source-sessions.md).

**Cost.** Each table is locked exclusively for a moment, so a long reader delays the cut-over. Each written row calls a function between then and the stop.

**Test.** `import_cut_over::source_admits_no_load_and_issues_no_key_until_the_import_is_abandoned`.
