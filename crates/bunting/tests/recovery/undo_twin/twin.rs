//! The twin: a branch from before the mistake that gets only the row changes that must remain.

use std::collections::BTreeSet;

use test_cluster::{Client, query_rows};

use super::oracle::{list_changed_columns, list_net_changes};
use super::record::{Record, RowChange, RowId};
use super::schema::{GENERATED_COLUMN, Schema};

fn format_row_changes(table: &str, tag: u64, changes: &[RowChange], is_skipped: bool) -> String {
    let mut sql = String::new();
    for change in list_net_changes(changes) {
        if change.is_target && !is_skipped {
            continue;
        }
        match (&change.old, &change.new) {
            (_, None) => sql += &format!("DELETE FROM {table} WHERE tag = {tag};"),
            (None, Some(row)) => {
                let stored = row.iter().filter(|(column, _)| *column != GENERATED_COLUMN);
                let (columns, values): (Vec<_>, Vec<_>) = stored
                    .map(|(column, value)| (column.as_str(), value.as_str()))
                    .unzip();
                let (columns, values) = (columns.join(", "), values.join(", "));
                sql += &format!("INSERT INTO {table} ({columns}) VALUES ({values});");
            }
            (Some(old), Some(new)) => {
                for column in list_changed_columns(old, new) {
                    let value = &new[column];
                    sql += &format!("UPDATE {table} SET {column} = {value} WHERE tag = {tag};");
                }
            }
        }
    }
    sql
}

/// Replays the other commits' changes, and the mistake's changes of `skipped_rows`. It drops the
/// triggers and constraints first, because the record includes what they wrote.
pub async fn replay_changes(
    twin: &Client,
    schema: &Schema,
    record: &Record,
    skipped_rows: &BTreeSet<RowId>,
) {
    let mut sql = schema.format_drop_constraints() + "DROP FUNCTION record_write CASCADE;";
    for table in schema.tables.iter().filter(|table| table.has_identity) {
        sql += &format!("ALTER TABLE {} ALTER id0 DROP IDENTITY;", table.name);
    }
    for (id, changes) in &record.changes {
        let table = &schema.tables[id.table_index].name;
        sql += &format_row_changes(table, id.tag, changes, skipped_rows.contains(id));
    }
    query_rows(twin, &sql).await;
}
