# A cancelled `BEGIN` let the next statement commit

**Found by** an independent model that ran pgJDBC 42.7.13 with `setQueryTimeout`.

**Symptom.** An `UPDATE` failed with `57014`, `rollback()` succeeded, and the update was committed. That took a log quorum that stalled for 3 s,
or on the pooled URL a wait for a backend, as in a busy pool or a wake. pgJDBC 42.5.5 showed no fault in a busy pool.

**Cause.** The driver sends `BEGIN` as a query of its own, and the first statement behind it without waiting. On a stock server a cancel request
almost never finds the `BEGIN`. Two waits precede it here, and both gave the cancellation to the first request: the shim's hold of input, and the
pool's queue. The statement then ran outside a transaction, while the driver reported the error of the `BEGIN` as its own.

**Fix.** The shim runs a `BEGIN`, and delivers the cancellation to the next statement of the same input. New input clears it, so it reaches no later request.
The pool does not parse SQL, so it ends the connection if any request follows the cancelled one.

| Rejected | Why |
|---|---|
| Raising the error directly after `BEGIN` has run | PostgreSQL then leaves the block, and is idle as before |
| Failing each request that the pool has received | The rest of a pipeline can still be in transit, and would commit |

**Cost.** A pooled client that cancels a waiting pipeline must reconnect, and another cancellation in the queue takes 10 ms longer.
A deferred cancellation had no effect if the first message behind the `BEGIN` needed a further read, until [a later fix](cancelled-savepoint-loses-earlier-statement.md).

**Tests.** `cancel_request_in_a_short_stall_leaves_a_pipelined_statement_in_its_transaction` and `cancellation_ends_the_session_only_if_a_request_is_pipelined`.
