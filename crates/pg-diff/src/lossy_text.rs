//! Finds the values whose text does not represent them exactly, and that a script therefore cannot restore.

use crate::table::{ColumnPair, TablePair};
use pg_session::Session;
use undo_facts::catalog::load_column_types;
use undo_plan::Result;
use undo_plan::references::LOSSY_VALUE_PREFIX;

/// Returns `TablePair::lossy_text_checks`.
pub(crate) async fn build_text_checks(old: &Session, table: &TablePair) -> Result<Vec<String>> {
    let columns = Vec::from_iter(table.columns.iter().map(|pair| pair.old.clone()));
    let types = load_column_types(old, &columns).await?;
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
