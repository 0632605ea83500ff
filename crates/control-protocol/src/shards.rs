//! Changes which page nodes own a tenant's shards and stand by for them.
//!
//! Every assignment is safe, because manifests fence owners and standbys write nothing. The order
//! of the steps here only keeps reads fast.

use crate::{
    Environment,
    calls::call_while_up,
    clock::run_until_timeout,
    computes,
    error::{Error, Result},
    placement::{NodeView, Topology},
    records::{iter_shards, map_branches, try_for_each_branch},
};
use catalog::{BranchRecord, TenantRecord};
use futures::future::{join_all, try_join_all};
use rpc::page::{FlushBranch, WaitForIngest, WarmStandby};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use types::{BranchSpec, Lsn, NodeAddress, PageShard, ShardId};

pub const SHARD_COUNT_MAX: u8 = 64;
/// A move fails if its target needs longer. The target keeps warming until the move is repeated.
const WARMING_TIMEOUT: Duration = Duration::from_secs(20);
/// For all flushes before a split, which then continues without the rest.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(10);
/// The second round stores the log that has arrived during the first.
const FLUSH_ROUND_COUNT: usize = 2;
const REASSIGNMENT_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Applies only if the shard is still assigned as `previous`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardChange {
    pub index: usize,
    pub previous: PageShard,
    pub next: PageShard,
}

impl ShardChange {
    /// A change of only the standby is no move.
    pub(crate) fn count_moves(changes: &[Self]) -> u64 {
        changes.iter().filter(|it| it.changes_owner()).count() as u64
    }

    pub fn new(
        tenant: &TenantRecord,
        index: usize,
        owner: &NodeAddress,
        standby: Option<&NodeAddress>,
    ) -> Self {
        let previous = tenant.page_shards[index].clone();
        Self {
            index,
            next: previous.assign_nodes(owner, standby),
            previous,
        }
    }

    /// An owner that is replaced by its standby becomes the standby, because its disk has the data.
    pub(crate) fn replace_owner(
        topology: &Topology,
        tenant: &TenantRecord,
        index: usize,
        owner: &NodeAddress,
    ) -> Self {
        let shard = &tenant.page_shards[index];
        let standby = (shard.standby.as_ref())
            .map(|standby| {
                if standby == owner {
                    &shard.node
                } else {
                    standby
                }
            })
            .filter(|node| !topology.is_draining(node));
        Self::new(tenant, index, owner, standby)
    }

    pub(crate) fn apply_to(&self, record: &mut TenantRecord) {
        if record.page_shards[self.index] == self.previous {
            record.page_shards[self.index] = self.next.clone();
        }
    }

    fn changes_owner(&self) -> bool {
        self.previous.node != self.next.node
    }
}

fn find_standby<'a>(topology: &'a Topology, shard: &PageShard) -> Option<&'a NodeView> {
    let standby = shard
        .standby
        .as_ref()
        .filter(|node| !topology.is_down(node))?;
    topology.find_node(&standby.name)
}

/// Returns the owner that each shard should have. One that `should_leave` prefers its standby.
fn choose_owners(
    topology: &Topology,
    tenant: &TenantRecord,
    should_leave: impl Fn(&PageShard) -> bool,
) -> Vec<NodeAddress> {
    let mut placed = tenant.page_shards.clone();
    placed.retain(|shard| !should_leave(shard));
    let choose_owner = |shard: &PageShard| {
        if !should_leave(shard) {
            return shard.node.clone();
        }
        // The shards of a large tenant need the nodes of all zones.
        let home_zone =
            (tenant.page_shards.len() == 1).then(|| topology.restrict_to_home_zone(tenant.id));
        let candidates = home_zone.as_ref().unwrap_or(topology);
        let target = find_standby(topology, shard)
            .into_iter()
            .chain(candidates.choose_page_node(tenant.id, &placed))
            .find(|node| node.can_take_over_from(topology, &shard.node));
        let owner = target.map_or(&shard.node, |node| &node.record.node);
        placed.push(shard.assign_nodes(owner, None));
        owner.clone()
    };
    tenant.page_shards.iter().map(choose_owner).collect()
}

/// Plans the moves off draining nodes or, with `rebalances`, to the preferred ones. A shard with a
/// standby has no preferred node: [`crate::balancing`] places it.
pub(crate) fn plan_moves(
    topology: &Topology,
    tenant: &TenantRecord,
    rebalances: bool,
) -> Vec<ShardChange> {
    let should_leave = |shard: &PageShard| {
        topology.is_draining(&shard.node) || rebalances && shard.standby.is_none()
    };
    let owners = choose_owners(topology, tenant, should_leave).into_iter();
    (owners.enumerate())
        .map(|(index, owner)| ShardChange::replace_owner(topology, tenant, index, &owner))
        .filter(|change| change.previous != change.next)
        .collect()
}

/// Returns a later record of the tenant of `spec`, in which the first shard has other nodes.
pub(crate) async fn wait_for_reassignment(
    environment: &impl Environment,
    tenant_name: &str,
    spec: &BranchSpec,
) -> Arc<TenantRecord> {
    loop {
        environment.sleep_for(REASSIGNMENT_POLL_INTERVAL).await;
        if let Ok(tenant) = environment
            .get_tenant(tenant_name, REASSIGNMENT_POLL_INTERVAL)
            .await
            && tenant.id == spec.log.key.tenant
            && tenant.version > spec.catalog_version
            && tenant.page_shards[0] != spec.page_shards[0]
        {
            return tenant;
        }
    }
}

/// Publishes `changes`, and tells the running computes.
pub async fn apply_changes(
    environment: &impl Environment,
    tenant: &TenantRecord,
    changes: Vec<ShardChange>,
) -> Result<Arc<TenantRecord>> {
    let shard_count = changes.len();
    let move_count = ShardChange::count_moves(&changes);
    let update = environment.update_tenant(tenant, move |record| {
        changes.iter().for_each(|change| change.apply_to(record));
        Ok(())
    });
    let tenant = update.await?;
    tracing::info!(
        tenant = tenant.name,
        shard_count,
        move_count,
        "changed page nodes"
    );
    metrics::counter!("bunting_controller_shard_moves_total").increment(move_count);
    computes::update_running_computes(environment, &tenant).await?;
    Ok(tenant)
}

/// Like [`apply_changes`], but while a compute runs, each new owner first becomes a warm standby.
pub(crate) async fn move_shards(
    environment: &impl Environment,
    mut tenant: Arc<TenantRecord>,
    mut changes: Vec<ShardChange>,
) -> Result<Arc<TenantRecord>> {
    if changes.is_empty() {
        return Ok(tenant);
    }
    let running = computes::list_running_computes(environment).await;
    let running: BTreeSet<_> = running
        .iter()
        .filter(|compute| compute.key.tenant == tenant.id)
        .map(|compute| compute.key.branch)
        .collect();
    let mut additions = Vec::new();
    for change in changes
        .iter_mut()
        .filter(|change| change.changes_owner() && !running.is_empty())
    {
        let next = change
            .previous
            .assign_nodes(&change.previous.node, Some(&change.next.node));
        let previous = std::mem::replace(&mut change.previous, next.clone());
        additions.push(ShardChange {
            index: change.index,
            previous,
            next,
        });
    }
    if !additions.is_empty() {
        tenant = apply_changes(environment, &tenant, additions.clone()).await?;
        let branches = tenant
            .iter_branches()
            .filter(|branch| running.contains(&branch.id));
        let warming = try_for_each_branch(branches, |branch| {
            try_join_all(
                additions
                    .iter()
                    .map(|addition| warm_standby(environment, &tenant, branch, addition.index)),
            )
        });
        run_until_timeout(environment, WARMING_TIMEOUT, warming)
            .await
            .ok_or_else(|| Error::new_unavailable("a shard's next page node is still warming"))??;
    }
    apply_changes(environment, &tenant, changes).await
}

/// Returns at once if the owner does not serve `branch`, because no read is then fast anyway.
pub(crate) async fn warm_standby(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    index: usize,
) -> Result<()> {
    let assignment = &tenant.page_shards[index];
    let shard = ShardId {
        index: index as u8,
        count: tenant.page_shards.len() as u8,
    };
    let query = WaitForIngest {
        key: tenant.get_key(branch),
        shard,
        lsn: Lsn::ZERO,
    };
    while let Some(standby) = &assignment.standby
        && let Ok(owner) =
            call_while_up(environment, &assignment.node, &query, WARMING_TIMEOUT).await
    {
        let request = WarmStandby {
            spec: tenant.build_branch_spec(branch),
            shard,
            lsn: owner.ingested_lsn,
        };
        match call_while_up(environment, standby, &request, WARMING_TIMEOUT).await {
            Ok(status) if !status.is_warm => {}
            Err(error) if error.kind == rpc::ErrorKind::Unavailable => return Err(error.into()),
            // A branch that cannot be ingested must not block a drain.
            Ok(_) | Err(_) => break,
        }
    }
    Ok(())
}

/// Flushes the open branches of `tenant`, because each new shard replays the log from its parent's
/// durable LSN while reads wait. A failure only lengthens that replay.
pub async fn flush_before_split(environment: &impl Environment, tenant: &TenantRecord) {
    let flush_branch = |branch| async move {
        let flushes = iter_shards(tenant)
            .map(|(shard, owner)| flush_open_shard(environment, tenant, branch, shard, owner));
        let results = join_all(flushes).await;
        Ok(results.into_iter().collect::<rpc::Result<()>>()?)
    };
    let rounds = async {
        let mut results = Vec::new();
        for _ in 0..FLUSH_ROUND_COUNT {
            let branches = tenant.iter_branches().filter(|it| it.has_active_log());
            results = map_branches(branches, flush_branch).await;
        }
        results.into_iter().collect::<Result<()>>()
    };
    let result = run_until_timeout(environment, FLUSH_TIMEOUT, rounds).await;
    if let Err(error) = result.unwrap_or(Err(Error::new_unavailable("the flush has timed out"))) {
        tracing::warn!(tenant = tenant.name, %error, "splitting shards with unflushed log");
    }
}

/// Flushes what `owner` has ingested of `branch`. Opens no idle branch.
async fn flush_open_shard(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    shard: ShardId,
    owner: &NodeAddress,
) -> rpc::Result<()> {
    let query = WaitForIngest {
        key: tenant.get_key(branch),
        shard,
        lsn: Lsn::ZERO,
    };
    let status = match call_while_up(environment, owner, &query, FLUSH_TIMEOUT).await {
        Err(error) if error.kind == rpc::ErrorKind::NotOpen => return Ok(()),
        result => result?,
    };
    if status.durable_lsn < status.ingested_lsn {
        let request = FlushBranch {
            spec: tenant.build_branch_spec(branch),
            shard,
            lsn: status.ingested_lsn,
        };
        call_while_up(environment, owner, &request, FLUSH_TIMEOUT).await?;
    }
    Ok(())
}

/// Doubles the shard count, unless the assignments have changed. If a shard has a standby, each
/// half keeps a node with its data. The caller calls [`flush_before_split`] first, and afterwards
/// tells the running computes.
pub async fn split_shards(
    environment: &impl Environment,
    tenant: &TenantRecord,
) -> Result<Arc<TenantRecord>> {
    let (topology, previous) = (environment.get_topology(), tenant.page_shards.clone());
    let mut shards = previous.clone();
    for parent in &previous {
        let node = topology
            .choose_page_node(tenant.id, &shards)?
            .record
            .node
            .clone();
        let warm_node = parent.iter_nodes().find(|other| other.name != node.name);
        let standby = parent.standby.as_ref().and(warm_node).cloned();
        shards.push(PageShard {
            node,
            standby,
            displaced_owner: None,
            ..*parent
        });
    }
    shards
        .iter_mut()
        .for_each(|shard| shard.assignment_generation += 1);
    let update = environment.update_tenant(tenant, move |record| {
        if record.page_shards == previous {
            record.page_shards = shards.clone();
        }
        Ok(())
    });
    Ok(update.await?)
}
