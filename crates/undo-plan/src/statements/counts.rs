//! Classifies and counts the changes of a table.

use crate::statements::actions::{ID, KEEPS, TID};
use crate::statements::stage::MOVES;
use crate::target::Target;
use outcomes::{RowChangeKind, UndoTable};

/// The kind of the staged change `s`.
pub fn format_kind() -> String {
    format!(
        "CASE WHEN num_nulls(s.old_version, s.new_version) = 0 OR EXISTS (TABLE {MOVES}) AND EXISTS (SELECT FROM {MOVES} m WHERE m.id = s.id) \
         THEN 'update' WHEN s.old_version IS NULL THEN 'insert' ELSE 'delete' END"
    )
}

pub fn format_kind_literal(kind: RowChangeKind) -> &'static str {
    match kind {
        RowChangeKind::Delete => "'delete'",
        RowChangeKind::Update => "'update'",
        RowChangeKind::Insert => "'insert'",
    }
}

/// Adds `counts` to the entry of its table, and keeps `tables` sorted.
pub fn add_counts(tables: &mut Vec<UndoTable>, counts: UndoTable) {
    match tables.binary_search_by(|entry| entry.table.cmp(&counts.table)) {
        Ok(index) => {
            tables[index].inserted += counts.inserted;
            tables[index].updated += counts.updated;
            tables[index].deleted += counts.deleted;
        }
        Err(_) if sum_counts(&counts) == 0 => {}
        Err(index) => tables.insert(index, counts),
    }
}

pub fn sum_counts(counts: &UndoTable) -> u64 {
    counts.inserted + counts.updated + counts.deleted
}

/// Presents the actions of `target` as staged changes.
pub fn select_planned_changes(target: &Target) -> String {
    let select_updates = |table| format!(" UNION ALL SELECT id, true, '(0,0)'::tid FROM {table}");
    let updates = target.directly_updated.as_ref().map(select_updates);
    let (plan, updates) = (&target.plan, updates.unwrap_or_default());
    format!(
        "(SELECT {ID} AS id, nullif({KEEPS}, false) AS old_version, {TID} AS new_version \
         FROM {plan} p WHERE {KEEPS} OR {TID} IS NOT NULL{updates})"
    )
}
