//! The real clocks, object store and network behind `control_protocol`.

use crate::{Controller, health, maintenance, repair_status};
use catalog::{ArchivedHead, MissedFence, OperationId, RetentionRecord, TenantRecord};
use control_protocol::{
    Clock, LogNodes, Network, RecordChange, Storage,
    error::{Error, Result},
};
use log_archive::Archive;
use log_client::{CatalogLog, Head, LogPosition, MaintenanceError, MemberState};
use std::{
    num::NonZeroU32,
    result::Result as StdResult,
    sync::Arc,
    time::{Duration, Instant},
};
use types::{
    BranchKey, DiskId, LogMember, LogSpec, Lsn, NodeAddress, RateSchedule, TenantId, Timestamp,
};

/// Lets the changes catch up with a timer that fires late.
const REPAIR_BURST_DURATION: Duration = Duration::from_millis(10);

/// Spaces the starts of membership changes evenly, in the order of their arrival.
pub struct RepairRate {
    changes_per_second: u64,
    /// Only the change that holds the lock has a reservation, so a cancelled pass leaves none behind.
    schedule: tokio::sync::Mutex<RateSchedule>,
}

impl RepairRate {
    pub fn new(changes_per_second: NonZeroU32) -> Self {
        Self {
            changes_per_second: changes_per_second.get().into(),
            schedule: RateSchedule::new(Instant::now()).into(),
        }
    }

    async fn wait_for_turn(&self) {
        let mut schedule = self.schedule.lock().await;
        let now = Instant::now();
        let start = schedule.reserve_units(1, self.changes_per_second, now - REPAIR_BURST_DURATION);
        if start > now {
            tokio::time::sleep_until(start.into()).await;
        }
    }
}

impl Clock for Controller {
    fn get_monotonic_time(&self) -> Duration {
        boot_clock::BootInstant::now().get_uptime()
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp::now()
    }

    fn get_trusted_time(&self) -> Option<Timestamp> {
        self.health.get_trusted_time(&self.node)
    }

    fn list_host_clocks(&self) -> std::collections::BTreeMap<String, Timestamp> {
        self.health.list_host_clocks()
    }

    async fn sleep_for(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}

impl Storage for Controller {
    async fn get_tenant(
        &self,
        name: &str,
        age_max: Duration,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error> {
        self.catalog.get_tenant(name, age_max).await
    }

    fn get_cached_tenant(&self, name: &str) -> Option<Arc<TenantRecord>> {
        self.catalog.get_cached_tenant(name, Duration::MAX)
    }

    fn prefetch_tenant(&self, name: &str, age_max: Duration) {
        let (catalog, name) = (self.catalog.clone(), name.to_owned());
        tokio::spawn(async move { catalog.get_tenant(&name, age_max).await });
    }

    async fn update_tenant(
        &self,
        tenant: &TenantRecord,
        change: impl RecordChange,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error> {
        crate::http::wait_for_audit_record().await?;
        self.catalog.update_tenant(tenant, change).await
    }

    fn update_tenant_in_background(&self, tenant: &Arc<TenantRecord>, change: impl RecordChange) {
        let (catalog, tenant) = (self.catalog.clone(), tenant.clone());
        tokio::spawn(async move {
            if let Err(error) = catalog.update_tenant(&tenant, change).await {
                tracing::debug!(tenant = tenant.name, %error, "a background update failed");
            }
        });
    }

    async fn update_logs(
        &self,
        tenant: &TenantRecord,
        change: impl RecordChange,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error> {
        self.catalog.update_logs(tenant, change).await
    }

    async fn is_creation_purged(&self, tenant: TenantId, creation: OperationId) -> Result<bool> {
        Ok(self.catalog.is_creation_purged(tenant, creation).await?)
    }

    fn get_write_duration(&self) -> Duration {
        self.node.objects.get_write_duration()
    }

    async fn read_retention(&self) -> Result<RetentionRecord> {
        self.cache_cluster_record(self.catalog.get_cluster().await?);
        Ok(self.cluster.lock().retention)
    }

    async fn record_destroyed_disks(&self, disks: &[DiskId]) -> Result<()> {
        let update = self.update_cluster(|cluster| {
            for disk in disks {
                if cluster.destroyed_disks.insert(*disk) {
                    repair_status::request_pass(cluster);
                }
            }
        });
        update.await?;
        crate::nodes::announce_destroyed_disks(self).await;
        Ok(())
    }

    async fn store_missed_fence(&self, disks: &[DiskId], fence: &MissedFence) -> Result<()> {
        let writes = disks
            .iter()
            .map(|disk| self.catalog.store_missed_fence(*disk, fence));
        futures::future::try_join_all(writes).await?;
        Ok(())
    }

    async fn discover_node(&self, name: &str) -> Result<()> {
        let listing = self.node.directory.discover_node(name).await;
        if let Some(controller) = self.weak_self.upgrade() {
            health::update_observations(&controller);
        }
        listing.map_err(Error::new_unavailable)
    }

    async fn schedule_maintenance_after(&self, name: &str, delay: Duration) -> Result<()> {
        maintenance::schedule_maintenance(
            self,
            name,
            maintenance::choose_maintenance_time(self, name, delay),
        )
        .await
    }

    async fn find_archive_end(&self, key: BranchKey, start_lsn: Lsn) -> Result<Lsn> {
        self.archive_ends
            .find_end(&self.node.objects, key, start_lsn)
            .await
    }

    async fn has_conversion_marker(&self, key: BranchKey) -> Result<bool> {
        let prefix = types::names::format_compute_prefix(key);
        let listing = self.node.objects.list_objects(&prefix).await?;
        Ok(listing
            .iter()
            .any(|it| it.key.contains(types::names::CONVERSION_MARKER_STEM)))
    }

    async fn get_archived_head(&self, key: BranchKey) -> Option<ArchivedHead> {
        self.catalog.get_archived_head(key).await
    }

    async fn store_archived_head(
        &self,
        key: BranchKey,
        head: ArchivedHead,
        time_max: Timestamp,
    ) -> Result<()> {
        Ok(self
            .catalog
            .store_archived_head(key, head, time_max)
            .await?)
    }

    async fn delete_archive_below(&self, key: BranchKey, lsn: Lsn) -> Result<usize> {
        let archive = Archive::new(self.node.objects.clone(), key);
        // A reingest that has not succeeded leaves these.
        archive.delete_copies_below(lsn).await?;
        Ok(archive.delete_below(lsn).await?)
    }
}

impl LogNodes for Controller {
    async fn read_clock(&self, node: &NodeAddress) -> rpc::Result<Timestamp> {
        const TIMEOUT: Duration = Duration::from_secs(2);
        Ok(self.send_request(node, &node::Ping, TIMEOUT).await?.clock)
    }

    async fn get_archived(&self, spec: &LogSpec) -> rpc::Result<LogPosition> {
        self.logs.get_archived(spec).await
    }

    async fn resolve_head(&self, log: &CatalogLog) -> StdResult<Head, MaintenanceError> {
        self.logs.resolve_head(log).await
    }

    async fn seal_log(&self, log: &CatalogLog) -> StdResult<Head, MaintenanceError> {
        self.logs.seal_log(log).await
    }

    async fn archive_head(&self, head: &Head) -> rpc::Result<LogPosition> {
        self.logs.archive_head(head).await
    }

    async fn fence_writers(&self, log: &CatalogLog) -> StdResult<(), MaintenanceError> {
        self.logs.fence_writers(log).await
    }

    async fn fence_members(&self, log: &CatalogLog, members: &[LogMember]) -> rpc::Result<()> {
        self.logs.fence_members(log, members).await
    }

    async fn synchronize_members(&self, log: &CatalogLog) -> StdResult<(), MaintenanceError> {
        self.logs.synchronize_members(log).await
    }

    async fn confirm_members(&self, log: &CatalogLog) -> StdResult<(), MaintenanceError> {
        self.logs.confirm_members(log).await
    }

    async fn probe_member(&self, spec: &LogSpec, member: &LogMember) -> MemberState {
        self.logs.probe_member(spec, member).await
    }

    async fn wait_for_backup(
        &self,
        key: BranchKey,
        member: &LogMember,
        end_lsn: Option<Lsn>,
    ) -> rpc::Result<bool> {
        const TIMEOUT: Duration = Duration::from_secs(3);
        let request = rpc::backup::WaitForBackup { key, end_lsn };
        self.send_request(&member.node, &request, TIMEOUT).await
    }

    fn retire_members(&self, spec: LogSpec, removed: Vec<LogMember>) {
        let logs = self.logs.clone();
        tokio::spawn(async move {
            if let Err(error) = logs.retire_members(&spec, &removed).await {
                tracing::debug!(log = %spec.key, %error, "a member missed the final configuration");
            }
        });
    }

    async fn wait_for_repair_permit(&self) {
        self.repair_rate.wait_for_turn().await;
    }
}

impl Network for Controller {
    async fn send_request<R: rpc::Request>(
        &self,
        node: &NodeAddress,
        request: &R,
        timeout: Duration,
    ) -> rpc::Result<R::Response> {
        self.node
            .client
            .call_with_timeout(&node.address, request, timeout)
            .await
    }

    fn send_in_background<R: rpc::Request>(&self, node: &NodeAddress, request: R) {
        let (client, address) = (self.node.client.clone(), node.address.clone());
        tokio::spawn(async move {
            if let Err(error) = client.send_request(&address, &request).await {
                tracing::debug!(%error, "a background request failed");
            }
        });
    }
}
