//! Compares the JSON result of an undo with the oracle's verdict.

use serde_json::Value;

use super::oracle::Verdict;
use super::record::{Record, RowId, get_key};
use super::schema::Schema;

/// Returns `text` as `quote_nullable` and `get_key` do.
fn format_key_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "e" } else { "" };
    let text = text.replace('\\', r"\\").replace('\'', "''");
    format!("{prefix}'{}'", text.to_lowercase())
}

/// Whether `conflict` names the table of row `id`, and a key that the row has had.
fn is_conflict_of_row(
    schema: &Schema,
    record: &Record,
    conflict: &api::UndoConflict,
    id: RowId,
) -> bool {
    let table = &schema.tables[id.table_index];
    if conflict.table != format!("public.{}", table.name) {
        return false;
    }
    if !table.has_key {
        return true;
    }
    let values = serde_json::to_value(&conflict.key).unwrap();
    let columns = table.key_columns.iter();
    let key = columns
        .map(|column| values[column].as_str().map(format_key_literal))
        .collect();
    let mut versions = record.changes[&id]
        .iter()
        .flat_map(|change| [&change.old, &change.new]);
    versions.any(|row| row.is_some() && get_key(row.as_ref(), &table.key_columns) == key)
}

pub fn check_report(schema: &Schema, record: &Record, verdict: &Verdict, json: &Value) {
    let result: api::UndoResult = serde_json::from_value(json.clone()).unwrap();
    let Verdict {
        required_skips,
        permitted_skips,
        ..
    } = verdict;
    for conflict in &result.conflicts {
        assert!(
            permitted_skips
                .iter()
                .chain(&record.separate_conflicts)
                .any(|id| is_conflict_of_row(schema, record, conflict, *id)),
            "false conflict: {conflict:?}"
        );
    }
    if result.conflicts.len() < api::UNDO_CONFLICTS_LISTED_MAX {
        assert_eq!(result.conflicts.len() as u64, result.conflict_count);
        for id in verdict
            .written_again
            .iter()
            .chain(&record.separate_conflicts)
        {
            assert!(
                result
                    .conflicts
                    .iter()
                    .any(|conflict| is_conflict_of_row(schema, record, conflict, *id)),
                "missed conflict: {id:?} with {:?} is not in {json}",
                record.changes[id]
            );
        }
    }
    assert!(
        result.conflict_count > 0 || required_skips.is_empty(),
        "missed conflicts: {required_skips:?}"
    );
    let skipped_count = (result.conflict_count + result.dependent_row_count) as usize;
    assert!(
        skipped_count <= permitted_skips.len() + record.separate_conflicts.len(),
        "only {permitted_skips:?} may be skipped: {json}"
    );
    if required_skips != permitted_skips || result.error.is_some() {
        return;
    }
    for (index, table) in schema.tables.iter().enumerate() {
        let [mut inserted, mut updated, mut deleted] = [0; 3];
        for (id, reversed) in &verdict.reversals {
            if id.table_index == index && !required_skips.contains(id) {
                match (record.current.rows.get(id), reversed) {
                    (None, _) => inserted += 1,
                    (_, None) => deleted += 1,
                    _ => updated += 1,
                }
            }
        }
        let name = format!("public.{}", table.name);
        let counts = result.tables.iter().find(|counts| counts.table == name);
        let counts = counts.cloned().unwrap_or_default();
        // A deletion and an insertion of one key may count as an update.
        assert_eq!(
            [
                counts.inserted + counts.updated,
                counts.deleted + counts.updated
            ],
            [inserted + updated, deleted + updated],
            "added and removed row versions of {name}: {json}"
        );
    }
}
