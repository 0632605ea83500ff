//! Decides from the recorded row changes alone which rows an undo must reverse.

use std::collections::{BTreeMap, BTreeSet};

use super::outcomes::Outcomes;
use super::record::{Record, Row, RowChange, RowId, get_key};
use super::schema::{GENERATED_COLUMN, Schema, Table};

/// Combines the consecutive changes of the mistake, and those of the other commits.
pub fn list_net_changes(changes: &[RowChange]) -> Vec<RowChange> {
    let runs = changes.chunk_by(|left, right| left.is_target == right.is_target);
    runs.map(|run| RowChange {
        new: run[run.len() - 1].new.clone(),
        partition_oids: [
            run[0].partition_oids[0].clone(),
            run[run.len() - 1].partition_oids[1].clone(),
        ],
        is_traceable: run.iter().all(|change| change.is_traceable),
        ..run[0].clone()
    })
    .collect()
}

pub fn list_changed_columns<'a>(old: &'a Row, new: &'a Row) -> impl Iterator<Item = &'a String> {
    old.keys()
        .filter(|column| *column != GENERATED_COLUMN && old[*column] != new[*column])
}

/// If another commit wrote a row between two changes of the mistake, the earlier change is a conflict
/// of its own unless it can be merged. It then remains, like a change of another commit.
pub fn separate_overwritten_changes(schema: &Schema, record: &mut Record, merges_columns: bool) {
    for (id, changes) in &mut record.changes {
        let Some(last) = changes.iter().rposition(|change| change.is_target) else {
            continue;
        };
        let table = &schema.tables[id.table_index];
        let Some(start) = (0..last).rfind(|&index| {
            (index == 0 || !changes[index - 1].is_target)
                && reverse_changes(table, &changes[index..=last], merges_columns).is_err()
        }) else {
            continue;
        };
        let end = (start..last)
            .find(|&index| !changes[index].is_target)
            .unwrap();
        for change in list_net_changes(&changes[..end]) {
            if change.is_target && change.old != change.new {
                record.separate_conflicts.push(*id);
            }
        }
        for change in &mut changes[..end] {
            change.is_separated = std::mem::take(&mut change.is_target);
        }
    }
}

struct WrittenAgain;

/// Returns the row without the mistake's changes.
fn reverse_changes(
    table: &Table,
    changes: &[RowChange],
    mut merges_columns: bool,
) -> Result<Option<Row>, WrittenAgain> {
    let mut row = changes[changes.len() - 1].new.clone();
    let mut is_written_again = false;
    for change in list_net_changes(changes).into_iter().rev() {
        is_written_again |= !change.is_target;
        merges_columns &= change.is_target || change.is_traceable;
        if !change.is_target || change.old == change.new {
            continue;
        }
        if !is_written_again {
            row = change.old;
            continue;
        }
        let (Some(new), Some(current)) = (&change.new, &mut row) else {
            return Err(WrittenAgain);
        };
        // An insert and a move to another partition set every column.
        let sets_all_columns = change.partition_oids[0] != change.partition_oids[1];
        let has_same_key = table.has_key
            && get_key(Some(current), &table.key_columns) == get_key(Some(new), &table.key_columns);
        if !merges_columns || !has_same_key || (sets_all_columns && current != new) {
            return Err(WrittenAgain);
        }
        let Some(old) = &change.old else {
            row = None;
            continue;
        };
        for column in list_changed_columns(old, new) {
            if current[column] != new[column] {
                return Err(WrittenAgain);
            }
            current.insert(column.clone(), old[column].clone());
        }
    }
    Ok(row)
}

/// Returns each row that the mistake deleted, with a row of the same key that it inserted.
/// An undo may treat the two as one updated row.
fn list_replacements(schema: &Schema, record: &Record) -> Vec<[RowId; 2]> {
    let (mut deleted, mut inserted) = (Vec::new(), Vec::new());
    for (id, changes) in &record.changes {
        let table = &schema.tables[id.table_index];
        let get_table_key = |row: &Row| (id.table_index, get_key(Some(row), &table.key_columns));
        let mistakes = changes
            .iter()
            .filter(|change| (change.is_target || change.is_separated) && table.has_key);
        let keys = mistakes
            .clone()
            .flat_map(|change| [&change.old, &change.new])
            .flatten();
        let keys = keys.map(|row| (get_table_key(row), *id));
        if mistakes.clone().any(|change| change.old.is_none()) {
            inserted.extend(keys);
        } else if mistakes.clone().any(|change| change.new.is_none()) {
            deleted.extend(keys);
        }
    }
    let mut pairs = Vec::new();
    for (key, deleted_id) in &deleted {
        let matches = inserted.iter().filter(|(other_key, _)| other_key == key);
        pairs.extend(matches.map(|(_, inserted_id)| [*deleted_id, *inserted_id]));
    }
    pairs
}

/// Whether `inserted` had the key of `deleted` when another commit's write separated its insert from a later change.
fn is_separated_replacement(
    schema: &Schema,
    record: &Record,
    [deleted, inserted]: &[RowId; 2],
) -> bool {
    let columns = &schema.tables[deleted.table_index].key_columns;
    let first = record.changes[deleted].iter().find(|it| it.is_target);
    let last = record.changes[inserted].iter().rfind(|it| it.is_separated);
    first.zip(last).is_some_and(|(first, last)| {
        get_key(first.old.as_ref(), columns) == get_key(last.new.as_ref(), columns)
    })
}

/// Whether the mistake inserted the row, another commit has deleted it, and none of `rows` has its key.
fn is_vanished_insert(
    schema: &Schema,
    record: &Record,
    id: RowId,
    rows: &BTreeMap<RowId, Row>,
) -> bool {
    let table = &schema.tables[id.table_index];
    let first = record.changes[&id].iter().find(|it| it.is_target);
    let has_inserted_key = |(other, row): (&RowId, &Row)| {
        let changes = list_net_changes(&record.changes[&id]);
        let inserted = changes.iter().take_while(|it| it.is_target).last();
        table.has_key
            && other.table_index == id.table_index
            && get_key(Some(row), &table.key_columns)
                == get_key(inserted.and_then(|it| it.new.as_ref()), &table.key_columns)
    };
    first.is_some_and(|it| it.old.is_none())
        && !rows.contains_key(&id)
        && !rows.iter().any(has_inserted_key)
}

/// Whether such a row may still be a conflict: it was written after the undo or its script had read the log, the mistake
/// wrote it again, it moved, or it may be one half of another row's move.
fn may_have_returned(record: &Record, id: RowId) -> bool {
    let changes = &record.changes[&id];
    let is_move =
        |change: &RowChange| matches!(&change.partition_oids, [Some(old), Some(new)] if old != new);
    let mut rows = record.changes.iter();
    list_net_changes(changes)[1..].iter().any(|it| it.is_target)
        || changes.iter().any(|it| it.is_after_script || is_move(it))
        || record
            .committed_rows
            .iter()
            .any(|rows| rows.contains_key(&id))
        || rows.any(|(other, changes)| {
            other.table_index == id.table_index
                && changes.iter().any(|it| it.is_target && is_move(it))
        })
}

/// The two sets of skipped rows differ only for replacements, and where reversals exclude each
/// other, as when two commits of the mistake each deleted a row with the same unique value.
#[derive(Default)]
pub struct Verdict {
    /// The reversed value of each row that was not written again, or can be merged.
    pub reversals: BTreeMap<RowId, Option<Row>>,
    pub written_again: BTreeSet<RowId>,
    /// No correct undo reverses these rows.
    pub required_skips: BTreeSet<RowId>,
    /// Every correct undo reverses all other rows.
    pub permitted_skips: BTreeSet<RowId>,
}

pub fn compute_verdict(schema: &Schema, record: &Record, merges_columns: bool) -> Verdict {
    let (mut verdict, mut doubtful_ids) = (Verdict::default(), Vec::new());
    let replacements = &list_replacements(schema, record);
    for (id, changes) in &record.changes {
        match reverse_changes(&schema.tables[id.table_index], changes, merges_columns) {
            Ok(row) if row.as_ref() == record.current.rows.get(id) => {}
            Ok(row) => {
                verdict.reversals.insert(*id, row);
            }
            Err(WrittenAgain) if is_vanished_insert(schema, record, *id, &record.current.rows) => {
                let is_replacement = replacements.iter().any(|pair| pair.contains(id));
                doubtful_ids
                    .extend((is_replacement || may_have_returned(record, *id)).then_some(*id));
            }
            // The open transaction has reused its key. The undo writes no such row, so it may precede that commit.
            Err(WrittenAgain)
                if (record.committed_rows.iter())
                    .any(|rows| is_vanished_insert(schema, record, *id, rows)) =>
            {
                doubtful_ids.push(*id);
            }
            Err(WrittenAgain) => {
                verdict.written_again.insert(*id);
            }
        }
    }
    let mut outcomes = Outcomes {
        schema,
        record,
        rows: record
            .current
            .rows
            .iter()
            .map(|(id, row)| (*id, vec![Some(row)]))
            .collect(),
        is_certain: true,
    };

    let mut skips = verdict.written_again.clone();
    for is_certain in [true, false] {
        outcomes.is_certain = is_certain;
        skips.extend(doubtful_ids.iter().filter(|_| !is_certain));
        loop {
            for (id, reversed) in &verdict.reversals {
                let (current, reversed) = (record.current.rows.get(id), reversed.as_ref());
                let values = if verdict.required_skips.contains(id) {
                    vec![current]
                } else if is_certain || skips.contains(id) {
                    vec![current, reversed]
                } else {
                    vec![reversed]
                };
                outcomes.rows.insert(*id, values);
            }
            let previous_count = skips.len();
            for (id, reversed) in &verdict.reversals {
                let values = outcomes.rows.insert(*id, vec![reversed.as_ref()]).unwrap();
                if outcomes.violates_constraint(*id, record.current.rows.get(id), reversed.as_ref())
                {
                    skips.insert(*id);
                }
                outcomes.rows.insert(*id, values);
            }
            if is_certain {
                verdict.required_skips.clone_from(&skips);
            } else {
                for pair in replacements {
                    if is_separated_replacement(schema, record, pair) {
                        skips.insert(pair[0]);
                    } else if pair.iter().any(|id| skips.contains(id)) {
                        skips.extend(pair);
                    }
                }
            }
            if skips.len() == previous_count {
                break;
            }
        }
    }
    verdict.permitted_skips = skips;
    verdict
}
