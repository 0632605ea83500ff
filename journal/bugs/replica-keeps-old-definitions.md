# A transaction on a replica kept old definitions and plans

**Found by** an independent model.

**Symptom.** After an acknowledged `CREATE OR REPLACE FUNCTION`, `BEGIN` and a call ran the old body. A prepared statement missed rows during `DROP INDEX CONCURRENTLY` and `REINDEX CONCURRENTLY`.

**Cause.** A transaction accepts invalidations at its start and with each new lock. `BEGIN` does not wait for replay, and a repeated statement takes no new lock. The writer's wait for a table's lockers does not include a replica's.

**Fix.** Redo counts its invalidations. After each wait, a transaction that is behind sets PostgreSQL's catch-up flag, which `secure_read` handles before the message is parsed. Accepting them inside `recv` was rejected, because an error would jump over the shim's connection. A wait at `BEGIN` would fix only the first statement. Replay can still pass the plan before the snapshot is taken, so each started plan also checks that its indexes are valid.

**Cost.** One cache lookup for each index scan. Not measured.

**Tests.** `each_statement_sees_acknowledged_definitions_and_obeys_the_current_staleness`, `a_prepared_statement_leaves_an_index_that_is_being_dropped`.
