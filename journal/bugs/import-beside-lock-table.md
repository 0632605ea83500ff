# An import failed beside `LOCK TABLE`, and for two connection parameters

**Found by** an independent model that tested the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| All 20 attempts failed while the source kept locking a table with a stored generated column | The session that reads its checksum cannot lock it behind a request that waits for the dump, and each attempt was the same | After the second failure, such a table is saved under a lock that precedes the snapshot |
| A source's service with `target_session_attrs=read-only` failed the import | `PGSERVICE` also applied to the tenant | The tenant's URL overrides it |
| `client_encoding=LATIN1` failed on a name outside ASCII | The URL overrides `PGCLIENTENCODING` | The import appends its own value |

**Failed attempt.** Selecting only tables with a waiting request. A small dump has already ended, and the application then holds its lock.

**Not changed.** A service's `require_auth` still applies to the tenant, because libpq 15 rejects a URL with that parameter.

**Cost.** A temporary file for a table that is locked repeatedly.

**Tests.** `import_values::copies_a_generated_column_whose_table_the_source_keeps_locking` and `import_faults::password_in_the_url_overrides_the_service_file`.
