//! Loading and replacing the manifest: takeover, fencing and shard splits.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use object_client::{CasOutcome, Version};
use types::ShardId;

use super::{BranchCore, RETRY_DELAY};
use crate::manifest::{
    Epoch, Manifest, SEGMENT_FORMAT, Segment, SegmentReference, get_manifest_key, get_segment_key,
};
use crate::run::{Access, Generation, RunReader};
use crate::{Error, Result};

/// Reads through the previous manifest have ended by then, unless they wait for a download.
const MEMORY_EVICTION_DELAY: Duration = Duration::from_secs(1);

pub(super) type StoredManifest = (Manifest, Version);

/// Returns the shards that `shard` descends from, nearest first.
pub(super) fn list_parent_shards(shard: ShardId) -> impl Iterator<Item = ShardId> {
    let get_parent = |shard: &ShardId| {
        let count = shard.count / 2;
        (count > 0).then(|| ShardId {
            index: shard.index % count,
            count,
        })
    };
    std::iter::successors(get_parent(&shard), get_parent)
}

impl BranchCore {
    /// Loads the manifest, unless that has been done.
    pub(super) async fn load_manifest_once(self: &Arc<Self>) -> Result<Generation> {
        match self.generation.get() {
            Some(generation) => Ok(*generation),
            None => Box::pin(self.generation.get_or_try_init(|| self.load_manifest()))
                .await
                .copied(),
        }
    }

    async fn load_manifest(self: &Arc<Self>) -> Result<Generation> {
        if self.is_standby {
            return self.load_standby_manifest().await;
        }
        let (initial, is_local) = self.fetch_initial_manifest().await?;
        let (stored, version) = match initial {
            Some((manifest, version)) => (Some(manifest), Some(version)),
            None if is_local => {
                self.spawn_task(self.clone().confirm_absence());
                (None, None)
            }
            // This shard has had a manifest, so the runs of its parent's may be deleted.
            None if self.read_local_copy().is_some() => (None, None),
            None => (self.adopt_parent_shard().await?, None),
        };
        // If the store has lost the manifest, the scrubber needs that copy.
        if stored.is_none() && !is_local && self.read_local_copy().is_none() {
            self.save_local_absence().await;
        }
        let mut stored_version = self.stored_version.lock().await;
        *stored_version = version;
        let previous = stored
            .as_ref()
            .map_or_else(Generation::default, |it| it.generation);
        if let Some(manifest) = stored {
            let has_unfinished_job = !manifest.job_checkpoints.is_empty();
            self.update_state(|state| {
                state.active_floor = manifest.durable.lsn;
                state.ingested = manifest.durable.clone();
                state.manifest = Arc::new(manifest);
            });
            // With the same assignment there is no other owner, so the first change takes over.
            // A takeover also starts jobs.
            if previous.assignment < self.assignment_generation || has_unfinished_job || is_local {
                self.start_takeover();
            }
        }
        if previous.assignment > self.assignment_generation || previous == Generation::SPLIT {
            self.mark_fenced();
        }
        Ok(Generation {
            assignment: self.assignment_generation,
            takeover_count: previous.takeover_count.saturating_add(1),
        })
    }

    fn start_takeover(self: &Arc<Self>) {
        self.spawn_task(self.clone().take_over());
    }

    /// Fences every earlier owner, unless this handle has already done so.
    pub(super) fn take_over(self: Arc<Self>) -> futures::future::BoxFuture<'static, Result<()>> {
        Box::pin(async move {
            let writer_id = self.writer_id;
            self.publish_edit(|manifest| manifest.writer_id != writer_id)
                .await
                .map(drop)
        })
    }

    /// Until this has succeeded, an earlier owner may delete runs that this handle's manifest names.
    pub(super) async fn fence_earlier_assignments(self: &Arc<Self>) -> Result<()> {
        let is_inherited = {
            let manifest = self.get_manifest();
            manifest.version > 0 && manifest.generation.assignment < self.assignment_generation
        };
        if is_inherited {
            self.run_detached(self.clone().take_over()).await?;
        }
        Ok(())
    }

    /// A shard that had no manifest at its split was not fenced, and may have written one since.
    fn start_parent_fence(self: &Arc<Self>) {
        if self.shard.count > 1 {
            let core = self.clone();
            self.spawn_task(async move { core.adopt_parent_shard().await.map(drop) });
        }
    }

    /// Fences the shards that this one was split from, and returns the nearest one's final state.
    pub(super) async fn adopt_parent_shard(&self) -> Result<Option<Manifest>> {
        let shards: Vec<ShardId> = list_parent_shards(self.shard).collect();
        'attempts: loop {
            let mut fetches = Vec::new();
            shards
                .iter()
                .for_each(|&shard| fetches.push(self.fetch_manifest(shard)));
            let mut candidates = try_join_all(fetches).await?.into_iter().enumerate();
            let Some((index, (mut manifest, version))) =
                candidates.find_map(|(index, stored)| Some((index, stored?)))
            else {
                return Ok(None);
            };
            let objects = &self.store.cache.objects;
            let mut writes = Vec::new();
            if manifest.generation != Generation::SPLIT {
                manifest.generation = Generation::SPLIT;
                (manifest.version, manifest.writer_id) = (manifest.version + 1, 0);
                writes.push((shards[index], Some(&version)));
            }
            // A shard in between may be open without a manifest, and could delete the adopted runs.
            writes.extend(shards[..index].iter().rev().map(|&shard| (shard, None)));
            for (shard, expected) in writes {
                let (key, bytes) = (get_manifest_key(self.key, shard), manifest.encode());
                let outcome = objects.compare_and_swap(&key, expected, bytes.into());
                if !matches!(outcome.await?, CasOutcome::Written(_)) {
                    continue 'attempts;
                }
            }
            manifest.generation = Generation::default();
            manifest.job_checkpoints.clear();
            return Ok(Some(manifest));
        }
    }

    pub(super) async fn fetch_manifest(&self, shard: ShardId) -> Result<Option<StoredManifest>> {
        let key = get_manifest_key(self.key, shard);
        let Some(object) = self.store.cache.objects.get_object(&key).await? else {
            return Ok(None);
        };
        match Manifest::decode(&object.bytes) {
            Ok(manifest) => Ok(Some((manifest, object.version))),
            Err(error) => Err(Error::Invalid(format!("object {key}: {error}"))),
        }
    }

    /// Applies `edit` to the latest manifest and writes the result, unless `edit` returns false.
    /// Returns what `edit` returned last. Fails only if the handle is fenced or closed, and the
    /// edit may then have been published all the same. Must run in a task of the branch.
    pub(super) async fn publish_edit(
        self: &Arc<Self>,
        mut edit: impl FnMut(&mut Manifest) -> bool,
    ) -> Result<bool> {
        self.check_writable()?;
        let generation = self.load_manifest_once().await?;
        let mut stored_version = self.stored_version.lock().await;
        loop {
            self.check_open()?;
            let mut manifest = Manifest::clone(&self.get_manifest());
            if !edit(&mut manifest) {
                return Ok(false);
            }
            manifest.remove_obsolete_checkpoints();
            let mut replaced = self.get_manifest().job_checkpoints.clone();
            replaced.retain(|checkpoint| !manifest.job_checkpoints.contains(checkpoint));
            manifest.version += 1;
            (manifest.generation, manifest.writer_id) = (generation, self.writer_id);
            if self.is_temporary {
                self.install_manifest(manifest);
                return Ok(true);
            }
            let stored = self.write_manifest(manifest, stored_version.as_ref()).await;
            // Also before a fence, or the next handle could start from the same outdated copy.
            if let Some((stored, version)) = &stored {
                self.save_local_manifest(stored, version).await;
            }
            // A lower generation means that the previous owner wrote before this handle took over.
            // If that was a flush, ingest must resume at its end with a new handle: versions depend
            // on where each append starts, so those of two owners join only at such a start.
            let durable_lsn = self.get_manifest().durable.lsn;
            let is_usable = |(stored, _): &StoredManifest| {
                stored.writer_id == self.writer_id
                    || stored.generation < generation && stored.durable.lsn == durable_lsn
            };
            let is_earlier = matches!(&stored, Some((stored, _)) if stored.generation < generation);
            let Some((stored, version)) = stored.filter(is_usable) else {
                self.state.lock().has_missed_flush = is_earlier;
                self.mark_fenced();
                return Err(self.get_close_reason());
            };
            let is_written = stored.writer_id == self.writer_id;
            if is_written && stored.version.is_power_of_two() {
                self.start_parent_fence();
            }
            *stored_version = Some(version);
            self.install_manifest(stored);
            if is_written {
                let keys = replaced
                    .iter()
                    .map(|it| it.progress.get_object_key(self.key, 0));
                self.schedule_deletion_after(keys.collect(), Vec::new());
                return Ok(true);
            }
        }
    }

    /// Repeats one write until the stored version differs from `expected`, after which no delayed
    /// attempt can take effect. Returns what is then stored.
    async fn write_manifest(
        &self,
        manifest: Manifest,
        expected: Option<&Version>,
    ) -> Option<StoredManifest> {
        let key = get_manifest_key(self.key, self.shard);
        let bytes = Bytes::from(manifest.encode());
        metrics::histogram!("bunting_page_manifest_bytes").record(bytes.len() as f64);
        loop {
            let outcome = self
                .store
                .cache
                .objects
                .compare_and_swap(&key, expected, bytes.clone());
            let stored = match outcome.await {
                Ok(CasOutcome::Written(version)) => return Some((manifest, version)),
                Ok(CasOutcome::Conflict | CasOutcome::Indeterminate) => {
                    self.fetch_manifest(self.shard).await
                }
                Err(error) => Err(error.into()),
            };
            match stored {
                Ok(stored) if stored.as_ref().map(|(_, version)| version) != expected => {
                    return stored;
                }
                Ok(_) => {}
                Err(error) => tracing::warn!(%error, "cannot write a manifest"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Frees the memory of the current runs that `next` replaces or seals. The cache would keep their
    /// items, which were used often, in preference to those of the new runs.
    pub(super) fn evict_replaced_runs(&self, next: &Manifest) {
        let manifest = self.get_manifest();
        // A sibling on this node may still read a run from before a split.
        let replaced = manifest.current.iter_runs().filter(|run| {
            run.id.shard == self.shard && next.current.iter_runs().all(|kept| kept.id != run.id)
        });
        let readers = Vec::from_iter(replaced.map(|run| self.create_reader(run)));
        if !readers.is_empty() {
            let pool = self.store.cache.pool;
            self.spawn_task(async move {
                tokio::time::sleep(MEMORY_EVICTION_DELAY).await;
                pool.spawn_task(move || readers.iter().for_each(RunReader::evict_cached_items));
            });
        }
    }

    fn install_manifest(self: &Arc<Self>, manifest: Manifest) {
        self.evict_replaced_runs(&manifest);
        self.update_state(|state| {
            if manifest.writer_id == self.writer_id {
                state
                    .staged
                    .retain(|staged| staged.end.lsn > manifest.durable.lsn);
            } else {
                state.has_missed_manifest = true;
            }
            let previous = std::mem::replace(&mut state.manifest, Arc::new(manifest));
            state
                .superseded
                .retain(|manifest| manifest.strong_count() > 0);
            state.superseded.push(Arc::downgrade(&previous));
            self.start_jobs(state);
        });
    }

    /// Fails if another owner has taken over, or if the handle is closed. That owner, or the purge that
    /// closed the handle, deletes runs that this handle's manifest still names, so an object that is
    /// missing is then no sign of damage.
    pub(super) async fn check_ownership(self: &Arc<Self>) -> Result<()> {
        self.load_manifest_once().await?;
        match self.fetch_manifest(self.shard).await {
            Ok(Some((stored, _))) => self.check_stored_owner(&stored).await?,
            Err(error @ Error::Unavailable(_)) => return Err(error),
            _ => {}
        }
        self.check_open()
    }

    /// Until a takeover, the writer of `manifest` may replace it and delete its runs. That includes an
    /// earlier handle of the same assignment, which opening a branch does not fence.
    pub(super) fn is_manifest_inherited(&self, manifest: &Manifest) -> bool {
        manifest.version > 0 && manifest.writer_id != self.writer_id
    }

    pub(super) async fn is_inherited_manifest_replaced(&self, manifest: &Manifest) -> Result<bool> {
        if self.is_standby || !self.is_manifest_inherited(manifest) {
            return Ok(false);
        }
        match self.fetch_manifest(self.shard).await {
            Ok(Some((stored, _))) => Ok(stored.version > manifest.version),
            Ok(None) | Err(Error::Invalid(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    pub(super) async fn check_stored_owner(self: &Arc<Self>, stored: &Manifest) -> Result<()> {
        let generation = self.load_manifest_once().await?;
        if stored.writer_id != self.writer_id && stored.generation >= generation {
            self.mark_fenced();
            return Err(self.get_close_reason());
        }
        Ok(())
    }

    pub(super) fn mark_fenced(&self) {
        tracing::info!(branch = %self.key, shard = %self.shard, "fenced by another owner");
        self.state.lock().is_fenced = true;
        self.cancellation.cancel();
    }

    pub(super) async fn load_segment(
        &self,
        reference: &SegmentReference,
        access: Access,
    ) -> Result<Arc<Segment>> {
        let (cache, cache_key) = (&self.store.cache, (self.key.tenant, reference.id.nonce, 0));
        if let Some(segment) = cache
            .memory
            .get_item(cache_key)
            .filter(|_| access != Access::Uncached)
        {
            return Ok(segment);
        }
        access.check_download_allowed()?;
        let key = get_segment_key(self.key, reference.id);
        let invalid =
            |reason: &dyn std::fmt::Display| Error::Invalid(format!("object {key}: {reason}"));
        let object = cache
            .objects
            .get_object(&key)
            .await?
            .ok_or_else(|| invalid(&"it does not exist"))?;
        let segment: Arc<Segment> = SEGMENT_FORMAT
            .decode(&object.bytes)
            .map_err(|error| invalid(&error))?;
        if segment.id != reference.id {
            return Err(invalid(&format_args!("it holds segment {}", segment.id)));
        }
        if access == Access::Foreground {
            cache.memory.insert_item(cache_key, segment.clone());
        }
        Ok(segment)
    }

    /// Like `load_segment`, for a read with `manifest`. Another writer may have replaced that manifest, and
    /// deleted the segment. The error then makes the caller repeat the read.
    pub(super) async fn load_segment_for_read(
        self: &Arc<Self>,
        manifest: &Manifest,
        reference: &SegmentReference,
        access: Access,
    ) -> Result<Arc<Segment>> {
        let error = match self.load_segment(reference, access).await {
            Err(error @ Error::Invalid(_)) => error,
            result => return result,
        };
        if !self.is_standby {
            self.check_ownership().await?;
        }
        let stored = self.fetch_manifest(self.shard).await?;
        let is_replaced = stored.is_some_and(|(stored, _)| {
            stored.version > manifest.version
                && stored.segments.iter().all(|it| it.id != reference.id)
        });
        if !is_replaced {
            return Err(error);
        }
        if !self.is_standby {
            self.spawn_task(self.clone().take_over());
        }
        let message = format!("{error}, and a later manifest has replaced it");
        Err(Error::Unavailable(message))
    }

    /// Stores `epochs` and reads them back, because the segment will be their only description.
    pub(super) async fn write_segment(&self, epochs: Vec<Epoch>) -> Result<SegmentReference> {
        let segment = Segment {
            id: self.generate_run_id(),
            epochs,
        };
        let (key, reference) = (
            get_segment_key(self.key, segment.id),
            segment.get_reference(),
        );
        let bytes = SEGMENT_FORMAT.encode(&segment).into();
        self.store.cache.objects.put_immutable(&key, bytes).await?;
        self.load_segment(&reference, Access::Foreground).await?;
        Ok(reference)
    }
}
