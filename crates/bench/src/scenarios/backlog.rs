//! Times the ingest of a backlog.
//!
//! No compute writes log as fast as page nodes read it, so they are paused during the load. The
//! measurement covers their catching up, until published layers hold all of that log.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use local_cluster::{ProcessId, Role, Signal};
use rpc::page::FlushBranch;
use tokio_postgres::Client;
use types::{Lsn, ShardId};

use crate::report::Figures;
use crate::systems::{Database, System};

const FLUSH_TIMEOUT: Duration = Duration::from_secs(600);
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_CPU_TIME_MAX: Duration = Duration::from_millis(50);

pub(super) struct BacklogMeasurement {
    pub client: Client,
    /// The process of each shard.
    pub page_nodes: Vec<ProcessId>,
    /// Paused too, because they would move the shards of paused page nodes.
    controllers: Vec<ProcessId>,
    /// They filter the log for a tenant with several shards.
    log_nodes: Vec<ProcessId>,
    nodes: rpc::Client,
    spec: types::BranchSpec,
}

impl BacklogMeasurement {
    pub async fn new(system: &System, database: &Database) -> anyhow::Result<Self> {
        let bunting = system.get_bunting()?;
        let (cluster, spec) = (
            bunting.get_cluster(),
            bunting.get_spec(database).await?.branch,
        );
        let mut page_nodes = Vec::new();
        for address in spec.page_shards.iter().map(|shard| &shard.node.address) {
            let process = cluster
                .get_nodes()
                .iter()
                .find(|node| node.get_internal_address().to_string() == *address)
                .and_then(|node| cluster.find_process(&node.name))
                .with_context(|| format!("the page node at {address} is down"))?;
            ensure!(
                !page_nodes.contains(&process),
                "two shards are on {address}; raise --page-nodes"
            );
            page_nodes.push(process);
        }
        let find_processes = |role| {
            let nodes = cluster.get_nodes().iter().filter(|node| node.role == role);
            nodes
                .filter_map(|node| cluster.find_process(&node.name))
                .collect()
        };
        Ok(Self {
            client: crate::connect_client(&database.url).await?,
            page_nodes,
            controllers: find_processes(Role::Controller),
            log_nodes: find_processes(Role::LogNode),
            nodes: bunting.connect_nodes()?,
            spec,
        })
    }

    /// `load` must read only pages that the compute has. CPU time is that of the busiest page node.
    pub async fn measure_ingest(
        &self,
        name: &str,
        load: impl Future<Output = anyhow::Result<()>>,
        figures: &mut Figures,
    ) -> anyhow::Result<()> {
        let start_lsn = self.commit_and_get_lsn().await?;
        self.flush_layers(start_lsn).await?;
        self.wait_until_idle().await?;
        let start_cpu_times = self.read_cpu_times()?;
        eprintln!("{name}: writing the backlog");
        send_signal(&self.controllers, Signal::STOP)?;
        send_signal(&self.page_nodes, Signal::STOP)?;
        let end_lsn = async { load.await.and(self.commit_and_get_lsn().await) }.await;
        let start_log_cpu_time = self.sum_log_cpu_time();
        send_signal(&self.page_nodes, Signal::CONT)?;
        let (started_at, end_lsn) = (Instant::now(), end_lsn?);
        self.flush_layers(end_lsn).await?;
        let (elapsed, durable_cpu_time) = (
            started_at.elapsed(),
            self.read_cpu_time_since(&start_cpu_times)?,
        );
        let log_cpu_time = self.sum_log_cpu_time().saturating_sub(start_log_cpu_time);
        self.wait_until_idle().await?;
        let final_cpu_time = self.read_cpu_time_since(&start_cpu_times)?;
        send_signal(&self.controllers, Signal::CONT)?;

        let megabytes = end_lsn.bytes_since(start_lsn) as f64 / 1e6;
        figures.add_figure(format!("{name}.log_mb"), megabytes);
        figures.add_figure(
            format!("{name}.log_nodes_cpu_s"),
            log_cpu_time.as_secs_f64(),
        );
        for (figure, duration) in [
            ("mb_per_s", elapsed),
            ("mb_per_cpu_s", durable_cpu_time),
            ("mb_per_cpu_s_after_compaction", final_cpu_time),
        ] {
            figures.add_figure(
                format!("{name}.{figure}"),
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
        let count = self.page_nodes.len() as u8;
        let flush_shard = async |index| {
            let (spec, shard) = (self.spec.clone(), ShardId { index, count });
            let address = &self.spec.page_shards[usize::from(index)].node.address;
            let request = FlushBranch { spec, shard, lsn };
            self.nodes
                .call_with_timeout(address, &request, FLUSH_TIMEOUT)
                .await
        };
        try_join_all((0..count).map(flush_shard)).await?;
        Ok(())
    }

    fn sum_log_cpu_time(&self) -> Duration {
        let times = self
            .log_nodes
            .iter()
            .filter_map(|process| process.read_cpu_times());
        times.map(|times| times.0).sum()
    }

    fn read_cpu_times(&self) -> anyhow::Result<Vec<Duration>> {
        let read_time = |process: &ProcessId| Some(process.read_cpu_times()?.0);
        let times: Option<_> = self.page_nodes.iter().map(read_time).collect();
        times.context("a page node has exited")
    }

    /// Returns the largest increase of a page node's CPU time over its entry in `start_times`.
    fn read_cpu_time_since(&self, start_times: &[Duration]) -> anyhow::Result<Duration> {
        let pairs = self.read_cpu_times()?.into_iter().zip(start_times);
        let increases = pairs.map(|(time, start_time)| time - *start_time);
        Ok(increases.max().unwrap_or_default())
    }

    /// Waits for the end of compaction.
    async fn wait_until_idle(&self) -> anyhow::Result<()> {
        loop {
            let start_times = self.read_cpu_times()?;
            tokio::time::sleep(IDLE_SAMPLE_INTERVAL).await;
            if self.read_cpu_time_since(&start_times)? <= IDLE_CPU_TIME_MAX {
                return Ok(());
            }
        }
    }
}

fn send_signal(processes: &[ProcessId], signal: Signal) -> std::io::Result<()> {
    processes
        .iter()
        .try_for_each(|process| process.send_signal(signal))
}
