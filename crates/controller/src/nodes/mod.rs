//! Listing, draining and removing nodes.

mod removal_quorum;

use crate::{Controller, repair_status};
use api::{ErrorCode, NodeState};
use control_protocol::{
    ClusterView, Storage,
    calls::{call_while_up, wait_for_paused_nodes},
    error::{Error, Result},
    placement::{LOG_MEMBER_COUNT, NodeView, Topology},
};
use node::Role;
use removal_quorum::RemainingQuorums;
use rpc::log::{DestroyedDisks, ExchangeDestroyedDisks};

/// Covers two listings of the nodes and a ping.
const DISCOVERY_TIME: std::time::Duration = std::time::Duration::from_millis(2500);
const ANNOUNCEMENT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

fn find_node<'a>(topology: &'a Topology, name: &str) -> Result<&'a NodeView> {
    let node = topology.find_node(name);
    node.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("node {name:?} does not exist")))
}

/// Refuses to take away a node whose work would have nowhere to go.
fn check_remaining_nodes(topology: &Topology, node: &NodeView) -> Result<()> {
    let (role, name) = (node.record.role, &node.record.node.name);
    let minimum = match role {
        Role::LogNode => LOG_MEMBER_COUNT,
        Role::BackupNode => 0,
        _ => 1,
    };
    let others: Vec<_> = topology
        .iter_role(role)
        .filter(|other| other.record.node.name != *name && other.accepts_work())
        .collect();
    if others.len() < minimum {
        return Err(Error::new_invalid_value(format!(
            "without {name}, {} nodes of role {} accept work, and {minimum} are needed; add one first",
            others.len(),
            role.get_name()
        )));
    }
    let is_lost = |version: &_| others.iter().all(|other| other.lacks_version(*version));
    match node.iter_versions().find(is_lost) {
        Some(version) => Err(Error::new_invalid_value(format!(
            "without {name}, no compute host with PostgreSQL {version} accepts work; add one first"
        ))),
        None => Ok(()),
    }
}

pub fn list_nodes(controller: &Controller) -> Vec<api::Node> {
    let topology = controller.get_topology();
    topology
        .nodes
        .iter()
        .map(|node| describe_node(controller, &topology, node))
        .collect()
}

fn describe_node(controller: &Controller, topology: &Topology, node: &NodeView) -> api::Node {
    let status = controller.health.get_status(&node.record.node.name);
    let condition = status.as_ref().map(|status| &status.condition);
    let has_replicas = !node.is_down && condition.is_some_and(|it| it.has_state_replicas);
    let is_drained = node.is_draining
        && !has_replicas
        && repair_status::is_pass_complete(controller, topology.compute_repair_hash());
    api::Node {
        name: node.record.node.name.clone(),
        role: node.record.role.get_name().to_owned(),
        zone: node.record.zone.clone(),
        address: node.record.node.address.clone(),
        state: match node {
            _ if node.is_down => NodeState::Down,
            _ if is_drained => NodeState::Drained,
            _ if node.is_draining => NodeState::Draining,
            _ => NodeState::Up,
        },
        is_draining: node.is_draining,
        is_drained,
        load: node.load,
        compute_cpu_percent: (node.record.role == Role::ComputeHost)
            .then_some(node.compute_cpu_percent),
        postgres_versions: node.postgres_versions.clone(),
        program_version: condition.and_then(|it| it.program_version.clone()),
        format_version: condition.map(|it| it.format_version_max.0),
    }
}

pub async fn read_metrics(controller: &Controller, name: &str) -> Result<api::NodeMetrics> {
    let topology = controller.get_topology();
    let address = &find_node(&topology, name)?.record.node.address;
    let call = controller
        .node
        .client
        .send_request(address, &node::ReadMetrics);
    Ok(api::NodeMetrics { text: call.await? })
}

/// Returns at once. The repair pass that follows moves the node's work.
pub async fn set_draining(
    controller: &Controller,
    name: &str,
    is_draining: bool,
    cluster_version: Option<u64>,
) -> Result<api::Node> {
    let check = |topology: Topology| {
        let node = find_node(&topology, name)?;
        if is_draining {
            check_remaining_nodes(&topology, node)
        } else {
            Ok(())
        }
    };
    check_topology(controller, check).await?;
    store_draining(controller, name, is_draining, cluster_version).await?;
    let topology = controller.get_topology();
    Ok(describe_node(
        controller,
        &topology,
        find_node(&topology, name)?,
    ))
}

/// Returns the compute host `name`, or else the best host other than that of `branch`.
pub async fn choose_move_target(
    controller: &Controller,
    version: types::MajorVersion,
    branch: &catalog::BranchRecord,
    name: Option<&str>,
) -> Result<types::NodeAddress> {
    let is_candidate = |node: &types::NodeAddress| {
        name.map_or(*node != branch.compute_host, |name| name == node.name)
    };
    let choose = |mut candidates: Topology| {
        let named = name.and_then(|name| candidates.find_node(name));
        if let Some(host) = named.filter(|host| host.lacks_version(version)) {
            return Err(Error::new_invalid_value(format!(
                "cannot move the compute to {}, which lacks PostgreSQL {version}",
                host.record.node.name
            )));
        }
        candidates = candidates.restrict_to_version(version);
        candidates
            .nodes
            .retain(|view| is_candidate(&view.record.node));
        match (candidates.choose_compute_host(branch.id), name) {
            (Ok(host), _) if host.accepts_work() => Ok(host.record.node.clone()),
            (Ok(host), _) => Err(Error::new_invalid_value(format!(
                "cannot move the compute to {}, which is down or draining",
                host.record.node.name
            ))),
            (Err(_), Some(name)) => Err(Error::new(
                ErrorCode::NotFound,
                format!("compute host {name:?} does not exist"),
            )),
            (Err(_), None) => Err(Error::new_invalid_value(format!(
                "the cluster has no other compute host with PostgreSQL {version}"
            ))),
        }
    };
    loop {
        let topology = controller.get_topology();
        let hosts = topology.iter_role(Role::ComputeHost);
        let mut hosts = Vec::from_iter(hosts.map(|view| &view.record.node));
        hosts.retain(|host| is_candidate(host));
        if choose(topology.clone()).is_ok()
            || !wait_for_paused_nodes(controller, &topology, hosts).await
        {
            return check_topology(controller, choose).await;
        }
    }
}

/// Repeats a failed `check` once, because a node that it needs may have started a moment ago.
pub async fn check_topology<T>(
    controller: &Controller,
    check: impl Fn(Topology) -> Result<T>,
) -> Result<T> {
    if let Ok(value) = check(controller.get_topology()) {
        return Ok(value);
    }
    // Without a current listing, a refusal could be false.
    let listing = controller
        .node
        .directory
        .discover_node(&controller.node.address.name);
    let (listing, ()) = tokio::join!(listing, tokio::time::sleep(DISCOVERY_TIME));
    let result = check(controller.get_topology());
    if result.is_ok() {
        return result;
    }
    listing.map_err(Error::new_unavailable)?;
    if let Some(controller) = controller.weak_self.upgrade() {
        crate::health::update_observations(&controller);
    }
    check(controller.get_topology())
}

/// Forgets a stopped node and declares its disk destroyed. Whatever it still held is repaired
/// from the other nodes, which are then trusted even if they have restarted.
pub async fn remove_node(
    controller: &Controller,
    name: &str,
    is_off_for_good: bool,
    cluster_version: Option<u64>,
) -> Result<api::Node> {
    let topology = controller.get_topology();
    let node = find_node(&topology, name)?;
    // A node with a wrong clock or a stalled disk is down, but still runs.
    if !node.is_down || !node.has_missed_ping {
        return Err(Error::new_invalid_value(format!(
            "node {name} is running; drain and stop it first"
        )));
    }
    check_remaining_nodes(&topology, node)?;
    if node.record.role == Role::LogNode && !controller.health.confirm_silence(name).await {
        return Err(Error::new_invalid_value(format!(
            "node {name} is running, because it answers a controller or a compute host; drain and stop it first"
        )));
    }
    if node.record.role == Role::BackupNode
        && topology.iter_role(Role::BackupNode).count() == 1
        && !crate::record_keeper::end_hold(controller).await
    {
        return Err(Error::new_unavailable(
            "no two log nodes have stored the end of the backup",
        ));
    }
    let quorums = if node.record.role == Role::LogNode && !is_off_for_good {
        RemainingQuorums::collect(controller, name).await?
    } else {
        RemainingQuorums::default()
    };
    // The record also has the removals through other controllers.
    let update = controller.update_expected_cluster(cluster_version, false, |cluster| {
        if quorums.check_disks(name, &cluster.destroyed_disks).is_ok() {
            cluster.destroyed_disks.extend(node.record.disk);
        }
    });
    let cluster = update.await?;
    if node
        .record
        .disk
        .is_some_and(|disk| !cluster.destroyed_disks.contains(&disk))
    {
        quorums.check_disks(name, &cluster.destroyed_disks)?;
    }
    announce_destroyed_disks(controller).await;
    if cluster.draining_nodes.contains(name) {
        store_draining(controller, name, false, None).await?;
    }
    // The last step that can fail, because a removal cannot be repeated without the record.
    controller.node.directory.remove_record(name).await?;
    // The next request must find the disk destroyed. After a failure, the periodic listing does this.
    let _ = controller.discover_node(name).await;
    Ok(describe_node(controller, &topology, node))
}

/// Lets the log nodes tell a removed peer, even if the object store fails before their next read.
pub async fn announce_destroyed_disks(controller: &Controller) {
    let destroyed = controller.inspect_cluster(|cluster| DestroyedDisks {
        version: cluster.version,
        disks: cluster.destroyed_disks.clone(),
    });
    let (request, topology) = (
        ExchangeDestroyedDisks { destroyed },
        controller.get_topology(),
    );
    let calls = topology.iter_role(Role::LogNode).map(|view| {
        call_while_up(
            controller,
            &view.record.node,
            &request,
            ANNOUNCEMENT_TIMEOUT,
        )
    });
    futures::future::join_all(calls).await;
}

async fn store_draining(
    controller: &Controller,
    name: &str,
    is_draining: bool,
    cluster_version: Option<u64>,
) -> Result<()> {
    let (topology, outcome) = (controller.get_topology(), parking_lot::Mutex::new(Ok(())));
    let update = controller.update_expected_cluster(cluster_version, true, |cluster| {
        if is_draining {
            *outcome.lock() = add_draining_node(cluster, topology.clone(), name);
        } else {
            cluster.draining_nodes.remove(name);
        }
    });
    update.await?;
    outcome.into_inner()
}

/// `cluster` can hold concurrent drains that `topology` lacks.
fn add_draining_node(
    cluster: &mut catalog::ClusterRecord,
    mut topology: Topology,
    name: &str,
) -> Result<()> {
    for node in &mut topology.nodes {
        node.is_draining = cluster.draining_nodes.contains(&node.record.node.name);
    }
    check_remaining_nodes(&topology, find_node(&topology, name)?)?;
    if cluster.draining_nodes.insert(name.to_owned()) {
        // The stored pass can be that of an earlier drain of this node.
        repair_status::request_pass(cluster);
    }
    Ok(())
}
