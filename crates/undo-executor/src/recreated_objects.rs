//! Makes `regclass` and similar values refer to the objects that undos have recreated under new OIDs.
//!
//! The ledger has an entry for each such object, so a later undo also updates the rows that it restores.

use crate::privileges::plan_row_security_bypass;
use crate::transaction::Transaction;
use pg_session::Session;
use undo_facts::catalog::{find_table, list_columns, load_column_types};
use undo_plan::Result;
use undo_plan::ledger::{select_recreated_objects, select_recreated_objects_of};
use undo_plan::sql::{join_list, join_with};
use undo_plan::statements::apply::disable_replica_triggers;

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

/// Replaces the old OIDs in the tables `table_oids`, or in all.
pub(crate) async fn update_references(
    transaction: &mut Transaction<'_>,
    table_oids: Option<Vec<u32>>,
) -> Result<()> {
    let session = transaction.session;
    let entries = select_recreated_objects();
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

/// Returns a `jsonb` expression that maps the old OIDs of a type such as `regclass` to the new ones. No undo recreates a role.
fn format_new_oids(type_name: &str) -> Option<String> {
    let entries = select_recreated_objects_of(match type_name {
        "regclass" => "pg_class",
        "regcollation" => "pg_collation",
        "regconfig" => "pg_ts_config",
        "regdictionary" => "pg_ts_dict",
        "regnamespace" => "pg_namespace",
        "regoper" | "regoperator" => "pg_operator",
        "regproc" | "regprocedure" => "pg_proc",
        "regtype" => "pg_type",
        _ => return None,
    });
    Some(format!(
        "(SELECT jsonb_object_agg(table_oid, new_oid::int8) {entries})"
    ))
}

async fn plan_update(session: &Session, table_oid: u32, entries: &str) -> Result<Vec<String>> {
    let Some(table) = find_table(session, table_oid).await? else {
        return Ok(Vec::new());
    };
    let columns = list_columns(session, table_oid).await?;
    let types = load_column_types(session, &columns).await?;
    let (name, mut assignments, mut conditions) = (&table.name, Vec::new(), Vec::new());
    for column in columns
        .iter()
        .filter(|it| it.generation_expression.is_none())
    {
        let column_name = &column.quoted_name;
        match (
            types.format_column(column),
            types.format_mapped_column(column, &format_new_oids),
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
