# The undo of a migration left it recorded as applied

**Found by** an independent model that tested the earlier fixes of `history`.

**Symptom.** With `directus_migrations`, `strapi_migrations` or `payload_migrations`, the printed undo restored the
schema and kept the tool's row.

**Cause.** An earlier fix replaced a match on any name containing "migration" by a list of names, which lacked these.

**Fix.** The list has twelve more names, and most names that are specific to a tool also match after a prefix.

A custom name, which the previous release had recognized, was still lost. It now counts if it contains one of that release's name parts and
the table has only columns that migration tools use, one of them specific to such tools. A table with only `id`, `name`
and a time is ambiguous, and needs a tool's name.

**Rejected.** Matching every name that ends with `_migrations`: an undo would then delete an application's row from
`bird_migrations`, which is worse.

**Cost.** One scan of `pg_attribute` for a database with such a candidate.

**Tests.** `groups_a_migration_with_a_table_that_is_named_after_its_tool` and
`groups_a_migration_with_a_table_that_has_a_custom_name`.
