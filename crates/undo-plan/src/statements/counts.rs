//! Classifies and counts the changes of a table.

use crate::sql::join_list;
use crate::statements::actions::{ID, KEEPS, TID};
use crate::statements::constraints::format_is_reversed;
use crate::statements::stage::MOVES;
use crate::statements::wide_tables::StagedValue;
use crate::target::Target;
use crate::target::TargetColumn;
use outcomes::{RowChangeKind, UndoTable};

const LISTED_VALUE_LENGTH_MAX: usize = 200;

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

/// Selects the `key`, the `old` and `new` texts and `is_kept` of up to `row_count` reversed changes.
pub fn select_listed_rows(target: &Target, key: &str, row_count: usize) -> String {
    let format_version = |side: &str, get_value: fn(&TargetColumn) -> &StagedValue| {
        let values = join_list(target.columns.iter().map(|column| {
            let value = get_value(column).format_value("s");
            format!("CASE WHEN num_nulls({value}) = 0 THEN concat({value}) END COLLATE \"C\"")
        }));
        format!(
            "CASE WHEN s.{side}_version IS NOT NULL THEN ARRAY(
               SELECT left(value, {LISTED_VALUE_LENGTH_MAX} + 1) FROM unnest(ARRAY[{values}]::text[]) value) END AS {side}"
        )
    };
    format!(
        "SELECT {key} AS key, {}, {}, ARRAY[{}]::bool[] AS is_kept
         FROM (SELECT * FROM {} s WHERE {} ORDER BY id LIMIT {row_count}) s",
        format_version("old", |it| &it.old),
        format_version("new", |it| &it.new),
        join_list(target.columns.iter().map(|it| it.format_is_kept("s"))),
        target.staging,
        format_is_reversed("s.id")
    )
}

/// Marks a value of `select_listed_rows` that was cut.
pub fn shorten_value(mut value: String) -> String {
    if let Some((index, _)) = value.char_indices().nth(LISTED_VALUE_LENGTH_MAX) {
        value.replace_range(index.., "…");
    }
    value
}
