# Extensions without a superuser

**Problem.** pgvector, PostGIS and pg_stat_statements are not marked as trusted, so a tenant could not create
them, and an import omitted every table that used their types.

## Who runs the script

| Option | Result |
|---|---|
| Edit the control files | Not tried: the installation is the operator's, and a package update reverts it |
| Become a superuser around the statement | Not built: it needs its own rules for ownership, `CASCADE`, `UPDATE` and `DROP` |
| Interpose `fopen`, and append `trusted = true` | Chosen. PostgreSQL's rules apply, and a build that bypasses `fopen` only refuses the extension |

## What the script may call

The script has the tenant's schema in its `search_path`. Refusing tenant functions in the object access hook is not
enough: an inlined SQL function and a trigger never reach that hook, and a domain named like a function captures
`name('literal')` and runs a built-in in its `CHECK`. So the guard also checks each function lookup, and refuses
volatile functions that the statement has not created. That needs no list of dangerous functions. The test has
eight captures. Each reaches `pg_read_file` under a stock trusted extension, and none under the guard. PostGIS 3.6.3's
install and update scripts pass.

That left reads. `table_to_xml('pg_authid', ...)` is stable, and a failed cast of its result sends the password
verifiers to the client. A plain view of `pg_authid` does not, because PostgreSQL checks the view's owner. The guard
now checks each plan's relations against the creating role.

Not closed, and not tested: stable functions that check for a superuser themselves (`current_setting`,
`pg_stat_get_activity`), and row security on a table that the creating role may select from. Scripts of stock trusted
extensions run without the guard, as in PostgreSQL. [bugs/extension-script-reads.md](bugs/extension-script-reads.md) closes these.

**A mistake.** The guard first chained its hooks once per session. A confined transaction restores the hooks that
it found, which removed the guard for the rest of the session. It is now called from the permanent access hook,
and reinstalls its lookup hook for each script.

## pg_stat_statements

It must be preloaded, and then computes an identifier for every query of every tenant. A catalog lookup at login
would add page reads to a cold start. So `compute_query_id` is off, and creating the extension turns it on for the
database. Sessions that are already open stay untracked. The cost of the two idle libraries was not measured.

## Found by the tests

- Undo compared an index's access method by OID, so it refused to recreate an HNSW index with its extension.
- Undo tried to recreate the constraints of `spatial_ref_sys`, which the extension's script creates.
- The data directory had no `pg_stat_tmp`, so no query had a text.
