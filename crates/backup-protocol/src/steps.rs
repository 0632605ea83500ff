//! Decides what the backup needs before it gets a manifest or a tenant's record.

use crate::order::{iter_needed_branches, iter_required_positions};
use catalog::{BranchRecord, TenantRecord};
use types::{BranchId, Lsn};

/// What the backup has of one branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct BranchProgress {
    /// The log continues here after a part that the primary had deleted before it was copied.
    pub gap_end_lsn: Lsn,
    /// The backup has the log up to here.
    pub backed_up_lsn: Lsn,
    /// The backup's layers reach this.
    pub covered_lsn: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ManifestStep {
    /// The primary has a later manifest, or has split the shard.
    Skip,
    /// Up to the manifest's durable LSN.
    CopyLog,
    Write,
}

/// The backup must have all objects that the manifest names.
pub fn choose_manifest_step(durable_lsn: Lsn, progress: BranchProgress) -> ManifestStep {
    if durable_lsn < progress.gap_end_lsn {
        ManifestStep::Skip
    } else if progress.backed_up_lsn < durable_lsn {
        ManifestStep::CopyLog
    } else {
        ManifestStep::Write
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordStep {
    CopyLog(BranchId, Lsn),
    CopyLayers,
    /// The primary's manifests of this branch do not reach its horizon. Read the record again.
    Retry(BranchId),
    Write,
}

/// Returns what must happen next for `next` to replace `stored`. `has_copied_layers` tells whether
/// all manifests were copied after `next` was read.
pub fn choose_record_step(
    stored: Option<&TenantRecord>,
    next: &TenantRecord,
    has_copied_layers: bool,
    get_progress: impl Fn(BranchId) -> BranchProgress,
) -> RecordStep {
    let lacks_log = |&(id, lsn): &(BranchId, Lsn)| get_progress(id).backed_up_lsn < lsn;
    if let Some((id, lsn)) = iter_required_positions(next).find(lacks_log) {
        return RecordStep::CopyLog(id, lsn);
    }
    let lacks_layers = |it: &&BranchRecord| get_progress(it.id).covered_lsn < it.horizon.cut.lsn;
    let uncovered = iter_needed_branches(next).find(lacks_layers);
    let get_layout = |it: &TenantRecord| (it.id, it.reingest_count, it.page_shards.len());
    let has_new_layout = stored.map(get_layout) != Some(get_layout(next));
    if !has_copied_layers && (has_new_layout || uncovered.is_some()) {
        return RecordStep::CopyLayers;
    }
    uncovered.map_or(RecordStep::Write, |branch| RecordStep::Retry(branch.id))
}
