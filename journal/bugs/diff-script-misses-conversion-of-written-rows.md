# `diff --sql` missed a `USING` whose transaction also wrote the converted rows

**Found by** an independent model that tested [an earlier fix](diff-script-misreads-rewrites.md), which caused it.

**Symptom.** One transaction ran `ALTER total TYPE bigint USING total * 100` and `UPDATE t SET note = 'USD' WHERE total > 0` on a table with one zero. Deleted rows returned with 1 for 100, without a warning.

**Cause.** To accept a cast beside a write, the comparison omitted every row that the commit wrote, in whichever column. Only the zero remained, and it looked like a cast.

**Fix.** That omission is removed, so the script is refused. No narrower rule was tried.

**Cost.** A plain cast is refused again if its transaction also updated the column, or inserted a row and the column is a key. Those two test cases are now expected failures.

**Test.** `diff::a_deleted_row_follows_later_changes_of_a_table_that_is_also_updated` in `recovery`.
