# A failed import's cleanup purged a commit, or did not run

**Found by** an independent model that tested the operator's tools.

**How it showed.** A table that a client created during an import was purged with the tenant. After SIGHUP, the tenant
remained and blocked a repetition. Twice, an early SIGINT left the staging database.

**Cause.** The [check for other clients' data](import-purges-other-tenant.md) covers the first case, but ignored roles,
and a client could commit between it and the purge. SIGHUP had no handler. By reading: `CREATE DATABASE` continues after
its psql is killed, so the cleanup found nothing to drop.

**Fix.** The cleanup ends the sessions of `app`, renames it and checks again, and reverses the rename if the tenant is used.
SIGHUP cancels the import unless it was ignored at the start, as under `nohup`, and is ignored during the cleanup. The import's
own sessions are ended before the staging database is dropped.

**Cost.** A failed import ends other clients' sessions in its new tenant. The database `postgres` and the API stay open, so
a role, database or branch that is created through them between the second check and the purge is still purged.

**Test.** `failed_import_keeps_a_commit_that_follows_its_first_check` and `hangup_deletes_the_new_tenant_unless_it_is_ignored`,
which fail on 5a2e65e.
