//! Returns a shard to the owner that a takeover has displaced, once that node answers again.
//!
//! The node first follows the log as a standby that no record names, which is safe because a standby
//! writes nothing. It becomes the owner once it has caught up and has the shard's pages on its disk,
//! so the return delays no read, even if that disk was erased.

use crate::{
    Environment,
    calls::call_answering_nodes,
    clock::run_until_timeout,
    computes,
    error::Result,
    placement::{NodeView, Topology},
    records::try_for_each_branch,
    shards::{self, ShardChange},
};
use catalog::TenantRecord;
use futures::future::join_all;
use rpc::compute::{DisplacedCompute, ListDisplacedComputes};
use std::{collections::BTreeMap, time::Duration};
use types::{FormatVersion, PageShard, Role, TenantId};

/// A page node counts as just returned for this long. Its shards are meanwhile looked for in every
/// round, and get no other standby.
pub(crate) const RETURN_PERIOD: Duration = Duration::from_secs(30);
/// Applies outside that period, in which only a tenant that wakes can have a displaced owner.
const IDLE_ROUND_INTERVAL: Duration = Duration::from_secs(5);
const LISTING_TIMEOUT: Duration = Duration::from_millis(500);
/// Includes the second for which a standby waits before it reports whether it is warm.
const WARMING_TIMEOUT: Duration = Duration::from_secs(2);
const RECORD_AGE_MAX: Duration = Duration::from_secs(10);
const TENANTS_PER_ROUND_MAX: usize = 128;
/// A shard that leaves a node again, while this controller sees that node up, stays away this long.
/// Two controllers that disagree about a node would otherwise move its shards back and forth.
const DISPUTE_DELAY: Duration = Duration::from_secs(600);
/// After this many returns, each within `DISPUTE_DELAY` of the previous one, a node must be up for
/// `STABLE_UP_TIME` first. Each failure of a node that fails repeatedly would otherwise stall reads.
const IMMEDIATE_RETURN_COUNT_MAX: u32 = 2;
const STABLE_UP_TIME: Duration = Duration::from_secs(60);

/// Holds only timers, so a controller that starts with a new one loses no return.
#[derive(Default)]
pub struct ShardReturner {
    listed_at: Option<Duration>,
    /// When each tenant was last examined, so that others come first if there are too many.
    examined_at: BTreeMap<TenantId, Duration>,
    /// The time of the last return and the number of returns, by tenant and shard index.
    returns: BTreeMap<(TenantId, usize), (Duration, u32)>,
}

fn can_take_shards(node: &NodeView) -> bool {
    node.accepts_work() && !node.has_missed_ping
}

/// `returns` has the time since the shard's last return, if it is below `DISPUTE_DELAY`, and their number.
fn find_return_target<'a>(
    topology: &'a Topology,
    shard: &PageShard,
    returns: Option<(Duration, u32)>,
) -> Option<&'a NodeView> {
    let address = shard.displaced_owner.as_ref()?;
    let node = topology.find_node(&address.name)?;
    let must_wait = returns.is_some_and(|(elapsed, count)| {
        let is_disputed = node.up_time >= elapsed;
        is_disputed || count >= IMMEDIATE_RETURN_COUNT_MAX && node.up_time < STABLE_UP_TIME
    });
    (node.record.node == *address && can_take_shards(node) && !must_wait).then_some(node)
}

impl ShardReturner {
    /// The next round repeats what fails.
    pub async fn run_round(&mut self, environment: &impl Environment) {
        let now = environment.get_monotonic_time();
        self.examined_at
            .retain(|_, time| now - *time < DISPUTE_DELAY);
        self.returns
            .retain(|_, (time, _)| now - *time < DISPUTE_DELAY);
        let mut tenants = Vec::from_iter(self.list_computes(environment, now).await);
        tenants.sort_by_key(|(id, _)| self.examined_at.get(id).copied());
        tenants.truncate(TENANTS_PER_ROUND_MAX);
        self.examined_at
            .extend(tenants.iter().map(|(id, _)| (*id, now)));
        let mut returns = Vec::new();
        for (_, computes) in &tenants {
            returns.push(self.return_shards(environment, computes));
        }
        let results = join_all(returns).await;
        let now = environment.get_monotonic_time();
        for ((id, _), result) in tenants.iter().zip(results) {
            match result {
                Ok(indexes) => {
                    for index in indexes {
                        let (time, count) = self.returns.entry((*id, index)).or_default();
                        (*time, *count) = (now, *count + 1);
                    }
                }
                Err(error) => tracing::warn!(tenant = %id, %error, "cannot return shards yet"),
            }
        }
    }

    async fn list_computes(
        &mut self,
        environment: &impl Environment,
        now: Duration,
    ) -> BTreeMap<TenantId, Vec<DisplacedCompute>> {
        let (topology, mut tenants) = (environment.get_topology(), BTreeMap::<_, Vec<_>>::new());
        let nodes = (topology.iter_role(Role::PageNode)).filter(|node| can_take_shards(node));
        let nodes = Vec::from_iter(nodes);
        let is_due = nodes.iter().any(|node| node.up_time < RETURN_PERIOD)
            || self
                .listed_at
                .is_none_or(|time| now - time >= IDLE_ROUND_INTERVAL);
        if !is_due || environment.get_format_version() < FormatVersion::V4 {
            return tenants;
        }
        self.listed_at = Some(now);
        let request = ListDisplacedComputes {
            node_names: nodes.iter().map(|it| it.record.node.name.clone()).collect(),
        };
        let listings =
            call_answering_nodes(environment, Role::ComputeHost, &request, LISTING_TIMEOUT).await;
        for compute in listings.into_values().flatten() {
            tenants.entry(compute.key.tenant).or_default().push(compute);
        }
        tenants
    }

    /// `computes` are those of one tenant. Returns the indexes of the shards that have returned.
    async fn return_shards(
        &self,
        environment: &impl Environment,
        computes: &[DisplacedCompute],
    ) -> Result<Vec<usize>> {
        let name = &computes[0].tenant_name;
        let mut tenant = environment.get_tenant(name, RECORD_AGE_MAX).await?;
        if computes
            .iter()
            .any(|it| it.catalog_version > tenant.version)
        {
            tenant = environment.get_current_tenant(name).await?;
        }
        if tenant.id != computes[0].key.tenant {
            return Ok(Vec::new());
        }
        let (topology, now) = (environment.get_topology(), environment.get_monotonic_time());
        let (mut draft, mut changes) = (TenantRecord::clone(&tenant), Vec::new());
        for (index, shard) in tenant.page_shards.iter().enumerate() {
            let returns = self.returns.get(&(tenant.id, index));
            let returns = returns.map(|(time, count)| (now - *time, *count));
            if let Some(target) = find_return_target(&topology, shard, returns) {
                let target = &target.record.node;
                draft.page_shards[index].standby = Some(target.clone());
                changes.push(ShardChange::replace_owner(
                    &topology, &tenant, index, target,
                ));
            }
        }
        let branches = computes.iter().filter_map(|compute| {
            let branch = tenant.get_live_branch(compute.key.branch).ok()?;
            Some((compute, branch))
        });
        let branches = Vec::from_iter(branches);
        let mut warmings = Vec::new();
        for change in &changes {
            let warming = try_for_each_branch(branches.iter().map(|(_, it)| *it), |branch| {
                shards::warm_standby(environment, &draft, branch, change.index)
            });
            warmings.push(run_until_timeout(environment, WARMING_TIMEOUT, warming));
        }
        let mut outcomes = join_all(warmings).await.into_iter();
        changes.retain(|_| matches!(outcomes.next(), Some(Some(Ok(())))));
        if changes.is_empty() {
            // A compute that has missed a change would be listed in every round.
            for (compute, branch) in branches {
                if compute.catalog_version < tenant.version {
                    computes::update_compute_in_background(environment, &tenant, branch);
                }
            }
            return Ok(Vec::new());
        }
        let updated = shards::apply_changes(environment, &tenant, changes.clone()).await?;
        changes.retain(|change| updated.page_shards.get(change.index) == Some(&change.next));
        Ok(changes.iter().map(|change| change.index).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::tests::create_topology;

    #[test]
    fn shard_returns_again_only_to_a_node_that_was_down_since() {
        let mut topology = create_topology(&["a", "a"]);
        let shard = PageShard {
            node: topology.nodes[0].record.node.clone(),
            assignment_generation: 2,
            standby: None,
            displaced_owner: Some(topology.nodes[1].record.node.clone()),
        };
        topology.nodes[1].up_time = Duration::from_secs(10);
        for (seconds, expected) in [(None, true), (Some(20), true), (Some(5), false)] {
            let returns = seconds.map(|seconds| (Duration::from_secs(seconds), 1));
            let target = find_return_target(&topology, &shard, returns);
            assert_eq!(target.is_some(), expected, "{seconds:?}");
        }
        let repeated_returns = Some((Duration::from_secs(100), IMMEDIATE_RETURN_COUNT_MAX));
        assert!(find_return_target(&topology, &shard, repeated_returns).is_none());
        topology.nodes[1].up_time = STABLE_UP_TIME;
        assert!(find_return_target(&topology, &shard, repeated_returns).is_some());
        topology.nodes[1].is_draining = true;
        assert!(find_return_target(&topology, &shard, None).is_none());
    }
}
