//! The recovery of one tenant.

use crate::{
    Refusal, drain::Drain, log_end, log_nodes::LogNodes, shards::StoredShards, state::Backup,
};
use anyhow::ensure;
use catalog::{BranchRecord, Catalog, MaintenanceJob, RecoveredEnd, Recovery, TenantRecord};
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
use types::{BranchId, LogPoint, Timestamp};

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
    pub drained_bytes: AtomicU64,
}

/// Where the backup's log of a branch ends.
pub async fn find_end(
    objects: &ObjectClient,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    last_object: Option<ArchivedObject>,
) -> anyhow::Result<LogPoint> {
    match last_object {
        None => Ok(branch.start),
        Some(object) if object.end_lsn == branch.horizon.cut.lsn => Ok(branch.horizon.cut),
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
        let tenant = self.catalog.read_stored_tenant(name).await?;
        if tenant.is_recovered_by(self.recovery) {
            return Ok(tenant);
        }
        let job = MaintenanceJob {
            due_at: self.recovery.started_at
                + (MAINTENANCE_DELAY + MAINTENANCE_SPACING * index as u32),
            tenant_name: name.to_owned(),
        };
        let schedule = async {
            if tenant.is_deleted {
                self.catalog.announce_deletion(&tenant).await?;
            }
            Ok(self.catalog.schedule_maintenance(&job).await?)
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
            record.purge_unknown_branches(&shards.unknown_branches, self.recovery.started_at);
            record.page_shards = shards.reassign_shards(&tenant.page_shards);
        }
        record.continue_branches(self.recovery, &ends);
        Ok(record)
    }

    async fn recover_log(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        shards: &StoredShards,
    ) -> anyhow::Result<(BranchId, RecoveredEnd)> {
        let key = tenant.get_key(branch);
        let archive = Archive::new(self.objects.clone(), key);
        let durable_lsn = shards.get_durable_lsn(branch);
        let mut last_object = log_end::find_last_object(&archive, branch, durable_lsn).await?;
        let mut is_complete = self.log_nodes.have_all_records();
        if !branch.log_configuration.is_parked() {
            let stored_lsn = last_object.map_or(branch.start.lsn, |object| object.end_lsn);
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
        // The log was parked above this end, so the backup's time does not hold for it.
        let base = branch.log_configuration.base;
        let complete_until = if base.is_some_and(|base| base.lsn > point.lsn) {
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
