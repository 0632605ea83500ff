//! The requests of a controller's cleanup and verification.

use crate::branch::Branch;
use crate::error::convert_error;
use crate::registry::BranchRegistry;
use crate::service::get_ingest_status;
use rpc::page::{
    CollectGarbage, FlushBranch, IngestStatus, VerifyBranch, VerifyHorizon, VerifyReport,
};
use rpc::{ErrorKind, Result};
use std::sync::Arc;
use types::Lsn;

pub(crate) async fn flush_branch(
    registry: Arc<BranchRegistry>,
    request: FlushBranch,
) -> Result<IngestStatus> {
    let branch = registry.open_branch(&request.spec, request.shard).await?;
    flush_through(&branch, request.lsn).await?;
    Ok(get_ingest_status(&branch))
}

async fn flush_through(branch: &Arc<Branch>, lsn: Lsn) -> Result<()> {
    branch.wait_until_readable(lsn).await?;
    if branch.layers.get_durable_lsn() < lsn {
        let flush = branch.layers.flush_memtables();
        flush.await.map_err(convert_error)?;
    }
    Ok(())
}

pub(crate) async fn verify_horizon(
    registry: Arc<BranchRegistry>,
    request: VerifyHorizon,
) -> Result<VerifyReport> {
    let branch = registry.open_branch(&request.spec, request.shard).await?;
    flush_through(&branch, request.horizon).await?;
    let verify = || async {
        let (horizon, pins) = (request.horizon, &request.pins);
        let pass = branch.layers.verify_horizon(horizon, pins, request.age_max);
        let report = pass.await.map_err(convert_error)?;
        metrics::counter!("bunting_page_horizon_verified_bytes_total").increment(report.byte_count);
        Ok::<_, rpc::Error>(report)
    };
    let mut report = verify().await?;
    if rebuild_damaged_runs(&branch, &report).await {
        report = verify().await?;
    }
    Ok(convert_report(report))
}

/// Returns whether it has rebuilt a run.
pub(crate) async fn rebuild_damaged_runs(
    branch: &Arc<Branch>,
    report: &layers::VerifyReport,
) -> bool {
    let (key, mut has_rebuilt) = (branch.identity.key, false);
    for problem in &report.problems {
        tracing::warn!(%key, problem, "a verification has failed");
    }
    for &run in &report.damaged_runs {
        match branch.rebuild_run(run).await {
            Ok(()) => has_rebuilt = true,
            Err(error) if error.kind == ErrorKind::Superseded => {}
            Err(error) => tracing::error!(%key, %run, %error, "cannot rebuild a run"),
        }
    }
    has_rebuilt
}

pub(crate) fn convert_report(report: layers::VerifyReport) -> VerifyReport {
    VerifyReport {
        object_count: report.object_count,
        byte_count: report.byte_count,
        problems: report.problems,
    }
}

pub(crate) async fn collect_garbage(
    registry: Arc<BranchRegistry>,
    request: CollectGarbage,
) -> Result<()> {
    let branch = registry.open_branch(&request.spec, request.shard).await?;
    branch.wait_until_readable(request.horizon.lsn).await?;
    let horizon_time = Some(request.horizon_time);
    branch
        .demand
        .send_modify(|demand| demand.horizon_time = demand.horizon_time.max(horizon_time));
    let collect = || async {
        Ok(branch
            .layers
            .collect_garbage(request.horizon.lsn, &request.pins)
            .await?)
    };
    branch.run_with_rebuild(collect).await
}

/// Damage that this finds is reported, and then rebuilt in the background.
pub(crate) async fn verify_branch(
    registry: Arc<BranchRegistry>,
    request: VerifyBranch,
) -> Result<VerifyReport> {
    let branch = registry.open_branch(&request.spec, request.shard).await?;
    let pass = branch.layers.verify_through(request.horizon_lsn);
    let report = pass.await.map_err(convert_error)?;
    let response = convert_report(report.clone());
    tokio::spawn(async move { rebuild_damaged_runs(&branch, &report).await });
    Ok(response)
}
