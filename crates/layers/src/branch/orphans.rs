//! Finds the objects that crashed or fenced owners left behind.
//!
//! An object whose generation is below the manifest's can never enter the manifest again, so it is
//! garbage unless the manifest names it, as a run or in a checkpoint.
//! The objects of a shard that was split are garbage once every shard that descends from it has
//! released them: its manifest does not name them, and no read uses a manifest that did.
//!
//! A busy week leaves a million objects. A sweep therefore skips the keys of other shards, of its own
//! generation, and of the generations that a long sweep has examined within the retention window.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use types::{Lsn, ShardId, envelope::Format};

use super::BranchCore;
use super::cleanup::wait_for_readers;
use super::publish::list_parent_shards;
use crate::Result;
use crate::manifest::Manifest;
use crate::run::{Generation, RunId};

/// A sweep runs once per handle and then once per this many
/// grace periods.
const GRACE_PERIODS_PER_SWEEP: u32 = 30;

/// A list of run and segment IDs. A release is final, so any version of the list is safe to act on.
const RELEASE_FORMAT: Format = Format {
    name: "list of released layers",
    magic: *b"BLRL",
    version: 1,
};

const KEYS_PER_PAGE: usize = 1000;

const SWEEP_FORMAT: Format = Format {
    name: "record of a sweep for orphans",
    magic: *b"BLSW",
    version: 1,
};

/// A sweep that has examined over a page of keys. It only saves work, so any version will do.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct LongSweep {
    /// It has examined every lower generation.
    generation: Generation,
    /// Once the horizon passes it, they are examined again, for late uploads and lost deletions.
    durable_lsn: Lsn,
}

/// The objects that a sweep examines.
struct Scope {
    shard: ShardId,
    generations: std::ops::Range<Generation>,
}

impl Scope {
    fn contains_id(&self, id: RunId) -> bool {
        list_parent_shards(self.shard).any(|shard| shard == id.shard)
            || id.shard == self.shard && self.generations.contains(&id.generation)
    }

    /// Returns the key after which the listing continues, when a page has ended with `key`.
    fn skip_keys(&self, key: &str) -> String {
        let outside = RunId::parse_object_key(key).filter(|id| !self.contains_id(*id));
        match outside.zip(key.rsplit_once('/')) {
            Some((id, (directory, _))) if id.shard != self.shard => {
                format!("{directory}/{}-~", id.shard)
            }
            Some((id, (directory, _))) => {
                let Generation {
                    assignment,
                    takeover_count,
                } = id.generation;
                format!("{directory}/{}-{assignment}-{takeover_count}-~", id.shard)
            }
            None => key.to_owned(),
        }
    }
}

/// What a sweep has found so far.
#[derive(Default)]
struct Listing {
    /// Those in the scope that the manifest did not name.
    candidates: Vec<(RunId, String)>,
    /// The runs and segments that it named. Only those of the scope's generations are complete.
    live_ids: Option<HashSet<RunId>>,
    examined_count: usize,
}

impl BranchCore {
    fn get_sweep_key(&self) -> String {
        format!("manifests/{}/{}-swept", self.key, self.shard)
    }

    async fn read_long_sweep(&self, manifest: &Manifest) -> Result<LongSweep> {
        let object = self
            .store
            .cache
            .objects
            .get_object(&self.get_sweep_key())
            .await?;
        let sweep = object.and_then(|it| SWEEP_FORMAT.decode::<LongSweep>(&it.bytes).ok());
        Ok(sweep
            .filter(|it| it.durable_lsn > manifest.horizon)
            .unwrap_or_default())
    }

    async fn list_candidates(&self, scope: &Scope, manifest: &Manifest) -> Result<Listing> {
        let (objects, mut listing) = (&self.store.cache.objects, Listing::default());
        for prefix in ["layers", "manifests"].map(|kind| format!("{kind}/{}", self.key)) {
            let mut last_key = None;
            loop {
                let page = objects
                    .list_page(&prefix, last_key.as_deref(), KEYS_PER_PAGE)
                    .await?;
                last_key = page
                    .get(KEYS_PER_PAGE - 1)
                    .map(|it| scope.skip_keys(&it.key));
                for object in page {
                    let id = RunId::parse_object_key(&object.key);
                    let Some(id) = id.filter(|id| scope.contains_id(*id)) else {
                        continue;
                    };
                    let live_ids = match &listing.live_ids {
                        Some(ids) => ids,
                        None => listing
                            .live_ids
                            .insert(self.list_scope_ids(scope, manifest).await?),
                    };
                    listing.examined_count += 1;
                    if !live_ids.contains(&id) {
                        listing.candidates.push((id, object.key));
                    }
                }
                if last_key.is_none() {
                    break;
                }
            }
        }
        Ok(listing)
    }

    /// A segment names no run of a later generation than its own. The result only selects candidates.
    async fn list_scope_ids(&self, scope: &Scope, manifest: &Manifest) -> Result<HashSet<RunId>> {
        let mut manifest = manifest.clone();
        manifest
            .segments
            .retain(|it| self.shard.count > 1 || it.id.generation >= scope.generations.start);
        self.list_live_ids(&manifest).await
    }

    pub(super) async fn sweep_orphans(self: &Arc<Self>) -> Result<()> {
        let interval: Duration = self.store.options.layer_deletion_grace * GRACE_PERIODS_PER_SWEEP;
        if self
            .state
            .lock()
            .last_orphan_sweep
            .is_some_and(|last| last.elapsed() < interval)
        {
            return Ok(());
        }
        let generation = self.load_manifest_once().await?;
        let manifest = self.get_manifest();
        let previous = self.read_long_sweep(&manifest).await?;
        let scope = Scope {
            shard: self.shard,
            generations: previous.generation..generation,
        };
        let Listing {
            mut candidates,
            examined_count,
            ..
        } = self.list_candidates(&scope, &manifest).await?;
        let is_long = examined_count >= KEYS_PER_PAGE;
        if is_long && manifest.writer_id == self.writer_id {
            let is_first = previous.generation == Generation::default();
            let durable_lsn = if is_first {
                manifest.durable.lsn
            } else {
                previous.durable_lsn
            };
            let bytes = SWEEP_FORMAT
                .encode(&LongSweep {
                    generation,
                    durable_lsn,
                })
                .into();
            self.store
                .cache
                .objects
                .put_object(&self.get_sweep_key(), bytes)
                .await?;
        }
        drop(manifest);
        // Only a manifest that this handle has written shows that a candidate is garbage. A takeover
        // during `remove_live` may install a later one of the previous owner, which names more runs.
        let manifest = self.get_manifest();
        let is_inherited = manifest.writer_id != self.writer_id;
        self.remove_live(&mut candidates, &manifest).await?;
        drop(manifest);
        if !candidates.is_empty() && is_inherited {
            self.clone().take_over().await?;
            self.remove_live(&mut candidates, &self.get_manifest())
                .await?;
        }
        let (own, shared): (Vec<_>, Vec<_>) = candidates
            .into_iter()
            .partition(|(id, _)| id.shard == self.shard);
        self.schedule_deletion(own.into_iter().map(|(_, key)| key).collect());
        if !shared.is_empty() {
            let (core, superseded) = (self.clone(), self.state.lock().superseded.clone());
            self.spawn_task(async move {
                wait_for_readers(&superseded).await;
                if let Err(error) = core.release_shared(shared).await {
                    tracing::warn!(branch = %core.key, %error, "cannot release the layers of a split shard");
                    core.state.lock().last_orphan_sweep = None;
                }
            });
        }
        self.state.lock().last_orphan_sweep = Some(Instant::now());
        Ok(())
    }

    pub(super) async fn list_live_ids(&self, manifest: &Manifest) -> Result<HashSet<RunId>> {
        let mut live: HashSet<RunId> = self.list_segment_runs(&manifest.segments).await?;
        live.extend(manifest.iter_runs().map(|run| run.id));
        live.extend(
            manifest
                .job_checkpoints
                .iter()
                .flat_map(|it| [it.output, it.progress]),
        );
        Ok(live)
    }

    async fn remove_live(
        &self,
        candidates: &mut Vec<(RunId, String)>,
        manifest: &Manifest,
    ) -> Result<()> {
        if !candidates.is_empty() {
            let live = self.list_live_ids(manifest).await?;
            candidates.retain(|(id, _)| !live.contains(id));
        }
        Ok(())
    }

    fn get_release_key(&self, shard: ShardId) -> String {
        format!("manifests/{}/{shard}-released", self.key)
    }

    /// Releases `objects`, and deletes those that every sibling has released too. Each shard writes
    /// its list before it reads the others, so the last one to write sees all of them.
    async fn release_shared(&self, mut objects: Vec<(RunId, String)>) -> Result<()> {
        let store = &self.store.cache.objects;
        let ids = BTreeSet::from_iter(objects.iter().map(|(id, _)| *id));
        let bytes = RELEASE_FORMAT.encode(&ids).into();
        store
            .put_object(&self.get_release_key(self.shard), bytes)
            .await?;
        for index in (0..self.shard.count).filter(|&index| index != self.shard.index) {
            let sibling = ShardId {
                index,
                ..self.shard
            };
            let is_shared = |id: &RunId| list_parent_shards(sibling).any(|shard| shard == id.shard);
            if objects.iter().any(|(id, _)| is_shared(id)) {
                let list = store.get_object(&self.get_release_key(sibling)).await?;
                let released: BTreeSet<RunId> = list
                    .and_then(|it| RELEASE_FORMAT.decode(&it.bytes).ok())
                    .unwrap_or_default();
                objects.retain(|(id, _)| !is_shared(id) || released.contains(id));
            }
        }
        self.schedule_deletion_after(
            objects.into_iter().map(|(_, key)| key).collect(),
            Vec::new(),
        );
        Ok(())
    }
}
