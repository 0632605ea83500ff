//! The control plane: the REST API, placement, failover, repair and retention.
//!
//! A controller needs no state of its own. Every decision is a compare-and-swap in the catalog, so
//! any controller serves any request, and background work is safe when two of them run it.
//! Restores, fences, moves, membership changes and horizons are decided in `control_protocol`.

mod activity;
mod archive_ends;
mod archived_positions;
mod backup_status;
mod balancing;
mod branches;
#[allow(dead_code)]
mod changes;
mod cleanup_clock;
mod dns;
mod early_start;
mod environment;
mod format_version;
mod former_values;
mod health;
mod history_leases;
mod http;
mod instants;
mod jobs;
mod journal_erasures;
mod late_placement;
mod maintenance;
mod maintenance_job;
mod missed_purges;
mod nodes;
mod parking;
mod promotion;
mod protection;
mod purge;
mod rebalancing;
mod record_keeper;
mod reingest;
mod repair;
mod repair_pass;
mod repair_status;
mod replicas;
mod request_clock;
mod routes;
mod scrub;
mod service_sessions;
mod shared_state;
mod shedding;
mod stored_window;
mod templates;
mod tenant_deletion;
mod tenants;
mod token_watch;
mod tokens;
mod trailing_log;
mod verify;
mod version_file;

use catalog::{Catalog, ClusterRecord};
use control_protocol::window::{self, Retention};
use health::Health;
use node::{Node, NodeOptions, Role, Secret, TlsOptions};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use std::{
    net::SocketAddr,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};
use types::Timestamp;
use version_file::LocalVersions;

const API_TOKEN_BYTES_MIN: usize = 16;
const SCHEDULED_TENANTS_CACHED_MAX: usize = 100_000;
const FAILOVERS_CACHED_MAX: usize = 10_000;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,
    /// The IP:PORT of the REST API
    #[arg(long, env = "BUNTING_API_LISTEN")]
    pub api_listen: SocketAddr,
    /// The operator's API token, at least 16 bytes, which reaches every tenant
    #[arg(long, env = "BUNTING_API_TOKEN", hide_env_values = true)]
    pub api_token: Secret,
    #[command(flatten)]
    pub tls: TlsOptions,
    /// How far back a restore reaches in a new cluster. It never shortens the stored window; see
    /// `bunting retention` [default: 7d]
    #[arg(long = "retention", env = "BUNTING_RETENTION", value_name = "DURATION", value_parser = window::parse_retention)]
    pub retention_flag: Option<Retention>,
    /// Set by `bunting up`, which has passed the same --retention since it created the cluster.
    #[arg(long, env = "BUNTING_IS_RETENTION_UNCHANGED", hide = true)]
    pub is_retention_unchanged: bool,
    /// The HOST:PORT of a proxy, for branch URLs; each tenant's URLs name one of them
    #[arg(
        long = "proxy-address",
        env = "BUNTING_PROXY_ADDRESS",
        required_unless_present = "branch_domain",
        value_delimiter = ','
    )]
    pub proxy_addresses: Vec<String>,
    #[command(flatten)]
    pub dns: dns::DnsOptions,
    /// How long a log node may be down before its logs are copied to another
    #[arg(long, env = "BUNTING_LOG_REPAIR_DELAY", default_value = "30s", value_parser = humantime::parse_duration)]
    pub log_repair_delay: Duration,
    /// How many logs per second are copied to other log nodes
    #[arg(long, env = "BUNTING_LOG_REPAIR_RATE", default_value = "1000")]
    pub log_repair_rate: std::num::NonZeroU32,
    /// How many tenants a repair reads or moves at once; eight times as many change their log nodes
    #[arg(long, env = "BUNTING_REPAIR_CONCURRENCY", default_value = "128")]
    pub repair_concurrency: std::num::NonZeroUsize,
    /// How long a branch is suspended before its log is parked, and needs no log nodes until it wakes
    #[arg(long, env = "BUNTING_PARK_AFTER", default_value = "1h", value_parser = humantime::parse_duration)]
    pub park_after: Duration,
    #[command(flatten)]
    pub balancing: balancing::BalancingOptions,
    #[command(flatten)]
    pub scrub: scrub::ScrubOptions,
}

/// The clients and caches of this process. Each job is a module of functions that take it.
struct Controller {
    weak_self: Weak<Self>,
    journal_erasures: journal_erasures::JournalErasures,
    options: Options,
    node: Node,
    catalog: Arc<Catalog>,
    logs: log_client::LogClient,
    health: Health,
    archive_ends: archive_ends::ArchiveEnds,
    tenant_index: dns::TenantIndex,
    repair_rate: environment::RepairRate,
    /// The tenants that are being repaired ahead of a pass.
    urgent_repairs: Mutex<std::collections::HashSet<String>>,
    rate_limits: http::RateLimits,
    /// The last cluster record that was read.
    cluster: Mutex<ClusterRecord>,
    /// By tenant name, the due time of a maintenance job that is known to be scheduled.
    scheduled_jobs: Cache<String, Timestamp>,
    failovers: Cache<types::BranchId, control_protocol::reversed_failovers::Failover>,
    collections: maintenance_job::Collections,
    purges: purge::Purges,
    promotion_locks: promotion::PromotionLocks,
}

pub async fn run_node(options: Options) -> anyhow::Result<()> {
    anyhow::ensure!(
        options.api_token.expose_value().trim().len() >= API_TOKEN_BYTES_MIN,
        "--api-token needs at least {API_TOKEN_BYTES_MIN} bytes"
    );
    let node = Node::start(Role::Controller, options.node.clone()).await?;
    node.update_condition(|condition| condition.marks_revocations = true);
    let tls = options.tls.load_server_config(options.api_listen)?;
    let listener = node::bind_listener(options.api_listen)?;
    let controller = Arc::new_cyclic(|weak_self| Controller {
        weak_self: weak_self.clone(),
        journal_erasures: Default::default(),
        repair_rate: environment::RepairRate::new(options.log_repair_rate),
        options,
        catalog: Catalog::with_format(&node.objects, node.format.clone()),
        logs: log_client::LogClient::new(node.client.clone()),
        health: Health::default(),
        archive_ends: Default::default(),
        tenant_index: Default::default(),
        urgent_repairs: Mutex::default(),
        rate_limits: http::RateLimits::default(),
        cluster: Mutex::default(),
        scheduled_jobs: Cache::new(SCHEDULED_TENANTS_CACHED_MAX),
        failovers: Cache::new(FAILOVERS_CACHED_MAX),
        collections: Default::default(),
        purges: Default::default(),
        promotion_locks: Default::default(),
        node: node.clone(),
    });
    let versions = LocalVersions::open(node.data_directory.join(node::CATALOG_VERSIONS_FILE_NAME));
    controller.catalog.set_version_file(versions.clone());
    tasks::spawn_critical_loop(
        "the file of catalog versions",
        versions.clone().write_changes(),
    );
    node.set_copy_check(Arc::new(move |objects| {
        Box::pin(versions.clone().check_copy(objects))
    }));
    let keeper = record_keeper::LogNodeKeeper::new(&controller);
    controller.catalog.set_keeper(Box::new(keeper.clone()));
    tasks::spawn_critical_loop("the list of log nodes", keeper.repeat_announcements());
    tasks::spawn_critical_loop(
        "the copies of tenant versions",
        controller.catalog.clone().track_versions(),
    );
    tasks::spawn_critical_loop(
        "the index of active tenants",
        activity::store_activations(controller.clone(), controller.catalog.watch_activations()),
    );
    let router = jobs::create_router()
        .add_route(controller.clone(), routes::get_compute_spec)
        .add_route(controller.clone(), routes::reread_tenant)
        .add_route(controller.clone(), instants::resolve_instant)
        .add_route(controller.clone(), instants::renew_instant)
        .add_route(controller.clone(), replicas::resolve_replicas)
        .add_route(controller.clone(), dns::resolve_host_name)
        .add_route(controller.clone(), dns::find_tenant_name)
        .add_route(controller.clone(), routes::designate_successor)
        .add_route(controller.clone(), routes::resolve_successors)
        .add_route(controller.clone(), routes::read_current_log);
    let background = async {
        let prepare = async {
            check_object_store(&node).await?;
            stored_window::store_retention_flag(&controller).await
        };
        node.shutdown
            .run_until_cancelled(prepare)
            .await
            .transpose()?;
        dns::wait_for_label_key(&controller).await;
        tasks::spawn_critical_loop("node discovery", health::watch_nodes(controller.clone()));
        tasks::spawn_critical_loop(
            "the template builder",
            templates::build_missing_templates(controller.clone()),
        );
        tasks::spawn_critical_loop(
            "balancing",
            balancing::balance_page_nodes(controller.clone()),
        );
        tasks::spawn_critical_loop(
            "the return of shards",
            balancing::return_shards(controller.clone()),
        );
        tasks::spawn_critical_loop("shedding", shedding::shed_computes(controller.clone()));
        tasks::spawn_critical_loop("evacuation", shedding::evacuate_hosts(controller.clone()));
        tasks::spawn_critical_loop("repair", repair::watch_topology(controller.clone()));
        let lag_gauge = backup_status::update_lag_gauge(controller.node.clone());
        tasks::spawn_critical_loop("the backup's lag", lag_gauge);
        tasks::spawn_critical_loop("the scrubber", scrub::scrub_store(controller.clone()));
        tasks::spawn_critical_loop("parking", parking::park_idle_logs(controller.clone()));
        tasks::spawn_critical_loop(
            "the scan of all tenants",
            activity::scan_tenants_periodically(controller.clone()),
        );
        tasks::spawn_critical_loop(
            "maintenance",
            maintenance::run_maintenance(controller.clone()),
        );
        node.serve_requests(router, None).await
    };
    let api = async {
        dns::wait_for_label_key(&controller).await;
        wait_for_discovery(&controller).await;
        http::serve_api(controller.clone(), listener, tls).await
    };
    tokio::try_join!(background, api, dns::serve_zone(controller.clone()))?;
    node.record_last_heartbeat().await;
    Ok(())
}

/// Leaves the first requests in the listener's backlog, so that none is refused only because this
/// controller has not found the other nodes yet.
async fn wait_for_discovery(controller: &Controller) {
    const TIMEOUT: Duration = Duration::from_secs(3);
    const POLL_INTERVAL: Duration = Duration::from_millis(10);
    let started_at = Instant::now();
    while controller.check_readiness().is_err() && started_at.elapsed() < TIMEOUT {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Waits through an outage, and refuses a store whose conditional writes do not work.
async fn check_object_store(node: &Node) -> anyhow::Result<()> {
    loop {
        match node.objects.check_conditional_writes().await {
            Err(error @ object_client::Error::Unavailable { .. }) => {
                tracing::warn!(%error, "waiting for the object store");
            }
            result => return Ok(result?),
        }
    }
}
