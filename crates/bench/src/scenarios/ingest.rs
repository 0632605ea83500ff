//! How fast one page node ingests one branch's log.

use std::time::Duration;

use anyhow::ensure;
use jiff::Timestamp;

use super::LedgerOptions;
use super::backlog::BacklogMeasurement;
use super::pgbench::{build_client_command, read_totals};
use crate::ledger::Depth;
use crate::report::Figures;
use crate::run_program;
use crate::systems::System;

/// Brings every page that the load needs to the compute, before the page node is paused.
const WARM_UP_DURATION: Duration = Duration::from_secs(2);
const PGBENCH_SCALE: u32 = 50;
const TRANSACTIONS_PER_CALL: u32 = 100;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    #[command(flatten)]
    ledger: LedgerOptions,
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let mut figures = Figures::default();
    measure_small_records(system, &options.ledger, &mut figures).await?;
    measure_ledger(system, &options.ledger, &mut figures).await?;
    crate::usage::add_peak_memory(system, &mut figures).await?;
    Ok(figures)
}

async fn measure_small_records(
    system: &System,
    options: &LedgerOptions,
    figures: &mut Figures,
) -> anyhow::Result<()> {
    let database = system.create_database("pgbench").await?;
    let build_command = || build_client_command(system, "pgbench", &database);
    let scale = format!("--scale={PGBENCH_SCALE}");
    run_program(build_command()?.args(["--initialize", "--quiet", &scale])).await?;
    crate::connect_client(&database.url)
        .await?
        .batch_execute(include_str!("transfers.sql"))
        .await?;
    let script_path = system.get_directory().join("transfers.pgbench");
    std::fs::write(
        &script_path,
        format!("CALL run_transfers({PGBENCH_SCALE}, {TRANSACTIONS_PER_CALL})"),
    )?;
    let run_load = async |duration: Duration| {
        let mut command = build_command()?;
        command.args(["--no-vacuum", "--protocol=prepared", "--jobs=8"]);
        command.arg("--file").arg(&script_path);
        command.arg(format!("--client={}", options.client_count));
        let duration = format!("--time={}", duration.as_secs().max(1));
        run_program(command.arg(duration)).await.map(drop)
    };
    let measurement = BacklogMeasurement::new(system, &database).await?;
    run_load(WARM_UP_DURATION).await?;
    measurement
        .measure_ingest("small_records", run_load(options.duration), figures)
        .await?;
    let copy = system.restore_database(&database, Timestamp::now()).await?;
    let actual = read_totals(&crate::connect_client(&copy.url).await?).await?;
    let expected = read_totals(&measurement.client).await?;
    ensure!(
        actual == expected,
        "the copy has {actual:?}, and its source {expected:?}"
    );
    system.delete_copy(copy).await?;
    system.get_bunting()?.suspend_compute(&database).await
}

async fn measure_ledger(
    system: &System,
    options: &LedgerOptions,
    figures: &mut Figures,
) -> anyhow::Result<()> {
    let (database, ledger) = options.create_ledger(system).await?;
    let run_load = async |duration| {
        let load = ledger
            .start_load(&database.url, options.get_load_options())
            .await?;
        tokio::time::sleep(duration).await;
        load.stop_writers().await
    };
    let measurement = BacklogMeasurement::new(system, &database).await?;
    run_load(WARM_UP_DURATION).await?;
    measurement
        .measure_ingest("ledger", run_load(options.duration), figures)
        .await?;
    let time = Timestamp::now();
    let copy = crate::connect_client(&system.restore_database(&database, time).await?.url).await?;
    ledger
        .check_copy(&copy, time, Depth::Sample)
        .await
        .map(drop)
}
