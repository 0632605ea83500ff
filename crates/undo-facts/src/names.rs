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

/// The columns of the tables $1, or of all, that $2 names alone or with their table or one of its ancestors. NULL names all.
const FIND_COLUMNS: &str = "
WITH RECURSIVE tables (oid, ancestor) AS (
  SELECT oid, oid FROM pg_catalog.pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND oid >= 16384 AND (oid = ANY ($1)) IS NOT FALSE
  UNION SELECT oid, inhparent FROM tables JOIN pg_catalog.pg_inherits ON inhrelid = ancestor)
SELECT DISTINCT ARRAY[attrelid::int8, attnum] FROM tables JOIN pg_catalog.pg_attribute ON attrelid = tables.oid
JOIN pg_catalog.pg_class c ON c.oid = ancestor JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE attnum > 0 AND NOT attisdropped AND nspname <> 'information_schema' AND ($2::text IN (
  attname::text, pg_catalog.concat_ws('.', relname, attname), pg_catalog.concat_ws('.', nspname, relname, attname))) IS NOT FALSE";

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
    oids: &Option<Vec<u32>>,
    name: Option<&str>,
) -> Result<BTreeSet<(u32, i16)>> {
    let columns: Vec<Vec<i64>> = session.query_values(FIND_COLUMNS, &[oids, &name]).await?;
    Ok(columns
        .iter()
        .map(|it| (it[0] as u32, it[1] as i16))
        .collect())
}

/// An exact name wins. Otherwise the text is an SQL name.
async fn resolve_column(
    session: &Session,
    oids: &Option<Vec<u32>>,
    name: &str,
) -> Result<BTreeSet<(u32, i16)>> {
    let mut columns = find_columns(session, oids, Some(name.trim())).await?;
    if columns.is_empty() {
        let query = "SELECT pg_catalog.array_to_string(pg_catalog.parse_ident($1), '.')";
        match session.query_values::<String>(query, &[&name]).await {
            Ok(names) => columns = find_columns(session, oids, Some(&names[0])).await?,
            Err(error) if error.code != ErrorCode::InvalidValue => return Err(error),
            // The text is no SQL name.
            Err(_) => {}
        }
    }
    if columns.is_empty() {
        return Err(
            ErrorCode::NotFound.with_message(format!("no selected table has a column {name:?}"))
        );
    }
    Ok(columns)
}

/// Returns the table OID and `attnum` of each column of the tables `oids`, or of all, that `ignored_names` have
/// or a list of `selected_names` lacks. Must be called outside a transaction.
pub async fn find_masked_columns(
    session: &Session,
    [selected_names, ignored_names]: [&[String]; 2],
    oids: Option<Vec<u32>>,
) -> Result<BTreeSet<(u32, i16)>> {
    let mut masked = BTreeSet::new();
    if !selected_names.is_empty() {
        masked = find_columns(session, &oids, None).await?;
    }
    for name in selected_names {
        masked = &masked - &resolve_column(session, &oids, name).await?;
    }
    for name in ignored_names {
        masked.extend(resolve_column(session, &oids, name).await?);
    }
    Ok(masked)
}
