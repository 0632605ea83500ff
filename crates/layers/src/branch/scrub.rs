//! Verifies a shard's objects in bounded steps, which any later owner can continue.
//!
//! A pass visits the epochs in order, and each one's runs by ID. A run that enters the manifest behind
//! the cursor is skipped, because it was written during the pass.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use object_client::CasOutcome;
use serde::{Deserialize, Serialize};
use types::Lsn;

use super::{Branch, BranchCore, BranchOptions, VerifyReport};
use crate::compaction::{VerifiedPrefix, verify_part};
use crate::manifest::{
    Epoch, Manifest, SEGMENT_FORMAT, Segment, SegmentReference, get_manifest_key, get_segment_key,
};
use crate::run::{Access, Run, RunId};
use crate::store::StoreCore;
use crate::{Error, Result};

const RUNS_PER_STEP_MAX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubCursor {
    /// The durable LSN at the start of the pass, which bounds it.
    end_lsn: Lsn,
    epoch_start_lsn: Lsn,
    /// The last run of that epoch that is verified: completely, or up to `prefix`.
    run: Option<RunId>,
    prefix: Option<VerifiedPrefix>,
}

impl Branch {
    /// Reads about `byte_count` bytes after `cursor`. Returns the next cursor, unless the pass is complete.
    /// Its first step checks the manifest's root, whose runs must reach `horizon`.
    pub async fn scrub_runs(
        &self,
        cursor: Option<ScrubCursor>,
        horizon: Lsn,
        byte_count: u64,
    ) -> Result<(VerifyReport, Option<ScrubCursor>)> {
        let (core, mut report) = (&self.core, VerifyReport::default());
        if let Err(error) = core.load_manifest_once().await {
            return report.record_problem(error).map(|()| (report, None));
        }
        // Until then, an earlier handle may delete the runs that this one reads.
        core.fence_earlier_assignments().await?;
        if cursor.is_none() {
            report = self.verify_root(horizon).await?;
        }
        // Keeps this handle from deleting the objects.
        let manifest = core.get_manifest();
        let mut cursor = cursor.unwrap_or(ScrubCursor {
            end_lsn: manifest.durable.lsn,
            epoch_start_lsn: Lsn::ZERO,
            run: None,
            prefix: None,
        });
        let (runs, next_cursor) = core
            .select_runs(&manifest, &mut cursor, &mut report)
            .await?;
        let mut remaining_bytes = byte_count.max(1);
        let mut checks = Vec::new();
        for run in runs.iter().take(RUNS_PER_STEP_MAX) {
            // Only the first run of a step may be left incomplete.
            if !checks.is_empty() && run.layout.byte_count > remaining_bytes {
                break;
            }
            let prefix = cursor.prefix.filter(|_| cursor.run == Some(run.id));
            let is_whole = run.layout.byte_count <= remaining_bytes;
            let limit_bytes = if is_whole { u64::MAX } else { remaining_bytes };
            checks.push(verify_part(
                &core.store,
                core.create_reader(run),
                prefix,
                limit_bytes,
            ));
            remaining_bytes = remaining_bytes.saturating_sub(run.layout.byte_count);
        }
        let checked_count = checks.len();
        for (run, result) in runs.iter().zip(join_all(checks).await) {
            (cursor.run, cursor.prefix) = (Some(run.id), None);
            match result {
                Ok((byte_count, prefix)) => {
                    report.byte_count += byte_count;
                    report.object_count += prefix.map_or(run.layout.get_object_count(), |_| 0);
                    cursor.prefix = prefix;
                }
                Err(error) => report.record_problem(error)?,
            }
        }
        if !report.problems.is_empty() {
            core.check_ownership().await?;
        }
        let is_epoch_complete = checked_count == runs.len() && cursor.prefix.is_none();
        Ok((
            report,
            if is_epoch_complete {
                next_cursor
            } else {
                Some(cursor)
            },
        ))
    }
}

impl ScrubCursor {
    fn move_to(self, epoch_start_lsn: Lsn) -> Self {
        Self {
            epoch_start_lsn,
            run: None,
            prefix: None,
            ..self
        }
    }
}

impl BranchCore {
    /// Moves `cursor` to the first epoch that still exists, and returns the runs that remain to be
    /// verified there, and the cursor that follows them.
    async fn select_runs(
        &self,
        manifest: &Manifest,
        cursor: &mut ScrubCursor,
        report: &mut VerifyReport,
    ) -> Result<(Vec<Arc<Run>>, Option<ScrubCursor>)> {
        let mut segments = manifest.segments.iter();
        let epochs = match segments.find(|it| it.end_lsn > cursor.epoch_start_lsn) {
            Some(reference) => match self.scrub_segment(reference).await {
                Ok(epochs) => epochs,
                Err(error) => {
                    report.record_problem(error)?;
                    return Ok((Vec::new(), Some(cursor.move_to(reference.end_lsn))));
                }
            },
            None => Vec::from_iter(manifest.sealed.iter().chain([&manifest.current]).cloned()),
        };
        let index = epochs.partition_point(|epoch| epoch.end_lsn <= cursor.epoch_start_lsn);
        let epoch = &epochs[index];
        if epoch.start_lsn != cursor.epoch_start_lsn {
            *cursor = cursor.move_to(epoch.start_lsn);
        }
        let is_last = epoch.end_lsn > cursor.end_lsn;
        let inherited = manifest.inherited.iter().filter(|_| is_last);
        let previous_runs = Vec::from_iter(
            epochs[..index]
                .last()
                .into_iter()
                .flat_map(Epoch::iter_runs),
        );
        let mut runs = Vec::from_iter(epoch.iter_runs().chain(inherited).cloned());
        runs.retain(|run| {
            (Some(run.id) > cursor.run || Some(run.id) == cursor.run && cursor.prefix.is_some())
                && previous_runs.iter().all(|previous| previous.id != run.id)
                && run.lsns.floor < cursor.end_lsn
        });
        runs.sort_by_key(|run| run.id);
        Ok((runs, (!is_last).then(|| cursor.move_to(epoch.end_lsn))))
    }

    /// Replaces a damaged segment with a copy from memory or from the backup, if there is one.
    async fn scrub_segment(&self, reference: &SegmentReference) -> Result<Vec<Epoch>> {
        let segment = match self.load_segment(reference, Access::Uncached).await {
            Err(error @ Error::Invalid(_)) => {
                let key = get_segment_key(self.key, reference.id);
                let segment: Arc<Segment> =
                    match self.load_segment(reference, Access::CacheOnly).await {
                        Ok(segment) => segment,
                        Err(_) => {
                            let bytes = self.store.cache.fetch_backup_object(&key).await;
                            let segment =
                                bytes.and_then(|bytes| SEGMENT_FORMAT.decode(&bytes).ok());
                            segment
                                .filter(|it: &Arc<Segment>| it.id == reference.id)
                                .ok_or(error)?
                        }
                    };
                tracing::warn!(key, "replacing a damaged object with a copy");
                let bytes = SEGMENT_FORMAT.encode(&segment).into();
                self.store.cache.objects.put_object(&key, bytes).await?;
                segment
            }
            result => result?,
        };
        Ok(segment.epochs.clone())
    }

    /// Returns whether the object store has every object that `manifest` names.
    async fn has_all_runs(&self, manifest: &Manifest) -> Result<bool> {
        let epochs = match self.load_epochs(manifest).await {
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(_) => return Ok(false),
            Ok(epochs) => epochs,
        };
        let prefix = format!("layers/{}", self.key);
        let objects = self.store.cache.objects.list_objects(&prefix).await?;
        let stored_keys = BTreeSet::from_iter(objects.into_iter().map(|object| object.key));
        let runs = epochs.iter().flat_map(Epoch::iter_runs);
        let mut keys =
            (runs.chain(&manifest.inherited)).flat_map(|run| run.list_object_keys(self.key));
        Ok(keys.all(|key| stored_keys.contains(&key)))
    }
}

/// See [`crate::Store::restore_manifest`]. The copy may be outdated. The log from
/// `horizon` then replaces the runs that it lacks, and those that it names in vain are rebuilt.
pub(crate) async fn restore_manifest(
    store: Arc<StoreCore>,
    options: BranchOptions,
    horizon: Lsn,
    rewound_assignment: Option<u32>,
) -> Result<bool> {
    let branch = Branch::create(store, options, None);
    let core = &branch.core;
    let (objects, key) = (
        &core.store.cache.objects,
        get_manifest_key(core.key, core.shard),
    );
    let object = objects.get_object(&key).await?;
    let is_damaged = |bytes: &[u8]| match Manifest::decode(bytes) {
        // An owner that finds no manifest starts from the parent shard's, or from an empty one.
        Ok(manifest) => manifest.durable.lsn < horizon,
        Err(types::envelope::EnvelopeError::UnsupportedVersion { .. }) => false,
        Err(_) => true,
    };
    if object.as_ref().is_some_and(|it| !is_damaged(&it.bytes)) {
        return Ok(false);
    }
    // A copy of an earlier assignment may precede a rewind.
    let is_usable = |copy: &Manifest| {
        let assignment = copy.generation.assignment;
        let is_earlier = assignment < core.assignment_generation;
        (assignment == core.assignment_generation
            || is_earlier && Some(assignment) > rewound_assignment)
            && copy.durable.lsn >= horizon
    };
    let copy = match core.read_local_copy().filter(is_usable) {
        // Another owner may have replaced the runs of an earlier assignment since.
        Some(copy)
            if copy.generation.assignment == core.assignment_generation
                || core.has_all_runs(&copy).await? =>
        {
            Some(copy)
        }
        _ => {
            let bytes = core.store.cache.fetch_backup_object(&key).await;
            bytes.and_then(|bytes| Manifest::decode(&bytes).ok())
        }
    };
    let Some(mut manifest) = copy.filter(is_usable) else {
        return Ok(false);
    };
    manifest.generation.assignment = core.assignment_generation;
    // An open handle must not take this write for one of its own.
    (manifest.version, manifest.writer_id) = (manifest.version + 1, core.writer_id);
    manifest.generation.takeover_count = manifest.generation.takeover_count.saturating_add(1);
    manifest.job_checkpoints.clear();
    tracing::warn!(key, "replacing a damaged object with a copy");
    let expected = object.as_ref().map(|object| &object.version);
    let write = objects.compare_and_swap(&key, expected, manifest.encode().into());
    Ok(matches!(write.await?, CasOutcome::Written(_)))
}
