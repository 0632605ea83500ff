//! The planner's statistics of empty tables. `ANALYZE` keeps them, so their sample values outlast a masking
//! that deletes all rows, and the owner of a table cannot remove them on 15.

use crate::Controller;
use crate::promotion::{Server, build_setup, decode_name};
use catalog::{Authority, TenantRecord};
use control_protocol::error::Result;
use rpc::ingress::ServiceSetup;
use serde::Deserialize;
use std::sync::Arc;
use types::{BranchId, Lsn};

/// `reltuples` is -1 after a truncation. A parent's statistics also cover its children.
/// OIDs below 16384 are those of the system's catalogs.
const EMPTY_TABLES: &str = "
WITH empty_table AS (
    SELECT oid FROM pg_class parent WHERE relkind IN ('r', 'm', 'p') AND reltuples <= 0 AND oid >= 16384
        AND NOT EXISTS (SELECT FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid
                        WHERE inhparent = parent.oid AND child.reltuples > 0))";
const LIST_TABLES: &str = "
SELECT oid::regclass::text AS name FROM empty_table WHERE oid IN (SELECT starelid FROM pg_statistic) LIMIT 1";
const DELETE_STATISTICS: &str = ",
extended AS (
    DELETE FROM pg_statistic_ext_data
    WHERE stxoid IN (SELECT oid FROM pg_statistic_ext WHERE stxrelid IN (TABLE empty_table)))
DELETE FROM pg_statistic WHERE starelid IN (
    TABLE empty_table UNION SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE empty_table))";

#[derive(Deserialize)]
pub struct EmptyTable {
    #[serde(skip)]
    pub database: String,
    pub name: String,
}

/// Returns one empty table with statistics for each database that has one at `lsn` of branch `id`.
pub async fn find_tables(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
    lsn: Lsn,
) -> Result<Vec<EmptyTable>> {
    let setup = build_setup();
    let service = controller.open_snapshot_database(tenant, id, lsn, &setup);
    let server = Server::open(service.await?).await?;
    let (query, mut tables) = (format!("{EMPTY_TABLES} {LIST_TABLES}"), Vec::new());
    for database in &server.databases {
        let session = server.open_session(database).await?;
        let rows: Vec<EmptyTable> = session.query_records(&query, &[]).await?;
        tables.extend(rows.into_iter().map(|table| EmptyTable {
            database: decode_name(&database.name),
            name: decode_name(&table.name),
        }));
    }
    Ok(tables)
}

/// Deletes the statistics of all empty tables in `database` of branch `id`.
pub async fn delete_statistics(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
    database: String,
) -> Result<()> {
    let setup = ServiceSetup {
        database,
        statements: format!(
            "SET LOCAL search_path = pg_catalog; {EMPTY_TABLES}{DELETE_STATISTICS}"
        ),
    };
    let deletion = controller.open_live_database(tenant, id, Authority::Tenant, &setup);
    deletion.await.map(drop)
}
