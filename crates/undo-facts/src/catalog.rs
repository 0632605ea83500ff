//! Reads the definitions of tables, types and roles.

use pg_session::Session;
use serde::Deserialize;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_plan::Result;
use undo_plan::catalog::{Column, ForeignKey, Index, InvalidCheck, Table};
use undo_plan::references::{ColumnTypes, FIRST_USER_OID, Type};

/// The types $1, and all types that their values contain.
const LIST_TYPES: &str = "
WITH RECURSIVE types AS NOT MATERIALIZED (
  SELECT oid, typname AS name, typsend <> 0 AS has_binary_form,
    CASE WHEN typtype = 'd' THEN 'domain' WHEN typtype = 'c' THEN 'composite'
                   WHEN typtype IN ('r', 'm') THEN 'range' WHEN typinput = 'array_in'::regproc THEN 'array'
                   WHEN oid < 16384 AND typname ^@ 'reg' THEN 'reference' WHEN typtype = 'e' THEN 'enum' ELSE 'scalar' END AS kind,
    ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
      || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))
      || array_remove(ARRAY[typbasetype, typelem], 0) AS part_oids,
    ARRAY(SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
      AS field_names
  FROM pg_type t
), reached AS (
  SELECT * FROM types WHERE oid = ANY ($1)
  UNION SELECT t.* FROM reached r, LATERAL (SELECT * FROM types WHERE oid = ANY (r.part_oids) OFFSET 0) t)
SELECT oid::int8, name, has_binary_form, kind, part_oids::int8[], field_names FROM reached";

pub async fn load_column_types(session: &Session, columns: &[Column]) -> Result<ColumnTypes> {
    let candidates = columns.iter().filter(|column| {
        column.type_oid >= FIRST_USER_OID
            || ["reg", "xml", "tsquery"]
                .iter()
                .any(|prefix| column.base_type.starts_with(prefix))
    });
    let oids: Vec<u32> = candidates.map(|column| column.type_oid).collect();
    let mut types: Vec<Type> = Vec::new();
    if !oids.is_empty() {
        types = session.query_records(LIST_TYPES, &[&oids]).await?;
    }
    Ok(ColumnTypes(
        types.into_iter().map(|it| (it.oid, it)).collect(),
    ))
}

fn add_operators(query: &str) -> String {
    let operators = include_str!("operators.sql");
    format!("WITH operators AS NOT MATERIALIZED ({operators}) {query}")
}

pub async fn list_columns(session: &Session, table_oid: u32) -> Result<Vec<Column>> {
    let query = [TRUSTED_STATEMENT_PREFIX, include_str!("columns.sql")].concat();
    session.query_records(&query, &[&table_oid]).await
}

pub async fn find_table(session: &Session, oid: u32) -> Result<Option<Table>> {
    let query = include_str!("table.sql");
    Ok(session.query_records(query, &[&oid]).await?.pop())
}

pub async fn list_indexes(session: &Session, table_oid: u32) -> Result<Vec<Index>> {
    let query = add_operators(include_str!("indexes.sql"));
    session.query_records(&query, &[&table_oid]).await
}

pub async fn list_foreign_keys(session: &Session, table_oids: &[u32]) -> Result<Vec<ForeignKey>> {
    let query = add_operators(include_str!("foreign_keys.sql"));
    session.query_records(&query, &[&table_oids]).await
}

pub async fn list_invalid_checks(session: &Session, table_oid: u32) -> Result<Vec<InvalidCheck>> {
    let query = r"
SELECT conname AS name, ARRAY(SELECT regexp_matches(conbin::text,
  '\{(?!RELABELTYPE|ARRAYCOERCEEXPR|CASETESTEXPR)\w+|:constvalue [^}]*|:opnos [^)]*'
  '|:(?:varattno|fieldnum|funcid|opno|\w*op|useOr|\w*testtype) \w+', 'g'))::text AS expression_tree
FROM pg_constraint WHERE conrelid = $1 AND contype = 'c' AND NOT convalidated";
    session.query_records(query, &[&table_oid]).await
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct RoleName {
    pub oid: u32,
    pub name: String,
}

/// Returns the roles that the objects with `object_oids` refer to.
pub(crate) async fn list_role_names(
    session: &Session,
    object_oids: &[u32],
) -> Result<Vec<RoleName>> {
    let query = "
SELECT DISTINCT refobjid::int8 AS oid, pg_get_userbyid(refobjid) AS name FROM pg_shdepend JOIN pg_database d ON d.oid = dbid
WHERE datname = current_database() AND objid = ANY ($1) AND refclassid = 'pg_authid'::regclass";
    session.query_records(query, &[&object_oids]).await
}
