//! Restores and reads after every page node and compute host has lost its disk and memory. The
//! source is suspended meanwhile, since its compute is among them.

use std::time::{Duration, Instant};

use anyhow::ensure;
use jiff::Timestamp;
use local_cluster::{Role, Signal};
use tokio_postgres::{Client, Row};

use super::{LedgerOptions, OpenCopy, add_restore_figures, choose_early_instant};
use crate::ledger::Depth;
use crate::report::Figures;
use crate::shape::Shape;
use crate::systems::System;

pub(super) const CACHING_ROLES: [Role; 2] = [Role::ComputeHost, Role::PageNode];
const POINT_READ_COUNT: i64 = 2000;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    #[command(flatten)]
    ledger: LedgerOptions,
    #[command(flatten)]
    shape: Shape,
    /// Restores with warm caches, and as many that each follow the emptying of the caches
    #[arg(long = "restores", value_name = "N", default_value_t = 10)]
    restore_count: u32,
    /// Choose instants from this first part of the restorable history, in percent
    #[arg(long, value_name = "P", default_value_t = 100, value_parser = clap::value_parser!(u8).range(0..=100))]
    oldest_percent: u8,
    /// Time between the end of the load and the first restore, for compaction
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    idle_time: Duration,
    /// Skip the scans and the point reads
    #[arg(long)]
    only_restores: bool,
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let bunting = system.get_bunting()?;
    let (source, ledger) = options.ledger.create_ledger(system).await?;
    options.shape.apply_to_database(system, &source).await?;
    eprintln!("committing for {:?}", options.ledger.duration);
    let load = ledger
        .start_load(&source.url, options.ledger.get_load_options())
        .await?;
    let start = Timestamp::now();
    tokio::time::sleep(options.ledger.duration).await;
    load.stop_writers().await?;
    let end = Timestamp::now();
    tokio::time::sleep(options.idle_time).await;
    bunting.suspend_compute(&source).await?;
    let mut figures = Figures::default();
    let empty_caches = || bunting.empty_caches(&CACHING_ROLES, Signal::TERM);
    system.finish_loading().await?;
    let choose_time = || {
        choose_early_instant(
            system.get_oldest_instant(start)..end,
            options.oldest_percent,
        )
    };

    for (name, is_cold) in [("warm_restore", false), ("cold_restore", true)] {
        let (mut restores, mut request_count) = (Vec::new(), 0);
        for index in 0..options.restore_count {
            if is_cold {
                empty_caches().await?;
            }
            let earlier_request_count = bunting.count_object_requests().await?;
            let copy = OpenCopy::restore(system, &source, &ledger, choose_time()).await?;
            request_count += bunting.count_object_requests().await? - earlier_request_count;
            eprintln!("{name} {index}: {:.0?}", copy.phase_ends);
            options.shape.check_copy(&copy.client).await?;
            restores.push(
                copy.check_and_delete(system, &ledger, Depth::Sample)
                    .await?,
            );
        }
        add_restore_figures(&mut figures, name, &restores);
        let requests_per_restore = request_count as f64 / restores.len() as f64;
        figures.add_figure(format!("{name}_object_requests"), requests_per_restore);
    }
    if options.only_restores {
        return Ok(figures);
    }

    empty_caches().await?;
    let copy = OpenCopy::restore(system, &source, &ledger, choose_time()).await?;
    let table_bytes = measure_scan(&copy.client, options, "cold_scan", &mut figures).await?;
    figures.add_figure("table_mb", table_bytes as f64 / 1e6);
    // New copies of the same instant have empty computes, and a page node that has read the layers.
    let (time, accounts) = (copy.time, sample_accounts(&copy.client).await?);
    copy.check_and_delete(system, &ledger, Depth::Full).await?;
    let copy = OpenCopy::restore(system, &source, &ledger, time).await?;
    for name in ["point_read", "cached_point_read"] {
        figures.add_latencies(name, measure_point_reads(&copy.client, &accounts).await?);
    }
    let copy = OpenCopy::restore(system, &source, &ledger, time).await?;
    measure_scan(&copy.client, options, "warm_scan", &mut figures).await?;

    empty_caches().await?;
    let copy = OpenCopy::restore(system, &source, &ledger, time).await?;
    let duration = measure_index_scan(&copy.client, &accounts).await?;
    figures.add_figure(
        "cold_index_scan_rows_per_s",
        accounts.len() as f64 / duration.as_secs_f64(),
    );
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
    figures.add_figure(
        format!("{name}_mb_per_s"),
        table_bytes as f64 / 1e6 / seconds,
    );
    Ok(table_bytes)
}

/// An account's `ctid`, ID and balance.
type AccountAddress = (String, i32, i64);

/// Returns one account from each of some random pages, in random order.
async fn sample_accounts(client: &Client) -> anyhow::Result<Vec<AccountAddress>> {
    let sql = "SELECT * FROM (
                   SELECT DISTINCT ON ((ctid::text::point)[0]) ctid::text, id, balance FROM accounts
               ) pages ORDER BY random() LIMIT $1";
    let rows = client.query(sql, &[&POINT_READ_COUNT]).await?;
    let to_address = |row: &Row| (row.get(0), row.get(1), row.get(2));
    Ok(rows.iter().map(to_address).collect())
}

/// Times queries that each read one page, which the compute has not read before.
async fn measure_point_reads(
    client: &Client,
    accounts: &[AccountAddress],
) -> anyhow::Result<Vec<Duration>> {
    let sql = "SELECT id, balance FROM accounts WHERE ctid = $1::text::tid";
    let statement = client.prepare(sql).await?;
    let mut latencies = Vec::new();
    for (ctid, id, balance) in accounts {
        let started_at = Instant::now();
        let row = client.query_one(&statement, &[ctid]).await?;
        latencies.push(started_at.elapsed());
        let found: (i32, i64) = (row.get(0), row.get(1));
        ensure!(
            found == (*id, *balance),
            "row {ctid} is {found:?}, expected ({id}, {balance})"
        );
    }
    Ok(latencies)
}

/// Times one query that looks `accounts` up by ID, in random order and without a prefetch hint.
async fn measure_index_scan(
    client: &Client,
    accounts: &[AccountAddress],
) -> anyhow::Result<Duration> {
    let (ids, expected): (Vec<i32>, Vec<i64>) = accounts.iter().map(|row| (row.1, row.2)).unzip();
    let sql = "SELECT (SELECT balance FROM accounts WHERE id = key) FROM unnest($1::integer[]) key";
    let started_at = Instant::now();
    let rows = client.query(sql, &[&ids]).await?;
    let duration = started_at.elapsed();
    let found: Vec<i64> = rows.iter().map(|row| row.get(0)).collect();
    ensure!(
        found == expected,
        "the index scan found other balances than the sequential scan"
    );
    Ok(duration)
}
