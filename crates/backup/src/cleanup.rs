//! Keeps earlier records and manifests, and deletes what none of them has named for `--deletion-delay`.

use crate::{
    Backup,
    layer_copy::{LayerState, read_roots},
    record_copy::{TENANT_PREFIX, Tenant},
};
use anyhow::Context;
use backup_protocol::retention::{NamedObjects, find_oldest_kept};
use bytes::Bytes;
use futures::{StreamExt, stream};
use layers::{RunId, ShardRoot};
use std::{collections::BTreeMap, sync::Arc, time::SystemTime};
use types::{BranchKey, TenantId, Timestamp};

const SNAPSHOT_PREFIX: &str = "backup/roots";
const DATA_PREFIXES: [&str; 3] = ["layers", "log", "manifests"];
const SNAPSHOTS_PER_DELAY: u32 = 3;
/// The first pass comes early, so that daily restarts do not prevent all passes.
const FIRST_PASS_DIVISOR: u32 = 24;
const CONCURRENT_TENANTS_MAX: usize = 16;

/// A tenant's record and manifests, by their keys.
type Snapshot = BTreeMap<String, Bytes>;

impl Backup {
    pub async fn run_cleanups(self: Arc<Self>) {
        let interval = self.options.deletion_delay / SNAPSHOTS_PER_DELAY;
        tokio::time::sleep(interval / FIRST_PASS_DIVISOR).await;
        loop {
            let tenants = self.tenants.lock().clone();
            let clean = |(id, tenant): (TenantId, Arc<Tenant>)| {
                let backup = self.clone();
                async move {
                    if let Err(error) = backup.clean_tenant(id, &tenant).await {
                        crate::report_failure(format_args!("clean up tenant {id}"), &error);
                    }
                }
            };
            stream::iter(tenants)
                .for_each_concurrent(CONCURRENT_TENANTS_MAX, clean)
                .await;
            if let Err(error) = self.purge_deleted_tenants().await {
                crate::report_failure("purge the deleted tenants", &error);
            }
            tokio::time::sleep(interval).await;
        }
    }

    async fn clean_tenant(&self, id: TenantId, tenant: &Tenant) -> anyhow::Result<()> {
        let (mut copy_states, mut state) = (tenant.layers.lock().await, LayerState::default());
        let (now, delay) = (Timestamp::now(), self.options.deletion_delay);
        let expired_at = SystemTime::now() - delay;
        let record_key = format!("{TENANT_PREFIX}{}", tenant.record.lock().name);
        let Some(current) = self.read_current_roots(id, &record_key).await? else {
            return Ok(());
        };
        let mut snapshots = self.read_snapshots(id).await?;
        let is_complete =
            |snapshot: &Snapshot| snapshot.keys().any(|it| it.starts_with(TENANT_PREFIX));
        if snapshots.values().next_back() != Some(&current) {
            // The record comes last, and shows that the snapshot is complete.
            for (key, bytes) in current.iter().rev() {
                let key = format_snapshot_key(id, now, key);
                self.destination.upload_object(&key, bytes.clone()).await?;
            }
            snapshots.insert(now, current);
        }
        let complete = snapshots.iter().filter(|(_, it)| is_complete(it));
        let Some(oldest_time) = find_oldest_kept(complete.map(|(time, _)| *time), now - delay)
        else {
            return Ok(());
        };
        let (kept, mut named) = (snapshots.split_off(&oldest_time), NamedObjects::default());
        for snapshot in kept.values().filter(|it| is_complete(it)) {
            self.add_named_objects(id, snapshot, &mut named, &mut state)
                .await?;
        }
        // The objects of a new branch precede its record.
        let newest = tenant.record.lock().clone();
        let mut pending = Snapshot::new();
        for branch in newest
            .iter_branches()
            .filter(|it| !named.has_branch(it.id))
            .collect::<Vec<_>>()
        {
            named.add_branch(branch.id, types::Lsn::ZERO);
            let roots = read_roots(&self.destination.objects, newest.get_key(branch)).await?;
            pending.extend(roots.into_iter().map(|(key, it)| (key, it.object.bytes)));
        }
        self.add_named_objects(id, &pending, &mut named, &mut state)
            .await?;
        copy_states.clear();
        // No snapshot may outlive an object that it names.
        let expired = snapshots.iter().flat_map(|(time, snapshot)| {
            snapshot
                .keys()
                .map(move |key| format_snapshot_key(id, *time, key))
        });
        self.destination
            .delete_objects(&Vec::from_iter(expired))
            .await?;
        for prefix in DATA_PREFIXES {
            let prefix = format!("{prefix}/{id}");
            let mut objects = self.destination.objects.list_objects(&prefix).await?;
            objects.retain(|it| it.modified_at < expired_at && !named.is_needed(&it.key));
            let keys = objects.into_iter().map(|it| it.key);
            self.destination
                .delete_objects(&Vec::from_iter(keys))
                .await?;
        }
        Ok(())
    }

    /// Returns `None` unless the backup's object `record_key` is the record of tenant `id`.
    async fn read_current_roots(
        &self,
        id: TenantId,
        record_key: &str,
    ) -> anyhow::Result<Option<Snapshot>> {
        let Some(object) = self.destination.objects.get_object(record_key).await? else {
            return Ok(None);
        };
        let record = self.catalog.decode_tenant(record_key, &object.bytes);
        let Some(record) = record.filter(|record| record.id == id) else {
            return Ok(None);
        };
        let mut snapshot = Snapshot::from([(record_key.to_owned(), object.bytes)]);
        for branch in record.iter_branches() {
            let roots = read_roots(&self.destination.objects, record.get_key(branch)).await?;
            snapshot.extend(roots.into_iter().map(|(key, it)| (key, it.object.bytes)));
        }
        Ok(Some(snapshot))
    }

    async fn read_snapshots(&self, id: TenantId) -> anyhow::Result<BTreeMap<Timestamp, Snapshot>> {
        let (objects, prefix) = (
            &self.destination.objects,
            format!("{SNAPSHOT_PREFIX}/{id}/"),
        );
        let mut snapshots = BTreeMap::<Timestamp, Snapshot>::new();
        for info in objects.list_objects(&prefix).await? {
            let parts = info.key[prefix.len()..].split_once('/');
            let (time, key) = parts.with_context(|| format!("{} is no snapshot", info.key))?;
            let object = objects.get_object(&info.key).await?;
            let object = object.with_context(|| format!("{} was deleted", info.key))?;
            let snapshot = snapshots.entry(Timestamp(time.parse()?)).or_default();
            snapshot.insert(key.to_owned(), object.bytes);
        }
        Ok(snapshots)
    }

    async fn add_named_objects(
        &self,
        tenant: TenantId,
        snapshot: &Snapshot,
        named: &mut NamedObjects,
        state: &mut LayerState,
    ) -> anyhow::Result<()> {
        for (object_key, bytes) in snapshot {
            if object_key.starts_with(TENANT_PREFIX) {
                let record = self.catalog.decode_tenant(object_key, bytes);
                let record =
                    record.with_context(|| format!("a snapshot of {object_key} is damaged"))?;
                for branch in record.iter_branches() {
                    named.add_branch(branch.id, branch.horizon.cut.lsn);
                }
            } else {
                let branch = object_key.split('/').nth(2).unwrap_or_default().parse()?;
                let (key, root) = (BranchKey { tenant, branch }, ShardRoot::decode(bytes)?);
                named.add_ids(branch, self.list_named_runs(key, &root, state).await?);
                let segments = root.iter_segment_keys(key);
                named.add_ids(
                    branch,
                    segments.filter_map(|it| RunId::parse_object_key(&it)),
                );
            }
        }
        Ok(())
    }

    /// The backup notes a deletion itself, when a tombstone or another tenant replaces a record.
    async fn purge_deleted_tenants(&self) -> anyhow::Result<()> {
        let mut ids = self.catalog.list_deleted_tenants().await?;
        ids.retain(|id| self.slots.lock().contains_tenant(*id));
        for id in ids {
            if let Err(error) = self.purge_deleted_tenant(id).await {
                crate::report_failure(format_args!("purge the deleted tenant {id}"), &error);
            }
        }
        Ok(())
    }

    async fn purge_deleted_tenant(&self, id: TenantId) -> anyhow::Result<()> {
        let deleted = self.catalog.get_deleted_tenant(id).await?;
        let cutoff = Timestamp::now() - self.options.deletion_delay;
        let Some(deleted) = deleted.filter(|it| it.deleted_at < cutoff) else {
            return Ok(());
        };
        let record_key = format!("{TENANT_PREFIX}{}", deleted.record.name);
        // The note precedes the replacement of the record.
        if self.read_current_roots(id, &record_key).await?.is_some() {
            return Ok(());
        }
        self.forget_tenant(id);
        for prefix in [SNAPSHOT_PREFIX].into_iter().chain(DATA_PREFIXES) {
            let objects = self
                .destination
                .objects
                .list_objects(&format!("{prefix}/{id}"))
                .await?;
            let keys = Vec::from_iter(objects.into_iter().map(|it| it.key));
            self.destination.delete_objects(&keys).await?;
        }
        self.destination.wait_for_permission().await;
        Ok(self.catalog.remove_deleted_tenant(&deleted.record).await?)
    }
}

/// The time is in microseconds since 1970.
fn format_snapshot_key(tenant: TenantId, time: Timestamp, key: &str) -> String {
    format!("{SNAPSHOT_PREFIX}/{tenant}/{}/{key}", time.0)
}
