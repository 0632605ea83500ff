//! What a large, mostly idle fleet costs, and what it does to the latency of one tenant.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use local_cluster::{Launcher, ProcessId, kill_processes};
use tokio::time::sleep;

use super::population::Population;
use super::{Fleet, measure_time};
use crate::ledger::{Ledger, LoadOptions, choose_instant};
use crate::report::Figures;
use crate::scenarios::main_job::get_latency;
use crate::systems::{Bunting, System};

const PROBE_LOAD: LoadOptions = LoadOptions {
    zipf_exponent: 0.8,
    rate: Some(1000.0),
    is_interactive: false,
};
/// The creations at each end of a tenant's branches whose times are compared.
const BRANCH_SAMPLE_COUNT: u32 = 50;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    #[command(flatten)]
    population: Population,
    /// Branches of one further tenant
    #[arg(long, value_name = "N", default_value_t = 5000)]
    tenant_branches: u32,
    /// Restores and wakes in each latency measurement
    #[arg(long = "samples", value_name = "N", default_value_t = 40)]
    sample_count: u32,
    /// Random tenants whose rows are checked at the end
    #[arg(long = "checks", value_name = "N", default_value_t = 2000)]
    check_count: u32,
    /// How long nodes get to close idle branches before the idle cost is measured
    #[arg(long, default_value = "150s", value_parser = humantime::parse_duration)]
    settle_time: Duration,
    /// How long the idle cost and the commit latency are measured
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let (bunting, fleet) = (system.get_bunting()?, &Fleet::connect_local(system)?);
    let (population, mut figures) = (&options.population, Figures::default());
    let fresh_memory_bytes = measure_memory(bunting, "fresh", &mut figures);
    measure_latencies(fleet, options, "alone", &mut figures).await?;
    let empty = measure_idle_cost(bunting, options, "alone", &mut figures).await?;
    population.create_tenants(fleet, &mut figures).await?;
    let full = measure_idle_cost(bunting, options, "fleet", &mut figures).await?;
    for (index, name) in ["memory_kb_per_tenant", "stored_kb_per_tenant"]
        .into_iter()
        .enumerate()
    {
        figures.add_figure(
            name,
            (full[index] - empty[index]) / 1e3 / f64::from(population.tenant_count),
        );
    }
    measure_latencies(fleet, options, "fleet", &mut figures).await?;
    measure_restarts(bunting, fleet, population, &mut figures).await?;
    // Caches and the allocator keep memory after activity. What remains now, the tenants need.
    let memory_bytes = measure_memory(bunting, "restarted", &mut figures) - fresh_memory_bytes;
    figures.add_figure(
        "restarted.memory_kb_per_tenant",
        memory_bytes / 1e3 / f64::from(population.tenant_count),
    );
    measure_many_branches(fleet, options.tenant_branches, &mut figures).await?;
    let count = options.check_count.min(population.tenant_count);
    eprintln!("checking {count} tenants");
    let indexes = rand::seq::index::sample(
        &mut rand::rng(),
        population.tenant_count as usize,
        count as usize,
    );
    let checks = stream::iter(indexes).map(|index| population.check_tenant(fleet, index as u32));
    figures.add_latencies("cold_wake", checks.buffer_unordered(8).try_collect().await?);
    Ok(figures)
}

async fn measure_latencies(
    fleet: &Fleet,
    options: &Options,
    label: &str,
    figures: &mut Figures,
) -> anyhow::Result<()> {
    eprintln!("measuring one tenant's latencies ({label})");
    let main = fleet.create_tenant(&format!("probe-{label}")).await?;
    let ledger = Ledger::create(&main.url, 5000, 8).await?;
    let load = ledger.start_load(&main.url, PROBE_LOAD).await?;
    let start = Timestamp::now();
    sleep(options.duration).await;
    let end = Timestamp::now();
    load.stop_writers().await?;
    let commits = ledger.find_commits(start, end);
    figures.add_latencies(
        &format!("{label}.commit"),
        commits.iter().map(get_latency).collect(),
    );
    let (mut restores, mut wakes) = (Vec::new(), Vec::new());
    for _ in 0..options.sample_count {
        restores.push(
            fleet
                .check_restore(&main, &ledger, choose_instant(start, end))
                .await?,
        );
        fleet.suspend_compute(&main).await?;
        let wake = async {
            ledger
                .check_first_query(&crate::connect_client(&main.url).await?, Timestamp::MAX)
                .await
        };
        wakes.push(measure_time(wake).await?.1);
    }
    figures.add_latencies(&format!("{label}.restore"), restores);
    figures.add_latencies(&format!("{label}.wake"), wakes);
    fleet.suspend_compute(&main).await
}

fn list_nodes(bunting: &Bunting) -> Vec<(String, ProcessId)> {
    let mut processes = bunting.list_processes();
    processes.retain(|(name, _)| !name.starts_with("object-store"));
    processes
}

fn measure_memory(bunting: &Bunting, label: &str, figures: &mut Figures) -> f64 {
    let measure = |(name, process): (String, ProcessId)| {
        let byte_count = process.read_private_memory_bytes().unwrap_or_default() as f64;
        figures.add_figure(format!("{label}.memory_mb.{name}"), byte_count / 1e6);
        byte_count
    };
    list_nodes(bunting).into_iter().map(measure).sum()
}

/// Returns the bytes of all nodes' private memory, and the bytes in the object store.
async fn measure_idle_cost(
    bunting: &Bunting,
    options: &Options,
    label: &str,
    figures: &mut Figures,
) -> anyhow::Result<[f64; 2]> {
    eprintln!(
        "idling for {:?} ({label})",
        options.settle_time + options.duration
    );
    sleep(options.settle_time).await;
    let processes = list_nodes(bunting);
    let sample = async || {
        let times = processes
            .iter()
            .filter_map(|(_, process)| process.read_cpu_times());
        anyhow::Ok((
            times.map(|(own, _)| own).sum::<Duration>(),
            bunting.count_object_requests().await?,
        ))
    };
    let before = sample().await?;
    sleep(options.duration).await;
    let (after, seconds) = (sample().await?, options.duration.as_secs_f64());
    figures.add_figure(
        format!("{label}.idle_cpu_percent"),
        (after.0 - before.0).as_secs_f64() * 100.0 / seconds,
    );
    figures.add_figure(
        format!("{label}.idle_requests_per_s"),
        (after.1 - before.1) as f64 / seconds,
    );
    let memory_bytes = measure_memory(bunting, label, figures);
    let objects = bunting
        .connect_object_store()?
        .with_timeout(Duration::from_secs(600))
        .list_objects("")
        .await?;
    figures.add_figure(format!("{label}.objects"), objects.len() as f64);
    Ok([
        memory_bytes,
        objects.iter().map(|object| object.size).sum::<u64>() as f64,
    ])
}

/// Times each node, from its start after SIGKILL until it serves and a tenant answers.
async fn measure_restarts(
    bunting: &Bunting,
    fleet: &Fleet,
    population: &Population,
    figures: &mut Figures,
) -> anyhow::Result<()> {
    let (cluster, launcher) = (bunting.get_cluster(), Launcher::from_current_process()?);
    for (name, process) in &list_nodes(bunting) {
        kill_processes(&[*process])?;
        let started_at = Instant::now();
        launcher.start_node(cluster, name).await?;
        let start_time = started_at.elapsed();
        let wake_time = population
            .check_tenant(fleet, rand::random_range(0..population.tenant_count))
            .await?;
        figures.add_figure(
            format!("restart_ms.{name}"),
            (start_time + wake_time).as_secs_f64() * 1e3,
        );
    }
    Ok(())
}

async fn measure_many_branches(
    fleet: &Fleet,
    branch_count: u32,
    figures: &mut Figures,
) -> anyhow::Result<()> {
    eprintln!("creating {branch_count} branches of one tenant");
    let tenant = fleet.create_tenant("many-branches").await?;
    let ledger = Ledger::create(&tenant.url, 100, 1).await?;
    let create =
        |number| measure_time(fleet.create_branch(&tenant.tenant, format!("branch-{number}")));
    let first_end = BRANCH_SAMPLE_COUNT.min(branch_count);
    let middle_end = branch_count.max(first_end);
    for (label, numbers, concurrency) in [
        ("first_branches", 0..first_end, 1),
        ("concurrent_branches", first_end..middle_end, 64),
        ("last_branches", middle_end..middle_end + first_end, 1),
    ] {
        let created: Vec<_> = stream::iter(numbers)
            .map(create)
            .buffered(concurrency)
            .try_collect()
            .await?;
        if let Some((branch, _)) = created.last() {
            ledger
                .check_and_reconcile(&crate::connect_client(&branch.url).await?)
                .await?;
        }
        figures.add_latencies(label, created.into_iter().map(|(_, time)| time).collect());
    }
    Ok(())
}
