//! A handle that ingests the log itself, and follows the manifest that the shard's owner writes.
//!
//! Its view is the owner's runs up to their durable LSN, joined to its own versions above that.
//!
//! Invariants:
//! - It writes nothing to the object store, and never becomes an owner, so no join is ever stored.
//! - The join is exact only for keys whose versions do not depend on where each append starts.
//!   `read_append_image` is exact for one other kind of key.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use types::{Key, Lsn};

use super::publish::list_parent_shards;
use super::{Branch, BranchCore};
use crate::coverage::{CurrentRun, WarmingOutcome};
use crate::manifest::Manifest;
use crate::run::{Access, Generation, Run};
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum JoinOutcome {
    Unchanged,
    Joined,
    /// The owner has published more than this handle had ingested. Ingest must resume at the
    /// new checkpoint.
    Overtaken,
}

impl Branch {
    /// Installs the owner's latest manifest on a standby. Call it more often than the owner's
    /// `layer_deletion_grace`, after which a read of a replaced run can fail.
    pub async fn follow_manifest(&self) -> Result<JoinOutcome> {
        let core = &self.core;
        assert!(core.is_standby, "only a standby follows the manifest");
        core.load_manifest_once().await?;
        let Some(manifest) = core.fetch_newer_manifest().await? else {
            return Ok(JoinOutcome::Unchanged);
        };
        core.download_added_runs(&manifest).await?;
        core.schedule_eviction(&manifest);
        Ok(core.join_manifest(manifest))
    }

    /// Reads a key of which each append stores an image that describes that append. A join inside
    /// an append would hide that image, although the owner's ends at the join.
    pub async fn read_append_image(&self, key: Key, lsn: Lsn) -> Result<Option<Bytes>> {
        let mut view = self.core.create_view();
        self.core
            .extend_view(&mut view, lsn, true, Access::Foreground)
            .await?;
        // One memtable or staged run holds a whole append, and stays until all of it is published.
        if let Some(source) = view.sources.first_mut()
            && source.get_reader().is_none_or(|run| run.staged.is_some())
        {
            source.lsns.floor = Lsn::ZERO;
        }
        view.read_values(&[key], Access::Foreground)
            .await?
            .remove(0)
    }

    /// Returns how much of this branch's own current runs is not in the disk cache.
    pub fn count_missing_bytes(&self) -> u64 {
        self.core.count_missing_bytes()
    }
}

impl BranchCore {
    pub(super) fn check_writable(&self) -> Result<()> {
        if self.is_standby {
            return Err(Error::Invalid(format!(
                "a standby of branch {} cannot write",
                self.key
            )));
        }
        Ok(())
    }

    /// Returns the generation for the IDs of staged runs, which stay on this node.
    pub(super) async fn load_standby_manifest(&self) -> Result<Generation> {
        if let Some(manifest) = self.fetch_newer_manifest().await? {
            self.join_manifest(manifest);
        }
        Ok(Generation::default())
    }

    /// Until the owner of a new shard has published, its state is that of the shard that was split.
    async fn fetch_newer_manifest(&self) -> Result<Option<Manifest>> {
        let get_order = |manifest: &Manifest| (manifest.durable.lsn, manifest.version);
        // A handle that found no manifest at all, as that of a new copy, ingests the whole log itself.
        let follows_parents = !self.generation.initialized() || self.get_manifest().version > 0;
        let parents = list_parent_shards(self.shard).filter(move |_| follows_parents);
        for shard in Vec::from_iter(std::iter::once(self.shard).chain(parents)) {
            let Some((stored, _)) = self.fetch_manifest(shard).await? else {
                continue;
            };
            if shard == self.shard && stored.generation == Generation::SPLIT {
                self.mark_fenced();
            }
            self.check_open()?;
            return Ok((get_order(&stored) > get_order(&self.get_manifest())).then_some(stored));
        }
        Ok(None)
    }

    fn describe_run(&self, run: &Arc<Run>) -> CurrentRun {
        CurrentRun {
            reader: self.create_reader(run),
            shard: self.shard,
            materializer: self.materializer.clone(),
        }
    }

    fn count_missing_bytes(&self) -> u64 {
        self.get_manifest()
            .current
            .iter_runs()
            .map(|run| self.describe_run(run).count_missing_bytes())
            .sum()
    }

    /// Keeps a warm standby warm: its own versions serve reads until the runs that replace them are
    /// on its disk, so an outage of the object store can begin at any moment.
    async fn download_added_runs(&self, next: &Manifest) -> Result<()> {
        if self.count_missing_bytes() == 0 {
            let mut downloads = Vec::new();
            for run in next.current.iter_runs().chain(&next.inherited) {
                downloads.push(self.download_run(self.describe_run(run), next.durable.lsn));
            }
            try_join_all(downloads).await?;
        }
        Ok(())
    }

    /// Stops early if the disk cache does not keep `run`, or if the join cannot wait.
    async fn download_run(&self, run: CurrentRun, durable_lsn: Lsn) -> Result<()> {
        let mut previous_bytes = u64::MAX;
        loop {
            let missing_bytes = run.count_missing_bytes();
            if !(1..previous_bytes).contains(&missing_bytes) || self.is_join_urgent(durable_lsn) {
                return Ok(());
            }
            previous_bytes = missing_bytes;
            self.store.cache.protect_output(self.key, &run.reader.run);
            if run.clone().run_warming_step().await == WarmingOutcome::Failed {
                return Err(Error::Unavailable(format!(
                    "cannot download run {}",
                    run.reader.run.id
                )));
            }
        }
    }

    /// Returns whether ingest is behind `durable_lsn`, or the staged runs approach their limits.
    fn is_join_urgent(&self, durable_lsn: Lsn) -> bool {
        let (state, store) = (self.state.lock(), &self.store);
        state.ingested.lsn < durable_lsn
            || state.staged.len() >= self.get_geometry().history_runs_max
            || store.spill.get_byte_count() > store.spill.get_limit_bytes() / 2
    }

    /// Frees the disk space of the current runs that `next` drops, once reads have left them.
    fn schedule_eviction(&self, next: &Manifest) {
        self.evict_replaced_runs(next);
        let mut runs = Vec::from_iter(self.get_manifest().current.iter_runs().cloned());
        // A sibling on this node may still read a run from before a split.
        runs.retain(|run| {
            run.id.shard == self.shard && next.iter_runs().all(|kept| kept.id != run.id)
        });
        let store = self.store.clone();
        self.spawn_task(async move {
            tokio::time::sleep(store.options.layer_deletion_grace).await;
            runs.iter().for_each(|run| store.cache.remove_run(run));
        });
    }

    /// Views hide the versions of memtables and staged runs up to the new durable LSN.
    fn join_manifest(&self, manifest: Manifest) -> JoinOutcome {
        let _append_guard = self.append_lock.lock();
        let (durable, durable_lsn) = (manifest.durable.clone(), manifest.durable.lsn);
        let (outcome, _published_memtable) = self.update_state(|state| {
            state.manifest = Arc::new(manifest);
            if durable.lsn <= state.ingested.lsn {
                return (JoinOutcome::Joined, None);
            }
            state.active_floor = durable.lsn;
            state.ingested = durable;
            (JoinOutcome::Overtaken, state.active.take())
        });
        if let Some(table) = self.values.get()
            && outcome == JoinOutcome::Overtaken
        {
            table.skip_versions(durable_lsn);
        }
        outcome
    }

    /// Replaces the upload of the staged run that ends at `lsn`.
    pub(super) async fn discard_when_published(&self, lsn: Lsn) -> Result<()> {
        self.wait_until(|state| state.manifest.durable.lsn >= lsn)
            .await?;
        self.update_state(|state| state.staged.retain(|staged| staged.end.lsn > lsn));
        Ok(())
    }
}
