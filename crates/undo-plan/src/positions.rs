//! Positions in the log and in a table.

use std::ops::Range;
use types::changes::{Commit, Position};
use types::{Lsn, Timestamp};

/// A record boundary, with the stamp of an adjacent commit.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Cut {
    pub lsn: Lsn,
    pub time: Timestamp,
}

impl Cut {
    pub fn enclose_commit(commit: &Commit) -> Range<Self> {
        let time = commit.time;
        let [start, end] = [commit.before, commit.after].map(|lsn| Self { lsn, time });
        start..end
    }
}

/// Why a row has no later version in its table. Each is stored as a `ctid` in a block that no file has.
#[derive(Clone, Copy)]
#[repr(u32)]
pub enum Absence {
    Moved = u32::MAX,
    Deleted = u32::MAX - 1,
    /// The row may still exist. The blocks up to `Deleted` hold the placeholders of `DeletedRows`.
    Untraceable = u32::MAX - (1 << 18),
}

impl Absence {
    pub fn get_position(self) -> Position {
        Position {
            block: self as u32,
            item: 1,
        }
    }

    pub fn format_tid(self) -> String {
        format_tid(self.get_position())
    }
}

pub fn format_tid(position: Position) -> String {
    format!("({},{})", position.block, position.item)
}
