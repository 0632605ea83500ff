//! Restores and reads after every page node and compute host has lost its disk and memory. The
//! source is suspended meanwhile, since its compute is among them.

use std::time::{Duration, Instant};

use anyhow::ensure;
use jiff::Timestamp;
use tokio_postgres::Client;

use super::{LedgerOptions, OpenCopy, add_restore_figures};
use crate::ledger::{Depth, choose_instant};
use crate::report::Figures;
use crate::systems::System;

const POINT_READ_COUNT: usize = 2000;
const PAGE_BYTES: i64 = 8192;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    #[command(flatten)]
    ledger: LedgerOptions,
    /// Restores, each after emptying the caches
    #[arg(long = "restores", value_name = "N", default_value_t = 10)]
    restore_count: u32,
    /// Choose instants from this first part of the history, in percent
    #[arg(long, value_name = "P", default_value_t = 100, value_parser = clap::value_parser!(u8).range(0..=100))]
    oldest_percent: u8,
    /// Time between the end of the load and the first restore, for compaction
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    idle_time: Duration,
}

pub(crate) async fn run(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let bunting = system.get_bunting()?;
    let (source, ledger) = options.ledger.create_ledger(system).await?;
    eprintln!("committing for {:?}", options.ledger.duration);
    let start = Timestamp::now();
    let load = ledger
        .start_load(&source.url, options.ledger.get_load_options())
        .await?;
    tokio::time::sleep(options.ledger.duration).await;
    load.stop().await?;
    let end = start + Timestamp::now().duration_since(start) * options.oldest_percent.into() / 100;
    tokio::time::sleep(options.idle_time).await;
    bunting.suspend_compute(&source).await?;
    system.finish_loading(std::slice::from_ref(&source)).await?;
    let choose_time = || choose_instant(system.get_oldest_instant(start).min(end), end);

    let (mut restores, mut request_count) = (Vec::new(), 0);
    for index in 0..options.restore_count {
        bunting.empty_caches().await?;
        let earlier_request_count = bunting.count_object_requests().await?;
        let copy = OpenCopy::restore(system, &source, &ledger, choose_time()).await?;
        request_count += bunting.count_object_requests().await? - earlier_request_count;
        eprintln!("restore {index}: {:?}", copy.phase_ends);
        restores.push(
            copy.check_and_delete(system, &ledger, Depth::Sample)
                .await?,
        );
    }
    let mut figures = Figures::default();
    add_restore_figures(&mut figures, "cold_restore", &restores);
    figures.add(
        "object_requests_per_restore",
        request_count as f64 / restores.len() as f64,
    );

    bunting.empty_caches().await?;
    let copy = OpenCopy::restore(system, &source, &ledger, choose_time()).await?;
    let table_bytes = measure_scan(&copy.client, options, "cold_scan", &mut figures).await?;
    figures.add("table_mb", table_bytes as f64 / 1e6);
    // New copies of the same instant have empty computes, and a page node that has read the layers.
    let time = copy.time;
    copy.check_and_delete(system, &ledger, Depth::Full).await?;
    let copy = OpenCopy::restore(system, &source, &ledger, time).await?;
    figures.add_latencies(
        "point_read",
        measure_point_reads(&copy.client, table_bytes).await?,
    );
    let copy = OpenCopy::restore(system, &source, &ledger, time).await?;
    measure_scan(&copy.client, options, "warm_scan", &mut figures).await?;
    Ok(figures)
}

/// Returns the table's size.
async fn measure_scan(
    client: &Client,
    options: &Options,
    name: &str,
    figures: &mut Figures,
) -> anyhow::Result<i64> {
    let sql = "SELECT count(*), pg_relation_size('accounts'), sum(balance) FROM accounts";
    let started_at = Instant::now();
    let row = client.query_one(sql, &[]).await?;
    let seconds = started_at.elapsed().as_secs_f64();
    let (row_count, table_bytes): (i64, i64) = (row.get(0), row.get(1));
    let expected = i64::from(options.ledger.account_count);
    ensure!(
        row_count == expected,
        "the scan found {row_count} rows, expected {expected}"
    );
    figures.add(
        format!("{name}_mb_per_s"),
        table_bytes as f64 / 1e6 / seconds,
    );
    Ok(table_bytes)
}

/// Times queries that each read one page, which the compute has not read before.
async fn measure_point_reads(client: &Client, table_bytes: i64) -> anyhow::Result<Vec<Duration>> {
    let statement = client
        .prepare("SELECT id FROM accounts WHERE ctid = $1::text::tid")
        .await?;
    let page_count = (table_bytes / PAGE_BYTES) as usize;
    let pages = rand::seq::index::sample(
        &mut rand::rng(),
        page_count,
        POINT_READ_COUNT.min(page_count),
    );
    let mut latencies = Vec::new();
    for page in pages {
        let started_at = Instant::now();
        client.query(&statement, &[&format!("({page},1)")]).await?;
        latencies.push(started_at.elapsed());
    }
    Ok(latencies)
}
