//! Writes one run. The input is cut into batches by position, the batches are loaded and encoded
//! on parallel threads, and the results are appended in order, so memory does not grow with the run.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use types::Key;

use super::batches::{check_digest, load_history_batch, map_batches, plan_batches};
use super::images::{ImagePlan, MissingBase, PreviousValue, Retention, is_base_read_amortized};
use crate::branch::BranchCore;
use crate::chain::{Chain, LsnRange, Position};
use crate::key_ranges::KeyRange;
use crate::memtable::Memtable;
use crate::run::{
    Access, BatchEncoder, Compression, EncodedBatch, Run, RunId, RunReader, RunWriter,
};
use crate::tombstones::{Tombstone, TombstoneSet};
use crate::view::View;
use crate::{Error, Result};

/// A flush leaves an image to a later rewrite if its base takes longer than this to read.
const FLUSH_BASE_TIMEOUT: Duration = Duration::from_secs(1);
/// A history run with less than one in this many bytes of its epoch is young: a merge will replace
/// it, and it adds little to the stored size if the epoch is sealed first.
const YOUNG_RUN_DIVISOR: u64 = 16;

/// Why a run is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RunKind {
    Flush,
    Merge,
    /// A merge of one run, to add the images that it lacks or to drop its expired part.
    Rewrite,
    Summary,
    Thinning,
}

impl RunKind {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Flush => "flush",
            Self::Merge | Self::Rewrite => "merge",
            Self::Summary => "summary",
            Self::Thinning => "thinning",
        }
    }
}

pub(crate) enum Input {
    Memtable {
        memtable: Arc<Memtable>,
        key_groups: Vec<Vec<Key>>,
    },
    /// Every chain of the runs, which are oldest first.
    History {
        readers: Vec<RunReader>,
        batch_starts: Vec<Position>,
    },
    /// The final state of each key in a view that has no memtable.
    FinalState {
        view: View,
        batch_starts: Vec<Position>,
    },
}

impl Input {
    pub async fn from_history(readers: Vec<RunReader>, batch_bytes: u64) -> Result<Self> {
        let batch_starts = plan_batches(&readers, batch_bytes, Access::Background).await?;
        Ok(Self::History {
            readers,
            batch_starts,
        })
    }

    pub async fn from_final_state(view: View, batch_bytes: u64) -> Result<Self> {
        let readers: Vec<RunReader> = view.iter_readers().cloned().collect();
        assert_eq!(
            readers.len(),
            view.sources.len(),
            "a summary reads only runs"
        );
        let mut batch_starts = plan_batches(&readers, batch_bytes, Access::Background).await?;
        batch_starts.dedup_by_key(|(key, _)| *key);
        Ok(Self::FinalState { view, batch_starts })
    }

    /// Returns the runs that are read, and the first position of each batch.
    fn list_runs_and_batches(&self) -> (Vec<&Run>, &[Position]) {
        match self {
            Self::Memtable { .. } => (Vec::new(), &[]),
            Self::History {
                readers,
                batch_starts,
            } => (readers.iter().map(|it| &*it.run).collect(), batch_starts),
            Self::FinalState { view, batch_starts } => (
                view.iter_readers().map(|it| &*it.run).collect(),
                batch_starts,
            ),
        }
    }

    pub fn count_chain_bytes(&self) -> u64 {
        let (runs, _) = self.list_runs_and_batches();
        runs.iter().map(|run| run.layout.chain_bytes).sum()
    }

    fn get_batch_count(&self) -> usize {
        match self {
            Self::Memtable { key_groups, .. } => key_groups.len(),
            Self::History { batch_starts, .. } | Self::FinalState { batch_starts, .. } => {
                batch_starts.len()
            }
        }
    }
}

/// The description of one run to write.
pub(crate) struct Rewrite {
    pub kind: RunKind,
    pub input: Input,
    pub lsns: LsnRange,
    pub retention: Retention,
    /// The tombstones of the output.
    pub tombstones: Vec<Tombstone>,
    /// The state at the floor of `lsns`.
    pub base_view: Result<View>,
}

/// The state of a run's output between two batches, from which writing can resume.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WriteProgress {
    batch_count: usize,
    /// The objects that were taken.
    pub object_count: u64,
    writer: RunWriter,
    input_digests: Vec<u64>,
    lacks_images: bool,
}

/// A run being written, which yields its objects in order.
pub(crate) struct RunOutput {
    job: Arc<RewriteJob>,
    /// Each batch comes with its digest in each input run.
    batches: stream::BoxStream<'static, Result<(EncodedBatch, Vec<u64>)>>,
    pub progress: WriteProgress,
    run: Option<Run>,
    id: RunId,
}

pub(crate) struct RewriteJob {
    branch: Arc<BranchCore>,
    rewrite: Rewrite,
    /// The tombstones that the input's chains do not reflect yet.
    tombstones: TombstoneSet,
    lacks_images: AtomicBool,
    delta_compression: Compression,
}

impl Rewrite {
    fn choose_compression(&self, branch: &BranchCore) -> Compression {
        let byte_count = match (&self.input, self.kind) {
            (Input::Memtable { memtable, .. }, _) => memtable.get_byte_count(),
            (input, RunKind::Merge) => input.count_chain_bytes(),
            _ => return Compression::Dense,
        };
        let manifest = branch.get_manifest();
        let epoch_bytes: u64 = manifest
            .current
            .iter_runs()
            .map(|run| run.layout.chain_bytes)
            .sum();
        if byte_count < epoch_bytes / YOUNG_RUN_DIVISOR {
            Compression::Fast
        } else {
            Compression::Dense
        }
    }

    pub fn into_job(self, branch: &Arc<BranchCore>) -> Arc<RewriteJob> {
        let tombstones = match &self.input {
            Input::Memtable { .. } | Input::History { .. } => self.tombstones.clone(),
            Input::FinalState { .. } => Vec::new(),
        };
        Arc::new(RewriteJob {
            delta_compression: self.choose_compression(branch),
            branch: branch.clone(),
            rewrite: self,
            tombstones: TombstoneSet::new(tombstones),
            lacks_images: AtomicBool::new(false),
        })
    }
}

impl RunOutput {
    pub async fn next_object(&mut self) -> Result<Option<Bytes>> {
        loop {
            let object = self.take_object();
            if object.is_some() || self.is_finished() {
                return Ok(object);
            }
            self.append_next_batch().await?;
        }
    }

    /// Returns the next object, if it is complete.
    pub fn take_object(&mut self) -> Option<Bytes> {
        let object = self.progress.writer.take_object()?;
        self.progress.object_count += 1;
        let kind = self.job.rewrite.kind.get_label();
        metrics::counter!("bunting_page_layer_written_bytes_total", "kind" => kind)
            .increment(object.len() as u64);
        Some(object)
    }

    /// Finishes the run if no batch remains.
    pub async fn append_next_batch(&mut self) -> Result<()> {
        let Some((batch, digests)) = self.batches.try_next().await? else {
            return self.finish_run();
        };
        metrics::counter!("bunting_page_layer_copied_bytes_total").increment(batch.copied_bytes);
        let progress = &mut self.progress;
        progress.writer.append_batch(batch);
        progress.batch_count += 1;
        progress.lacks_images |= self.job.lacks_images.load(Ordering::Relaxed);
        for (sum, digest) in progress.input_digests.iter_mut().zip(digests) {
            *sum = sum.wrapping_add(digest);
        }
        Ok(())
    }

    pub fn is_finished(&self) -> bool {
        self.run.is_some()
    }

    /// The run must be finished, and every object taken.
    pub fn into_run(self) -> Run {
        self.run.expect("every object must have been taken")
    }

    fn finish_run(&mut self) -> Result<()> {
        let rewrite = &self.job.rewrite;
        if let Input::History { readers, .. } = &rewrite.input {
            let mut inputs = readers.iter().zip(&self.progress.input_digests);
            inputs.try_for_each(|(reader, digest)| check_digest(reader, *digest))?;
        }
        let (layout, sample) = self.progress.writer.finish_run(&rewrite.tombstones);
        self.run = Some(Run {
            id: self.id,
            lsns: rewrite.lsns,
            layout,
            rebuild_checkpoint: None,
            needs_rewrite: self.progress.lacks_images,
            sample,
        });
        Ok(())
    }
}

impl RewriteJob {
    /// `progress` must come from a job with the same fingerprint.
    pub fn start_output(self: &Arc<Self>, id: RunId, progress: Option<WriteProgress>) -> RunOutput {
        let (input, store) = (&self.rewrite.input, &self.branch.store);
        let geometry = *self.branch.get_geometry();
        let mut progress = progress.unwrap_or_else(|| WriteProgress {
            batch_count: 0,
            object_count: 0,
            writer: RunWriter::new(geometry),
            input_digests: vec![0; input.list_runs_and_batches().0.len()],
            lacks_images: false,
        });
        progress.writer.geometry = geometry;
        // A copy may wait for the object store, which must not delay other branches' flushes.
        let workers = match input {
            Input::Memtable { memtable, .. } if memtable.copy.get().is_none() => {
                store.flush_workers.clone()
            }
            Input::Memtable { .. } => store.compaction_workers.clone(),
            _ => self.branch.get_compaction_workers(),
        };
        let (job, indexes) = (self.clone(), progress.batch_count..input.get_batch_count());
        let encode_batch = move |index| job.clone().encode_batch(index);
        RunOutput {
            job: self.clone(),
            batches: map_batches(indexes, workers, self.branch.key.tenant, encode_batch).boxed(),
            progress,
            run: None,
            id,
        }
    }

    /// Covers what determines the division into batches and objects, and their versions.
    pub fn compute_fingerprint(&self) -> u32 {
        let (rewrite, geometry) = (&self.rewrite, self.branch.get_geometry());
        let (runs, batch_starts) = rewrite.input.list_runs_and_batches();
        let inputs = Vec::from_iter(runs.iter().map(|run| (run.id, run.lsns)));
        let retained_lsns = match &rewrite.retention {
            Retention::All => None,
            Retention::At(lsns) => Some(&lsns[..]),
        };
        let sizes = (
            geometry.object_bytes,
            geometry.node_entries_max,
            geometry.batch_bytes,
            self.delta_compression,
        );
        let description = (inputs, batch_starts, rewrite.lsns, retained_lsns, sizes);
        crc_fast::crc32_iscsi(
            &postcard::to_stdvec(&description).expect("stored types must serialize"),
        )
    }

    async fn encode_batch(self: Arc<Self>, index: usize) -> Result<(EncodedBatch, Vec<u64>)> {
        let (geometry, materializer) = (self.branch.get_geometry(), &*self.branch.materializer);
        let (mut chains, digests) = self.load_batch(index).await?;
        chains.retain(|chain| materializer.retains_key(chain.key));
        let plan = ImagePlan::new(&chains, &self.tombstones, &self.rewrite.retention, geometry);
        let bases = self.resolve_bases(&plan.missing_bases).await?;
        let mut encoder = BatchEncoder::for_rewrite(*geometry, self.delta_compression, &chains);
        plan.encode_chains(bases, materializer, &mut encoder);
        Ok((encoder.finish_batch(), digests))
    }

    async fn load_batch(&self, index: usize) -> Result<(Vec<Chain>, Vec<u64>)> {
        match &self.rewrite.input {
            Input::Memtable {
                memtable,
                key_groups,
            } => {
                let keys = &key_groups[index];
                let mut chains = memtable.read_all(keys);
                if let Some(copy) = memtable.copy.get() {
                    chains.extend(
                        copy.read_images(keys.iter().copied(), Access::Background)
                            .await?,
                    );
                    chains.sort_by_key(|chain| chain.key);
                }
                Ok((chains, Vec::new()))
            }
            Input::History {
                readers,
                batch_starts,
            } => {
                let starts = &batch_starts[index..];
                let mut loads = Vec::new();
                for reader in readers {
                    let lsns = reader.run.lsns.intersect_range(self.rewrite.lsns);
                    loads.push(load_history_batch(reader, starts, lsns, Access::Background));
                }
                let (chains, digests): (Vec<_>, _) = try_join_all(loads).await?.into_iter().unzip();
                let mut chains: Vec<Chain> = chains.into_iter().flatten().collect();
                chains.sort_by_key(|chain| chain.key);
                Ok((chains, digests))
            }
            Input::FinalState { view, batch_starts } => {
                let last = batch_starts
                    .get(index + 1)
                    .map_or(u128::MAX, |(key, _)| key.0 - 1);
                let keys = std::iter::once(KeyRange::from((batch_starts[index].0, Key(last))));
                let (chains, _) = view
                    .collect_chains(&keys.collect(), Access::Background)
                    .await?;
                Ok((chains, Vec::new()))
            }
        }
    }

    /// Reads the bases, or reports them as unknown if the kind of run can do without its images.
    async fn resolve_bases(&self, bases: &[MissingBase]) -> Result<Vec<PreviousValue>> {
        if bases.is_empty() {
            return Ok(Vec::new());
        }
        let read = self.read_bases(bases);
        let values = match self.rewrite.kind {
            RunKind::Summary | RunKind::Rewrite => Some(read.await?),
            RunKind::Merge | RunKind::Thinning => read.await.ok(),
            RunKind::Flush if self.lacks_images.load(Ordering::Relaxed) => None,
            RunKind::Flush => {
                let result = tokio::time::timeout(FLUSH_BASE_TIMEOUT, read).await;
                result.ok().and_then(Result::ok)
            }
        };
        Ok(values.unwrap_or_else(|| {
            self.lacks_images.store(true, Ordering::Relaxed);
            bases.iter().map(|_| PreviousValue::Unknown).collect()
        }))
    }

    /// A key that cannot be materialized is unknown, so that it does not stop its whole run. In a
    /// history run, so is one whose deltas do not pay for the read.
    async fn read_bases(&self, bases: &[MissingBase]) -> Result<Vec<PreviousValue>> {
        let view = self.rewrite.base_view.as_ref().map_err(Error::clone)?;
        let mut keys = Vec::from_iter(bases.iter().map(|base| base.key));
        if matches!(self.rewrite.retention, Retention::All) {
            let sizes = view.measure_unbounded_values(&keys).await?;
            let pairs = bases.iter().zip(sizes);
            let amortized =
                pairs.filter(|(base, size)| is_base_read_amortized(*size, base.delta_bytes));
            keys = amortized.map(|(base, _)| base.key).collect();
        }
        let values = view.read_values(&keys, Access::Background).await?;
        let mut values = keys.into_iter().zip(values).peekable();
        let take_value = |base: &MissingBase| match values.next_if(|(key, _)| *key == base.key) {
            Some((_, Ok(value))) => PreviousValue::Known(value),
            _ => PreviousValue::Unknown,
        };
        Ok(bases.iter().map(take_value).collect())
    }
}
