//! The page node: ingests the committed log of open branches and serves `rpc::page`.
//!
//! The data directory is a cache. A branch is open from its first request until it is idle; after
//! that it has no task and no timer, and it stays in memory only as the ancestor of an open branch.

mod admission;
mod backlog;
mod branch;
mod changes;
mod channels;
mod coverage;
mod error;
mod hint_bits;
mod history;
mod ingest;
mod integrity;
mod listing_queue;
mod local_read;
mod memory;
mod prefetch;
mod purged_files;
mod rebuild;
mod registry;
mod retention;
mod sequences;
mod service;
mod standby;
mod templates;

use anyhow::Context;
use node::{Node, NodeOptions, Role};
use registry::BranchRegistry;
use std::{sync::Arc, time::Duration};

/// A flush at shutdown only shortens the next start, because the archive holds the log.
const SHUTDOWN_FLUSH_TIMEOUT: Duration = Duration::from_secs(3);
const IDLE_EVICTION_INTERVAL: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,
    #[command(flatten)]
    pub memory: memory::MemoryOptions,
    #[command(flatten)]
    pub store: layers::StoreOptions,
    #[command(flatten)]
    pub branches: BranchTimeouts,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct BranchTimeouts {
    /// Flush and close a branch after this time without a request and without new log
    #[arg(long, env = "BUNTING_PAGE_IDLE_TIMEOUT", default_value = "60s", value_parser = humantime::parse_duration)]
    pub idle_timeout: Duration,
    /// Flush an open branch's buffered versions at least this often
    #[arg(long, env = "BUNTING_PAGE_FLUSH_INTERVAL", default_value = "5m", value_parser = humantime::parse_duration)]
    pub flush_interval: Duration,
}

pub async fn run_node(options: Options) -> anyhow::Result<()> {
    let plan = options.memory.divide_budget(options.store)?;
    if !plan.allows_huge_pages {
        rustix::thread::disable_transparent_huge_pages(true)?;
    }
    let node = Node::start(Role::PageNode, options.node).await?;
    let registry = start_background_tasks(&node, options.branches, &plan)?;
    let shared_registry = registry.clone();
    let list_used_nodes = move || {
        let branches = shared_registry.list_branches();
        branches
            .iter()
            .flat_map(|branch| branch.list_log_nodes())
            .collect()
    };
    tasks::spawn_critical_loop(
        "the reachability monitor",
        node::watch_reachability(node.clone(), &[Role::LogNode], list_used_nodes),
    );
    let router = service::build_router(&registry).limit_response_memory(plan.response_bytes);
    let channels = channels::ChannelServer::create_handler(registry.clone(), plan.budget.as_u64());
    node.serve_requests(router.route_streams(channels), None)
        .await?;
    if tokio::time::timeout(SHUTDOWN_FLUSH_TIMEOUT, registry.flush_all())
        .await
        .is_err()
    {
        tracing::warn!("stopping with unflushed versions, which the next owner ingests again");
    }
    Ok(())
}

/// Ingest, uploads and warming take milliseconds between yields. While a worker runs such a task, its
/// runtime may poll no socket, so they get a runtime of their own (journal/page-miss.md).
fn start_background_tasks(
    node: &Node,
    timeouts: BranchTimeouts,
    plan: &memory::MemoryPlan,
) -> anyhow::Result<Arc<BranchRegistry>> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.thread_name("background").enable_all().build()?;
    let _runtime_guard = Box::leak(Box::new(runtime)).enter();
    tasks::spawn_critical_loop("memory release", node::release_freed_memory());
    let directory = node.data_directory.join("layers");
    let store = layers::Store::new(node.objects.clone(), &directory, plan.store.clone())
        .with_context(|| format!("cannot use {}", directory.display()))?;
    let nodes = node.directory.clone();
    store.set_backup_source(Box::new(move |key| {
        let nodes = nodes.clone();
        Box::pin(async move { nodes.fetch_backup_object(key).await })
    }));
    let limited_store = store.clone();
    node::limit_resident_memory(plan.budget.as_u64(), move |byte_count| {
        limited_store.set_memory_deficit(byte_count)
    })?;
    tasks::spawn_critical_loop("idle tenant eviction", evict_idle_tenants(store.clone()));
    tasks::spawn_critical_loop(
        "the sweep of purged files",
        purged_files::sweep_purged_files(store.clone(), node.objects.clone()),
    );
    let registry = BranchRegistry::new(node.clone(), store, timeouts, plan);
    coverage::start_coverage(&registry);
    let preloading_registry = registry.clone();
    tokio::spawn(async move { preloading_registry.templates.preload_templates().await });
    Ok(registry)
}

async fn evict_idle_tenants(store: layers::Store) {
    loop {
        tokio::time::sleep(IDLE_EVICTION_INTERVAL).await;
        tokio::task::block_in_place(|| store.evict_idle_tenants());
    }
}
