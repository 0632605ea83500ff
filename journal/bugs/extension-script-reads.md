# An extension's script could lend a superuser's reads

**Found by.** A model that read the guard and [extensions.md](../extensions.md).

**Symptom.** A view that captures a name in a careless script can call `current_setting`, `pg_stat_get_activity` or
`pg_config`, or read past row security. No script of PostgreSQL, pgvector or PostGIS is known to be that careless.

**Cause.** The guard refused only volatile functions and tables without `SELECT`, and did not apply to trusted
extensions.

**Fix.** It applies to every script that a tenant's role starts. It refuses functions that the role may not
execute, the statistics functions, tables with row security, and reads of settings unless the role can read all of
them anyway.

**Rejected, and wrong guesses.** Refusing `current_setting` and `set_config` outright: the scripts of cube and seg
fix their `search_path` with them, and PostGIS's update reads the server's version. A trusted script that contains
that call keeps both.

**Cost.** An operator's event trigger that calls a tenant's function or a volatile one now also stops trusted
extensions. Only a role that can read all settings can update PostGIS.

**Tests.** `captured_name_in_a_script_gains_no_privilege`, whose control is now a superuser instead of a trusted
extension, and `guard_admits_every_trusted_extension`.
