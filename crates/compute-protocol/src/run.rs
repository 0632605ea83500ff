//! The decisions about one run of PostgreSQL, from its election to its exit.

use rpc::{compute::StopMode, succession::WriterState};
use std::time::Duration;
use types::{Attestation, ComputeSpec};

/// After this many crashes in a row, each within `SHORT_RUN_DURATION` of its start, only a client
/// starts the compute again.
const CRASH_COUNT_MAX: u32 = 10;
const SHORT_RUN_DURATION: Duration = Duration::from_secs(10);

/// Why a run ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Suspended,
    Killed,
    Fenced,
    Crashed,
}

pub enum SpecUpdate {
    Keep,
    Adopt(Box<ComputeSpec>),
    /// The branch has left the run's writer generation.
    Kill,
}

/// Decides what a run with the spec `current` does when it learns of `offered`.
pub fn compare_specs(current: &ComputeSpec, offered: &ComputeSpec) -> SpecUpdate {
    if offered.writer_generation > current.writer_generation {
        SpecUpdate::Kill
    } else if offered.writer_generation < current.writer_generation {
        // The catalog may not have recorded this run's takeover yet.
        let own_spec = offered.build_successor_spec(current.writer_generation);
        own_spec.map_or(SpecUpdate::Keep, |spec| compare_specs(current, &spec))
    } else if offered.branch.catalog_version > current.branch.catalog_version {
        SpecUpdate::Adopt(Box::new(offered.clone()))
    } else {
        SpecUpdate::Keep
    }
}

/// Returns whether a start needs a controller. A successor that cannot attest may have left a vote
/// that blocks the election, and would keep the writer from confirming a log node.
pub fn needs_resolution(attestations: &[Attestation]) -> bool {
    attestations.iter().any(|it| *it != Attestation::Unused)
}

/// `Kill` overrides `Suspend`.
pub fn merge_stop_requests(earlier: Option<StopMode>, later: StopMode) -> StopMode {
    earlier
        .filter(|mode| *mode == StopMode::Kill)
        .unwrap_or(later)
}

/// Returns what a run tells its successor. `has_lease` is `None` unless it accepts clients.
pub fn get_writer_state(is_starting: bool, has_lease: Option<bool>) -> WriterState {
    match (has_lease, is_starting) {
        (Some(true), _) => WriterState::Serving,
        (Some(false), _) => WriterState::Stalled,
        (None, true) => WriterState::Starting,
        (None, false) => WriterState::Stopped,
    }
}

pub struct EndedRun {
    pub outcome: Outcome,
    pub duration: Duration,
    pub is_stop_requested: bool,
    /// The number of short runs that directly precede this one.
    pub crash_count: u32,
}

impl EndedRun {
    /// Returns the `crash_count` of the next run, if the host starts one without a client.
    pub fn plan_restart(&self) -> Option<u32> {
        let is_short = self.duration < SHORT_RUN_DURATION;
        let crash_count = if is_short { self.crash_count + 1 } else { 0 };
        let is_crash = self.outcome == Outcome::Crashed && !self.is_stop_requested;
        (is_crash && crash_count < CRASH_COUNT_MAX).then_some(crash_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restarts_only_after_a_crash_and_not_in_a_loop() {
        for (outcome, seconds, is_stop_requested, crash_count, expected) in [
            (Outcome::Crashed, 1, false, 0, Some(1)),
            (Outcome::Crashed, 1, false, 9, None),
            (Outcome::Crashed, 10, false, 9, Some(0)),
            (Outcome::Crashed, 10, true, 0, None),
            (Outcome::Fenced, 10, false, 0, None),
        ] {
            let duration = Duration::from_secs(seconds);
            let run = EndedRun {
                outcome,
                duration,
                is_stop_requested,
                crash_count,
            };
            assert_eq!(run.plan_restart(), expected);
        }
    }
}
