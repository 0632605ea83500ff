# `--merge-columns` conflicted with the undo's own `--skip-conflicts`

**Found by.** An independent model that followed the advice of the first error.

**Symptom.** A job wrote a price twice, and another commit wrote the stock in between. Skipping reversed the second write. The merge then
reported a conflict, and the first wrong price stayed.

**Cause.** The two changes were joined before the ledger removed the reversed one, so the result expected the second price.

**Fix.** Before a join across another write, a reversed update gets its old values as its new ones. Both the join of steps and that of runs do so.

**Wrong guess.** At first every entry of the ledger was to count. But a merging undo lists only the first ID of a joined change as skipped, so the second
looks reversed. Only the entries of undos without a merge count.

**Cost.** One more statement for each table with several steps.

**Test.** `selection::a_merge_reverses_what_a_skipping_undo_has_left`.
