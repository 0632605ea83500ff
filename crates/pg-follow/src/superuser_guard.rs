//! Stops the source's DDL and its writes of large objects, also in a session that asks for `READ WRITE`.
//! Only a superuser can, so these functions do nothing for another role.

use crate::{Import, NAME_PREFIX, connection::Connection};
use anyhow::Result;

pub const IS_SUPERUSER: &str = "current_setting('is_superuser')::bool";

/// Selects the enabled event triggers that no import has created.
pub fn format_application_triggers() -> String {
    format!(
        "pg_event_trigger WHERE evtenabled <> 'D' AND evtname !~ '^{NAME_PREFIX}[0-9a-f]{{16}}$'"
    )
}

/// `prefix` precedes the statements in their transaction. `refusal` is a `RAISE` statement.
pub fn create_superuser_guard(
    import: &Import,
    source: &Connection,
    prefix: &str,
    refusal: &str,
) -> Result<()> {
    if source.query_flag(&format!("SELECT {IS_SUPERUSER}"))? {
        let script = include_str!("create_superuser_guard.sql")
            .replace("{name}", &import.name)
            .replace("{refusal}", refusal);
        source.execute_sql(&format!("{prefix} {script}"))?;
    }
    Ok(())
}

/// Fails if a superuser has created the guard, and the role of `source` is none.
pub fn remove_superuser_guard(import: &Import, source: &Connection) -> Result<()> {
    let name = &import.name;
    let query = format!("SELECT to_regproc('{name}.check_ddl') IS NOT NULL");
    if source.query_flag(&query)? {
        source.execute_sql(&include_str!("remove_superuser_guard.sql").replace("{name}", name))?;
    }
    Ok(())
}

/// Returns `sql` between statements that disable the application's event triggers for its transaction alone.
/// `session_replication_role` would miss those with `ENABLE ALWAYS`.
pub fn suppress_event_triggers(source: &Connection, sql: &str) -> Result<String> {
    let triggers = source.execute_sql(&format!(
        "SELECT quote_ident(evtname), CASE evtenabled WHEN 'A' THEN 'ALWAYS' WHEN 'R' THEN 'REPLICA' END
         FROM {} AND {IS_SUPERUSER}",
        format_application_triggers()
    ))?;
    Ok(triggers.iter().fold(sql.to_owned(), |sql, trigger| {
        let (name, mode) = (&trigger[0], &trigger[1]);
        format!(
            "ALTER EVENT TRIGGER {name} DISABLE; {sql}; ALTER EVENT TRIGGER {name} ENABLE {mode}"
        )
    }))
}

/// Whether `line` of a dump can be part of the privileges on the functions that the guard revokes.
/// A tenant cannot store those.
pub fn is_large_object_privilege(line: &str) -> bool {
    let is_privilege = line.starts_with("GRANT ") || line.starts_with("REVOKE ");
    let is_grantor = line.starts_with("SET SESSION AUTHORIZATION ")
        || line.starts_with("RESET SESSION AUTHORIZATION");
    is_grantor || is_privilege && line.contains(" ON FUNCTION pg_catalog.lo")
}
