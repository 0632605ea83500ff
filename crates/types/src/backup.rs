//! How far a backup is complete. See `docs/formats/backup.md`.

use crate::{
    TenantId, Timestamp,
    envelope::{EnvelopeError, Format},
};
use serde::{Deserialize, Serialize};

/// In the backup bucket.
pub const STATE_KEY: &str = "backup/state";
/// In the primary bucket: a recent copy of the state.
pub const PROGRESS_KEY: &str = "backup-progress";
/// In the backup bucket. No backup node writes once it exists.
pub const FENCE_KEY: &str = "recovery/state";
/// Backup nodes divide the tenants in this many slots.
pub const SLOT_COUNT: usize = u64::BITS as usize;

const FORMAT: Format = Format {
    name: "backup state",
    magic: *b"BBKS",
    version: 1,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupState {
    /// The identity of the primary bucket.
    pub primary_id: u64,
    /// The primary's recovery epoch, if it was a backup itself.
    pub primary_epoch: Option<u64>,
    /// By slot. The backup has every commit and catalog change that was acknowledged before this
    /// time, which is absent until the first copy is complete.
    pub complete_until: Vec<Option<Timestamp>>,
}

/// Bit `n` stands for slot `n`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(pub u64);

impl SlotSet {
    pub fn contains_slot(self, slot: usize) -> bool {
        self.0 >> slot & 1 == 1
    }

    pub fn contains_tenant(self, tenant: TenantId) -> bool {
        self.contains_slot((tenant.0 % SLOT_COUNT as u64) as usize)
    }
}

impl BackupState {
    pub fn new(primary_id: u64, primary_epoch: Option<u64>) -> Self {
        Self {
            primary_id,
            primary_epoch,
            complete_until: vec![None; SLOT_COUNT],
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode_named(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, EnvelopeError> {
        FORMAT.decode_named(bytes)
    }

    /// Returns the time up to which all slots are complete.
    pub fn get_complete_until(&self) -> Option<Timestamp> {
        self.complete_until.iter().copied().min().flatten()
    }

    pub fn advance_slots(&mut self, slots: SlotSet, time: Timestamp) {
        for (slot, complete_until) in self.complete_until.iter_mut().enumerate() {
            if slots.contains_slot(slot) {
                *complete_until = Some(time).max(*complete_until);
            }
        }
    }

    /// Takes the later time of each slot.
    pub fn merge_state(&mut self, other: &Self) {
        for (own, other) in self.complete_until.iter_mut().zip(&other.complete_until) {
            *own = (*own).max(*other);
        }
    }
}
