//! How the computes of a host share it: their measured CPU use, and which must yield to others.
//!
//! A *neighbour* is a compute of another tenant that has a client and is not busy. A compute without
//! one may use the whole machine. Beside one, its log and its readahead are paced, and while it is
//! busy its processes have idle priority. A neighbour on its log nodes or page nodes causes the same
//! pacing (journal/tenant-isolation.md).

use crate::{
    postgres::{ServerCpuClock, read_server_memory},
    server::Server,
};
use std::{
    collections::HashMap,
    sync::Once,
    time::{Duration, Instant},
};
use tokio::task::{block_in_place, spawn_blocking};
use types::{BranchKey, TenantId};

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Below one core, so that a single query which never waits counts. A compute that idle priority
/// pushes below this value regains its priority, so it cannot starve.
const BUSY_MILLICORES_MIN: u32 = 750;
/// The number of samples over which the reported load is averaged.
const SMOOTHING_SAMPLE_COUNT: u32 = 6;
/// Reading the memory costs a file for each process.
const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_secs(8);
/// Memory grows only with CPU use, so a sample also expires after this much CPU time.
const MEMORY_SAMPLE_CPU_TIME: Duration = Duration::from_millis(100);
/// Above any real use, and low enough that sums of samples fit a `u32` after a CPU clock has jumped.
const SAMPLE_MILLICORES_MAX: u32 = 1_000_000;

pub fn convert_to_millicores(cpu_time: Duration, elapsed_time: Duration) -> u32 {
    ((cpu_time.div_duration_f64(elapsed_time) * 1000.0) as u32).min(SAMPLE_MILLICORES_MAX)
}

/// One compute during the last sample interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    pub millicores: u32,
    pub memory_bytes: u64,
    pub has_clients: bool,
}

impl Sample {
    pub fn is_busy(&self) -> bool {
        self.millicores >= BUSY_MILLICORES_MIN
    }
}

#[derive(Default)]
struct Usage {
    last_sample: Sample,
    average_millicores: u32,
}

#[derive(Default)]
pub struct UsageTable(HashMap<BranchKey, Usage>);

impl UsageTable {
    pub fn record_sample(&mut self, key: BranchKey, sample: Sample) {
        let usage = self.0.entry(key).or_default();
        let sum = usage.average_millicores * (SMOOTHING_SAMPLE_COUNT - 1) + sample.millicores;
        usage.average_millicores = sum / SMOOTHING_SAMPLE_COUNT;
        usage.last_sample = sample;
    }

    pub fn remove_compute(&mut self, key: BranchKey) {
        self.0.remove(&key);
    }

    /// Returns the compute's last sample, with its average CPU use.
    pub fn get_average_sample(&self, key: BranchKey) -> Sample {
        self.0
            .get(&key)
            .map_or_else(Sample::default, |usage| Sample {
                millicores: usage.average_millicores,
                ..usage.last_sample
            })
    }

    pub fn iter_memory_samples(&self) -> impl Iterator<Item = (TenantId, u64)> {
        let entries = self.0.iter();
        entries.map(|(key, usage)| (key.tenant, usage.last_sample.memory_bytes))
    }

    pub fn has_other_tenant(&self, tenant: TenantId) -> bool {
        let mut others = self.0.iter().filter(|(key, _)| key.tenant != tenant);
        others.any(|(_, usage)| usage.last_sample.has_clients && !usage.last_sample.is_busy())
    }

    /// Returns the share of `capacity_millicores` that all computes have used in the last seconds.
    pub fn get_cpu_percent(&self, capacity_millicores: u32) -> u32 {
        let millicores: u32 = self.0.values().map(|usage| usage.average_millicores).sum();
        millicores * 100 / capacity_millicores
    }
}

/// Measures the CPU and memory use of one server, and sets its priority.
pub struct UsageMonitor<'a> {
    server: &'a Server,
    /// `None` if the postmaster had already exited.
    clock: Option<ServerCpuClock>,
    cpu_time: Duration,
    sampled_at: Instant,
    /// When it was read, the CPU time by then, and the bytes.
    memory_sample: Option<(Instant, Duration, u64)>,
    is_largest_tenant: bool,
    has_idle_priority: bool,
}

impl<'a> UsageMonitor<'a> {
    pub fn new(server: &'a Server) -> Self {
        Self {
            server,
            clock: ServerCpuClock::open(server.postmaster.get_id()).ok(),
            cpu_time: Duration::ZERO,
            sampled_at: Instant::now(),
            memory_sample: None,
            is_largest_tenant: true,
            has_idle_priority: false,
        }
    }

    /// Returns the CPU use since the previous call.
    pub fn measure_millicores(&mut self) -> u32 {
        let cpu_time = self
            .clock
            .as_ref()
            .and_then(|clock| clock.read_cpu_time().ok());
        let used_time = cpu_time.unwrap_or_default().saturating_sub(self.cpu_time);
        let previous_time = std::mem::replace(&mut self.sampled_at, Instant::now());
        self.cpu_time += used_time;
        metrics::counter!("bunting_compute_cpu_microseconds_total")
            .increment(used_time.as_micros() as u64);
        convert_to_millicores(used_time, self.sampled_at - previous_time)
    }

    pub fn measure_memory_bytes(&mut self) -> u64 {
        self.memory_sample.take_if(|(time, cpu_time, _)| {
            time.elapsed() >= MEMORY_SAMPLE_INTERVAL
                || self.cpu_time >= *cpu_time + MEMORY_SAMPLE_CPU_TIME
        });
        let read_sample = || {
            (
                Instant::now(),
                self.cpu_time,
                // A blocked worker thread can keep the whole runtime from polling its sockets.
                block_in_place(|| read_server_memory(self.server.postmaster.get_id())),
            )
        };
        self.memory_sample.get_or_insert_with(read_sample).2
    }

    pub fn set_memory_score(&mut self, is_largest_tenant: bool) {
        if std::mem::replace(&mut self.is_largest_tenant, is_largest_tenant) != is_largest_tenant {
            crate::memory_scores::set_memory_score(
                self.server.postmaster.get_id(),
                is_largest_tenant,
            );
        }
    }

    pub async fn set_idle_priority(&mut self, is_idle: bool) {
        static WARNING: Once = Once::new();
        if std::mem::replace(&mut self.has_idle_priority, is_idle) == is_idle {
            return;
        }
        metrics::counter!("bunting_compute_priority_changes_total").increment(1);
        let (groups, pid) = (
            self.server.control_groups.clone(),
            self.server.postmaster.get_id(),
        );
        if let Ok(Err(error)) = spawn_blocking(move || groups.set_idle_priority(pid, is_idle)).await
        {
            let error = format!("{error:#}");
            WARNING.call_once(|| tracing::warn!(error, "cannot change a compute's CPU priority"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use types::BranchId;

    fn record_sample(
        table: &mut UsageTable,
        tenant: u64,
        millicores: u32,
        has_clients: bool,
    ) -> BranchKey {
        let key = BranchKey {
            tenant: TenantId(tenant),
            branch: BranchId(0),
        };
        table.record_sample(
            key,
            Sample {
                millicores,
                memory_bytes: 0,
                has_clients,
            },
        );
        key
    }

    #[test]
    fn bounds_the_sample_of_a_cpu_clock_that_jumps() {
        let second = Duration::from_secs(1);
        assert_eq!(convert_to_millicores(second / 4, second), 250);
        assert_eq!(convert_to_millicores(second * 5_000_000, second), 1_000_000);
    }

    #[test]
    fn a_neighbour_belongs_to_another_tenant_has_a_client_and_is_not_busy() {
        let mut table = UsageTable::default();
        record_sample(&mut table, 1, 10, true);
        record_sample(&mut table, 2, 10, false);
        record_sample(&mut table, 3, 1000, true);
        assert!(!table.has_other_tenant(TenantId(1)));
        assert!(table.has_other_tenant(TenantId(3)));
    }

    #[test]
    fn load_rises_gradually_and_ends_with_its_compute() {
        let mut table = UsageTable::default();
        let key = record_sample(&mut table, 1, 4000, true);
        assert_eq!(table.get_cpu_percent(8000), 8);
        for _ in 0..40 {
            record_sample(&mut table, 1, 4000, true);
        }
        assert_eq!(table.get_cpu_percent(8000), 49);
        table.remove_compute(key);
        assert_eq!(table.get_cpu_percent(8000), 0);
    }
}
