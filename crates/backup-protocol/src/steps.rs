//! Decides what the backup needs before it gets a manifest or a tenant's record.

use crate::order::{iter_needed_branches, iter_required_positions};
use catalog::{BranchRecord, TenantRecord};
use layers::RootSummary;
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

impl BranchProgress {
    /// `stored_horizon` is the branch's horizon in the backup's record, once that has the branch. A recovery
    /// finds no log of another branch, and none after a gap above that horizon.
    pub fn get_recoverable_lsn(self, stored_horizon: Option<Lsn>) -> Lsn {
        if stored_horizon >= Some(self.gap_end_lsn) {
            self.backed_up_lsn
        } else {
            Lsn::ZERO
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ManifestStep {
    /// The primary has a later manifest, or has split the shard.
    Skip,
    /// Up to the manifest's durable LSN.
    CopyLog,
    Write,
}

/// Returns whether the primary's manifest `next` replaces the backup's. Each comes with its version, which
/// starts again if the primary loses a manifest and rebuilds it. `horizon_lsn` was read before `next`.
pub fn is_manifest_newer(
    stored: Option<(u64, RootSummary)>,
    (version, next): (u64, RootSummary),
    horizon_lsn: Lsn,
) -> bool {
    let is_later = |(stored_version, stored): (u64, RootSummary)| {
        version > stored_version
            || next.durable_lsn > stored.durable_lsn
            || (next.assignment.zip(stored.assignment)).is_some_and(|(next, stored)| next > stored)
    };
    // One below the horizon stands in for a lost one, which the scrubber needs from the backup.
    next.durable_lsn >= horizon_lsn && stored.is_none_or(is_later)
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
    let lacks_layers =
        |it: &&BranchRecord| get_progress(it.id).covered_lsn < it.get_log_start_lsn();
    let uncovered = iter_needed_branches(next).find(lacks_layers);
    let get_layout = |it: &TenantRecord| (it.id, it.reingest_count, it.page_shards.len());
    let has_new_layout = stored.map(get_layout) != Some(get_layout(next));
    if !has_copied_layers && (has_new_layout || uncovered.is_some()) {
        return RecordStep::CopyLayers;
    }
    uncovered.map_or(RecordStep::Write, |branch| RecordStep::Retry(branch.id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rebuilt_manifest_replaces_the_lost_one_and_its_stand_in_does_not() {
        let build_root = |version, assignment, durable_lsn| {
            let summary = RootSummary {
                assignment: Some(assignment),
                durable_lsn: Lsn(durable_lsn),
                horizon: Lsn::ZERO,
            };
            (version, summary)
        };
        let stored = build_root(30, 2, 500);
        for (next, expected) in [
            (stored, false),
            (build_root(29, 2, 400), false),
            (build_root(1, 2, 600), true),
            (build_root(1, 3, 500), true),
            (build_root(31, 2, 300), true),
            (build_root(31, 3, 299), false),
        ] {
            assert_eq!(
                is_manifest_newer(Some(stored), next, Lsn(300)),
                expected,
                "{next:?}"
            );
        }
    }
}
