//! Reads a shard's manifest without a handle of its branch, and so writes and fences nothing.

use std::sync::Arc;

use foldhash::HashSet;
use types::{BranchKey, Lsn, ShardId};

use crate::compaction::verify_run;
use crate::manifest::{
    Epoch, Manifest, SEGMENT_FORMAT, Segment, get_manifest_key, get_segment_key,
};
use crate::run::{Generation, RunReader};
use crate::store::StoreCore;
use crate::{Error, Result, VerifyReport};

/// What a recovery from a backup needs of a manifest's root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RootSummary {
    /// The assignment generation of its writer, or `None` if the shard was split.
    pub assignment: Option<u32>,
    pub durable_lsn: Lsn,
    pub horizon: Lsn,
}

impl RootSummary {
    pub fn decode(bytes: &[u8]) -> Result<Self, types::envelope::EnvelopeError> {
        let manifest = Manifest::decode(bytes)?;
        let generation = Some(manifest.generation).filter(|it| *it != Generation::SPLIT);
        Ok(Self {
            assignment: generation.map(|it| it.assignment),
            durable_lsn: manifest.durable.lsn,
            horizon: manifest.horizon,
        })
    }
}

async fn read_envelope<T>(
    store: &StoreCore,
    key: String,
    decode: impl FnOnce(&[u8]) -> Result<T, types::envelope::EnvelopeError>,
) -> Result<T> {
    let object = store.cache.objects.get_object(&key).await?;
    let object = object.ok_or_else(|| Error::Invalid(format!("object {key} is missing")))?;
    decode(&object.bytes).map_err(|error| Error::Invalid(format!("object {key}: {error}")))
}

/// See [`crate::Store::verify_stored_shard`].
pub(crate) async fn verify_shard(
    store: &Arc<StoreCore>,
    branch: BranchKey,
    shard: ShardId,
) -> Result<VerifyReport> {
    let manifest = read_envelope(store, get_manifest_key(branch, shard), Manifest::decode).await?;
    let mut runs = Vec::from_iter(manifest.iter_runs().cloned());
    for reference in &manifest.segments {
        let key = get_segment_key(branch, reference.id);
        let segment: Segment = read_envelope(store, key, |it| SEGMENT_FORMAT.decode(it)).await?;
        runs.extend(segment.epochs.iter().flat_map(Epoch::iter_runs).cloned());
    }
    let (mut report, mut ids) = (VerifyReport::default(), HashSet::default());
    for run in runs.into_iter().filter(|run| ids.insert(run.id)) {
        report.object_count += run.layout.get_object_count();
        report.byte_count += run.layout.byte_count;
        let reader = RunReader {
            cache: store.cache.clone(),
            branch,
            run,
            staged: None,
        };
        match verify_run(store, reader).await {
            Err(error @ Error::Unavailable(_)) => return Err(error),
            result => report
                .problems
                .extend(result.err().map(|it| it.to_string())),
        }
    }
    Ok(report)
}
