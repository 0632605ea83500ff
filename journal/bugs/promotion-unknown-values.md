# A promotion silently repeated values that no record has

**Found by.** An independent model that tested the recovery tools.

| Symptom | Cause | Change |
|---|---|---|
| An unlogged sequence that was set back and used again repeated values, and `reset_sequences` was empty | Only `log_cnt` showed a `setval`, and the next `nextval` overwrites it. Sequences that were created or made unlogged after the branch point were never examined | Every shared unlogged sequence is listed |
| After a lost log, the promoted branch reissued the values past the archive's end, with success | The archive's end was taken for the log's | The promotion is refused before the exchange if the copy has a sequence |

**Why the values are not skipped.** `nextval` 100 times, `setval` to 1 and `nextval` leave the same page and the same
log as `nextval` twice. Three ways to record the `setval` were examined, and none was built:

- `fmgr_hook` is not called for built-in functions.
- `object_access_hook` runs once when an expression is prepared, without arguments, so it misses the values that the same statement draws.
- Replacing the entry of `fmgr_builtins` writes to PostgreSQL's read-only data, and JIT-compiled calls bypass it.

Refusing instead would leave every tenant with an unlogged serial column only `--skip-sequences`, which repeats more.

For a lost log, a page node or the last member may have more than the archive, but no copy is known to be complete.
A list after the exchange would come too late, because clients are admitted by then.

**Cost.** An unlogged sequence is listed even if it was never set back. The list reads the catalog of each database on the
replaced branch. The recovery from a lost log has one more step.

**Tests.** `sequences::promotion_lists_each_shared_unlogged_sequence_that_was_set_back` and
`lost_log::promotion_does_not_guess_the_sequence_values_of_a_lost_log`.
