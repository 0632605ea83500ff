# An import silently changed or omitted values

**Found by** independent models that tested the clients and external programs.

| How it showed | Cause | Fix |
|---|---|---|
| A full-text query had 0 matches in place of 100 | Settings with PostgreSQL's built-in value were skipped, but a compute's default is `english` | All nine are copied. That now precedes the rows, because a generated column's function can read them |
| `name` values of a `LATIN1` source lost their last characters | They exceeded 63 bytes in UTF-8, and the type truncates its input | Such a source is refused. The scan includes the catalogs, and names inside domains, arrays, composites and ranges |
| A standby's unlogged table arrived with 0 of 1,000 rows | `pg_dump` skips its rows without a message | Such a source is refused |
| A generated column with a custom SRID failed the copy | `spatial_ref_sys` was loaded after the table | Extensions' configuration tables are dumped separately from the same exported snapshot, and loaded first. An archive in a pipe cannot be reordered |

**Cost.** A source that is not UTF-8 has its `name` columns scanned. One with configuration tables needs a second
connection, and their rows are read twice and stored in a temporary file.

**Test.** `recovery/import_values.rs` and `versions/upgrade.rs`, which fail on 5a2e65e.
