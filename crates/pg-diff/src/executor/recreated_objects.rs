//! Makes `regclass` and similar values refer to the objects that undos have recreated under new OIDs.
//!
//! The ledger has an entry for each such object, so a later undo also updates the rows that it restores.

use super::apply::disable_replica_triggers;
use super::catalog::{find_table, list_columns};
use super::ledger::{ENTRIES, LEDGER};
use super::privileges::plan_row_security_bypass;
use super::transaction::Transaction;
use crate::sql::{join_list, join_with};
use crate::undo::references::ColumnTypes;
use crate::{Result, Session};
use std::collections::HashMap;

/// Its `table_oid` is the old OID.
const ENTRY_TYPE: &str = "'recreated object'";

/// For each of the objects $1, their row types, array types and extension members: a row of its OID and
/// the expression that finds it by name.
const FORMAT_LOOKUPS: &str = "
WITH RECURSIVE objects (oid) AS (
  SELECT unnest($1::oid[]) UNION SELECT objid FROM objects JOIN pg_depend ON refobjid = oid AND deptype IN ('i', 'e'))
SELECT format('(%s, %s(%L)::oid)', o.oid, function_name, name) FROM objects o, LATERAL (
  SELECT 'to_regclass', oid::regclass::text FROM pg_class WHERE oid = o.oid AND relnamespace <> 'pg_toast'::regnamespace
  UNION ALL SELECT 'to_regtype', oid::regtype::text FROM pg_type WHERE oid = o.oid
  UNION ALL SELECT 'to_regprocedure', oid::regprocedure::text FROM pg_proc WHERE oid = o.oid
  UNION ALL SELECT 'to_regnamespace', oid::regnamespace::text FROM pg_namespace WHERE oid = o.oid
  UNION ALL SELECT 'to_regoperator', oid::regoperator::text FROM pg_operator WHERE oid = o.oid
  UNION ALL SELECT 'to_regcollation', oid::regcollation::text FROM pg_collation WHERE oid = o.oid
  UNION ALL SELECT 'regconfig', oid::regconfig::text FROM pg_ts_config WHERE oid = o.oid
  UNION ALL SELECT 'regdictionary', oid::regdictionary::text FROM pg_ts_dict WHERE oid = o.oid
) lookups (function_name, name)";

/// The tables with a column whose type contains a reference: those among $1, or all if it is NULL.
const LIST_REFERRING_TABLES: &str = "
WITH RECURSIVE types (oid) AS (
  SELECT oid FROM pg_type WHERE oid < 16384 AND typname ^@ 'reg'
  UNION SELECT container FROM types JOIN (
    SELECT oid, unnest(ARRAY[typbasetype, typelem]) FROM pg_type
    UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range
    UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
              WHERE attnum > 0 AND reltype <> 0
  ) parts (container, part) ON part = types.oid)
SELECT DISTINCT c.oid FROM types JOIN pg_attribute ON atttypid = types.oid JOIN pg_class c ON c.oid = attrelid
WHERE relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384 AND ($1::oid[] IS NULL OR c.oid = ANY ($1))
ORDER BY 1";

/// Returns the statement that records the new OIDs of the objects that `before` knows as `oids`. It must
/// run while they have the names that they have there.
pub(crate) async fn plan_entries(before: &Session, oids: &[u32]) -> Result<Option<String>> {
    let rows: Vec<String> = before.query_values(FORMAT_LOOKUPS, &[&oids]).await?;
    Ok(format_entries(rows))
}

/// Each of `rows` has an old OID and the expression for the new one.
pub(super) fn format_entries(rows: Vec<String>) -> Option<String> {
    // An object can be recreated twice, and the rows that an undo has restored in a table are then in its successor.
    (!rows.is_empty()).then(|| {
        format!(
            "WITH objects AS (SELECT * FROM (VALUES {}) objects (old_oid, new_oid) WHERE new_oid IS NOT NULL), earlier AS (
  DELETE FROM {LEDGER} stored USING {ENTRIES} entry, objects
  WHERE stored.id = entry.id AND entry.new_oid = old_oid RETURNING entry.table_oid, objects.new_oid
), copied AS (INSERT INTO {LEDGER} (entry_type, commits, table_oid, has_restored_rows, change_kind, change_ids, positions)
  SELECT entry_type, commits, objects.new_oid, has_restored_rows, change_kind, change_ids, positions
  FROM {ENTRIES} entry JOIN objects ON table_oid = old_oid WHERE NOT isempty(commits))
INSERT INTO {LEDGER} (entry_type, table_oid, new_oid) SELECT {ENTRY_TYPE}, table_oid, new_oid
FROM (TABLE earlier UNION SELECT old_oid::oid, new_oid FROM objects) entries",
            join_list(rows)
        )
    })
}

/// Returns `old_oid` if no undo has recreated the object.
pub(crate) async fn find_new_oid(session: &Session, old_oid: u32) -> Result<u32> {
    let query = format!(
        "SELECT new_oid FROM {ENTRIES} entry WHERE entry_type = {ENTRY_TYPE} AND table_oid = $1 ORDER BY age(version)"
    );
    let oids = session.query_values(&query, &[&old_oid]).await?;
    Ok(oids.first().copied().unwrap_or(old_oid))
}

/// Returns the current OID of each recreated object, by its old one.
pub(super) async fn list_new_oids(session: &Session) -> Result<HashMap<u32, u32>> {
    let query = format!(
        "SELECT ARRAY[table_oid, new_oid] FROM {ENTRIES} entry WHERE entry_type = {ENTRY_TYPE} ORDER BY age(version) DESC"
    );
    let pairs: Vec<Vec<u32>> = session.query_values(&query, &[]).await?;
    Ok(pairs.iter().map(|it| (it[0], it[1])).collect())
}

/// Replaces the old OIDs in the tables `table_oids`, or in all.
pub(super) async fn update_references(
    transaction: &mut Transaction<'_>,
    table_oids: Option<Vec<u32>>,
) -> Result<()> {
    let session = transaction.session;
    let entries = format!("FROM {ENTRIES} entry WHERE entry_type = {ENTRY_TYPE}");
    if !has_rows(session, &entries).await? {
        return Ok(());
    }
    for oid in session
        .query_values(LIST_REFERRING_TABLES, &[&table_oids])
        .await?
    {
        let statements = plan_update(session, oid, &entries).await?;
        if !statements.is_empty() {
            let bypass = plan_row_security_bypass(session, &[oid]).await?;
            transaction.add_to_script(bypass.begin);
            transaction.run_statements(statements).await?;
            transaction.add_to_script(bypass.end);
        }
    }
    Ok(())
}

async fn has_rows(session: &Session, from_clause: &str) -> Result<bool> {
    let query = format!("SELECT EXISTS (SELECT {from_clause})");
    Ok(session.query_values(&query, &[]).await?[0])
}

async fn plan_update(session: &Session, table_oid: u32, entries: &str) -> Result<Vec<String>> {
    let Some(table) = find_table(session, table_oid).await? else {
        return Ok(Vec::new());
    };
    let new_oids = format!("(SELECT jsonb_object_agg(table_oid, new_oid::int8) {entries})");
    let columns = list_columns(session, table_oid).await?;
    let types = ColumnTypes::load_types(session, &columns).await?;
    let (name, mut assignments, mut conditions) = (&table.name, Vec::new(), Vec::new());
    for column in columns
        .iter()
        .filter(|it| it.generation_expression.is_none())
    {
        let column_name = &column.quoted_name;
        match (
            types.format_column(column, None),
            types.format_column(column, Some(&new_oids)),
        ) {
            (Ok(old), Ok(new)) if old == new => {}
            (Ok(old), Ok(new)) => {
                // The cast from `text` to `regclass` accepts only a name.
                assignments.push(format!(
                    "{column_name} = ({new})::bpchar::{}",
                    column.base_type
                ));
                conditions.push(format!("{old} <> {new}"));
            }
            // The text of a reference to a missing object is its OID.
            (Err(error), _) | (_, Err(error)) => {
                let stale_rows = format!(
                    r"FROM ONLY {name} t WHERE t.{column_name}::text ~ ANY (ARRAY(SELECT '\m' || table_oid || '\M' {entries}))"
                );
                if has_rows(session, &stale_rows).await? {
                    return Err(error);
                }
            }
        }
    }
    if assignments.is_empty() {
        return Ok(Vec::new());
    }
    let update = format!(
        "UPDATE ONLY {name} t SET {}\nWHERE {}",
        join_list(assignments),
        join_with(" OR ", conditions)
    );
    Ok(disable_replica_triggers(&table, vec![update]))
}
