//! Finds where a transaction has ended, from its status at a few positions of the log.
//!
//! The status changes once. The search doubles its distance from the transaction's write, and then bisects,
//! so its cost is logarithmic in the transaction's length. Searches share their probes, which are aligned.

use std::ops::Range;
use types::Lsn;

/// The length of log that one key of the change index covers.
const STEP_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Running,
    Committed,
    Aborted,
    /// It has ended, and its status was truncated since.
    Truncated,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    ReadStatus(Lsn),
    /// It has ended above the start and at or below the end, by a commit record if there is one.
    FindCommit(Range<Lsn>),
    /// At or before the start of the searched range.
    CommittedEarlier,
    NotCommitted,
}

pub struct StatusSearch {
    range: Range<Lsn>,
    first_lsn: Lsn,
    running_lsn: Option<Lsn>,
    ended: Option<(Lsn, Status)>,
}

fn align_down(lsn: u64) -> Lsn {
    Lsn(lsn - lsn % STEP_BYTES)
}

impl StatusSearch {
    /// The transaction has usually not ended at `write_lsn`.
    pub fn new(range: Range<Lsn>, write_lsn: Lsn) -> Self {
        Self {
            first_lsn: align_down(write_lsn.0).max(range.start),
            range,
            running_lsn: None,
            ended: None,
        }
    }

    pub fn record_status(&mut self, lsn: Lsn, status: Status) {
        match status {
            Status::Running => self.running_lsn = Some(lsn),
            _ => self.ended = Some((lsn, status)),
        }
    }

    pub fn choose_step(&self) -> Step {
        match (self.running_lsn, self.ended) {
            (None, None) => Step::ReadStatus(self.first_lsn),
            (_, Some((_, Status::Aborted))) => Step::NotCommitted,
            (None, Some((lsn, _))) if lsn == self.range.start => Step::CommittedEarlier,
            (None, Some(_)) => Step::ReadStatus(self.range.start),
            (Some(lsn), None) if lsn == self.range.end => Step::NotCommitted,
            (Some(lsn), None) => {
                let distance = lsn.bytes_since(self.first_lsn).max(STEP_BYTES);
                Step::ReadStatus(align_down(lsn.0 + distance).min(self.range.end))
            }
            (Some(start), Some((end, _))) => {
                let middle = align_down(start.0.midpoint(end.0).max(start.0 + STEP_BYTES));
                if middle < end {
                    Step::ReadStatus(middle)
                } else {
                    Step::FindCommit(start..end)
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANGE: Range<Lsn> = Lsn(1000)..Lsn(1 << 44);

    fn run_search(write_lsn: u64, commit_lsn: u64) -> Step {
        let mut search = StatusSearch::new(RANGE, Lsn(write_lsn));
        for _ in 0..60 {
            match search.choose_step() {
                Step::ReadStatus(lsn) if lsn.0 < commit_lsn => {
                    search.record_status(lsn, Status::Running);
                }
                Step::ReadStatus(lsn) => search.record_status(lsn, Status::Committed),
                step => return step,
            }
        }
        panic!("the search for {commit_lsn} from {write_lsn} takes over 60 reads");
    }

    #[test]
    fn finds_a_commit_at_any_distance_from_the_write() {
        for write_lsn in [1000, 5000, STEP_BYTES, 1 << 40] {
            for commit_lsn in [1001, STEP_BYTES, STEP_BYTES + 8, (1 << 40) + 8, 1 << 44] {
                let Step::FindCommit(range) = run_search(write_lsn, commit_lsn) else {
                    panic!("no commit at {commit_lsn} from {write_lsn}");
                };
                assert!(range.start.0 < commit_lsn && commit_lsn <= range.end.0);
                assert!(range.end.bytes_since(range.start) <= STEP_BYTES);
            }
            assert_eq!(run_search(write_lsn, 1000), Step::CommittedEarlier);
            assert_eq!(run_search(write_lsn, u64::MAX), Step::NotCommitted);
        }
    }
}
