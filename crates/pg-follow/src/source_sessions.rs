//! Makes the source read-only by default, and ends its sessions, since each keeps the default of its start.
//! No guard of a table covers a writable session's DDL and large objects.

use crate::{
    Import, connection::Connection, progress::format_database_change, source::format_items,
    superuser_guard::IS_SUPERUSER, write_guard::LOCK_TIMEOUT,
};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};
use types::names::{ADMIN_ROLE, SERVICE_ROLE};

/// The other clients of this database, except `pg_dump`, which only reads, and the consumers of slots. Another role's
/// `backend_start` and `backend_type` can be NULL. Assumes that only a superuser ends a superuser's session, and that any other
/// needs the privileges of its role or of `pg_signal_backend`.
const SESSIONS: &str = "WITH sessions AS MATERIALIZED (
  SELECT pid, usesysid, backend_start, rolname, CASE WHEN rolsuper THEN current_setting('is_superuser')::bool
    ELSE pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE') END AS may_terminate
  FROM pg_stat_activity JOIN pg_roles ON oid = usesysid
  WHERE datname = current_database() AND coalesce(backend_type, 'client backend') = 'client backend'
    AND application_name NOT IN (current_setting('application_name'), 'pg_dump') AND pid NOT IN (SELECT pid FROM pg_stat_replication))";
/// Has one row. `is_read_only` is NULL if the database has no such setting.
const DATABASE: &str = "(SELECT pg_has_role(datdba, 'USAGE') AS is_owner, (
    SELECT split_part(entry, '=', 2)::bool FROM pg_db_role_setting, unnest(setconfig) entry
    WHERE (setdatabase, setrole) = (d.oid, 0) AND entry ^@ 'default_transaction_read_only=') AS is_read_only
  FROM pg_database d WHERE datname = current_database()) database";
pub const DATABASE_ID: &str = "(SELECT oid FROM pg_database WHERE datname = current_database())";
/// A process starts or ends within this time, unless it is stopped or waits for a disk.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(10);

/// Omits the service's own sessions in a source that is a branch.
fn list_unstoppable_roles(source: &Connection) -> Result<Vec<String>> {
    source.query_column(&format!(
        "{SESSIONS} SELECT DISTINCT usesysid::regrole::text FROM sessions WHERE NOT may_terminate
           AND rolname NOT IN ('{ADMIN_ROLE}', '{SERVICE_ROLE}') ORDER BY 1"
    ))
}

/// Describes the sessions that stay writable after [`set_read_only_default`] and [`terminate_sessions`].
pub fn list_unstoppable_sessions(source: &Connection) -> Result<Vec<String>> {
    let mut sessions = source.query_column(&format!(
        "SELECT 'the new sessions of every role' FROM {DATABASE} WHERE NOT (coalesce(is_read_only, is_owner) OR {IS_SUPERUSER})"
    ))?;
    let roles = list_unstoppable_roles(source)?.into_iter();
    sessions.extend(roles.map(|role| format!("the open sessions of {role}")));
    Ok(sessions)
}

/// Waits for the transactions that now have a lock which meets the SQL `condition`, and for all prepared ones with
/// such a lock. `subject` describes them in the error.
pub fn wait_for_lock_holders(
    import: &Import,
    source: &Connection,
    condition: &str,
    timeout: Duration,
    subject: &str,
) -> Result<()> {
    // A prepared transaction has no process. Nor has the predicate lock of a committed one.
    let query = format!(
        "SELECT DISTINCT virtualtransaction, pid FROM pg_locks WHERE mode <> 'SIReadLock' AND {condition}"
    );
    let (earlier, deadline) = (source.execute_sql(&query)?, Instant::now() + timeout);
    import.poll_until(|| {
        let mut holders = source.execute_sql(&query)?;
        holders.retain(|holder| holder[1].is_empty() || earlier.contains(holder));
        let pids = holders.iter().map(|holder| {
            if holder[1].is_empty() {
                "prepared"
            } else {
                &holder[1]
            }
        });
        ensure!(
            holders.is_empty() || Instant::now() < deadline,
            "{subject} are still open after {timeout:?} (processes {}); let them end",
            format_items(pids)
        );
        Ok(holders.is_empty().then_some(()))
    })
}

/// A session reads its defaults before `pg_stat_activity` shows it. Assumes that it has this lock in between.
fn wait_for_logins(import: &Import, source: &Connection) -> Result<()> {
    let condition = format!(
        "(classid, objid, mode) = ('pg_database'::regclass, {DATABASE_ID}, 'RowExclusiveLock')"
    );
    let subject = "logins of the source";
    wait_for_lock_holders(import, source, &condition, PROCESS_TIMEOUT, subject)
}

/// Returns once each session that `pg_stat_activity` lacks will start read-only, if this role can set that default.
/// The marker records the time in microseconds.
pub fn set_read_only_default(import: &Import, source: &Connection) -> Result<()> {
    let query = format!("SELECT is_owner AND is_read_only IS NULL FROM {DATABASE}");
    if source.query_flag(&query)? {
        source.execute_sql(&format!(
            "SELECT setval('{}.marker', (extract(epoch FROM now()) * 1e6)::int8); {}",
            import.name,
            format_database_change("SET default_transaction_read_only = on")
        ))?;
    }
    wait_for_logins(import, source)
}

pub fn has_set_read_only_default(import: &Import, source: &Connection) -> Result<bool> {
    source.query_flag(&format!(
        "SELECT coalesce(pg_sequence_last_value(to_regclass('{}.marker')) > 1, false)",
        import.name
    ))
}

/// Also ends the sessions that have started with that default, as far as this role may.
pub fn reset_read_only_default(import: &Import, source: &Connection) -> Result<()> {
    if !has_set_read_only_default(import, source)? {
        return Ok(());
    }
    let name = &import.name;
    source.execute_sql(&format_database_change(
        "RESET default_transaction_read_only",
    ))?;
    // The other sessions end even if this fails, as it does after a cancellation.
    let wait_result = wait_for_logins(import, source);
    // `pg_signal_backend` does not show a session's start, but the cut-over ends the earlier ones too.
    let is_read_only = format!(
        "backend_start IS NULL OR backend_start >= (SELECT to_timestamp(last_value / 1e6) FROM {name}.marker)"
    );
    signal_sessions(source, &is_read_only)?;
    let roles = list_unstoppable_roles(source)?;
    if !roles.is_empty() {
        (import.report_progress)(&format!(
            "note: a session of these roles that began while the source refused writes is read-only until it reconnects: {}",
            format_items(roles)
        ));
    }
    source.execute_sql(&format!("SELECT setval('{name}.marker', 1)"))?;
    wait_result
}

/// Signals the sessions that this role may end and that meet the SQL `condition`. Returns an array literal of their PIDs.
fn signal_sessions(source: &Connection, condition: &str) -> Result<String> {
    source.query_text(&format!(
        "{SESSIONS} SELECT ARRAY(SELECT pid FROM sessions WHERE CASE WHEN may_terminate AND ({condition}) THEN pg_terminate_backend(pid) END)"
    ))
}

/// Returns once the sessions that this role may end have ended, and no prepared transaction of theirs remains.
pub fn terminate_sessions(import: &Import, source: &Connection) -> Result<()> {
    let pids = signal_sessions(source, "true")?;
    let deadline = Instant::now() + PROCESS_TIMEOUT;
    import.poll_until(|| {
        let remaining = source.query_column(&format!(
            "SELECT pid FROM pg_stat_activity WHERE pid = ANY ('{pids}')"
        ))?;
        ensure!(
            remaining.is_empty() || Instant::now() < deadline,
            "the source's processes {} have not ended within {PROCESS_TIMEOUT:?}",
            format_items(&remaining)
        );
        Ok(remaining.is_empty().then_some(()))
    })?;
    let condition = format!("pid IS NULL AND database = {DATABASE_ID}");
    let subject = "prepared transactions of the source";
    wait_for_lock_holders(import, source, &condition, LOCK_TIMEOUT, subject)
}
