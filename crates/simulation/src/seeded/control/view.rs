//! The topology as one controller sees it: outdated by up to a ping interval, or plainly wrong.

use super::Controller;
use crate::seeded::world::{HOST_COUNT, LOG_NODE_COUNT, World};
use catalog::ClusterRecord;
use control_protocol::{
    ClusterView,
    placement::{NodeView, Topology},
    reversed_failovers::Failover,
};
use node::{NodeRecord, Role};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use types::{BranchId, NodeAddress};

const PING_INTERVAL: Duration = Duration::from_millis(200);
const PAGE_NODE_COUNT: usize = 3;

pub struct View {
    topology: Topology,
    next_ping_at: Duration,
    cluster: ClusterRecord,
    removed_hosts: BTreeSet<usize>,
    failovers: BTreeMap<BranchId, Failover>,
}

/// A node's name is its host's index.
pub fn get_host(node: &NodeAddress) -> usize {
    node.name.parse().expect("the name must be an index")
}

impl View {
    pub fn new(world: &World) -> Self {
        let nodes = (0..HOST_COUNT + PAGE_NODE_COUNT).map(|host| NodeView {
            record: NodeRecord {
                node: NodeAddress {
                    name: host.to_string(),
                    address: String::new(),
                },
                role: match host {
                    ..LOG_NODE_COUNT => Role::LogNode,
                    LOG_NODE_COUNT..HOST_COUNT => Role::ComputeHost,
                    HOST_COUNT.. => Role::PageNode,
                },
                zone: match host {
                    ..LOG_NODE_COUNT if world.profile.has_placement_faults => {
                        (host % 3).to_string()
                    }
                    _ => String::new(),
                },
                disk: world.log_nodes.get(host).map(|node| node.borrow().disk),
            },
            is_down: false,
            down_time: Duration::ZERO,
            up_time: Duration::MAX,
            is_lost: false,
            is_answering: true,
            has_missed_ping: false,
            was_recently_silent: false,
            flap_count: 0,
            is_draining: false,
            incarnation: None,
            load: 0,
            compute_cpu_percent: 0,
            log_bytes_per_second: 0,
            postgres_versions: None,
            runs_earlier_release: false,
            cache_summary: None,
        });
        let mut cluster = ClusterRecord::default();
        cluster
            .retention
            .apply_flag(Some(world.profile.retention_window), true);
        if world.profile.has_placement_faults {
            // This node was removed once, and has registered again.
            cluster.destroyed_disks.insert(types::DiskId(0));
        }
        Self {
            topology: Topology {
                nodes: nodes.collect(),
            },
            next_ping_at: Duration::ZERO,
            cluster,
            removed_hosts: BTreeSet::new(),
            failovers: BTreeMap::new(),
        }
    }

    fn ping_log_nodes(&mut self, world: &World) {
        self.next_ping_at = world.get_time() + PING_INTERVAL;
        self.removed_hosts = world.removed_hosts.borrow().clone();
        self.cluster
            .destroyed_disks
            .extend(world.destroyed_disks.borrow().iter());
        for (view, node) in self.topology.nodes.iter_mut().zip(&world.log_nodes) {
            let node = node.borrow();
            (view.is_answering, view.is_down) = (node.is_running(), !node.is_running());
            view.is_lost = view.is_down && world.profile.has_placement_faults;
            if node.is_running() {
                view.record.disk = Some(node.disk);
                view.incarnation = Some(node.get_incarnation());
            }
        }
    }
}

impl Controller {
    /// Makes `suspect` the only compute host or page node that counts as down. It keeps running.
    pub fn set_suspected_node(&self, suspect: Option<&NodeAddress>) {
        for node in &mut self.view.borrow_mut().topology.nodes[LOG_NODE_COUNT..] {
            node.is_down = suspect == Some(&node.record.node);
            node.is_answering = !node.is_down;
            // A suspicion this old makes every move by another controller look like a reversal.
            let is_old = node.is_down && self.world.profile.has_placement_faults;
            node.down_time = Duration::from_secs(if is_old { 3600 } else { 0 });
        }
    }

    pub fn set_draining_nodes(&self, draining: &[NodeAddress]) {
        for node in &mut self.view.borrow_mut().topology.nodes {
            node.is_draining = draining.contains(&node.record.node);
        }
    }
}

impl ClusterView for Controller {
    fn get_format_version(&self) -> types::FormatVersion {
        types::FormatVersion::NEWEST
    }

    fn get_topology(&self) -> Topology {
        let mut view = self.view.borrow_mut();
        if self.world.get_time() >= view.next_ping_at {
            view.ping_log_nodes(&self.world);
        }
        let mut topology = view.topology.clone();
        topology
            .nodes
            .retain(|node| !view.removed_hosts.contains(&get_host(&node.record.node)));
        topology
    }

    fn get_last_failover(&self, branch: BranchId) -> Option<Failover> {
        self.view.borrow().failovers.get(&branch).cloned()
    }

    fn record_failover(&self, branch: BranchId, failover: Failover) {
        self.view.borrow_mut().failovers.insert(branch, failover);
    }

    fn inspect_cluster<T>(&self, inspect: impl FnOnce(&ClusterRecord) -> T) -> T {
        inspect(&self.view.borrow().cluster)
    }
}
