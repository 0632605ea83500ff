//! Detects runs of small commits that together delete or update much of a table. No I/O.

use super::summary::RowOperation;
use super::{BURSTS, decode_entries, encode_entry};
use crate::Result;
use layers::{Batch, VersionKind};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use types::{Lsn, RelationId, Timestamp};

/// A second is part of a burst if it changes this many times the table's usual rows per second.
const RATE_FACTOR: f64 = 4.0;
/// The time constant of the usual rate's moving average.
const AVERAGE_SECONDS: u64 = 600;
const GAP_SECONDS_MAX: u64 = 5;
/// After this time, the rate of a burst is the table's usual rate.
pub(super) const BURST_SECONDS_MAX: u64 = 3600;
pub(super) const COMMIT_COUNT_MIN: u64 = 11;
pub(super) const ROW_COUNT_MIN: u64 = 50;
/// Bounds the state that is stored with each append.
const TRACKER_COUNT_MAX: usize = 512;

pub(super) type Target = (RelationId, RowOperation);

/// Consecutive commits that applied one operation to one file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct CommitRun {
    /// The running maximum of the commit times at the first commit, in seconds.
    pub first_second: u64,
    pub min_time: Timestamp,
    pub max_time: Timestamp,
    /// The ends of the first and the last commit record.
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    pub commit_count: u64,
    pub row_count: u64,
    /// Like `row_count`, but a commit that is an event of its own counts as one row.
    pub unlisted_row_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Burst {
    pub target: Target,
    pub run: CommitRun,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Tracker {
    usual_rows_per_second: f64,
    /// The commits of the latest second that has any.
    latest: CommitRun,
    /// The commits since the start of a possible burst.
    run: CommitRun,
    /// The last second of `run` whose rate was unusual.
    unusual_second: Option<u64>,
    is_listed: bool,
}

/// Part of the ingest checkpoint, so that a burst stays one event across a restart of ingest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct BurstDetector {
    trackers: FxHashMap<Target, Tracker>,
    #[serde(skip)]
    pending: BTreeMap<(Lsn, Target), CommitRun>,
    /// The first extent that each of `pending` had in this batch, in log order.
    #[serde(skip)]
    first_extents: Vec<Burst>,
}

impl CommitRun {
    /// Returns the run of one commit, without rows.
    pub fn new(second: u64, time: Timestamp, lsn: Lsn) -> Self {
        Self {
            first_second: second,
            min_time: time,
            max_time: time,
            first_lsn: lsn,
            last_lsn: lsn,
            commit_count: 1,
            ..Self::default()
        }
    }

    /// Like [`Self::append_run`], for runs in any order.
    pub fn merge_run(&mut self, other: &Self) {
        let last_lsn = self.last_lsn.max(other.last_lsn);
        self.append_run(other);
        (self.first_lsn, self.last_lsn) = (self.first_lsn.min(other.first_lsn), last_lsn);
    }

    pub fn append_run(&mut self, next: &Self) {
        if self.commit_count == 0 {
            return *self = *next;
        }
        self.min_time = self.min_time.min(next.min_time);
        self.max_time = self.max_time.max(next.max_time);
        self.last_lsn = next.last_lsn;
        self.commit_count += next.commit_count;
        self.row_count += next.row_count;
        self.unlisted_row_count += next.unlisted_row_count;
    }
}

impl Tracker {
    fn start_second(&mut self, second: u64) {
        let previous = std::mem::take(&mut self.latest);
        let ended = match self.unusual_second {
            Some(unusual_second)
                if second <= unusual_second + GAP_SECONDS_MAX
                    && second < self.run.first_second + BURST_SECONDS_MAX =>
            {
                return;
            }
            Some(_) => self.run,
            None => previous,
        };
        let elapsed_seconds = second.saturating_sub(ended.first_second);
        self.usual_rows_per_second *= (-(elapsed_seconds as f64) / AVERAGE_SECONDS as f64).exp();
        self.usual_rows_per_second +=
            ended.unlisted_row_count as f64 / elapsed_seconds.max(AVERAGE_SECONDS) as f64;
        // A burst can start too late in a second to make that second unusual.
        let is_adjacent = self.unusual_second.is_none() && elapsed_seconds == 1;
        self.run = if is_adjacent {
            previous
        } else {
            CommitRun::default()
        };
        (self.unusual_second, self.is_listed) = (None, false);
    }
}

impl BurstDetector {
    /// `admit` is given the row count of a run until it accepts that run as an event.
    pub fn add_commit(
        &mut self,
        target: Target,
        commit: &CommitRun,
        admit: impl FnOnce(u64) -> bool,
    ) {
        if self.trackers.len() >= TRACKER_COUNT_MAX && !self.trackers.contains_key(&target) {
            return;
        }
        let (tracker, second) = (
            self.trackers.entry(target).or_default(),
            commit.first_second,
        );
        if second != tracker.latest.first_second {
            tracker.start_second(second);
        }
        tracker.latest.append_run(commit);
        tracker.run.append_run(commit);
        if tracker.latest.unlisted_row_count as f64 >= RATE_FACTOR * tracker.usual_rows_per_second {
            tracker.unusual_second = Some(second);
        }
        // A burst can also end early in a second.
        if tracker
            .unusual_second
            .is_none_or(|unusual| unusual + 1 < second)
        {
            return;
        }
        let run = tracker.run;
        tracker.is_listed = tracker.is_listed
            || (run.commit_count >= COMMIT_COUNT_MIN
                && run.unlisted_row_count >= ROW_COUNT_MIN
                && admit(run.unlisted_row_count));
        if tracker.is_listed && self.pending.insert((run.first_lsn, target), run).is_none() {
            self.first_extents.push(Burst { target, run });
        }
    }

    /// Forgets the idle files on which one row in a second is unusual. Near the limit, it forgets
    /// all idle files.
    pub fn evict_trackers(&mut self, second: u64) {
        let has_capacity = self.trackers.len() < TRACKER_COUNT_MAX * 3 / 4;
        self.trackers.retain(|_, tracker| {
            let idle_seconds = second.saturating_sub(tracker.latest.first_second);
            let has_rate = RATE_FACTOR * tracker.usual_rows_per_second > 1.0;
            idle_seconds <= GAP_SECONDS_MAX
                || (has_capacity && has_rate && idle_seconds < BURST_SECONDS_MAX)
        });
    }

    /// Stores the first and the last extent that each burst had in this batch, each at the commit
    /// that it ends with. A branch that starts between the two inherits the first.
    pub fn push_bursts(&mut self, batch: &mut Batch) {
        let mut bursts = std::mem::take(&mut self.first_extents);
        let pending = std::mem::take(&mut self.pending).into_iter();
        bursts.extend(pending.map(|((_, target), run)| Burst { target, run }));
        bursts.sort_by_key(|burst| (burst.run.last_lsn, burst.target));
        bursts.dedup_by_key(|burst| (burst.run.last_lsn, burst.target));
        for burst in bursts {
            batch.push_with(
                BURSTS.build_key(burst.run.first_second),
                burst.run.last_lsn,
                VersionKind::Delta,
                |output| encode_entry(&burst, output),
            );
        }
    }
}

/// Keeps the last entry of each burst in `value`.
pub(super) fn merge_bursts(value: &[u8]) -> Result<Vec<u8>> {
    let bursts = decode_entries::<Burst>(value)?.into_iter();
    let latest = BTreeMap::from_iter(bursts.map(|it| ((it.run.first_lsn, it.target), it)));
    let mut output = Vec::new();
    latest.values().for_each(|it| encode_entry(it, &mut output));
    Ok(output)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_rate_becomes_usual_and_a_higher_one_is_a_burst() {
        let relation = RelationId {
            database: 5,
            file_number: 20_000,
        };
        let (mut detector, mut lsn) = (BurstDetector::default(), Lsn::ZERO);
        for second in 100..3 * BURST_SECONDS_MAX {
            detector.evict_trackers(second);
            for _ in 0..if (9000..9003).contains(&second) {
                1000
            } else {
                20
            } {
                lsn = lsn + 8;
                let commit = CommitRun {
                    unlisted_row_count: 1,
                    ..CommitRun::new(second, Timestamp::ZERO, lsn)
                };
                detector.add_commit((relation, RowOperation::Delete), &commit, |_| true);
            }
        }
        let runs = detector.pending.values();
        assert_eq!(
            Vec::from_iter(runs.map(|run| (run.first_second, run.commit_count))),
            [(100, 20 * BURST_SECONDS_MAX), (8999, 3040)]
        );
    }
}
