//! What a script adds to the transaction, because `owner` runs it instead of the service role.

use pg_session::Session;
use undo_plan::Result;

/// Statements that grant something, and those that take it back before the commit.
pub(crate) struct Elevation {
    pub begin: Vec<String>,
    pub end: Vec<String>,
}

/// Makes `owner` a member of each role that owns objects in the database.
pub(crate) async fn plan_memberships(session: &Session) -> Result<Elevation> {
    let query = "
SELECT quote_ident(rolname) FROM pg_roles
WHERE oid IN (SELECT refobjid FROM pg_shdepend JOIN pg_database d ON d.oid = dbid WHERE deptype = 'o' AND datname = current_database())
  AND NOT rolsuper AND rolname !~ '^pg_' AND NOT pg_has_role('owner', oid, 'USAGE') AND NOT pg_has_role(oid, 'owner', 'MEMBER')
  AND oid NOT IN (SELECT roleid FROM pg_auth_members WHERE member = to_regrole('owner') AND grantor = member)";
    let roles: Vec<String> = session.query_values(query, &[]).await?;
    Ok(Elevation {
        begin: roles
            .iter()
            .map(|role| format!("GRANT {role} TO owner"))
            .collect(),
        end: roles
            .iter()
            .map(|role| format!("REVOKE {role} FROM owner"))
            .collect(),
    })
}

/// Exempts the owners of the tables from row security.
pub(crate) async fn plan_row_security_bypass(
    session: &Session,
    table_oids: &[u32],
) -> Result<Elevation> {
    let query = "SELECT (pg_identify_object(tableoid, oid, 0)).identity FROM pg_class WHERE oid = ANY ($1) AND relforcerowsecurity";
    let tables: Vec<String> = session.query_values(query, &[&table_oids]).await?;
    let alter_tables = |action| {
        tables
            .iter()
            .map(|table| format!("ALTER TABLE {table} {action} ROW LEVEL SECURITY"))
            .collect()
    };
    Ok(Elevation {
        begin: alter_tables("NO FORCE"),
        end: alter_tables("FORCE"),
    })
}
