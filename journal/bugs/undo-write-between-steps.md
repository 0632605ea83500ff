# An undo of three commits overwrote a write between them

Seed 1540192 of the twin-branch test found this.

## How it showed

Three commits, named with `--commit`, changed one row. Another commit, between the second and the third, wrote a column that the first had
changed. The undo reported no conflict and overwrote that value. It needed `--merge-columns`, or a second commit that dropped a column.

## Cause

Changes were joined from the last to the first. The second was merged across the write, and the result had its old version.
The first then seemed to continue directly in that result, and was joined without a comparison.

## Fix

Joins run in two passes. The first joins only changes with no write between them. The second compares each such net change with the
write that follows it. That costs one more statement per step and table, only with `--merge-columns` or a dropped column.

## Test

`undo_schema::restorations::a_write_between_named_commits_conflicts_with_each_earlier_change`.
