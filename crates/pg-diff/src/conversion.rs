//! Checks that a script stores the old values. PostgreSQL rounds a number or truncates a time on input
//! without an error, and the text of some values does not represent them exactly.

use crate::executor::catalog::Column;
use crate::table::{ColumnPair, Table, TablePair};
use crate::undo::references::{ColumnTypes, LOSSY_VALUE_PREFIX};
use crate::{Result, Session, refuse_request};
use api::ErrorCode;

/// Returns `TablePair::lossy_text_checks`.
pub(crate) async fn build_text_checks(old: &Session, table: &TablePair) -> Result<Vec<String>> {
    let columns = Vec::from_iter(table.columns.iter().map(|pair| pair.old.clone()));
    let types = ColumnTypes::load_types(old, &columns).await?;
    let encodings: Vec<String> = old.query_values("SHOW server_encoding", &[]).await?;
    let format_check = |(index, pair): (usize, &ColumnPair)| {
        // This fails only for a range of `regclass` or similar values, which a script writes by name.
        let value = types
            .format_checked_column(&pair.old, encodings != ["UTF8"])
            .ok()?;
        let is_written = pair
            .new
            .as_ref()
            .unwrap_or(&pair.old)
            .generation_expression
            .is_none();
        (is_written && value.contains(LOSSY_VALUE_PREFIX)).then(|| {
            format!("CASE WHEN starts_with({value}, '{LOSSY_VALUE_PREFIX}') THEN {index} END")
        })
    };
    Ok(table
        .columns
        .iter()
        .enumerate()
        .filter_map(format_check)
        .collect())
}

pub(crate) async fn check_conversions(
    old: &Session,
    new: &Session,
    table: &Table,
    columns: &[ColumnPair],
) -> Result<()> {
    for ColumnPair {
        old: column,
        new: new_column,
        ..
    } in columns
    {
        let Some(new_column) = new_column else {
            continue;
        };
        if new_column.type_name == column.type_name || new_column.generation_expression.is_some() {
            continue;
        }
        let reason = match find_changed_value(old, table, column, new_column).await {
            Ok(None) => continue,
            Ok(Some(value)) => format!("{value:?} would change"),
            Err(error) if error.code == ErrorCode::InvalidValue => error.message,
            Err(error) => return Err(error),
        };
        return Err(refuse_request(format!(
            "in branch {:?}, column {}.{} has type {}, which cannot store the old values of type {} ({reason}); \
             give it the same type in both branches with ALTER TABLE first",
            new.branch, table.name, column.quoted_name, new_column.type_name, column.type_name
        )));
    }
    Ok(())
}

/// Returns the start of a value that the new type changes, or `None` if `old` lacks that type.
async fn find_changed_value(
    old: &Session,
    table: &Table,
    column: &Column,
    new_column: &Column,
) -> Result<Option<String>> {
    let (old_type, new_type) = (&column.type_name, &new_column.type_name);
    let value = format!("t.{}::text COLLATE \"C\"", column.quoted_name);
    let stored = format!("t.{}::text::{new_type}::text", column.quoted_name);
    let condition = if column.is_number() && new_column.is_number() {
        format!("{stored}::numeric <> ({value})::numeric")
    } else {
        format!("{stored}::{old_type}::text <> {value}")
    };
    let target = table.format_source();
    let query = format!("SELECT left({value}, 100) FROM {target} t WHERE {condition} LIMIT 1");
    let find = async {
        let find_type = "SELECT WHERE to_regtype($1) IS NOT NULL";
        if old
            .client
            .query_opt(find_type, &[new_type])
            .await?
            .is_none()
        {
            return Ok(None);
        }
        let row = old.client.query_opt(&query, &[]).await?;
        row.map(|row| row.try_get(0)).transpose()
    };
    old.check_result(find.await).await
}
