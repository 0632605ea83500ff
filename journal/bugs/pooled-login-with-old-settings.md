# Pooled logins got a pool's first settings

**Symptom.** Found by independent models. After `ALTER DATABASE ... SET TimeZone`, new connections stored times nine hours off. After an
import's cut-over or `branch unprotect`, they stayed read-only or were reported so. asyncpg's `RESET ALL` discarded the startup message's
time zone.

**Cause.** PgBouncer caches its first backend's parameters, keeps backends that started with old stored settings, and applies startup
parameters with `SET`.

**Fix.** Each login applies its startup parameters and the current stored settings in a backend, with PostgreSQL's sources. The session
keeps them, as a direct one does. The exception is a database's read-only mode: a cut-over ends the backends that have it, which would not
end a pooled session. Ending the pool at each change was rejected, because it disconnects clients that a direct URL keeps.

**Cost.** A session that changes its backend plans its statements again. `../pool-in-the-host.md` has the design and the figures.

**Tests.** The four tests of `pooled_sessions`, and
`pooled_url::login_has_its_own_privileges_and_stays_read_only_no_longer_than_its_database`.
