//! What clients see when one node fails under load. Every row is checked after each fault.

mod external;
mod faults;
mod lost_time;
mod restores;
mod summary;

use anyhow::Context;
use clap::ValueEnum;
use local_cluster::ClusterOptions;

use super::LedgerOptions;
use crate::report::Figures;
use crate::systems::System;
use faults::Trial;
use restores::Restores;

type Results = Vec<(String, f64)>;

#[derive(clap::Args)]
#[group(skip)]
#[command(mut_arg("rate", |argument| argument.default_value("15000")
    .help("Transactions per second; time spent behind this schedule counts as latency")))]
#[command(mut_arg("duration", |argument| argument.default_value("5s")
    .help("How long commits are measured before a node fails, and while it is down")))]
pub(crate) struct Options {
    #[command(flatten)]
    ledger: LedgerOptions,
    /// The faults to inject, one after another [default: all]
    #[arg(
        long = "fault",
        value_name = "FAULT",
        value_delimiter = ',',
        group = "fault_source"
    )]
    injected_faults: Vec<Fault>,
    /// A writer reconnects after this time without an answer from a failed compute
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    client_timeout: std::time::Duration,
    /// Make the object store unavailable from just before each fault, for --duration
    #[arg(long = "during-store-outage")]
    has_store_outage: bool,
    /// Also start a restore at this interval, and time it up to its first answer
    #[arg(long, value_parser = humantime::parse_duration, requires = "fault_source", conflicts_with = "has_store_outage")]
    restore_interval: Option<std::time::Duration>,
    /// Inject no fault. Each line of standard input ends a window of the measurement and names the
    /// next one, until the input ends
    #[arg(
        long = "external-faults",
        group = "fault_source",
        conflicts_with = "has_store_outage"
    )]
    has_external_faults: bool,
    /// Write the commit rate of each 100 ms to this CSV file
    #[arg(
        long,
        value_name = "FILE",
        requires = "has_external_faults",
        conflicts_with = "injected_faults"
    )]
    rate_file: Option<std::path::PathBuf>,
    /// Spread the sessions over these proxies. A writer whose session fails tries the next one
    #[arg(long = "proxy", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(requires = "has_external_faults", conflicts_with = "injected_faults")]
    proxy_addresses: Vec<String>,
    /// Use the running cluster, which keeps the tenant dense for the next run
    #[arg(long = "running", requires_all = ["has_external_faults", "dense_size"], conflicts_with = "injected_faults")]
    uses_running_cluster: bool,
    #[command(flatten)]
    service: local_cluster::ServiceOptions,
}

impl Options {
    pub fn get_running_cluster(&self) -> Option<&local_cluster::ServiceOptions> {
        self.uses_running_cluster.then_some(&self.service)
    }

    fn get_rate(&self) -> anyhow::Result<f64> {
        Ok(self.ledger.rate.context("--rate is required")?.into())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Fault {
    LogKilled,
    LogPaused,
    LogWiped,
    PostgresKilled,
    HostKilled,
    HostPaused,
    HostDrained,
    PageKilled,
    PagePaused,
    PageDrained,
    ControllerKilled,
    ControllerPaused,
    ProxyKilled,
    LogLost,
}

/// Gives each role a spare node, unless the command line sets its count.
pub(crate) fn add_spare_nodes(cluster: &mut ClusterOptions) {
    cluster.log_nodes.get_or_insert(4);
    cluster.page_nodes.get_or_insert(2);
    cluster.compute_hosts.get_or_insert(2);
    cluster.controllers.get_or_insert(2);
    cluster.proxies.get_or_insert(2);
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    if options.has_external_faults {
        return external::run_scenario(system, options).await;
    }
    let bunting = system.get_bunting()?;
    let (database, ledger) = options.ledger.create_ledger(system).await?;
    let mut trial = Trial::prepare(bunting, database.clone(), ledger.clone(), options).await?;
    let restores = Restores {
        system,
        source: &database,
        ledger: &ledger,
        options,
    };
    system.finish_loading().await?;
    let faults = if options.injected_faults.is_empty() {
        Fault::value_variants()
    } else {
        &options.injected_faults
    };
    let mut figures = Figures::default();
    for &fault in faults {
        let value = fault.to_possible_value().expect("no variant is skipped");
        eprintln!("injecting {}", value.get_name());
        let (url, load_options) = (&trial.database.url, options.ledger.get_load_options());
        let load = if fault.ends_sessions() {
            trial
                .ledger
                .start_reconnecting_load(url, load_options, options.client_timeout)
                .await?
        } else {
            trial.ledger.start_load(url, load_options).await?
        };
        tokio::time::sleep(options.ledger.warm_up.min(options.ledger.duration)).await;
        let (end_sender, end) = tokio::sync::oneshot::channel::<()>();
        let (results, restore_results) = tokio::try_join!(
            async {
                let _end_sender = end_sender;
                trial.measure_fault(fault).await
            },
            async {
                // A copy's URL names one proxy.
                if fault == Fault::ProxyKilled {
                    return Ok(Vec::new());
                }
                restores.measure_until(end).await
            }
        )?;
        for (name, figure) in results.into_iter().chain(restore_results) {
            figures.add_figure(format!("{}.{name}", value.get_name()), figure);
        }
        load.stop_writers().await?;
        let client = crate::connect_client(&trial.database.url).await?;
        trial.ledger.check_and_reconcile(&client).await?;
    }
    Ok(figures)
}

impl Fault {
    fn ends_sessions(self) -> bool {
        matches!(
            self,
            Self::PostgresKilled | Self::HostKilled | Self::HostPaused | Self::HostDrained
        )
    }
}
