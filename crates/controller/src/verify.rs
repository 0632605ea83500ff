//! Checks that the archive has no gap and that every needed object is intact.

use crate::Controller;
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{
    Storage, assignments,
    calls::call_while_up,
    error::Result,
    logs,
    records::{is_purging, iter_shards, map_branches},
};
use log_archive::Archive;
use rpc::page::{VerifyBranch, VerifyReport};
use std::time::Duration;
use types::template::{TEMPLATE_FORMAT, Template};

const VERIFY_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

pub async fn verify_by_name(
    controller: &Controller,
    name: &str,
    branch_name: Option<&str>,
) -> Result<api::Verification> {
    let tenant = controller.get_current_tenant(name).await?;
    let verify = |tenant| verify_tenant(controller, tenant, branch_name);
    assignments::run_with_failover(controller, tenant, None, verify).await
}

async fn verify_tenant(
    controller: &Controller,
    tenant: std::sync::Arc<TenantRecord>,
    branch_name: Option<&str>,
) -> Result<api::Verification> {
    let branches: Vec<&BranchRecord> = match branch_name {
        Some(name) => tenant
            .iter_lineage(tenant.find_live_branch(name)?)
            .collect(),
        None => tenant
            .iter_branches()
            .filter(|branch| !is_purging(branch))
            .collect(),
    };
    let mut verification = api::Verification::default();
    verification
        .problems
        .extend(verify_template(controller, &tenant).await?);
    let results = map_branches(branches.into_iter(), async |branch| {
        Ok((
            branch,
            verify_unless_purged(controller, &tenant, branch).await?,
        ))
    });
    for result in results.await {
        let (branch, report) = result?;
        verification.branch_count += 1;
        verification.object_count += report.object_count;
        verification.byte_count += report.byte_count;
        let problems = report.problems.iter();
        verification
            .problems
            .extend(problems.map(|problem| format!("branch {}: {problem}", branch.name)));
    }
    metrics::counter!("bunting_controller_verification_problems_total")
        .increment(verification.problems.len() as u64);
    Ok(verification)
}

/// Returns what is wrong with the template, which holds every page that the log never changed.
async fn verify_template(controller: &Controller, tenant: &TenantRecord) -> Result<Option<String>> {
    let key = tenant.template.get_object_key();
    let Some(object) = controller.node.objects.get_object(&key).await? else {
        return Ok(Some(format!("object {key} is missing")));
    };
    let decode = move || -> anyhow::Result<Template> {
        Ok(TEMPLATE_FORMAT.decode(&zstd::decode_all(&object.bytes[..])?)?)
    };
    let result = tokio::task::spawn_blocking(decode)
        .await
        .expect("decoding must not panic");
    Ok(result
        .err()
        .map(|error| format!("object {key} is damaged: {error}")))
}

/// A purge may delete the branch's objects during the check, and then nothing needs them.
async fn verify_unless_purged(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<VerifyReport> {
    let result = verify_branch(controller, tenant, branch).await;
    if !result
        .as_ref()
        .is_ok_and(|report| report.problems.is_empty())
    {
        let current = controller.get_current_tenant(&tenant.name).await?;
        if current.get_branch(branch.id).ok().is_none_or(is_purging) {
            return Ok(VerifyReport::default());
        }
    }
    result
}

async fn verify_branch(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<VerifyReport> {
    let mut report = verify_archive(controller, tenant, branch).await?;
    let spec = tenant.build_branch_spec(branch);
    let mut calls = Vec::new();
    for (shard, node) in iter_shards(tenant) {
        let request = VerifyBranch {
            spec: spec.clone(),
            shard,
            horizon_lsn: branch.horizon.cut.lsn,
        };
        calls.push(async move { call_while_up(controller, node, &request, VERIFY_TIMEOUT).await });
    }
    for layers in futures::future::try_join_all(calls).await? {
        report.object_count += layers.object_count;
        report.byte_count += layers.byte_count;
        report.problems.extend(layers.problems);
    }
    Ok(report)
}

/// Cleanup may delete objects during the check, so a problem counts only if the horizon stood still.
async fn verify_archive(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<VerifyReport> {
    let archive = Archive::new(controller.node.objects.clone(), tenant.get_key(branch));
    let end = logs::get_archived_position(controller, tenant, branch)
        .await?
        .lsn;
    let mut start = branch.horizon.cut.lsn;
    loop {
        let report = archive.verify_range(start..end.max(start)).await?;
        if !report.problems.is_empty() {
            let current = controller.get_current_tenant(&tenant.name).await?;
            let horizon = current.get_branch(branch.id)?.horizon.cut.lsn;
            if horizon > start {
                start = horizon;
                continue;
            }
        }
        return Ok(VerifyReport {
            object_count: report.object_count,
            byte_count: report.byte_count,
            problems: report.problems,
        });
    }
}
