//! One process's record of its designations as a successor.
//!
//! Invariant: a designation is attested as unused only by the process that issued it, and only if
//! that has sent no vote request under it. Nothing here is stored, because a disk can be rolled back.

use std::collections::{BTreeMap, BTreeSet};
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
