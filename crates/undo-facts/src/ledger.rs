//! Reads the record of earlier undos.

use outcomes::RowChangeKind;
use pg_session::Session;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use types::Lsn;
use undo_plan::Result;
use undo_plan::definitions::entries::Address;
use undo_plan::ledger::{
    ENTRIES, EarlierUndo, Ledger, UnmergedEntry, format_object_entries, select_recreated_objects_of,
};
use undo_plan::statements::counts::format_kind_literal;

/// For each of the objects with the catalogs $1 and the OIDs $2, their row types, array types and extension members: a row of its OID and
/// the expression that finds it by name.
const FORMAT_LOOKUPS: &str = "
WITH RECURSIVE objects (class, oid) AS (
  SELECT * FROM unnest($1::oid[], $2::oid[])
  UNION SELECT classid, objid FROM objects JOIN pg_depend ON (refclassid, refobjid) = (class, oid) AND deptype IN ('i', 'e'))
SELECT format('(%s, %s(%L)::oid)', o.oid, function_name, name) FROM objects o, LATERAL (
  SELECT 'to_regclass', oid::regclass::text FROM pg_class WHERE (tableoid, oid) = (o.class, o.oid) AND relnamespace <> 'pg_toast'::regnamespace
  UNION ALL SELECT 'to_regtype', oid::regtype::text FROM pg_type WHERE (tableoid, oid) = (o.class, o.oid)
  UNION ALL SELECT 'to_regprocedure', oid::regprocedure::text FROM pg_proc WHERE (tableoid, oid) = (o.class, o.oid)
  UNION ALL SELECT 'to_regnamespace', oid::regnamespace::text FROM pg_namespace WHERE (tableoid, oid) = (o.class, o.oid)
  UNION ALL SELECT 'to_regoperator', oid::regoperator::text FROM pg_operator WHERE (tableoid, oid) = (o.class, o.oid)
  UNION ALL SELECT 'to_regcollation', oid::regcollation::text FROM pg_collation WHERE (tableoid, oid) = (o.class, o.oid)
  UNION ALL SELECT 'regconfig', oid::regconfig::text FROM pg_ts_config WHERE (tableoid, oid) = (o.class, o.oid)
  UNION ALL SELECT 'regdictionary', oid::regdictionary::text FROM pg_ts_dict WHERE (tableoid, oid) = (o.class, o.oid)
) lookups (function_name, name)";

pub async fn list_earlier_undos(session: &Session, table_oid: u32) -> Result<Vec<EarlierUndo>> {
    let query = format!(
        "WITH entries AS (SELECT * FROM {ENTRIES} entry WHERE table_oid = $1)
SELECT xid, lower(full_xids) AS first_full_xid, upper(full_xids) AS end_full_xid, lower(lsns) AS start_lsn, upper(lsns) AS end_lsn,
  CASE WHEN entry_type IN ('replaced rows', 'unmerged') THEN positions END AS replaced_positions,
  CASE entry_type WHEN 'reinserted rows' THEN positions ELSE '{{}}' END AS reinserted_positions
FROM (SELECT version::text::int8, full_xids, range, entry_type, positions FROM entries, unnest(commits) range WHERE lower(range) >= 0
  UNION SELECT undo.undo_xid, undo.full_xids, undo.reversed_lsns, list.entry_type, list.positions
  FROM entries undo LEFT JOIN entries list ON list.positions IS NOT NULL AND (list.undo_xid, list.full_xids) = (undo.undo_xid, undo.full_xids)
  WHERE undo.entry_type = 'reversed undo') undos (xid, full_xids, lsns, entry_type, positions)"
    );
    session.query_records(&query, &[&table_oid]).await
}

/// Returns the tables in which an undo that starts with the commits `lsns` has reversed all their updates.
pub async fn list_reversed_tables(session: &Session, lsns: Range<Lsn>) -> Result<Vec<u32>> {
    let (start, end) = (lsns.start.0, lsns.end.0);
    let query = format!(
        "SELECT table_oid FROM {ENTRIES} entry WHERE lower(commits) = {start} AND commits @> numrange({start}, {end})
  AND entry_type = 'rows' AND change_ids = '{{}}' AND (change_kind IS NULL OR change_kind = {})",
        format_kind_literal(RowChangeKind::Update)
    );
    session.query_values(&query, &[]).await
}

/// Returns the `change_keys` of the schema changes that undos of the same commits have reversed.
pub async fn list_reversed_keys(ledger: &Ledger, session: &Session) -> Result<HashSet<String>> {
    let query = format!(
        "SELECT unnest(schema_change_keys) FROM {ENTRIES} entry WHERE commits = {} AND entry_type = 'schema changes'",
        ledger.format_commits()
    );
    Ok(HashSet::from_iter(session.query_values(&query, &[]).await?))
}

/// Returns the entries of `Ledger::select_unmerged_entries`.
pub(crate) async fn list_unmerged_entries(
    ledger: &Ledger,
    session: &Session,
) -> Result<Vec<UnmergedEntry>> {
    let query = format!(
        "SELECT table_oid::int8, change_kind, change_ids {}",
        ledger.select_unmerged_entries()
    );
    session.query_records(&query, &[]).await
}

/// Whether an undo of the same commits has reversed all changes of the table.
pub async fn has_reversed_table(
    ledger: &Ledger,
    session: &Session,
    table_oid: u32,
) -> Result<bool> {
    let query = format!(
            "SELECT EXISTS (SELECT FROM {ENTRIES} entry
WHERE commits = {} AND table_oid = $1 AND entry_type = 'rows' AND change_kind IS NULL AND change_ids = '{{}}')",
            ledger.format_commits()
        );
    Ok(session.query_values(&query, &[&table_oid]).await?[0])
}

/// Returns the statement that records the new OIDs of the objects that `before` knows as `addresses`. It must
/// run while they have the names that they have there.
pub(crate) async fn plan_object_entries(
    before: &Session,
    addresses: &[Address],
) -> Result<Option<String>> {
    let (classes, oids): (Vec<_>, Vec<_>) = addresses.iter().map(|it| (it.class, it.oid)).unzip();
    let rows: Vec<String> = before
        .query_values(FORMAT_LOOKUPS, &[&classes, &oids])
        .await?;
    Ok(format_object_entries(rows))
}

/// Returns `old_oid` if no undo has recreated that object of `catalog`.
pub async fn find_new_oid(session: &Session, catalog: &str, old_oid: u32) -> Result<u32> {
    let query = format!(
        "SELECT new_oid {} AND table_oid = $1 ORDER BY upper(full_xids) DESC, age(version)",
        select_recreated_objects_of(catalog)
    );
    let oids = session.query_values(&query, &[&old_oid]).await?;
    Ok(oids.first().copied().unwrap_or(old_oid))
}

/// Returns the current OID of each recreated relation, by its old one.
pub async fn list_new_oids(session: &Session) -> Result<HashMap<u32, u32>> {
    let query = format!(
        "SELECT ARRAY[table_oid, new_oid] {} ORDER BY upper(full_xids), age(version) DESC",
        select_recreated_objects_of("pg_class")
    );
    let pairs: Vec<Vec<u32>> = session.query_values(&query, &[]).await?;
    Ok(pairs.iter().map(|it| (it[0], it[1])).collect())
}
