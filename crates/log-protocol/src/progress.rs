//! A log's positions, and conditions on them for which a task can wait.

use crate::AcceptorState;
use types::Lsn;

/// The positions of one log. All are zero for a log that this node does not have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub archived: Lsn,
    pub commit: Lsn,
    pub end: Lsn,
    /// The highest position that a caller has asked to have archived at once.
    pub requested: Lsn,
}

impl Progress {
    pub fn new(state: &AcceptorState, requested: Lsn) -> Self {
        Self {
            archived: state.get_archived().lsn,
            commit: state.commit.lsn,
            end: state.end.lsn,
            requested: requested.min(state.commit.lsn),
        }
    }

    pub(crate) fn assert_order(&self) {
        assert!(
            self.archived.max(self.requested) <= self.commit && self.commit <= self.end,
            "the positions of {self:?} are out of order"
        );
    }
}

/// Holds when any position has reached its value here.
#[derive(Clone, Copy, Debug)]
pub struct Threshold {
    pub archived: Lsn,
    pub commit: Lsn,
    pub requested: Lsn,
}

impl Threshold {
    pub const NEVER: Self = Self {
        archived: Lsn::MAX,
        commit: Lsn::MAX,
        requested: Lsn::MAX,
    };

    pub fn is_reached(&self, progress: &Progress) -> bool {
        progress.archived >= self.archived
            || progress.commit >= self.commit
            || progress.requested >= self.requested
    }
}
