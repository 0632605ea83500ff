//! A counter that also shows whether it has continued from an earlier value of itself. No I/O.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const EPOCH_COUNT_MAX: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatChain {
    /// Random. Chains with different origins cannot be compared.
    origin: u64,
    /// The origin of the store's first chain, if that is known. The replacement of a damaged chain keeps it.
    first_origin: Option<u64>,
    pub count: u64,
    /// A random ID for the heartbeats from each count on. A backup and its original continue with different IDs.
    epochs: BTreeMap<u64, u64>,
}

impl HeartbeatChain {
    pub fn new(count: u64) -> Self {
        Self {
            origin: rand::random(),
            first_origin: None,
            count,
            epochs: BTreeMap::from([(count, 0)]),
        }
    }

    /// Starts the chain of a store that has no heartbeat object.
    pub fn new_first() -> Self {
        let mut chain = Self::new(0);
        chain.first_origin = Some(chain.origin);
        chain
    }

    pub fn build_replacement(&self) -> Self {
        Self {
            first_origin: self.first_origin,
            ..Self::new(self.count)
        }
    }

    /// Returns whether the store has been without a heartbeat object since it had `other`.
    pub fn has_restarted_since(&self, other: &Self) -> bool {
        let origins = self.first_origin.zip(other.first_origin);
        origins.is_some_and(|(own, other)| own != other)
    }

    pub fn add_heartbeat(&mut self, starts_epoch: bool) {
        self.count += 1;
        if starts_epoch {
            self.epochs.insert(self.count, rand::random());
        }
        if self.epochs.len() > EPOCH_COUNT_MAX {
            self.epochs.pop_first();
        }
    }

    /// Returns whether this chain provably lacks the last heartbeat of `other`.
    pub fn lacks_heartbeat(&self, other: &Self) -> bool {
        let epoch = self.epochs.range(..=other.count).next_back();
        let has_diverged = epoch.is_some() && epoch != other.epochs.last_key_value();
        self.origin == other.origin && (self.count < other.count || has_diverged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_of_a_damaged_chain_is_no_restart() {
        let original = HeartbeatChain::new_first();
        for replacement in [original.build_replacement(), HeartbeatChain::new(0)] {
            assert!(!replacement.has_restarted_since(&original));
            assert!(!original.has_restarted_since(&replacement));
        }
        assert!(HeartbeatChain::new_first().has_restarted_since(&original.build_replacement()));
    }

    #[test]
    fn only_a_backup_lacks_a_heartbeat() {
        let mut original = HeartbeatChain::new(0);
        original.add_heartbeat(true);
        let mut backup = original.clone();
        original.add_heartbeat(false);
        let recorded = original.clone();
        for index in 0..10 {
            assert!(backup.lacks_heartbeat(&recorded));
            backup.add_heartbeat(index == 0);
        }
        for index in 0..4 * EPOCH_COUNT_MAX {
            assert!(!original.lacks_heartbeat(&recorded));
            original.add_heartbeat(index % 2 == 0);
        }
        assert!(!HeartbeatChain::new(0).lacks_heartbeat(&recorded));
    }
}
