//! The suspended computes that a controller is moving to another host.

use std::{collections::BTreeMap, ops::Range, time::Duration};
use types::BranchKey;

/// Covers the catalog write that completes the move.
const HOLD_DURATION: Duration = Duration::from_secs(3);
/// If that write fails, the compute starts here, and is not released again within this time.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// Covers the catalog's timeout, because the branch's clients try to start it all that time.
pub const HANDOVER_HOLD_DURATION: Duration = Duration::from_secs(20);

/// A branch and its writer generation.
pub type Assignment = (BranchKey, u32);

#[derive(Default)]
pub struct Holds {
    /// When starts are refused.
    holds: BTreeMap<Assignment, Range<Duration>>,
    /// One entry for each handover that waits for its compute's stop.
    handovers: Vec<Assignment>,
}

impl Holds {
    /// Returns whether starts are now refused. A repeated call does not extend that.
    /// Returns false during a handover, whose target is already chosen and warm.
    pub fn hold_starts(&mut self, assignment: Assignment, now: Duration) -> bool {
        self.remove_expired_holds(now);
        let is_for_handover =
            |hold: &Range<Duration>| hold.end - hold.start == HANDOVER_HOLD_DURATION;
        if self.handovers.contains(&assignment)
            || self.holds.get(&assignment).is_some_and(is_for_handover)
        {
            return false;
        }
        now < self
            .holds
            .entry(assignment)
            .or_insert(now..now + HOLD_DURATION)
            .end
    }

    pub fn hold_for_handover(&mut self, assignment: Assignment, now: Duration) {
        self.remove_expired_holds(now);
        self.holds
            .insert(assignment, now..now + HANDOVER_HOLD_DURATION);
    }

    pub fn begin_handover(&mut self, assignment: Assignment) {
        self.handovers.push(assignment);
    }

    pub fn end_handover(&mut self, assignment: Assignment) {
        let index = self.handovers.iter().position(|other| *other == assignment);
        self.handovers
            .swap_remove(index.expect("the handover must have begun"));
    }

    pub fn is_held(&self, assignment: Assignment, now: Duration) -> bool {
        self.handovers.contains(&assignment)
            || self
                .holds
                .get(&assignment)
                .is_some_and(|hold| now < hold.end)
    }

    fn remove_expired_holds(&mut self, now: Duration) {
        self.holds
            .retain(|_, hold| now < hold.start + RETRY_INTERVAL);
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
        let (mut holds, origin) = (Holds::default(), Duration::ZERO);
        let get_time = |seconds| origin + Duration::from_secs(seconds);
        let results = [0, 2, 3, 59, 60].map(|now| holds.hold_starts((key, 1), get_time(now)));
        assert_eq!(results, [true, true, false, false, true]);
        assert!(!holds.is_held((key, 2), get_time(60)));

        // A client's wake must not redirect a handover to another host.
        holds.begin_handover((key, 2));
        assert!(!holds.hold_starts((key, 2), get_time(60)));
        holds.hold_for_handover((key, 2), get_time(61));
        holds.end_handover((key, 2));
        assert!(!holds.hold_starts((key, 2), get_time(61)));
    }
}
