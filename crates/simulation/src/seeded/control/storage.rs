//! The production catalog and archive, on the simulated object store.

use super::Controller;
use crate::seeded::world::World;
use catalog::{ArchivedHead, MissedFence, OperationId, RetentionRecord, TenantRecord};
use control_protocol::{ClusterView, RecordChange, Storage, error::Result};
use log_archive::Archive;
use std::{result::Result as StdResult, sync::Arc, time::Duration};
use types::{BranchKey, DiskId, Lsn, TenantId, Term, Timestamp};

/// Tells the oracles each log's configuration, and the fences that the record claims.
fn observe_record(world: &World, record: &TenantRecord) {
    for branch in record.iter_branches() {
        let fenced_term = Term::new(branch.fenced_generation, 0);
        world.update_oracle(&record.build_log_spec(branch), |oracle| {
            oracle.published_generation = oracle.published_generation.max(branch.writer_generation);
            if branch.admits_clients() {
                oracle.routed_generation = oracle.routed_generation.max(branch.writer_generation);
            }
            oracle.log.record_fence(fenced_term)
        });
        let spec = record.build_log_spec(branch);
        world.check_result(super::parking::check_base(world, &spec));
        world.check_result(super::backup::check_parked_log(world, &spec));
    }
}

impl Controller {
    async fn access_catalog(
        &self,
        operation: impl Future<Output = StdResult<Arc<TenantRecord>, catalog::Error>>,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error> {
        let result = self.store.run_operation(operation).await;
        result.inspect(|record| observe_record(&self.world, record))
    }
}

impl Storage for Controller {
    async fn get_tenant(
        &self,
        name: &str,
        age_max: Duration,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error> {
        // The catalog measures ages in real time, which a seed does not fix.
        let age_max = if age_max == Duration::MAX {
            age_max
        } else {
            Duration::ZERO
        };
        self.access_catalog(self.catalog.get_tenant(name, age_max))
            .await
    }

    fn get_cached_tenant(&self, name: &str) -> Option<Arc<TenantRecord>> {
        self.catalog.get_cached_tenant(name, Duration::MAX)
    }

    fn prefetch_tenant(&self, _: &str, _: Duration) {
        // A prefetch that never ends leaves the cache as outdated as it can be.
    }

    async fn update_tenant(
        &self,
        tenant: &TenantRecord,
        change: impl RecordChange,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error> {
        self.access_catalog(self.catalog.update_tenant(tenant, change))
            .await
    }

    fn update_tenant_in_background(&self, tenant: &Arc<TenantRecord>, change: impl RecordChange) {
        let (store, catalog, tenant) = (self.store.clone(), self.catalog.clone(), tenant.clone());
        let task = self.world.scheduler.spawn_task(async move {
            let _ = store
                .run_operation(catalog.update_tenant(&tenant, change))
                .await;
        });
        self.background_tasks.borrow_mut().push(task);
    }

    async fn update_logs(
        &self,
        tenant: &TenantRecord,
        change: impl RecordChange,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error> {
        self.access_catalog(self.catalog.update_logs(tenant, change))
            .await
    }

    async fn is_creation_purged(&self, tenant: TenantId, creation: OperationId) -> Result<bool> {
        let read = self.catalog.is_creation_purged(tenant, creation);
        Ok(self.store.run_operation(read).await?)
    }

    fn get_write_duration(&self) -> Duration {
        // No simulated write takes as long as a timeout.
        Duration::ZERO
    }

    async fn read_retention(&self) -> Result<RetentionRecord> {
        Ok(self.inspect_cluster(|cluster| cluster.retention))
    }

    async fn record_destroyed_disks(&self, disks: &[DiskId]) -> Result<()> {
        self.world.destroyed_disks.borrow_mut().extend(disks);
        Ok(())
    }

    async fn store_missed_fence(&self, _: &[DiskId], _: &MissedFence) -> Result<()> {
        // A returning node finds each fence in the tenant's record, which keeps every branch.
        Ok(())
    }

    async fn discover_node(&self, _: &str) -> Result<()> {
        // Each view lists every node.
        Ok(())
    }

    async fn schedule_maintenance_after(&self, _: &str, _: Duration) -> Result<()> {
        // Simulated jobs happen at random.
        Ok(())
    }

    async fn find_archive_end(&self, key: BranchKey, start_lsn: Lsn) -> Result<Lsn> {
        let archive = Archive::new(self.store.objects.clone(), key);
        Ok(self
            .store
            .run_operation(archive.find_contiguous_end(start_lsn))
            .await?)
    }

    /// No simulated branch has unlogged tables.
    async fn has_conversion_marker(&self, _: BranchKey) -> Result<bool> {
        Ok(false)
    }

    async fn get_archived_head(&self, key: BranchKey) -> Option<ArchivedHead> {
        self.store
            .run_operation(self.catalog.get_archived_head(key))
            .await
    }

    async fn store_archived_head(
        &self,
        key: BranchKey,
        head: ArchivedHead,
        time_max: Timestamp,
    ) -> Result<()> {
        let write = self.catalog.store_archived_head(key, head, time_max);
        Ok(self.store.run_operation(write).await?)
    }

    async fn delete_archive_below(&self, key: BranchKey, lsn: Lsn) -> Result<usize> {
        let archive = Archive::new(self.store.objects.clone(), key);
        if let Some(oracle) = self.world.oracles.borrow_mut().get_mut(&key.branch) {
            oracle.expired_lsn = oracle.expired_lsn.max(lsn);
        }
        Ok(self.store.run_operation(archive.delete_below(lsn)).await?)
    }
}
