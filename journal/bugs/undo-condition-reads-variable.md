# `--where` and `--set` read a variable or a row in place of a missing column

**Found by.** An independent model whose table had got a column `found`.

**Symptom.** `--where "NOT found"` selected every row. A new column with its table's name read as the whole row, and `--set` had the first mistake too.

**Cause.** Both run in a PL/pgSQL function, whose row lacks the columns that were added since. A name that is no column is then tried as a table's alias and as a variable.

**Fix.** An enclosing query has each such name twice, so a reference that reaches it is an error, reported as a missing column. The blocks of a script prefer a column to a variable too.

**Rejected.** A function in SQL has no variable, but keeps the alias, and lacks the conversion of the result that `--set` relies on. Further columns in the row itself would change `to_jsonb(t)`.

**Tests.** `selection::a_condition_reads_the_values_that_the_rows_had`. `expressions::a_column_may_have_a_name_of_the_generated_sql` has 29 such names. Without the fix, only its script for dropped columns fails.
