# An import let roles read rows that the source hid

**Found by** an independent model that tested the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A restrictive policy for `pg_read_all_data` or `pg_database_owner` no longer applied: 10 rows in place of 1 | Memberships in predefined roles were dropped, and `owner` owns the database | Those memberships are copied. Afterwards each restrictive policy's subjects are compared with the source's, and a missing role is added to the policy |
| Those memberships and `ADMIN OPTION` were missing, with no note | The same, and the option was not read | The tenant's memberships are compared with the source's, and the difference is listed |
| A `REVOKE` on `pg_proc` or `pg_stat_statements` had no effect | For a role that does not own the object, the statement only warns | `PUBLIC`'s privileges on rows of catalogs and extensions are read on both servers, and a gain refuses the import before any row is copied. Other such warnings are listed |
| A view under forced row security showed 10 rows in place of 1 | The proof ignored the roles that `owner` is a member of | It includes those of the source and of the existing tenant |
| A `SECURITY DEFINER` function read another role's large object | The proof considered only tables and functions | It includes large objects and sequences |

**Rejected.** Failing on every warning would refuse a source that has revoked pgcrypto's functions, which return no stored
rows, and would miss `information_schema`, whose privileges `pg_dump` does not write. Copying every membership would give
the members of `pg_read_all_data` the views whose grants are omitted, so that membership is omitted with them.

**Cost.** Two refusals: a source with such a `REVOKE`, and an unproven table or view if a role of the tenant already has
`pg_read_all_data` or `pg_write_all_data`. Only a superuser could repeat the `REVOKE`, and the import has none.

**Test.** The three of `recovery/import_access.rs`, which fail on 5a2e65e.

**Two regressions**, found by an independent model that tested the import's fixes. The first refusal left no way to import a
source with PostGIS after `REVOKE ALL ON ALL TABLES IN SCHEMA public FROM PUBLIC`; `--skip-unsupported` now accepts and lists
these privileges (`refuses_a_revocation_that_a_tenant_cannot_repeat`). And the separate dump of extensions' tables failed under
`CONNECTION LIMIT 1`; their rows then come from the main dump (`imports_a_configuration_table_with_one_connection`).
