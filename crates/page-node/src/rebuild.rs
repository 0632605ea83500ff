//! Rebuilds damaged or missing layers from cached copies, or by ingesting their part of the log again.

use crate::branch::Branch;
use crate::error::{convert_error, convert_log_error, count_damage};
use crate::ingest::open_log;
use crate::registry::BranchRegistry;
use boot_clock::BootInstant;
use bytes::Bytes;
use futures::FutureExt;
use layers::{Rebuild, RunId};
use pg_ingest::RebuildIngester;
use rpc::{ErrorKind, page::ReadCachedRun};
use std::{convert::Infallible, sync::Arc, time::Duration};

/// A run whose damage persists, because the object store corrupts its replacements, stops there.
const REBUILDS_PER_OPERATION_MAX: usize = 1024;
/// Longer than a failed compaction job waits for its retry.
const COMPACTION_REBUILD_INTERVAL: Duration = Duration::from_secs(10);
const STANDBY_READ_TIMEOUT: Duration = Duration::from_secs(10);

enum RebuildError {
    Read(pg_ingest::Error),
    Other(rpc::Error),
}

impl<E: Into<pg_ingest::Error>> From<E> for RebuildError {
    fn from(error: E) -> Self {
        Self::Read(error.into())
    }
}

impl Branch {
    /// Runs `operation` again after each damaged run that it meets and that can be rebuilt.
    pub async fn run_with_rebuild<T, F>(
        self: &Arc<Self>,
        operation: impl Fn() -> F,
    ) -> rpc::Result<T>
    where
        F: Future<Output = pg_ingest::Result<T>>,
    {
        for _ in 0..REBUILDS_PER_OPERATION_MAX {
            match operation().await {
                Ok(value) => return Ok(value),
                Err(error) => Box::pin(self.rebuild_damaged_run(error)).await?,
            }
        }
        operation().await.map_err(convert_error)
    }

    /// Succeeds if `error` names a damaged run of the lineage, and that run is now rebuilt.
    pub async fn rebuild_damaged_run(self: &Arc<Self>, error: pg_ingest::Error) -> rpc::Result<()> {
        let Some((owner, run)) = self.find_damaged_run(&error) else {
            return Err(convert_error(error));
        };
        if self.is_standby() {
            // The owner has deleted the run or rebuilds it. Either way, a later manifest replaces it.
            return Err(ErrorKind::Unavailable.with_message(error));
        }
        tracing::warn!(%error, "rebuilding a damaged run");
        owner.rebuild_run(run).await.map_err(|cause| {
            let kind = match cause.kind {
                ErrorKind::Unavailable | ErrorKind::Superseded => cause.kind,
                _ => ErrorKind::Corrupt,
            };
            kind.with_message(format!("{error}; it cannot be rebuilt: {cause}"))
        })
    }

    /// Never returns. A damaged run that only compaction reads would otherwise block its merge.
    pub async fn rebuild_compaction_inputs(self: &Arc<Self>) -> Infallible {
        loop {
            let error = self.layers.wait_for_damage().await;
            if let Err(error) = self.rebuild_damaged_run(error.into()).await {
                tracing::error!(key = %self.identity.key, %error, "compaction is blocked");
            }
            tokio::time::sleep(COMPACTION_REBUILD_INTERVAL).await;
        }
    }

    fn find_damaged_run(self: &Arc<Self>, error: &pg_ingest::Error) -> Option<(Arc<Self>, RunId)> {
        let pg_ingest::Error::Layers(layers::Error::Damaged { branch, run, .. }) = error else {
            return None;
        };
        let owner = self
            .iter_lineage()
            .find(|owner| owner.identity.key == *branch)?;
        Some((owner.clone(), *run))
    }

    /// A rebuild reads older runs, so those of them that are damaged too are rebuilt first.
    pub async fn rebuild_run(self: &Arc<Self>, run: RunId) -> rpc::Result<()> {
        let count_outcome = |outcome| {
            count_damage();
            metrics::counter!("bunting_page_repairs_total", "outcome" => outcome).increment(1)
        };
        let mut pending = vec![(self.clone(), run)];
        while let Some((owner, run)) = pending.last().cloned() {
            let is_new = |(_, run): &(_, RunId)| pending.iter().all(|(_, other)| other != run);
            let error = match owner.replace_run(run).await {
                Ok(was_damaged) => {
                    if was_damaged {
                        count_outcome("repaired");
                    }
                    pending.pop();
                    continue;
                }
                Err(RebuildError::Other(error)) => error,
                Err(RebuildError::Read(error)) => {
                    match owner.find_damaged_run(&error).filter(is_new) {
                        Some(older) => {
                            pending.push(older);
                            continue;
                        }
                        None => convert_error(error),
                    }
                }
            };
            // A deleted or reassigned branch is expected to lose its runs.
            if error.kind != ErrorKind::Superseded {
                count_outcome("failed");
            }
            return Err(error);
        }
        Ok(())
    }

    /// Concurrent calls for one run rebuild it once: the others find it replaced.
    /// Returns false if `run` was not damaged, but deleted by an earlier owner that had replaced it.
    async fn replace_run(self: &Arc<Self>, run: RunId) -> Result<bool, RebuildError> {
        let lease = self.acquire_lease().map_err(RebuildError::Other)?;
        let damage_time = BootInstant::now();
        if self.layers.is_run_replaced_by_earlier_owner(run).await? {
            tracing::info!(key = %self.identity.key, %run, "the run is not damaged: an earlier owner has replaced it");
            return Ok(false);
        }
        let _guard = lease.rebuild_lock.lock().await;
        if self.recover_from_caches(run, damage_time).await? {
            return Ok(true);
        }
        self.wait_until_readable(self.identity.start.lsn)
            .await
            .map_err(RebuildError::Other)?;
        if let Some(rebuild) = self.layers.begin_rebuild(run).await? {
            self.ingest_again(rebuild).await?;
        }
        Ok(true)
    }

    async fn recover_from_caches(
        &self,
        run: RunId,
        damage_time: BootInstant,
    ) -> layers::Result<bool> {
        let standby = self.registry.get_standby_address(&self.identity);
        let read_standby = |ranges| {
            let (client, standby) = (self.registry.node.client.clone(), standby.clone());
            let request = ReadCachedRun {
                run: run.to_string(),
                ranges,
            };
            let call = async move {
                let address = standby?;
                let call = client.call_with_timeout(&address, &request, STANDBY_READ_TIMEOUT);
                call.await
                    .inspect_err(|error| tracing::warn!(%error, "cannot read the standby's cache"))
                    .ok()
            };
            call.map(Option::unwrap_or_default).boxed()
        };
        let recovery = self.layers.recover_run(run, damage_time, &read_standby);
        Box::pin(recovery).await
    }

    async fn ingest_again(&self, rebuild: Rebuild) -> Result<(), RebuildError> {
        let end_lsn = rebuild.end_lsn;
        let mut ingester = RebuildIngester::open(&self.reader, rebuild).await?;
        let mut log = open_log(self, ingester.get_lsn());
        log.get_control().request_lsn(end_lsn);
        while ingester.get_lsn() < end_lsn {
            let chunk = log.read_chunk().await.map_err(|error| match error {
                log_reader::Error::Missing { .. } => ErrorKind::Corrupt.with_message(error),
                _ => convert_log_error(error),
            });
            let wal = chunk.map_err(RebuildError::Other)?.wal;
            ingester = ingester.ingest_wal(&wal).await?;
        }
        Ok(ingester.finish_rebuild().await?)
    }
}

pub(crate) async fn read_cached_run(
    registry: Arc<BranchRegistry>,
    request: ReadCachedRun,
) -> rpc::Result<Vec<Option<Bytes>>> {
    let ReadCachedRun { run, ranges } = request;
    match RunId::parse_object_key(&run) {
        Some(id) if ranges.iter().all(|range| !range.is_empty()) => {
            Ok(registry.store.read_cached_ranges(id, &ranges).await)
        }
        _ => Err(ErrorKind::InvalidRequest
            .with_message(format!("run {run:?} is not an ID, or a range is empty"))),
    }
}
