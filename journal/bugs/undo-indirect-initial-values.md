# An undo misread how an added column got its first value

An independent model that tested the fixes in `undo-initial-values.md` found these.

| How it showed | Cause | Fix |
|---|---|---|
| A savepoint added a column with a default, and the commit rewrote the table. A restored row got NULL | The catalog row's updates were read as if in log order, but are grouped by subtransaction | Follow them by position |
| The same for a default whose function has a volatile default argument | It counted as a later default, and no row was read | The unwritten copies decide. Without one, the row still gets NULL |
| Under `CHECK (NOT (a IS NOT NULL AND ...))`, the row got a later default | A substring counted as `NOT NULL` | Only a top-level conjunct counts |
| An emptied inheritance child got 30 after `USING fee * 100` | Only partitions read another table | Read the direct parent, which makes it a conflict |

## Cost

A rewrite whose commit added a column, filled it and set its default is read in full. A null test in a nested `AND` now gives a conflict.

## Tests

`undo_schema::added_columns::a_restored_row_gets_the_initial_value_under_indirect_definitions`.

The same model found that a renamed parent gets other rows' children, and false conflicts after casts. No fix was attempted.
`undo_schema::known_issues` and `undo_schema::reassigned_keys` have expected failures for them.
