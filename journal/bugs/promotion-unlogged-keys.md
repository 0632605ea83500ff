# A promotion repeated the keys of an unlogged sequence that was set back

**Found by** an independent model that tested the recovery tools.

**Symptom.** The replaced branch filled an unlogged table and set its sequence back. The promoted branch issued the same keys, so the rows
could not be merged.

**Cause.** The merge used the sequence's page and its log, and [neither has those values](promotion-unknown-values.md).

**Fix.** The rows have them. For a sequence that is or was unlogged, the merge also reads the furthest key of each serial or identity column.
It reads only the first column of an index and those of unique ones, because clients wait for it. An independent model showed that the first version failed on a generated
column that names the sequence, and read no key of a range that starts above half its maximum.

**What stays open.** Values that no such column holds are recorded nowhere, so the sequence is still listed.

**Cost.** Two queries for each such sequence. A key that the application chose can cause a gap.

**Tests.** `sequences::promotion_skips_the_stored_keys_of_an_unlogged_sequence_that_was_set_back`, and an expected failure for the other values.
