//! Everything that a procedure can observe or cause. No method here makes a decision.

#![expect(async_fn_in_trait, reason = "the simulation's futures are not `Send`")]

use crate::{error::Result, placement::Topology, reversed_failovers::Failover, window::Retention};
use catalog::{
    ArchivedHead, ClusterRecord, MissedFence, OperationId, PasswordSeed, Refusal, RetentionRecord,
    TenantRecord,
};
use log_client::{CatalogLog, Head, LogPosition, MaintenanceError, MemberState};
use std::{result::Result as StdResult, sync::Arc, time::Duration};
use types::{
    BranchId, BranchKey, DiskId, LogMember, LogSpec, Lsn, NodeAddress, TenantId, Timestamp,
};

pub trait Environment: BranchFactory + Clock + ClusterView + LogNodes + Network + Storage {}

impl<T: BranchFactory + Clock + ClusterView + LogNodes + Network + Storage> Environment for T {}

/// Must be idempotent, and must not modify the record if it refuses.
pub trait RecordChange:
    Fn(&mut TenantRecord) -> StdResult<(), Refusal> + Send + Sync + 'static
{
}

impl<T: Fn(&mut TenantRecord) -> StdResult<(), Refusal> + Send + Sync + 'static> RecordChange
    for T
{
}

pub trait Clock {
    fn get_monotonic_time(&self) -> Duration;
    fn get_wall_time(&self) -> Timestamp;
    /// Returns a time that the log nodes confirm, and that no forward step of a clock advances.
    fn get_trusted_time(&self) -> Option<Timestamp>;
    /// Returns an upper bound on the wall clock of each compute host that has ever answered, by name.
    fn list_host_clocks(&self) -> std::collections::BTreeMap<String, Timestamp>;
    async fn sleep_for(&self, duration: Duration);
}

/// What this controller last learned about the cluster, which may be outdated.
pub trait ClusterView {
    fn get_topology(&self) -> Topology;
    /// Never exceeds the cluster's version.
    fn get_format_version(&self) -> types::FormatVersion;
    /// `inspect` must not call the environment.
    fn inspect_cluster<T>(&self, inspect: impl FnOnce(&ClusterRecord) -> T) -> T;
    /// An entry may be forgotten at any time.
    fn get_last_failover(&self, branch: BranchId) -> Option<Failover>;
    fn record_failover(&self, branch: BranchId, failover: Failover);

    /// Cleanup must use [`Storage::read_retention`] instead.
    fn get_retention(&self) -> Retention {
        Retention(self.inspect_cluster(|cluster| cluster.retention.window))
    }
}

/// The catalog and the archive.
pub trait Storage {
    async fn get_tenant(
        &self,
        name: &str,
        age_max: Duration,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error>;
    fn get_cached_tenant(&self, name: &str) -> Option<Arc<TenantRecord>>;
    /// Runs `get_tenant` in the background, to refresh the cache.
    fn prefetch_tenant(&self, name: &str, age_max: Duration);
    async fn update_tenant(
        &self,
        tenant: &TenantRecord,
        change: impl RecordChange,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error>;
    /// The change may never be applied.
    fn update_tenant_in_background(&self, tenant: &Arc<TenantRecord>, change: impl RecordChange);
    /// Also applies while the tenant's deletion is unfinished.
    async fn update_logs(
        &self,
        tenant: &TenantRecord,
        change: impl RecordChange,
    ) -> StdResult<Arc<TenantRecord>, catalog::Error>;
    /// Returns whether the branch that the request `creation` made has been purged.
    async fn is_creation_purged(&self, tenant: TenantId, creation: OperationId) -> Result<bool>;
    /// Returns how long this controller's last small write took.
    fn get_write_duration(&self) -> Duration;
    /// Returns a record that was current during the call.
    async fn read_retention(&self) -> Result<RetentionRecord>;
    /// Adds `disks` to the cluster record's `destroyed_disks`. A new entry causes a repair pass.
    async fn record_destroyed_disks(&self, disks: &[DiskId]) -> Result<()>;
    /// Keeps `fence` for each of `disks`, whose node applies it before it serves again.
    async fn store_missed_fence(&self, disks: &[DiskId], fence: &MissedFence) -> Result<()>;
    /// After it succeeds, the topology has the registration that node `name` had during the call.
    async fn discover_node(&self, name: &str) -> Result<()>;
    /// Stores a maintenance job of tenant `name` that is due after at least `delay`.
    async fn schedule_maintenance_after(&self, name: &str, delay: Duration) -> Result<()>;
    /// Returns the end of the archive that is contiguous from `start_lsn`. Its timeout bounds only
    /// the time without progress.
    async fn find_archive_end(&self, key: BranchKey, start_lsn: Lsn) -> Result<Lsn>;
    /// Returns whether a conversion of the branch's unlogged tables has begun, and may be unfinished.
    async fn has_conversion_marker(&self, key: BranchKey) -> Result<bool>;
    async fn get_archived_head(&self, key: BranchKey) -> Option<ArchivedHead>;
    /// Keeps a stored head whose time is between that of `head` and `time_max`.
    async fn store_archived_head(
        &self,
        key: BranchKey,
        head: ArchivedHead,
        time_max: Timestamp,
    ) -> Result<()>;
    /// Returns the number of deleted objects.
    async fn delete_archive_below(&self, key: BranchKey, lsn: Lsn) -> Result<usize>;

    async fn get_current_tenant(&self, name: &str) -> Result<Arc<TenantRecord>> {
        Ok(self.get_tenant(name, Duration::ZERO).await?)
    }
}

/// The operations of `LogClient`. Those that need a quorum have no timeout.
pub trait LogNodes {
    async fn read_clock(&self, node: &NodeAddress) -> rpc::Result<Timestamp>;
    async fn get_archived(&self, spec: &LogSpec) -> rpc::Result<LogPosition>;
    async fn resolve_head(&self, log: &CatalogLog) -> StdResult<Head, MaintenanceError>;
    async fn seal_log(&self, log: &CatalogLog) -> StdResult<Head, MaintenanceError>;
    async fn archive_head(&self, head: &Head) -> rpc::Result<LogPosition>;
    async fn fence_writers(&self, log: &CatalogLog) -> StdResult<(), MaintenanceError>;
    async fn fence_members(&self, log: &CatalogLog, members: &[LogMember]) -> rpc::Result<()>;
    async fn synchronize_members(&self, log: &CatalogLog) -> StdResult<(), MaintenanceError>;
    async fn confirm_members(&self, log: &CatalogLog) -> StdResult<(), MaintenanceError>;
    async fn probe_member(&self, spec: &LogSpec, member: &LogMember) -> MemberState;
    /// Returns whether `member` holds no frame that only the backup needs. Waits briefly for that.
    /// `end_lsn` is the end of a sealed log. A member that lacks it fails.
    async fn wait_for_backup(
        &self,
        key: BranchKey,
        member: &LogMember,
        end_lsn: Option<Lsn>,
    ) -> rpc::Result<bool>;
    /// Runs in the background, and may miss members.
    fn retire_members(&self, spec: LogSpec, removed: Vec<LogMember>);
    /// Limits the rate at which membership changes start.
    async fn wait_for_repair_permit(&self);
}

/// Requests to compute hosts and page nodes.
pub trait Network {
    async fn send_request<R: rpc::Request>(
        &self,
        node: &NodeAddress,
        request: &R,
        timeout: Duration,
    ) -> rpc::Result<R::Response>;
    /// Delivery is not guaranteed.
    fn send_in_background<R: rpc::Request>(&self, node: &NodeAddress, request: R);
}

/// The random values of a new branch, and the compute that starts before it is published.
pub trait BranchFactory {
    type EarlyStart;

    fn generate_branch_identity(&self) -> (BranchId, PasswordSeed);
    /// `draft` is the record as it would be with `branch` published.
    fn start_early(&self, draft: TenantRecord, branch: BranchId) -> Self::EarlyStart;
    /// Follows the attempt to publish, whatever its outcome.
    fn finish_early_start(&self, early_start: Self::EarlyStart);
}
