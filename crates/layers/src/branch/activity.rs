//! How much clients use a branch, and what it therefore asks of the disk cache.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::Instant;

use super::{Branch, BranchCore};
use crate::coverage::{BranchDemand, CurrentRun, Priority};
use crate::run::Access;
use crate::workers::Workers;

/// A branch that stays open only as an ancestor, or for cleanup, stops being active after this time.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(600);
/// A copy that has written this much log is in use by an application.
const WRITER_LOG_BYTES_MIN: u64 = 64 << 20;
/// What a download transfers in about the time for which one request waits at a miss.
const BYTES_PER_REQUEST: u64 = 1 << 20;
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(10);
/// From this rate, compaction yields the cores to the branch's reads.
const PACED_PAGES_PER_SECOND_MIN: f64 = 1000.0;

/// Exists from a client's first request.
pub(super) struct Activity {
    is_coverage_required: bool,
    request_count: u64,
    requested_at: Instant,
    /// The pages that were read since `sampled_at`.
    page_count: u64,
    sampled_at: Instant,
    pages_per_second: f64,
    /// The ingested position at `sampled_at`.
    sampled_lsn: Option<types::Lsn>,
    log_bytes_per_second: f64,
    runs: Vec<CurrentRun>,
}

impl Default for Activity {
    fn default() -> Self {
        Self {
            is_coverage_required: false,
            request_count: 0,
            requested_at: Instant::now(),
            page_count: 0,
            sampled_at: Instant::now(),
            pages_per_second: 0.0,
            sampled_lsn: None,
            log_bytes_per_second: 0.0,
            runs: Vec::new(),
        }
    }
}

impl Branch {
    /// Marks the branch as active, for a compute's request that reads `page_count` pages.
    pub fn record_request(&self, page_count: u64) {
        let (now, mut activity) = (Instant::now(), self.core.activity.lock());
        let activity = activity.get_or_insert_default();
        activity.request_count += 1;
        activity.requested_at = now;
        activity.page_count += page_count;
    }

    /// Keeps the branch's current pages on disk until it is closed, even without requests.
    pub fn require_coverage(&self) {
        self.core
            .activity
            .lock()
            .get_or_insert_default()
            .is_coverage_required = true;
    }
}

impl BranchCore {
    /// They are paced while clients read, unless the runs are halfway to stopping flushes.
    pub fn get_compaction_workers(&self) -> Workers {
        let is_busy = |it: &Activity| it.pages_per_second >= PACED_PAGES_PER_SECOND_MIN;
        let has_readers = self.activity.lock().as_deref().is_some_and(is_busy);
        let run_count = self.get_manifest().current.history.len();
        let is_paced = has_readers && run_count < self.get_geometry().history_runs_max / 2;
        self.store.compaction_workers.with_pacing(is_paced)
    }

    /// Returns the bytes of log a second when the branch was last active, or 0 if it never was.
    pub(super) fn get_log_rate(&self) -> u64 {
        let activity = self.activity.lock();
        activity
            .as_ref()
            .map_or(0, |it| it.log_bytes_per_second as u64)
    }

    /// Returns `None` unless the branch is active and its manifest is loaded.
    pub fn take_demand(self: &Arc<Self>) -> Option<BranchDemand> {
        let is_active = |activity: &Activity| {
            activity.is_coverage_required || activity.requested_at.elapsed() < ACTIVITY_TIMEOUT
        };
        if self.is_closed()
            || !self.generation.initialized()
            || !self.activity.lock().as_deref().is_some_and(is_active)
        {
            return None;
        }
        let lsn = self.state.lock().ingested.lsn;
        let runs = self.list_current_runs(lsn);
        let mut activity = self.activity.lock();
        let activity = activity.as_mut()?;
        match runs {
            Some(runs) => activity.runs = runs,
            None if activity.runs.is_empty() => return None,
            None => {}
        }
        let elapsed = std::mem::replace(&mut activity.sampled_at, Instant::now()).elapsed();
        let update_rate = |rate: &mut f64, count: u64| {
            *rate *= (-elapsed.div_duration_f64(RATE_TIME_CONSTANT)).exp();
            *rate += count as f64 / RATE_TIME_CONSTANT.as_secs_f64();
        };
        update_rate(
            &mut activity.pages_per_second,
            std::mem::take(&mut activity.page_count),
        );
        let previous_lsn = activity.sampled_lsn.replace(lsn).unwrap_or(lsn).min(lsn);
        update_rate(
            &mut activity.log_bytes_per_second,
            lsn.bytes_since(previous_lsn),
        );

        let byte_count: u64 = activity.runs.iter().map(CurrentRun::get_byte_count).sum();
        let priority = if activity.is_coverage_required
            || self.is_standby
            || self.parent.is_none()
            || lsn.bytes_since(self.start_lsn) >= WRITER_LOG_BYTES_MIN
        {
            Priority::Required
        } else if activity.request_count >= byte_count / BYTES_PER_REQUEST {
            Priority::Optional
        } else {
            Priority::OnDemand
        };
        Some(BranchDemand {
            shard: self.shard,
            runs: activity.runs.clone(),
            priority,
            pages_per_second: activity.pages_per_second as u64,
            log_bytes_per_second: activity.log_bytes_per_second as u64,
        })
    }

    /// Returns `None` if an ancestor's part of the layer map is not in memory.
    fn list_current_runs(self: &Arc<Self>, lsn: types::Lsn) -> Option<Vec<CurrentRun>> {
        let mut view = self.create_view();
        self.extend_view(&mut view, lsn, false, Access::CacheOnly)
            .now_or_never()?
            .ok()?;
        let published = view.iter_readers().filter(|reader| reader.staged.is_none());
        let runs = published.map(|reader| CurrentRun {
            reader: reader.clone(),
            shard: self.shard,
            materializer: self.materializer.clone(),
        });
        Some(runs.collect())
    }
}
