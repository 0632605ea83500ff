//! Which log disks count as lost, and what follows when one returns.
//!
//! A loss is never final: a volume can be mounted again, and a removed node can start. Whoever
//! relies on a loss therefore stores the disk in the cluster record first. A repair pass removes
//! the entry of a disk that has returned only after it has fenced that disk's logs.

use crate::{Environment, calls, error::Result, fences, logs, placement::Topology};
use catalog::{BranchRecord, MissedFence, TenantRecord};
use futures::future::join_all;
use log_client::{CatalogLog, LEASE_DURATION, MemberState};
use std::{collections::BTreeSet, time::Duration};
use types::{DiskId, LogMember};

/// Covers a lease that returned disks have granted, and clocks that run at different rates.
const LEASE_EXPIRY_DELAY: Duration = LEASE_DURATION.saturating_mul(2);

fn is_recorded(environment: &impl Environment, disk: DiskId) -> bool {
    environment.inspect_cluster(|cluster| cluster.destroyed_disks.contains(&disk))
}

/// A disk with which a node is registered is not destroyed, whatever the cluster record says.
pub fn is_disk_destroyed(
    environment: &impl Environment,
    topology: &Topology,
    disk: DiskId,
) -> bool {
    is_recorded(environment, disk)
        && !topology.nodes.is_empty()
        && topology
            .nodes
            .iter()
            .all(|node| node.record.disk != Some(disk))
}

pub fn is_member_lost(
    environment: &impl Environment,
    topology: &Topology,
    member: &LogMember,
) -> bool {
    is_disk_destroyed(environment, topology, member.disk) || topology.is_disk_replaced(member)
}

/// Returns the lost disks that a proposer cannot find by asking at their members' addresses.
pub fn list_destroyed_disks(environment: &impl Environment, branch: &BranchRecord) -> Vec<DiskId> {
    let topology = environment.get_topology();
    let destroyed = branch.log_configuration.iter_members().filter(|member| {
        is_disk_destroyed(environment, &topology, member.disk)
            || (topology.is_disk_replaced(member) && !topology.is_listed(&member.node))
    });
    destroyed.map(|member| member.disk).collect()
}

/// Replaces the fence of a log that has lost most of its disks. The members that answer keep an
/// earlier writer from a quorum.
pub async fn fence_lost_log(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let topology = environment.get_topology();
    let (lost, mut remaining): (Vec<_>, Vec<_>) = branch
        .log_configuration
        .iter_members()
        .cloned()
        .partition(|member| is_member_lost(environment, &topology, member));
    let disks: Vec<_> = lost.iter().map(|member| member.disk).collect();
    environment.record_destroyed_disks(&disks).await?;
    let fence = MissedFence {
        spec: tenant.build_log_spec(branch),
        writer_generation: branch.writer_generation,
    };
    environment.store_missed_fence(&disks, &fence).await?;
    remaining.retain(|member| topology.is_member_available(member));
    let log = CatalogLog::new(fence.spec, fence.writer_generation);
    // A node that returns later reads this fence in the catalog. One that has returned may not be listed yet.
    let probes = lost
        .iter()
        .map(|member| environment.probe_member(&log.spec, member));
    let states = join_all(probes).await;
    let returned = lost
        .into_iter()
        .zip(states)
        .filter(|(_, state)| matches!(state, MemberState::Confirmed | MemberState::Unconfirmed));
    let returned = Vec::from_iter(returned.map(|(member, _)| member));
    let has_returned_disk = !returned.is_empty();
    remaining.extend(returned);
    environment.fence_members(&log, &remaining).await?;
    if has_returned_disk {
        environment.sleep_for(LEASE_EXPIRY_DELAY).await;
    }
    Ok(())
}

/// Runs the fence that `fence_lost_log` may have replaced, if a disk's return has restored the quorum.
pub async fn fence_returned_disks(
    environment: &impl Environment,
    topology: &Topology,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let has_returned_disk = branch.log_configuration.iter_members().any(|member| {
        is_recorded(environment, member.disk) && topology.is_member_available(member)
    });
    if !has_returned_disk {
        Ok(())
    } else if branch.is_fence_pending() {
        fences::fence_if_needed(environment, tenant, branch).await
    } else {
        logs::fence_log(environment, tenant, branch).await
    }
}

/// Records the disks of the members whose nodes were removed. The removal records only a node's last disk.
/// Returns a later topology if `topology` lacks a member's node.
pub async fn record_removed_members(
    environment: &impl Environment,
    topology: &Topology,
    tenant: &TenantRecord,
) -> Result<Option<Topology>> {
    let mut visited_members = BTreeSet::new();
    for branch in tenant.iter_branches() {
        for member in branch.log_configuration.iter_members() {
            if topology.is_listed(&member.node)
                || !visited_members.insert(member)
                || is_recorded(environment, member.disk)
            {
                continue;
            }
            let topology = calls::get_topology_with(environment, &[&member.node]).await?;
            if topology.find_node(&member.node.name).is_some() {
                continue;
            }
            // A running node can lack its record, as in an incomplete copy of the bucket.
            let state = environment
                .probe_member(&tenant.build_log_spec(branch), member)
                .await;
            if matches!(state, MemberState::Absent | MemberState::Unreachable) {
                environment.record_destroyed_disks(&[member.disk]).await?;
            }
        }
    }
    Ok((!visited_members.is_empty()).then(|| environment.get_topology()))
}
