//! A quiet tenant's latencies while a neighbour on the same nodes floods the log or scans cold pages.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use jiff::Timestamp;

use super::{Branch, Fleet, measure_time};
use crate::ledger::{Depth, Ledger, LoadOptions};
use crate::report::Figures;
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
const FLOOD_BATCH_SIZE: usize = 200;
const READ_INTERVAL: Duration = Duration::from_millis(5);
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
}

struct Tenant {
    main: Branch,
    ledger: Ledger,
}

async fn create_tenant(
    fleet: &Fleet,
    name: &str,
    account_count: i32,
    settings: api::TenantSettings,
) -> anyhow::Result<Tenant> {
    let main = fleet.create_tenant(name).await?;
    let ledger = Ledger::create(&main.url, account_count, 8).await?;
    fleet.change_settings(name, &settings).await?;
    fleet.control_compute(&main, "restart", false).await?;
    Ok(Tenant { main, ledger })
}

pub(crate) async fn run(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let fleet = &Fleet::connect_local(system)?;
    let writer = create_tenant(fleet, "writer", 5000, Default::default()).await?;
    let small_cache = api::TenantSettings {
        shared_buffers_bytes: Some(SMALL_CACHE_BYTES),
        disk_budget_bytes: Some(SMALL_CACHE_BYTES),
        ..Default::default()
    };
    let reader = create_tenant(fleet, "reader", options.account_count / 4, small_cache).await?;
    let limits = api::TenantSettings {
        log_bytes_per_second: options.log_rate.map(|size| size.0),
        page_reads_per_second: options.page_read_rate,
        ..Default::default()
    };
    let noisy = create_tenant(fleet, "noisy", options.account_count, limits).await?;
    writer
        .ledger
        .check_and_reconcile(&crate::connect(&writer.main.url).await?)
        .await?;
    let mut figures = Figures::default();
    let measure = async |label| measure_quiet_tenants(&writer, &reader, options, label).await;
    // The set-up's own flushes and compaction end during this first, unreported phase.
    measure("warm-up").await?;
    figures.append(measure("alone").await?);

    let (mut scan_count, scan_start) = (0, Instant::now());
    let scan = async {
        while scan_start.elapsed() < options.duration {
            // Each start has an empty cache, so every page comes from the page node.
            fleet.control_compute(&noisy.main, "restart", true).await?;
            let client = crate::connect(&noisy.main.url).await?;
            let count: i64 = client
                .query_one("SELECT count(balance) FROM accounts", &[])
                .await?
                .get(0);
            anyhow::ensure!(
                count == i64::from(options.account_count),
                "the scan found {count} rows"
            );
            scan_count += 1;
        }
        Ok(())
    };
    figures.append(tokio::try_join!(measure("scan"), scan)?.0);
    let scanned_megabytes = f64::from(scan_count) * f64::from(options.account_count) * 4096e-6;
    figures.add(
        "scan.noisy_mb_per_s",
        scanned_megabytes / scan_start.elapsed().as_secs_f64(),
    );

    let flood = noisy
        .ledger
        .start_batched_load(&noisy.main.url, FLOOD_LOAD, FLOOD_BATCH_SIZE)
        .await?;
    figures.append(measure("flood").await?);
    let count = noisy.ledger.count_acknowledged();
    flood.stop().await?;
    figures.add(
        "flood.noisy_tps",
        count as f64 / options.duration.as_secs_f64(),
    );
    for tenant in [&writer, &noisy] {
        let client = crate::connect(&tenant.main.url).await?;
        tenant
            .ledger
            .check_copy(&client, Timestamp::MAX, Depth::Full)
            .await?;
    }
    Ok(figures)
}

/// Measures one tenant's commits, and another's point reads, most of which miss its cache.
async fn measure_quiet_tenants(
    writer: &Tenant,
    reader: &Tenant,
    options: &Options,
    label: &str,
) -> anyhow::Result<Figures> {
    eprintln!("measuring the quiet tenants ({label})");
    let client = crate::connect(&reader.main.url).await?;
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
    load.stop().await?;
    let commits = writer.ledger.find_commits(start, Timestamp::now());
    let mut figures = Figures::default();
    figures.add_latencies(
        &format!("{label}.commit"),
        commits.iter().map(get_latency).collect(),
    );
    figures.add_latencies(&format!("{label}.read"), reads);
    Ok(figures)
}
