//! Checks that a backup can be recovered. It only reads the backup bucket, and calls no node.

use crate::{
    is_transient, log_end,
    shards::{StoredShards, read_envelope},
    state::Backup,
    tenant::find_end,
};
use anyhow::Context;
use catalog::{BranchRecord, BranchState, Catalog, TenantRecord};
use futures::{StreamExt, stream};
use layers::{NamedRun, ShardRoot};
use log_archive::Archive;
use object_client::ObjectClient;
use serde::Serialize;
use std::collections::{BTreeSet, HashMap};
use types::template::{TEMPLATE_FORMAT, Template};

const CONCURRENT_TENANTS_MAX: usize = 64;

#[derive(Clone, Debug, Default, Serialize)]
pub struct DrillReport {
    /// The backup has every commit and catalog change that was acknowledged by this time.
    pub backup_time: String,
    pub tenant_count: usize,
    pub branch_count: usize,
    pub object_count: u64,
    pub byte_count: u64,
    pub problems: Vec<String>,
}

struct Drill {
    objects: ObjectClient,
    catalog: std::sync::Arc<Catalog>,
    layers: layers::Store,
    /// The keys of those that are intact.
    templates: BTreeSet<String>,
}

/// Checks the tenants `names`, or all if there are none.
pub async fn run_drill(
    objects: &ObjectClient,
    cluster_secret: &str,
    mut names: Vec<String>,
) -> anyhow::Result<DrillReport> {
    let objects = objects.with_hedging(false);
    let backup = Backup::read(&objects, cluster_secret).await?;
    let directory = tempfile::tempdir()?;
    let drill = Drill {
        catalog: Catalog::new(&objects),
        layers: layers::Store::new(objects.clone(), directory.path(), Default::default())?,
        templates: list_intact_templates(&objects).await?,
        objects,
    };
    let mut report = DrillReport {
        backup_time: backup.complete_until.to_string(),
        ..DrillReport::default()
    };
    if let Err(error) = drill.catalog.get_cluster().await {
        report.problems.push(error.to_string());
    }
    if names.is_empty() {
        names = drill.catalog.list_stored_tenants().await?;
    }
    let checks = names.iter().map(async |name| {
        let mut result = drill.check_tenant(name).await;
        // The backup node may have replaced a root meanwhile.
        if !result.as_ref().is_ok_and(|it| it.problems.is_empty()) {
            result = drill.check_tenant(name).await;
        }
        (name, result)
    });
    let mut results = stream::iter(Vec::from_iter(checks)).buffered(CONCURRENT_TENANTS_MAX);
    while let Some((name, result)) = results.next().await {
        let part = match result {
            Ok(part) => part,
            Err(error) if is_transient(&error) => return Err(error.context(name.clone())),
            Err(error) => DrillReport {
                problems: vec![format!("{error:#}")],
                ..DrillReport::default()
            },
        };
        report.tenant_count += part.tenant_count;
        report.branch_count += part.branch_count;
        report.object_count += part.object_count;
        report.byte_count += part.byte_count;
        let problems = part.problems.iter();
        (report.problems).extend(problems.map(|problem| format!("{name}: {problem}")));
    }
    Ok(report)
}

async fn list_intact_templates(objects: &ObjectClient) -> anyhow::Result<BTreeSet<String>> {
    let mut keys = BTreeSet::new();
    for key in crate::list_template_keys(objects).await? {
        let object = objects.get_object(&key).await?.context(key.clone())?;
        let envelope = zstd::decode_all(&object.bytes[..]).unwrap_or_default();
        if TEMPLATE_FORMAT.decode::<Template>(&envelope).is_ok() {
            keys.insert(key);
        }
    }
    Ok(keys)
}

impl Drill {
    async fn check_tenant(&self, name: &str) -> anyhow::Result<DrillReport> {
        let mut report = DrillReport::default();
        let tenant = self.catalog.read_stored_tenant(name).await?;
        if tenant.is_deleted && tenant.recoverable_since.is_none() {
            return Ok(report);
        }
        report.tenant_count = 1;
        let template_key = tenant.template.get_object_key();
        if !self.templates.contains(&template_key) {
            (report.problems).push(format!("object {template_key} is missing or damaged"));
        }
        let shards = StoredShards::read(&self.objects, &tenant).await?;
        for branch in tenant.iter_branches() {
            if !matches!(branch.state, BranchState::Purging { .. }) {
                self.check_branch(&tenant, branch, &shards, &mut report)
                    .await?;
            }
        }
        Ok(report)
    }

    async fn check_branch(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        shards: &StoredShards,
        report: &mut DrillReport,
    ) -> anyhow::Result<()> {
        let key = tenant.get_key(branch);
        let archive = Archive::new(self.objects.clone(), key);
        let durable_lsn = shards.get_durable_lsn(branch);
        let last_object = log_end::find_last_object(&archive, branch, durable_lsn).await?;
        let end = find_end(&self.objects, tenant, branch, last_object).await?;
        shards.check_readable(branch, end.lsn)?;
        let base = branch.log_configuration.base.map(|base| base.lsn);
        let required = tenant.get_pins(branch.id).into_iter().chain(base);
        let range = branch.horizon.cut.lsn.min(durable_lsn)..required.fold(end.lsn, Ord::max);
        let log = archive.verify_range(range).await?;
        report.branch_count += usize::from(branch.state == BranchState::Live);
        report.object_count += log.object_count;
        report.byte_count += log.byte_count;
        report.problems.extend(log.problems);
        let roots = shards.iter_roots(branch.id).flatten();
        let root_keys = roots.map(|(shard, _)| format!("manifests/{key}/{shard}"));
        let mut runs = HashMap::new();
        for root_key in BTreeSet::from_iter(root_keys) {
            let root = read_envelope(&self.objects, &root_key, ShardRoot::decode).await?;
            runs.extend(root.iter_runs().map(|run| (run.get_id(), run)));
            for segment_key in root.iter_segment_keys(key) {
                let segment = read_envelope(&self.objects, &segment_key, NamedRun::decode_segment);
                runs.extend(segment.await?.into_iter().map(|run| (run.get_id(), run)));
            }
        }
        for run in runs.values() {
            report.object_count += run.list_object_keys(key).len() as u64;
            report.byte_count += run.get_byte_count();
            match self.layers.verify_named_run(key, run).await {
                Err(error @ layers::Error::Unavailable(_)) => return Err(error.into()),
                result => (report.problems).extend(result.err().map(|it| it.to_string())),
            }
        }
        Ok(())
    }
}
