//! Counts the executor's actions and lists its conflicts.

use super::constraints::{CONFLICTS, SKIPPED, format_is_reversed};
use super::input::{HEADER_FIELD_COUNT, TableChanges, TableHistory};
use super::plan::{ID, KEEPS, TID};
use super::stage::MOVES;
use super::target::Target;
use crate::spool::Spool;
use crate::sql::decode_field;
use crate::{Result, Session};
use outcomes::{RowChangeKind, UNDO_CONFLICTS_LISTED_MAX, UndoConflict, UndoResult, UndoTable};
use std::sync::Arc;

/// The kind of the staged change `s`.
pub(super) fn format_kind() -> String {
    format!(
        "CASE WHEN num_nulls(s.old_version, s.new_version) = 0 OR EXISTS (TABLE {MOVES}) AND EXISTS (SELECT FROM {MOVES} m WHERE m.id = s.id) \
         THEN 'update' WHEN s.old_version IS NULL THEN 'insert' ELSE 'delete' END"
    )
}

pub(super) fn format_kind_literal(kind: RowChangeKind) -> &'static str {
    match kind {
        RowChangeKind::Delete => "'delete'",
        RowChangeKind::Update => "'update'",
        RowChangeKind::Insert => "'insert'",
    }
}

/// Adds `counts` to the entry of its table, and keeps `tables` sorted.
pub(crate) fn add_counts(tables: &mut Vec<UndoTable>, counts: UndoTable) {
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

pub(super) fn sum_counts(counts: &UndoTable) -> u64 {
    counts.inserted + counts.updated + counts.deleted
}

/// Counts the actions that reverse the rows `s` of `changes` that satisfy `condition`.
pub(super) async fn count_actions(
    session: &Session,
    table: &str,
    changes: &str,
    condition: &str,
) -> Result<UndoTable> {
    let query = format!(
        "SELECT $1::text AS table, count(*) FILTER (WHERE kind = 'delete') AS inserted,
           count(old_version) FILTER (WHERE kind = 'update') AS updated, count(*) FILTER (WHERE kind = 'insert') AS deleted
         FROM (SELECT s.old_version, {} AS kind FROM {changes} s WHERE {condition} OFFSET 0) kinds",
        format_kind()
    );
    let mut records = session.query_records(&query, &[&table]).await?;
    Ok(records.pop().unwrap_or_default())
}

/// Presents the actions of `target` as staged changes.
pub(super) fn select_planned_changes(target: &Target) -> String {
    let select_updates = |table| format!(" UNION ALL SELECT id, true, '(0,0)'::tid FROM {table}");
    let updates = target.directly_updated.as_ref().map(select_updates);
    let (plan, updates) = (&target.plan, updates.unwrap_or_default());
    format!(
        "(SELECT {ID} AS id, nullif({KEEPS}, false) AS old_version, {TID} AS new_version \
         FROM {plan} p WHERE {KEEPS} OR {TID} IS NOT NULL{updates})"
    )
}

pub(super) async fn count_reversed(
    session: &Session,
    table: &str,
    changes: &str,
) -> Result<UndoTable> {
    count_actions(session, table, changes, &format_is_reversed("s.id")).await
}

/// Returns the number of conflicts that it found.
pub(super) async fn count_conflicts(session: &Session, result: &mut UndoResult) -> Result<u64> {
    let query = format!(
        "SELECT unnest(ARRAY[count(DISTINCT id), (SELECT count(*) FROM {SKIPPED}) - count(DISTINCT id)]) \
         FROM {CONFLICTS} WHERE required_id IS NULL"
    );
    let counts: Vec<i64> = session.query_values(&query, &[]).await?;
    result.conflict_count += counts[0] as u64;
    result.dependent_row_count += counts[1] as u64;
    Ok(counts[0] as u64)
}

#[derive(serde::Deserialize)]
struct ListedConflict {
    id: i64,
    #[serde(flatten)]
    conflict: UndoConflict,
}

/// `key` is an expression over `staging` that returns a JSON object. `listed_ids` keeps a row that moved
/// from being listed for both partitions.
pub(super) async fn list_conflicts(
    session: &Session,
    table: &str,
    staging: &str,
    key: &str,
    conflicts: &mut Vec<UndoConflict>,
    listed_ids: &mut Vec<i64>,
) -> Result<()> {
    let query = format!(
        "SELECT DISTINCT ON (id) id, $1::text AS table, {key} AS key, reason FROM {staging} s
         JOIN (SELECT id, min(reason) AS reason FROM {CONFLICTS} WHERE required_id IS NULL GROUP BY id) c USING (id)
         WHERE id <> ALL ($2)
         ORDER BY id LIMIT {}",
        UNDO_CONFLICTS_LISTED_MAX - conflicts.len()
    );
    let records = session
        .query_records(&query, &[&table, &*listed_ids])
        .await?;
    for ListedConflict { id, conflict } in records {
        listed_ids.push(id);
        conflicts.push(conflict);
    }
    Ok(())
}

/// Makes a conflict of each change of a table that can take none.
pub(super) async fn reject_table(
    spool: &Arc<Spool>,
    table: &TableChanges,
    history: Option<&TableHistory>,
    only: Option<RowChangeKind>,
    reason: &str,
    result: &mut UndoResult,
) -> Result<()> {
    for (index, batch) in table.batches.iter().enumerate() {
        let step = history.map(|it| &it.steps[index]);
        for extent in &batch.changes.extents {
            for line in String::from_utf8_lossy(&spool.read_extent(extent).await?).lines() {
                let fields: Vec<&str> = line.split('\t').skip(1).collect();
                let (headers, values) = fields.split_at(2 * HEADER_FIELD_COUNT);
                let (kind, values) =
                    match [0, HEADER_FIELD_COUNT].map(|index| decode_field(headers[index])) {
                        [None, _] => (RowChangeKind::Insert, &values[batch.columns.len()..]),
                        [_, None] => (RowChangeKind::Delete, values),
                        _ => (RowChangeKind::Update, values),
                    };
                // The halves of a copied or moved row are not paired here.
                let may_be_update = step.is_some_and(|step| {
                    step.has_moves || step.may_copy_rows(batch) && kind == RowChangeKind::Delete
                });
                if only.is_some_and(|only| {
                    only != kind && !(only == RowChangeKind::Update && may_be_update)
                }) {
                    continue;
                }
                result.conflict_count += 1;
                if result.conflicts.len() < UNDO_CONFLICTS_LISTED_MAX {
                    let key = batch
                        .columns
                        .iter()
                        .zip(values)
                        .filter(|(column, _)| column.is_complete);
                    result.conflicts.push(UndoConflict {
                        table: table.last_name.clone(),
                        key: key
                            .map(|(column, value)| {
                                (column.definition.name.clone(), decode_field(value))
                            })
                            .collect(),
                        reason: reason.to_owned(),
                    });
                }
            }
        }
    }
    Ok(())
}
