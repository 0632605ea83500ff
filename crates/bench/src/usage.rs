//! CPU time by process, and the log that a database writes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use local_cluster::{ProcessId, find_descendants};
use tokio_postgres::Client;

use crate::report::Figures;
use crate::systems::System;

const BACKEND_EXIT_DELAY: Duration = Duration::from_millis(300);

/// The counters at one instant.
pub(crate) struct Usage {
    pub sampled_at: Instant,
    cpu_times: BTreeMap<String, Duration>,
    wal_position: i64,
    /// What the page nodes, or a peer's primary, have read from the disk.
    disk_read_bytes: u64,
}

impl Usage {
    /// `clients` has one connection to each database under load.
    pub async fn sample(system: &System, clients: &[Client]) -> anyhow::Result<Self> {
        let mut wal_position = 0;
        for client in clients {
            let sql = "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint";
            wal_position += client.query_one(sql, &[]).await?.get::<_, i64>(0);
        }
        let mut cpu_times = BTreeMap::<String, Duration>::new();
        let mut disk_read_bytes = 0;
        for (name, process) in system.list_processes() {
            if name.starts_with("page") || name == "postgres" {
                let processes = find_descendants(&[process]).into_iter().chain([process]);
                disk_read_bytes += processes.filter_map(count_disk_read_bytes).sum::<u64>();
            }
            let (own_time, exited_children_time) = process.read_cpu_times().unwrap_or_default();
            let descendants = find_descendants(&[process]).into_iter();
            let times = descendants.filter_map(ProcessId::read_cpu_times);
            let children_time = times.map(|(own, exited)| own + exited).sum::<Duration>();
            let children_name = if name.starts_with("compute") {
                "postgres"
            } else {
                &name
            };
            *cpu_times.entry(children_name.to_owned()).or_default() +=
                children_time + exited_children_time;
            *cpu_times.entry(name).or_default() += own_time;
        }
        let benchmark = ProcessId::find(std::process::id().try_into()?);
        let (own_time, _) = benchmark
            .and_then(ProcessId::read_cpu_times)
            .unwrap_or_default();
        cpu_times.insert("bench".to_owned(), own_time);
        Ok(Self {
            sampled_at: Instant::now(),
            cpu_times,
            wal_position,
            disk_read_bytes,
        })
    }

    /// Like `sample`, for a load whose connections have just closed. An exiting backend's CPU time
    /// is counted nowhere until the postmaster has reaped it.
    pub async fn sample_after_disconnect(
        system: &System,
        clients: &[Client],
    ) -> anyhow::Result<Self> {
        let sampled_at = Instant::now();
        tokio::time::sleep(BACKEND_EXIT_DELAY).await;
        let usage = Self::sample(system, clients).await?;
        Ok(Self {
            sampled_at,
            ..usage
        })
    }

    /// Adds the throughput and the cost per transaction since `earlier`, with names after `prefix`.
    pub fn add_figures(&self, earlier: &Self, count: f64, prefix: &str, figures: &mut Figures) {
        let seconds = (self.sampled_at - earlier.sampled_at).as_secs_f64();
        let log_bytes = (self.wal_position - earlier.wal_position) as f64;
        figures.add_figure(format!("{prefix}log_mb_per_s"), log_bytes / 1e6 / seconds);
        figures.add_figure(format!("{prefix}log_bytes_per_txn"), log_bytes / count);
        if self.disk_read_bytes > earlier.disk_read_bytes {
            let kilobytes = (self.disk_read_bytes - earlier.disk_read_bytes) as f64 / 1e3;
            figures.add_figure(format!("{prefix}disk_read_kb_per_txn"), kilobytes / count);
        }
        let mut total_microseconds = 0.0;
        for (name, time) in &self.cpu_times {
            let earlier_time = earlier.cpu_times.get(name).copied().unwrap_or_default();
            let microseconds = time.saturating_sub(earlier_time).as_secs_f64() * 1e6 / count;
            total_microseconds += microseconds;
            if microseconds >= 0.5 {
                figures.add_figure(format!("{prefix}cpu_us_per_txn.{name}"), microseconds);
            }
        }
        figures.add_figure(format!("{prefix}cpu_us_per_txn"), total_microseconds);
    }
}

fn count_disk_read_bytes(process: ProcessId) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{}/io", process.pid)).ok()?;
    let mut lines = text.lines();
    lines.find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok())
}

/// Adds the peak resident memory of each running storage node, and its budget.
pub(crate) async fn add_peak_memory(system: &System, figures: &mut Figures) -> anyhow::Result<()> {
    for (name, process) in system.list_processes() {
        if let Some(byte_count) = process.read_peak_memory_bytes()
            && (name.starts_with("log-") || name.starts_with("page-"))
        {
            let budget_bytes = system
                .get_bunting()?
                .read_metric(&name, "bunting_memory_budget_bytes");
            figures.add_figure(format!("memory_mb.{name}.peak"), byte_count as f64 / 1e6);
            figures.add_figure(
                format!("memory_mb.{name}.budget"),
                budget_bytes.await? / 1e6,
            );
        }
    }
    Ok(())
}
