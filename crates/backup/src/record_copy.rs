//! Copies a catalog record, after all that it needs.

use crate::{
    Backup,
    coverage::ReadRecord,
    jobs::{Job, NotReady},
    layer_copy::LayerState,
};
use anyhow::{bail, ensure};
use backup_protocol::{
    order,
    steps::{RecordStep, choose_record_step},
};
use catalog::TenantRecord;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};
use types::{BranchId, BranchKey, KeptRecord, Lsn, TenantId, backup::LOG_NODE_LIST_PREFIX};

pub const CLUSTER_KEY: &str = "catalog/cluster";
pub const TENANT_PREFIX: &str = "catalog/tenants/";
const CONCURRENT_BRANCHES_MAX: usize = 16;

pub struct Tenant {
    /// The newest record that this node has read.
    pub record: Mutex<Arc<TenantRecord>>,
    /// The last record of which this node has made sure that the backup has it, and whose logs it follows.
    pub stored_record: Mutex<Option<Arc<TenantRecord>>>,
    /// Locked while layers are copied or deleted.
    pub layers: tokio::sync::Mutex<HashMap<BranchId, LayerState>>,
}

impl Backup {
    pub async fn copy_record(self: &Arc<Self>, key: &str) -> anyhow::Result<()> {
        let read = if key.starts_with(LOG_NODE_LIST_PREFIX) {
            self.node.directory.list_current_nodes().await?;
            self.copy_node_records().await?;
            ReadRecord {
                version: u64::MAX,
                ..ReadRecord::default()
            }
        } else {
            self.copy_catalog_record(key).await?
        };
        self.records.lock().insert(key.to_owned(), Some(read));
        Ok(())
    }

    async fn copy_catalog_record(self: &Arc<Self>, key: &str) -> anyhow::Result<ReadRecord> {
        let stored = self.read_record(&self.destination.objects, key).await?;
        let primary = self.read_record(&self.primary, key).await?;
        // No change of a damaged record is acknowledged, so it counts as lost while the other bucket has a copy.
        let (stored, primary) = match (stored, primary) {
            (Err(error), Ok(None) | Err(_)) | (Ok(None), Err(error)) => return Err(error.into()),
            (stored, primary) => (stored.unwrap_or_default(), primary.unwrap_or_default()),
        };
        let get_version = |it: &Option<KeptRecord>| it.as_ref().map(|it| it.version);
        let decode = |it: &KeptRecord| self.catalog.decode_tenant(key, &it.bytes);
        let previous = stored.as_ref().and_then(decode);
        let is_new = get_version(&primary) > get_version(&stored);
        // The logs of a record that the primary has lost are still copied.
        let Some(newest) = (if is_new { &primary } else { &stored }) else {
            return self.read_absence(key).await;
        };
        let record = decode(newest);
        let read = ReadRecord {
            version: newest.version,
            tenant: record.as_ref().map(|record| record.id),
            is_abandoned: false,
        };
        let slots = *self.slots.lock();
        if read.tenant.is_some_and(|id| !slots.contains_tenant(id)) {
            // A recovery would still find this node's previous tenant of that name, without its last commits.
            ensure!(
                previous.is_none_or(|it| !slots.contains_tenant(it.id)),
                NotReady(format!("another backup node has not replaced {key}"))
            );
            return Ok(read);
        }
        let mut tenant = None;
        match record.clone() {
            Some(record) => {
                tenant = Some(self.copy_tenant_data(record, previous.as_deref()).await?)
            }
            None if key == CLUSTER_KEY => self.copy_templates().await?,
            None => {}
        }
        if is_new {
            self.destination.wait_for_permission().await;
            self.catalog.restore_kept_record(newest).await?;
        }
        if let Some((tenant, record)) = tenant.zip(record) {
            for branch in record.iter_branches() {
                if let Some(log) = self.find_log(record.get_key(branch)) {
                    log.state.lock().stored_horizon = Some(branch.get_log_start_lsn());
                }
            }
            *tenant.stored_record.lock() = Some(record);
            // The first sweep can precede the cluster's record, which precedes every tenant.
            if !self.has_record(CLUSTER_KEY, 1, slots) {
                self.request_record(CLUSTER_KEY.to_owned());
            }
        } else if key == CLUSTER_KEY {
            *self.destroyed_disks.lock() = self.catalog.get_cluster().await?.destroyed_disks;
        }
        if let Some(previous) = previous.filter(|previous| Some(previous.id) != read.tenant)
            && previous.is_displaced_by(newest.version)
        {
            let name = previous.format_displaced_name();
            let error = anyhow::anyhow!(
                "the name was used again, so the backup keeps the lost tenant as {name}"
            );
            crate::report_failure(
                format_args!("find the previous {key} in the primary"),
                &error,
            );
            self.request_record(format!("{TENANT_PREFIX}{name}"));
        }
        Ok(read)
    }

    /// An emptied primary, and one that has lost only the record, give up no tenant.
    async fn read_absence(&self, key: &str) -> anyhow::Result<ReadRecord> {
        let version_key = key.replacen(TENANT_PREFIX, "catalog-versions/", 1);
        let is_abandoned = self.primary.head_object(&version_key).await?.is_none()
            && (node::read_identity(&self.primary, None, false).await?).is_some();
        Ok(ReadRecord {
            is_abandoned,
            ..ReadRecord::default()
        })
    }

    /// The inner error means that the object is damaged.
    async fn read_record(
        &self,
        objects: &object_client::ObjectClient,
        key: &str,
    ) -> anyhow::Result<Result<Option<KeptRecord>, catalog::Error>> {
        let Some(object) = objects.get_object(key).await? else {
            return Ok(Ok(None));
        };
        let version = self.catalog.decode_kept_version(key, &object.bytes);
        Ok(version.map(|version| {
            Some(KeptRecord {
                key: key.to_owned(),
                version,
                bytes: object.bytes,
            })
        }))
    }

    /// Returns `None` unless the primary's record of tenant `name` needs the data of the branch `key`.
    pub async fn read_primary_horizon(
        &self,
        name: &str,
        key: BranchKey,
    ) -> anyhow::Result<Option<Lsn>> {
        let record_key = format!("{TENANT_PREFIX}{name}");
        let object = self.primary.get_object(&record_key).await?;
        let record = object.and_then(|it| self.catalog.decode_tenant(&record_key, &it.bytes));
        let record = record.filter(|it| it.id == key.tenant);
        Ok(record
            .and_then(|it| Some(order::find_needed_branch(&it, key.branch)?.get_log_start_lsn())))
    }

    async fn copy_tenant_data(
        self: &Arc<Self>,
        record: Arc<TenantRecord>,
        stored: Option<&TenantRecord>,
    ) -> anyhow::Result<Arc<Tenant>> {
        let (tenant, is_first_read) = self.update_tenant(&record);
        if stored.is_none_or(|stored| stored.template != record.template) {
            self.copy_template(&record.template.get_object_key())
                .await?;
        }
        let copies = Vec::from_iter(order::iter_needed_branches(&record).map(|branch| {
            let (key, name) = (record.get_key(branch), &record.name);
            async move {
                let log = self.open_log(key, branch).await?;
                if let Some(stored) = stored.and_then(|it| it.get_branch(branch.id).ok()) {
                    log.state.lock().stored_horizon = Some(stored.get_log_start_lsn());
                }
                let configuration = Some(Arc::new(branch.log_configuration.clone()));
                let horizon = branch.get_log_start_lsn();
                self.copy_log_past_horizon(&log, branch).await?;
                // Cleanup stores a later horizon before it deletes the object that ends at this one. Otherwise
                // that object is lost, and the record's horizon stands in for it.
                if log.get_backed_up_lsn() < horizon
                    && self.read_primary_horizon(name, key).await? == Some(horizon)
                {
                    log.advance_backed_up(horizon);
                }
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
                    self.copy_archived_log(&log, lsn).await?;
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
        for log in order::iter_needed_branches(&record).filter_map(|it| find_log(it.id)) {
            ensure!(
                !log.state.lock().lacks_layers_for_loss(),
                NotReady(format!(
                    "the layers do not reach past the lost part of log {}",
                    log.key
                ))
            );
        }
        if is_first_read && !has_copied_layers {
            self.request_job(Job::Layers(record.id));
        }
        for (branch, lsn) in Vec::from_iter(order::iter_relied_positions(&record)) {
            if let Some(log) = find_log(branch).filter(|log| log.get_backed_up_lsn() < lsn) {
                self.copy_log(&log, lsn).await?;
                self.copy_frames(&log, lsn).await?;
            }
        }
        Ok(tenant)
    }

    /// Also returns whether the tenant was unknown.
    fn update_tenant(&self, record: &Arc<TenantRecord>) -> (Arc<Tenant>, bool) {
        let mut tenants = self.tenants.lock();
        let is_new = !tenants.contains_key(&record.id);
        let tenant = tenants.entry(record.id).or_insert_with(|| {
            Arc::new(Tenant {
                record: Mutex::new(record.clone()),
                stored_record: Mutex::default(),
                layers: Default::default(),
            })
        });
        let previous = std::mem::replace(&mut *tenant.record.lock(), record.clone());
        for branch in previous.iter_branches() {
            if order::find_needed_branch(record, branch.id).is_none() {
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
