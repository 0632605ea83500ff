# A diff script recreated a column without its index

**Found by.** A model that tested `diff --sql`.

**Symptom.** If another index had taken the name of a dropped column's index, the script succeeded without that index.

**Cause.** An object counts as present if the new branch has its name. Only the indexes of missing tables were checked.

**Fix.** The check also covers each index that has a missing column in its key, expression or predicate.

**Cost.** Such a script is refused until the other relation is renamed.

**Test.** `exactness::does_not_recreate_a_column_without_its_index` in `pg-diff`.
