# PHP's commit on the pooled URL stored nothing

**Symptom.** Found by independent models. `commit()` returned true, and the row was missing. A failed `Parse` also made the next one of that
name end the session.

**Cause.** With a libpq before 17, PDO ends a statement with SQL's `DEALLOCATE`, and ignores the result. PgBouncer had renamed the
statement, so the transaction aborted, and `COMMIT` answered `ROLLBACK`. It also kept the name of a statement that PostgreSQL had refused.

**Fix.** A session's statements have their own names in the backend, which itself reports which exist. Rewriting `DEALLOCATE` in the relay
was rejected: it needs an SQL parser, and misses `EXECUTE` and functions.

**Cost.** A session that changes its backend plans its statements again. `../pool-in-the-host.md` has the design and the figures.

**Tests.** `pooled_sessions::pdo_gets_the_direct_results`, and `node_postgres_gets_the_direct_results` for the failed `Parse`.
