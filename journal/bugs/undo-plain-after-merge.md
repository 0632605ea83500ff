# An undo misread the ledger of one with another `--merge-columns`

**Found by.** An independent model. The second case was found by reading, and then shown by a test.

**Cause.** A merge joins a row's changes across other commits' writes. The result has the ID of the first part and the kind of all parts together, and an
entry lists only the IDs that are not reversed.

| Symptom | Fix |
|---|---|
| A merging undo left a row out. Without the option, that row's later change counted as reversed | Refused if, by that entry, only one of two changes of a row counts as reversed, or an update without an effect that precedes another is listed. The error names the option |
| `--only delete` skipped a delete. A merging undo joined it with an earlier update, whose ID was not listed, and counted both as reversed | The entry lists such updates too |

**Rejected.** Listing every part of a joined change would let the undo proceed, but the entries of released versions lack those IDs, so the refusal is needed anyway.

**Cost.** One query for each table with several steps. An entry from before release c1fd502 may not tell whether it merged, so it can cause the refusal too.

**Tests.** The last five cases of `selection::a_merge_reverses_what_a_skipping_undo_has_left`.
