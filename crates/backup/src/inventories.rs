//! Stores each slot's inventory, before its time advances.

use crate::Backup;
use backup_protocol::inventory::{Inventory, format_inventory_key};
use catalog::TenantRecord;
use futures::future::join_all;
use object_client::{CasOutcome, Version};
use std::sync::Arc;
use types::{
    BranchKey, FormatVersion, Lsn,
    backup::{SLOT_COUNT, SlotSet, get_slot},
};

/// What the bucket had at this node's last request, with the object's version.
type CachedInventory = Option<(Inventory, Option<Version>)>;

/// By slot.
pub struct Inventories([tokio::sync::Mutex<CachedInventory>; SLOT_COUNT]);

impl Default for Inventories {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Default::default()))
    }
}

impl Inventories {
    /// Makes the next round read the object of `slot`, and replace it if it is lost.
    pub async fn forget_slot(&self, slot: usize) {
        *self.0[slot].lock().await = None;
    }
}

impl Backup {
    /// Returns those of `slots` that have an inventory.
    pub async fn store_inventories(&self, slots: SlotSet) -> anyhow::Result<SlotSet> {
        // An earlier release would advance the state without them.
        if !self.node.format.supports(FormatVersion::V4) {
            return Ok(SlotSet::default());
        }
        let mut records = vec![Vec::new(); SLOT_COUNT];
        for (id, tenant) in self.tenants.lock().iter() {
            records[get_slot(*id)].extend(tenant.stored_record.lock().clone());
        }
        let owned =
            (records.into_iter().enumerate()).filter(|(slot, _)| slots.contains_slot(*slot));
        let writes = Vec::from_iter(owned.map(async |(slot, records)| {
            loop {
                if let Some(exists) = self.store_inventory(slot, &records).await? {
                    return anyhow::Ok(u64::from(exists) << slot);
                }
            }
        }));
        let bits: anyhow::Result<u64> = join_all(writes).await.into_iter().sum();
        Ok(SlotSet(bits?))
    }

    /// Returns whether the object exists, or `None` if another node has written it.
    async fn store_inventory(
        &self,
        slot: usize,
        records: &[Arc<TenantRecord>],
    ) -> anyhow::Result<Option<bool>> {
        let (objects, key) = (&self.destination.objects, format_inventory_key(slot));
        let mut cached = self.inventories.0[slot].lock().await;
        let (mut inventory, mut version, mut has_changed) = match cached.take() {
            Some((inventory, version)) => (inventory, version, false),
            None => {
                let object = objects.get_object(&key).await?;
                let stored = (object.as_ref()).and_then(|it| Inventory::decode(&it.bytes).ok());
                let is_lost =
                    stored.is_none() && self.state.borrow().inventory_slots.contains_slot(slot);
                (
                    stored.unwrap_or_default(),
                    object.map(|it| it.version),
                    is_lost,
                )
            }
        };
        for record in
            (records.iter()).filter(|it| !self.is_tenant_gone(&it.name, it.id, it.version))
        {
            has_changed |= inventory.add_tenant(record, |branch| {
                let tenant = record.id;
                let log = self.find_log(BranchKey { tenant, branch });
                log.map_or(Lsn::ZERO, |log| log.get_recoverable_lsn())
            });
        }
        let tenant_count = inventory.tenants.len();
        (inventory.tenants)
            .retain(|name, entry| !self.is_tenant_gone(name, entry.id, entry.version));
        if has_changed || inventory.tenants.len() < tenant_count {
            self.destination.wait_for_permission().await;
            let write = objects.compare_and_swap(&key, version.as_ref(), inventory.encode().into());
            let CasOutcome::Written(written) = write.await? else {
                return Ok(None);
            };
            version = Some(written);
        }
        let exists = version.is_some();
        *cached = Some((inventory, version));
        Ok(Some(exists))
    }
}
