//! The dense tenant: commits, restores, scattered reads of a copy and a promotion, on a database with
//! random keys that is twenty times as large as its compute's cache.

mod page_channels;
mod pages;
mod past;
mod promotion;
mod reads;
mod recent_rows;
mod undo;

use std::time::Duration;

use clap::ValueEnum;

use super::main_job;
use crate::ledger::{Ledger, Plan};
use crate::report::Figures;
use crate::systems::{Database, Postgres, System};

#[derive(clap::Args)]
#[group(skip)]
#[command(mut_arg("dense_size", |argument| argument.default_value("20GB").help("The size of the database")))]
#[command(mut_arg("warm_up", |argument| argument.default_value("20s")))]
#[command(mut_arg("peer_restore_count", |argument| argument.default_value("0")))]
pub(crate) struct Options {
    #[command(flatten)]
    main_job: main_job::Options,
    /// What to measure, in this order [default: all]
    #[arg(long = "phase", value_name = "PHASE", value_delimiter = ',')]
    phases: Vec<Phase>,
    /// The queries of the read phases [default: all]
    #[arg(long = "query", value_name = "PLAN", value_delimiter = ',')]
    plans: Vec<Plan>,
    /// A query that takes longer is cancelled, and reported as timed out
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    query_timeout: Duration,
    /// The source's transactions per second in the phase cold-reads, where its page node is empty too
    #[arg(long, value_name = "TPS", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    cold_rate: u32,
    /// How long the mistake's transaction stays open in the phase long-undo
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    open_duration: Duration,
    /// Keep evicting the page nodes' files, or a peer's tables, from the kernel's cache, so that
    /// they are read from the disk
    #[arg(long = "read-disk")]
    reads_disk: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Phase {
    /// Commits, with restores to random instants
    Commits,
    /// Random pages from the page nodes, each with a request of its own
    WarmPages,
    /// Each query on a new copy
    WarmReads,
    /// Sessions at past instants, and the histories of busy and quiet rows
    Past,
    /// The undo of a delete and of an update of 10,000 scattered rows
    Undo,
    /// The undo of that delete, if its transaction stays open
    LongUndo,
    /// The undo of a delete and of an update of a million rows
    BulkUndo,
    /// The comparison of a copy's largest table with the source's
    Diff,
    /// The commit rate in the first seconds of a promoted copy
    Promotion,
    /// The same for an application that appends rows, and mostly reads the newest
    RecentPromotion,
    /// 10,000 random pages in batches, from an empty page node whose disk cache is 1.5% of the data
    ColdPages,
    /// Each query on a new copy, with such a page node
    ColdReads,
    /// The undo of the scattered delete, with such a page node
    ColdUndo,
}

/// The loaded tenant.
struct Tenant<'a> {
    system: &'a System,
    source: Database,
    ledger: Ledger,
    options: &'a Options,
}

/// Returns `selection`, or every value if it is empty.
fn list_selected<T: ValueEnum>(selection: &[T]) -> &[T] {
    if selection.is_empty() {
        T::value_variants()
    } else {
        selection
    }
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let (source, ledger) = options.main_job.ledger.create_ledger(system).await?;
    options.main_job.finish_loading(system, &source).await?;
    if system.is_peer() {
        Postgres::start_checkpoint_interval(&source).await?;
    }
    let _eviction = options
        .reads_disk
        .then(|| system.start_cache_eviction(&source))
        .transpose()?;
    let mut figures = Figures::default();
    let client = crate::connect_client(&source.url).await?;
    let size = client.query_one("SELECT pg_database_size(current_database())", &[]);
    figures.add_figure("database_mb", size.await?.get::<_, i64>(0) as f64 / 1e6);
    let tenant = Tenant {
        system,
        source,
        ledger,
        options,
    };
    for phase in list_selected(&options.phases) {
        let empties_nodes = matches!(phase, Phase::ColdPages | Phase::ColdReads | Phase::ColdUndo);
        if empties_nodes && system.is_remote() && options.phases.is_empty()
            || system.is_peer() && !matches!(phase, Phase::Commits)
        {
            continue;
        }
        let phase_figures = match phase {
            Phase::Commits => {
                main_job::measure_commits(system, &options.main_job, &tenant.source, &tenant.ledger)
                    .await?
            }
            Phase::WarmPages => tenant.measure_warm_pages().await?,
            Phase::ColdPages => tenant.measure_cold_pages().await?,
            Phase::WarmReads => tenant.measure_warm_reads().await?,
            Phase::Past => tenant.measure_past_reads().await?,
            Phase::Undo => tenant.measure_scattered_undo().await?,
            Phase::LongUndo => tenant.measure_long_transaction_undo().await?,
            Phase::BulkUndo => tenant.measure_bulk_undo().await?,
            Phase::ColdUndo => tenant.measure_cold_undo().await?,
            Phase::Diff => tenant.measure_diff().await?,
            Phase::Promotion => tenant.measure_promotion().await?,
            Phase::RecentPromotion => tenant.measure_recent_promotion().await?,
            Phase::ColdReads => tenant.measure_cold_reads().await?,
        };
        // A later phase can fail, and a run takes minutes.
        eprintln!("{}", serde_json::to_string(&phase_figures)?);
        figures.append_figures(phase_figures);
    }
    Ok(figures)
}
