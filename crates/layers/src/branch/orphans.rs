//! Finds the objects that crashed or fenced owners left behind.
//!
//! An object whose generation is below the manifest's can never enter the manifest again, so it is
//! garbage unless the manifest names it, as a run or in a checkpoint.
//! The objects of a shard that was split are garbage once every shard that descends from it has
//! released them: its manifest does not name them, and no read uses a manifest that did.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use tokio::time::Instant;
use types::{ShardId, envelope::Format};

use super::BranchCore;
use super::cleanup::wait_for_readers;
use super::publish::list_parent_shards;
use crate::Result;
use crate::manifest::Manifest;
use crate::run::RunId;

/// A sweep lists all objects of the branch, so it runs once per handle and then once per this many
/// grace periods.
const GRACE_PERIODS_PER_SWEEP: u32 = 30;

/// A list of run and segment IDs. A release is final, so any version of the list is safe to act on.
const RELEASE_FORMAT: Format = Format {
    name: "list of released layers",
    magic: *b"BLRL",
    version: 1,
};

impl BranchCore {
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
        let objects = &self.store.cache.objects;
        let prefixes = [
            format!("layers/{}", self.key),
            format!("manifests/{}", self.key),
        ];
        let (layers, segments) = futures::try_join!(
            objects.list_objects(&prefixes[0]),
            objects.list_objects(&prefixes[1])
        )?;
        let parent_shards: Vec<ShardId> = list_parent_shards(self.shard).collect();
        let mut candidates = Vec::new();
        for object in layers.into_iter().chain(segments) {
            if let Some(id) = RunId::parse_object_key(&object.key)
                && (parent_shards.contains(&id.shard)
                    || id.shard == self.shard && id.generation < generation)
            {
                candidates.push((id, object.key));
            }
        }
        self.remove_live(&mut candidates, &self.get_manifest())
            .await?;
        if !candidates.is_empty() && self.get_manifest().writer_id != self.writer_id {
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
