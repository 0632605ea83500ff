//! Follows rows through a commit whose rewrites of a table were `ALTER TABLE`s.
//!
//! **Invariant:** provenance shows that each ran without synchronized scans. So the n-th live row of the old file
//! is the source of the n-th insert into the new one, and the log has every other write.

use super::lineage::{Absence, PositionMap, write_successor};
use super::versions::format_tid;
use crate::spool::{LineWriter, Spool};
use crate::{Result, Session};
use futures::TryStreamExt;
use outcomes::ErrorCode;
use std::collections::HashMap;
use std::sync::Arc;
use types::RelationId;
use types::changes::{Change, Operation, Position};

#[derive(Clone, Copy, Debug, PartialEq)]
struct Row {
    position: Position,
    /// Its index among the rows before the commit, or `None` if the commit inserted it.
    origin: Option<u32>,
    is_written: bool,
}

/// Returns the positions of the rows of `table`, in ascending order.
pub(super) async fn read_positions(session: &Session, table: &str) -> Result<Vec<Position>> {
    let parse_line = |line: &[u8]| {
        let (block, item) = str::from_utf8(line)
            .ok()?
            .trim_matches(['(', ')', '\n'])
            .split_once(',')?;
        let (block, item) = (block.parse().ok()?, item.parse().ok()?);
        Some(Position { block, item })
    };
    let query = format!("SELECT ctid FROM ONLY {table}");
    let (mut lines, mut positions) = (session.copy_lines(&query).await?, Vec::new());
    while let Some(line) = session.check_result(lines.try_next().await).await? {
        let error = || ErrorCode::Internal.with_message("expected a ctid");
        positions.push(parse_line(&line).ok_or_else(error)?);
    }
    positions.sort_unstable();
    Ok(positions)
}

pub(super) struct LoggedRewrite {
    pub changes: Vec<Change>,
    /// The table's files, from that before the commit to that after it.
    pub files: Vec<RelationId>,
    /// Those of the rows before the commit, in ascending order.
    pub positions: Vec<Position>,
    /// After the commit.
    pub row_count: usize,
}

impl LoggedRewrite {
    /// Returns the rows after the commit. One that it deleted or moved has the position of that `Absence`.
    /// Returns `None` if the log contradicts `row_count`.
    fn follow_rows(&self) -> Option<Vec<Row>> {
        let (mut rows, mut removed) = (Vec::<Row>::new(), Vec::new());
        rows.extend((0..).zip(&self.positions).map(|(index, position)| Row {
            position: *position,
            origin: Some(index),
            is_written: false,
        }));
        for (file_index, file) in self.files.iter().enumerate() {
            let (mut inserted, mut successors) = (Vec::new(), HashMap::new());
            for change in self.changes.iter().filter(|it| it.relation == *file) {
                let absence = if change.operation == Operation::MoveOut {
                    Absence::Moved
                } else {
                    Absence::Deleted
                };
                for row in change.iter_rows() {
                    let new = row.new.map_or(absence.get_position(), |it| it.1);
                    match row.old {
                        Some((_, old)) => successors.extend([(old, new)]),
                        None => inserted.push(new),
                    }
                }
            }
            inserted.sort_unstable();
            let copy_count = if file_index == 0 { 0 } else { rows.len() };
            let (copies, added) = inserted.split_at_checked(copy_count)?;
            for (row, copy) in rows.iter_mut().zip(copies) {
                row.position = *copy;
            }
            rows.extend(added.iter().map(|position| Row {
                position: *position,
                origin: None,
                is_written: true,
            }));
            for row in &mut rows {
                while let Some(successor) = successors.remove(&row.position) {
                    (row.position, row.is_written) = (successor, true);
                }
            }
            if !successors.is_empty() {
                return None;
            }
            removed.extend(
                rows.extract_if(.., |row| row.position.block >= Absence::Untraceable as u32),
            );
            rows.sort_unstable_by_key(|row| row.position);
        }
        (rows.len() == self.row_count).then(|| [rows, removed].concat())
    }

    pub async fn match_by_order(self, spool: &Arc<Spool>) -> Result<PositionMap> {
        let result = tokio::task::spawn_blocking(|| (self.follow_rows(), self.positions)).await;
        let (Some(rows), positions) =
            result.map_err(|error| ErrorCode::Internal.with_message(error))?
        else {
            return Ok(PositionMap::AllRows(Absence::Untraceable));
        };
        let mut writer = LineWriter::new(spool);
        for row in rows {
            if let Some(index) = row.origin {
                let [old, new] = [positions[index as usize], row.position].map(format_tid);
                write_successor(
                    &mut writer,
                    [old.as_bytes(), new.as_bytes()],
                    row.is_written,
                )
                .await?;
            }
        }
        Ok(PositionMap::Rows(writer.into_extents().await?))
    }
}
