# Pooled clients ran other clients' prepared statements

**Symptom.** Found by independent models. After a migration, new connections stored rounded numbers and dates without their time, or failed
with `0A000`. A client in Tokyo got the rows for UTC. With Go's lib/pq or pg8000, a `SELECT` ran another client's `DELETE`.

**Cause.** PgBouncer shares named statements by their text, with the first client's parameter types and constants. It does not track the
unnamed statement, which outlasts a `Sync`.

**Fix.** No statement or plan is shared. Each session's statements, the unnamed one included, move with their own types. Retiring backends
after DDL was rejected: it is late for the next statement, and cures neither of the other two.

**Cost.** A session that changes its backend plans its statements again. `../pool-in-the-host.md` has the design and the figures.

**Tests.** The four tests of `pooled_sessions`, and
`pooled_url::sessions_keep_their_settings_and_statements_in_one_backend_and_through_a_restart`.
