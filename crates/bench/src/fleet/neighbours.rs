//! A quiet tenant's latencies while a neighbour on the same nodes floods the log or scans cold pages.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use jiff::Timestamp;

use super::{Branch, Fleet, layout::Layout, measure_time};
use crate::ledger::{Depth, Ledger, LoadOptions};
use crate::report::{Figures, find_percentile};
use crate::scenarios::main_job::get_latency;
use crate::systems::System;

const QUIET_LOAD: LoadOptions = LoadOptions {
    zipf_exponent: 0.8,
    rate: Some(500.0),
    is_interactive: false,
};
const FLOOD_LOAD: LoadOptions = LoadOptions {
    rate: None,
    ..QUIET_LOAD
};
/// Each has 128 ms for a commit, so a slow commit does not delay the next one.
const QUIET_CONNECTION_COUNT: usize = 64;
const FLOOD_CONNECTION_COUNT: usize = 8;
const FLOOD_BATCH_SIZE: usize = 200;
const READ_INTERVAL: Duration = Duration::from_millis(5);
/// Before the scan. One more follows it, and the lowest p99 of all is the reference.
const IDLE_PHASE_COUNT: usize = 3;
const OPERATION_NAMES: [&str; 2] = ["commit", "read"];
const SMALL_CACHE_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    /// Rows of the noisy tenant, at 4 kB each; the reading tenant has a quarter as many
    #[arg(long = "accounts", value_name = "N", default_value_t = 250_000, value_parser = clap::value_parser!(i32).range(4..))]
    account_count: i32,
    /// How long each phase runs
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The noisy tenant's limit on log per second [default: none]
    #[arg(long, value_name = "SIZE")]
    log_rate: Option<ByteSize>,
    /// The noisy tenant's limit on page reads per second [default: none]
    #[arg(long, value_name = "N")]
    page_read_rate: Option<u64>,
    /// What the quiet tenants share with the noisy one
    #[arg(long = "share", default_value = "all")]
    pub layout: Layout,
    /// Use the running cluster
    #[arg(long = "running")]
    pub uses_running_cluster: bool,
    #[command(flatten)]
    service: local_cluster::ServiceOptions,
}

struct Tenant {
    main: Branch,
    ledger: Ledger,
}

async fn load_tenant(
    fleet: &Fleet,
    mut main: Branch,
    account_count: i32,
    connection_count: usize,
    settings: api::TenantSettings,
) -> anyhow::Result<Tenant> {
    main.url = main.get_bulk_url().to_owned();
    let ledger = Ledger::create(&main.url, account_count, connection_count).await?;
    fleet.change_settings(&main.tenant, &settings).await?;
    fleet.control_compute(&main, "restart", false).await?;
    Ok(Tenant { main, ledger })
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    measure_phases(&Fleet::connect_local(system)?, options).await
}

pub(crate) async fn run_on_service(options: &Options) -> anyhow::Result<Figures> {
    let service = options.service.connect_service()?;
    measure_phases(&Fleet { service }, options).await
}

async fn measure_phases(fleet: &Fleet, options: &Options) -> anyhow::Result<Figures> {
    let noisy = fleet.create_unique_tenant("noisy").await?;
    let create = |prefix| fleet.create_neighbour(prefix, &noisy, options.layout);
    let (writer, reader) = tokio::try_join!(create("writer"), create("reader"))?;
    let writer = load_tenant(
        fleet,
        writer,
        5000,
        QUIET_CONNECTION_COUNT,
        Default::default(),
    )
    .await?;
    let small_cache = api::TenantSettings {
        shared_buffers_bytes: Some(SMALL_CACHE_BYTES),
        disk_budget_bytes: Some(SMALL_CACHE_BYTES),
        ..Default::default()
    };
    let reader = load_tenant(fleet, reader, options.account_count / 4, 1, small_cache).await?;
    let limits = api::TenantSettings {
        log_bytes_per_second: options.log_rate.map(|size| size.0),
        page_reads_per_second: options.page_read_rate,
        ..Default::default()
    };
    let noisy = load_tenant(
        fleet,
        noisy,
        options.account_count,
        FLOOD_CONNECTION_COUNT,
        limits,
    )
    .await?;
    writer
        .ledger
        .check_and_reconcile(&crate::connect_client(&writer.main.url).await?)
        .await?;
    let measure = async |label| measure_quiet_tenants(&writer, &reader, options, label).await;
    let mut figures = Figures::default();

    // The set-up's flushes and compaction would raise the reference, and so hide interference.
    let mut alone = measure("alone").await?;
    for _ in 1..IDLE_PHASE_COUNT {
        alone.keep_lower(measure("alone").await?);
    }
    let (scan, scan_rate) =
        tokio::try_join!(measure("scan"), repeat_cold_scan(fleet, &noisy, options))?;
    figures.add_figure("scan.noisy_mb_per_s", scan_rate / 1e6);
    alone.keep_lower(measure("alone").await?);

    let load = noisy
        .ledger
        .start_batched_load(&noisy.main.url, FLOOD_LOAD, FLOOD_BATCH_SIZE)
        .await?;
    let flood = measure("flood").await?;
    let transaction_count = noisy.ledger.count_acknowledged();
    load.stop_writers().await?;
    figures.add_figure(
        "flood.noisy_tps",
        transaction_count as f64 / options.duration.as_secs_f64(),
    );

    for tenant in [&writer, &reader] {
        fleet
            .check_layout(&tenant.main, &noisy.main, options.layout)
            .await?;
    }
    for (index, operation) in OPERATION_NAMES.into_iter().enumerate() {
        figures.add_latencies(&format!("alone.{operation}"), alone.0[index].clone());
        for (label, latencies) in [("scan", &scan), ("flood", &flood)] {
            figures.add_latencies(&format!("{label}.{operation}"), latencies.0[index].clone());
            let ratio = latencies
                .get_p99(index)
                .div_duration_f64(alone.get_p99(index));
            figures.add_figure(format!("{label}.{operation}_p99_ratio"), ratio);
        }
    }
    for tenant in [&writer, &noisy] {
        let client = crate::connect_client(&tenant.main.url).await?;
        tenant
            .ledger
            .check_copy(&client, Timestamp::MAX, Depth::Full)
            .await?;
    }
    for tenant in [writer, reader, noisy] {
        fleet.delete_tenant(&tenant.main.tenant).await?;
    }
    Ok(figures)
}

/// Returns the bytes per second, over the time of the scans and of the restarts between them.
async fn repeat_cold_scan(fleet: &Fleet, noisy: &Tenant, options: &Options) -> anyhow::Result<f64> {
    let (mut scan_count, started_at) = (0, Instant::now());
    while started_at.elapsed() < options.duration {
        // Each start has an empty cache, so every page comes from the page node.
        fleet.control_compute(&noisy.main, "restart", true).await?;
        let client = crate::connect_client(&noisy.main.url).await?;
        let row_count: i64 = client
            .query_one("SELECT count(balance) FROM accounts", &[])
            .await?
            .get(0);
        anyhow::ensure!(
            row_count == i64::from(options.account_count),
            "the scan found {row_count} rows"
        );
        scan_count += 1;
    }
    let byte_count = f64::from(scan_count) * f64::from(options.account_count) * 4096.0;
    Ok(byte_count / started_at.elapsed().as_secs_f64())
}

/// The sorted samples of each of `OPERATION_NAMES` in one phase.
struct Latencies([Vec<Duration>; 2]);

impl Latencies {
    fn get_p99(&self, index: usize) -> Duration {
        find_percentile(&self.0[index], 99).unwrap_or(Duration::MAX)
    }

    /// Keeps, for each operation, the phase with the lower p99.
    fn keep_lower(&mut self, mut other: Self) {
        for index in 0..OPERATION_NAMES.len() {
            if other.get_p99(index) < self.get_p99(index) {
                self.0[index] = std::mem::take(&mut other.0[index]);
            }
        }
    }
}

/// Measures one tenant's commits, and another's point reads, most of which miss its cache.
async fn measure_quiet_tenants(
    writer: &Tenant,
    reader: &Tenant,
    options: &Options,
    label: &str,
) -> anyhow::Result<Latencies> {
    eprintln!("measuring the quiet tenants ({label})");
    let client = crate::connect_client(&reader.main.url).await?;
    let load = writer
        .ledger
        .start_load(&writer.main.url, QUIET_LOAD)
        .await?;
    let (start, started_at, mut reads) = (Timestamp::now(), Instant::now(), Vec::new());
    while started_at.elapsed() < options.duration {
        let id = rand::random_range(0..options.account_count / 4);
        reads.push(
            measure_time(reader.ledger.check_account(&client, id))
                .await?
                .1,
        );
        tokio::time::sleep(READ_INTERVAL).await;
    }
    load.stop_writers().await?;
    let commits = writer.ledger.find_commits(start, Timestamp::now());
    let mut latencies = Latencies([commits.iter().map(get_latency).collect(), reads]);
    latencies
        .0
        .iter_mut()
        .for_each(|samples| samples.sort_unstable());
    Ok(latencies)
}
