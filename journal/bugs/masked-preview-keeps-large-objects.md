# A masked preview showed large objects whose rows were masked

**Found by** an independent model.

**Symptom.** After `SET body = NULL`, the preview's owner listed `pg_largeobject_metadata` and read the documents. With `--after`, `pg_stats` also kept samples of an emptied `pg_largeobject`.

**Cause.** PostgreSQL does not delete a large object with its reference. The check of statistics skipped all system catalogs.

**Fix.** The token is refused while a large object has no reference of type `oid`, and the check of statistics includes that catalog. Deleting such objects would lose those whose OIDs an application stores as text.

**Cost.** Such an application must copy the OIDs into an `oid` column of the masked branch.

**Test.** `token_is_refused_until_samples_large_objects_and_views_are_masked`.
