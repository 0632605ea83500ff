//! A commit load, with restores to random instants while it runs.

use std::time::Duration;

use futures::future::{OptionFuture, try_join_all};
use jiff::Timestamp;
use local_cluster::{Role, Signal};
use tokio::time::{Instant, sleep, sleep_until};

use super::wraparound_vacuum::force_vacuum;
use super::{LedgerOptions, OpenCopy, add_restore_figures, choose_early_instant};
use crate::ledger::{Commit, Depth, Ledger};
use crate::page_path::{PagePath, sample_wait_events};
use crate::report::{Figures, find_percentile};
use crate::systems::{Database, System};
use crate::usage::{Usage, add_peak_memory};

const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const LATENCY_PERIOD: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    #[command(flatten)]
    pub ledger: LedgerOptions,
    /// Restores, started at even intervals during the load
    #[arg(long = "restores", value_name = "N", default_value_t = 30)]
    restore_count: u32,
    /// The same for a peer, where each restore copies the database and replays its log
    #[arg(long = "peer-restores", value_name = "N", default_value_t = 2)]
    peer_restore_count: u32,
    /// Start this many restores at once each time, on Bunting
    #[arg(long = "burst", value_name = "N", default_value_t = 1)]
    burst_size: u32,
    /// Before each restore, kill every page node and start it on an empty disk
    #[arg(long = "cold")]
    is_cold: bool,
    /// Choose instants from this first part of the restorable history, in percent
    #[arg(long, value_name = "P", default_value_t = 100, value_parser = clap::value_parser!(u8).range(0..=100))]
    oldest_percent: u8,
    /// This long after the warm-up, make an anti-wraparound vacuum of the busy tables due
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    wraparound_vacuum_after: Option<Duration>,
}

impl Options {
    /// Returns the number of bursts, and the restores in each.
    fn count_restores(&self, system: &System) -> (u32, u32) {
        if system.is_peer() {
            (self.peer_restore_count, 1)
        } else {
            (self.restore_count, self.burst_size)
        }
    }

    pub async fn finish_loading(&self, system: &System, source: &Database) -> anyhow::Result<()> {
        if self.count_restores(system).0 > 0 {
            system.enable_restores(source).await?;
        }
        system.finish_loading().await
    }
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let (source, ledger) = options.ledger.create_ledger(system).await?;
    options.finish_loading(system, &source).await?;
    measure_commits(system, options, &source, &ledger).await
}

pub(crate) async fn measure_commits(
    system: &System,
    options: &Options,
    source: &Database,
    ledger: &Ledger,
) -> anyhow::Result<Figures> {
    let (restore_count, burst_size) = options.count_restores(system);
    let duration = options.ledger.duration;
    let is_dense = options.ledger.dense_size.is_some();
    anyhow::ensure!(
        options
            .wraparound_vacuum_after
            .is_none_or(|delay| is_dense && delay < duration),
        "--wraparound-vacuum-after needs --size, and must be less than --duration ({duration:?})"
    );
    let clients = [crate::connect_client(&source.url).await?];
    eprintln!(
        "committing for {duration:?}, with {} restores",
        restore_count * burst_size
    );
    let history_start = Timestamp::now();
    let load = ledger
        .start_load(&source.url, options.ledger.get_load_options())
        .await?;
    sleep(options.ledger.warm_up).await;

    let measure_load = async {
        let earlier_path = PagePath::sample(system).await?;
        let (before, start) = (Usage::sample(system, &clients).await?, Timestamp::now());
        let (worst_p99, lags, mut waits) = tokio::try_join!(
            report_periods(system, ledger, duration),
            sample_ingest_lag(system, source, &clients[0], duration),
            sample_wait_events(&clients[0], duration)
        )?;
        let (end, after) = (Timestamp::now(), Usage::sample(system, &clients).await?);
        let path = PagePath::sample(system).await?;
        load.stop_writers().await?;
        path.add_figures(
            &earlier_path,
            ledger.find_commits(start, end).len() as f64,
            &mut waits,
        );
        anyhow::Ok((start, end, before, after, worst_p99, lags, waits))
    };
    let cold_lock = &tokio::sync::Mutex::new(());
    let run_burst = |index| async move {
        sleep(duration * (2 * index + 1) / (2 * restore_count)).await;
        let mut _cold_guard = None;
        if options.is_cold && !system.is_peer() {
            _cold_guard = Some(cold_lock.lock().await);
            let bunting = system.get_bunting()?;
            bunting
                .empty_caches(&[Role::PageNode], Signal::KILL)
                .await?;
        }
        let start = Timestamp::now();
        let history = system.get_oldest_instant(history_start)..start;
        let copies = try_join_all((0..burst_size).map(|_| {
            let time = choose_early_instant(history.clone(), options.oldest_percent);
            OpenCopy::restore(system, source, ledger, time)
        }));
        let (copies, end) = (copies.await?, Timestamp::now());
        let mut restores = Vec::new();
        for copy in copies {
            restores.push(copy.check_and_delete(system, ledger, Depth::Sample).await?);
        }
        anyhow::Ok((restores, start..end))
    };
    let run_bursts = try_join_all((0..restore_count).map(run_burst));
    let deadline = Instant::now() + duration;
    let vacuum = OptionFuture::from(options.wraparound_vacuum_after.map(|delay| async move {
        sleep(delay).await;
        force_vacuum(&source.url, deadline).await
    }));
    let ((start, end, before, after, worst_p99, lags, waits), bursts, vacuum) =
        tokio::try_join!(measure_load, run_bursts, async { vacuum.await.transpose() })?;

    let mut figures = Figures::default();
    let commits = ledger.find_commits(start, end);
    figures.add_figure(
        "tps",
        commits.len() as f64 / end.duration_since(start).as_secs_f64(),
    );
    figures.add_latencies("commit", commits.iter().map(get_latency).collect());
    if let Some(latency) = worst_p99 {
        figures.add_figure("commit_worst_10s_p99_ms", latency.as_secs_f64() * 1e3);
    }
    if let Some(vacuum) = vacuum {
        vacuum.add_figures(ledger, &mut figures);
    }
    let (restores, periods): (Vec<_>, Vec<_>) = bursts.into_iter().unzip();
    add_restore_figures(&mut figures, "restore", &restores.concat());
    if burst_size > 1 {
        let commits = periods
            .iter()
            .flat_map(|period| ledger.find_commits(period.start, period.end));
        figures.add_latencies(
            "commit_in_burst",
            commits.map(|commit| get_latency(&commit)).collect(),
        );
    }
    after.add_figures(&before, commits.len() as f64, "", &mut figures);
    figures.append_figures(waits);
    let (first_half, second_half) = lags.split_at(lags.len() / 2);
    for (name, lags) in [("first_half", first_half), ("second_half", second_half)] {
        if let Some(lag) = lags.iter().max() {
            figures.add_figure(format!("ingest_lag_max_mb.{name}"), *lag as f64 / 1e6);
        }
    }

    eprintln!("checking the rows");
    if !system.is_peer() {
        // The time of this restore shows how far the page service is behind.
        let copy = OpenCopy::restore(system, source, ledger, end).await?;
        let [.., time] = copy
            .check_and_delete(system, ledger, ledger.get_final_depth())
            .await?;
        figures.add_figure("restore_of_end_ms", time.as_secs_f64() * 1e3);
    }
    ledger.check_and_reconcile(&clients[0]).await?;
    add_peak_memory(system, &mut figures).await?;
    Ok(figures)
}

/// Prints the commits of each `LATENCY_PERIOD` in `duration`, with the waits and the requested pages
/// for each commit. Returns the highest 99th percentile of their latency.
async fn report_periods(
    system: &System,
    ledger: &Ledger,
    duration: Duration,
) -> anyhow::Result<Option<Duration>> {
    let (start, started_at, mut worst_p99) = (Timestamp::now(), Instant::now(), None);
    let sample_hosts = || PagePath::sample_roles(system, &["compute"]);
    let mut earlier_path = sample_hosts().await?;
    let ends = (1..).map(|period_count| LATENCY_PERIOD * period_count);
    for end in ends.take_while(|end| *end <= duration) {
        sleep_until(started_at + end).await;
        let path = sample_hosts().await?;
        let commits = ledger.find_commits(start + (end - LATENCY_PERIOD), start + end);
        let mut latencies: Vec<Duration> = commits.iter().map(get_latency).collect();
        latencies.sort_unstable();
        let [p50, p99, max] = [50, 99, 100]
            .map(|percent| find_percentile(&latencies, percent).unwrap_or(LATENCY_PERIOD));
        let rate = commits.len() as u64 / LATENCY_PERIOD.as_secs();
        let pages = path.format_summary(&earlier_path, commits.len() as f64);
        eprintln!("{end:?}: {rate} tps, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}{pages}");
        earlier_path = path;
        worst_p99 = worst_p99.max(Some(p99));
    }
    Ok(worst_p99)
}

/// Returns after `duration`, with samples of how many bytes the first page shard was behind.
async fn sample_ingest_lag(
    system: &System,
    source: &Database,
    client: &tokio_postgres::Client,
    duration: Duration,
) -> anyhow::Result<Vec<u64>> {
    let mut lags = Vec::new();
    let sample = async {
        let Ok(bunting) = system.get_bunting() else {
            return std::future::pending().await;
        };
        let nodes = bunting.connect_nodes()?;
        let spec = match bunting.get_spec(source).await {
            Ok(spec) => spec,
            // The version that `--binary` names may not understand this one's internal messages.
            Err(error) => {
                eprintln!("not measuring the ingest lag: {error:#}");
                return std::future::pending().await;
            }
        };
        let request = rpc::page::WaitForIngest {
            key: spec.branch.log.key,
            shard: types::ShardId {
                index: 0,
                count: spec.branch.page_shards.len().try_into()?,
            },
            lsn: types::Lsn::ZERO,
        };
        let address = &spec.branch.page_shards[0].node.address;
        loop {
            let sql = "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint";
            let end_lsn = client.query_one(sql, &[]).await?.get::<_, i64>(0) as u64;
            // A scenario may have killed the page node.
            if let Ok(status) = nodes.send_request(address, &request).await {
                lags.push(end_lsn.saturating_sub(status.ingested_lsn.0));
            }
            sleep(LAG_SAMPLE_INTERVAL).await;
        }
    };
    match tokio::time::timeout(duration, sample).await {
        Ok(error) => error,
        Err(_) => Ok(lags),
    }
}

pub(crate) fn get_latency(commit: &Commit) -> Duration {
    let microseconds = (commit.acknowledged_at - commit.sent_at).unsigned_abs();
    Duration::from_micros(microseconds + u64::from(commit.delay_microseconds))
}
