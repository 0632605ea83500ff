//! The recovery of one tenant.

use crate::{
    Refusal,
    check::Checker,
    drain::Drain,
    log_end,
    log_nodes::LogNodes,
    shards::StoredShards,
    state::{self, Backup, Damage},
};
use anyhow::ensure;
use backup_protocol::order::has_lost_quorum;
use catalog::{
    BranchRecord, BranchState, Catalog, MaintenanceJob, RecoveredEnd, Recovery, TenantRecord,
};
use futures::{StreamExt, TryStreamExt, stream};
use log_archive::{Archive, ArchivedObject};
use object_client::ObjectClient;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use types::{BranchId, DiskId, LogPoint, Lsn, Timestamp};

const CONCURRENT_BRANCHES_MAX: usize = 128;
/// Leaves the first minute to the clients.
const MAINTENANCE_DELAY: Duration = Duration::from_secs(60);
/// Spreads the jobs of 30,000 tenants over 50 minutes.
const MAINTENANCE_SPACING: Duration = Duration::from_millis(100);

/// What the recoveries of all tenants share.
pub struct Context {
    pub objects: ObjectClient,
    pub catalog: Arc<Catalog>,
    pub backup: Backup,
    pub recovery: Recovery,
    pub log_nodes: LogNodes,
    pub template_keys: BTreeSet<String>,
    pub destroyed_disks: BTreeSet<DiskId>,
    pub node_records: Vec<node::NodeRecord>,
    pub damage: Damage,
    pub checker: Checker,
    /// Whether the operator accepts the part of a log before a gap, and missing layers.
    pub skips_damaged: bool,
    pub drained_bytes: AtomicU64,
}

/// Where the backup's log of a branch ends.
pub async fn find_end(
    objects: &ObjectClient,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    last_object: Option<ArchivedObject>,
) -> anyhow::Result<LogPoint> {
    // The layers reach the horizon, so it stands in for a log that is lost below it.
    match last_object.filter(|object| object.end_lsn > branch.horizon.cut.lsn) {
        None => Ok(branch.horizon.cut),
        Some(object) => log_end::read_end_point(objects, tenant.get_key(branch), object).await,
    }
}

impl Context {
    /// Returns the recovered record. `index` is the tenant's among all.
    pub async fn recover_tenant(
        &self,
        name: &str,
        index: usize,
    ) -> anyhow::Result<Arc<TenantRecord>> {
        let tenant = self.replace_record(name, index).await?;
        // The scrubber needs it to find and to repair a lost record.
        self.catalog.copy_version(&tenant).await?;
        Ok(tenant)
    }

    async fn replace_record(&self, name: &str, index: usize) -> anyhow::Result<Arc<TenantRecord>> {
        let tenant = match self.catalog.read_stored_tenant(name).await {
            Err(catalog::Error::Refused(_)) => {
                let problem = format!("object catalog/tenants/{name} is missing");
                return Err(Refusal::Damaged(problem).into());
            }
            result => result?,
        };
        if tenant.is_recovered_by(self.recovery) {
            return Ok(tenant);
        }
        let due_at =
            self.recovery.started_at + (MAINTENANCE_DELAY + MAINTENANCE_SPACING * index as u32);
        let live = tenant
            .iter_branches()
            .filter(|it| it.state == BranchState::Live);
        let due_times = BTreeSet::from_iter(live.filter_map(|it| it.expires_at).chain([due_at]));
        let schedule = async {
            if tenant.is_deleted {
                self.catalog.announce_deletion(&tenant).await?;
            }
            let writes = Vec::from_iter(due_times.into_iter().map(async |due_at| {
                let tenant_name = name.to_owned();
                (self.catalog.schedule_maintenance(&MaintenanceJob {
                    due_at,
                    tenant_name,
                }))
                .await
            }));
            let writes = stream::iter(writes).buffer_unordered(CONCURRENT_BRANCHES_MAX);
            Ok(writes.try_collect::<()>().await?)
        };
        let (recovered, ()) = tokio::try_join!(self.build_record(&tenant), schedule)?;
        let (version, recovery) = (tenant.version, self.recovery);
        let update = self.catalog.update_logs(&tenant, move |record| {
            if record.version == version {
                record.clone_from(&recovered);
            }
            // Any other write is from a backup node that has not stopped yet.
            let is_recovered = record.is_recovered_by(recovery);
            is_recovered.then_some(()).ok_or(catalog::Refusal::Outdated)
        });
        Ok(update.await?)
    }

    async fn build_record(&self, tenant: &TenantRecord) -> anyhow::Result<TenantRecord> {
        let mut record = tenant.clone();
        let mut ends = BTreeMap::new();
        if tenant.is_deleted && tenant.recoverable_since.is_none() {
            record.abandon_logs();
        } else {
            let template_key = tenant.template.get_object_key();
            ensure!(
                self.template_keys.contains(&template_key),
                Refusal::Damaged(format!("object {template_key} is missing"))
            );
            let shards = StoredShards::read(&self.objects, tenant).await?;
            let branches = tenant.iter_branches().filter(|it| it.needs_continuation());
            let recoveries = branches.map(|branch| self.recover_log(tenant, branch, &shards));
            ends = stream::iter(Vec::from_iter(recoveries))
                .buffer_unordered(CONCURRENT_BRANCHES_MAX)
                .try_collect()
                .await?;
            let mut dropped = self.check_drained_tenant(&tenant.name).await?;
            let has_pages = |id, lsn| shards.has_pages(id, lsn);
            let now = self.recovery.started_at;
            dropped.extend(record.drop_unsupported_changes(&mut ends, has_pages, now));
            state::store_dropped_changes(&self.objects, &tenant.name, &dropped).await?;
            self.follow_layer_horizons(&mut record, &shards).await?;
            self.record_gaps(&mut record, &shards, &ends).await?;
            record.purge_unknown_branches(&shards.unknown_branches, now);
            record.page_shards = shards.reassign_shards(&tenant.page_shards);
        }
        record.continue_branches(self.recovery, &ends);
        Ok(record)
    }

    /// The log nodes may have replaced what the backup had lost. Returns the gaps and missing layers that remain.
    async fn check_drained_tenant(&self, name: &str) -> anyhow::Result<Vec<String>> {
        if !self.damage.tenant_names.contains(name) {
            return Ok(Vec::new());
        }
        let findings = self.checker.check_tenant(name).await?;
        let problems = Vec::from_iter(findings.problems.iter().map(|it| it.description.clone()));
        let is_accepted = problems.is_empty() || self.skips_damaged && findings.has_prefixes();
        ensure!(is_accepted, Refusal::Damaged(problems.join("; ")));
        Ok(problems)
    }

    /// Lets the next backup continue after each gap that `--skip-damaged` has accepted.
    async fn record_gaps(
        &self,
        record: &mut TenantRecord,
        shards: &StoredShards,
        ends: &BTreeMap<BranchId, RecoveredEnd>,
    ) -> anyhow::Result<()> {
        if !self.damage.tenant_names.contains(&record.name) {
            return Ok(());
        }
        for (id, end) in ends {
            let branch = record.get_branch(*id)?;
            let lsn = shards.get_bounds(branch).durable_lsn.min(end.point.lsn);
            let archive = Archive::new(self.objects.clone(), record.get_key(branch));
            if archive
                .find_contiguous_end(branch.get_log_start_lsn())
                .await?
                < lsn
            {
                record.accept_gap(*id, lsn);
            }
        }
        Ok(())
    }

    /// A manifest is copied before the record whose horizon its cleanup has applied.
    async fn follow_layer_horizons(
        &self,
        record: &mut TenantRecord,
        shards: &StoredShards,
    ) -> anyhow::Result<()> {
        for branch in Vec::from_iter(record.branches.values().cloned()) {
            let (key, cut, bounds) = (
                record.get_key(&branch),
                branch.horizon.cut,
                shards.get_bounds(&branch),
            );
            if bounds.horizon_lsn <= cut.lsn || matches!(branch.state, BranchState::Purging { .. })
            {
                continue;
            }
            let (objects, lsn) = (&self.objects, bounds.horizon_lsn);
            match log_end::find_commit_point(objects, key, cut, lsn).await? {
                Some(point) => {
                    record.follow_layer_horizon(branch.id, point, bounds.durable_lsn >= lsn)
                }
                None => {
                    if let Some(later) = log_end::find_point_after_gap(objects, key, lsn).await? {
                        record.follow_layer_horizon(branch.id, later, false);
                    }
                }
            }
        }
        Ok(())
    }

    async fn recover_log(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        shards: &StoredShards,
    ) -> anyhow::Result<(BranchId, RecoveredEnd)> {
        let key = tenant.get_key(branch);
        let archive = Archive::new(self.objects.clone(), key);
        let durable_lsn = shards.get_bounds(branch).durable_lsn;
        let mut last_object = log_end::find_last_object(&archive, branch, durable_lsn).await?;
        let mut is_complete = self.log_nodes.have_all_records();
        if !branch.log_configuration.is_parked() {
            let stored_lsn = last_object.map_or(Lsn::ZERO, |object| object.end_lsn);
            let stored_lsn = stored_lsn.max(branch.horizon.cut.lsn);
            let mut drain = Drain {
                nodes: &self.log_nodes,
                archive: &archive,
                key,
                end_lsn: stored_lsn,
            };
            is_complete &= drain.copy_log(&tenant.build_log_spec(branch)).await?;
            if drain.end_lsn > stored_lsn {
                let byte_count = drain.end_lsn.bytes_since(stored_lsn);
                self.drained_bytes.fetch_add(byte_count, Ordering::Relaxed);
                // Objects that followed a gap may continue what was drained.
                last_object = log_end::find_last_object(&archive, branch, drain.end_lsn).await?;
            }
        }
        let point = find_end(&self.objects, tenant, branch, last_object).await?;
        shards.check_readable(branch, point.lsn)?;
        let configuration = &branch.log_configuration;
        let is_damaged = self.damage.tenant_names.contains(&tenant.name)
            || self
                .damage
                .slots_without_inventory
                .contains_tenant(tenant.id);
        // The backup's time does not hold for a log that has lost objects, or commits with its disks.
        let may_be_short =
            is_damaged || has_lost_quorum(configuration, &self.destroyed_disks, &self.node_records);
        let complete_until = if configuration.base.is_some_and(|base| base.lsn > point.lsn)
            || may_be_short && !is_complete
        {
            Some(Timestamp::ZERO)
        } else {
            (!is_complete).then_some(self.backup.complete_until)
        };
        let end = RecoveredEnd {
            point,
            complete_until,
        };
        Ok((branch.id, end))
    }
}
