//! Writes one run. The input is cut into batches by position, the batches are loaded and encoded
//! on parallel threads, and the results are appended in order, so memory does not grow with the run.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio_util::task::AbortOnDropHandle;
use types::{Key, Lsn};

use super::images::{ImagePlan, PreviousValue, Retention};
use crate::branch::BranchCore;
use crate::chain::{Chain, LsnRange, Position};
use crate::key_ranges::KeyRange;
use crate::memtable::Memtable;
use crate::run::{Access, BatchEncoder, EncodedBatch, Run, RunId, RunReader, RunWriter, Selection};
use crate::tombstones::{Tombstone, TombstoneSet};
use crate::view::View;
use crate::workers::Workers;
use crate::{Error, Result};

const PARALLEL_BATCHES_MAX: usize = 8;
/// A flush leaves an image to a later rewrite if its base takes longer than this to read.
const FLUSH_BASE_TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_POSITION: Position = (Key(0), Lsn::ZERO);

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

    fn get_batch_count(&self) -> usize {
        match self {
            Self::Memtable { key_groups, .. } => key_groups.len(),
            Self::History { batch_starts, .. } | Self::FinalState { batch_starts, .. } => {
                batch_starts.len()
            }
        }
    }
}

/// Returns the first position of each batch. A batch starts at a new key or at a base, because a
/// read takes only one chain of a key from each run.
async fn plan_batches(
    readers: &[RunReader],
    batch_bytes: u64,
    access: Access,
) -> Result<Vec<Position>> {
    let mut leaves = Vec::new();
    for reader in readers {
        let mut previous_key = None;
        for leaf in reader.list_leaves(access).await? {
            let (key, lsn) = leaf.first;
            let is_base = previous_key == Some(key) && reader.run.lsns.contains_lsn(lsn);
            leaves.push((
                (key, if is_base { lsn } else { Lsn::ZERO }),
                leaf.chain_bytes,
            ));
            previous_key = Some(leaf.last_key);
        }
    }
    leaves.sort();
    let (mut starts, mut byte_count) = (vec![FIRST_POSITION], 0);
    for (position, leaf_bytes) in leaves {
        if byte_count >= batch_bytes {
            starts.push(position);
            byte_count = 0;
        }
        byte_count += leaf_bytes;
    }
    starts.dedup();
    Ok(starts)
}

/// Returns the chains of one batch of one run, clipped to `lsns`, and adds to the run's `digest`.
async fn load_history_batch(
    reader: &RunReader,
    batch_starts: &[Position],
    lsns: LsnRange,
    access: Access,
    digest: &AtomicU64,
) -> Result<Vec<Chain>> {
    let selection = Selection::Between(batch_starts[0], batch_starts.get(1).copied());
    let locations = reader.locate_chains(&selection, access).await?;
    let mut chains = Vec::with_capacity(locations.len());
    let mut batch_digest = 0u64;
    for chain in reader.load_chains(&locations, access).await? {
        batch_digest = batch_digest.wrapping_add(chain.compute_digest());
        chains.extend(reader.clip_chain(chain, lsns)?);
    }
    digest.fetch_add(batch_digest, Ordering::Relaxed);
    Ok(chains)
}

fn check_digest(reader: &RunReader, digest: &AtomicU64) -> Result<()> {
    match (digest.load(Ordering::Relaxed), reader.run.layout.digest) {
        (actual, expected) if actual == expected => Ok(()),
        (actual, expected) => Err(reader.report_damage(format!(
            "the digest of its chains is {actual:016x}, expected {expected:016x}"
        ))),
    }
}

/// Runs `process(index)` for each batch on a thread of its own, off the threads that serve reads.
fn map_batches<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    batch_count: usize,
    workers: Workers,
    process: impl Fn(usize) -> F,
) -> impl Stream<Item = Result<T>> {
    let spawn_batch =
        move |index| AbortOnDropHandle::new(tokio::spawn(workers.clone().run_task(process(index))));
    let results = stream::iter(0..batch_count)
        .map(spawn_batch)
        .buffered(PARALLEL_BATCHES_MAX);
    results.map(|result| result?)
}

/// Reads all of a run through its index, and compares its chains with its digest.
pub(crate) async fn verify_run(
    branch: &BranchCore,
    reader: RunReader,
    access: Access,
) -> Result<()> {
    if access == Access::Background {
        reader.cache.protect_output(reader.branch, &reader.run);
    }
    let batch_bytes = branch.get_geometry().batch_bytes;
    let batch_starts = plan_batches(std::slice::from_ref(&reader), batch_bytes, access).await?;
    reader.load_tombstones(access).await?;
    let batch_count = batch_starts.len();
    let shared = Arc::new((reader, batch_starts, AtomicU64::new(0)));
    let batch_shared = shared.clone();
    let verify_batch = move |index: usize| {
        let shared = batch_shared.clone();
        async move {
            let (reader, starts, digest) = &*shared;
            load_history_batch(reader, &starts[index..], LsnRange::ALL, access, digest).await?;
            Ok(())
        }
    };
    let workers = branch.store.compaction_workers.clone();
    let results = map_batches(batch_count, workers, verify_batch).boxed();
    results.try_collect::<()>().await?;
    check_digest(&shared.0, &shared.2)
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

/// A run being written, which yields its objects in order.
pub(crate) struct RunOutput {
    job: Arc<RewriteJob>,
    batches: stream::BoxStream<'static, Result<EncodedBatch>>,
    writer: RunWriter,
    run: Option<Run>,
    id: RunId,
}

struct RewriteJob {
    branch: Arc<BranchCore>,
    rewrite: Rewrite,
    /// The tombstones that the input's chains do not reflect yet.
    tombstones: TombstoneSet,
    input_digests: Vec<AtomicU64>,
    lacks_images: AtomicBool,
}

impl Rewrite {
    pub fn start_output(self, branch: &Arc<BranchCore>, id: RunId) -> RunOutput {
        let (tombstones, run_count) = match &self.input {
            Input::Memtable { .. } => (self.tombstones.clone(), 0),
            Input::History { readers, .. } => (self.tombstones.clone(), readers.len()),
            Input::FinalState { .. } => (Vec::new(), 0),
        };
        let workers = match self.kind {
            RunKind::Flush => branch.store.flush_workers.clone(),
            _ => branch.store.compaction_workers.clone(),
        };
        let batch_count = self.input.get_batch_count();
        let job = Arc::new(RewriteJob {
            branch: branch.clone(),
            rewrite: self,
            tombstones: TombstoneSet::new(tombstones),
            input_digests: (0..run_count).map(|_| AtomicU64::new(0)).collect(),
            lacks_images: AtomicBool::new(false),
        });
        let batch_job = job.clone();
        let encode_batch = move |index| batch_job.clone().encode_batch(index);
        RunOutput {
            job,
            batches: map_batches(batch_count, workers, encode_batch).boxed(),
            writer: RunWriter::new(*branch.get_geometry()),
            run: None,
            id,
        }
    }
}

impl RunOutput {
    pub async fn next_object(&mut self) -> Result<Option<Bytes>> {
        loop {
            if let Some(object) = self.writer.take_object() {
                let kind = self.job.rewrite.kind.get_label();
                metrics::counter!("bunting_page_layer_written_bytes_total", "kind" => kind)
                    .increment(object.len() as u64);
                return Ok(Some(object));
            }
            if self.run.is_some() {
                return Ok(None);
            }
            match self.batches.try_next().await? {
                Some(batch) => self.writer.append_batch(batch),
                None => self.finish_run()?,
            }
        }
    }

    /// Must be called after [`Self::next_object`] has returned `None`.
    pub fn into_run(self) -> Run {
        self.run.expect("every object must have been taken")
    }

    fn finish_run(&mut self) -> Result<()> {
        let rewrite = &self.job.rewrite;
        if let Input::History { readers, .. } = &rewrite.input {
            let mut inputs = readers.iter().zip(&self.job.input_digests);
            inputs.try_for_each(|(reader, digest)| check_digest(reader, digest))?;
        }
        let (layout, sample) = self.writer.finish_run(&rewrite.tombstones);
        self.run = Some(Run {
            id: self.id,
            lsns: rewrite.lsns,
            layout,
            rebuild_checkpoint: None,
            needs_rewrite: self.job.lacks_images.load(Ordering::Relaxed),
            sample,
        });
        Ok(())
    }
}

impl RewriteJob {
    async fn encode_batch(self: Arc<Self>, index: usize) -> Result<EncodedBatch> {
        let (geometry, materializer) = (self.branch.get_geometry(), &*self.branch.materializer);
        let mut chains = self.load_batch(index).await?;
        chains.retain(|chain| materializer.retains_key(chain.key));
        let plan = ImagePlan::new(&chains, &self.tombstones, &self.rewrite.retention, geometry);
        let bases = self.resolve_bases(&plan.missing_bases).await?;
        let mut encoder = BatchEncoder::new(*geometry);
        plan.encode_chains(bases, materializer, &mut encoder);
        Ok(encoder.finish_batch())
    }

    async fn load_batch(&self, index: usize) -> Result<Vec<Chain>> {
        match &self.rewrite.input {
            Input::Memtable {
                memtable,
                key_groups,
            } => Ok(memtable.read_all(&key_groups[index])?),
            Input::History {
                readers,
                batch_starts,
            } => {
                let starts = &batch_starts[index..];
                let mut loads = Vec::new();
                for (reader, digest) in readers.iter().zip(&self.input_digests) {
                    let lsns = reader.run.lsns.intersect_range(self.rewrite.lsns);
                    loads.push(load_history_batch(
                        reader,
                        starts,
                        lsns,
                        Access::Background,
                        digest,
                    ));
                }
                let mut chains: Vec<Chain> =
                    try_join_all(loads).await?.into_iter().flatten().collect();
                chains.sort_by_key(|chain| chain.key);
                Ok(chains)
            }
            Input::FinalState { view, batch_starts } => {
                let last = (batch_starts.get(index + 1)).map_or(u128::MAX, |(key, _)| key.0 - 1);
                let keys = std::iter::once(KeyRange::from((batch_starts[index].0, Key(last))));
                let (chains, _) = view
                    .collect_chains(&keys.collect(), Access::Background)
                    .await?;
                Ok(chains)
            }
        }
    }

    /// Reads the bases, or reports them as unknown if the kind of run can do without its images.
    async fn resolve_bases(&self, keys: &[Key]) -> Result<Vec<PreviousValue>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let read = self.read_bases(keys);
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
            keys.iter().map(|_| PreviousValue::Unknown).collect()
        }))
    }

    /// A key that cannot be materialized is unknown, so that it does not stop its whole run.
    async fn read_bases(&self, keys: &[Key]) -> Result<Vec<PreviousValue>> {
        let view = self.rewrite.base_view.as_ref().map_err(Error::clone)?;
        let to_previous =
            |value: Result<_>| value.map_or(PreviousValue::Unknown, PreviousValue::Known);
        let values = view.read_values(keys, Access::Background).await?;
        Ok(values.into_iter().map(to_previous).collect())
    }
}
