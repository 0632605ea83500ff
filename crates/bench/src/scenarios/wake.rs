//! The first query on a suspended branch.

use std::time::Instant;

use jiff::Timestamp;

use super::LedgerOptions;
use crate::ledger::Depth;
use crate::report::Figures;
use crate::systems::System;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    #[command(flatten)]
    ledger: LedgerOptions,
    /// How many times to suspend and wake the branch
    #[arg(long = "wakes", value_name = "N", default_value_t = 50)]
    wake_count: u32,
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let bunting = system.get_bunting()?;
    let (database, ledger) = options.ledger.create_ledger(system).await?;
    eprintln!("committing for {:?}", options.ledger.duration);
    let load = ledger
        .start_load(&database.url, options.ledger.get_load_options())
        .await?;
    tokio::time::sleep(options.ledger.duration).await;
    load.stop_writers().await?;
    system.finish_loading().await?;
    let (mut connection_times, mut wake_times) = (Vec::new(), Vec::new());
    for _ in 0..options.wake_count {
        bunting.suspend_compute(&database).await?;
        let started_at = Instant::now();
        let client = crate::connect_client(&database.url).await?;
        connection_times.push(started_at.elapsed());
        ledger.check_first_query(&client, Timestamp::MAX).await?;
        wake_times.push(started_at.elapsed());
        ledger
            .check_copy(&client, Timestamp::MAX, Depth::Sample)
            .await?;
    }
    let mut figures = Figures::default();
    figures.add_latencies("wake", wake_times);
    figures.add_latencies("wake_connect", connection_times);
    Ok(figures)
}
