//! Counts the executor's actions and lists its conflicts.

use outcomes::{Change, ColumnValues, RowDifference, UNDO_ROWS_LISTED_MAX};
use outcomes::{RowChangeKind, UNDO_CONFLICTS_LISTED_MAX, UndoConflict, UndoResult, UndoTable};
use pg_session::Session;
use pg_session::spool::Spool;
use std::sync::Arc;
use undo_plan::Result;
use undo_plan::changes::{HEADER_FIELD_COUNT, TableChanges, TableHistory};
use undo_plan::sql::decode_field;
use undo_plan::statements::constraints::{CONFLICTS, SKIPPED, format_is_reversed};
use undo_plan::statements::counts::format_kind;
use undo_plan::statements::counts::select_listed_rows;
use undo_plan::statements::counts::shorten_value;
use undo_plan::target::Target;

/// Counts the actions that reverse the rows `s` of `changes` that satisfy `condition`.
pub(crate) async fn count_actions(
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

pub(crate) async fn count_reversed(
    session: &Session,
    table: &str,
    changes: &str,
) -> Result<UndoTable> {
    count_actions(session, table, changes, &format_is_reversed("s.id")).await
}

/// Returns the number of conflicts that it found.
pub(crate) async fn count_conflicts(session: &Session, result: &mut UndoResult) -> Result<u64> {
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
pub(crate) async fn list_conflicts(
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
pub(crate) async fn reject_table(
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

#[derive(serde::Deserialize)]
struct ListedRow {
    key: ColumnValues,
    /// By column, if the change has that version.
    old: Option<Vec<Option<String>>>,
    new: Option<Vec<Option<String>>>,
    is_kept: Vec<bool>,
}

/// Adds the first reversed changes of `target` to `rows`. `key` is that of its `StagedSet`.
pub(crate) async fn list_rows(
    session: &Session,
    target: &Target<'_>,
    key: &str,
    rows: &mut Vec<RowDifference>,
) -> Result<()> {
    if rows.len() == UNDO_ROWS_LISTED_MAX {
        return Ok(());
    }
    let query = select_listed_rows(target, key, UNDO_ROWS_LISTED_MAX - rows.len());
    for ListedRow {
        key,
        old,
        new,
        is_kept,
    } in session.query_records(&query, &[]).await?
    {
        let change = match (&old, &new) {
            (_, None) => Change::Missing,
            (None, _) => Change::Added,
            _ => Change::Changed,
        };
        let name_values = |values: Vec<Option<String>>| {
            let columns = target.columns.iter().zip(values).zip(&is_kept);
            let listed = columns.filter(|((column, _), is_kept)| match change {
                Change::Changed => !**is_kept,
                Change::Missing | Change::Added => !key.contains_key(&column.definition.name),
            });
            ColumnValues::from_iter(listed.map(|((column, value), _)| {
                (column.definition.name.clone(), value.map(shorten_value))
            }))
        };
        rows.push(RowDifference {
            change,
            table: target.table.root_name.clone(),
            old: old.map(name_values),
            new: new.map(name_values),
            key,
        });
    }
    Ok(())
}
