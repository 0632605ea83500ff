# An import failed, or omitted grants that were safe

**Found by** an independent model that tested the clients. The third row was found while fixing the others.

| How it showed | Cause | Fix |
|---|---|---|
| After one undo, an upgrade omitted the application's grants | The undo's table in `information_schema` counted as one that `owner` cannot write | Only the schemas that `pg_dump` copies count |
| A policy for `postgres` failed the import, a grant to it dropped the table's other grants, and a role with only a grant on the database was missing | `pg_shdepend` has no row for the bootstrap superuser or an object's owner, and a database's rows have `dbid` 0 | The privilege lists and policies are read too |
| One grant by a role other than the owner dropped all grants on the object | `SET SESSION AUTHORIZATION` needs a superuser | It is removed from the archive, so `owner` is the grantor |
| Another role's idle session in the empty database failed the final rename | `owner` ended only its own sessions | It grants itself `pg_signal_backend` in a savepoint that it rolls back, and repeats a rename that a new session has blocked |

**Cost.** The grantor of a privilege is not kept.

**Test.** `recovery/import_access.rs` and `versions/upgrade.rs`, which fail on 5a2e65e.
