//! Majorities of a configuration.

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

/// Returns whether `predicate` holds for every member that a membership change adds.
pub(crate) fn has_all_added_members(
    configuration: &LogConfiguration,
    predicate: impl Fn(DiskId) -> bool,
) -> bool {
    let mut next_members = configuration.next_members.iter().flatten();
    next_members.all(|member| configuration.members.contains(member) || predicate(member.disk))
}
