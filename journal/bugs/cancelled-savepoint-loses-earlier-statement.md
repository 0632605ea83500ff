# A cancelled `SAVEPOINT` lost the statement before it

**Found by** an independent model that tested the fix of [a cancelled `BEGIN`](cancelled-begin-commits-pipelined-statement.md).

**Symptom.** The log quorum stalled for 4 s, and a query timeout of pgJDBC 42.5.5 with `autosave=always` fired. `commit()` succeeded, but the
transaction's previous, successful `INSERT` was missing: in 6 of 6 runs on the direct and the pooled URL, and in none without the timeout.
With raw messages of either protocol, a `DELETE` behind a cancelled `SET ROLE` or `SET search_path` ran without that setting.

**Cause.** The shim delivered a deferred cancellation to the first command other than `BEGIN`. The driver pipelines a `SAVEPOINT` of one name before
each statement. When that failed, its `ROLLBACK TO` found the previous savepoint. A `statement_timeout` does not fail these commands in the stall.

**Fix.** All transaction control, `SET`, `RESET` and `DISCARD` leave the cancellation to the next statement. With only that change, the timeout had no
effect in 5 of 8 pooled runs, because the statement came in a later read. So in a transaction, the cancellation now also reaches
input that was in the socket when the wait ended, which the client sent before any reply. Then 14 of 14 runs failed the statement and kept the earlier row.

**Limits.** As in PostgreSQL, a cancellation can have no effect: outside a transaction if the next statement needs a further read, and if that
statement is longer than the read. A `SELECT set_config(...)` is cancelled like any query.

**Tests.** `cancel_request_in_a_short_stall_leaves_a_pipelined_statement_in_its_transaction` and `cancel_request_in_a_short_stall_reaches_its_statement`.
