# An undo of DDL overwrote later names and objects

The generated migrations of the twin test found the first three. We found the last by reading the same code.

| How it showed | Cause | Fix |
|---|---|---|
| The undo of `SET SCHEMA` also reversed a later `RENAME`, and the converse | The name and the schema were one value | Only the part that the step changed is reversed |
| A recreated table was left as `bunting_undo_N_0` | It made way for a table that had taken its name, in the last renaming | A conflict |
| A restored foreign key referred to another table with its parent's name | A statement names what it needs, and a dropped object cannot get its name back | A conflict, for tables and columns that no undo recreated |
| A restored default or comment replaced a later one | `SET DEFAULT` and `COMMENT` never fail | A conflict |

## Cost

Those conflicts. Types, routines, sequences and views are still found by name if the original is gone: they hold no rows, and
creating one again is the only way to resolve that conflict.

## Tests

`undo_schema::identities::a_restored_definition_keeps_later_names_and_objects`.
