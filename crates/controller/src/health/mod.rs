//! Failure detection by pings, and a clock that no single wrong clock can advance.

mod diagnosis;
mod flaps;
mod lost_records;

use crate::{Controller, cleanup_clock::CleanupClock};
use boot_clock::BootInstant;
use control_protocol::{
    ClusterView,
    placement::{NodeView, Topology},
    reversed_failovers::Failover,
};
use diagnosis::{Observation, Observations, PING_TIMEOUT_MAX};
use flaps::PingOutcome;
use node::{NodeStatus, Ping};
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use types::{BranchId, Timestamp};

const PING_INTERVAL: Duration = Duration::from_millis(200);
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(1);
/// These take longer than a compute host needs to notice a failed log node, and than the shortest
/// pause after which a log node checks whether it was removed.
const PINGS_UNTIL_REMOVAL: u32 = 12;

#[derive(Default)]
pub struct Health {
    nodes: Mutex<Observations>,
    cleanup_clock: Mutex<CleanupClock>,
    /// The last update of the topology before or after which it had a backup node.
    pub backup_seen_at: Mutex<Option<Instant>>,
    /// When the last successful read of the cluster record began.
    pub cluster_read_at: Mutex<Option<BootInstant>>,
}

impl Health {
    /// Returns the last reply of node `name` to a ping.
    pub fn get_status(&self, name: &str) -> Option<NodeStatus> {
        self.nodes.lock().0.get(name)?.status.clone()
    }

    /// Waits until the log node `name` has missed `PINGS_UNTIL_REMOVAL` pings. Returns false if it
    /// answers one, or if another node still reaches it then.
    pub async fn confirm_silence(&self, name: &str) -> bool {
        loop {
            {
                let nodes = self.nodes.lock();
                match nodes.0.get(name) {
                    None => return true,
                    Some(node) if node.unanswered_ping_count == 0 => return false,
                    Some(node) if node.unanswered_ping_count >= PINGS_UNTIL_REMOVAL => {
                        return !nodes.is_reachable_for_others(node);
                    }
                    Some(_) => {}
                }
            }
            tokio::time::sleep(PING_INTERVAL).await;
        }
    }

    /// Returns the earliest of this controller's clock, the median of the log nodes' clocks, and
    /// what the monotonic clock allows. Cleanup uses it, so a clock that jumps ahead, even on every
    /// node at once, erases nothing early. It is never before the time that the store confirms.
    pub fn get_trusted_time(&self, node: &node::Node) -> Option<Timestamp> {
        let offset = self.nodes.lock().find_median_offset()?;
        let (mut clock, now) = (self.cleanup_clock.lock(), Timestamp::now());
        // The limit follows only the log nodes, so a correction of this clock leaves no lag.
        let (log_time, instant) = (Timestamp(now.0 + offset), BootInstant::now());
        let time = clock.limit_time(log_time, instant).min(now);
        let time = time.max(clock.confirm_time(log_time, node.get_store_time()?, instant));
        metrics::gauge!("bunting_controller_cleanup_clock_lag_seconds")
            .set(now.duration_since(time));
        node.get_store_time_limit().min(Some(time))
    }

    pub fn list_host_clocks(&self) -> std::collections::BTreeMap<String, Timestamp> {
        let (nodes, now) = (self.nodes.lock(), Timestamp::now());
        let hosts = nodes.0.iter();
        hosts
            .filter(|(_, node)| {
                node.record.role == node::Role::ComputeHost && node.status.is_some()
            })
            .map(|(name, node)| (name.clone(), Timestamp(now.0 + node.clock_offset.1)))
            .collect()
    }

    /// Returns a time that the clock of each compute host that is up has reached.
    pub fn get_slowest_host_time(&self) -> Option<Timestamp> {
        let nodes = self.nodes.lock();
        let is_serving =
            |node: &&Observation| node.record.role == node::Role::ComputeHost && !node.is_down();
        let offsets = nodes
            .0
            .values()
            .filter(is_serving)
            .map(|node| node.clock_offset.0);
        Some(Timestamp(Timestamp::now().0 + offsets.min()?))
    }
}

impl ClusterView for Controller {
    fn get_format_version(&self) -> types::FormatVersion {
        self.node.format.get_version()
    }

    fn inspect_cluster<T>(&self, inspect: impl FnOnce(&catalog::ClusterRecord) -> T) -> T {
        inspect(&self.cluster.lock())
    }

    fn get_last_failover(&self, branch: BranchId) -> Option<Failover> {
        self.failovers.get(&branch)
    }

    fn record_failover(&self, branch: BranchId, failover: Failover) {
        self.failovers.insert(branch, failover);
    }

    fn get_topology(&self) -> Topology {
        let (draining_nodes, lost_log_nodes) = {
            let cluster = self.cluster.lock();
            (
                cluster.draining_nodes.clone(),
                cluster.lost_log_nodes.clone(),
            )
        };
        let nodes = self.health.nodes.lock();
        let views = nodes.0.values().map(|node| {
            let down_time = match lost_log_nodes.get(&node.record.node.name) {
                // The node failed before this controller started.
                Some(time) if node.status.is_none() => Timestamp::now()
                    .duration_since(*time)
                    .max(node.last_healthy_at.elapsed()),
                _ if node.is_down() => node.last_healthy_at.elapsed(),
                _ => Duration::ZERO,
            };
            let is_serving = node
                .status
                .as_ref()
                .is_some_and(|status| !status.is_stopping && !status.condition.is_disk_unusable);
            NodeView {
                record: node.record.clone(),
                is_down: node.is_down(),
                down_time,
                up_time: node.last_down_at.elapsed(),
                is_lost: node.is_down() && down_time > self.options.log_repair_delay,
                is_answering: is_serving && !node.is_down(),
                has_missed_ping: node.unanswered_ping_count > 0,
                was_recently_silent: node.was_recently_silent,
                flap_count: node.flaps.get_count(),
                incarnation: node
                    .status
                    .as_ref()
                    .and_then(|status| status.condition.incarnation),
                is_draining: draining_nodes.contains(&node.record.node.name),
                load: node.status.as_ref().map_or(0, |status| status.load),
                compute_cpu_percent: node
                    .status
                    .as_ref()
                    .map_or(0, |status| status.condition.compute_cpu_percent),
                log_bytes_per_second: (node.status.as_ref())
                    .map_or(0, |status| status.condition.log_bytes_per_second),
                postgres_versions: node
                    .status
                    .as_ref()
                    .filter(|_| node.record.role == node::Role::ComputeHost)
                    .map(|status| status.condition.postgres_versions.clone()),
                runs_earlier_release: node.status.as_ref().is_some_and(|status| {
                    status.condition.format_version_max < types::FormatVersion::V3
                }),
                cache_summary: (node.status.as_ref())
                    .and_then(|status| status.condition.cache_summary.clone()),
            }
        });
        Topology {
            nodes: views.collect(),
        }
    }
}

/// Keeps one ping task running for each registered node.
pub async fn watch_nodes(controller: Arc<Controller>) {
    tasks::spawn_critical_loop(
        "the node summary",
        publish_node_summaries(controller.clone()),
    );
    loop {
        controller.node.directory.refresh_records().await;
        update_observations(&controller);
        lost_records::restore_lost_records(&controller).await;
        control_protocol::Clock::get_trusted_time(controller.as_ref());
        let is_cut_off = controller.health.nodes.lock().is_cut_off_from_logs();
        let reachable_disks = controller.health.nodes.lock().list_reachable_disks();
        controller.node.update_condition(|condition| {
            condition.is_cut_off_from_logs = Some(is_cut_off);
            condition.reachable_disks = reachable_disks;
        });
        let metrics = controller.get_topology().format_metrics();
        controller.node.set_transient_metrics(metrics);
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
    }
}

/// Keeps the summary of the node records current, without delaying `watch_nodes`.
async fn publish_node_summaries(controller: Arc<Controller>) {
    loop {
        if let Err(error) = controller.node.directory.publish_summary().await {
            tracing::debug!(%error, "cannot store the summary of the nodes");
        }
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
    }
}

/// Makes the topology match the last listing of the nodes.
pub fn update_observations(controller: &Arc<Controller>) {
    let cluster = controller.cluster.lock().clone();
    let nodes = &mut controller.health.nodes.lock().0;
    let records = controller.node.directory.get_known_nodes();
    let known_records = nodes.values().map(|node| &node.record);
    if (known_records.chain(&records)).any(|record| record.role == node::Role::BackupNode) {
        *controller.health.backup_seen_at.lock() = Some(Instant::now());
    }
    nodes.retain(|_, node| {
        if lost_records::is_unlisted(&records, &node.record) {
            return node.answered_ping_count > 0
                && !lost_records::has_destroyed_disk(&cluster, &node.record);
        }
        records.iter().any(|record| record.node == node.record.node)
    });
    for record in records {
        nodes.entry(record.node.name.clone()).or_insert_with(|| {
            tasks::spawn_critical_task(
                "a heartbeat",
                ping_node(controller.clone(), record.node.clone()),
            );
            Observation::new(record)
        });
    }
}

async fn ping_node(controller: Arc<Controller>, target: types::NodeAddress) {
    let client = &controller.node.client;
    let mut timeout = PING_TIMEOUT_MAX;
    loop {
        let started_at = tokio::time::Instant::now();
        let sent_at = Timestamp::now();
        let response = client
            .call_with_timeout(&target.address, &Ping, timeout)
            .await;
        let status = response.ok().filter(|status| {
            let is_own_store = |id| controller.node.get_store_id() == Some(id);
            status.record.node == target
                && status.store_id.is_none_or(is_own_store)
                // The connection may predate the rise of the version.
                && status.condition.format_version_max >= controller.get_format_version()
        });
        let outcome = match &status {
            Some(status) => PingOutcome::Response {
                start_id: status.start_id,
            },
            None if started_at.elapsed() >= timeout => PingOutcome::Timeout,
            None => PingOutcome::Refusal,
        };
        match record_ping(
            &mut controller.health.nodes.lock(),
            &target,
            status,
            outcome,
            sent_at,
        ) {
            Some(next_timeout) => timeout = next_timeout,
            None => return,
        }
        tokio::time::sleep_until(started_at + PING_INTERVAL).await;
    }
}

/// Returns the timeout of the next ping, or `None` if `target` is no longer registered.
fn record_ping(
    nodes: &mut Observations,
    target: &types::NodeAddress,
    status: Option<NodeStatus>,
    outcome: PingOutcome,
    sent_at: Timestamp,
) -> Option<Duration> {
    let increment_if = |condition, count: u32| {
        if condition {
            count.saturating_add(1)
        } else {
            0
        }
    };
    let node = nodes
        .0
        .get_mut(&target.name)
        .filter(|node| node.record.node == *target)?;
    if status.is_some() {
        let round_trip = match node.unanswered_ping_count {
            0 => Timestamp::now()
                .duration_since(sent_at)
                .min(PING_TIMEOUT_MAX),
            _ => PING_TIMEOUT_MAX,
        };
        node.round_trip.record_sample(round_trip);
    }
    node.answered_ping_count = increment_if(status.is_some(), node.answered_ping_count);
    node.unanswered_ping_count = increment_if(status.is_none(), node.unanswered_ping_count);
    if let Some(status) = status {
        let clock = status.clock.0;
        node.clock_offset = (clock - Timestamp::now().0, clock - sent_at.0);
        node.count_starts(status.start_id);
        node.record = status.record.clone();
        node.status = Some(status);
    }
    let fault = nodes.find_fault(&nodes.0[&target.name]);
    let is_reachable_for_others = nodes.is_reachable_for_others(&nodes.0[&target.name]);
    let node = nodes.0.get_mut(&target.name)?;
    node.record_reachability(is_reachable_for_others);
    let was_down = node.is_down();
    node.faulty_ping_count = increment_if(fault.is_some(), node.faulty_ping_count);
    match fault {
        None => node.last_healthy_at = Instant::now(),
        Some(fault) if node.is_down() && !was_down => {
            tracing::warn!(name = target.name, ?fault, "node is down");
        }
        Some(_) => {}
    }
    if node.is_down() || node.status.is_none() {
        node.last_down_at = Instant::now();
    }
    node.flaps.record_ping(outcome, node.faulty_ping_count);
    if was_down && !node.is_down() {
        tracing::info!(name = target.name, "node is up");
    }
    Some(node.get_ping_timeout())
}
