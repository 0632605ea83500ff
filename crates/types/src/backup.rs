//! How far a backup is complete. See `docs/formats/backup.md`.

use crate::{
    KeptRecord, NodeRecord, TenantId, Timestamp,
    envelope::{EnvelopeError, Format},
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// In the backup bucket.
pub const STATE_KEY: &str = "backup/state";
/// In the primary bucket: a recent copy of the state.
pub const PROGRESS_KEY: &str = "backup-progress";
/// In the backup bucket. No backup node writes once it exists.
pub const FENCE_KEY: &str = "recovery/state";
/// The prefix of the kept records that each list the cluster's log nodes. See [`encode_log_nodes`].
pub const LOG_NODE_LIST_PREFIX: &str = "log-nodes/";
/// The key of a kept record whose version is a time. Before it, the log nodes may have released records to
/// another backup bucket, or kept none. It is never released.
pub const HOLD_START_KEY: &str = "backup-hold-start";
/// A backup's time that is further ahead of a clock than this comes from a wrong clock.
const FUTURE_TIME_TOLERANCE: Duration = Duration::from_secs(5);
/// Backup nodes divide the tenants in this many slots.
pub const SLOT_COUNT: usize = u64::BITS as usize;

const FORMAT: Format = Format {
    name: "backup state",
    magic: *b"BBKS",
    version: 1,
};
const LOG_NODE_LIST_FORMAT: Format = Format {
    name: "list of log nodes",
    magic: *b"BLNL",
    version: 1,
};

pub fn encode_log_nodes(nodes: &[NodeRecord]) -> Vec<u8> {
    LOG_NODE_LIST_FORMAT.encode(&nodes)
}

pub fn decode_log_nodes(bytes: &[u8]) -> Result<Vec<NodeRecord>, EnvelopeError> {
    LOG_NODE_LIST_FORMAT.decode(bytes)
}

/// Needs format version 4, because an earlier backup node would wait for a catalog record with that key.
pub fn build_hold_start(time: Timestamp) -> KeptRecord {
    KeptRecord {
        key: HOLD_START_KEY.to_owned(),
        version: time.0 as u64,
        bytes: Default::default(),
    }
}

pub fn get_slot(tenant: TenantId) -> usize {
    (tenant.0 % SLOT_COUNT as u64) as usize
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BackupState {
    /// The identity of the primary bucket.
    pub primary_id: u64,
    /// The primary's recovery epoch, if it was a backup itself.
    pub primary_epoch: Option<u64>,
    /// By slot. The backup has every commit and catalog change that was acknowledged before this
    /// time, which is absent until the first copy is complete.
    pub complete_until: Vec<Option<Timestamp>>,
    /// The slots that have an inventory. Needs format version 4.
    #[serde(default, skip_serializing_if = "SlotSet::is_empty")]
    pub inventory_slots: SlotSet,
}

/// Bit `n` stands for slot `n`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotSet(pub u64);

impl SlotSet {
    pub const ALL: Self = Self(u64::MAX);

    pub fn is_empty(&self) -> bool {
        self.0 == 0
    }

    pub fn contains_slot(self, slot: usize) -> bool {
        self.0 >> slot & 1 == 1
    }

    pub fn contains_tenant(self, tenant: TenantId) -> bool {
        self.contains_slot(get_slot(tenant))
    }
}

impl BackupState {
    pub fn new(primary_id: u64, primary_epoch: Option<u64>) -> Self {
        Self {
            primary_id,
            primary_epoch,
            complete_until: vec![None; SLOT_COUNT],
            inventory_slots: SlotSet::default(),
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

    /// Records that `slots` are complete until `time`. Their times only rise, unless they are ahead of `now`.
    pub fn advance_slots(&mut self, slots: SlotSet, time: Timestamp, now: Timestamp) {
        for (slot, complete_until) in self.complete_until.iter_mut().enumerate() {
            if slots.contains_slot(slot) {
                let stored = complete_until.filter(|stored| !is_future_time(*stored, now));
                *complete_until = Some(time).max(stored);
            }
        }
    }
}

pub fn is_future_time(backup_time: Timestamp, now: Timestamp) -> bool {
    backup_time > now + FUTURE_TIME_TOLERANCE
}
