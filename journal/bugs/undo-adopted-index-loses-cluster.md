# An undo of `USING INDEX` lost a later `CLUSTER ON`

**Found by** an independent model that tested [the undo of adopted indexes](undo-false-schema-conflicts.md).

**Symptom.** After `ADD CONSTRAINT ... USING INDEX` and a later `ALTER TABLE ... CLUSTER ON` that index, the undo succeeded, and the table had no clustered index.

**Cause.** The check for later changes ignores `indisclustered`, which is right for an index that the undo only drops. An adopted index is also created again, with the value from before the commits.

**Fix.** The check compares that field for an adopted index, so the later change is a conflict.

**Test.** `later-cluster` in `false_conflicts::an_adopted_index_or_constraint_returns`.
