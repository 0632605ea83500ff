# The undo of a migration left it recorded as applied

**Found by** an independent model that tested the earlier fixes of `history`.

**Symptom.** With `directus_migrations`, `strapi_migrations` or `payload_migrations`, the printed undo restored the
schema and kept the tool's row.

**Cause.** An earlier fix replaced a match on any name containing "migration" by a list of names, which lacked these.

**Fix.** The list has twelve more names, and most names that are specific to a tool also match after a prefix.

A first attempt to recognize a [custom name](history-incomplete-migrations.md) [deleted an application's row](history-application-table-as-bookkeeping.md).

**Rejected.** Matching every name that ends with `_migrations`: an undo would then delete an application's row from
`bird_migrations`, which is worse.

**Test.** `groups_a_migration_with_a_table_that_is_named_after_its_tool`.
