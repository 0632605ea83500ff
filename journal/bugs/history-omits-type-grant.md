# The history omitted a composite type's new privileges

**Found by** an independent model that tested the recovery tools.

**Symptom.** `REVOKE USAGE ON TYPE` had no event if its transaction also created a temporary table.

**Cause.** Every change of a row type counted as implied by its relation.

**Fix.** An update that keeps the type's name, schema and owner is listed.

**Test.** `history::lists_a_changed_schema_or_type_beside_other_changes` in pg-ingest's `ingest`.

## Beside a rename

An independent model that tested this fix saw only the rename for a `REVOKE USAGE ON TYPE t` with a rename of `t`. Both invalidate
the same type, so the rename explained every invalidation, and `pg_type` was not read. Now only a created or dropped relation explains one.
That costs a search of the change index for each rename. `lists_a_changed_schema_or_type_beside_other_changes` has the case.
