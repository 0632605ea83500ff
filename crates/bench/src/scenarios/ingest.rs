//! How fast one page node ingests one branch's log.
//!
//! No compute writes log as fast as a page node reads it, so the page node is paused during the
//! load. The measurement covers its catching up, until published layers hold all of that log.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use jiff::Timestamp;
use local_cluster::{ProcessId, Signal};
use rpc::page::FlushBranch;
use tokio_postgres::Client;
use types::{Lsn, ShardId};

use super::LedgerOptions;
use super::pgbench::{build_client_command, read_totals};
use crate::ledger::Depth;
use crate::report::Figures;
use crate::run_program;
use crate::systems::{Database, System};

/// Brings every page that the load needs to the compute, before the page node is paused.
const WARM_UP_DURATION: Duration = Duration::from_secs(2);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(600);
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_CPU_TIME_MAX: Duration = Duration::from_millis(50);
const PGBENCH_SCALE: u32 = 50;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    #[command(flatten)]
    ledger: LedgerOptions,
}

pub(crate) async fn run(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let mut figures = Figures::default();
    measure_small_records(system, &options.ledger, &mut figures).await?;
    measure_ledger(system, &options.ledger, &mut figures).await?;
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
    let run_load = async |duration: Duration| {
        let mut command = build_command()?;
        command.args(["--no-vacuum", "--protocol=prepared", "--jobs=8"]);
        command.arg(format!("--client={}", options.client_count));
        let duration = format!("--time={}", duration.as_secs().max(1));
        run_program(command.arg(duration)).await.map(drop)
    };
    let measurement = Measurement::new(system, &database, "small_records").await?;
    measurement.run(run_load, options.duration, figures).await?;
    let copy = system.restore(&database, Timestamp::now()).await?;
    let actual = read_totals(&crate::connect(&copy.url).await?).await?;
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
        let load = (ledger.start_load(&database.url, options.get_load_options())).await?;
        tokio::time::sleep(duration).await;
        load.stop().await
    };
    let measurement = Measurement::new(system, &database, "ledger").await?;
    measurement.run(run_load, options.duration, figures).await?;
    let time = Timestamp::now();
    let copy = crate::connect(&system.restore(&database, time).await?.url).await?;
    ledger
        .check_copy(&copy, time, Depth::Sample)
        .await
        .map(drop)
}

struct Measurement {
    name: &'static str,
    client: Client,
    nodes: rpc::Client,
    spec: types::BranchSpec,
    page_node: ProcessId,
}

impl Measurement {
    async fn new(system: &System, database: &Database, name: &'static str) -> anyhow::Result<Self> {
        let bunting = system.get_bunting()?;
        let cluster = bunting.get_cluster();
        ensure!(
            cluster.get_node("page-2").is_err(),
            "this scenario needs --page-nodes 1"
        );
        Ok(Self {
            name,
            client: crate::connect(&database.url).await?,
            nodes: bunting.connect_nodes()?,
            spec: bunting.get_spec(database).await?.branch,
            page_node: cluster.find_process("page-1").context("page-1 is down")?,
        })
    }

    async fn run(
        &self,
        run_load: impl AsyncFn(Duration) -> anyhow::Result<()>,
        duration: Duration,
        figures: &mut Figures,
    ) -> anyhow::Result<()> {
        eprintln!("{}: committing for {duration:?}", self.name);
        run_load(WARM_UP_DURATION).await?;
        let start_lsn = self.commit_and_get_lsn().await?;
        self.flush_layers(start_lsn).await?;
        let start_cpu_time = self.wait_until_idle().await?;
        self.page_node.send_signal(Signal::STOP)?;
        let end_lsn = async {
            run_load(duration)
                .await
                .and(self.commit_and_get_lsn().await)
        }
        .await;
        self.page_node.send_signal(Signal::CONT)?;
        let (started_at, end_lsn) = (Instant::now(), end_lsn?);
        self.flush_layers(end_lsn).await?;
        let (elapsed, durable_cpu_time) = (started_at.elapsed(), self.read_cpu_time()?);
        let final_cpu_time = self.wait_until_idle().await?;

        let megabytes = end_lsn.bytes_since(start_lsn) as f64 / 1e6;
        figures.add(format!("{}.log_mb", self.name), megabytes);
        for (figure, duration) in [
            ("mb_per_s", elapsed),
            ("mb_per_cpu_s", durable_cpu_time - start_cpu_time),
            (
                "mb_per_cpu_s_after_compaction",
                final_cpu_time - start_cpu_time,
            ),
        ] {
            figures.add(
                format!("{}.{figure}", self.name),
                megabytes / duration.as_secs_f64(),
            );
        }
        Ok(())
    }

    /// Returns a position that the log has committed when this call returns.
    async fn commit_and_get_lsn(&self) -> anyhow::Result<Lsn> {
        let query = "SELECT pg_current_wal_insert_lsn()::text FROM lo_unlink(lo_create(0))";
        let text: String = self.client.query_one(query, &[]).await?.get(0);
        text.parse().map_err(anyhow::Error::msg)
    }

    async fn flush_layers(&self, lsn: Lsn) -> anyhow::Result<()> {
        let request = FlushBranch {
            spec: self.spec.clone(),
            shard: ShardId { index: 0, count: 1 },
            lsn,
        };
        let address = &self.spec.page_shards[0].node.address;
        (self
            .nodes
            .call_with_timeout(address, &request, FLUSH_TIMEOUT))
        .await?;
        Ok(())
    }

    fn read_cpu_time(&self) -> anyhow::Result<Duration> {
        Ok(self
            .page_node
            .read_cpu_times()
            .context("page-1 has exited")?
            .0)
    }

    /// Waits for the end of compaction, and returns the page node's CPU time.
    async fn wait_until_idle(&self) -> anyhow::Result<Duration> {
        loop {
            let cpu_time = self.read_cpu_time()?;
            tokio::time::sleep(IDLE_SAMPLE_INTERVAL).await;
            if self.read_cpu_time()? - cpu_time <= IDLE_CPU_TIME_MAX {
                return Ok(cpu_time);
            }
        }
    }
}
