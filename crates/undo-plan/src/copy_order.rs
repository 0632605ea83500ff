//! Follows rows through a commit whose rewrites of a table were `ALTER TABLE`s.
//!
//! **Invariant:** provenance shows that each ran without synchronized scans. So the n-th live row of the old file
//! is the source of the n-th insert into the new one, and the log has every other write.

use crate::positions::Absence;
use std::collections::HashMap;
use types::RelationId;
use types::changes::{Change, Operation, Position};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row {
    pub position: Position,
    /// Its index among the rows before the commit, or `None` if the commit inserted it.
    pub origin: Option<u32>,
    pub is_written: bool,
}

pub struct LoggedRewrite {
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
    pub fn follow_rows(&self) -> Option<Vec<Row>> {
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
}
