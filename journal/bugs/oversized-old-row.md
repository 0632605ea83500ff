# Updating a large row with `REPLICA IDENTITY FULL` restarted the compute

**Found by** an independent model that tested change streams.

**Symptom and cause.** With logical replication, an update or delete logs the whole old row with its TOAST values. For 280 MiB that record exceeds a frame, and the
log writer stopped the compute. Only [commit records](oversized-commit-record.md) were checked beforehand.

**Fix.** With `wal_level = logical`, each backend replaces `tuple_update` and `tuple_delete` in the heap's `TableAmRoutine`. The replacements add up the old
row's TOAST pointers, and fail the statement with `54000`. The structure is constant, so the shim makes its page writable for that moment. It does so only within
the `PT_GNU_RELRO` segment, and a build that has the structure elsewhere gets no check.

**Rejected.** A second `TableAmRoutine`, because index builds compare its address. A wrapper around the plan's input, which misses `ON CONFLICT` and rechecked rows.
Larger frames, which earlier log nodes refuse.

**Cost.** Such a table's update or delete fetches its old row once more. A row of 248 to 256 MiB is refused as well. Computes without logical replication are unchanged.

**Test.** `old_row_that_exceeds_a_record_fails_only_its_statement`. The reproduction failed on the release.
