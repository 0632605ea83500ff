# A masked preview showed real rows in a materialized view

**Found by** an independent model.

**Symptom.** The masking updated a table. `create-token --from` succeeded, and a materialized view of that table had its former rows on the preview.

**Cause.** Only the manual asked for a refresh.

**Fix.** The check runs each populated view's query on the snapshot, as its owner and with the database's `search_path` and time zone, and refuses if a stored row is not in the result, or if the query fails.

**Rejected.** An unrequested `REFRESH` locks and changes the source, and is impossible with `--after`. Comparing the `xmin` of the view's rows with those of its tables misses a masking that only deletes.

**Cost.** Each view's query runs once. A view whose result varies must be emptied with `WITH NO DATA`, and a branch that is still being written to may never pass.

**Test.** `token_is_refused_until_samples_large_objects_and_views_are_masked`.
