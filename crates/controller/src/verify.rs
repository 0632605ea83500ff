//! Checks that the archive has no gap and that every needed object is intact.

use crate::Controller;
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{
    Storage, assignments,
    calls::call_while_up,
    computes, deleted_logs,
    error::Result,
    logs,
    records::{is_purging, iter_shards, map_branches},
};
use log_archive::Archive;
use rpc::page::{VerifyBranch, VerifyReport};
use std::sync::LazyLock;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tasks::KeyedSemaphore;
use tokio::sync::Mutex;
use tokio::sync::Semaphore;
use types::{
    BranchId, ShardId,
    template::{TEMPLATE_FORMAT, Template},
};

/// Each verification decodes a template, which takes about 25 MiB.
static PERMITS: Semaphore = Semaphore::const_new(16);
static TENANT_PERMITS: LazyLock<KeyedSemaphore<String>> = LazyLock::new(|| KeyedSemaphore::new(1));

const VERIFY_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

pub async fn verify_by_name(
    controller: &Controller,
    name: &str,
    branch_name: Option<&str>,
) -> Result<api::Verification> {
    let _tenant_permit = TENANT_PERMITS.acquire_permit(name.to_owned()).await;
    let _permit = PERMITS.acquire().await;
    let tenant = controller.get_current_tenant(name).await?;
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
    let results: Vec<Result<_>> = results.await;
    for (branch, report) in results.iter().flatten() {
        verification.branch_count += 1;
        verification.object_count += report.object_count;
        verification.byte_count += report.byte_count;
        let problems = report.problems.iter();
        verification
            .problems
            .extend(problems.map(|problem| format!("branch {}: {problem}", branch.name)));
    }
    // An error must not hide the problems, of which it may be the effect.
    match results.into_iter().find_map(Result::err) {
        Some(error) if verification.problems.is_empty() => return Err(error),
        Some(error) => verification
            .problems
            .push(format!("the check is incomplete: {error}")),
        None => {}
    }
    metrics::counter!("bunting_controller_verification_problems_total")
        .increment(verification.problems.len() as u64);
    Ok(verification)
}

/// Returns what is wrong with the template, which holds every page that the log never changed.
pub async fn verify_template(
    controller: &Controller,
    tenant: &TenantRecord,
) -> Result<Option<String>> {
    let key = tenant.template.get_object_key();
    let Some(object) = controller.node.objects.get_object(&key).await? else {
        return Ok(Some(format!("object {key} is missing")));
    };
    let error = check_template(object.bytes).await.err();
    Ok(error.map(|error| format!("object {key} is damaged: {error}")))
}

pub async fn check_template(bytes: bytes::Bytes) -> anyhow::Result<()> {
    let decode = move || -> anyhow::Result<Template> {
        Ok(TEMPLATE_FORMAT.decode(&zstd::decode_all(&bytes[..])?)?)
    };
    let result = tokio::task::spawn_blocking(decode).await;
    result.expect("decoding must not panic").map(drop)
}

/// A purge may delete the branch's objects during the check, and then nothing needs them.
async fn verify_unless_purged(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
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
        if let Some(report) = deleted_logs::report_deleted_log(controller, &current, branch).await {
            return Ok(report);
        }
    }
    result
}

async fn verify_branch(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    branch: &BranchRecord,
) -> Result<VerifyReport> {
    let compute = computes::get_compute(controller, tenant, branch).await;
    let saved_state = saved_state::verify_saved_state(
        &controller.node.objects,
        tenant.get_key(branch),
        compute.is_none(),
    );
    let (mut report, state_report, shard_reports) = futures::try_join!(
        verify_archive(controller, tenant, branch),
        async { Ok(saved_state.await?) },
        verify_shards(controller, tenant.clone(), branch.id)
    )?;
    for part in shard_reports.into_values().chain([state_report]) {
        report.object_count += part.object_count;
        report.byte_count += part.byte_count;
        report.problems.extend(part.problems);
    }
    Ok(report)
}

/// A large tenant's shards may move several times during the check. So failed shards are retried
/// until an attempt neither finishes a shard nor is followed by a change of owners.
async fn verify_shards(
    controller: &Controller,
    mut tenant: Arc<TenantRecord>,
    branch: BranchId,
) -> Result<BTreeMap<ShardId, VerifyReport>> {
    let mut reports = Mutex::new(BTreeMap::new());
    loop {
        let report_count = reports.get_mut().len();
        let verify = |tenant| verify_remaining_shards(controller, tenant, branch, &reports);
        let result = assignments::run_with_failover(controller, tenant.clone(), None, verify).await;
        let Err(error) = result else {
            return Ok(reports.into_inner());
        };
        let current = controller.get_current_tenant(&tenant.name).await?;
        let has_same_owners = iter_shards(&current).eq(iter_shards(&tenant));
        if has_same_owners && reports.get_mut().len() == report_count {
            return Err(error);
        }
        tenant = current;
    }
}

/// Adds the shards that `reports` lacks. Waits for every call, because a page node does not cancel one.
async fn verify_remaining_shards(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    branch: BranchId,
    reports: &Mutex<BTreeMap<ShardId, VerifyReport>>,
) -> Result<()> {
    let branch = tenant.get_branch(branch)?;
    let spec = tenant.build_branch_spec(branch);
    let mut reports = reports.lock().await;
    // A split replaces every shard.
    reports.retain(|shard, _| usize::from(shard.count) == tenant.page_shards.len());
    let mut calls = Vec::new();
    for (shard, node) in iter_shards(&tenant).filter(|(shard, _)| !reports.contains_key(shard)) {
        let request = VerifyBranch {
            spec: spec.clone(),
            shard,
            horizon_lsn: branch.horizon.cut.lsn,
        };
        calls.push(async move {
            (
                shard,
                call_while_up(controller, node, &request, VERIFY_TIMEOUT).await,
            )
        });
    }
    let mut outcome = Ok(());
    for (shard, result) in futures::future::join_all(calls).await {
        match result {
            Ok(report) => _ = reports.insert(shard, report),
            Err(error) => outcome = Err(error.into()),
        }
    }
    outcome
}

/// Returns the position up to which the archive must have no gap.
pub async fn find_archive_end(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<types::Lsn> {
    let start = branch.horizon.cut.lsn;
    // Without a quorum, the archived position is by definition the first gap.
    if logs::is_quorum_destroyed(controller, branch) {
        let archive = Archive::new(controller.node.objects.clone(), tenant.get_key(branch));
        return Ok(archive.find_last_end(start).await?);
    }
    let archived = logs::get_archived_position(controller, tenant, branch).await?;
    Ok(archived.lsn.max(start))
}

/// Cleanup may delete objects during the check, so a problem counts only above the new horizon.
async fn verify_archive(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<VerifyReport> {
    let archive = Archive::new(controller.node.objects.clone(), tenant.get_key(branch));
    let (start, end) = (
        branch.horizon.cut.lsn,
        find_archive_end(controller, tenant, branch).await?,
    );
    let mut report = archive.verify_range(start..end).await?;
    if !report.problems.is_empty() {
        let current = controller.get_current_tenant(&tenant.name).await?;
        report.problems =
            report.list_problems_above(current.get_branch(branch.id)?.horizon.cut.lsn);
    }
    Ok(VerifyReport {
        object_count: report.object_count,
        byte_count: report.byte_count,
        problems: report.problems,
    })
}
