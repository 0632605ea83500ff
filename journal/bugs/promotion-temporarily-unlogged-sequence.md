# A promotion did not list a sequence that was unlogged for a time

**Found by** an independent model that tested the recovery tools.

**Symptom.** A table was made unlogged, filled, and then dropped or made logged again. Its values repeated, and `reset_sequences` was empty.

**Cause.** The persistence was read only at the branch point and at the head.

**Fix.** The page nodes also report each sequence with an unlogged version in `pg_class`. The list includes the copy's sequences that match one.
Their values remain [unknown](promotion-unknown-values.md).

**Cost.** The command replays `pg_class` a second time, and the whole history if a sequence was unlogged. Clients do not wait for that.
A page node of the previous release omits the new field.

**Test.** `sequences::promotion_lists_a_sequence_that_was_unlogged_temporarily`.
