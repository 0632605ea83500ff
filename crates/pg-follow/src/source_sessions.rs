//! Ends the source's sessions after a change of its read-only default, since each keeps the default of its start.
//! No guard of a table covers a writable session's DDL and large objects.

use crate::{Import, connection::Connection, source::format_items};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};

/// The other clients of this database, except `pg_dump`, which only reads, and the consumers of slots. Another role's
/// `backend_start` and `backend_type` can be NULL. Assumes that only a superuser ends a superuser's session, and that any other
/// needs the privileges of its role or of `pg_signal_backend`.
const SESSIONS: &str = "WITH sessions AS MATERIALIZED (
  SELECT pid, usesysid, backend_start, rolsuper OR rolname ~ '^pg_' AS is_privileged, CASE WHEN rolsuper THEN current_setting('is_superuser')::bool
    ELSE pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE') END AS may_terminate
  FROM pg_stat_activity JOIN pg_roles ON oid = usesysid
  WHERE datname = current_database() AND coalesce(backend_type, 'client backend') = 'client backend'
    AND application_name NOT IN (current_setting('application_name'), 'pg_dump') AND pid NOT IN (SELECT pid FROM pg_stat_replication))";
/// A process ends within this time, unless it is stopped or waits for a disk.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the roles whose sessions can alter a table, and which [`terminate_sessions`] may not end. A superuser's sessions
/// are omitted, because a hosted server keeps some open.
pub fn list_unstoppable_roles(source: &Connection) -> Result<Vec<String>> {
    source.query_column(&format!(
        "{SESSIONS} SELECT DISTINCT usesysid::regrole::text FROM sessions WHERE NOT may_terminate AND NOT is_privileged
           AND EXISTS (SELECT FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND pg_has_role(usesysid, relowner, 'MEMBER'))
         ORDER BY 1"
    ))
}

/// Signals the sessions that this role may end and that meet the SQL `condition`. Returns an array literal of their PIDs.
pub fn signal_sessions(source: &Connection, condition: &str) -> Result<String> {
    source.query_text(&format!(
        "{SESSIONS} SELECT ARRAY(SELECT pid FROM sessions WHERE CASE WHEN may_terminate AND ({condition}) THEN pg_terminate_backend(pid) END)"
    ))
}

/// Returns once the sessions that this role may end have ended.
pub fn terminate_sessions(import: &Import, source: &Connection) -> Result<()> {
    let pids = signal_sessions(source, "true")?;
    let deadline = Instant::now() + TERMINATION_TIMEOUT;
    import.poll_until(|| {
        let remaining = source.query_column(&format!(
            "SELECT pid FROM pg_stat_activity WHERE pid = ANY ('{pids}')"
        ))?;
        ensure!(
            remaining.is_empty() || Instant::now() < deadline,
            "the source's processes {} have not ended within {TERMINATION_TIMEOUT:?}",
            format_items(&remaining)
        );
        Ok(remaining.is_empty().then_some(()))
    })
}
