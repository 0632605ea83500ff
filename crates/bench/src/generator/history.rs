//! Replaces a branch's archive and layers with those of a long history. The log is PostgreSQL's own,
//! with earlier commit times, and the objects are written by the code of the log nodes and page nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use catalog::{ArchivedHead, Catalog};
use futures::{StreamExt, TryStreamExt, stream};
use layers::{Geometry, StoreOptions};
use log_archive::Archive;
use object_client::ObjectClient;
use pg_ingest::{BranchReader, Ingester, TemplateState};
use types::{
    BranchKey, BranchSpec, ClusterFormat, FormatVersion, Frame, Payload, ShardId, Timestamp,
};

use super::timeline::{Commit, Period, Timeline};
use crate::report::Figures;

const PARALLEL_UPLOADS_MAX: usize = 64;
/// The longest that a controller leaves a busy branch's archived head unchanged.
const ARCHIVED_HEAD_AGE: Duration = Duration::from_secs(3600);

pub(crate) struct Source<'a> {
    pub tenant_name: &'a str,
    pub spec: &'a BranchSpec,
    /// At the branch's start.
    pub encoder: pg_wal::Encoder,
}

/// The whole log must be archived, and no compute, page node or controller may run. Returns the commits
/// in the order of the log. Holds the log and its layers in memory.
pub(crate) async fn rewrite_history(
    objects: &ObjectClient,
    source: Source<'_>,
    periods: &[Period],
    figures: &mut Figures,
) -> anyhow::Result<Vec<Commit>> {
    let (spec, key) = (source.spec.clone(), source.spec.log.key);
    let chunks = Archive::new(objects.clone(), key).read_from(spec.log.start.lsn);
    let wal = chunks
        .map_ok(|chunk| Vec::from(chunk.wal))
        .try_concat()
        .await?;
    let timeline = Arc::new(Timeline::new(source.encoder, wal, periods)?);
    for prefix in ["log", "layers", "manifests"] {
        objects.delete_prefix(&format!("{prefix}/{key}")).await?;
    }
    let template = Arc::new(super::load_template(objects, spec.template).await?);
    let builder = LayerBuilder {
        objects: ObjectClient::in_memory(),
        timeline: timeline.clone(),
        template,
        spec,
    };
    let memory = builder.objects.clone();
    // Each flush passes through several tasks, which on one thread takes no wake-up.
    let build = tokio::task::spawn_blocking(move || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime
            .enable_time()
            .build()?
            .block_on(builder.build_layers())
    });
    upload_archive(objects, source.spec, &timeline).await?;
    figures.add_figure("archive_objects", timeline.object_ends.len() as f64);
    build.await??;
    for prefix in ["layers", "manifests"] {
        let object_count = copy_objects(&memory, objects, &format!("{prefix}/{key}")).await?;
        figures.add_figure(format!("{prefix}_objects"), object_count as f64);
    }
    update_catalog(objects, source.tenant_name, key, &timeline.commits).await?;
    Ok(timeline.commits.clone())
}

/// Runs `tasks` on all threads.
async fn run_uploads<F>(tasks: impl Iterator<Item = F>) -> anyhow::Result<()>
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let results = stream::iter(tasks)
        .map(tokio::spawn)
        .buffer_unordered(PARALLEL_UPLOADS_MAX);
    results.map(|result| result?).try_collect().await
}

async fn upload_archive(
    objects: &ObjectClient,
    spec: &BranchSpec,
    timeline: &Timeline,
) -> anyhow::Result<()> {
    let archive = Archive::new(objects.with_hedging(false), spec.log.key);
    let mut next_lsn = spec.log.start.lsn;
    let upload_object = |&(end_lsn, max_commit_time): &(_, _)| {
        let start_lsn = std::mem::replace(&mut next_lsn, end_lsn);
        let frame = Frame {
            term: Default::default(),
            start_lsn,
            max_commit_time,
            payload: Payload::from_uncompressed(timeline.get_wal(start_lsn..end_lsn).to_vec()),
        };
        let archive = archive.clone();
        async move { Ok(archive.upload_frames(vec![frame]).await.map(drop)?) }
    };
    run_uploads(timeline.object_ends.iter().map(upload_object)).await
}

async fn copy_objects(
    source: &ObjectClient,
    target: &ObjectClient,
    prefix: &str,
) -> anyhow::Result<usize> {
    let listing = source.list_objects(prefix).await?;
    let copy_object = |info: &object_client::ObjectInfo| {
        let (source, target, key) = (source.clone(), target.clone(), info.key.clone());
        async move {
            if let Some(object) = source.get_object(&key).await? {
                target.put_object(&key, object.bytes).await?;
            }
            Ok(())
        }
    };
    run_uploads(listing.iter().map(copy_object)).await?;
    Ok(listing.len())
}

/// Dates the tenant before its first commit, and stores the archived head as its controller would have.
async fn update_catalog(
    objects: &ObjectClient,
    tenant_name: &str,
    key: BranchKey,
    commits: &[Commit],
) -> anyhow::Result<()> {
    let catalog = Catalog::new(objects);
    let tenant = catalog.read_stored_tenant(tenant_name).await?;
    let created_at = commits[0].time - Duration::from_secs(1);
    let update = catalog.update_tenant(&tenant, move |record| {
        record.created_at = created_at;
        for branch in record.branches.values_mut().map(Arc::make_mut) {
            branch.created_at = created_at;
            branch.horizon.time = branch.horizon.time.min(created_at);
        }
        record.horizon_time = record.horizon_time.min(created_at);
        Ok(())
    });
    update.await?;
    let time = Timestamp::now() - ARCHIVED_HEAD_AGE;
    if let Some(commit) = commits.iter().find(|commit| commit.time > time) {
        let lsn = commit.end_lsn;
        catalog
            .store_archived_head(key, ArchivedHead { time, lsn }, time)
            .await?;
    }
    Ok(())
}

struct LayerBuilder {
    objects: ObjectClient,
    timeline: Arc<Timeline>,
    template: Arc<TemplateState>,
    spec: BranchSpec,
}

impl LayerBuilder {
    /// The last epoch stays the current one, and is compacted as on a page node.
    async fn build_layers(self) -> anyhow::Result<()> {
        const UNLIMITED: u32 = u32::MAX;
        let directory = tempfile::tempdir()?;
        let options = StoreOptions {
            disk_cache_size: Some(ByteSize(0)),
            layer_deletion_grace: Duration::ZERO,
            has_inline_workers: true,
            ..Default::default()
        };
        let without_planner = StoreOptions {
            memtable_size: ByteSize::tib(1),
            geometry: Geometry {
                merge_fanout: UNLIMITED as usize,
                history_runs_max: UNLIMITED as usize,
                epoch_bytes_min: u64::MAX,
                ..options.geometry
            },
            ..options.clone()
        };
        let (sealed, current) = self
            .timeline
            .epochs
            .split_at(self.timeline.epochs.len() - 1);
        for (options, epochs, seals) in [(without_planner, sealed, true), (options, current, false)]
        {
            let store = layers::Store::new(self.objects.clone(), directory.path(), options)?;
            let (branch, mut ingester) = self.open_branch(&store).await?;
            for epoch in epochs {
                for &end_lsn in &epoch.run_ends {
                    let wal = self.timeline.get_wal(ingester.get_lsn()..end_lsn);
                    ingester = ingester.ingest_wal(Bytes::copy_from_slice(wal)).await?;
                    branch.flush_memtables().await?;
                }
                if seals {
                    branch.seal_epoch(epoch.kept_summary_count).await?;
                }
            }
            branch.wait_for_compaction().await?;
            branch.close().await;
        }
        Ok(())
    }

    async fn open_branch(
        &self,
        store: &layers::Store,
    ) -> anyhow::Result<(layers::Branch, Ingester)> {
        let (log, shard, template) = (&self.spec.log, ShardId::UNSHARDED, self.template.clone());
        let branch =
            super::open_root_branch(store, (log.key, shard), log.start.lsn, template.clone());
        let format = ClusterFormat::new(FormatVersion::NEWEST);
        let reader = BranchReader::new(branch.clone(), template, shard, log.start, format);
        Ok((branch, Ingester::open(reader.into()).await?))
    }
}
