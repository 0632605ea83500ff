# Undo: past states, privileges and DDL

Figures are from debug builds on a 32-core machine whose load average was 30 to 95.

## Reading the past

Undo needs the database before and after the commits. The plan was two temporary branches.

| Option | Outcome |
|---|---|
| Published branches with an expiry | Not built. Each costs an archive wait and a compare-and-swap, and stays in the catalog for a retention window after its deletion |
| Unpublished branches, as in a restore's early start | Not built. A killed controller leaves their logs and objects |
| Computes without a log, bound to their streams | Chosen |

A snapshot compute took 77 ms to start in one run. In five alternating runs on a table of 1,000 rows, a
restore and its first query took 146-186 ms. A preview of an empty period, which starts one snapshot
compute and creates the role and the ledger, took 173-215 ms. An applied undo of one row, with two
snapshot computes, took 239-292 ms.

The first version stopped serving pages when it killed the postmaster, and surviving backends logged
errors. The storage now lives until the last process exits.

## The service role

A function in a `CHECK` constraint runs in the undo's session. Not being a superuser is not enough: the
function could grant one tenant role to another, or create a `SECURITY DEFINER` function that keeps
`BYPASSRLS`. A list of forbidden commands would miss `EXPLAIN ANALYZE CREATE MATERIALIZED VIEW`, so the
shim has a list of five allowed ones.

An ordinary name could already belong to a tenant's role, with functions that it owns. The reserved
prefix `pg_` excludes that, and makes PostgreSQL refuse `ALTER ROLE`.

Wrong guesses:

- `pg_read_all_data` seemed harmless, because the owner can grant it to itself. But it let any role's
  constraint copy `pg_authid` into a table. Only snapshot computes grant it now.
- The superuser's set-up session overrode a few database settings by name. `idle_session_timeout = 1`
  ended it in one of three test runs. The service role overrides every setting.

## Definitions

pg_dump was the planned source. It cannot see an open transaction, so it cannot verify a result before
the commit; it has no entry for one column; and the controller has no PostgreSQL installation. A catalog
query was needed for verification anyway, so the statements come from the catalogs too, and pg_dump is
the tests' oracle.

The comparison takes whole catalog rows and removes known physical fields, so an unknown field causes a
refusal instead of a wrong definition. That showed at once: PostgreSQL 15.20 keeps a version in each
column's `attoptions`, and every recreated table was refused until the comparison omitted it.

Later renames could be handled by rewriting the definitions' text. Giving the objects their old names
for the duration of the transaction needs no parser, and also handles exchanged names. It costs an
exclusive lock on those objects.

Converting every catalog row to JSON took 977 ms with 2,000 tables. Most rows are now compared by `xmin`
first. Before that change, undoing one `DROP TABLE` in that database took 2.5 s, and the drop of a schema
with 200 empty tables 6.8-8.0 s.

Faults that independent tests found:

- A script runs as `owner`, whose default privileges added grants to a recreated table. The verification
  runs as the service role and could not see that. Every recreated object's grants are now set explicitly.
- The first closed list lacked extensions and materialized views, so `DROP SCHEMA public CASCADE` was
  refused for most real schemas. `REINDEX CONCURRENTLY` in the period made a plain `DELETE` irreversible.
- Any insert after `ADD COLUMN ... DEFAULT false` was a conflict. Values equal to a constant default no
  longer count.
