//! Takes a shard's manifest back to an earlier LSN, so that its next owner ingests the log again.
//!
//! The dropped runs become orphans. No cache needs to be emptied, because the new runs have new IDs.

use std::sync::Arc;
use std::time::SystemTime;

use foldhash::HashSet;
use object_client::CasOutcome;
use types::Lsn;

use super::{Branch, BranchCore, BranchOptions};
use crate::manifest::{Epoch, Manifest, get_manifest_key};
use crate::run::{Generation, Run, RunId};
use crate::store::StoreCore;
use crate::{Checkpoint, Error, Result};

const KEYS_PER_PAGE: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RewindOutcome {
    /// Where ingest resumes.
    pub lsn: Lsn,
    /// The suspect runs that remain, because the log that could replace them has expired.
    pub kept_suspect_count: u64,
}

/// Returns the index of the epoch in which ingest must resume so that no suspect run above `horizon`
/// remains, and the checkpoint there. Returns `None` if there is no such run.
fn find_restart(
    epochs: &[Epoch],
    horizon: &Checkpoint,
    is_suspect: impl Fn(&Run) -> bool,
) -> Option<(usize, Checkpoint)> {
    let first_index = epochs.partition_point(|epoch| epoch.end_lsn <= horizon.lsn);
    let mut restart = (first_index, horizon.clone());
    for (index, epoch) in epochs.iter().enumerate().skip(first_index) {
        // An epoch needs its summaries, whereas the previous one reaches the same LSN without them.
        let is_replaceable = |run: &Run| run.lsns.ceiling > horizon.lsn && is_suspect(run);
        if epoch.summaries.iter().any(|run| is_replaceable(run)) {
            return Some(restart);
        }
        for run in &epoch.history {
            let start = run.rebuild_checkpoint.as_ref();
            if let Some(start) = start.filter(|it| it.lsn >= epoch.start_lsn.max(horizon.lsn)) {
                restart = (index, start.clone());
            }
            if is_replaceable(run) {
                return Some(restart);
            }
        }
    }
    None
}

impl Manifest {
    /// `epochs` are all of this manifest's, and the one at `index` contains `restart`.
    fn truncate_epochs(&mut self, mut epochs: Vec<Epoch>, index: usize, restart: Checkpoint) {
        epochs.truncate(index + 1);
        self.current = epochs.remove(index);
        self.current.end_lsn = Lsn::MAX;
        self.current
            .history
            .retain(|run| run.lsns.floor < restart.lsn);
        for run in self
            .current
            .history
            .iter_mut()
            .filter(|run| run.lsns.ceiling > restart.lsn)
        {
            let run = Arc::make_mut(run);
            (run.lsns.ceiling, run.needs_rewrite) = (restart.lsn, true);
        }
        self.segments
            .retain(|segment| segment.end_lsn <= self.current.start_lsn);
        let packed_lsn = self
            .segments
            .last()
            .map_or(Lsn::ZERO, |segment| segment.end_lsn);
        epochs.retain(|epoch| epoch.start_lsn >= packed_lsn);
        (self.sealed, self.durable) = (epochs, restart);
    }
}

/// See [`crate::Store::rewind_branch`].
pub(crate) async fn rewind_branch(
    store: Arc<StoreCore>,
    options: BranchOptions,
    horizon: Checkpoint,
    since: Option<SystemTime>,
) -> Result<RewindOutcome> {
    // This handle never installs a manifest, so it starts no job.
    let branch = Branch::create(store, options, None);
    loop {
        if let Some(outcome) = branch.core.try_rewind(&horizon, since).await? {
            return Ok(outcome);
        }
    }
}

impl BranchCore {
    /// Returns `None` if the manifest has changed meanwhile.
    async fn try_rewind(
        &self,
        horizon: &Checkpoint,
        since: Option<SystemTime>,
    ) -> Result<Option<RewindOutcome>> {
        let (objects, key) = (
            &self.store.cache.objects,
            get_manifest_key(self.key, self.shard),
        );
        let has_whole_log = horizon.lsn == self.start_lsn;
        let empty = || {
            Manifest::new(Checkpoint {
                lsn: self.start_lsn,
                state: None,
            })
        };
        let object = objects.get_object(&key).await?;
        let mut manifest = match object
            .as_ref()
            .map(|object| Manifest::decode(&object.bytes))
        {
            Some(Ok(manifest)) => manifest,
            Some(Err(_)) if has_whole_log => empty(),
            Some(Err(error)) => return Err(Error::Invalid(format!("object {key}: {error}"))),
            None => self.adopt_parent_shard().await?.unwrap_or_else(empty),
        };
        // The end of a hold raises the assignment, so this also refuses a request that arrives after it.
        if manifest.generation.assignment > self.assignment_generation {
            return Err(Error::Fenced { branch: self.key });
        }
        if !(manifest.horizon..=manifest.durable.lsn).contains(&horizon.lsn) {
            return Err(Error::Invalid(format!(
                "object {key} holds the LSNs from {} to {}, and not the horizon {}",
                manifest.horizon, manifest.durable.lsn, horizon.lsn
            )));
        }
        let mut kept_suspect_count = 0;
        if has_whole_log && since.is_none() {
            manifest = Manifest {
                version: manifest.version,
                generation: manifest.generation,
                ..empty()
            };
        } else {
            let epochs = self.load_epochs(&manifest).await?;
            let earlier_ids = self.list_runs_stored_before(since).await?;
            let is_suspect = |run: &Run| !earlier_ids.contains(&run.id);
            let (index, restart) = find_restart(&epochs, horizon, is_suspect)
                .unwrap_or_else(|| (epochs.len() - 1, manifest.durable.clone()));
            manifest.truncate_epochs(epochs.clone(), index, restart);
            let kept = epochs[..index]
                .iter()
                .chain([&manifest.current])
                .flat_map(Epoch::iter_runs);
            let suspect_ids = kept.filter(|run| is_suspect(run)).map(|run| run.id);
            kept_suspect_count = HashSet::from_iter(suspect_ids).len() as u64;
        }
        manifest.inherited = None;
        manifest.job_checkpoints.clear();
        manifest.generation = Generation {
            assignment: self.assignment_generation,
            takeover_count: manifest.generation.takeover_count.saturating_add(1),
        };
        (manifest.version, manifest.writer_id) = (manifest.version + 1, self.writer_id);
        let expected = object.as_ref().map(|object| &object.version);
        let write = objects.compare_and_swap(&key, expected, manifest.encode().into());
        let CasOutcome::Written(version) = write.await? else {
            return Ok(None);
        };
        self.save_local_manifest(&manifest, &version).await;
        Ok(Some(RewindOutcome {
            lsn: manifest.durable.lsn,
            kept_suspect_count,
        }))
    }

    /// Returns the runs whose objects were all stored before `time`, and none without it.
    async fn list_runs_stored_before(&self, time: Option<SystemTime>) -> Result<HashSet<RunId>> {
        let (mut earlier_ids, mut later_ids) = (HashSet::default(), HashSet::default());
        let (objects, prefix) = (&self.store.cache.objects, format!("layers/{}", self.key));
        let mut last_key = None;
        while let Some(time) = time {
            let page = objects
                .list_page(&prefix, last_key.as_deref(), KEYS_PER_PAGE)
                .await?;
            for object in &page {
                let ids = if object.modified_at < time {
                    &mut earlier_ids
                } else {
                    &mut later_ids
                };
                ids.extend(RunId::parse_object_key(&object.key));
            }
            last_key = page.get(KEYS_PER_PAGE - 1).map(|object| object.key.clone());
            if last_key.is_none() {
                break;
            }
        }
        Ok(&earlier_ids - &later_ids)
    }
}
