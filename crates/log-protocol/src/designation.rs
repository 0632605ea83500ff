//! One process's record of its designations as a successor, and a writer's record of those that ended.
//!
//! Invariant: a designation is attested as unused only by the process that issued it, and only if
//! that has sent no vote request under it. Nothing here is stored, because a disk can be rolled back.

use crate::LEASE_DURATION;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};
use types::{Attestation, BranchKey, DesignationId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Designations {
    process_id: u64,
    last_number: u64,
    /// The designations that may still be used, each with the generation that it would succeed.
    open: BTreeMap<BranchKey, (u32, DesignationId)>,
    used_numbers: BTreeSet<u64>,
}

impl Designations {
    pub fn new(process_id: u64) -> Self {
        Self {
            process_id,
            last_number: 0,
            open: BTreeMap::new(),
            used_numbers: BTreeSet::new(),
        }
    }

    /// Returns the open designation to succeed `writer_generation`, and retires any other of `key`.
    pub fn open_designation(&mut self, key: BranchKey, writer_generation: u32) -> DesignationId {
        if let Some(&(generation, id)) = self.open.get(&key)
            && generation == writer_generation
        {
            return id;
        }
        self.last_number += 1;
        let id = DesignationId {
            process_id: self.process_id,
            number: self.last_number,
        };
        self.open.insert(key, (writer_generation, id));
        id
    }

    pub fn find_open_designation(&self, key: BranchKey) -> Option<DesignationId> {
        self.open.get(&key).map(|(_, id)| *id)
    }

    /// Ensures that no campaign begins under `id`. Returns whether it was open.
    pub fn retire_designation(&mut self, key: BranchKey, id: DesignationId) -> bool {
        self.find_open_designation(key) == Some(id) && self.open.remove(&key).is_some()
    }

    /// Returns whether the caller may campaign. The catalog must have published `id`.
    #[must_use]
    pub fn begin_campaign(&mut self, key: BranchKey, id: DesignationId) -> bool {
        self.retire_designation(key, id) && self.used_numbers.insert(id.number)
    }

    /// Keeps this process from starting branch `key` by itself.
    pub fn retire_branch(&mut self, key: BranchKey) {
        if let Some(id) = self.find_open_designation(key) {
            self.retire_designation(key, id);
        }
    }

    pub fn attest_designation(&self, id: DesignationId) -> Attestation {
        if id.process_id != self.process_id {
            Attestation::Unknown
        } else if self.used_numbers.contains(&id.number) {
            Attestation::Used
        } else {
            Attestation::Unused
        }
    }
}

/// The designations whose process has ended, so that nobody can attest them.
///
/// Such a process begins no election. A lease that the writer requests afterwards proves that it has won
/// none either, because the two quorums would share a member.
#[derive(Debug, Default)]
pub struct EndedDesignations {
    /// By the writer's monotonic clock.
    ended_at: HashMap<DesignationId, Duration>,
    lease_expiry: Duration,
}

impl EndedDesignations {
    /// `response` came from the address of the process that issued `id`, before `now`.
    pub fn record_response(&mut self, id: DesignationId, response: Attestation, now: Duration) {
        if response == Attestation::Unknown {
            self.ended_at.entry(id).or_insert(now);
        }
    }

    pub fn record_lease(&mut self, expiry: Duration) {
        self.lease_expiry = self.lease_expiry.max(expiry);
    }

    /// Returns whether the process of `id` has ended without winning an election.
    pub fn is_unelected(&self, id: DesignationId) -> bool {
        let ended_at = self.ended_at.get(&id);
        ended_at.is_some_and(|time| *time + LEASE_DURATION < self.lease_expiry)
    }

    pub fn needs_lease(&self) -> bool {
        self.ended_at.keys().any(|id| !self.is_unelected(*id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lease_from_after_a_process_has_ended_excludes_its_election() {
        let [ended, running] = [1, 2].map(|process_id| DesignationId {
            process_id,
            number: 1,
        });
        let (mut designations, now) = (EndedDesignations::default(), Duration::from_secs(9));
        designations.record_response(ended, Attestation::Unknown, now);
        designations.record_response(running, Attestation::Unused, now);
        designations.record_lease(now + LEASE_DURATION);
        assert!(!designations.is_unelected(ended) && designations.needs_lease());
        designations.record_lease(now + LEASE_DURATION * 2);
        assert!(designations.is_unelected(ended) && !designations.needs_lease());
        assert!(!designations.is_unelected(running));
    }
}
