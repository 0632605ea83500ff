# `--where` read values that the rows never had

**Found by.** An independent model that compared the selections of `undo` and `diff`.

| Symptom | Cause | Fix |
|---|---|---|
| With `--column` or `--ignore-column`, the condition saw the other columns' new values as their old ones | A column is left out by overwriting its old value | The old versions are tested before that, and the new ones after the joins |
| A column that was added since was NULL in updated and inserted rows | Only deleted rows get its first value | The condition cannot name it, and the error says why |

**Rejected.** Masking after the joins would change what an updated and then deleted row returns as. The added column's current value is not one
that the row had before or after the commits.

**Cost.** The staged rows are scanned twice.

**Test.** `selection::a_condition_reads_the_values_that_the_rows_had`.
