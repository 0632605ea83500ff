# `diff --sql` replaced a NULL that a conditional check allows

**Found by** an independent model that tested [an earlier fix](diff-script-misreads-rewrites.md), which caused it.

**Symptom.** After `ADD discount`, `SET DEFAULT 10` and `CHECK (total < 5 OR discount IS NOT NULL)`, all rows with NULL were deleted. They returned with 10, without a warning.

**Cause.** If a check contained `IS NOT NULL` for the column and no remaining row had NULL, the script used the default. It never evaluated the check for the restored row.

**Fix.** That heuristic is removed. Evaluating the check for each row was not tried.

**Cost.** A row whose NULL such a check does forbid is again skipped with a warning. Its test is now an expected failure.

**Test.** `keeps_the_null_of_a_deleted_row_that_a_check_allows` in pg-diff's `altered_columns`.
