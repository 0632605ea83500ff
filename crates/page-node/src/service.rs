//! The handlers of `rpc::page`.

use crate::branch::{Branch, BranchLease};
use crate::error::convert_error;
use crate::hint_bits::HintWriter;
use crate::registry::BranchRegistry;
use crate::standby::query_instances;
use bytes::Bytes;
use futures::{TryFutureExt, future::Either};
use layers::MissPolicy;
use rpc::page::{
    CloseBranches, FindCut, FindShutdownCheckpoint, GetBootState, GetLogicalSize, GetPages,
    IngestStatus, OpenBranch, PAGES_PER_REQUEST_MAX, ResolveLsn, WaitForIngest,
};
use rpc::{ErrorKind, Result, Router};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep_until, timeout};
use types::boot::BootState;
use types::{BranchSpec, LogPoint, Lsn, PAGE_BYTES, ShardId};

const INGEST_POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A busy compute polls all the time. Hurrying ingest for each poll would shrink every batch.
const INGEST_POLL_BATCHING_DELAY: Duration = Duration::from_millis(50);

pub(crate) fn build_router(registry: &Arc<BranchRegistry>) -> Router {
    crate::history::traces::create_router(registry)
        .add_route(registry.clone(), open_branch)
        .add_route(registry.clone(), get_boot_state)
        .add_route(registry.clone(), get_running_state)
        .add_route(registry.clone(), get_logical_size)
        .add_route(registry.clone(), get_pages)
        .add_route(registry.clone(), wait_for_ingest)
        .add_route(registry.clone(), crate::standby::warm_standby)
        .add_route(registry.clone(), find_cut)
        .add_route(registry.clone(), find_shutdown_checkpoint)
        .add_route(registry.clone(), resolve_lsn)
        .add_route(registry.clone(), crate::retention::flush_branch)
        .add_route(registry.clone(), crate::retention::verify_horizon)
        .add_route(registry.clone(), crate::rebuild::read_cached_run)
        .add_route(registry.clone(), crate::retention::collect_garbage)
        .add_route(registry.clone(), crate::retention::verify_branch)
        .add_route(registry.clone(), crate::integrity::scrub_layers)
        .add_route(registry.clone(), crate::integrity::restore_template)
        .add_route(registry.clone(), crate::integrity::rewind_shard)
        .add_route(registry.clone(), close_branches)
        .add_route(registry.clone(), crate::coverage::get_cache_usage)
        .add_route(registry.clone(), crate::history::list_events)
        .add_route(registry.clone(), crate::history::get_activity)
        .add_route(registry.clone(), crate::sequences::list_past_sequences)
        .add_route(registry.clone(), crate::sequences::get_sequence_extrema)
        .add_route(registry.clone(), crate::sequences::list_past_names)
        .add_route(registry.clone(), crate::sequences::find_transaction_start)
        .add_route(registry.clone(), crate::changes::resolve_changes)
        .add_route(registry.clone(), crate::changes::list_changed_blocks)
        .add_route(registry.clone(), crate::changes::find_unchanged_pages)
}

fn get_first_shard(spec: &BranchSpec) -> ShardId {
    let count = spec.page_shards.len() as u8;
    ShardId { index: 0, count }
}

pub(crate) fn get_ingest_status(branch: &Branch) -> IngestStatus {
    let identity = branch.identity;
    let usage = branch
        .registry
        .cache_usage
        .borrow()
        .find_shard(identity.key.tenant, identity.shard);
    IngestStatus {
        is_cached: usage.is_some_and(|usage| usage.is_covered && usage.is_warm()),
        ingested_lsn: branch.layers.get_ingested_lsn(),
        durable_lsn: branch.layers.get_durable_lsn(),
    }
}

async fn open_branch(registry: Arc<BranchRegistry>, request: OpenBranch) -> Result<()> {
    let branch = registry.open_replica(&request.spec, request.shard).await?;
    if branch.is_standby() {
        // A compute repeats this request, and may send a standby no other.
        branch.layers.record_request(0);
    }
    Ok(())
}

async fn get_boot_state(registry: Arc<BranchRegistry>, request: GetBootState) -> Result<BootState> {
    let GetBootState { spec, lsn } = request;
    let read_boot_state = |branch: BranchLease| async move {
        branch.wait_until_readable(lsn).await?;
        branch.start_boot_prefetch(lsn);
        branch
            .run_with_rebuild(|| branch.reader.read_boot_state(lsn))
            .await
    };
    query_instances(&registry, &spec, get_first_shard(&spec), read_boot_state).await
}

async fn get_running_state(
    registry: Arc<BranchRegistry>,
    request: rpc::page::GetRunningState,
) -> Result<types::boot::RunningStateReply> {
    let (spec, lsn) = (request.spec, request.lsn);
    let read_running_state = |branch: BranchLease| async move {
        branch.wait_until_readable(lsn).await?;
        branch
            .run_with_rebuild(|| branch.reader.read_running_state(lsn))
            .await
    };
    query_instances(&registry, &spec, get_first_shard(&spec), read_running_state).await
}

async fn get_logical_size(registry: Arc<BranchRegistry>, request: GetLogicalSize) -> Result<u64> {
    let GetLogicalSize { spec, lsn } = request;
    let branch = registry.open_branch(&spec, get_first_shard(&spec)).await?;
    branch.wait_until_readable(lsn).await?;
    let read_state = || async {
        let boundary = branch.reader.find_boundary(lsn).await?;
        branch.reader.read_boot_state(boundary.lsn).await
    };
    let state = branch.run_with_rebuild(read_state).await?;
    let forks = state.databases.iter().flat_map(|files| &files.forks);
    Ok(forks
        .map(|fork| u64::from(fork.block_count) * PAGE_BYTES as u64)
        .sum())
}

async fn get_pages(registry: Arc<BranchRegistry>, request: GetPages) -> Result<Bytes> {
    let GetPages {
        key,
        shard,
        lsn,
        ranges,
        pages_per_second_max,
        hints,
        is_cache_only,
    } = request;
    let page_count: u64 = ranges
        .iter()
        .map(|range| u64::from(range.block_count))
        .sum();
    if page_count.max(ranges.len() as u64) > PAGES_PER_REQUEST_MAX {
        let message = format!(
            "{page_count} pages in {} ranges exceed the limit of {PAGES_PER_REQUEST_MAX} per request",
            ranges.len()
        );
        return Err(ErrorKind::LimitExceeded.with_message(message));
    }
    let branch = registry.get_branch(key, shard)?;
    branch.layers.record_request(page_count);
    branch.wait_until_readable(lsn).await?;
    if let Some(rate) = pages_per_second_max {
        sleep_until(registry.admission.schedule_read(key, page_count, rate)?).await;
    }
    let mut permit = registry.admission.admit_read(key.tenant, page_count).await;
    metrics::counter!("bunting_page_reads_total").increment(page_count);
    branch.start_slru_prefetch(&ranges, lsn);
    let runs_in_background = registry
        .admission
        .may_delay_neighbour(key.tenant, page_count);
    let read_pages = |policy| {
        if !runs_in_background {
            return Either::Left(branch.reader.read_pages_with_policy(&ranges, lsn, policy));
        }
        // The workers that serve requests take their tasks in arrival order.
        let (reader, ranges) = (branch.reader.clone(), ranges.clone());
        let read = async move { reader.read_pages_with_policy(&ranges, lsn, policy).await };
        let task = registry.background_runtime.spawn(read);
        Either::Right(
            task.unwrap_or_else(|error| Err(layers::Error::Unavailable(error.to_string()).into())),
        )
    };
    let start_time = Instant::now();
    let mut pages = match permit
        .try_cached_read(|| read_pages(MissPolicy::Fail))
        .await
    {
        Some(pages) => pages,
        None if is_cache_only => match read_pages(MissPolicy::Fail).await {
            Ok(pages) => pages,
            Err(_) => return Ok(Bytes::new()),
        },
        None => {
            branch
                .run_with_rebuild(|| read_pages(MissPolicy::Download))
                .await?
        }
    };
    if let Some(request) = hints {
        let branch = branch.clone();
        let writer = HintWriter {
            branch,
            lsn,
            request,
        };
        pages = writer.add_hints(&ranges, pages, start_time.elapsed()).await;
    }
    // Waits with the permit, so a compute host that receives slowly starts no further reads.
    rpc::reserve_response_memory(pages.len() as u64).await;
    Ok(pages)
}

async fn wait_for_ingest(
    registry: Arc<BranchRegistry>,
    request: WaitForIngest,
) -> Result<IngestStatus> {
    let branch = registry.get_branch(request.key, request.shard)?;
    branch.layers.record_request(0);
    let wait = async {
        match timeout(
            INGEST_POLL_BATCHING_DELAY,
            branch.wait_for_ingest(request.lsn),
        )
        .await
        {
            Ok(result) => result,
            Err(_) => branch.wait_until_readable(request.lsn).await,
        }
    };
    timeout(INGEST_POLL_TIMEOUT, wait).await.unwrap_or(Ok(()))?;
    Ok(get_ingest_status(&branch))
}

async fn find_cut(registry: Arc<BranchRegistry>, request: FindCut) -> Result<LogPoint> {
    let search = |branch| search_cut(branch, &request);
    query_instances(
        &registry,
        &request.spec,
        get_first_shard(&request.spec),
        search,
    )
    .await
}

/// A standby's commit index may lack entries, but they only shorten the search of the record index.
async fn search_cut(branch: BranchLease, request: &FindCut) -> Result<LogPoint> {
    let FindCut {
        time,
        through_lsn,
        expects_boot,
        ..
    } = *request;
    let start = branch.identity.start;
    if through_lsn <= start.lsn || time < start.max_commit_time {
        return Ok(start);
    }
    if expects_boot {
        branch
            .registry
            .store
            .expect_restore(branch.identity.key.tenant);
    }
    branch.request_lsn(through_lsn);
    // The log past the first commit stamped after `time` does not affect the cut.
    let lsn: Lsn = loop {
        let point = branch
            .reader
            .get_ingested_point()
            .await
            .map_err(convert_error)?;
        if point.lsn >= through_lsn || point.max_commit_time > time {
            break point.lsn.min(through_lsn);
        }
        if let Err(error) = branch.wait_for_ingest(point.lsn + 1).await {
            break crate::ingest::bound_cut_after_failure(&branch, time, through_lsn, error)
                .await?;
        }
    };
    branch.wait_until_readable(lsn).await?;
    let estimate = branch
        .run_with_rebuild(|| branch.reader.estimate_cut(time, lsn))
        .await?;
    if expects_boot {
        // A boot at the cut reads almost the same blocks as one at the estimate.
        branch.start_restore_prefetch(estimate);
    }
    branch
        .run_with_rebuild(|| branch.reader.refine_cut(time, estimate))
        .await
}

async fn find_shutdown_checkpoint(
    registry: Arc<BranchRegistry>,
    FindShutdownCheckpoint { spec, lsn }: FindShutdownCheckpoint,
) -> Result<Lsn> {
    let search = |branch: BranchLease| async move {
        branch.wait_until_readable(lsn).await?;
        branch
            .run_with_rebuild(|| branch.reader.find_shutdown_checkpoint(lsn))
            .await
    };
    query_instances(&registry, &spec, get_first_shard(&spec), search).await
}

async fn resolve_lsn(registry: Arc<BranchRegistry>, request: ResolveLsn) -> Result<LogPoint> {
    let ResolveLsn { spec, lsn } = request;
    let (key, start_lsn) = (spec.log.key, spec.log.start.lsn);
    if lsn < start_lsn {
        let message = format!("{lsn} precedes {start_lsn}, where branch {key} starts");
        return Err(ErrorKind::InvalidRequest.with_message(message));
    }
    let branch = registry.open_branch(&spec, get_first_shard(&spec)).await?;
    branch.wait_until_readable(lsn).await?;
    branch
        .run_with_rebuild(|| branch.reader.find_boundary(lsn))
        .await
}

async fn close_branches(registry: Arc<BranchRegistry>, request: CloseBranches) -> Result<()> {
    registry.close_deleted(request.tenant, request.branch).await;
    Ok(())
}
