//! Moves running computes off hosts whose disk is full, read-only or lost.
//!
//! Such a host answers its pings, so no failover moves its computes, and they cannot cache a page.

use crate::{
    Environment,
    assignments::{self, SessionPolicy},
    computes,
    error::Result,
    placement::{NodeView, Topology},
};
use futures::StreamExt;
use rpc::compute::{ComputeStatus, ListComputes};
use std::{collections::BTreeMap, time::Duration};
use types::{NodeAddress, Role};

/// How long a source's disk must be unusable, and a target's usable. Exceeds the difference between
/// the reports of two hosts that share a disk.
const EVACUATION_DELAY: Duration = Duration::from_secs(5);
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
const CONCURRENT_MOVES_MAX: usize = 8;

/// Holds only timers, so a controller that starts with a new one merely acts later.
#[derive(Default)]
pub struct Evacuator {
    /// Whether the disk of each host is usable, and since when.
    disks: BTreeMap<NodeAddress, (bool, Duration)>,
}

impl Evacuator {
    /// Returns the hosts to leave, and makes `topology` avoid those that are no target.
    fn plan_round(
        &mut self,
        topology: &mut Topology,
        has_usable_disk: impl Fn(&NodeAddress) -> Option<bool>,
        now: Duration,
    ) -> Vec<NodeAddress> {
        let previous = std::mem::take(&mut self.disks);
        for host in topology.iter_role(Role::ComputeHost) {
            let address = &host.record.node;
            if let Some(is_usable) = has_usable_disk(address).filter(|_| !host.is_down) {
                let state = previous.get(address).filter(|state| state.0 == is_usable);
                let state = state.copied().unwrap_or((is_usable, now));
                self.disks.insert(address.clone(), state);
            }
        }
        let has_lasted = |host: &NodeAddress, is_usable: bool| {
            let state = self.disks.get(host);
            state.is_some_and(|state| state.0 == is_usable && now - state.1 >= EVACUATION_DELAY)
        };
        let is_target =
            |host: &NodeView| host.accepts_work() && has_lasted(&host.record.node, true);
        if !topology.iter_role(Role::ComputeHost).any(is_target) {
            return Vec::new();
        }
        topology.avoid_hosts(|host| !is_target(host));
        let sources = self.disks.keys().filter(|host| has_lasted(host, false));
        Vec::from_iter(sources.cloned())
    }

    /// `has_usable_disk` returns a host's last report, if it has sent one.
    pub async fn run_round(
        &mut self,
        environment: &impl Environment,
        has_usable_disk: impl Fn(&NodeAddress) -> Option<bool>,
    ) {
        let mut targets = environment.get_topology();
        let now = environment.get_monotonic_time();
        let sources = self.plan_round(&mut targets, has_usable_disk, now);
        let mut moves = Vec::new();
        for source in &sources {
            let listing = environment.send_request(source, &ListComputes, LISTING_TIMEOUT);
            let computes = listing.await.inspect_err(|error| {
                tracing::warn!(host = source.name, %error, "cannot list the computes of an unusable disk");
            });
            for compute in computes.into_iter().flatten() {
                let targets = &targets;
                moves.push(async move {
                    if let Err(error) = move_compute(environment, targets, source, &compute).await {
                        tracing::warn!(branch = %compute.key, %error, "cannot move a compute off an unusable disk");
                    }
                });
            }
        }
        let moves = futures::stream::iter(moves).buffer_unordered(CONCURRENT_MOVES_MAX);
        moves.count().await;
    }
}

async fn move_compute(
    environment: &impl Environment,
    targets: &Topology,
    source: &NodeAddress,
    compute: &ComputeStatus,
) -> Result<()> {
    let tenant = environment.get_current_tenant(&compute.tenant_name).await?;
    let id = compute.key.branch;
    let branch = tenant.get_live_branch(id)?;
    if branch.compute_host != *source {
        return Ok(());
    }
    let targets = (targets.clone()).restrict_to_version(tenant.get_postgres_version(branch));
    let Some(planned) = assignments::plan_compute_move(&targets, tenant.id, branch) else {
        return Ok(());
    };
    let tenant = assignments::move_to_host(
        environment,
        tenant,
        id,
        planned.target,
        SessionPolicy::EndAll,
    )
    .await?;
    tracing::info!(tenant = tenant.name, branch = %id, source = source.name, "moved a compute off an unusable disk");
    computes::start_compute(environment, &tenant, id)
        .await
        .map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::tests::create_topology;

    /// Each state is the number of seconds, and whether the disk of each of two hosts is usable.
    fn count_sources(states: &[(u64, [bool; 2])]) -> usize {
        let (mut evacuator, mut sources) = (Evacuator::default(), Vec::new());
        for (seconds, are_usable) in states {
            let mut topology = create_topology(&["a", "b"]);
            for node in &mut topology.nodes {
                node.record.role = Role::ComputeHost;
            }
            let first = topology.nodes[0].record.node.clone();
            let has_usable_disk =
                |host: &NodeAddress| Some(are_usable[usize::from(*host != first)]);
            let now = Duration::from_secs(*seconds);
            sources = evacuator.plan_round(&mut topology, has_usable_disk, now);
        }
        sources.len()
    }

    #[test]
    fn computes_leave_only_a_lasting_fault_beside_a_usable_disk() {
        let (healthy, one_fault, two_faults) = ([true; 2], [false, true], [false; 2]);
        assert_eq!(count_sources(&[(0, healthy), (9, healthy)]), 0);
        assert_eq!(count_sources(&[(0, one_fault), (5, one_fault)]), 1);
        assert_eq!(count_sources(&[(0, healthy), (9, one_fault)]), 0);
        assert_eq!(count_sources(&[(0, two_faults), (9, two_faults)]), 0);
        assert_eq!(count_sources(&[(0, two_faults), (9, one_fault)]), 0);
    }
}
