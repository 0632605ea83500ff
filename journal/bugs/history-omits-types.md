# The history omitted a changed schema or type beside other DDL

**Found by.** An independent model that tested the earlier fixes of `history`.

**Symptom.** `ALTER SCHEMA ... RENAME` or a domain's change had no event if the transaction also changed a relation or a function,
or created a temporary table. A composite type never had one.

**Cause.** Each new or dropped table invalidates its row type, so invalidated types counted only in a commit without other rows.

**Fix.** A summary counts the invalidated types, and marks an invalidated schema. A query subtracts two types for each created,
dropped or renamed relation. If any remain, it reads the commit's rows of `pg_type`, `pg_namespace` and `pg_constraint`
through the change index. Ingest subtracts the types of temporary tables, so those still store no summary.

**Rejected.** Watching the files of the two catalogs during ingest: `VACUUM FULL` gives `pg_namespace` an unknown number, a delete does not
say which kind of type it removes, and a domain's new constraint changes neither.

**Cost.** One search of the change index for each described commit that rewrites a table or changes a type or a schema.
No encoding changed. Summaries from earlier releases are not recomputed.

**Test.** `history::lists_a_changed_schema_or_type_beside_other_changes` in pg-ingest's `ingest`.
