//! Checks that the statements which restore owners, grants and policies name the roles that they did.

use crate::transaction::Transaction;
use std::collections::BTreeSet;
use undo_facts::catalog::RoleName;
use undo_plan::Result;
use undo_plan::refusals::report_conflict;
use undo_plan::sql::format_literal;

pub(crate) async fn check_role_names(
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
