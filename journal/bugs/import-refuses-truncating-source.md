# A source that often truncates a table could not be imported

**Found by** an independent model that compared the latest fixes with the previous release.

**Symptom.** With a `TRUNCATE` of a staging table every 0.1 s, five of five imports failed.

**Cause.** `pg_dump` takes its snapshot before its locks, and [an earlier fix](import-loses-rewritten-table.md) refused every rewrite in between.

**Fix.** The import starts another dump. After two failures, the session that exports the snapshot first locks the tables whose files
keep changing. It saves their rows, sequence values and checksums in files, and releases the locks by rolling back to a savepoint,
which keeps the snapshot. Tables with generated columns are now locked before their checksums are read: a `TRUNCATE` that waited for the
dump would empty them first.

**Rejected.** Only repeating the dump never succeeds if its start takes longer than the job's period. Holding the locks until `pg_dump` has its own
is a deadlock that the server cannot see, because `pg_dump` waits behind the queued `TRUNCATE`. Accepting tables that are empty now loses rows.

**Cost.** Disk space for those tables on the client. Without a spare connection the import still fails, because a
rewrite before the locks cannot be told from one after the dump.

**Tests.** `import_values::copies_tables_that_the_source_keeps_truncating`, `copies_a_table_that_is_replaced_between_the_snapshot_and_the_lock`.
