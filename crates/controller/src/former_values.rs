//! The values that PostgreSQL keeps after a masking has replaced or deleted their rows: in the planner's
//! statistics, in dead index entries, and as the default of an added column.

use crate::Controller;
use crate::promotion::{Server, build_setup, decode_name};
use catalog::{Authority, TenantRecord};
use control_protocol::error::{Error, Result};
use pg_session::Session;
use rpc::ingress::ServiceSetup;
use serde::Deserialize;
use std::sync::Arc;
use types::{BranchId, Lsn};

/// Assumes that `ANALYZE` writes all statistics of a table, of its indexes and of its inheritance tree in
/// one transaction, but keeps those whose sample is empty or whose target is 0.
/// `reltuples` is -1 after a truncation. OIDs below 16384 are those of the system's catalogs.
const STALE_STATISTICS: &str = "
WITH entry AS (
    SELECT s.tableoid AS catalog_oid, s.ctid AS tid, age(s.xmin) AS xid_age, coalesce(indrelid, starelid) AS table_oid,
        stainherit AS is_inherited, attstattarget AS target
    FROM pg_statistic s JOIN pg_attribute ON (attrelid, attnum) = (starelid, staattnum)
        LEFT JOIN pg_index ON indexrelid = starelid
    UNION ALL
    SELECT d.tableoid, d.ctid, age(d.xmin), stxrelid, stxdinherit, stxstattarget
    FROM pg_statistic_ext_data d JOIN pg_statistic_ext e ON e.oid = stxoid),
stale AS (
    SELECT catalog_oid, tid, table_oid
    FROM (SELECT *, min(xid_age) OVER (PARTITION BY table_oid) AS xid_age_min FROM entry) entry
        JOIN pg_class parent ON parent.oid = table_oid
    WHERE table_oid >= 16384 AND relpersistence <> 't' AND (xid_age > xid_age_min OR target = 0 OR reltuples <= 0
        AND NOT (is_inherited AND relkind <> 'p' AND EXISTS (
            SELECT FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid
            WHERE inhparent = parent.oid AND (child.reltuples > 0 OR child.relhassubclass)))))";
const SELECT_STALE_TABLE: &str = "SELECT table_oid::regclass::text AS value FROM stale LIMIT 1";
const SELECT_NEW_XID: &str = "SELECT pg_current_xact_id()::xid::text AS value";
/// `EXPLAIN ANALYZE` counts the dead entries that a bitmap scan finds, which reveals their keys.
const REFRESH_TABLES: &str = "VACUUM (ANALYZE, INDEX_CLEANUP ON, TRUNCATE OFF)";

/// `attmissingval` outlasts the column's default and its rows, until the table is rewritten. Only a text-like
/// value can be a secret, and frameworks add many columns with an empty one.
const SELECT_MISSING_VALUES: &str = "
SELECT attrelid::regclass::text AS table_name,
    format('SELECT '''' AS value FROM ONLY %s WHERE format(''%%s'', %I) COLLATE \"C\" = %L LIMIT 1', attrelid::regclass, attname, value) AS row_query
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid, array_to_string(attmissingval, '') value
WHERE atthasmissing AND relkind = 'r' AND relpersistence <> 't' AND (attlen = -1 OR atttypid = 'uuid'::regtype)
    AND value ~ '[^][{}0.]' AND NOT EXISTS (
        SELECT FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum) AND strpos(pg_get_expr(adbin, adrelid), value) > 0)
ORDER BY 1";

#[derive(Deserialize)]
struct Text {
    value: String,
}

#[derive(Deserialize)]
struct MissingValue {
    table_name: String,
    /// Returns a row if the table still shows the value.
    row_query: String,
}

async fn query_first_text(session: &Session, query: &str) -> Result<Option<String>> {
    let rows: Vec<Text> = session.query_records(query, &[]).await?;
    Ok(rows.into_iter().next().map(|row| row.value))
}

/// Vacuums and analyzes each database of branch `id` that accepts connections, and then deletes the statistics
/// that this has not replaced. The owner of a table cannot delete them on 15.
pub async fn remove_former_values(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
) -> Result<()> {
    let setup = build_setup();
    let service = controller.open_live_database(tenant, id, Authority::Tenant, &setup);
    let server = Server::open(service.await?).await?;
    for database in server.databases.iter().filter(|it| !it.is_closed) {
        let session = server.open_session(database).await?;
        let start_xid = query_first_text(&session, SELECT_NEW_XID).await?;
        let start_xid: u32 = (start_xid.and_then(|text| text.parse().ok()))
            .ok_or_else(|| Error::new_unavailable("the compute returned no transaction ID"))?;
        session.run_statements(REFRESH_TABLES).await?;
        let [plain, extended] = ["pg_statistic", "pg_statistic_ext_data"].map(|catalog| {
            format!(
                "DELETE FROM {catalog} WHERE age(xmin) NOT BETWEEN 0 AND age('{start_xid}'::xid)
                    OR (tableoid, ctid) IN (SELECT catalog_oid, tid FROM stale)"
            )
        });
        let setup = ServiceSetup {
            database: decode_name(&database.name),
            statements: format!(
                "SET LOCAL search_path = pg_catalog; {STALE_STATISTICS}, extended AS ({extended}) {plain}"
            ),
        };
        let deletion = controller.open_live_database(tenant, id, Authority::Tenant, &setup);
        deletion.await?;
    }
    Ok(())
}

/// Describes a former value at `lsn` of branch `id`, and the step that removes it.
pub async fn find_former_value(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
    lsn: Lsn,
) -> Result<Option<String>> {
    let setup = build_setup();
    let service = controller.open_snapshot_database(tenant, id, lsn, &setup);
    let server = Server::open(service.await?).await?;
    for database in &server.databases {
        let (session, database) = (
            server.open_session(database).await?,
            decode_name(&database.name),
        );
        let query = format!("{STALE_STATISTICS} {SELECT_STALE_TABLE}");
        if let Some(table) = query_first_text(&session, &query).await? {
            return Ok(Some(format!(
                "the statistics of table {} in database {database:?} may hold its former values; `bunting tenant create-token` \
                 deletes them if it has no --after, the branch is not read-only, and the database accepts connections",
                decode_name(&table)
            )));
        }
        let (columns, mut tables) = (
            session.query_records::<MissingValue>(SELECT_MISSING_VALUES, &[]),
            Vec::new(),
        );
        for column in columns.await? {
            let row = query_first_text(&session, &column.row_query).await?;
            tables.extend(row.is_none().then(|| decode_name(&column.table_name)));
        }
        tables.dedup();
        if !tables.is_empty() {
            return Ok(Some(format!(
                "database {database:?} keeps the former default of an added column, which no row has any more; \
                 run `VACUUM FULL {}` there, and then `bunting tenant create-token`",
                tables.join(", ")
            )));
        }
    }
    Ok(None)
}
