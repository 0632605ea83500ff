//! Finds the updates by which an earlier undo exchanged a row for another with its key, and the deletes by which
//! it moved a row to another partition.
//!
//! The ledger lists them, unless an earlier release wrote the entry. Then the log does:
//! an undo updates a row that its commits inserted only if another row gets that key back.

use crate::ledger::list_earlier_undos;
use crate::lineage::{CommitPages, read_write_counts};
use crate::rewrites::{find_relation, list_rewrites};
use crate::sessions::{Snapshots, open_session};
use outcomes::ErrorCode;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;
use types::changes::{Change, ChangeQuery, Commit, CommitSelection, Operation, Position};
use types::{Lsn, RelationId};
use undo_plan::Result;
use undo_plan::ledger::EarlierUndo;
use undo_plan::positions::{Absence, Cut};

const FIRST_SEARCH_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the cut at the start of `lsns`, which are those of consecutive commits.
async fn find_start(snapshots: &dyn Snapshots, lsns: Range<Lsn>) -> Result<Cut> {
    let mut selection = CommitSelection::Commits(vec![lsns.end]);
    let (mut searched_from, mut interval) = (None, FIRST_SEARCH_INTERVAL);
    loop {
        let query = ChangeQuery {
            selection,
            relations: None,
        };
        let until = match (snapshots.resolve_changes(query).await, searched_from) {
            (Err(error), Some(until))
                if matches!(
                    error.code,
                    ErrorCode::TimeOutOfRange | ErrorCode::LimitExceeded
                ) && interval.as_micros() > 1 =>
            {
                interval /= 2;
                until
            }
            (result, _) => {
                let commits = result?.commits;
                if let Some(commit) = commits.iter().rfind(|it| it.before <= lsns.start) {
                    return Ok(Cut {
                        lsn: lsns.start,
                        time: commit.time,
                    });
                }
                let since = searched_from.map_or_else(|| commits[0].time, |until| until - interval);
                interval *= 2;
                since
            }
        };
        searched_from = Some(until);
        selection = CommitSelection::Period {
            since: until - interval,
            until,
        };
    }
}

/// Returns the positions at `end` of the rows that the commits of `ranges` inserted, or `None` if any row may be one.
/// Those commits have replaced no row unless they also deleted one.
async fn list_inserted_rows(
    snapshots: &dyn Snapshots,
    table_oid: u32,
    ranges: &[&EarlierUndo],
    cuts: Range<Cut>,
) -> Result<Option<HashSet<Position>>> {
    let before = open_session(snapshots, cuts.start.lsn).await?;
    let Some(table) = find_relation(&before, table_oid).await? else {
        return Ok(None);
    };
    let rewrites = list_rewrites(snapshots, table_oid, table.file, cuts.clone()).await?;
    // An earlier release deletes the entries of an undo that it reverses.
    let undos =
        list_earlier_undos(&open_session(snapshots, cuts.end.lsn).await?, table_oid).await?;
    let mut files = vec![table.file];
    files.extend(rewrites.iter().filter_map(|it| it.new_file));
    let (mut positions, mut has_inserts, mut has_deletes) = (HashSet::new(), false, false);
    for file in files {
        let mut pages = CommitPages::new(snapshots, cuts.clone(), Some(file));
        while let Some(commits) = pages.read_page().await? {
            for mut commit in commits {
                let is_reversed = ranges.iter().any(|it| it.covers_commit(&commit));
                has_deletes |= is_reversed && commit.dropped_relations.contains(&file);
                let mut replaced = HashSet::new();
                if is_reversed {
                    let writes = classify_writes(snapshots, table_oid, file, &undos, &mut commit);
                    replaced = Box::pin(writes).await?.replaced;
                }
                for change in &mut commit.changes {
                    if change.operation == Operation::MoveOut {
                        change.operation = Operation::Delete;
                    }
                }
                for row in commit.list_row_changes(|_| Some(0)) {
                    let is_replaced = row.old.is_some_and(|old| replaced.contains(&old.1));
                    has_inserts |= is_reversed && row.old.is_none() || is_replaced;
                    has_deletes |= is_reversed && row.new.is_none() || is_replaced;
                    if row.old.map_or(is_reversed, |old| positions.remove(&old.1)) || is_replaced {
                        positions.extend(row.new.map(|new| new.1));
                    }
                }
            }
        }
    }
    if !has_inserts || !has_deletes {
        return Ok(Some(HashSet::new()));
    }
    Ok(rewrites.is_empty().then_some(positions))
}

/// Whether `commit` inserted a row into another partition of the table that `table_oid` is a partition of.
async fn inserts_into_sibling(
    snapshots: &dyn Snapshots,
    table_oid: u32,
    commit: &Commit,
) -> Result<bool> {
    let query = "SELECT relfilenode FROM pg_partition_tree(pg_partition_root($1::oid)) JOIN pg_class ON oid = relid WHERE oid <> $1";
    let session = open_session(snapshots, commit.after).await?;
    let filenodes: Vec<u32> = session.query_values(query, &[&table_oid]).await?;
    let mut counts = read_write_counts(snapshots, commit).await?.into_iter();
    Ok(counts.any(|(file, it)| it.inserted_row_count > 0 && filenodes.contains(&file.file_number)))
}

/// The versions in one file that a commit removed, if that commit is an undo.
#[derive(Default)]
pub struct UndoWrites {
    /// It may have updated these to another row.
    pub replaced: HashSet<Position>,
    /// It deleted these, and may have inserted their rows into another partition.
    /// The position of `Absence::Moved` means that the `replaced` rows may have moved too.
    pub moved: HashSet<Position>,
}

/// Makes one update of the delete of each of `positions` and the insert with the same index.
fn join_reinserted_rows(commit: &mut Commit, file: RelationId, positions: &[Position]) {
    let is_half = |it: &Change| {
        it.relation == file && matches!(it.operation, Operation::Delete | Operation::Insert)
    };
    let rows = || {
        commit
            .changes
            .iter()
            .filter(|it| is_half(it))
            .flat_map(|it| it.iter_rows())
    };
    let deleted = HashSet::<_>::from_iter(rows().filter_map(|row| Some(row.old?.1)));
    let pairs = positions
        .iter()
        .copied()
        .zip(rows().filter_map(|row| Some(row.new?.1)));
    let successors = HashMap::<_, _>::from_iter(pairs.filter(|(old, _)| deleted.contains(old)));
    let inserted = HashSet::<_>::from_iter(successors.values());
    for change in std::mem::take(&mut commit.changes) {
        if !is_half(&change) {
            commit.changes.push(change);
            continue;
        }
        let positions = (0..change.row_count).map(|index| change.first.add_items(index));
        for first in positions.filter(|it| !inserted.contains(it)) {
            let operation = successors
                .get(&first)
                .map_or(change.operation, |new| Operation::Update(*new));
            commit.changes.push(Change {
                operation,
                first,
                row_count: 1,
                ..change
            });
        }
    }
}

/// Also joins the halves of the rows that `commit` has deleted and inserted again. `undos` are all entries of the table.
pub(crate) async fn classify_writes(
    snapshots: &dyn Snapshots,
    table_oid: u32,
    file: RelationId,
    undos: &[EarlierUndo],
    commit: &mut Commit,
) -> Result<UndoWrites> {
    let ranges = Vec::from_iter(undos.iter().filter(|it| it.is_commit(commit)));
    let Some(first) = ranges.iter().min_by_key(|it| it.get_lsns().start) else {
        return Ok(UndoWrites::default());
    };
    if let Some(undo) = ranges.iter().find(|it| !it.reinserted_positions.is_empty()) {
        join_reinserted_rows(commit, file, &undo.reinserted_positions);
    }
    let lists = Vec::from_iter(
        ranges
            .iter()
            .filter_map(|it| it.replaced_positions.as_ref()),
    );
    let is_candidate =
        |position: &Position| lists.is_empty() || lists.iter().any(|it| it.contains(position));
    let UndoWrites {
        mut replaced,
        mut moved,
    } = UndoWrites::default();
    let changes = commit.changes.iter().filter(|it| it.relation == file);
    for row in changes.flat_map(|it| it.iter_rows()) {
        let positions = if row.new.is_some() {
            &mut replaced
        } else {
            &mut moved
        };
        positions.extend(row.old.map(|old| old.1).filter(is_candidate));
    }
    if !lists.is_empty() {
        moved.extend(Some(Absence::Moved.get_position()).filter(is_candidate));
        return Ok(UndoWrites { replaced, moved });
    }
    if !moved.is_empty() && !inserts_into_sibling(snapshots, table_oid, commit).await? {
        moved.clear();
    }
    if !replaced.is_empty() {
        let list_rows = async {
            let cuts =
                find_start(snapshots, first.get_lsns()).await?..Cut::enclose_commit(commit).start;
            list_inserted_rows(snapshots, table_oid, &ranges, cuts).await
        };
        match list_rows.await {
            Ok(Some(inserted)) => replaced.retain(|it| inserted.contains(it)),
            Err(error) if error.code != ErrorCode::TimeOutOfRange => return Err(error),
            _ => {}
        }
    }
    Ok(UndoWrites { replaced, moved })
}
