//! Chooses the page nodes that take over from owners that are down. No I/O.
//!
//! After an outage of many page nodes, the first one to return is the only candidate for every shard.
//! It has none of their data, and their owners are about to return too. So such a takeover is
//! deferred, for a bounded time.
//!
//! Nodes that lack CPU time flap: they count as down in turn. A takeover between two of them helps
//! nobody and repeats the ingest, so it waits for a backoff that grows with their flaps.

use crate::{
    placement::{NodeView, Topology},
    shards::ShardChange,
};
use catalog::TenantRecord;
use std::time::Duration;
use types::{FormatVersion, NodeAddress, PageShard, Role};

/// A node that has returned during an owner's outage waits this long for that owner.
const SHARED_OUTAGE_DELAY: Duration = Duration::from_secs(3);
/// A node waits this long before it takes a shard that fits neither its disk nor `SHARE_FACTOR_MAX`.
pub(crate) const OVERLOAD_DELAY: Duration = Duration::from_secs(20);
/// The multiple of an equal share of a tenant's shards. It covers the loss of half of the nodes.
const SHARE_FACTOR_MAX: usize = 2;
/// By the lower flap count of the owner and the target. The last entry also applies to higher counts,
/// and is below `OVERLOAD_DELAY`, for which a command waits.
const FLAP_BACKOFF_SECONDS: [u64; 5] = [0, 0, 4, 8, 16];

#[derive(Debug, Default)]
pub(crate) struct TakeoverPlan {
    pub changes: Vec<ShardChange>,
    /// A shard stays on a node that is down, although another node may take it soon.
    pub is_deferred: bool,
}

struct Planner<'a> {
    topology: &'a Topology,
    tenant: &'a TenantRecord,
    /// The shards whose owners are up, including the planned takeovers.
    placed: Vec<PageShard>,
    /// Zero if no node has reported the tenant among its largest.
    shard_bytes: u64,
    owned_count_max: usize,
}

fn compute_flap_backoff(owner: &NodeView, target: &NodeView) -> Duration {
    let flap_count = owner.flap_count.min(target.flap_count) as usize;
    Duration::from_secs(FLAP_BACKOFF_SECONDS[flap_count.min(FLAP_BACKOFF_SECONDS.len() - 1)])
}

impl Planner<'_> {
    fn has_room(&self, node: &NodeView) -> bool {
        let Some(summary) = &node.cache_summary else {
            return true;
        };
        // A node reports only the shards that it has opened, so the tenant's are counted by assignment.
        let own_usage = summary.find_tenant(self.tenant.id);
        let other_bytes =
            (summary.current_bytes).saturating_sub(own_usage.map_or(0, |it| it.current_bytes));
        let replicas = self.placed.iter().flat_map(PageShard::iter_nodes);
        let count = replicas.filter(|it| **it == node.record.node).count() as u64;
        other_bytes + (count + 1) * self.shard_bytes <= summary.coverable_bytes
    }

    fn is_below_share(&self, node: &NodeView) -> bool {
        let owned = self.placed.iter().filter(|it| it.node == node.record.node);
        owned.count() < self.owned_count_max
    }

    fn choose_node(
        &self,
        source: &NodeAddress,
        is_eligible: impl Fn(&NodeView) -> bool,
    ) -> Option<NodeAddress> {
        let mut candidates = self.topology.clone();
        candidates.nodes.retain(|node| {
            node.record.role != Role::PageNode
                || node.can_take_over_from(self.topology, source) && is_eligible(node)
        });
        // The shards of a large tenant need the nodes of all zones.
        if self.tenant.page_shards.len() == 1 {
            candidates = candidates.restrict_to_home_zone(self.tenant.id);
        }
        let node = candidates.choose_page_node(self.tenant.id, &self.placed);
        Some(node.ok()?.record.node.clone())
    }

    fn choose_target(&self, shard: &PageShard) -> Option<NodeAddress> {
        let (topology, source) = (self.topology, &shard.node);
        // A source that was removed does not return.
        let owner = (topology.find_node(&source.name)).filter(|_| topology.is_listed(source));
        let is_backoff_over = |node: &NodeView| {
            owner.is_none_or(|owner| owner.down_time >= compute_flap_backoff(owner, node))
        };
        let warm_node = (shard.standby.iter().chain(&shard.displaced_owner))
            .filter(|node| !topology.is_down(node))
            .filter_map(|node| topology.find_node(&node.name))
            .find(|node| node.can_take_over_from(topology, source));
        if let Some(node) = warm_node {
            // Its next pings show whether it has failed together with the owner.
            // During its backoff no other node is chosen, which would have none of the pages.
            let is_ready = !node.has_missed_ping && is_backoff_over(node);
            return is_ready.then(|| node.record.node.clone());
        }
        let down_time = owner.map(|node| node.down_time);
        let is_stable = |node: &NodeView| {
            !node.has_missed_ping
                && is_backoff_over(node)
                && node.up_time >= down_time.unwrap_or_default().min(SHARED_OUTAGE_DELAY)
        };
        let has_waited =
            |node: &NodeView| down_time.is_none_or(|time| time.min(node.up_time) >= OVERLOAD_DELAY);
        self.choose_node(source, |node| is_stable(node) && self.has_room(node))
            .or_else(|| {
                self.choose_node(source, |node| {
                    is_stable(node) && (self.is_below_share(node) || has_waited(node))
                })
            })
    }
}

/// Replaces the owners that are down.
pub(crate) fn plan_takeovers(
    topology: &Topology,
    tenant: &TenantRecord,
    format_version: FormatVersion,
) -> TakeoverPlan {
    let (shards, mut plan) = (&tenant.page_shards, TakeoverPlan::default());
    let is_down = |shard: &PageShard| topology.is_down(&shard.node);
    let iter_page_nodes = || topology.iter_role(Role::PageNode);
    if !shards.iter().any(is_down) || !iter_page_nodes().any(|node| node.is_answering) {
        return plan;
    }
    let usages =
        iter_page_nodes().filter_map(|node| node.cache_summary.as_ref()?.find_tenant(tenant.id));
    let node_count = iter_page_nodes()
        .filter(|node| !node.is_lost || shards.iter().any(|it| it.node == node.record.node))
        .count();
    let mut planner = Planner {
        topology,
        tenant,
        placed: shards.iter().filter(|it| !is_down(it)).cloned().collect(),
        shard_bytes: usages.map(|it| it.largest_shard_bytes).max().unwrap_or(0),
        owned_count_max: SHARE_FACTOR_MAX * shards.len().div_ceil(node_count),
    };
    for (index, shard) in shards.iter().enumerate().filter(|(_, it)| is_down(it)) {
        let Some(target) = planner.choose_target(shard) else {
            plan.is_deferred = true;
            continue;
        };
        let mut change = ShardChange::replace_owner(topology, tenant, index, &target);
        let is_standby = shard.standby.as_ref() == Some(&target);
        change.next.displaced_owner = (shard.displaced_owner.clone())
            .or_else(|| (!is_standby).then(|| shard.node.clone()))
            .filter(|node| node.name != target.name && format_version >= FormatVersion::V4);
        planner.placed.push(change.next.clone());
        plan.changes.push(change);
    }
    plan
}

#[cfg(test)]
mod tests;
