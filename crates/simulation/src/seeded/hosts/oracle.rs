//! What a host's process has been told and has promised, kept apart from the code under test.

use crate::{Violation, require};
use compute_protocol::{Assignment, HANDOVER_HOLD_DURATION};
use std::{collections::BTreeMap, time::Duration};
use types::BranchKey;

#[derive(Default)]
pub struct HostOracle {
    known_generations: BTreeMap<BranchKey, u32>,
    handover_times: BTreeMap<Assignment, Duration>,
}

impl HostOracle {
    pub fn record_generation(&mut self, (key, generation): Assignment) {
        let known = self.known_generations.entry(key).or_default();
        *known = generation.max(*known);
    }

    pub fn record_handover(&mut self, assignment: Assignment, now: Duration) {
        self.handover_times.insert(assignment, now);
    }

    /// Applies to each run that has no request to stop.
    pub fn check_run(&self, assignment: Assignment, now: Duration) -> Result<(), Violation> {
        let (key, generation) = assignment;
        let known = self.known_generations[&key];
        require!(
            generation >= known,
            "generation {generation} runs on a host that knows of generation {known}"
        );
        let handover_time = self.handover_times.get(&assignment);
        require!(
            handover_time.is_none_or(|time| now >= *time + HANDOVER_HOLD_DURATION),
            "generation {generation} runs on a host that has handed it over"
        );
        Ok(())
    }
}
