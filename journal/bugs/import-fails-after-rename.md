# A migration failed an import that should have taken a new snapshot

**Found by** an independent model that tested the operator's tools.

| Committed while the dump waited for its locks | Cause | Fix |
|---|---|---|
| A table was renamed, or a column renamed, dropped or converted | Each failure of `pg_dump` except a deadlock ended the import | It causes another attempt if the target is unchanged and a table's definition has changed |
| A new table with a foreign key | The key's internal triggers counted as a change of the parent's access | Only those of a key with a cascading action count, because only that runs with the owner's rights |

**Test.** Cases of `import_values::copies_a_table_that_is_replaced_between_the_snapshot_and_the_lock`.
