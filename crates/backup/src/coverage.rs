//! Which of the primary's records this node has read, and which tenants it is known to copy.
//!
//! Each round derives its missing copies from this, so a tenant that no job has reached counts as behind.

use crate::{Backup, jobs::Job, record_copy::TENANT_PREFIX};
use std::sync::Arc;
use types::{TenantId, backup::SlotSet};

/// The newer of the two buckets' entries under one key.
#[derive(Clone, Copy, Default)]
pub struct ReadRecord {
    /// It is 0 if neither bucket has the key.
    pub version: u64,
    /// The node of that tenant's slot copies the entry. The backup has any other entry.
    pub tenant: Option<TenantId>,
    /// Neither bucket has the key, and the primary has no trace of a tenant of that name.
    pub is_abandoned: bool,
}

impl ReadRecord {
    fn replaces_tenant(self, id: TenantId, version: u64) -> bool {
        self.version > version && self.tenant != Some(id)
    }
}

impl Backup {
    /// The backup's time stands still until the record `key` has been read again.
    pub fn request_record(self: &Arc<Self>, key: String) {
        self.records.lock().insert(key.clone(), None);
        self.request_job(Job::Record(key));
    }

    fn get_read_record(&self, key: &str) -> Option<ReadRecord> {
        self.records.lock().get(key).copied().flatten()
    }

    /// Returns whether the backup has `read`, and this node follows its logs, unless it is outside `slots`.
    fn is_copied(&self, read: ReadRecord, slots: SlotSet) -> bool {
        let Some(id) = read.tenant.filter(|id| slots.contains_tenant(*id)) else {
            return true;
        };
        let tenant = self.tenants.lock().get(&id).cloned();
        let stored = tenant.and_then(|tenant| tenant.stored_record.lock().clone());
        stored.is_some_and(|record| record.version >= read.version)
    }

    /// Returns whether the node of `slots` has nothing to do for `version` of the record `key`.
    pub fn has_record(&self, key: &str, version: u64, slots: SlotSet) -> bool {
        (self.get_read_record(key))
            .is_some_and(|it| it.version >= version && self.is_copied(it, slots))
    }

    /// Requests each record that is unread, or whose tenant is in `slots` and not copied. Returns whether there is one.
    pub fn request_missing_records(self: &Arc<Self>, slots: SlotSet) -> bool {
        let records = self.records.lock();
        let missing =
            (records.iter()).filter(|(_, read)| !read.is_some_and(|it| self.is_copied(it, slots)));
        let keys = Vec::from_iter(missing.map(|(key, _)| key.clone()));
        drop(records);
        let is_missing = !keys.is_empty();
        keys.into_iter()
            .for_each(|key| self.request_job(Job::Record(key)));
        is_missing
    }

    /// Returns whether tenant `id`, which had `name` at `version`, was purged, or given up by the operator.
    pub fn is_tenant_gone(&self, name: &str, id: TenantId, version: u64) -> bool {
        let read = self.get_read_record(&format!("{TENANT_PREFIX}{name}"));
        read.is_some_and(|it| it.is_abandoned || it.replaces_tenant(id, version))
    }

    /// The backup may never have had such a tenant's record, or a peer may have replaced it.
    pub fn forget_purged_tenants(&self) {
        let records =
            Vec::from_iter((self.tenants.lock().values()).map(|it| it.record.lock().clone()));
        for record in records {
            let read = self.get_read_record(&format!("{TENANT_PREFIX}{}", record.name));
            if read.is_some_and(|it| {
                it.replaces_tenant(record.id, record.version) && !record.is_displaced_by(it.version)
            }) {
                self.forget_tenant(record.id);
            }
        }
    }

    /// Drops what this node knows of the tenants outside `slots`, because another node may change them.
    pub fn retain_slots(&self, slots: SlotSet) {
        // In this order, `open_log` adds no log of a dropped tenant.
        (self.tenants.lock()).retain(|id, _| slots.contains_tenant(*id));
        (self.logs.lock()).retain(|key, _| slots.contains_tenant(key.tenant));
    }
}
