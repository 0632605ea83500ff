//! `bunting fault-test`: records what clients send and get back while nodes fail, and checks the
//! record against each promise in `docs/guarantees.md`.
//!
//! It is written from the promises alone, and uses only what a user or an operator has: branch
//! URLs, the command line, process IDs and data directories.

mod check;
mod cluster;
mod disasters;
mod disk;
mod record;
mod scenarios;
mod service;
mod wait;
mod workload;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use clap::{ValueEnum, value_parser};
use humantime::parse_duration;

pub use check::Report;
use check::{Promise, check_record};
use cluster::Cluster;
use record::*;
use scenarios::{Injector, Scenario};
use service::Service;
use workload::{Context, Ledger, Workload};

/// The clients run this long before the first fault, so that some restores meet no fault.
const INITIAL_DURATION: Duration = Duration::from_secs(3);
const CLOCK_SCENARIOS: [Scenario; 4] = [
    Scenario::StepClock,
    Scenario::StepOtherClocks,
    Scenario::LoseRegionAfterBackupFaults,
    Scenario::LoseBucketAfterBackupFaults,
];

#[derive(Debug, clap::Args)]
pub struct Options {
    /// Also read each branch under load on its read replicas
    #[arg(long)]
    replica_reads: bool,
    /// The scenarios to run, in order [default: all]
    #[arg(value_name = "SCENARIO")]
    scenarios: Vec<Scenario>,
    /// How many times to run the scenarios
    #[arg(long, value_name = "N", default_value_t = 1)]
    rounds: u32,
    /// Then kill, lose and pause writers until clients have seen this many more computes
    #[arg(long, value_name = "N", default_value_t = 0)]
    restarts: usize,
    /// Number of tenants under load
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..=500))]
    tenants: u16,
    /// The tenants' major version, 15 or 18 [default: each that the cluster has, in turn]
    #[arg(long, value_name = "VERSION")]
    postgres_version: Option<pg_installation::MajorVersion>,
    /// The most commits per second, over all tenants
    #[arg(long, value_name = "N", default_value_t = 500, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    #[command(flatten)]
    ledger: Ledger,
    /// The cluster's retention
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = parse_duration)]
    retention: Duration,
    /// Selects the faults' targets and delays [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Keep the temporary cluster's files even if every promise holds
    #[arg(long)]
    keep: bool,
    /// Write the record here [default: in the temporary cluster's directory]
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Inject no faults: load the cluster at BUNTING_API_URL for this long, while something else
    /// injects them. Needs that cluster's --retention. Leaves its tenants there
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires_all = ["record", "retention"],
        conflicts_with_all = ["scenarios", "rounds", "restarts", "seed", "keep"])]
    observe: Option<Duration>,
    /// The largest difference between this machine's clock and the nodes' clocks
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    clock_tolerance: Duration,
    /// Only check the record in FILE
    #[arg(long, value_name = "FILE", conflicts_with_all = ["scenarios", "observe", "record"])]
    check: Option<PathBuf>,
}

/// Fails only if the test cannot run. Violations are in the report.
pub async fn run_fault_test(options: Options) -> anyhow::Result<Report> {
    match (&options.check, options.observe, &options.record) {
        (Some(path), ..) => check_file(path),
        (None, Some(duration), Some(path)) => observe_cluster(&options, duration, path).await,
        _ => test_temporary_cluster(&options).await,
    }
}

fn check_file(path: &Path) -> anyhow::Result<Report> {
    Ok(check_record(&read_record(path)?))
}

async fn start_workload(
    options: &Options,
    service: Service,
    record_path: &Path,
) -> anyhow::Result<Workload> {
    let ledger = Some(options.ledger).filter(|ledger| ledger.requested_row_count > 0);
    let settings = Settings {
        chain_count: ledger.map_or(ORDINARY_CHAIN_COUNT, |ledger| {
            ledger.get_chain_indexes().end
        }),
        has_replica_reads: options.replica_reads,
        retention: convert_to_microseconds(options.retention),
        clock_tolerance: convert_to_microseconds(options.clock_tolerance),
    };
    let context = Context::new(
        service,
        Recorder::create(record_path)?,
        settings,
        options.postgres_version,
    );
    let workload =
        Workload::start(context, options.tenants.into(), options.rate.into(), ledger).await?;
    tokio::time::sleep(INITIAL_DURATION).await;
    Ok(workload)
}

/// `result` tells whether the cluster recovered from its faults.
async fn finish_workload(workload: Workload, result: anyhow::Result<()>) -> anyhow::Result<()> {
    let context = Arc::clone(&workload.context);
    match result {
        Ok(()) => {
            report_progress("reading and verifying every branch");
            workload.finish_tasks().await?;
        }
        Err(error) => {
            context
                .recorder
                .record_failure(Promise::Recovery, format!("{error:#}"));
            workload.abort_tasks().await;
        }
    }
    context.recorder.flush_events()
}

async fn observe_cluster(
    options: &Options,
    duration: Duration,
    record_path: &Path,
) -> anyhow::Result<Report> {
    let service = Service {
        binary: std::env::current_exe()?,
        data_directory: None,
        environment: Default::default(),
    };
    let start = get_time();
    let workload = start_workload(options, service, record_path).await?;
    report_progress("the load is running");
    tokio::time::sleep(duration).await;
    let result = workload.wait_for_commits().await;
    workload.context.recorder.record_event(Event::Scenario {
        name: EXTERNAL_SCENARIO.to_owned(),
        interval: Interval::end_now(start),
    });
    finish_workload(workload, result).await?;
    check_file(record_path)
}

async fn test_temporary_cluster(options: &Options) -> anyhow::Result<Report> {
    let scenarios = if options.scenarios.is_empty() {
        Scenario::value_variants()
    } else {
        &options.scenarios
    };
    if options.rounds > 0 && CLOCK_SCENARIOS.iter().any(|step| scenarios.contains(step)) {
        scenarios::find_faketime_library()?;
    }
    let binary = std::env::current_exe()?;
    let cluster = Cluster::start(&binary, &std::env::temp_dir(), options.retention).await?;
    let directory = cluster.get_directory();
    let seed = options.seed.unwrap_or_else(rand::random);
    let path = directory.get_path().display();
    report_progress(&format!("cluster in {path}, seed {seed}"));
    let record_path = options
        .record
        .clone()
        .unwrap_or(cluster.get_scratch_path("record.jsonl"));
    let result = async {
        let workload = start_workload(options, cluster.service.clone(), &record_path).await?;
        let injector = Injector::new(&cluster, &workload, seed);
        let result = run_scenarios(options, scenarios, injector, &workload).await;
        finish_workload(workload, result).await?;
        check_file(&record_path)
    };
    let result = result.await;
    if options.keep || !result.as_ref().is_ok_and(Report::is_passed) {
        directory.keep_files()?;
        report_progress(&format!("the nodes' logs and disks are kept in {path}"));
    }
    result
}

async fn run_scenarios(
    options: &Options,
    scenarios: &[Scenario],
    mut injector: Injector<'_>,
    workload: &Workload,
) -> anyhow::Result<()> {
    for &scenario in (0..options.rounds).flat_map(|_| scenarios) {
        injector.run_scenario(scenario).await?;
    }
    let final_count = workload.count_computes() + options.restarts;
    for scenario in Scenario::RESTART_MIX.into_iter().cycle() {
        if options.restarts == 0 || workload.count_computes() >= final_count {
            break;
        }
        injector.run_scenario(scenario).await?;
    }
    injector.check_for_panics().await
}
