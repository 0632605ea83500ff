//! The compute host: runs one PostgreSQL server per active branch, and ships its WAL to the log.
//!
//! - [`host`] maps branches to computes, and [`compute`] is the state of one run.
//! - [`lifecycle`] decides when a run ends, and [`server`] starts and stops its processes.
//! - [`log`] is the commit path.

mod compute;
mod decoding;
mod earlier_hosts;
mod host;
mod ingress;
mod lifecycle;
mod load;
mod log;
mod log_capture;
mod memory_scores;
mod metering;
mod moves;
mod options;
mod passed_sessions;
mod pooling;
mod postgres;
mod postmasters;
mod readiness;
mod replicas;
mod server;
mod service;
mod service_sessions;
mod shared_buffers;
mod sharing;
mod snapshot;
mod start_limits;
mod statistics;
mod stops;
mod succession;
mod template;
mod upgrade;
mod verifiers;
mod workers;

pub use options::{ComputeOptions, Options};

use host::Host;
use node::{Node, Role};
use types::PageShard;

/// An outage of the object store must not keep the host from exiting.
const USAGE_UPLOAD_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// Serves until SIGTERM or SIGINT, and then suspends every compute.
pub async fn run_node(options: Options) -> anyhow::Result<()> {
    let node = Node::start(Role::ComputeHost, options.node).await?;
    if let Err(error) = postgres::ControlGroups::move_host_to_subgroup() {
        tracing::warn!("cannot prepare control groups for the computes: {error:#}");
    }
    let host = Host::start(node.clone(), options.compute, options.storage)?;
    let router = service::create_router(&host).add_route(host.clone(), statistics::measure_compute);
    let shared_host = host.clone();
    let list_used_nodes = move || {
        let computes = shared_host.list_computes();
        let specs = Vec::from_iter(computes.iter().map(|compute| compute.get_spec()));
        let nodes = specs.iter().flat_map(|spec| {
            let members = spec.branch.log.configuration.iter_members();
            let page_nodes = spec
                .branch
                .page_shards
                .iter()
                .flat_map(PageShard::iter_nodes);
            members.map(|member| &member.node).chain(page_nodes)
        });
        nodes.map(|node| node.name.clone()).collect()
    };
    tasks::spawn_critical_loop(
        "the reachability monitor",
        node::watch_reachability(
            node.clone(),
            &[Role::LogNode, Role::PageNode],
            list_used_nodes,
        ),
    );
    tasks::spawn_critical_task(
        "the report of staged states",
        host.clone().report_staged_states(),
    );
    tasks::spawn_critical_task(
        "the launch of spare postmasters",
        postmasters::Spares::maintain_spares(host.clone()),
    );
    node.serve_requests(router, None).await?;
    tokio::join!(host.suspend_all(), host.succession.wait_for_retirements());
    if let Some(path) = &host.session_socket_path {
        // The next start removes it otherwise.
        let _ = std::fs::remove_file(path);
    }
    host.metering_tasks.close();
    let _ = tokio::time::timeout(USAGE_UPLOAD_TIMEOUT, host.metering_tasks.wait()).await;
    Ok(())
}
