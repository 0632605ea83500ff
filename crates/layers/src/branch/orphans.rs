//! Finds the objects that crashed or fenced owners left behind.
//!
//! An object whose generation is below the manifest's can never enter the manifest again, so it is
//! garbage unless the manifest names it, as a run or in a checkpoint.
//! The objects of a shard that was split are garbage when
//! every shard that descends from it has a manifest and none names them.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use tokio::time::Instant;
use types::ShardId;

use super::BranchCore;
use super::publish::list_parent_shards;
use crate::Result;
use crate::manifest::Manifest;
use crate::run::RunId;

/// A sweep lists all objects of the branch, so it runs once per handle and then once per this many
/// grace periods.
const GRACE_PERIODS_PER_SWEEP: u32 = 30;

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
        self.remove_shared(&mut candidates).await?;
        self.schedule_deletion(candidates.into_iter().map(|(_, key)| key).collect());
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

    /// Removes the objects of parent shards that a sibling names or may yet adopt. A sibling only
    /// ever loses references to them, so its manifest may be stale.
    async fn remove_shared(&self, candidates: &mut Vec<(RunId, String)>) -> Result<()> {
        for index in (0..self.shard.count).filter(|&index| index != self.shard.index) {
            let sibling = ShardId {
                index,
                ..self.shard
            };
            let is_shared = |id: &RunId| list_parent_shards(sibling).any(|shard| shard == id.shard);
            if candidates.iter().any(|(id, _)| is_shared(id)) {
                match self.fetch_manifest(sibling).await? {
                    Some((manifest, _)) => self.remove_live(candidates, &manifest).await?,
                    None => candidates.retain(|(id, _)| !is_shared(id)),
                }
            }
        }
        Ok(())
    }
}
