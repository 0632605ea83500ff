//! Checks that a backup can be recovered. It only reads the backup bucket, and calls no node.

use crate::{check::Checker, state::Backup};
use object_client::ObjectClient;
use serde::Serialize;
use std::{collections::BTreeSet, sync::Arc};
use types::backup::SlotSet;

const CONCURRENT_TENANTS_MAX: usize = 64;

#[derive(Clone, Debug, Default, Serialize)]
pub struct DrillReport {
    /// The backup has every commit and catalog change that was acknowledged by this time.
    pub backup_time: String,
    /// Without an inventory, the loss of a tenant's record or of the end of a log is not noticed.
    pub has_inventory: bool,
    pub tenant_count: usize,
    pub branch_count: usize,
    pub object_count: u64,
    pub byte_count: u64,
    pub problems: Vec<String>,
}

/// Checks the tenants `names`, or all if there are none.
pub async fn run_drill(
    objects: &ObjectClient,
    cluster_secret: &str,
    names: Vec<String>,
) -> anyhow::Result<DrillReport> {
    let objects = objects.with_hedging(false);
    let backup = Backup::read(&objects, cluster_secret).await?;
    let records = crate::NodeRecords::read(&objects, cluster_secret).await?;
    let directory = tempfile::tempdir()?;
    let layers = layers::Store::new(objects.clone(), directory.path(), Default::default())?;
    let checker = Checker::open(&objects, backup.state.clone(), SlotSet::ALL, Some(layers));
    let checker = Arc::new(checker.await?);
    let names = if names.is_empty() {
        checker.list_tenants().await?
    } else {
        BTreeSet::from_iter(names)
    };
    let mut report = DrillReport {
        backup_time: backup.complete_until.to_string(),
        has_inventory: names.is_empty() || !backup.state.inventory_slots.is_empty(),
        problems: checker
            .list_shared_problems(&records, !names.is_empty())
            .await?,
        ..DrillReport::default()
    };
    let check = checker.check_tenants(names, CONCURRENT_TENANTS_MAX, |name, findings| {
        report.tenant_count += usize::from(findings.tenant.is_some());
        report.branch_count += findings.branch_count;
        report.object_count += findings.object_count;
        report.byte_count += findings.byte_count;
        let problems = findings.problems.iter();
        (report.problems).extend(problems.map(|it| format!("{name}: {}", it.description)));
    });
    check.await?;
    Ok(report)
}
