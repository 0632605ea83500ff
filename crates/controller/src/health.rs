//! Failure detection by pings, and a clock that no single wrong clock can advance.

use crate::{
    Controller,
    cleanup_clock::CleanupClock,
    placement::{NodeView, Topology},
};
use node::{NodeRecord, NodeStatus, Ping, Role};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use types::{CLOCK_SKEW_MAX, Timestamp};

const PING_INTERVAL: Duration = Duration::from_millis(200);
const PING_TIMEOUT: Duration = Duration::from_millis(400);
/// Counting attempts instead of elapsed time keeps a paused controller from condemning every node.
const FAILED_PINGS_UNTIL_DOWN: u32 = 3;
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Health {
    nodes: Mutex<BTreeMap<String, Observation>>,
    cleanup_clock: Mutex<CleanupClock>,
}

struct Observation {
    record: NodeRecord,
    status: Option<NodeStatus>,
    /// The node's clock minus ours in microseconds, as bounds given by the last ping's round trip.
    clock_offset: (i64, i64),
    failed_ping_count: u32,
    last_answered_at: Instant,
}

impl Observation {
    fn is_down(&self) -> bool {
        self.failed_ping_count >= FAILED_PINGS_UNTIL_DOWN
    }

    fn is_clock_skewed(&self, median_offset: i64) -> bool {
        let skew = CLOCK_SKEW_MAX.as_micros() as i64;
        let (lower, upper) = self.clock_offset;
        self.status.is_some() && (lower > median_offset + skew || upper < median_offset - skew)
    }
}

impl Health {
    /// Returns the earliest of this controller's clock, the median of the log nodes' clocks, and
    /// what the monotonic clock allows. Cleanup uses it, so a clock that jumps ahead, even on every
    /// node at once, erases nothing early.
    pub fn get_trusted_time(&self) -> Option<Timestamp> {
        let offset = find_median_offset(&self.nodes.lock())?;
        let (mut clock, now) = (self.cleanup_clock.lock(), Timestamp::now());
        let time = clock.limit_time(Timestamp(now.0 + offset.min(0)), Instant::now());
        metrics::gauge!("bunting_controller_cleanup_clock_lag_seconds")
            .set(now.duration_since(time));
        Some(time)
    }
}

fn find_median_offset(nodes: &BTreeMap<String, Observation>) -> Option<i64> {
    let mut offsets: Vec<i64> = (nodes.values())
        .filter(|node| {
            node.record.role == Role::LogNode && node.status.is_some() && !node.is_down()
        })
        .map(|node| node.clock_offset.0.midpoint(node.clock_offset.1))
        .collect();
    offsets.sort_unstable();
    offsets.get(offsets.len().saturating_sub(1) / 2).copied()
}

impl Controller {
    pub fn get_topology(&self) -> Topology {
        let draining_nodes = self.cluster.lock().draining_nodes.clone();
        let nodes = self.health.nodes.lock();
        let median_offset = find_median_offset(&nodes).unwrap_or(0);
        let views = nodes.values().map(|node| {
            // A compute host with a wrong clock refuses to serve.
            let is_skewed =
                node.record.role == Role::ComputeHost && node.is_clock_skewed(median_offset);
            NodeView {
                record: node.record.clone(),
                is_down: node.is_down() || is_skewed,
                is_lost: node.is_down()
                    && node.last_answered_at.elapsed() > self.options.log_repair_delay,
                is_answering: node
                    .status
                    .as_ref()
                    .is_some_and(|status| !status.is_stopping)
                    && !node.is_down()
                    && !is_skewed,
                is_draining: draining_nodes.contains(&node.record.node.name),
                load: node.status.as_ref().map_or(0, |status| status.load),
            }
        });
        Topology {
            nodes: views.collect(),
        }
    }
}

/// Keeps one ping task running for each registered node.
pub async fn watch_nodes(controller: Arc<Controller>) {
    loop {
        controller.node.directory.refresh().await;
        let records = controller.node.directory.get_known_nodes();
        update_observations(&controller, records);
        controller.health.get_trusted_time();
        controller.get_topology().export_metrics();
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
    }
}

fn update_observations(controller: &Arc<Controller>, records: Vec<NodeRecord>) {
    let mut nodes = controller.health.nodes.lock();
    nodes.retain(|_, node| records.iter().any(|record| record.node == node.record.node));
    for record in records {
        nodes.entry(record.node.name.clone()).or_insert_with(|| {
            tokio::spawn(ping_node(controller.clone(), record.node.clone()));
            Observation {
                record,
                status: None,
                clock_offset: (0, 0),
                failed_ping_count: 0,
                last_answered_at: Instant::now(),
            }
        });
    }
}

async fn ping_node(controller: Arc<Controller>, target: types::NodeAddress) {
    let client = &controller.node.client;
    loop {
        let next_ping_at = tokio::time::Instant::now() + PING_INTERVAL;
        let sent_at = Timestamp::now();
        let response = client
            .call_with_timeout(&target.address, &Ping, PING_TIMEOUT)
            .await;
        let status = response.ok().filter(|status| status.record.node == target);
        match controller.health.nodes.lock().get_mut(&target.name) {
            Some(node) if node.record.node == target => record_ping(node, status, sent_at),
            _ => return,
        }
        tokio::time::sleep_until(next_ping_at).await;
    }
}

fn record_ping(node: &mut Observation, status: Option<NodeStatus>, sent_at: Timestamp) {
    let was_down = node.is_down();
    match status {
        Some(status) => {
            node.clock_offset = (
                status.clock.0 - Timestamp::now().0,
                status.clock.0 - sent_at.0,
            );
            node.record = status.record.clone();
            node.status = Some(status);
            node.failed_ping_count = 0;
            node.last_answered_at = Instant::now();
        }
        None => node.failed_ping_count = node.failed_ping_count.saturating_add(1),
    }
    if node.is_down() != was_down {
        let (name, is_down) = (&node.record.node.name, node.is_down());
        tracing::info!(name, is_down, "node state changed");
    }
}
