//! The values that PostgreSQL keeps after a masking has replaced or deleted their rows: in the planner's
//! statistics, in dead index entries and inner index pages,
//! as the default of an added column, in large objects and in materialized views.

mod indexes;

pub use indexes::IndexNames;

use crate::Controller;
use crate::promotion::{Server, build_setup, decode_name};
use api::ErrorCode;
use catalog::{Authority, TenantRecord};
use control_protocol::error::{Error, Result};
use pg_session::Session;
use rpc::ingress::ServiceSetup;
use serde::Deserialize;
use std::sync::Arc;
use types::{BranchId, Lsn, names::TRUSTED_STATEMENT_PREFIX};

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
    WHERE (table_oid >= 16384 OR table_oid = 'pg_largeobject'::regclass)
        AND relpersistence <> 't' AND (xid_age > xid_age_min OR target = 0 OR reltuples <= 0
        AND NOT (is_inherited AND relkind <> 'p' AND EXISTS (
            SELECT FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid
            WHERE inhparent = parent.oid AND (child.reltuples > 0 OR child.relhassubclass)))))";
const SELECT_STALE_TABLE: &str = "SELECT table_oid::regclass::text AS value FROM stale LIMIT 1";
const SELECT_NEW_XID: &str = "SELECT pg_current_xact_id()::xid::text AS value";
/// `EXPLAIN ANALYZE` counts the dead entries that a bitmap scan finds, which reveals their keys.
const REFRESH_TABLES: &str = "VACUUM (ANALYZE, INDEX_CLEANUP ON, TRUNCATE OFF)";
/// A BRIN summary never narrows, so those counts reveal its former bounds. `VACUUM` computes the missing ones.
const DELETE_BRIN_SUMMARIES: &str = "
SELECT count(brin_desummarize_range(indexrelid, block_number))
FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am ON pg_am.oid = relam,
    generate_series(0, pg_relation_size(indrelid) / current_setting('block_size')::int - 1) block_number
WHERE amname = 'brin' AND relkind = 'i' AND relpersistence <> 't' AND indisvalid";
const QUERY_ERROR_CODES: [ErrorCode; 2] = [ErrorCode::InvalidValue, ErrorCode::Forbidden];

pub struct FormerValue {
    /// Includes the step that removes it.
    pub description: String,
    /// Whether a snapshot or a pinned page can have made `VACUUM` skip it, so that a later one may remove it.
    pub may_be_transient: bool,
    /// The B-trees that `remove_former_values` must rebuild.
    pub outdated_indexes: IndexNames,
}

#[derive(Deserialize)]
struct Text {
    value: String,
}

#[derive(Deserialize)]
struct Check {
    /// That of the relation.
    name: String,
    /// The tenant's role that runs `query`, if that is the tenant's own SQL.
    role: Option<String>,
    /// Returns a row if the relation has a former value.
    query: String,
}

async fn query_first_text(session: &Session, query: &str) -> Result<Option<String>> {
    let rows: Vec<Text> = session.query_records(query, &[]).await?;
    Ok(rows.into_iter().next().map(|row| row.value))
}

async fn apply_query_settings(session: &Session) -> Result<()> {
    let query = include_str!("query_settings.sql");
    let statement = format!("{TRUSTED_STATEMENT_PREFIX}{query}");
    Ok(session.run_statements(&statement).await?)
}

/// Returns the names of the relations that fail the checks which `list_query` returns.
async fn run_checks(session: &Session, list_query: &str) -> Result<Vec<String>> {
    let checks: Vec<Check> = session.query_records(list_query, &[]).await?;
    let mut names = Vec::new();
    for Check { name, role, query } in checks {
        session.run_statements("BEGIN").await?;
        if let Some(role) = &role {
            apply_query_settings(session).await?;
            let statement = format!("SET LOCAL ROLE {role}");
            session.run_statements(&statement).await?;
        }
        let query = format!("SELECT '' AS value FROM ({query}) former LIMIT 1");
        let has_failed = match query_first_text(session, &query).await {
            // Its message can quote a former value.
            Err(error) if role.is_some() && QUERY_ERROR_CODES.contains(&error.0.code) => true,
            row => row?.is_some(),
        };
        session.run_statements("ROLLBACK").await?;
        names.extend(has_failed.then(|| decode_name(&name)));
    }
    names.dedup();
    Ok(names)
}

/// Vacuums and analyzes each database of branch `id` that accepts connections, rebuilds indexes, and then deletes
/// the statistics that this has not replaced. The owner of a table cannot delete them on 15.
pub async fn remove_former_values(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
    outdated_indexes: &IndexNames,
) -> Result<()> {
    let setup = build_setup();
    let service = controller.open_live_database(tenant, id, Authority::Tenant, &setup);
    let server = Server::open(service.await?).await?;
    for database in server.databases.iter().filter(|it| !it.is_closed) {
        let session = server.open_session(database).await?;
        let start_xid = query_first_text(&session, SELECT_NEW_XID).await?;
        let start_xid: u32 = (start_xid.and_then(|text| text.parse().ok()))
            .ok_or_else(|| Error::new_unavailable("the compute returned no transaction ID"))?;
        session.run_statements(DELETE_BRIN_SUMMARIES).await?;
        // On 15, `ANALYZE` evaluates the expressions of indexes with the session's `search_path`.
        apply_query_settings(&session).await?;
        session.run_statements(REFRESH_TABLES).await?;
        let names = outdated_indexes.get(&database.name);
        indexes::rebuild_indexes(&session, names.map_or(&[], Vec::as_slice)).await?;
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

/// Returns a former value at `lsn` of branch `id`.
/// `is_analyzed` tells that `remove_former_values` has just run.
pub async fn find_former_value(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
    lsn: Lsn,
    is_analyzed: bool,
) -> Result<Option<FormerValue>> {
    let setup = build_setup();
    let service = controller.open_snapshot_database(tenant, id, lsn, &setup);
    let server = Server::open(service.await?).await?;
    for database in &server.databases {
        let session = server.open_session(database).await?;
        let name = decode_name(&database.name);
        if let Some(description) =
            check_database(&session, is_analyzed && !database.is_closed).await?
        {
            return Ok(Some(FormerValue {
                description: format!("in database {name:?}, {description}"),
                may_be_transient: false,
                outdated_indexes: IndexNames::new(),
            }));
        }
    }
    indexes::find_former_key(&server, is_analyzed).await
}

async fn check_database(session: &Session, is_analyzed: bool) -> Result<Option<String>> {
    let query = format!("{STALE_STATISTICS} {SELECT_STALE_TABLE}");
    let mut table = (query_first_text(session, &query).await?).map(|name| decode_name(&name));
    if table.is_none() && !is_analyzed {
        let tables = run_checks(session, include_str!("unmatched_samples.sql")).await?;
        table = tables.into_iter().next();
    }
    if let Some(table) = table {
        return Ok(Some(format!(
            "the statistics of table {table} may hold its former values; `bunting tenant create-token` \
             deletes them if it has no --after, the branch is not read-only, and the database accepts connections"
        )));
    }
    for (list_query, template) in [
        (
            include_str!("former_defaults.sql"),
            "a table keeps the former default of an added column, which no row has any more; run `VACUUM FULL {names}`",
        ),
        (
            include_str!("unreferenced_objects.sql"),
            "no column of type oid refers to some large objects; delete them with `lo_unlink` or `vacuumlo`, \
             or store the OIDs of those that previews may read in such a column",
        ),
        (
            include_str!("stale_views.sql"),
            "the stored rows of {names} cannot be reproduced by the view's query; run `REFRESH MATERIALIZED VIEW` on each, \
             adding `WITH NO DATA` if this has not helped, as for a query that returns `now()`",
        ),
    ] {
        let names = run_checks(session, list_query).await?;
        if !names.is_empty() {
            let description = template.replace("{names}", &names.join(", "));
            return Ok(Some(
                description + ", and then run `bunting tenant create-token`",
            ));
        }
    }
    Ok(None)
}
