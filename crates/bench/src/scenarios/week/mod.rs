//! A tenant with the archive objects and layers of seven busy days: restores and reads of its past, and
//! the costs that must not grow with the length of the history. `docs/performance/week.md` says what is generated.

mod past;

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use catalog::{Catalog, MaintenanceJob};
use local_cluster::{ClusterOptions, Role, Signal};
use types::Timestamp;

use super::cold::CACHING_ROLES;
use super::{LedgerOptions, OpenCopy, add_restore_figures};
use crate::ledger::Plan;
use crate::report::Figures;
use crate::systems::{Bunting, Database, System};
use past::{Past, convert_time};

const HOUR: Duration = Duration::from_secs(3600);
const HISTORY_EVENT_COUNT: usize = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
#[group(skip)]
#[command(mut_arg("dense_size", |argument| argument.default_value("1GB").help("The size of the database")))]
#[command(mut_arg("compute_cache_size", |argument| argument.default_value("1GB").help("The compute's cache, which also bounds how far a query prefetches")))]
#[command(mut_arg("duration", |argument| argument.default_value("10s").help("How long the dense workload runs, six days ago and at the end")))]
pub(crate) struct Options {
    #[command(flatten)]
    ledger: LedgerOptions,
    /// The length of the history, and of the retention window
    #[arg(long = "days", value_name = "N", default_value_t = 7, value_parser = clap::value_parser!(u8).range(1..))]
    day_count: u8,
    /// A small database that writes 40 MB of log a second leaves this many
    #[arg(long, value_name = "N", default_value_t = 14_300, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(24..))]
    layers_per_day: usize,
    /// At that rate, the log of a layer fills this many
    #[arg(long, value_name = "N", default_value_t = 15, value_parser = clap::value_parser!(u32).range(3..))]
    archive_objects_per_layer: u32,
    /// Repetitions of each kind of restore
    #[arg(long = "restores", value_name = "N", default_value_t = 5)]
    restore_count: u32,
    /// Also run `bunting verify`, which reads every object
    #[arg(long = "verify")]
    verifies: bool,
}

impl Options {
    fn get_hour_count(&self) -> usize {
        usize::from(self.day_count) * 24
    }

    /// A copy needs three log nodes, after two of the source's are lost.
    pub fn configure_cluster(&self, cluster: &mut ClusterOptions) {
        cluster.retention = Some(HOUR * self.get_hour_count() as u32);
        cluster.log_nodes.get_or_insert(5);
    }
}

struct Benchmark<'a> {
    system: &'a System,
    bunting: &'a Bunting,
    options: &'a Options,
    past: Past,
    figures: Figures,
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let (mut figures, started_at) = (Figures::default(), Instant::now());
    let past = Past::create(system, options, &mut figures).await?;
    figures.add_figure("generation_s", started_at.elapsed().as_secs_f64());
    system.finish_loading().await?;
    let mut benchmark = Benchmark {
        system,
        bunting: system.get_bunting()?,
        options,
        past,
        figures,
    };
    benchmark.measure_starts().await?;
    benchmark
        .measure_restores("old_restore", Benchmark::choose_old_instant)
        .await?;
    benchmark
        .measure_restores("any_restore", Benchmark::choose_any_instant)
        .await?;
    benchmark.measure_reads().await?;
    benchmark.measure_history().await?;
    for name in ["first_cleanup", "later_cleanup"] {
        benchmark.measure_cleanup(name).await?;
    }
    if options.verifies {
        benchmark.measure_verification().await?;
    }
    benchmark.remove_log_quorum().await?;
    benchmark
        .measure_restores("old_restore_without_quorum", Benchmark::choose_old_instant)
        .await?;
    Ok(benchmark.figures)
}

async fn show_branch(bunting: &Bunting, branch: &Database) -> anyhow::Result<api::BranchDetails> {
    let arguments = ["branch", "show", &branch.source, &branch.name];
    Ok(serde_json::from_value(
        bunting.run_command(&arguments).await?,
    )?)
}

async fn wait_until(
    subject: &str,
    condition: impl AsyncFn() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await? {
        ensure!(
            Instant::now() < deadline,
            "{subject} took over {WAIT_TIMEOUT:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn choose_instant(start: Timestamp, end: Timestamp) -> Timestamp {
    Timestamp(rand::random_range(start.0..end.0))
}

impl Benchmark<'_> {
    /// In the last quarter of the dense workload of six days ago, where a read has the most runs.
    fn choose_old_instant(&self) -> Timestamp {
        let end = self.past.old_workload.end;
        choose_instant(end - self.options.ledger.duration / 4, end)
    }

    fn choose_any_instant(&self) -> Timestamp {
        let (now, hour_count) = (Timestamp::now(), self.options.get_hour_count() as u32);
        choose_instant(now - HOUR * (hour_count - 1), now)
    }

    /// Also restarts the controller, so that no process has seen the history.
    async fn empty_caches(&self) -> anyhow::Result<()> {
        self.bunting
            .empty_caches(&CACHING_ROLES, Signal::TERM)
            .await?;
        self.bunting
            .stop_nodes(&[Role::Controller], Signal::TERM)
            .await?;
        self.bunting.start_nodes(&[Role::Controller]).await
    }

    /// Counts those for the archive, the layers and the manifests.
    async fn count_requests(&self) -> anyhow::Result<u64> {
        let statistics = self.bunting.get_object_store_statistics().await?;
        let count = |prefix| statistics.count_requests(None, Some(prefix));
        Ok(["log", "layers", "manifests"].into_iter().map(count).sum())
    }

    async fn measure_step(
        &self,
        step: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<(Duration, u64)> {
        let (request_count, started_at) = (self.count_requests().await?, Instant::now());
        step.await?;
        Ok((
            started_at.elapsed(),
            self.count_requests().await? - request_count,
        ))
    }

    fn add_step(&mut self, name: &str, (duration, request_count): (Duration, u64)) {
        eprintln!("{name}: {duration:.0?}, {request_count} requests");
        self.figures
            .add_figure(format!("{name}_ms"), duration.as_secs_f64() * 1e3);
        self.figures
            .add_figure(format!("{name}_requests"), request_count as f64);
    }

    /// Adds each role's highest peak since its processes started.
    fn add_memory(&mut self, name: &str, roles: &[Role]) {
        let cluster = self.bunting.get_cluster();
        for role in roles {
            let nodes = cluster.get_nodes().iter().filter(|node| node.role == *role);
            let peaks =
                nodes.filter_map(|node| cluster.find_process(&node.name)?.read_peak_memory_bytes());
            let megabytes = peaks.max().unwrap_or_default() as f64 / 1e6;
            self.figures
                .add_figure(format!("{name}_memory_mb.{}", role.get_name()), megabytes);
        }
    }

    async fn measure_starts(&mut self) -> anyhow::Result<()> {
        let roles = [Role::LogNode, Role::PageNode, Role::Controller];
        for role in roles {
            self.bunting.stop_nodes(&[role], Signal::TERM).await?;
            let cost = self.measure_step(self.bunting.start_nodes(&[role])).await?;
            self.add_step(&format!("start.{}", role.get_name()), cost);
        }
        let wake = async {
            let client = crate::connect_client(&self.past.source.url).await?;
            self.past
                .ledger
                .check_first_query(&client, jiff::Timestamp::now())
                .await
        };
        let cost = self.measure_step(wake).await?;
        self.add_step("cold_wake", cost);
        self.add_memory("start", &roles);
        self.bunting.suspend_compute(&self.past.source).await
    }

    async fn open_copy(&self, time: Timestamp) -> anyhow::Result<OpenCopy> {
        let times = [convert_time(time), self.past.get_ledger_time(time)];
        OpenCopy::restore_shifted(self.system, &self.past.source, &self.past.ledger, times).await
    }

    async fn check_and_delete(&self, copy: OpenCopy, time: Timestamp) -> anyhow::Result<()> {
        self.past.check_copy(&copy.client, time).await?;
        drop(copy.client);
        self.system.delete_copy(copy.database).await
    }

    async fn measure_restores(
        &mut self,
        name: &str,
        choose_time: fn(&Self) -> Timestamp,
    ) -> anyhow::Result<()> {
        let (mut restores, mut request_count) = (Vec::new(), 0);
        for _ in 0..self.options.restore_count {
            self.empty_caches().await?;
            let (time, earlier_count) = (choose_time(self), self.count_requests().await?);
            let copy = self.open_copy(time).await?;
            request_count += self.count_requests().await? - earlier_count;
            eprintln!("{name} to {time}: {:.0?}", copy.phase_ends);
            restores.push(copy.phase_ends);
            self.check_and_delete(copy, time).await?;
        }
        add_restore_figures(&mut self.figures, name, &restores);
        let mean_count = request_count as f64 / restores.len() as f64;
        self.figures
            .add_figure(format!("{name}_requests"), mean_count);
        Ok(())
    }

    /// Each query reads 10,000 scattered rows of a new copy, through an empty page node.
    async fn measure_reads(&mut self) -> anyhow::Result<()> {
        for (name, plan) in [
            ("index_scan", Plan::IndexForward),
            ("nested_loop", Plan::NestedLoop),
        ] {
            self.empty_caches().await?;
            let (time, ledger) = (self.choose_old_instant(), &self.past.ledger);
            let (copy, query) = (self.open_copy(time).await?, ledger.choose_query(plan));
            let (earlier_count, mut request_count) = (self.count_requests().await?, 0);
            let count_requests = async {
                request_count = self.count_requests().await? - earlier_count;
                Ok(())
            };
            let execution = ledger
                .execute_query(&copy.client, &query, WAIT_TIMEOUT, count_requests)
                .await?;
            ensure!(
                !execution.has_timed_out,
                "{name} took over {WAIT_TIMEOUT:?}"
            );
            self.add_step(name, (execution.duration, request_count));
            self.figures
                .add_figure(format!("{name}_pages"), execution.page_count as f64);
            self.add_memory(name, &[Role::PageNode]);
            self.check_and_delete(copy, time).await?;
        }
        Ok(())
    }

    async fn measure_history(&mut self) -> anyhow::Result<()> {
        let old_time = self.past.old_workload.start;
        for (name, until) in [("history", Timestamp::now()), ("old_history", old_time)] {
            self.empty_caches().await?;
            let mut expected = self.past.list_tables(until);
            // The oldest hours are about to leave the window.
            expected.truncate(HISTORY_EVENT_COUNT.min(expected.len() - 2));
            let (limit, until) = (
                expected.len().to_string(),
                format!("{:.6}", convert_time(until)),
            );
            let tenant = &self.past.source.source;
            let list_events = async {
                let arguments = ["history", tenant, "--until", &until, "--limit", &limit];
                let history: api::History =
                    serde_json::from_value(self.bunting.run_command(&arguments).await?)?;
                let describe = |event: api::HistoryEvent| {
                    let time: jiff::Timestamp = event.commit_time.parse().ok()?;
                    Some((event.table?, Timestamp(time.as_microsecond())))
                };
                let mut found = Vec::from_iter(history.events.into_iter().filter_map(describe));
                // The dense workload can add bursts of updates.
                found.retain(|(table, _)| table.starts_with("public.hour_"));
                ensure!(
                    !found.is_empty() && expected.starts_with(&found),
                    "the history until {until} is {found:?}, expected {expected:?}"
                );
                Ok(())
            };
            let cost = self.measure_step(list_events).await?;
            self.add_step(name, cost);
            self.add_memory(name, &[Role::PageNode]);
        }
        Ok(())
    }

    /// The first cleanup removes an hour. The time includes up to 2 s until the controller finds the job.
    async fn measure_cleanup(&mut self, name: &str) -> anyhow::Result<()> {
        self.empty_caches().await?;
        let (objects, tenant_name) = (
            self.bunting.connect_object_store()?,
            &self.past.source.source,
        );
        let catalog = Catalog::new(&objects);
        let job = MaintenanceJob {
            due_at: Timestamp::now(),
            tenant_name: tenant_name.clone(),
        };
        let clean_tenant = async {
            catalog.schedule_maintenance(&job).await?;
            let is_done = async || Ok(!catalog.list_due_jobs(job.due_at).await?.contains(&job));
            wait_until("the cleanup", is_done).await
        };
        let cost = self.measure_step(clean_tenant).await?;
        let tenant = catalog.read_stored_tenant(tenant_name).await?;
        let horizon = tenant.get_branch(self.past.key.branch)?.horizon.cut.lsn;
        let prefix = format!("log/{}", self.past.key);
        let oldest = objects.list_page(&prefix, None, 1).await?.pop();
        let oldest = oldest.and_then(|object| log_archive::ArchivedObject::parse_key(&object.key));
        let oldest = oldest.context("the archive is empty")?;
        let failure_count = self.bunting.read_metric(
            "controller-1",
            "bunting_controller_maintenance_failures_total",
        );
        ensure!(
            oldest.end_lsn == horizon && failure_count.await? == 0.0,
            "the cleanup has failed: the horizon is {horizon}, and the archive starts with {oldest:?}"
        );
        self.add_step(name, cost);
        self.add_memory(name, &[Role::PageNode, Role::Controller]);
        Ok(())
    }

    async fn measure_verification(&mut self) -> anyhow::Result<()> {
        self.empty_caches().await?;
        let arguments = ["verify", &self.past.source.source];
        let verify = async { self.bunting.run_command(&arguments).await.map(drop) };
        let cost = self.measure_step(verify).await?;
        self.add_step("verify", cost);
        self.add_memory("verify", &[Role::PageNode, Role::Controller]);
        Ok(())
    }

    /// Kills two of the three members of the source's log.
    async fn remove_log_quorum(&self) -> anyhow::Result<()> {
        let members = show_branch(self.bunting, &self.past.source)
            .await?
            .log_nodes;
        let cluster = self.bunting.get_cluster();
        let processes = members
            .iter()
            .skip(1)
            .filter_map(|name| cluster.find_process(name));
        local_cluster::kill_processes(&Vec::from_iter(processes))
    }
}
