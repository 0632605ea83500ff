//! Which of the frozen members of a log holds every commit that was acknowledged.

use crate::{Status, quorum::Trust};
use std::collections::{BTreeMap, BTreeSet};
use types::{DiskId, LogConfiguration};

/// Returns the member whose log an election among `statuses` would continue, or `None` if they are
/// no quorum. Only commit positions can be trusted then, because a later term may have replaced any tail.
pub fn find_complete_copy(
    configuration: &LogConfiguration,
    statuses: &BTreeMap<DiskId, Status>,
    lost_disks: BTreeSet<DiskId>,
) -> Option<DiskId> {
    let unconfirmed = statuses.iter().filter(|(_, status)| !status.is_confirmed);
    let trust = Trust {
        unconfirmed_disks: unconfirmed.map(|(disk, _)| *disk).collect(),
        lost_disks,
    };
    let mut lists = std::iter::once(&configuration.members).chain(&configuration.next_members);
    let has_quorum =
        lists.all(|members| trust.has_majority(members, |disk| statuses.contains_key(&disk)));
    let best = statuses.iter().max_by_key(|(_, status)| status.get_rank());
    best.filter(|_| has_quorum).map(|(disk, _)| *disk)
}
