//! Checks how long clients wait. No scenario keeps a needed node down for half of [`WAIT_MAX`], so
//! the bound includes the faults themselves, except external ones.

use super::{EventIndex, Promise, Report};
use crate::record::*;

/// For a copy to open, and for a branch under load to commit again.
const WAIT_MAX: Time = 60_000_000;

pub(super) fn check_openings(index: &EventIndex, report: &mut Report) {
    for opening in &index.openings {
        let Opening {
            branch,
            creation,
            first_read,
        } = opening;
        let duration = creation.get_duration() + first_read.get_duration();
        if duration > WAIT_MAX && creation.start >= index.external_faults_end {
            let message =
                format!("{branch} opened after {duration} µs: {creation:?}, {first_read:?}");
            report.add_violation(Promise::Opening, creation.start, message);
        }
    }
}

/// `gap` is the longest time without a commit in the run of `scenario` that began at `start`.
pub(super) fn check_commit_gap(scenario: &str, start: Time, gap: Time, report: &mut Report) {
    if gap > WAIT_MAX && scenario != EXTERNAL_SCENARIO {
        let message = format!("{scenario}: a branch under load had no commit for {gap} µs");
        report.add_violation(Promise::Recovery, start, message);
    }
}
