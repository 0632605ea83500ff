# An undo counts one moved row as two conflicts

Seed 2180085 of the twin test with rewrites found this on PostgreSQL 18. A period moved a row to another partition and rewrote the table. A later commit
deleted the row and its parent. The undo reported two conflicts, one for each key of the row.

The halves of a move are not paired across a rewrite, so each is checked and counted alone. No data is affected, because `--skip-conflicts` is refused for such a period.

It is open. The fix is to pair those halves, which changes how rows are identified and was not attempted. The twin test's check of the count is unchanged.

Expected failure: `undo_schema::known_issues::a_row_that_moved_before_a_rewrite_is_one_conflict`.
