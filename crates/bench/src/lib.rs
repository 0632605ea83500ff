//! `bunting bench`: measurements of the main job, with every answer checked.
//!
//! Each scenario starts its own cluster in a temporary directory, runs, and removes it. With
//! `--peer`, it then runs the same way on stock PostgreSQL.

mod fleet;
mod generator;
mod hosts;
pub mod ledger;
mod node_metrics;
mod page_path;
mod report;
mod scenarios;
mod shape;
mod systems;
mod usage;

use std::path::PathBuf;
use std::sync::LazyLock;

use anyhow::Context;
use bytesize::ByteSize;
use local_cluster::ClusterOptions;
use local_s3::FaultRule;
use tokio_postgres::{Client, Config, NoTls, config::SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

pub use report::Report;
use systems::{Peer, System};

/// The object store's read bandwidth in `bench dense`, at which downloading the database cannot win.
const DENSE_READ_MB_PER_SECOND: u32 = 200;

#[derive(clap::Args)]
#[group(skip)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Options {
    #[command(subcommand)]
    scenario: Option<Scenario>,
    #[command(flatten)]
    main_job: WithSetup<scenarios::main_job::Options>,
}

#[derive(clap::Subcommand)]
enum Scenario {
    /// Commits, restores and scattered reads on a large database with random keys and a small cache
    Dense(Box<DenseOptions>),
    /// Write the database of `bench dense` directly into a running cluster's layers, shard by shard
    Generate(Box<GenerateOptions>),
    /// Restore, scan and point reads with empty page node and compute caches
    Cold(WithSetup<scenarios::cold::Options>),
    /// Restores, reads, starts and cleanup of a tenant that has the objects of seven busy days
    Week(WithSetup<scenarios::week::Options>),
    /// Wake of a suspended branch, to the first query result
    Wake(WithSetup<scenarios::wake::Options>),
    /// Commit latency and recovery times when a node of each role fails under load
    Failover(WithSetup<scenarios::failover::Options>),
    /// Creation, idle cost, restarts and latencies with many tenants and branches
    Fleet(WithSetup<fleet::idle::Options>),
    /// A quiet tenant's latencies beside one that floods the log or scans cold pages
    Neighbours(WithSetup<fleet::neighbours::Options>),
    /// Many tenants' commits, wakes, restarts and restores on a running cluster, which keeps them
    Traffic(fleet::traffic::Options),
    /// One tenant's ingest and scan rates by its number of page shards, at one core for each
    Shards(WithSetup<scenarios::shards::Options>),
    /// The rate at which one page node ingests one branch's log
    Ingest(WithSetup<scenarios::ingest::Options>),
    /// Commits beside rewrites and idle transactions; cascades; temporary tables
    Migrations(WithSetup<scenarios::migrations::Options>),
    /// Requests of 20 small statements, as from an object-relational mapper
    Application(WithSetup<scenarios::application::Options>),
    /// pgbench's load and scripts
    Pgbench(WithSetup<scenarios::pgbench::Options>),
}

#[derive(clap::Args)]
#[group(skip)]
struct WithSetup<T: clap::Args> {
    #[command(flatten)]
    scenario: T,
    #[command(flatten)]
    setup: Setup,
}

#[derive(clap::Args)]
#[group(skip)]
struct DenseOptions {
    #[command(flatten)]
    options: WithSetup<scenarios::dense::Options>,
    /// Use the running cluster, which keeps the tenant dense for the next run
    #[arg(long = "running")]
    uses_running_cluster: bool,
    #[command(flatten)]
    service: local_cluster::ServiceOptions,
}

#[derive(clap::Args)]
#[group(skip)]
struct GenerateOptions {
    #[command(flatten)]
    options: WithSetup<generator::Options>,
    #[command(flatten)]
    service: local_cluster::ServiceOptions,
}

/// The systems to measure and their configuration.
#[derive(clap::Args)]
struct Setup {
    /// Also measure stock PostgreSQL, in each of these configurations
    #[arg(long = "peer", value_name = "KIND", num_args = 0..=1, value_delimiter = ',')]
    #[arg(default_missing_value = "standbys")]
    peers: Vec<Peer>,
    /// Measure the peers only
    #[arg(long, requires = "peers")]
    only_peers: bool,
    /// Where to create the temporary directory. Commit latency depends on this disk
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    directory: PathBuf,
    /// Where to keep the object store's files instead, such as /dev/shm
    #[arg(long, value_name = "DIR")]
    object_store_directory: Option<PathBuf>,
    /// Measure this bunting binary, such as an earlier release [default: this one]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// The major version of PostgreSQL for every system, 15 or 18 [default: the oldest installed,
    /// or the newest of a running cluster]
    #[arg(long, value_name = "VERSION")]
    postgres_version: Option<types::MajorVersion>,
    /// PostgreSQL's shared buffers, the same for every system
    #[arg(long, env = "BUNTING_SHARED_BUFFERS", default_value = "256MiB")]
    shared_buffers: ByteSize,
    /// NAME=VALUE for the postgresql.conf of every system; may be repeated
    #[arg(long = "postgres-setting", value_name = "SETTING")]
    #[arg(env = "BUNTING_POSTGRES_SETTINGS", value_delimiter = ';')]
    postgres_settings: Vec<String>,
    /// The same for the peers only
    #[arg(long = "peer-setting", value_name = "SETTING", requires = "peers")]
    peer_settings: Vec<String>,
    /// Add this round-trip time, such as 1ms, to the path to each log node or standby
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    round_trip: Option<std::time::Duration>,
    /// This setting of each tenant [default: that of a new tenant]
    #[arg(long, value_name = "MODE")]
    read_verification: Option<api::ReadVerification>,
    /// Offer TLS to clients on every system. pgbench then uses it
    #[arg(long)]
    tls: bool,
    /// Request restores through the REST API, which starts no client process on this machine
    #[arg(long = "api")]
    uses_api: bool,
    /// Kill this node of the cluster after the data is loaded, such as log-3; may be repeated
    #[arg(long = "kill-node", value_name = "NAME")]
    killed_nodes: Vec<String>,
    /// The controller adds no standbys, and neither splits nor moves shards.
    #[arg(skip)]
    has_fixed_shards: bool,
    #[command(flatten, next_help_heading = "Cluster")]
    cluster: ClusterOptions,
    #[command(
        flatten,
        next_help_heading = "Object store faults, after the data is loaded"
    )]
    faults: FaultRule,
}

impl Setup {
    fn find_installation(&self) -> anyhow::Result<pg_installation::Installation> {
        let pg_configs = &self.cluster.pg_config;
        let oldest = pg_installation::open_installations(pg_configs, Ok)?
            .into_keys()
            .next();
        pg_installation::find_installation(pg_configs, self.postgres_version.or(oldest))
    }
}

pub async fn run_benchmark(mut options: Options) -> anyhow::Result<Report> {
    use scenarios::{cold, main_job, pgbench, wake};
    match &mut options.scenario {
        None => measure_systems(&options.main_job, main_job::run_scenario).await,
        Some(Scenario::Dense(dense)) => {
            let faults = &mut dense.options.setup.faults;
            if *faults == FaultRule::default() {
                faults.method = Some(local_s3::Method::Get);
                faults.bandwidth_mb = std::num::NonZeroU32::new(DENSE_READ_MB_PER_SECOND);
            }
            let running = dense.uses_running_cluster.then_some(&dense.service);
            measure_systems_on(&dense.options, running, scenarios::dense::run_scenario).await
        }
        Some(Scenario::Generate(generate)) => {
            measure_systems_on(
                &generate.options,
                Some(&generate.service),
                generator::run_step,
            )
            .await
        }
        Some(Scenario::Cold(options)) => measure_systems(options, cold::run_scenario).await,
        Some(Scenario::Failover(options)) => {
            scenarios::failover::add_spare_nodes(&mut options.setup.cluster);
            let running = options.scenario.get_running_cluster();
            measure_systems_on(options, running, scenarios::failover::run_scenario).await
        }
        Some(Scenario::Fleet(options)) => measure_systems(options, fleet::idle::run_scenario).await,
        Some(Scenario::Neighbours(options)) if options.scenario.uses_running_cluster => {
            fleet::neighbours::run_on_service(&options.scenario)
                .await
                .map(Report::from)
        }
        Some(Scenario::Neighbours(options)) => {
            options
                .scenario
                .layout
                .add_nodes(&mut options.setup.cluster);
            // A standby would ingest the flood on the other page node.
            options.setup.has_fixed_shards = true;
            measure_systems(options, fleet::neighbours::run_scenario).await
        }
        Some(Scenario::Traffic(options)) => fleet::traffic::run_scenario(options)
            .await
            .map(Report::from),
        Some(Scenario::Shards(options)) => {
            options.scenario.add_page_nodes(&mut options.setup.cluster);
            options.setup.has_fixed_shards = true;
            measure_systems(options, scenarios::shards::run_scenario).await
        }
        Some(Scenario::Ingest(options)) => {
            measure_systems(options, scenarios::ingest::run_scenario).await
        }
        Some(Scenario::Migrations(options)) => {
            measure_systems(options, scenarios::migrations::run_scenario).await
        }
        Some(Scenario::Week(options)) => {
            options
                .scenario
                .configure_cluster(&mut options.setup.cluster);
            options.setup.has_fixed_shards = true;
            measure_systems(options, scenarios::week::run_scenario).await
        }
        Some(Scenario::Application(options)) => {
            if options.scenario.client_namespace {
                systems::isolate_network().await?;
            }
            measure_systems(options, scenarios::application::run_scenario).await
        }
        Some(Scenario::Wake(options)) => measure_systems(options, wake::run_scenario).await,
        Some(Scenario::Pgbench(options)) => measure_systems(options, pgbench::run_scenario).await,
    }
}

async fn measure_systems<T: clap::Args>(
    options: &WithSetup<T>,
    run_scenario: impl AsyncFn(&System, &T) -> anyhow::Result<report::Figures>,
) -> anyhow::Result<Report> {
    measure_systems_on(options, None, run_scenario).await
}

/// Runs a scenario on each system in turn, so that they never compete for the machine. Without
/// `running`, Bunting is a temporary cluster.
async fn measure_systems_on<T: clap::Args>(
    options: &WithSetup<T>,
    running: Option<&local_cluster::ServiceOptions>,
    run_scenario: impl AsyncFn(&System, &T) -> anyhow::Result<report::Figures>,
) -> anyhow::Result<Report> {
    let setup = &options.setup;
    let bunting = (!setup.only_peers).then_some(None);
    let mut report = Report::default();
    for peer in bunting
        .into_iter()
        .chain(setup.peers.iter().copied().map(Some))
    {
        let name = peer.map_or("bunting", Peer::get_name);
        let system = System::start(peer, setup, running).await?;
        eprintln!("{name}: started in {}", system.get_directory().display());
        let result = run_scenario(&system, &options.scenario).await;
        if result.is_err() {
            system.print_logs();
        }
        report.add_system(name, result.with_context(|| format!("measuring {name}"))?);
    }
    Ok(report)
}

/// A URL that requires TLS is checked against the system's certificate authorities, or those in
/// the file `SSL_CERT_FILE`.
async fn connect_client(url: &str) -> anyhow::Result<Client> {
    static TLS: LazyLock<Option<MakeRustlsConnect>> =
        LazyLock::new(|| Some(MakeRustlsConnect::with_native_certs().ok()?.0));
    let config: Config = url.parse()?;
    if config.get_ssl_mode() != SslMode::Require {
        let (client, connection) = config.connect(NoTls).await?;
        tokio::spawn(connection);
        return Ok(client);
    }
    let (client, connection) = config
        .connect(TLS.clone().context("found no certificate authority")?)
        .await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Runs `command` to its end, and returns its stdout.
async fn run_program(command: &mut tokio::process::Command) -> anyhow::Result<String> {
    let program = command.as_std().get_program().display().to_string();
    let output = command.kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run {program}"))?;
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    anyhow::ensure!(
        output.status.success(),
        "{program}: {}\n{stdout}{stderr}",
        output.status
    );
    Ok(stdout.into_owned())
}
