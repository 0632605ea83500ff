# A statement on a replica failed with `XX000` after a concurrent index drop

**Found by** an independent model that listed the errors which can fail `fault-test --replica-reads`. It has not shown in a run of that test.

**Symptom.** `could not open relation with OID N`, with SQLSTATE `XX000`, during `DROP INDEX CONCURRENTLY` or `REINDEX CONCURRENTLY` on the writer. A client retries only `40001`.

**Cause.** The planner lists a table's indexes, and then locks each. The writer drops an index after a wait for its own users of the table, and logs a lock only on the index. So redo can drop it between those two steps. A wait for a page or for another index's lock widens that gap.

**Fix.** The error becomes `40001` if redo has sent invalidations since the statement's input. Without that condition, a client would retry a wrong OID forever.

| Rejected | Why |
|---|---|
| Redo locks the table | The record does not name it, and every transaction that has read the table would be cancelled |
| Plan again after the error | Each plan would need a subtransaction, and a cached plan opens its indexes in the executor |

**Cost.** A wrong OID in a function's argument also gives `40001` if a catalog changes during its statement. The detail has the original message.

**Test.** `an_index_that_is_dropped_during_planning_is_a_conflict`.
