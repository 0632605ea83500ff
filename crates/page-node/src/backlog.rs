//! Finds the branches whose ingest stays behind their log, for the controller to move.

use crate::branch::Branch;
use rpc::ErrorKind;
use std::collections::VecDeque;
use std::sync::{
    Weak,
    atomic::{AtomicBool, Ordering},
};
use types::{Lsn, coverage::IngestBacklog};

/// 5 s of updates. Counting them keeps a pause of the process from looking like a backlog.
const SAMPLE_COUNT: usize = 11;

#[derive(Default)]
pub(crate) struct BacklogTracker {
    /// From [`log_reader::LogReader::get_backlog_flag`].
    pub is_reader_behind: Weak<AtomicBool>,
    requested_lsn: Lsn,
    /// The ingested LSNs of the latest consecutive samples that were behind.
    samples: VecDeque<Lsn>,
}

impl BacklogTracker {
    /// Returns the bytes ingested during the last `SAMPLE_COUNT` samples, if all were behind.
    fn add_sample(&mut self, ingested_lsn: Lsn, requested_lsn: Lsn) -> Option<u64> {
        let flag = self.is_reader_behind.upgrade();
        // A request that has only just arrived is no backlog.
        let is_behind = ingested_lsn < std::mem::replace(&mut self.requested_lsn, requested_lsn)
            || flag.is_some_and(|flag| flag.load(Ordering::Relaxed));
        if !is_behind {
            self.samples = VecDeque::new();
            return None;
        }
        self.samples.push_back(ingested_lsn);
        let is_full = self.samples.len() == SAMPLE_COUNT;
        let oldest = self.samples.pop_front_if(|_| is_full)?;
        Some(ingested_lsn.bytes_since(oldest))
    }
}

impl Branch {
    /// Call it every 500 ms. A log that cannot be ingested is no backlog, because no node could.
    pub fn sample_backlog(&self) -> Option<IngestBacklog> {
        let ingested_lsn = self.layers.get_ingested_lsn();
        let requested_lsn = self.demand.borrow().requested_lsn;
        let recent_bytes = self
            .backlog
            .lock()
            .add_sample(ingested_lsn, requested_lsn)?;
        let failure = self.failure.borrow();
        let can_ingest = failure
            .as_ref()
            .is_none_or(|it| it.kind == ErrorKind::Unavailable);
        (can_ingest && !self.closed.is_cancelled()).then_some(IngestBacklog {
            key: self.identity.key,
            shard: self.identity.shard,
            ingested_lsn,
            requested_lsn,
            recent_bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_needs_a_request_that_is_unmet_one_sample_later_in_every_sample() {
        for (distance, expected) in [(100, None), (101, Some(1000))] {
            let mut tracker = BacklogTracker::default();
            let mut add_sample =
                |index: u64| tracker.add_sample(Lsn(index * 100), Lsn(index * 100 + distance));
            assert_eq!((0..11).find_map(&mut add_sample), None);
            assert_eq!((add_sample(11), add_sample(12)), (expected, expected));
            assert_eq!(add_sample(20), None);
        }
    }
}
