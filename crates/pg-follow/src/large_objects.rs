//! Stops the writes of large objects in a source before PostgreSQL 16, which allows them in a read-only transaction.
//!
//! No trigger or setting applies to them, so `PUBLIC` loses the functions that write. Only a superuser can revoke that
//! privilege. A comment on the import's schema lists the functions, so that one which `PUBLIC` lacked stays revoked.

use crate::{
    Import,
    connection::{Connection, quote_literal},
};
use anyhow::Result;

/// Suppresses event triggers, which may need a stopped table or sequence.
const SUPPRESS_TRIGGERS: &str = "SET LOCAL session_replication_role = replica";

/// The fast-path interface, which drivers use, checks the same privilege.
const LIST_WRITING_FUNCTIONS: &str = "SELECT oid::regprocedure FROM pg_proc
  WHERE pronamespace = 'pg_catalog'::regnamespace AND has_function_privilege('public', oid, 'EXECUTE')
    AND proname IN ('lo_creat', 'lo_create', 'lo_from_bytea', 'lo_import', 'lo_put', 'lo_truncate', 'lo_truncate64', 'lo_unlink', 'lowrite')
    AND current_setting('server_version_num')::int < 160000 AND current_setting('is_superuser')::bool
    AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled IN ('A', 'R'))";

/// Returns an empty string if no function is revoked, and `None` if the import's schema is absent.
fn read_revoked_functions(import: &Import, source: &Connection) -> Result<Option<String>> {
    let query = format!(
        "SELECT concat(obj_description(oid, 'pg_namespace')) FROM pg_namespace WHERE nspname = '{}'",
        import.name
    );
    Ok(source.query_column(&query)?.pop())
}

pub fn stop_large_object_writes(import: &Import, source: &Connection) -> Result<()> {
    let functions = source.query_column(LIST_WRITING_FUNCTIONS)?.join(", ");
    if !functions.is_empty()
        && read_revoked_functions(import, source)?.is_some_and(|it| it.is_empty())
    {
        source.execute_sql(&format!(
            "{SUPPRESS_TRIGGERS}; REVOKE EXECUTE ON FUNCTION {functions} FROM PUBLIC; COMMENT ON SCHEMA {} IS {}",
            import.name,
            quote_literal(&functions)
        ))?;
    }
    Ok(())
}

pub fn resume_large_object_writes(import: &Import, source: &Connection) -> Result<()> {
    let Some(revoked) = read_revoked_functions(import, source)?.filter(|it| !it.is_empty()) else {
        return Ok(());
    };
    // The comment is text, and never SQL.
    let functions = source.query_column(&format!(
        "SELECT oid::regprocedure FROM pg_proc WHERE oid::regprocedure::text = ANY (string_to_array({}, ', '))",
        quote_literal(&revoked)
    ))?;
    if !functions.is_empty() {
        source.execute_sql(&format!(
            "{SUPPRESS_TRIGGERS}; GRANT EXECUTE ON FUNCTION {} TO PUBLIC; COMMENT ON SCHEMA {} IS NULL",
            functions.join(", "),
            import.name
        ))?;
    }
    Ok(())
}
