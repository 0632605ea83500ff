# A promotion repeated the values of a dropped or reset sequence

**Found by.** An independent model that tested the recovery tools. A model that reviewed the design found the timeout.

**Symptom.** After 1,000 values on the replaced branch, the promoted one issued 1, and `reset_sequences` was empty.

**Cause.** A dropped sequence was known only from `pg_class`. So it had no column, and its schema's OID was looked
up in the other branch, where it can belong to another schema.

**Fix.** The page nodes also replay the sequences' rows of `pg_depend`, `pg_attribute` and `pg_namespace`, and their
tables' rows of `pg_class`. A sequence matches by each combination of those names. That can skip too many values,
but not too few. The 20 s for `reset_sequences` now bound each step instead of the whole list; no test covers that.

Unlogged sequences are in `promotion-unknown-values.md`.

**Cost.** Four more requests to each shard, before and after the fence. A page node of the previous release lacks
them. A dropped sequence then matches its name in every schema, and no column.

**Test.** `sequences::dropped_sequence_is_matched_by_its_past_column_and_schema`.
