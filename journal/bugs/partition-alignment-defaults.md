# A returning partition failed on an added column, or got its later default

**Found by** an independent model that tested the recovery tools.

| After the partition's drop or detachment | Symptom | Cause | Fix |
|---|---|---|---|
| `ADD ... DEFAULT 30`, then `DROP DEFAULT`, as Django runs them | An undo and `diff --sql` failed with `column does not exist` | One statement added the column and dropped its default, and PostgreSQL drops first | Two statements |
| `ADD`, then `SET DEFAULT 7` | An undo gave a detached table's rows 7, and the others had NULL | The first value was read only for recreated tables | It is read for each parent that gets a partition back |

**Cost.** The undo of a detachment is refused if no other partition shows that value, as that of a drop already was.

**Tests.** The scenarios `dropped-default`, `detached` and `detached-converted` in `undo_schema`'s `added_columns`, and
pg-diff's `writes_a_script_for_a_dropped_child_whose_parent_has_changed`.
