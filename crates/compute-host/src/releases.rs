//! The suspended computes that a controller is moving to another host.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};
use types::BranchKey;

/// Covers the catalog write that completes the move.
const HOLD_DURATION: Duration = Duration::from_secs(3);
/// If that write fails, the compute starts here, and is not released again within this time.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// A branch and its writer generation.
type Assignment = (BranchKey, u32);

#[derive(Default)]
pub struct Releases(HashMap<Assignment, Instant>);

impl Releases {
    /// Returns whether starts are now refused. A repeated call does not extend that.
    pub fn hold_starts(&mut self, assignment: Assignment, now: Instant) -> bool {
        self.0
            .retain(|_, released_at| now < *released_at + RETRY_INTERVAL);
        self.0.entry(assignment).or_insert(now);
        self.is_held(assignment, now)
    }

    pub fn is_held(&self, assignment: Assignment, now: Instant) -> bool {
        (self.0.get(&assignment)).is_some_and(|released_at| now < *released_at + HOLD_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::{BranchId, TenantId};

    #[test]
    fn failing_moves_delay_a_start_only_once() {
        let key = BranchKey {
            tenant: TenantId(1),
            branch: BranchId(1),
        };
        let (mut releases, origin) = (Releases::default(), Instant::now());
        let get_time = |seconds| origin + Duration::from_secs(seconds);
        let results = [0, 2, 3, 59, 60].map(|now| releases.hold_starts((key, 1), get_time(now)));
        assert_eq!(results, [true, true, false, false, true]);
        assert!(!releases.is_held((key, 2), get_time(60)));
    }
}
