//! Decides which node copies a tenant, and which of its data a record needs.

use catalog::{BranchRecord, BranchState, TenantRecord, TokenScope};
use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};
use types::{
    BranchId, DiskId, LogConfiguration, LogMember, Lsn, NodeRecord, ShardId,
    backup::{SLOT_COUNT, SlotSet},
};

/// Returns the slots of `own_name`. A change of `peer_names` moves only the slots of that peer.
pub fn assign_slots(own_name: &str, peer_names: &[&str]) -> SlotSet {
    let is_owned = |slot: &usize| {
        let rank = |name: &str| *blake3::hash(format!("{slot}/{name}").as_bytes()).as_bytes();
        peer_names.iter().all(|peer| rank(peer) < rank(own_name))
    };
    let owned = (0..SLOT_COUNT).filter(is_owned);
    SlotSet(owned.map(|slot| 1 << slot).sum())
}

/// Returns false once the purge of `branch` is irreversible.
pub fn is_data_needed(tenant: &TenantRecord, branch: &BranchRecord) -> bool {
    let is_purged = tenant.is_deleted && tenant.recoverable_since.is_none();
    !is_purged && !matches!(branch.state, BranchState::Purging { .. })
}

pub fn iter_needed_branches(tenant: &TenantRecord) -> impl Iterator<Item = &BranchRecord> {
    let branches = tenant.iter_branches();
    branches.filter(|branch| is_data_needed(tenant, branch))
}

pub fn find_needed_branch(tenant: &TenantRecord, id: BranchId) -> Option<&BranchRecord> {
    (tenant.get_branch(id).ok()).filter(|branch| is_data_needed(tenant, branch))
}

/// Yields the positions that the backup's logs must reach before it gets `tenant`.
pub fn iter_required_positions(tenant: &TenantRecord) -> impl Iterator<Item = (BranchId, Lsn)> {
    iter_needed_branches(tenant).flat_map(|branch| {
        let fork = branch.parent.map(|parent| (parent, branch.start.lsn));
        let parked = (branch.log_configuration.base).map(|base| (branch.id, base.lsn));
        let horizon = (branch.id, branch.get_log_start_lsn());
        fork.into_iter().chain(parked).chain([horizon])
    })
}

/// Yields the positions without which a recovery drops a promotion or a token of `tenant`. They may not be
/// archived yet, and a log may have lost them with its disks, so no record waits for them.
pub fn iter_relied_positions(tenant: &TenantRecord) -> impl Iterator<Item = (BranchId, Lsn)> {
    let promotions = iter_needed_branches(tenant).filter_map(|it| Some((it.id, it.promotion_lsn?)));
    promotions.chain(tenant.tokens.values().filter_map(|scope| match scope {
        TokenScope::CopiesOf { source, start, .. } => Some((*source, start.lsn)),
        _ => None,
    }))
}

/// Returns whether no election can decide the tail of this log. The log then ends with its archive.
pub fn has_lost_quorum(
    configuration: &LogConfiguration,
    destroyed_disks: &BTreeSet<DiskId>,
    nodes: &[NodeRecord],
) -> bool {
    // A destroyed disk with which a node is registered has returned.
    let is_lost = |member: &&LogMember| match nodes.iter().find(|it| it.node == member.node) {
        Some(record) => record.disk != Some(member.disk),
        None => destroyed_disks.contains(&member.disk),
    };
    configuration.members.iter().filter(is_lost).count() * 2 > configuration.members.len()
}

/// Returns whether every acknowledged commit of the logs with `configurations` is on a node that has answered.
/// `log_nodes` has each listed one's name, with whether it has. The listing lacks a node whose record is damaged,
/// lost or not read yet, so an unlisted member counts as silent unless its disk is destroyed.
pub fn is_poll_complete(
    log_nodes: &HashMap<&str, bool>,
    configurations: &[Arc<LogConfiguration>],
    destroyed_disks: &BTreeSet<DiskId>,
) -> bool {
    let find_answer = |member: &LogMember| log_nodes.get(member.node.name.as_str()).copied();
    let members = configurations.iter().flat_map(|it| it.iter_members());
    let unlisted =
        members.filter(|it| find_answer(it).is_none() && !destroyed_disks.contains(&it.disk));
    let silent_count = BTreeSet::from_iter(unlisted.map(|it| it.disk)).len()
        + log_nodes
            .values()
            .filter(|has_answered| !**has_answered)
            .count();
    let misses_quorum = |configuration: &Arc<LogConfiguration>| {
        let silent = (configuration.iter_members()).filter(|it| find_answer(it) != Some(true));
        BTreeSet::from_iter(silent.map(|it| it.disk)).len() > 1
    };
    log_nodes.values().any(|has_answered| *has_answered)
        && (silent_count <= 1 || !configurations.iter().any(misses_quorum))
}

/// Returns whether both halves of `shard` have manifests among `shards`. Cleanup deletes the layers that
/// its own manifest names, and no page node reads that one again.
pub fn is_superseded(shard: ShardId, shards: &[ShardId]) -> bool {
    let count = shard.count.checked_mul(2);
    let Some(count) = count.filter(|count| shards.iter().any(|it| it.count >= *count)) else {
        return false;
    };
    let halves = [shard.index, shard.index + shard.count].map(|index| ShardId { index, count });
    (halves.iter()).all(|half| shards.contains(half) || is_superseded(*half, shards))
}

/// Returns whether the node `node_name`, which knows a log's configuration `generation`, had left that log
/// by `configuration`. Whatever it alone holds was then never acknowledged, and nobody truncates it.
pub fn is_former_member(
    configuration: &LogConfiguration,
    node_name: &str,
    generation: u32,
) -> bool {
    let mut members = configuration.iter_members();
    generation < configuration.generation && members.all(|member| member.node.name != node_name)
}

/// Returns the LSN up to which all pages have layers, given the durable LSN of each unsplit shard.
pub fn find_covered_lsn(shards: &[(ShardId, Lsn)]) -> Option<Lsn> {
    let count_max = shards.iter().map(|(shard, _)| shard.count).max()?;
    let find_durable_lsn = |index: u8| {
        let owners = shards.iter().filter(|(it, _)| index % it.count == it.index);
        owners.max_by_key(|(it, _)| it.count).map(|(_, lsn)| *lsn)
    };
    (0..count_max).map(find_durable_lsn).min()?
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_configuration(
        members: Vec<LogMember>,
        next_members: Option<Vec<LogMember>>,
    ) -> LogConfiguration {
        LogConfiguration {
            generation: 5,
            members,
            next_members,
            initial_incarnations: Vec::new(),
            credentials_version: None,
            is_sealed: false,
            base: None,
        }
    }

    #[test]
    fn every_slot_has_one_owner_and_a_failure_moves_only_its_slots() {
        let [a, b, c] = [("a", ["b", "c"]), ("b", ["a", "c"]), ("c", ["a", "b"])]
            .map(|(name, peers)| assign_slots(name, &peers).0);
        assert_eq!((a | b | c, a & b | a & c | b & c), (u64::MAX, 0));
        assert!([a, b, c].iter().all(|slots| slots.count_ones() >= 12));
        assert_eq!(assign_slots("a", &["b"]).0 & !c, a);
        assert_eq!(assign_slots("a", &[]).0, u64::MAX);
    }

    #[test]
    fn member_of_a_joint_or_a_later_configuration_is_no_former_member() {
        let list_members = |name: &str| {
            let (name, address) = (name.to_owned(), String::new());
            let (node, disk) = (types::NodeAddress { name, address }, types::DiskId(1));
            vec![types::LogMember { node, disk }]
        };
        let configuration =
            build_configuration(list_members("current"), Some(list_members("next")));
        assert!(is_former_member(&configuration, "other", 4));
        for (name, generation) in [("current", 4), ("next", 4), ("other", 6)] {
            assert!(
                !is_former_member(&configuration, name, generation),
                "{name}"
            );
        }
    }

    #[test]
    fn member_that_the_listing_lacks_counts_as_silent_unless_its_disk_is_destroyed() {
        let members = (1..=3).map(|index| {
            let (name, address) = (format!("log-{index}"), String::new());
            let (node, disk) = (types::NodeAddress { name, address }, DiskId(index));
            LogMember { node, disk }
        });
        let logs = [Arc::new(build_configuration(members.collect(), None))];
        for (listed, destroyed_disks, expected) in [
            (&[("log-2", true), ("log-3", true)][..], &[][..], true),
            (&[("log-2", false), ("log-3", true)], &[], false),
            (&[("log-3", true), ("log-4", true)], &[], false),
            (&[("log-3", true)], &[DiskId(1), DiskId(2)], true),
            (&[("log-3", false)], &[DiskId(1), DiskId(2)], false),
        ] {
            let log_nodes = HashMap::from_iter(listed.iter().copied());
            let destroyed_disks = BTreeSet::from_iter(destroyed_disks.iter().copied());
            let is_complete = is_poll_complete(&log_nodes, &logs, &destroyed_disks);
            assert_eq!(is_complete, expected, "{listed:?} {destroyed_disks:?}");
        }
    }

    #[test]
    fn shard_is_superseded_once_all_its_pages_have_later_manifests() {
        let shard = |index, count| ShardId { index, count };
        let shards = [shard(0, 1), shard(0, 2), shard(1, 4), shard(3, 4)];
        assert!(is_superseded(shard(0, 1), &shards) && is_superseded(shard(1, 2), &shards));
        assert!(!is_superseded(shard(0, 1), &shards[..3]) && !is_superseded(shard(0, 2), &shards));
    }

    #[test]
    fn covered_lsn_needs_a_manifest_for_every_page() {
        let shard = |index, count, lsn| (ShardId { index, count }, Lsn(lsn));
        assert_eq!(find_covered_lsn(&[]), None);
        assert_eq!(find_covered_lsn(&[shard(0, 2, 9)]), None);
        let split = [shard(0, 1, 3), shard(0, 2, 9), shard(1, 2, 7)];
        assert_eq!(find_covered_lsn(&split[..2]), Some(Lsn(3)));
        assert_eq!(find_covered_lsn(&split), Some(Lsn(7)));
    }
}
