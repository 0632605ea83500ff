//! Positions in a log, and the term that wrote each range of it.

use crate::state::{InvariantViolation, require_invariant};
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use types::{Frame, LogBase, LogPoint, Lsn, Term, Timestamp};

/// A frame boundary. Two logs that contain the same position are identical up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize_tuple, Deserialize_tuple)]
pub struct LogPosition {
    pub lsn: Lsn,
    /// The term of the frame that ends here; zero at the log's start.
    pub term: Term,
    /// The latest commit timestamp at or below `lsn` in the whole lineage.
    pub max_commit_time: Timestamp,
}

impl LogPosition {
    pub fn from_start(start: &LogPoint) -> Self {
        Self {
            lsn: start.lsn,
            term: Term::ZERO,
            max_commit_time: start.max_commit_time,
        }
    }

    pub fn from_base(base: &LogBase) -> Self {
        Self {
            lsn: base.lsn,
            term: base.term,
            max_commit_time: base.max_commit_time,
        }
    }

    pub fn to_base(self, writer_generation: u32) -> LogBase {
        LogBase {
            lsn: self.lsn,
            term: self.term,
            max_commit_time: self.max_commit_time,
            writer_generation,
        }
    }

    pub fn from_frame_end(frame: &Frame) -> Self {
        Self {
            lsn: frame.get_end_lsn(),
            term: frame.term,
            max_commit_time: frame.max_commit_time,
        }
    }

    /// Moves to `other` if its LSN is higher, and returns whether it was.
    pub fn advance_to(&mut self, other: Self) -> bool {
        let is_higher = other.lsn > self.lsn;
        if is_higher {
            *self = other;
        }
        is_higher
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct TermStart {
    term: Term,
    position: LogPosition,
}

/// The terms of a log's unarchived part. Each term extends to the start of the next, and the last
/// is unbounded, so a term map can describe more than its holder has stored.
///
/// Invariants: terms and start LSNs increase strictly, and the first term starts at `archived`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TermMap {
    archived: LogPosition,
    starts: Vec<TermStart>,
}

impl TermMap {
    pub fn new(archived: LogPosition) -> Self {
        Self {
            archived,
            starts: Vec::new(),
        }
    }

    pub fn get_archived(&self) -> LogPosition {
        self.archived
    }

    pub(crate) fn check_invariants(&self) -> Result<(), InvariantViolation> {
        require_invariant(
            self.starts.is_sorted_by(|left, right| {
                left.term < right.term && left.position.lsn < right.position.lsn
            }),
            "terms and their start LSNs increase strictly",
        )?;
        require_invariant(
            self.starts.first().is_none_or(|first| {
                first.position == self.archived && first.term >= self.archived.term
            }),
            "the first term starts at archived",
        )
    }

    /// Returns the term of the writer that this term map came from.
    pub fn get_writer_term(&self) -> Option<Term> {
        self.starts.last().map(|start| start.term)
    }

    /// Returns the last term that starts at or below `lsn`. For a log that ends at `lsn` this is
    /// its last log term, which a term attains with the recovered tail, before it writes a frame.
    pub fn get_term_at(&self, lsn: Lsn) -> Term {
        let mut starts = self.starts.iter().rev();
        let start = starts.find(|start| start.position.lsn <= lsn);
        start.map_or(self.archived.term, |start| start.term)
    }

    /// Returns false for a position below the archived one, about which nothing is known.
    pub fn contains_position(&self, position: LogPosition) -> bool {
        if position.lsn <= self.archived.lsn {
            return position == self.archived;
        }
        !self.starts.is_empty() && self.get_term_at(Lsn(position.lsn.0 - 1)) == position.term
    }

    /// Ends the term map at `position` and starts `term` there.
    pub(crate) fn start_term(&mut self, term: Term, position: LogPosition) {
        self.starts
            .retain(|start| start.position.lsn < position.lsn);
        self.starts.push(TermStart { term, position });
    }

    /// Forgets the terms below `archived`, which the term map must contain.
    pub(crate) fn advance_archived(&mut self, archived: LogPosition) {
        if self.archived.advance_to(archived) {
            let is_covered = |start: &TermStart| start.position.lsn <= archived.lsn;
            self.starts
                .drain(..self.starts.partition_point(is_covered) - 1);
            self.starts[0].position = archived;
        }
    }

    /// Returns the highest position at or below `end` that both term maps contain.
    pub(crate) fn find_common_position(
        &self,
        end: LogPosition,
        other: &Self,
    ) -> Option<LogPosition> {
        let starts = self.starts.iter().chain(&other.starts);
        starts
            .map(|start| start.position)
            .chain([end, self.archived])
            .filter(|&position| {
                position.lsn <= end.lsn
                    && self.contains_position(position)
                    && other.contains_position(position)
            })
            .max_by_key(|position| position.lsn)
    }
}
