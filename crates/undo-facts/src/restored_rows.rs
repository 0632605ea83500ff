//! Links a deleted row with the version by which an earlier undo restored it, which the log does not.
//!
//! The deleted row gets a placeholder `ctid`. A row that such an undo inserted continues it if all their
//! values are equal. A row that keeps its placeholder is deleted, unless `has_unmatched_versions`.

use crate::catalog::list_columns;
use crate::rewrites::{SELECT_POSITION, find_relation};
use crate::sessions::{Snapshots, open_session};
use crate::versions::{CHUNK_ROW_COUNT_MAX, select_by_position};
use pg_session::Session;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use types::Lsn;
use types::changes::Position;
use undo_plan::Result;
use undo_plan::ledger::EarlierUndo;
use undo_plan::positions::Absence;
use undo_plan::rewrites::{format_digest, list_copied_columns};

#[derive(Default)]
pub struct DeletedRows {
    /// By a snapshot that still has the row, and by its position there.
    placeholders: BTreeMap<Lsn, BTreeMap<Position, Position>>,
    row_count: u32,
    /// The snapshots before the undos. A repetition restores the rows that the reversal of an undo has deleted.
    undo_lsns: Vec<Lsn>,
    /// An undo may have restored one of the remaining rows by an update, or with other values.
    has_unmatched_versions: bool,
}

/// What an earlier undo did to one table.
pub struct UndoCommit<'a> {
    pub lsns: Range<Lsn>,
    /// The commits that it reversed.
    pub ranges: &'a [&'a EarlierUndo],
    pub inserted: Vec<Position>,
    pub has_updates: bool,
}

#[derive(Deserialize)]
pub struct RowDigest {
    pub position: Position,
    digest: String,
}

/// Reads the rows at `positions`, or all. A digest covers the columns `names`.
pub(crate) async fn read_digests(
    session: &Session,
    table_oid: u32,
    names: &[String],
    positions: Option<&[Position]>,
) -> Result<Vec<RowDigest>> {
    let Some(table) = find_relation(session, table_oid).await? else {
        return Ok(Vec::new());
    };
    let (digest, name) = (format_digest(names), table.name);
    let query = format!("SELECT {SELECT_POSITION}, {digest} AS digest FROM ONLY {name} t");
    let Some(positions) = positions else {
        return session.query_records(&query, &[]).await;
    };
    let mut rows = Vec::new();
    for chunk in positions.chunks(CHUNK_ROW_COUNT_MAX) {
        let query = select_by_position(&query, chunk.iter().copied());
        rows.extend(session.query_records(&query, &[]).await?);
    }
    Ok(rows)
}

impl DeletedRows {
    /// Returns the placeholder for the row that the snapshot at `lsn` has at `position`.
    pub fn add_row(&mut self, lsn: Lsn, position: Position) -> Position {
        let placeholder = Position {
            block: Absence::Untraceable as u32 + 1 + (self.row_count >> 15),
            item: 1 + (self.row_count & 0x7fff) as u16,
        };
        self.row_count += 1;
        let rows = self.placeholders.entry(lsn).or_default();
        rows.insert(position, placeholder);
        placeholder
    }

    /// Returns the placeholders of the rows that certainly were not restored.
    pub fn list_unrestored(&self) -> Vec<Position> {
        let rows = self
            .placeholders
            .values()
            .filter(|_| !self.has_unmatched_versions);
        rows.flat_map(BTreeMap::values).copied().collect()
    }

    /// Returns pairs of a placeholder and a version that `undo` inserted. A row that it has itself deleted and
    /// inserted gets none: its values have changed, possibly to those of another such row.
    pub async fn match_versions(
        &mut self,
        snapshots: &dyn Snapshots,
        table_oid: u32,
        undo: UndoCommit<'_>,
    ) -> Result<Vec<(Position, Position)>> {
        let (mut pairs, mut inserted) = (Vec::new(), undo.inserted);
        let mut lsns = Vec::from_iter(self.placeholders.keys().copied());
        lsns.retain(|lsn| undo.ranges.iter().any(|it| it.covers_lsn(*lsn)));
        lsns.extend(self.undo_lsns.iter().rev());
        self.undo_lsns.push(undo.lsns.start);
        for earlier_lsn in &lsns {
            let placeholders = self.placeholders.entry(*earlier_lsn).or_default();
            if inserted.is_empty() || placeholders.is_empty() {
                continue;
            }
            let (before, after) = tokio::try_join!(
                open_session(snapshots, *earlier_lsn),
                open_session(snapshots, undo.lsns.end)
            )?;
            let (old_columns, new_columns) = tokio::try_join!(
                list_columns(&before, table_oid),
                list_columns(&after, table_oid)
            )?;
            let [old_names, new_names] = list_copied_columns(&old_columns, &new_columns, &[]);
            let deleted = Vec::from_iter(placeholders.keys().copied());
            let mut candidates = HashMap::<String, Vec<Position>>::new();
            for row in read_digests(&before, table_oid, &old_names, Some(&deleted)).await? {
                candidates.entry(row.digest).or_default().push(row.position);
            }
            let positions = std::mem::take(&mut inserted);
            for row in read_digests(&after, table_oid, &new_names, Some(&positions)).await? {
                let old = candidates.get_mut(&row.digest).and_then(Vec::pop);
                match old.and_then(|old| placeholders.remove(&old)) {
                    Some(placeholder) => pairs.push((placeholder, row.position)),
                    None => inserted.push(row.position),
                }
            }
        }
        self.has_unmatched_versions |= (undo.has_updates || !inserted.is_empty())
            && self.placeholders.values().any(|rows| !rows.is_empty());
        Ok(pairs)
    }
}
