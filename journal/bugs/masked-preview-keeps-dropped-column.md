# A masked preview showed a dropped column's long values

**Found by** an independent model.

**Symptom.** The masking dropped a column. The preview's owner granted itself `pg_read_all_data`, and read the values from the table's TOAST relation.

**Cause.** `DROP COLUMN` changes only the catalog, and `pg_read_all_data` covers TOAST relations.

**Fix.** The shim refuses `chunk_data` of every TOAST relation to tenant roles, as it did for two catalogs. That covers existing previews. Requiring a rewrite of each table with a dropped column would have refused nearly every schema with migrations.

**Cost.** No tenant role reads TOAST chunks directly, on any branch. Each relation of a statement costs one more lookup in the catalog cache.

**Test.** `preview_shows_no_value_from_before_the_masking`.
