//! What the backup holds of one slot, so that the loss of a record or of the end of a log is noticed.
//!
//! Invariant: the stored inventory covers all that was acknowledged before its slot's time in the state.

use crate::order::iter_needed_branches;
use catalog::{BranchRecord, TenantRecord};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use types::{
    BranchId, Lsn, TenantId,
    envelope::{EnvelopeError, Format},
};

const FORMAT: Format = Format {
    name: "backup inventory",
    magic: *b"BBKI",
    version: 1,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inventory {
    /// By name.
    pub tenants: BTreeMap<String, TenantEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TenantEntry {
    pub id: TenantId,
    /// The key of the name holds this version of the record, or a later entry.
    pub version: u64,
    /// The branches that have a log of their own.
    pub log_ends: BTreeMap<BranchId, Lsn>,
}

pub fn format_inventory_key(slot: usize) -> String {
    format!("backup/inventory/{slot}")
}

impl Inventory {
    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode_named(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, EnvelopeError> {
        FORMAT.decode_named(bytes)
    }

    /// Notes that the backup has `record`, and each of its logs up to `get_end`. Nothing falls, so that
    /// neither a loss nor an outdated node removes evidence. Returns whether the inventory has changed.
    pub fn add_tenant(&mut self, record: &TenantRecord, get_end: impl Fn(BranchId) -> Lsn) -> bool {
        let is_new = (self.tenants.get(&record.name)).is_none_or(|it| it.version < record.version);
        if is_new {
            let previous = self.tenants.remove(&record.name);
            let previous = previous.filter(|entry| entry.id == record.id);
            let mut log_ends = previous.map(|entry| entry.log_ends).unwrap_or_default();
            log_ends.retain(|id, _| record.branches.contains_key(id));
            let entry = TenantEntry {
                id: record.id,
                version: record.version,
                log_ends,
            };
            self.tenants.insert(record.name.clone(), entry);
        }
        let entry = self.tenants.get_mut(&record.name);
        let Some(entry) = entry.filter(|entry| entry.id == record.id) else {
            return false;
        };
        let mut has_changed = is_new;
        for branch in iter_needed_branches(record) {
            let lsn = get_end(branch.id);
            if lsn > *entry.log_ends.get(&branch.id).unwrap_or(&branch.start.lsn) {
                entry.log_ends.insert(branch.id, lsn);
                has_changed = true;
            }
        }
        has_changed
    }
}

/// The state of a branch's manifests in the backup.
#[derive(Clone, Copy, Debug)]
pub struct LayerBounds {
    /// Every shard has layers up to here. It is the branch's start if a shard has no manifest.
    pub durable_lsn: Lsn,
    /// Some shard has no pages before here.
    pub horizon_lsn: Lsn,
}

/// Returns the log that `branch` needs without a gap, or `None` if its layers do not replace the log
/// below its horizon. `entry` is absent for a tenant that is newer than the inventory.
pub fn find_required_log(
    tenant: &TenantRecord,
    branch: &BranchRecord,
    layers: LayerBounds,
    entry: Option<&TenantEntry>,
) -> Option<Range<Lsn>> {
    let horizon_lsn = branch.get_log_start_lsn();
    let start_lsn = horizon_lsn.max(layers.horizon_lsn).min(layers.durable_lsn);
    let entry = entry.filter(|entry| entry.id == tenant.id);
    let listed = entry.and_then(|entry| entry.log_ends.get(&branch.id).copied());
    let parked = branch.log_configuration.base.map(|base| base.lsn);
    let required = tenant
        .get_pins(branch.id)
        .into_iter()
        .chain(listed)
        .chain(parked);
    (horizon_lsn <= layers.durable_lsn).then(|| start_lsn..required.fold(start_lsn, Lsn::max))
}
