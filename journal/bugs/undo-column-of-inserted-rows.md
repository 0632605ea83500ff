# `--column` left the rows that the period had inserted

**Found by.** An independent model that ran the guide's command for a slow bug.

**Symptom.** A job inserted 10 of 20 rows, and later blanked a column of all. The undo restored 10, with no conflict.

**Cause.** An insert and a later update have the net effect of an insert, and `--column` selects updates.

**Fix.** With `--column`, neither the steps nor a row's runs join an insert with an update. A step that has such a pair is read as
runs, which takes the inserted version from its page. Commits with DDL, moves or large objects divide it.

**Rejected.** Listing the rows as conflicts names them, but leaves them wrong. A step for each commit needs two snapshot computes each.

**Remaining.** A row that one commit inserted and updated has no earlier committed value. `--only update` keeps the net effect, as documented.

**Cost.** Such a step reads its tables' log a second time.

**Test.** `selection::a_column_returns_in_rows_that_the_commits_inserted`.
