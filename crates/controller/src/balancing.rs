//! Runs `control_protocol::balancing` and `control_protocol::shard_returns` on one of the controllers.

use crate::Controller;
use bytesize::ByteSize;
use control_protocol::{
    ClusterView,
    balancing::{Balancer, Policy},
    shard_returns::ShardReturner,
};
use node::Role;
use std::{num::NonZeroU64, sync::Arc, time::Duration};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const RETURN_ROUND_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct BalancingOptions {
    /// An active tenant gets standby page nodes once its current pages take this much space, compressed
    #[arg(long, env = "BUNTING_STANDBY_SIZE_MIN", default_value = "128MiB")]
    pub standby_size_min: ByteSize,
    /// A tenant loses its standbys after being idle, or below half of that size, for this long
    #[arg(long, env = "BUNTING_STANDBY_IDLE_TIMEOUT", default_value = "2m", value_parser = humantime::parse_duration)]
    pub standby_idle_timeout: Duration,
    /// The pages per second that one page node can serve. Shards are split and moved above half of it
    #[arg(long, env = "BUNTING_PAGE_NODE_READ_RATE", default_value = "150000")]
    pub page_node_read_rate: NonZeroU64,
    /// The log per second that one page node can ingest and compact. Shards are moved above half of it
    #[arg(long, env = "BUNTING_PAGE_NODE_INGEST_RATE", default_value = "60MB")]
    pub page_node_ingest_rate: ByteSize,
    /// How long page nodes must be imbalanced before each automatic split or move
    #[arg(long, env = "BUNTING_BALANCING_DELAY", default_value = "30s", value_parser = humantime::parse_duration)]
    pub balancing_delay: Duration,
    /// How long a compute host must be overloaded before running computes leave it
    #[arg(long, env = "BUNTING_SHEDDING_DELAY", default_value = "20s", value_parser = humantime::parse_duration)]
    pub shedding_delay: Duration,
}

/// Returns whether this controller should now balance the nodes of `role`.
pub async fn wait_for_round(controller: &Controller, role: Role) -> bool {
    tokio::time::sleep(ROUND_INTERVAL).await;
    should_balance(controller, role)
}

fn should_balance(controller: &Controller, role: Role) -> bool {
    let topology = controller.get_topology();
    topology.is_responsible(&controller.node.address.name, 0)
        && topology.iter_role(role).count() >= 2
}

pub async fn balance_page_nodes(controller: Arc<Controller>) {
    let options = controller.options.balancing;
    let policy = Policy {
        standby_bytes_min: options.standby_size_min.as_u64(),
        standby_idle_timeout: options.standby_idle_timeout,
        node_read_rate: options.page_node_read_rate.get(),
        node_ingest_rate: options.page_node_ingest_rate.as_u64(),
        adjustment_delay: options.balancing_delay,
    };
    let mut balancer = Balancer::default();
    loop {
        if !wait_for_round(&controller, Role::PageNode).await {
            balancer = Balancer::default();
            metrics::gauge!("bunting_controller_shards_without_standby").set(0);
        } else if let Err(error) = balancer.run_round(controller.as_ref(), policy).await {
            tracing::warn!(%error, "cannot change a tenant's page nodes yet");
        }
    }
}

pub async fn return_shards(controller: Arc<Controller>) {
    let mut returner = ShardReturner::default();
    loop {
        tokio::time::sleep(RETURN_ROUND_INTERVAL).await;
        if should_balance(&controller, Role::PageNode) {
            returner.run_round(controller.as_ref()).await;
        }
    }
}
