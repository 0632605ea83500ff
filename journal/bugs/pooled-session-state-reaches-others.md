# One pooled client's session state reached another

**Symptom.** Found by independent models. `SET`, `SET ROLE`, temporary tables, `LISTEN`, advisory locks and `lastval` silently applied to
other clients of the role. PgBouncer was also built from its upstream archive, without security fixes.

**Cause.** Transaction pooling in PgBouncer neither resets nor restores a session. That was documented, and is no less wrong.

**Fix.** Settings move with the session, sequence values are cleared, and other state pins the backend. PgBouncer is no longer used.
Refusing such commands was rejected, because drivers send `SET` at each connection.

**Cost.** A session that changes its backend plans its statements again. `../pool-in-the-host.md` has the design and the figures.

**Tests.** `pooled_url::session_keeps_its_backend_only_while_it_has_state_that_cannot_move`, and the four tests of `pooled_sessions`.
