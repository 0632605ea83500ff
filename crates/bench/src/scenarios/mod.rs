//! What is measured, and the steps that scenarios share.

pub(crate) mod application;
mod backlog;
pub(crate) mod cold;
mod consumer;
pub(crate) mod dense;
pub(crate) mod failover;
pub(crate) mod ingest;
pub(crate) mod main_job;
pub(crate) mod migrations;
pub(crate) mod pgbench;
pub(crate) mod shards;
pub(crate) mod wake;
pub(crate) mod week;
mod wraparound_vacuum;

use std::ops::Range;
use std::time::{Duration, Instant};

use api_client::Method;
use bytesize::ByteSize;
use clap::value_parser;
use jiff::Timestamp;
use tokio_postgres::Client;

use crate::ledger::{DenseLoader, Depth, Ledger, LoadOptions, choose_instant};
use crate::systems::{CheckpointProfile, Database, System};

/// The size of the dense tenant's cache, in percent of its data.
const DENSE_CACHE_PERCENT: f64 = 5.0;
const CACHE_BYTES_MIN: u64 = 32 << 20;
/// How far the clocks of separate machines may differ.
const REMOTE_CLOCK_TOLERANCE: Duration = Duration::from_millis(500);

/// The size and the load of the ledger workload.
#[derive(clap::Args)]
pub(crate) struct LedgerOptions {
    /// Rows in the accounts table, at 4 kB each
    #[arg(long = "accounts", value_name = "N", default_value_t = 250_000, value_parser = value_parser!(i32).range(1..))]
    account_count: i32,
    /// Instead of the accounts table, load the schema of `bench dense` at this size
    #[arg(long = "size", value_name = "SIZE")]
    dense_size: Option<ByteSize>,
    /// The compute's cache once that schema is loaded [default: a twentieth of --size]
    #[arg(long = "compute-cache", value_name = "SIZE")]
    compute_cache_size: Option<ByteSize>,
    /// That cache in percent of --size, such as 0.8
    #[arg(long, value_name = "P", conflicts_with = "compute_cache_size")]
    cache_percent: Option<f64>,
    /// How long the load runs before it is measured
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// Connections that commit
    #[arg(long = "clients", value_name = "N", default_value_t = 96, value_parser = value_parser!(u16).range(1..))]
    client_count: u16,
    /// How long the load runs
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Transactions per second; time spent behind this schedule counts as latency [default: unlimited]
    #[arg(long, value_name = "TPS", value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// The exponent of the accounts' Zipf distribution
    #[arg(long, value_name = "S", default_value_t = 0.8)]
    zipf_exponent: f64,
}

impl LedgerOptions {
    fn get_load_options(&self) -> LoadOptions {
        LoadOptions {
            zipf_exponent: self.zipf_exponent,
            rate: self.rate.map(f64::from),
            is_interactive: false,
        }
    }

    async fn create_ledger(&self, system: &System) -> anyhow::Result<(Database, Ledger)> {
        if let Some(size) = self.dense_size {
            return self.create_dense_ledger(system, size.as_u64()).await;
        }
        let database = system.create_database("ledger").await?;
        eprintln!("loading {} accounts", self.account_count);
        let ledger = Ledger::create(&database.url, self.account_count, self.client_count.into());
        let ledger = ledger.await?;
        Ok((database, ledger))
    }

    /// Returns the compute's cache that the options name, if they name one.
    fn get_requested_cache_bytes(&self, size_bytes: u64) -> Option<u64> {
        let from_percent = self
            .cache_percent
            .map(|percent| compute_cache_bytes(size_bytes, percent));
        from_percent.or(self.compute_cache_size.map(|size| size.as_u64()))
    }

    fn get_compute_cache_bytes(&self) -> u64 {
        let size_bytes = self.dense_size.unwrap_or_default().as_u64();
        let requested_bytes = self.get_requested_cache_bytes(size_bytes);
        requested_bytes.unwrap_or(compute_cache_bytes(size_bytes, DENSE_CACHE_PERCENT))
    }

    /// Loads the tenant unless an earlier run has, and then shrinks its compute's cache. A peer gets
    /// the bytes of that cache and of its shared buffers, all as shared buffers.
    async fn create_dense_ledger(
        &self,
        system: &System,
        size_bytes: u64,
    ) -> anyhow::Result<(Database, Ledger)> {
        let requested_bytes = self.get_requested_cache_bytes(size_bytes);
        let cache_bytes = self.get_compute_cache_bytes();
        let buffer_bytes = (cache_bytes / 4).clamp(16 << 20, 4 << 30);
        let peer_profile = CheckpointProfile {
            shared_buffers_bytes: cache_bytes + buffer_bytes,
            interval: self.duration,
        };
        let database = system
            .create_checkpointing_database("dense", peer_profile)
            .await?;
        let loader = DenseLoader::open(&database.url, size_bytes, self.client_count.into()).await?;
        if !loader.is_finished() {
            loader.load_database().await?;
        }
        if !system.is_peer() && (!loader.is_finished() || requested_bytes.is_some()) {
            let settings = serde_json::json!({
                "disk_budget_bytes": cache_bytes,
                "shared_buffers_bytes": buffer_bytes,
            });
            system
                .call_api(Method::PATCH, &["tenants", "dense", "settings"], &settings)
                .await?;
            let path = ["tenants", "dense", "branches", "main", "compute", "restart"];
            system
                .call_api(Method::POST, &path, &serde_json::json!({}))
                .await?;
        }
        let mut ledger = loader.ledger;
        if system.is_remote() {
            ledger = ledger.with_clock_tolerance(REMOTE_CLOCK_TOLERANCE);
        }
        Ok((database, ledger))
    }
}

fn compute_cache_bytes(size_bytes: u64, percent: f64) -> u64 {
    ((size_bytes as f64 * percent / 100.0) as u64).max(CACHE_BYTES_MIN)
}

/// Returns a random instant in the first `percent` of `history`.
fn choose_early_instant(history: Range<Timestamp>, percent: u8) -> Timestamp {
    let start = history.start.min(history.end);
    choose_instant(
        start,
        start + history.end.duration_since(start) * percent.into() / 100,
    )
}

/// A copy whose first query has been answered and checked.
struct OpenCopy {
    database: Database,
    client: Client,
    time: Timestamp,
    /// From the restore request to its response, to the connection, and to the first result.
    phase_ends: [Duration; 3],
}

impl OpenCopy {
    async fn restore(
        system: &System,
        source: &Database,
        ledger: &Ledger,
        time: Timestamp,
    ) -> anyhow::Result<Self> {
        Self::restore_shifted(system, source, ledger, [time; 2]).await
    }

    /// For a log whose commit times were changed: `restored_time` is `time` in the record of `ledger`.
    async fn restore_shifted(
        system: &System,
        source: &Database,
        ledger: &Ledger,
        [restored_time, time]: [Timestamp; 2],
    ) -> anyhow::Result<Self> {
        let started_at = Instant::now();
        let database = system.restore_database(source, restored_time).await?;
        let response_time = started_at.elapsed();
        let client = crate::connect_client(&database.url).await?;
        let connection_time = started_at.elapsed();
        ledger.check_first_query(&client, time).await?;
        Ok(Self {
            database,
            client,
            time,
            phase_ends: [response_time, connection_time, started_at.elapsed()],
        })
    }

    /// Returns `phase_ends`.
    async fn check_and_delete(
        self,
        system: &System,
        ledger: &Ledger,
        depth: Depth,
    ) -> anyhow::Result<[Duration; 3]> {
        ledger.check_copy(&self.client, self.time, depth).await?;
        drop(self.client);
        system.delete_copy(self.database).await?;
        Ok(self.phase_ends)
    }
}

/// Adds the percentiles of the whole restores, and the mean of each phase.
fn add_restore_figures(
    figures: &mut crate::report::Figures,
    name: &str,
    restores: &[[Duration; 3]],
) {
    if restores.is_empty() {
        return;
    }
    figures.add_figure(format!("{name}_count"), restores.len() as f64);
    figures.add_latencies(name, restores.iter().map(|ends| ends[2]).collect());
    let mut previous_mean = 0.0;
    for (index, phase) in ["request", "connect", "query"].into_iter().enumerate() {
        let total: Duration = restores.iter().map(|ends| ends[index]).sum();
        let mean = total.as_secs_f64() * 1e3 / restores.len() as f64;
        figures.add_figure(format!("{name}_mean_ms.{phase}"), mean - previous_mean);
        previous_mean = mean;
    }
}
