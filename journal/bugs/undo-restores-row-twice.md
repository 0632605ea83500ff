# An undo of overlapping commits restored a row that was deleted again

**Found by.** An independent model that repeated an undo without its column filter.

**Symptom.** An undo with `--ignore-column` restored a row, and a user deleted it. The same undo without the filter restored it again, with no
conflict. So did any undo whose commits merely overlapped, such as a longer period.

**Cause.** A ledger entry applies only to an undo with exactly its commits and filter. For any other, the row's key was the only evidence of a
restoration, and the second delete had removed that.

**Fix.** If the ledger has an overlapping undo that restored rows of the table, the log gives its commit, and a snapshot after it the keys of the rows that
it inserted or exchanged. A deleted row with such a key is a conflict. If the commit is not found or the key was converted since, every deleted row is one.

| Rejected | Why |
|---|---|
| Every deleted row is a conflict, as in a table without a key | After an undo of one row with `--where`, a longer period could restore no other row |
| Use the change IDs of the other entry | They depend on the steps, and so differ for other commits |
| Store the restored keys in the ledger | Its readers may not see those tables, and earlier entries would lack them |

**Cost.** One query of the ledger for each table with deletes. After an overlapping undo, one scan of the change index up to it and one snapshot. Not measured.

**Tests.** `selection::an_overlapping_undo_restores_no_row_twice`, and `repetition-without-the-filter` of `selection::a_column_filter_outlasts_later_definitions`.
