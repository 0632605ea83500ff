//! Rebuilds damaged or missing layers by ingesting their part of the log again.

use crate::branch::Branch;
use crate::error::{convert_error, convert_log_error};
use crate::ingest::open_log;
use layers::{Rebuild, RunId};
use pg_ingest::{BranchReader, Ingester};
use rpc::ErrorKind;
use std::sync::Arc;

/// One read can meet several damaged runs, one after another.
const REPAIRS_PER_OPERATION_MAX: usize = 16;

impl Branch {
    /// Runs `operation` again after each damaged run that it meets and that can be repaired.
    pub async fn run_with_repair<T, F>(
        self: &Arc<Self>,
        operation: impl Fn() -> F,
    ) -> rpc::Result<T>
    where
        F: Future<Output = pg_ingest::Result<T>>,
    {
        for _ in 0..REPAIRS_PER_OPERATION_MAX {
            match operation().await {
                Ok(value) => return Ok(value),
                Err(error) => Box::pin(self.repair_damage(error)).await?,
            }
        }
        operation().await.map_err(convert_error)
    }

    /// Succeeds if `error` names a damaged run of the lineage, and that run is now repaired.
    pub async fn repair_damage(self: &Arc<Self>, error: pg_ingest::Error) -> rpc::Result<()> {
        let pg_ingest::Error::Layers(layers::Error::Damaged {
            branch: key, run, ..
        }) = &error
        else {
            return Err(convert_error(error));
        };
        let Some(owner) = self
            .iter_lineage()
            .find(|branch| branch.identity.key == *key)
        else {
            return Err(convert_error(error));
        };
        tracing::warn!(%error, "repairing a damaged run");
        owner.repair_run(*run).await.map_err(|cause| {
            let kind = match cause.kind {
                ErrorKind::Unavailable | ErrorKind::Superseded => cause.kind,
                _ => ErrorKind::Corrupt,
            };
            kind.with_message(format!("{error}; it cannot be rebuilt: {cause}"))
        })
    }

    /// Concurrent calls for one run rebuild it once: the others find it replaced.
    pub async fn repair_run(self: &Arc<Self>, run: RunId) -> rpc::Result<()> {
        let lease = self.acquire_lease()?;
        let _guard = lease.repair_lock.lock().await;
        self.wait_until_readable(self.identity.start.lsn).await?;
        let result = async {
            if let Some(rebuild) = self
                .layers
                .begin_rebuild(run)
                .await
                .map_err(convert_error)?
            {
                self.ingest_again(&rebuild).await?;
                rebuild.finish().await.map_err(convert_error)?;
            }
            Ok(())
        };
        let result = result.await;
        let outcome = if result.is_ok() { "repaired" } else { "failed" };
        metrics::counter!("bunting_page_repairs_total", "outcome" => outcome).increment(1);
        result
    }

    async fn ingest_again(&self, rebuild: &Rebuild) -> rpc::Result<()> {
        let (shard, start) = (self.identity.shard, self.identity.start);
        let reader = BranchReader::new(rebuild.branch.clone(), self.template.clone(), shard, start);
        let mut ingester = Ingester::open(Arc::new(reader))
            .await
            .map_err(convert_error)?;
        let mut log = open_log(self, ingester.get_lsn());
        log.get_control().request_lsn(rebuild.end_lsn);
        while ingester.get_lsn() < rebuild.end_lsn {
            let mut wal = match log.read_chunk().await {
                Err(error @ log_reader::Error::Missing { .. }) => {
                    Err(ErrorKind::Corrupt.with_message(error))
                }
                result => result.map_err(convert_log_error),
            }?
            .wal;
            wal.truncate(rebuild.end_lsn.bytes_since(ingester.get_lsn()) as usize);
            ingester = ingester.ingest_wal(wal).await.map_err(convert_error)?;
        }
        Ok(())
    }
}
