# `diff --sql` failed after later schema changes

**Found by** a model that tested `diff --sql`.

| Symptom | Cause | Fix |
|---|---|---|
| A refusal if another relation had the name of a dropped index | Definitions are written by name | That relation has a temporary name while the index is created, and the index then gets a numbered name |
| An error if the parent of a dropped or detached child had a renamed column | The child was attached with the old name | The parent's column has its old name during the attachment, and the child follows its rename |
| The same for a new type | The child was created with the old type | It gets the parent's type before its rows, unless that would change a value |
| The same for a column that an inheritance parent had gained | Only partitions were aligned | Both are |

**Cost.** The script locks the other relation for its rename. A detached table with another type is refused with the column's name, because it may have newer values.
That is needless for a type that converts nothing: the expected failure `gives_a_detached_partition_a_type_of_its_parent_that_needs_no_conversion`.

**Tests.** In pg-diff's `exactness`: `writes_a_script_for_a_table_whose_index_name_is_taken`, `does_not_recreate_a_column_without_its_index`,
and the two whose names end with `whose_parent_has_changed`.
