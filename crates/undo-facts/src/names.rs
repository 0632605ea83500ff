//! Finds tables and columns by the names that users type.

use outcomes::ErrorCode;
use pg_session::Session;
use std::collections::BTreeSet;
use undo_plan::Result;
use undo_plan::refusals::refuse_request;
use undo_plan::sql::join_list;

/// An exact name wins. Otherwise the text is an SQL name, found through the search path.
const FIND_BY_EXACT_NAME: &str = "
SELECT pg_catalog.format('%I.%I', nspname, relname)
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p') AND relpersistence <> 't'
  AND $1::text IN (relname::text, nspname || '.' || relname) LIMIT 10";

const FIND_BY_SQL_NAME: &str = "
SELECT pg_catalog.format('%I.%I', nspname, relname)
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p') AND c.oid = pg_catalog.to_regclass($1)";

const LIST_INHERITANCE_DESCENDANTS: &str = "
WITH RECURSIVE descendants AS (
  SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = pg_catalog.to_regclass($1)
  UNION
  SELECT i.inhrelid FROM descendants d JOIN pg_catalog.pg_inherits i ON inhparent = d.inhrelid)
SELECT pg_catalog.format('%I.%I', nspname, relname)
FROM descendants JOIN pg_catalog.pg_class c ON c.oid = inhrelid JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE relkind = 'r' AND relpersistence <> 't' AND NOT relispartition ORDER BY 1";

/// Each table's OID with its own name, and with those of its ancestors.
const LIST_TABLE_NAMES: &str = "
WITH RECURSIVE tables (oid, ancestor) AS (
  SELECT oid, oid FROM pg_catalog.pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND oid >= 16384
  UNION SELECT oid, inhparent FROM tables JOIN pg_catalog.pg_inherits ON inhrelid = ancestor)
SELECT tables.oid::int8, nspname::text AS schema, relname::text AS name FROM tables
JOIN pg_catalog.pg_class c ON c.oid = ancestor JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE nspname <> 'information_schema'";

/// The columns of the tables with the OIDs $1, schemas $2 and names $3, that $4 names alone or with its table. NULL names all.
const FIND_COLUMNS: &str = "
SELECT DISTINCT ARRAY[attrelid::int8, attnum] FROM unnest($1::oid[], $2::text[], $3::text[]) tables (oid, schema, name)
JOIN pg_catalog.pg_attribute ON attrelid = tables.oid WHERE attnum > 0 AND NOT attisdropped AND ($4::text IN (
  attname::text, pg_catalog.concat_ws('.', name, attname), pg_catalog.concat_ws('.', schema, name, attname))) IS NOT FALSE";

/// The name of the table `oid`, or of one of its ancestors.
#[derive(serde::Deserialize)]
pub struct TableName {
    pub oid: u32,
    schema: String,
    name: String,
}

pub(crate) async fn list_table_names(session: &Session) -> Result<Vec<TableName>> {
    session.query_records(LIST_TABLE_NAMES, &[]).await
}

/// Must be called outside a transaction, which an invalid SQL name would abort.
pub async fn resolve_name(session: &Session, name: &str) -> Result<String> {
    let name = name.trim();
    let client = &session.client;
    let mut rows = session
        .check_result(client.query(FIND_BY_EXACT_NAME, &[&name]).await)
        .await?;
    if rows.len() != 1 {
        match session
            .check_result(client.query(FIND_BY_SQL_NAME, &[&name]).await)
            .await
        {
            Ok(found) if !found.is_empty() => rows = found,
            Err(error) if error.code != ErrorCode::InvalidValue => return Err(error),
            // The text is no SQL name, or that of no table.
            _ => {}
        }
    }
    let names: Vec<String> = rows.iter().filter_map(|row| row.try_get(0).ok()).collect();
    match &names[..] {
        // The service role can read the password hashes.
        [name] if name.starts_with("pg_catalog.") => {
            Err(ErrorCode::Forbidden.with_message(format!("{name} is a system catalog")))
        }
        [name] => Ok(name.clone()),
        [] => Err(report_missing_table(session, name)),
        _ => Err(report_ambiguous_table(name, names.iter())),
    }
}

pub(crate) fn report_ambiguous_table<'a>(
    name: &str,
    candidates: impl Iterator<Item = &'a String>,
) -> outcomes::OperationError {
    refuse_request(format!(
        "table {name:?} is ambiguous; name one of {}",
        join_list(candidates)
    ))
}

/// A statement on `name` also changes the rows of these tables. Partitions are not included.
pub async fn list_descendants(session: &Session, name: &str) -> Result<Vec<String>> {
    let rows = session
        .client
        .query(LIST_INHERITANCE_DESCENDANTS, &[&name])
        .await;
    let names = rows.and_then(|rows| rows.iter().map(|row| row.try_get(0)).collect());
    session.check_result(names).await
}

pub fn report_missing_table(session: &Session, name: &str) -> outcomes::OperationError {
    ErrorCode::NotFound.with_message(format!("branch {:?} has no table {name:?}", session.branch))
}

async fn find_columns(
    session: &Session,
    tables: &[TableName],
    name: Option<&str>,
) -> Result<BTreeSet<(u32, i16)>> {
    let oids = Vec::from_iter(tables.iter().map(|it| it.oid));
    let (schemas, names): (Vec<_>, Vec<_>) = tables.iter().map(|it| (&it.schema, &it.name)).unzip();
    let columns: Vec<Vec<i64>> = session
        .query_values(FIND_COLUMNS, &[&oids, &schemas, &names, &name])
        .await?;
    Ok(columns
        .iter()
        .map(|it| (it[0] as u32, it[1] as i16))
        .collect())
}

/// An exact name wins. Otherwise the text is an SQL name.
async fn resolve_column(
    session: &Session,
    tables: &[TableName],
    name: &str,
) -> Result<BTreeSet<(u32, i16)>> {
    let columns = find_columns(session, tables, Some(name.trim())).await?;
    if !columns.is_empty() || tables.is_empty() {
        return Ok(columns);
    }
    let query = "SELECT pg_catalog.array_to_string(pg_catalog.parse_ident($1), '.')";
    match session.query_values::<String>(query, &[&name]).await {
        Ok(names) => find_columns(session, tables, Some(&names[0])).await,
        Err(error) if error.code != ErrorCode::InvalidValue => Err(error),
        // The text is no SQL name.
        Err(_) => Ok(columns),
    }
}

/// Returns the table OID and `attnum` of each column of the tables `oids`, or of all, that `ignored_names` have
/// or a list of `selected_names` lacks. A table is selected by its name among `earlier_tables` if that has the column,
/// and ignored by either name. Must be called outside a transaction.
pub async fn find_masked_columns(
    session: &Session,
    [selected_names, ignored_names]: [&[String]; 2],
    oids: Option<Vec<u32>>,
    mut earlier_tables: Vec<TableName>,
) -> Result<BTreeSet<(u32, i16)>> {
    let (mut masked, mut tables) = (BTreeSet::new(), list_table_names(session).await?);
    if let Some(oids) = oids.map(BTreeSet::from_iter) {
        tables.retain(|it| oids.contains(&it.oid));
        earlier_tables.retain(|it| oids.contains(&it.oid));
    }
    if !selected_names.is_empty() {
        masked = find_columns(session, &tables, None).await?;
    }
    for (index, name) in selected_names.iter().chain(ignored_names).enumerate() {
        let is_ignored = index >= selected_names.len();
        let mut columns = resolve_column(session, &earlier_tables, name).await?;
        if is_ignored || columns.is_empty() {
            columns.extend(resolve_column(session, &tables, name).await?);
        }
        if columns.is_empty() {
            return Err(ErrorCode::NotFound
                .with_message(format!("no selected table has a column {name:?}")));
        }
        masked = if is_ignored {
            &masked | &columns
        } else {
            &masked - &columns
        };
    }
    Ok(masked)
}
