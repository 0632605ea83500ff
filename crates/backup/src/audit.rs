//! Finds the objects that the backup bucket has lost, and copies them again.

use crate::{
    Backup,
    jobs::Job,
    layer_copy::parse_shard,
    record_copy::{TENANT_PREFIX, Tenant},
};
use anyhow::Context;
use futures::TryStreamExt;
use layers::{NamedRun, ShardRoot};
use log_archive::Archive;
use recovery::check::{Checker, Problem, Subject};
use std::{ops::Range, sync::Arc, time::Instant};
use types::{
    BranchKey, Lsn, TenantId,
    backup::{SlotSet, get_slot},
};

/// After the check of a tenant, the audit pauses for this many times its duration, and at most for `--layer-interval`.
const PAUSE_FACTOR: u32 = 9;

impl Backup {
    pub async fn run_audits(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.options.layer_interval).await;
            if let Err(error) = self.repair_node_records().await {
                crate::report_failure("audit the node records", &error);
            }
            if let Err(error) = self.audit_tenants().await {
                crate::report_failure("audit the backup", &error);
            }
        }
    }

    async fn open_checker(&self, slots: SlotSet) -> anyhow::Result<Checker> {
        let state = self.state.borrow().clone();
        let checker = Checker::open(&self.destination.objects, state, slots, None).await?;
        for (slot, problem) in &checker.lost_inventories {
            tracing::warn!(problem, "replacing a lost inventory");
            self.inventories.forget_slot(*slot).await;
        }
        Ok(checker)
    }

    async fn audit_tenants(self: &Arc<Self>) -> anyhow::Result<()> {
        let slots = *self.slots.lock();
        let checker = self.open_checker(slots).await?;
        for (name, entry) in &checker.entries {
            let started_at = Instant::now();
            if !checker.check_tenant(name).await?.problems.is_empty() {
                self.request_job(Job::Repair(entry.id, name.clone()));
            } else if let Err(error) = self.copy_unreported_objects(entry.id).await {
                crate::report_failure(format_args!("audit tenant {name}"), &error);
            }
            let pause = started_at.elapsed() * PAUSE_FACTOR;
            tokio::time::sleep(pause.min(self.options.layer_interval)).await;
        }
        Ok(())
    }

    /// Copies what the check does not require: a manifest that the log could replace, and log that the log nodes had
    /// released to the previous bucket before it was archived.
    async fn copy_unreported_objects(self: &Arc<Self>, id: TenantId) -> anyhow::Result<()> {
        let Some(tenant) = self.tenants.lock().get(&id).cloned() else {
            return Ok(());
        };
        self.request_job(Job::Layers(id));
        let record = tenant.record.lock().clone();
        let active = record.iter_branches().filter(|it| it.has_active_log());
        for log in Vec::from_iter(active.filter_map(|it| self.find_log(record.get_key(it)))) {
            self.copy_log(&log, Lsn::MAX).await?;
        }
        Ok(())
    }

    /// The backup's time stands still from the first problem that this finds, until it finds none.
    /// Lost log that the layers replace is only reported.
    pub async fn repair_tenant(self: &Arc<Self>, id: TenantId, name: &str) -> anyhow::Result<()> {
        let mut has_repaired = false;
        while self.slots.lock().contains_tenant(id) {
            let checker = self.open_checker(SlotSet(1 << get_slot(id))).await?;
            let findings = checker.check_tenant(name).await?;
            let is_gone = (checker.entries.get(name))
                .is_none_or(|it| self.is_tenant_gone(name, it.id, it.version));
            if is_gone {
                break;
            }
            let problems = self.omit_covered_losses(name, findings.problems).await;
            let Some(problem) = problems.first() else {
                break;
            };
            self.damaged_tenants.lock().insert(id);
            anyhow::ensure!(
                !has_repaired,
                "the backup is damaged: {}",
                problem.description
            );
            tracing::warn!(
                tenant = name,
                problem = problem.description,
                "copying lost objects again"
            );
            // The primary may have replaced an object by others, which the manifests then bring.
            for problem in problems {
                if let Err(error) = self.repair_object(id, name, problem.subject).await {
                    crate::report_failure(format_args!("repair {}", problem.description), &error);
                }
            }
            self.copy_changed_layers(id).await?;
            has_repaired = true;
        }
        self.damaged_tenants.lock().remove(&id);
        self.copy_unreported_objects(id).await
    }

    async fn omit_covered_losses(&self, name: &str, problems: Vec<Problem>) -> Vec<Problem> {
        let mut remaining = Vec::new();
        for problem in problems {
            // After an error the problem stays, and its repair reports the cause.
            if let Subject::LogGap(key, range) = &problem.subject
                && matches!(self.is_gap_a_covered_loss(*key, range).await, Ok(true))
            {
                let error =
                    anyhow::anyhow!("{}, and the primary lacks it too", problem.description);
                crate::report_failure(format_args!("repair tenant {name}"), &error);
            } else {
                remaining.push(problem);
            }
        }
        remaining
    }

    async fn repair_object(
        self: &Arc<Self>,
        id: TenantId,
        name: &str,
        subject: Subject,
    ) -> anyhow::Result<()> {
        let get_tenant = || {
            let tenant = self.tenants.lock().get(&id).cloned();
            tenant.context("the tenant's record is not copied yet")
        };
        match subject {
            Subject::Record => self.request_record(format!("{TENANT_PREFIX}{name}")),
            Subject::Template => {
                let key = get_tenant()?.record.lock().template.get_object_key();
                self.copy_template(&key).await?;
            }
            Subject::Manifests => self.delete_damaged_roots(id, &*get_tenant()?).await?,
            Subject::Segment(key) => {
                let bytes = self.download_object(&key).await?;
                NamedRun::decode_segment(&bytes)?;
                self.destination.upload_object(&key, bytes).await?;
            }
            Subject::Run(key, run, object_keys) => {
                let copy = self.clone().copy_run(key, run, object_keys.clone()).await;
                if copy.is_err() {
                    // A damaged copy would look like a repair to the next check.
                    self.destination.delete_objects(&object_keys).await?;
                }
                copy?;
            }
            // The next check finds the gap.
            Subject::LogObject(key) => self.destination.delete_objects(&[key]).await?,
            Subject::LogGap(key, range) => self.fill_log_gaps(key, range).await?,
        }
        Ok(())
    }

    /// Deletes each unreadable root that the primary can replace.
    async fn delete_damaged_roots(&self, id: TenantId, tenant: &Tenant) -> anyhow::Result<()> {
        let (_guard, objects) = (tenant.layers.lock().await, &self.destination.objects);
        for info in objects.list_objects(&format!("manifests/{id}")).await? {
            if parse_shard(&info.key).is_some()
                && let Some(object) = objects.get_object(&info.key).await?
                && ShardRoot::decode(&object.bytes).is_err()
            {
                ShardRoot::decode(&self.download_object(&info.key).await?)?;
                self.destination.delete_objects(&[info.key]).await?;
            }
        }
        Ok(())
    }

    async fn fill_log_gaps(
        self: &Arc<Self>,
        key: BranchKey,
        range: Range<Lsn>,
    ) -> anyhow::Result<()> {
        let [primary, backup] =
            [&self.primary, &self.destination.objects].map(|it| Archive::new(it.clone(), key));
        let mut lsn = range.start;
        while lsn < range.end {
            if let Some(end_lsn) = self.find_lost_end(key, lsn).await? {
                lsn = backup.find_contiguous_end(end_lsn).await?;
                continue;
            }
            let object = Box::pin(primary.list_contiguous(lsn)).try_next().await?;
            let object = object.with_context(|| format!("the primary's archive lacks {lsn}"))?;
            let end_lsn = self.clone().copy_log_object(key, object).await?;
            lsn = backup.find_contiguous_end(end_lsn).await?;
        }
        Ok(())
    }
}
