//! Reasons for rejecting a record or a delta.

use pg_wal::{ResourceManager, Truncated};
use types::Lsn;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RedoError {
    #[error("the {resource_manager:?} record at {lsn} has the unknown type {info:#04x}")]
    UnknownRecordType {
        lsn: Lsn,
        resource_manager: ResourceManager,
        info: u8,
    },
    #[error("the {resource_manager:?} {record_type} record at {lsn} is malformed: {problem}")]
    MalformedRecord {
        lsn: Lsn,
        resource_manager: ResourceManager,
        record_type: &'static str,
        problem: &'static str,
    },
    #[error("the delta at {end_lsn} does not apply to block {block_number}: {problem}")]
    InapplicableDelta {
        block_number: u32,
        end_lsn: Lsn,
        problem: &'static str,
    },
}

/// A cause without context. The crate's entry points add the position.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Problem(pub &'static str);

pub(crate) type Result<T = (), E = Problem> = std::result::Result<T, E>;

pub(crate) const UNEXPECTED_BLOCK: Problem = Problem("a block ID has no role in this record type");

impl From<Truncated> for Problem {
    fn from(_: Truncated) -> Self {
        Self("a field extends past the end of its data")
    }
}

#[inline]
pub(crate) fn check_condition(condition: bool, problem: &'static str) -> Result {
    condition.then_some(()).ok_or(Problem(problem))
}
