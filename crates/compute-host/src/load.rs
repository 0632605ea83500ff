//! The host's capacity, and the report from which controllers decide to move its computes.

use crate::{host::Host, options::ComputeOptions, sharing::convert_to_millicores};
use nix::time::ClockId;
use parking_lot::Mutex;
use procfs::{Current, Meminfo};
use std::time::{Duration, Instant};
use types::host_load::{ComputeLoad, HostLoad, Reservation, ReservationState, Resources};

/// The least time over which the CPU use of this process is measured.
const OWN_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

pub struct LoadReporter {
    pub capacity: Resources,
    started_at: Instant,
    reservations: Mutex<ReservationState>,
    own_sample: Mutex<CpuSample>,
}

#[derive(Default)]
struct CpuSample {
    time: Duration,
    cpu_time: Duration,
    millicores: u32,
}

impl LoadReporter {
    pub fn new(options: &ComputeOptions) -> anyhow::Result<Self> {
        let core_count = std::thread::available_parallelism()?.get() as u32;
        let memory_bytes = options.memory_capacity.map(|size| size.as_u64());
        anyhow::ensure!(memory_bytes != Some(0), "--memory-capacity must be above 0");
        Ok(Self {
            capacity: Resources {
                millicores: options
                    .cpu_capacity_millicores
                    .map_or(core_count * 1000, u32::from),
                memory_bytes: memory_bytes.map_or_else(node::read_memory_limit, Ok)?,
            },
            started_at: Instant::now(),
            reservations: Mutex::default(),
            own_sample: Mutex::default(),
        })
    }

    pub fn apply_reservation(&self, reservation: &Reservation) -> bool {
        self.reservations
            .lock()
            .apply_reservation(reservation, self.started_at.elapsed())
    }

    fn measure_own_millicores(&self) -> u32 {
        let (mut sample, time) = (self.own_sample.lock(), self.started_at.elapsed());
        if time >= sample.time + OWN_SAMPLE_INTERVAL
            && let Ok(cpu_time) = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from)
        {
            let used_time = cpu_time.saturating_sub(sample.cpu_time);
            *sample = CpuSample {
                time,
                cpu_time,
                millicores: convert_to_millicores(used_time, time - sample.time),
            };
        }
        sample.millicores
    }
}

/// This process ships the computes' log and fetches their pages, and that work moves with them.
fn distribute_millicores(computes: &mut [ComputeLoad], millicores: u32) {
    let total: Resources = computes.iter().map(|compute| compute.usage).sum();
    let factor = 1.0 + f64::from(millicores) / f64::from(total.millicores.max(1));
    for compute in computes {
        let scaled = (f64::from(compute.usage.millicores) * factor) as u32;
        // A quiet client suffers from an overload too, and a compute without a load never moves.
        compute.usage.millicores = scaled.max(compute.has_clients.into());
    }
}

/// Returns the share of the machine's memory that the kernel cannot reclaim.
fn read_used_memory_share() -> Option<f64> {
    let memory = Meminfo::current().ok()?;
    Some(1.0 - memory.mem_available? as f64 / memory.mem_total as f64)
}

impl Host {
    pub fn build_load_report(&self) -> HostLoad {
        let mut computes = Vec::new();
        for compute in self.list_computes() {
            let spec = compute.get_spec();
            let sample = self.get_average_sample(spec.branch.log.key);
            computes.push(ComputeLoad {
                key: spec.branch.log.key,
                tenant_name: spec.tenant_name.clone(),
                postgres_version: spec.postgres_version,
                writer_generation: spec.writer_generation,
                usage: Resources {
                    millicores: sample.millicores,
                    memory_bytes: sample.memory_bytes,
                },
                has_clients: sample.has_clients,
                is_pinned: compute.is_stop_requested(),
            });
        }
        let LoadReporter {
            capacity,
            started_at,
            reservations,
            ..
        } = &self.load;
        distribute_millicores(&mut computes, self.load.measure_own_millicores());
        let mut report =
            reservations
                .lock()
                .build_report(*capacity, computes, started_at.elapsed());
        // Also covers other processes, and shared buffers that only exited backends have touched.
        let machine_bytes = read_used_memory_share().unwrap_or(0.0) * capacity.memory_bytes as f64;
        report.usage.memory_bytes = report.usage.memory_bytes.max(machine_bytes as u64);
        report
    }
}
