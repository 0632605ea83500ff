# Pooled clients hung, or got corrupt replies

**Symptom.** Found by independent models. Pipelines that closed statements got malformed replies. A failed `COPY` kept its backend from the
pool. A client of a second database never got a backend. A cancel request for a waiting client was dropped, and its `DELETE` committed. With
PgBouncer 1.25, one wrong password disabled a pool.

**Cause.** PgBouncer inserts replies of its own into a pipeline, waits for a reply to a late `CopyDone`, has a queue for each database under
one limit, and cancels only clients that have a backend.

**Fix.** The host answers nothing for a backend, and releases one when the backend reports that it has read every request. A role has one
queue, in which a waiter can be bypassed only a bounded number of times, and can be cancelled. A pool starts only after a successful login.
Strict order was rejected: two busy databases would start a backend for every second transaction.

**Cost.** A session that changes its backend plans its statements again. `../pool-in-the-host.md` has the design and the figures.

**Tests.** `pooled_sessions::psycopg_gets_the_direct_results` and `asyncpg_gets_the_direct_results`,
`pooled_url::busy_pool_serves_another_database_and_cancels_a_waiting_request`, and the unit tests of `pooling::attachment` and
`pooling::scheduler`.
