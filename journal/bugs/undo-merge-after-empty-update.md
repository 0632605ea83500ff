# A merge after a partial undo left a row wrong, or restored it twice

**Found by.** An independent model that compared random sequences of undos with a replay of the other sessions' writes. 3 of 24 seeds failed.

| Symptom | Cause | Fix |
|---|---|---|
| After `--column a --skip-conflicts`, `--merge-columns` succeeded and left a wrong `a` | A merged change has the ID of its first part. That part changed only another column, so the first undo had dropped it, and the ledger counts every unlisted ID as reversed | The ledger lists an update without an effect if another change of its row follows |
| A skipping undo restored a row. The merge restored it again after a later delete, or kept it without a conflict although the commits had inserted it | The reversed delete was joined with the earlier change, under that change's ID | A reversed delete is not joined, so the earlier change stays a conflict |

**Rejected.** The later part's ID for the merged change: an ID also names the step, on which the next join depends. No join with an empty
update: the change before it could then no longer be merged.

**Remaining.** A merging undo lists only the first ID of a change that it leaves, so a later undo without `--merge-columns` takes
the other parts for reversed. Entries of release 0.2.0 lack the empty updates.

**Cost.** One more join of the staged changes, for a table with several steps or runs. Not measured.

**Test.** `selection::a_merge_reverses_what_a_skipping_undo_has_left`.
