//! Checks that the statements which restore owners, grants and policies name the roles that they did.

use super::transaction::Transaction;
use crate::sql::format_literal;
use crate::undo::definitions::report_conflict;
use crate::{Result, Session};
use serde::Deserialize;
use std::collections::BTreeSet;

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct RoleName {
    oid: u32,
    name: String,
}

/// Returns the roles that the objects with `object_oids` refer to.
pub(crate) async fn list_names(session: &Session, object_oids: &[u32]) -> Result<Vec<RoleName>> {
    let query = "
SELECT DISTINCT refobjid::int8 AS oid, pg_get_userbyid(refobjid) AS name FROM pg_shdepend JOIN pg_database d ON d.oid = dbid
WHERE datname = current_database() AND objid = ANY ($1) AND refclassid = 'pg_authid'::regclass";
    session.query_records(query, &[&object_oids]).await
}

pub(super) async fn check_names(
    transaction: &mut Transaction<'_>,
    roles: &BTreeSet<RoleName>,
) -> Result<()> {
    for RoleName { oid, name } in roles {
        let query = format!(
            "SELECT FROM pg_roles WHERE rolname = {} AND oid <> {oid}",
            format_literal(name)
        );
        let cause = format!("another role has taken the name {name:?} of an owner or grantee");
        transaction
            .refuse_rows(&query, report_conflict(cause))
            .await?;
    }
    Ok(())
}
