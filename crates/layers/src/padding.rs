//! Gives a real branch the layer map of a long history, for benchmarks.
//!
//! Copies of the branch's sealed epochs are added at LSNs below its start, where no read lands.
//! The real ones move into a segment of full size, so a read of them loads as much of the map as
//! it would after the long history.

use object_client::{CasOutcome, ObjectClient};
use types::{BranchKey, Lsn, ShardId};

use crate::manifest::{
    Epoch, Manifest, SEGMENT_FORMAT, Segment, get_manifest_key, get_segment_key,
};
use crate::run::RunId;
use crate::{Error, Geometry, Result};

/// Makes the map of an unsharded branch name at least `run_count` runs. No page node may have the
/// branch open. Returns the size of the manifest's root.
pub async fn pad_layer_map(
    objects: &ObjectClient,
    branch: BranchKey,
    run_count: usize,
) -> Result<usize> {
    let key = get_manifest_key(branch, ShardId::UNSHARDED);
    let invalid = |reason: &str| Error::Invalid(format!("cannot pad {key}: {reason}"));
    let object = objects
        .get_object(&key)
        .await?
        .ok_or_else(|| invalid("it does not exist"))?;
    let mut manifest: Manifest =
        Manifest::decode(&object.bytes).map_err(|error| invalid(&error.to_string()))?;
    let sealed = std::mem::take(&mut manifest.sealed);
    let model = sealed
        .last()
        .filter(|_| manifest.segments.is_empty())
        .cloned()
        .ok_or_else(|| invalid("it must have a sealed epoch and no segment"))?;
    let model_id = model.iter_runs().next().map(|run| run.id);
    let model_id = model_id.ok_or_else(|| invalid("its last sealed epoch is empty"))?;

    let runs_per_segment = Geometry::default().segment_run_count;
    let epochs_per_segment = runs_per_segment.div_ceil(model.iter_runs().count());
    let mut copies = (0..).map(|lsn| Epoch {
        start_lsn: Lsn(lsn),
        end_lsn: Lsn(lsn + 1),
        ..model.clone()
    });
    let create_segment = |_| Segment {
        id: RunId {
            nonce: rand::random(),
            ..model_id
        },
        epochs: copies.by_ref().take(epochs_per_segment).collect(),
    };
    let segment_count = run_count.div_ceil(runs_per_segment).max(1);
    let mut segments: Vec<Segment> = (0..segment_count).map(create_segment).collect();
    segments[segment_count - 1].epochs.extend(sealed);

    let upload = |segment: &Segment| {
        let (key, bytes) = (
            get_segment_key(branch, segment.id),
            SEGMENT_FORMAT.encode(segment),
        );
        async move { objects.put_immutable(&key, bytes.into()).await }
    };
    futures::future::try_join_all(segments.iter().map(upload)).await?;
    manifest.segments = segments.iter().map(Segment::get_reference).collect();
    manifest.version += 1;
    let root = manifest.encode();
    let root_bytes = root.len();
    match objects
        .compare_and_swap(&key, Some(&object.version), root.into())
        .await?
    {
        CasOutcome::Written(_) => Ok(root_bytes),
        _ => Err(invalid("it was replaced meanwhile")),
    }
}
