//! A fleet's traffic on a running cluster: skewed commits, wakes, compute kills and restores, with
//! every answer checked. Nodes may fail meanwhile. That costs time, and a wrong answer fails the run.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use tokio::time::sleep;

use super::costs::Costs;
use super::population::Population;
use super::{Branch, Fleet};
use crate::ledger::{Depth, Ledger, LoadOptions, choose_instant};
use crate::report::Figures;
use crate::scenarios::main_job::get_latency;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// An operation that has not succeeded after this time fails the run.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(180);
/// Costs are counted from this time on, when the log of the set-up is archived.
const SETTLING_DURATION_MAX: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const ACCOUNT_ZIPF_EXPONENT: f64 = 0.8;
/// Connections besides the writers', and those of writers that a lost proxy has left open.
const SPARE_CONNECTION_COUNT: u32 = 100;
const BUSY_SHARED_BUFFERS_BYTES: u64 = 1 << 30;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    #[command(flatten)]
    population: Population,
    /// Do not create the idle tenants, because an earlier run has
    #[arg(long)]
    populated: bool,
    /// Further tenants that commit throughout
    #[arg(long = "active", value_name = "N", default_value_t = 100)]
    active_count: u32,
    /// Their transactions per second in total, Zipf-distributed over them [default: one
    /// connection each, as fast as possible]
    #[arg(long, value_name = "TPS", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Further tenants that commit at --busy-rate
    #[arg(long = "busy", value_name = "N", default_value_t = 0)]
    busy_count: u32,
    /// Transactions per second of each busy tenant
    #[arg(long, value_name = "TPS", default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(1..))]
    busy_rate: u32,
    /// A tenant has as many connections as keep each below this many transactions per second
    #[arg(long, value_name = "TPS", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    connection_rate: u32,
    /// The most connections of one tenant
    #[arg(long = "max-connections", value_name = "N", default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    connection_count_max: u32,
    /// Empty tenants to use as the first busy ones, such as those that an operator has placed
    #[arg(long = "busy-tenant", value_name = "NAME", value_delimiter = ',')]
    busy_tenants: Vec<String>,
    /// Start the busy tenants this much earlier, and wake the active ones in the second half of that time
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    busy_lead_time: Option<Duration>,
    /// Kills of a random active tenant's PostgreSQL
    #[arg(long, value_name = "N", default_value_t = 20_000)]
    restarts_per_hour: u32,
    /// Restores of a random active or busy tenant, to a random instant of the run
    #[arg(long, value_name = "N", default_value_t = 5000)]
    restores_per_hour: u32,
    /// Connections to a random idle branch
    #[arg(long, value_name = "N", default_value_t = 18_000)]
    wakes_per_hour: u32,
    /// When the load starts, so that several machines start together [default: after the set-up]
    #[arg(long, value_name = "TIME")]
    start_at: Option<Timestamp>,
    /// How long the load runs
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How much longer it runs, with separate figures, for faults that are injected meanwhile
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    tail: Duration,
    /// How far a compute host's clock may differ from this machine's, when a restore is checked
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    clock_tolerance: Duration,
    /// Also report each of this many equal parts of the run, and of its tail
    #[arg(long = "parts", value_name = "N", default_value_t = 0)]
    part_count: u32,
    /// The machines that run this load at once. Costs per commit assume that all commit equally
    #[arg(long = "load-machines", value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    load_machine_count: u32,
    #[command(flatten)]
    service: local_cluster::ServiceOptions,
}

struct Tenant {
    main: Branch,
    ledger: Ledger,
    load: LoadOptions,
}

/// When an operation began, and how long it took with all its retries.
type Sample = (Timestamp, Duration);

/// Returns whether `error` is a lost connection or a refusal, as opposed to a wrong answer.
fn is_transient(error: &anyhow::Error) -> bool {
    let is_lost = |error: &tokio_postgres::Error| {
        // Classes 08, 53 and 57: connection failure, exhausted resource, and shutdown.
        error
            .code()
            .is_none_or(|code| ["08", "53", "57"].contains(&&code.code()[..2]))
    };
    let is_refusal = |error: &api::ApiError| {
        matches!(
            error.code,
            api::ErrorCode::Unavailable | api::ErrorCode::TimeOutOfRange
        )
    };
    error.downcast_ref().is_some_and(is_lost) || error.downcast_ref().is_some_and(is_refusal)
}

/// Returns the result, and the time before the attempt that gave it.
async fn retry_operation<T, F>(attempt: impl Fn() -> F) -> anyhow::Result<(T, Duration)>
where
    F: Future<Output = anyhow::Result<T>>,
{
    let started_at = Instant::now();
    loop {
        let lost_time = started_at.elapsed();
        match tokio::time::timeout(OPERATION_TIMEOUT, attempt()).await? {
            Err(error) if is_transient(&error) && lost_time < OPERATION_TIMEOUT => {
                sleep(RETRY_DELAY).await
            }
            result => return Ok((result?, lost_time)),
        }
    }
}

impl Tenant {
    async fn create(
        fleet: &Fleet,
        name: String,
        rate: Option<f64>,
        busy_index: Option<u32>,
        options: &Options,
    ) -> anyhow::Result<Arc<Self>> {
        let main = match busy_index.and_then(|index| options.busy_tenants.get(index as usize)) {
            Some(name) => fleet.get_branch(name, api::DEFAULT_BRANCH).await?,
            None => fleet.create_tenant(&name).await?,
        };
        let name = main.tenant.clone();
        let is_busy = busy_index.is_some();
        let writer_count = rate
            .map_or(1, |rate| {
                (rate / f64::from(options.connection_rate)).ceil() as u32
            })
            .min(options.connection_count_max);
        if is_busy || writer_count > SPARE_CONNECTION_COUNT {
            let settings = api::TenantSettings {
                shared_buffers_bytes: is_busy.then_some(BUSY_SHARED_BUFFERS_BYTES),
                max_connections: Some(writer_count + SPARE_CONNECTION_COUNT),
                ..Default::default()
            };
            fleet.change_settings(&name, &settings).await?;
        }
        let account_count = if is_busy {
            100_000
        } else {
            200 * writer_count as i32
        };
        let ledger = Ledger::create(main.get_bulk_url(), account_count, writer_count as usize)
            .await
            .context(name)?
            .with_clock_tolerance(options.clock_tolerance);
        let load = LoadOptions {
            zipf_exponent: ACCOUNT_ZIPF_EXPONENT,
            rate,
            is_interactive: false,
        };
        Ok(Arc::new(Self { main, ledger, load }))
    }

    /// Returns each interruption: from the failed commit's start until a query was answered again.
    async fn run_writers(
        self: Arc<Self>,
        is_stopping: Arc<AtomicBool>,
    ) -> anyhow::Result<Vec<Sample>> {
        let mut interruptions = Vec::new();
        loop {
            match self
                .ledger
                .run_writers(&self.main.url, self.load, &is_stopping)
                .await
            {
                Err(error) if is_transient(&error) => {}
                result => {
                    return result
                        .map(|()| interruptions)
                        .context(self.main.tenant.clone());
                }
            }
            let start = self
                .ledger
                .find_first_unanswered()
                .unwrap_or_else(Timestamp::now);
            let reconciled = retry_operation(|| self.reconcile_ledger(Depth::Sample)).await;
            let (answered_at, _) = reconciled.context(self.main.tenant.clone())?;
            interruptions.push((start, answered_at.duration_since(start).unsigned_abs()));
        }
    }

    /// Returns when the first query was answered, which precedes the check of the rows.
    async fn reconcile_ledger(&self, depth: Depth) -> anyhow::Result<Timestamp> {
        let client = crate::connect_client(&self.main.url).await?;
        // A backend whose proxy was lost may still be committing.
        let terminate = "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
                         WHERE usename = current_user AND pid <> pg_backend_pid()";
        client.batch_execute(terminate).await?;
        let answered_at = Timestamp::now();
        self.ledger.reconcile_database(&client, depth).await?;
        Ok(answered_at)
    }
}

/// Starts `operation` `count_per_hour` times an hour. It returns the time that counts of an attempt.
async fn repeat_operation<F>(
    count_per_hour: u32,
    duration: Duration,
    operation: impl Fn(u32) -> F,
) -> anyhow::Result<Vec<Sample>>
where
    F: Future<Output = anyhow::Result<Duration>>,
{
    let count = (f64::from(count_per_hour) * duration.as_secs_f64() / 3600.0) as u32;
    let run = async |index: u32| {
        sleep(duration.mul_f64((f64::from(index) + rand::random::<f64>()) / f64::from(count)))
            .await;
        let (start, choice) = (Timestamp::now(), rand::random());
        let (time, lost_time) = retry_operation(|| operation(choice)).await?;
        Ok((start, lost_time + time))
    };
    stream::iter(0..count)
        .map(run)
        .buffer_unordered(count as usize + 1)
        .try_collect()
        .await
}

async fn create_active_tenants(
    fleet: &Fleet,
    options: &Options,
) -> anyhow::Result<Vec<Arc<Tenant>>> {
    let prefix = format!(
        "{}-{:06x}",
        options.population.name_prefix,
        rand::random::<u32>() >> 8
    );
    let weight_sum: f64 = (1..=options.active_count)
        .map(|rank| 1.0 / f64::from(rank))
        .sum();
    let creations = (1..=options.active_count + options.busy_count).map(|rank| {
        let busy_index = rank.checked_sub(options.active_count + 1);
        let rate = if busy_index.is_some() {
            Some(f64::from(options.busy_rate))
        } else {
            options
                .rate
                .map(|rate| f64::from(rate) / f64::from(rank) / weight_sum)
        };
        Tenant::create(fleet, format!("{prefix}-{rank}"), rate, busy_index, options)
    });
    stream::iter(creations)
        .buffered(options.population.concurrency.into())
        .try_collect()
        .await
}

/// `groups` are the active and the busy tenants. Unlike a commit's latency, a response time excludes
/// the time behind schedule.
fn add_commit_figures(
    figures: &mut Figures,
    label: &str,
    groups: [&[Arc<Tenant>]; 2],
    start: Timestamp,
    length: Duration,
) {
    for (kind, tenants) in ["", "busy_"]
        .into_iter()
        .zip(groups)
        .filter(|(_, tenants)| !tenants.is_empty())
    {
        let commits: Vec<_> = tenants
            .iter()
            .flat_map(|tenant| tenant.ledger.find_commits(start, start + length))
            .collect();
        figures.add_figure(
            format!("{label}{kind}tps"),
            commits.len() as f64 / length.as_secs_f64(),
        );
        figures.add_latencies(
            &format!("{label}{kind}commit"),
            commits.iter().map(get_latency).collect(),
        );
        let response_times = commits
            .iter()
            .map(|commit| Duration::from_micros(commit.acknowledged_at.abs_diff(commit.sent_at)));
        figures.add_latencies(&format!("{label}{kind}response"), response_times.collect());
    }
}

async fn print_progress(groups: [&[Arc<Tenant>]; 2]) {
    loop {
        let (start, mut figures) = (Timestamp::now(), Figures::default());
        sleep(PROGRESS_INTERVAL).await;
        add_commit_figures(&mut figures, "", groups, start, PROGRESS_INTERVAL);
        eprintln!("from {start:.0}: {}", serde_json::json!(figures));
    }
}

pub(crate) async fn run_scenario(options: &Options) -> anyhow::Result<Figures> {
    let fleet = &Fleet {
        service: options.service.connect_service()?,
    };
    let (population, mut figures) = (&options.population, Figures::default());
    if !options.populated {
        population.create_tenants(fleet, &mut figures).await?;
    }
    if options.active_count == 0 {
        return Ok(figures);
    }
    let tenants = &create_active_tenants(fleet, options).await?;
    let (active, busy) = tenants.split_at(options.active_count as usize);
    if options.busy_lead_time.is_some() {
        stream::iter(active)
            .map(Ok)
            .try_for_each_concurrent(usize::from(population.concurrency), |tenant| {
                fleet.suspend_compute(&tenant.main)
            })
            .await?;
    }
    let lead_time = options.busy_lead_time.unwrap_or_default();
    if let Some(time) = options.start_at {
        let delay = (time - lead_time)
            .duration_since(Timestamp::now())
            .try_into();
        let delay = delay.context("the set-up ended after --start-at")?;
        eprintln!("waiting {delay:.0?} for --start-at");
        sleep(delay).await;
    }
    let is_stopping = Arc::new(AtomicBool::new(false));
    let start_writers =
        |tenant: &Arc<Tenant>| tokio::spawn(tenant.clone().run_writers(is_stopping.clone()));
    let busy_writers: Vec<_> = busy.iter().map(start_writers).collect();
    let wakes = (0..).zip(active).map(async |(index, tenant)| {
        sleep(lead_time / 2 + lead_time / 3 * index / options.active_count).await;
        retry_operation(|| crate::connect_client(tenant.main.get_bulk_url()))
            .await
            .map(drop)
    });
    let (wakes, ()) = tokio::join!(try_join_all(wakes), sleep(lead_time));
    wakes?;
    let (start, duration) = (Timestamp::now(), options.duration);
    eprintln!(
        "{} tenants commit from {start} for {duration:?}",
        tenants.len()
    );
    let writers = active.iter().map(start_writers).chain(busy_writers);
    let writers = try_join_all(writers.map(async |writer| writer.await?));
    let load_duration = duration + options.tail;
    let restarts = repeat_operation(options.restarts_per_hour, load_duration, async |choice| {
        let tenant = &tenants[(choice % options.active_count) as usize];
        Ok(
            super::measure_time(fleet.control_compute(&tenant.main, "restart", true))
                .await?
                .1,
        )
    });
    let restores = repeat_operation(options.restores_per_hour, load_duration, async |choice| {
        let tenant = &tenants[choice as usize % tenants.len()];
        fleet
            .check_restore(
                &tenant.main,
                &tenant.ledger,
                choose_instant(start, Timestamp::now()),
            )
            .await
    });
    let wakes = repeat_operation(options.wakes_per_hour, load_duration, |choice| {
        population.check_tenant(fleet, choice % population.tenant_count)
    });
    let stop = async {
        tokio::time::timeout(load_duration, print_progress([active, busy]))
            .await
            .unwrap_or_default();
        is_stopping.store(true, Ordering::Relaxed);
        Ok(())
    };
    let read_costs = async |delay| {
        sleep(delay).await;
        let read = async || Ok((Timestamp::now(), Costs::read_counters(fleet).await?));
        Ok(retry_operation(read).await?.0)
    };
    let (first_costs, last_costs) = (
        read_costs(SETTLING_DURATION_MAX.min(duration / 3)),
        read_costs(duration),
    );
    let (
        interruptions,
        restarts,
        restores,
        wakes,
        (),
        (first_time, first_costs),
        (last_time, last_costs),
    ) = tokio::try_join!(
        writers,
        restarts,
        restores,
        wakes,
        stop,
        first_costs,
        last_costs
    )?;
    let samples = [
        ("interruption", interruptions[..active.len()].concat()),
        ("busy_interruption", interruptions[active.len()..].concat()),
        ("restart", restarts),
        ("restore", restores),
        ("wake", wakes),
    ];
    let periods = [
        ("", start, duration),
        ("tail.", start + duration, options.tail),
    ];
    let periods = periods
        .into_iter()
        .filter(|(_, _, duration)| !duration.is_zero())
        .flat_map(|(label, start, duration)| {
            let parts = (0..options.part_count).map(move |index| {
                let length = duration / options.part_count;
                (
                    format!("{label}part_{}.", index + 1),
                    start + length * index,
                    length,
                )
            });
            [(label.to_owned(), start, duration)]
                .into_iter()
                .chain(parts)
        });
    for (label, start, length) in periods {
        add_commit_figures(&mut figures, &label, [active, busy], start, length);
        for (name, samples) in &samples {
            let samples = samples
                .iter()
                .filter(|(time, _)| (start..start + length).contains(time));
            let times: Vec<_> = samples.map(|(_, time)| *time).collect();
            figures.add_figure(format!("{label}{name}_count"), times.len() as f64);
            figures.add_latencies(&format!("{label}{name}"), times);
        }
    }
    let count_commits =
        |tenant: &Arc<Tenant>| tenant.ledger.find_commits(first_time, last_time).len();
    let commit_count = tenants.iter().map(count_commits).sum::<usize>() as f64;
    last_costs.add_figures(
        &first_costs,
        commit_count * f64::from(options.load_machine_count),
        &mut figures,
    );

    eprintln!("unchecked figures: {}", serde_json::to_string(&figures)?);
    eprintln!("checking every row of every active tenant, after a kill");
    let checks = tenants.chunks(population.concurrency.into());
    for tenants in checks {
        let results = join_all(tenants.iter().map(|tenant| {
            retry_operation(async || {
                fleet.control_compute(&tenant.main, "restart", true).await?;
                tenant
                    .reconcile_ledger(Depth::Full)
                    .await
                    .context(tenant.main.tenant.clone())?;
                fleet.suspend_compute(&tenant.main).await
            })
        }));
        results
            .await
            .into_iter()
            .try_for_each(|result| result.map(drop))?;
    }
    Ok(figures)
}
