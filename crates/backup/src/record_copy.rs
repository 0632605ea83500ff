//! Copies a catalog record, after all that it needs.

use crate::{
    Backup,
    jobs::{Job, NotReady},
    layer_copy::LayerState,
};
use anyhow::{Context, bail, ensure};
use backup_protocol::{
    order,
    steps::{RecordStep, choose_record_step},
};
use catalog::TenantRecord;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::sync::Arc;
use types::{BranchKey, KeptRecord, Lsn, TenantId, backup::SlotSet};

pub const CLUSTER_KEY: &str = "catalog/cluster";
pub const TENANT_PREFIX: &str = "catalog/tenants/";
const CONCURRENT_BRANCHES_MAX: usize = 16;

pub struct Tenant {
    /// The newest record that this node has read.
    pub record: Mutex<Arc<TenantRecord>>,
    /// Locked while layers are copied or deleted.
    pub layers: tokio::sync::Mutex<LayerState>,
}

#[derive(Clone, Copy)]
pub struct ReadRecord {
    pub version: u64,
    /// The tenant, if this node has left the record to another. Otherwise the backup has `version`.
    pub skipped_tenant: Option<TenantId>,
}

impl ReadRecord {
    /// Returns whether the node of `slots` has nothing to do for `version`.
    pub fn is_finished(self, version: u64, slots: SlotSet) -> bool {
        self.version >= version
            && !self
                .skipped_tenant
                .is_some_and(|id| slots.contains_tenant(id))
    }
}

impl Backup {
    pub async fn copy_record(self: &Arc<Self>, key: &str) -> anyhow::Result<()> {
        let stored = self.read_record(&self.destination.objects, key).await;
        let stored = stored.context("in the backup")?;
        let primary = self.read_record(&self.primary, key).await?;
        let get_version = |it: &Option<KeptRecord>| it.as_ref().map(|it| it.version);
        let decode = |it: &KeptRecord| self.catalog.decode_tenant(key, &it.bytes);
        let previous = stored.as_ref().and_then(decode);
        let is_displaced = (previous.as_ref().zip(get_version(&primary)))
            .is_some_and(|(previous, version)| previous.is_displaced_by(version));
        let is_new = !is_displaced && get_version(&primary) > get_version(&stored);
        // The logs of a record that the primary has lost are still copied.
        let Some(newest) = (if is_new { &primary } else { &stored }) else {
            return Ok(());
        };
        let tenant = decode(newest);
        let id = tenant.as_ref().map(|tenant| tenant.id);
        let skipped_tenant = id.filter(|id| !self.slots.lock().contains_tenant(*id));
        if skipped_tenant.is_none() {
            match tenant.clone() {
                Some(tenant) => self.copy_tenant_data(tenant, previous.as_deref()).await?,
                None if key == CLUSTER_KEY => self.copy_templates().await?,
                None => {}
            }
            if is_new {
                self.destination.wait_for_permission().await;
                self.catalog.restore_kept_record(newest).await?;
            }
            let keys = tenant
                .iter()
                .flat_map(|it| it.iter_branches().map(|branch| it.get_key(branch)));
            for log in keys.filter_map(|key| self.find_log(key)) {
                log.state.lock().is_recorded = true;
            }
            if let Some(previous) = previous.filter(|previous| Some(previous.id) != id) {
                self.forget_tenant(previous.id);
            }
        }
        ensure!(
            !is_displaced,
            "the primary lost {key}, and the name was used again. The backup keeps the lost tenant, and lacks the new one. \
             Recover the lost tenant from a copy of the backup, and then delete that object from the backup"
        );
        let version = newest.version;
        let record = ReadRecord {
            version,
            skipped_tenant,
        };
        self.records.lock().insert(key.to_owned(), record);
        Ok(())
    }

    async fn read_record(
        &self,
        objects: &object_client::ObjectClient,
        key: &str,
    ) -> anyhow::Result<Option<KeptRecord>> {
        let Some(object) = objects.get_object(key).await? else {
            return Ok(None);
        };
        Ok(Some(KeptRecord {
            key: key.to_owned(),
            version: self.catalog.decode_kept_version(key, &object.bytes)?,
            bytes: object.bytes,
        }))
    }

    async fn copy_tenant_data(
        self: &Arc<Self>,
        record: Arc<TenantRecord>,
        stored: Option<&TenantRecord>,
    ) -> anyhow::Result<()> {
        let (tenant, is_first_read) = self.update_tenant(&record);
        if stored.is_none_or(|stored| stored.template != record.template) {
            self.copy_template(&record.template.get_object_key())
                .await?;
        }
        let copies = Vec::from_iter(order::iter_needed_branches(&record).map(|branch| {
            let key = record.get_key(branch);
            async move {
                let log = self.open_log(key, branch).await?;
                log.state.lock().is_recorded |=
                    stored.is_some_and(|it| it.get_branch(branch.id).is_ok());
                let configuration = Some(branch.log_configuration.clone());
                self.copy_log_past_horizon(&log, branch.horizon.cut.lsn)
                    .await?;
                // No log node reports the archived log that earlier members have held.
                if log.state.lock().configuration != configuration {
                    self.copy_log(&log, Lsn::MAX).await?;
                    log.state.lock().configuration = configuration;
                }
                anyhow::Ok(())
            }
        }));
        let copies = stream::iter(copies).buffer_unordered(CONCURRENT_BRANCHES_MAX);
        copies.try_collect::<()>().await?;
        let find_log = |branch| {
            self.find_log(BranchKey {
                tenant: record.id,
                branch,
            })
        };
        let get_progress = |branch| {
            let log = find_log(branch);
            log.map(|log| log.state.lock().progress).unwrap_or_default()
        };
        let mut has_copied_layers = false;
        loop {
            match choose_record_step(stored, &record, has_copied_layers, get_progress) {
                RecordStep::CopyLog(branch, lsn) => {
                    let log = find_log(branch)
                        .ok_or_else(|| NotReady("the tenant has left this node".into()))?;
                    self.copy_log(&log, lsn).await?;
                    let message = format!("{lsn} of branch {branch} is not archived");
                    ensure!(log.get_backed_up_lsn() >= lsn, NotReady(message));
                }
                RecordStep::CopyLayers => {
                    self.copy_layers(&tenant, &record).await?;
                    has_copied_layers = true;
                }
                RecordStep::Retry(branch) => bail!(NotReady(format!(
                    "the manifests of branch {branch} do not reach its horizon"
                ))),
                RecordStep::Write => break,
            }
        }
        if is_first_read && !has_copied_layers {
            self.request_job(Job::Layers(record.id), false);
        }
        Ok(())
    }

    /// Also returns whether the tenant was unknown.
    fn update_tenant(&self, record: &Arc<TenantRecord>) -> (Arc<Tenant>, bool) {
        let mut tenants = self.tenants.lock();
        let is_new = !tenants.contains_key(&record.id);
        let tenant = tenants.entry(record.id).or_insert_with(|| {
            Arc::new(Tenant {
                record: Mutex::new(record.clone()),
                layers: Default::default(),
            })
        });
        let previous = std::mem::replace(&mut *tenant.record.lock(), record.clone());
        for branch in previous.iter_branches() {
            let current = record.get_branch(branch.id);
            if !current.is_ok_and(|branch| order::is_data_needed(record, branch)) {
                self.logs.lock().remove(&previous.get_key(branch));
            }
        }
        (tenant.clone(), is_new)
    }

    pub fn forget_tenant(&self, id: TenantId) {
        self.tenants.lock().remove(&id);
        self.logs.lock().retain(|key, _| key.tenant != id);
    }
}
