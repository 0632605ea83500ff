//! Majorities of a configuration.

use std::collections::BTreeSet;
use types::{DiskId, LogConfiguration, LogMember};

pub(crate) fn has_majority(members: &[LogMember], predicate: impl Fn(DiskId) -> bool) -> bool {
    let count = members.iter().filter(|member| predicate(member.disk));
    count.count() * 2 > members.len()
}

/// Returns whether `predicate` holds for a majority of each list of members.
pub(crate) fn has_quorum(
    configuration: &LogConfiguration,
    predicate: impl Fn(DiskId) -> bool,
) -> bool {
    let next_members = configuration.next_members.as_deref();
    has_majority(&configuration.members, &predicate)
        && next_members.is_none_or(|members| has_majority(members, &predicate))
}

/// What a proposer knows about its members' disks, of which at most one per list is faulty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Trust {
    /// These may have been rolled back.
    pub unconfirmed_disks: BTreeSet<DiskId>,
    /// These are empty, damaged or destroyed.
    pub lost_disks: BTreeSet<DiskId>,
}

impl Trust {
    /// Returns whether `predicate` holds for a majority that shares, with every other one, a member
    /// which has forgotten nothing: a majority of confirmed members, or one that lacks only lost disks.
    pub fn has_majority(&self, members: &[LogMember], predicate: impl Fn(DiskId) -> bool) -> bool {
        let is_confirmed = |disk| predicate(disk) && !self.unconfirmed_disks.contains(&disk);
        let is_included_or_lost =
            |member: &LogMember| predicate(member.disk) || self.lost_disks.contains(&member.disk);
        has_majority(members, is_confirmed)
            || (members.iter().all(is_included_or_lost) && has_majority(members, &predicate))
    }
}

/// Returns whether `predicate` holds for every member that a membership change adds.
pub(crate) fn has_all_added_members(
    configuration: &LogConfiguration,
    predicate: impl Fn(DiskId) -> bool,
) -> bool {
    let mut next_members = configuration.next_members.iter().flatten();
    next_members.all(|member| configuration.members.contains(member) || predicate(member.disk))
}
