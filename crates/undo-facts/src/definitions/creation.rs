//! Reads the statements that create catalog entries, and their dependencies.

use crate::definitions::entries::query_addresses;
use pg_session::Session;
use serde::Deserialize;
use std::collections::HashMap;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_plan::Result;
use undo_plan::definitions::creation::{Creation, Statement, StatementKind, sort_statements};
use undo_plan::definitions::entries::Address;

pub(crate) async fn list_dependencies(
    session: &Session,
    addresses: &[Address],
) -> Result<HashMap<Address, Vec<Address>>> {
    #[derive(Deserialize)]
    struct Dependencies {
        #[serde(flatten)]
        address: Address,
        referenced: Vec<Address>,
    }
    let query = include_str!("dependencies.sql");
    let rows: Vec<Dependencies> = query_addresses(session, query, addresses, &[]).await?;
    Ok(rows
        .into_iter()
        .map(|row| (row.address, row.referenced))
        .collect())
}

/// Each element of `entries` is an address and a catalog's name.
pub(crate) async fn plan_creation(
    session: &Session,
    entries: Vec<(Address, String)>,
) -> Result<Creation> {
    let (addresses, catalogs): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
    let query = include_str!("statements.sql");
    let mut statements: Vec<Statement> =
        query_addresses(session, query, &addresses, &[&catalogs]).await?;
    for statement in &mut statements {
        if statement.kind == StatementKind::Query {
            statement.text = session.query_values(&statement.text, &[]).await?.remove(0);
            statement.text.insert_str(0, TRUSTED_STATEMENT_PREFIX);
        }
    }
    let dependencies = list_dependencies(session, &addresses).await?;
    let mut creation = sort_statements(&statements, &dependencies);
    creation.referenced = dependencies
        .into_values()
        .flatten()
        .chain(addresses)
        .collect();
    Ok(creation)
}
