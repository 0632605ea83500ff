# An import copied a sequence that `setval` had set behind its rows

**Found by** the model that fixed [the same effect of a restart](import-sequence-behind-rows.md), by reading.

**Symptom.** After the dump's snapshot, the source deleted its rows and ran `setval(..., 1, false)`. The copy had the rows, and `nextval` returned one of their keys.

**Cause.** `pg_dump` reads a sequence's current value, on 15 only after all rows. `setval` changes no catalog, so no check saw it.

**Fix.** The import reads all values before the snapshot and again once the dump has its locks. A sequence that went back in between causes another attempt.
Otherwise its copy gets at least the second value. Without a connection for the second read, a copy that is behind the first value fails the import.

**Rejected.** Advancing each sequence past its column's keys changes a source whose application chose some keys, and misses sequences without a column.

**Not detected.** A sequence that is set back between the two reads to a value that is not behind the first one, or that passes it again. Also any `setval` if the first
read fails, as before PostgreSQL 10 or after 200 ms behind a transaction that alters a sequence. Waiting there could deadlock with that transaction.

**Cost.** Two more short connections to the source for each attempt.

**Test.** The case `setval` of `import_values::copies_a_sequence_that_is_restarted_after_the_snapshot`.
