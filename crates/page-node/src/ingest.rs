//! The task of an active branch: follows the log, flushes by age, and ends when the branch is idle.

use crate::branch::{Branch, Demand};
use crate::error::{convert_error, convert_log_error};
use crate::registry::FENCED_RETENTION;
use futures::FutureExt;
use log_reader::{LogReader, ReaderControl, ShardFilter};
use pg_ingest::Ingester;
use rpc::ErrorKind;
use std::{future::pending, iter, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};
use types::{Lsn, ShardId, Timestamp};

/// Bounds how long ingest of a backlog overlooks a change of demand.
const PIPELINED_CHUNKS_MAX: usize = 32;
const TRANSIENT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Damage can be rebuilt, by a request or by an operator, so ingest tries again after that too.
const PERMANENT_RETRY_DELAY: Duration = Duration::from_secs(5);

pub(crate) async fn run_branch(branch: Arc<Branch>) {
    let (registry, identity) = (branch.registry.clone(), branch.identity);
    registry.count_active_branch(1);
    let is_fenced = tokio::select! {
        biased;
        () = branch.closed.cancelled() => false,
        () = wait_until_deactivated(&branch) => false,
        () = crate::standby::close_when_replaced(&branch) => false,
        () = ingest_until_fenced(&branch) => true,
        () = flush_until_fenced(&branch) => true,
        never = branch.rebuild_compaction_inputs() => match never {},
    };
    // Deleting a branch closes its layers too, which must not close the tenant's other branches.
    if is_fenced && !branch.closed.is_cancelled() {
        tracing::info!(key = %identity.key, shard = %identity.shard, "the shard was taken over");
        registry.close_fenced_shard(&branch);
        branch.close();
    }
    if branch.closed.is_cancelled() {
        branch.layers.close().await;
        sleep(FENCED_RETENTION).await;
    }
    drop(branch);
    registry.count_active_branch(-1);
    registry.remove_dropped(identity.key.tenant);
}

/// During an object store outage the flush does not return, so the branch stays open.
async fn wait_until_deactivated(branch: &Branch) {
    loop {
        sleep_until(branch.get_idle_deadline()).await;
        let idle_time = Instant::now();
        if branch.get_idle_deadline() > idle_time {
            continue;
        }
        let flushed = async {
            branch.layers.flush_memtables().await?;
            branch.layers.wait_for_compaction().await
        };
        if let Err(error) = flushed.await {
            tracing::warn!(key = %branch.identity.key, %error, "closing a branch without a flush");
        }
        if branch.try_deactivate(idle_time) {
            return;
        }
    }
}

async fn flush_until_fenced(branch: &Branch) {
    loop {
        sleep(branch.registry.timeouts.flush_interval).await;
        match branch.layers.flush_memtables().await.map_err(convert_error) {
            Err(error) if error.kind == ErrorKind::Superseded => return,
            Err(error) => tracing::warn!(key = %branch.identity.key, %error, "flush failed"),
            Ok(()) => {}
        }
    }
}

async fn ingest_until_fenced(branch: &Arc<Branch>) {
    let mut filter = Some(branch.identity.shard).filter(|shard| shard.count > 1);
    loop {
        let result = tasks::catch_panic("ingest", follow_log(branch, filter))
            .await
            .unwrap_or_else(|panic| Err(ErrorKind::Internal.with_message(panic)));
        let Err(error) = result else {
            continue;
        };
        let retry_delay = match error.kind {
            ErrorKind::Superseded => return,
            ErrorKind::Unavailable => TRANSIENT_RETRY_DELAY,
            // The WAL itself is ingested up to the invalid record, and gives its position.
            ErrorKind::Corrupt if filter.take().is_some() => {
                tracing::warn!(key = %branch.identity.key, %error, "ingest continues without a filter");
                continue;
            }
            // A new instance starts at the owner's manifest, without a join.
            _ if branch.is_standby() => return report_failure(branch, error),
            _ => PERMANENT_RETRY_DELAY,
        };
        report_failure(branch, error);
        if branch.is_standby() {
            // The cause may be a run that the owner has replaced.
            let _ = branch.layers.follow_manifest().await;
        }
        sleep(retry_delay).await;
    }
}

fn report_failure(branch: &Branch, error: rpc::Error) {
    let (key, is_transient) = (branch.identity.key, error.kind == ErrorKind::Unavailable);
    metrics::counter!("bunting_page_ingest_errors_total", "transient" => is_transient.to_string())
        .increment(1);
    if branch.failure.borrow().as_ref() != Some(&error) {
        if is_transient {
            tracing::warn!(%key, %error, "ingest is delayed")
        } else {
            tracing::error!(%key, %error, "ingest has stopped")
        }
        branch.failure.send_replace(Some(error));
    }
}

fn needs_log(demand: &Demand, ingested_lsn: Lsn) -> bool {
    demand.configuration.is_some() || demand.requested_lsn > ingested_lsn
}

/// Waits until log is needed and ingests it. Returns when it is no longer needed.
async fn follow_log(branch: &Arc<Branch>, filter: Option<ShardId>) -> rpc::Result<()> {
    let start_lsn = branch
        .reader
        .get_ingested_point()
        .await
        .map_err(convert_error)?
        .lsn;
    let ingest = async {
        drop(
            branch
                .demand
                .subscribe()
                .wait_for(|demand| needs_log(demand, start_lsn))
                .await,
        );
        let mut log = open_filtered_log(branch, start_lsn, filter);
        branch.backlog.lock().is_reader_behind = log.get_backlog_flag();
        tokio::select! {
            biased;
            () = forward_demand(branch, log.get_control()) => Ok(()),
            result = ingest_chunks(branch, &mut log) => result,
        }
    };
    tokio::select! {
        result = ingest => result,
        () = crate::standby::follow_manifest(branch) => Ok(()),
        // Returns only when the layers are fenced, which a silent log would not reveal.
        result = branch.layers.wait_for_ingest(Lsn::MAX) => result.map_err(convert_error),
    }
}

pub(crate) fn open_log(branch: &Branch, start_lsn: Lsn) -> LogReader {
    open_filtered_log(branch, start_lsn, None)
}

fn open_filtered_log(branch: &Branch, start_lsn: Lsn, filter: Option<ShardId>) -> LogReader {
    let node = &branch.registry.node;
    let demand = branch.demand.borrow().clone();
    let filter = filter.map(|shard| ShardFilter {
        shard,
        splitter_addresses: demand.splitter_addresses,
    });
    let key = branch.identity.key;
    LogReader::open(
        branch.registry.log_client.clone(),
        node.objects.clone(),
        branch.registry.log_budget.clone(),
        key,
        demand.configuration,
        start_lsn,
        filter,
    )
}

/// Ingest has stopped with `error` before `through_lsn`. Returns the ingested LSN if the cut for
/// `time` lies at or before it, which the record headers of the remaining log are enough to show.
pub(crate) async fn bound_cut_after_failure(
    branch: &Branch,
    time: Timestamp,
    through_lsn: Lsn,
    error: rpc::Error,
) -> rpc::Result<Lsn> {
    if error.kind != ErrorKind::Corrupt {
        return Err(error);
    }
    let point = branch
        .reader
        .get_ingested_point()
        .await
        .map_err(convert_error)?;
    let (mut log, mut scanned_lsn) = (open_log(branch, point.lsn), point.lsn);
    log.get_control().request_lsn(through_lsn);
    while scanned_lsn < through_lsn && point.max_commit_time <= time {
        let chunk = log.read_chunk().await.map_err(convert_log_error)?;
        let scan = pg_wal::scan_records(chunk.start_lsn, &chunk.wal).map_err(|_| error.clone())?;
        match scan.first_commit_time {
            Some(commit_time) if commit_time <= time => {
                let message = format!("{error}; only times before {commit_time} can be restored");
                return Err(error.kind.with_message(message));
            }
            Some(_) => break,
            None => scanned_lsn = chunk.get_end_lsn(),
        }
    }
    Ok(point.lsn.min(through_lsn))
}

async fn forward_demand(branch: &Branch, control: ReaderControl) {
    let mut receiver = branch.demand.subscribe();
    loop {
        let demand = receiver.borrow_and_update().clone();
        control.request_lsn(demand.requested_lsn);
        if let Some(configuration) = demand.configuration {
            control.set_configuration(configuration);
        }
        if receiver.changed().await.is_err() {
            pending().await
        }
    }
}

/// The ingester is opened at the first chunk, so a branch with no new log reads no directory.
async fn ingest_chunks(branch: &Arc<Branch>, log: &mut LogReader) -> rpc::Result<()> {
    let ingested_bytes = metrics::counter!("bunting_page_ingested_bytes_total");
    let mut open_ingester = None;
    let mut horizon_time = None;
    loop {
        let chunk = match log.read_input().await {
            Ok((_, chunk)) => chunk,
            Err(error) => {
                report_failure(branch, convert_log_error(error));
                continue;
            }
        };
        let mut ingester = match open_ingester.take() {
            Some(ingester) => ingester,
            None => {
                branch
                    .wait_until_readable(branch.identity.start.lsn)
                    .await?;
                branch
                    .run_with_rebuild(|| Ingester::open(branch.reader.clone()))
                    .await?
            }
        };
        let demanded_time = branch.demand.borrow().horizon_time;
        if let Some(time) = demanded_time.filter(|time| Some(*time) > horizon_time) {
            ingester.expire_times(time);
            horizon_time = Some(time);
        }
        let start_lsn = ingester.get_lsn();
        let take_arrived_chunk = || match log.read_input().now_or_never()? {
            Ok((_, chunk)) => Some(chunk),
            Err(error) => {
                report_failure(branch, convert_log_error(error));
                None
            }
        };
        let chunks = iter::once(chunk).chain(iter::from_fn(take_arrived_chunk));
        let ingester = match ingester
            .ingest_chunks(chunks.take(PIPELINED_CHUNKS_MAX))
            .await
        {
            Ok(ingester) => ingester,
            Err(error) => return branch.rebuild_damaged_run(error).await,
        };
        ingested_bytes.increment(ingester.get_lsn().bytes_since(start_lsn));
        branch.record_use();
        branch
            .failure
            .send_if_modified(|failure| failure.take().is_some());
        if !needs_log(&branch.demand.borrow(), ingester.get_lsn()) {
            return Ok(());
        }
        open_ingester = Some(ingester);
    }
}
