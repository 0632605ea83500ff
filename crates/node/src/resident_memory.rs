//! Keeps the resident memory of a busy process within its budget.
//!
//! The allocator keeps freed memory for seconds, and returning all of it at once would cost a page
//! fault for each reuse. So it is returned only near the budget (journal/memory-budget.md).

use mimalloc::sys::mi_option_purge_delay;
use procfs::process::Process;
use std::{thread, time::Duration};
use sysinfo::{Pid, ProcessesToUpdate, System};

/// The rest of the budget is slack for allocations between two samples.
const TARGET_PERCENT: u64 = 75;
/// Determines how soon the process can reach its target, and so the next sample's time.
const GROWTH_BYTES_PER_SECOND_MAX: f64 = 8e9;
const SAMPLE_INTERVAL_MIN: Duration = Duration::from_millis(5);
const SAMPLE_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// The time over which an excess is added to the deficit, and that over which free memory is
/// subtracted from it.
const DEFICIT_GROWTH_TIME: Duration = Duration::from_millis(20);
const DEFICIT_DECAY_TIME: Duration = Duration::from_secs(5);

/// Returns the bytes of the machine, or the limit of this process's control group if that is lower.
pub fn read_memory_limit() -> anyhow::Result<u64> {
    let (mut system, pid) = (System::new()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes(ProcessesToUpdate::Some(&[pid]), false);
    let limits = system
        .process(pid)
        .and_then(sysinfo::Process::cgroup_limits);
    Ok(limits.map_or(system.total_memory(), |limits| limits.total_memory))
}

/// Starts a thread that samples the resident memory. While returning freed memory is not enough, it
/// calls `apply_deficit` with the number of bytes by which the role should lower its own limits. The
/// last such call passes 0.
pub fn limit_resident_memory(
    budget_bytes: u64,
    apply_deficit: impl Fn(u64) + Send + 'static,
) -> anyhow::Result<()> {
    let process = Process::myself()?;
    process.statm()?;
    let read_resident_bytes = move || {
        process
            .statm()
            .map_or(0, |pages| pages.resident * procfs::page_size())
    };
    let target_bytes = budget_bytes / 100 * TARGET_PERCENT;
    let purge_delay = mimalloc::option_get(mi_option_purge_delay);
    metrics::gauge!("bunting_memory_budget_bytes").set(budget_bytes as f64);
    let resident_gauge = metrics::gauge!("bunting_memory_resident_bytes");
    let deficit_gauge = metrics::gauge!("bunting_memory_deficit_bytes");
    let mut deficit_bytes = 0;
    let sample_forever = move || {
        loop {
            let mut resident_bytes = read_resident_bytes();
            if resident_bytes > target_bytes {
                mimalloc::collect(true);
                resident_bytes = read_resident_bytes();
            }
            resident_gauge.set(resident_bytes as f64);
            let is_exceeded = resident_bytes > target_bytes;
            mimalloc::option_set(
                mi_option_purge_delay,
                if is_exceeded { 0 } else { purge_delay },
            );
            let next_bytes = compute_deficit(deficit_bytes, resident_bytes, target_bytes);
            if std::mem::replace(&mut deficit_bytes, next_bytes) != next_bytes {
                deficit_gauge.set(deficit_bytes as f64);
                apply_deficit(deficit_bytes);
            }
            thread::sleep(compute_sample_interval(resident_bytes, target_bytes));
        }
    };
    tasks::spawn_critical_thread("memory".into(), sample_forever)?;
    Ok(())
}

fn compute_sample_interval(resident_bytes: u64, target_bytes: u64) -> Duration {
    let seconds = target_bytes.saturating_sub(resident_bytes) as f64 / GROWTH_BYTES_PER_SECOND_MAX;
    Duration::from_secs_f64(seconds).clamp(SAMPLE_INTERVAL_MIN, SAMPLE_INTERVAL_MAX)
}

fn compute_deficit(previous_bytes: u64, resident_bytes: u64, target_bytes: u64) -> u64 {
    let time_constant = if resident_bytes > target_bytes {
        DEFICIT_GROWTH_TIME
    } else {
        DEFICIT_DECAY_TIME
    };
    let interval = compute_sample_interval(resident_bytes, target_bytes);
    let excess_bytes = resident_bytes as f64 - target_bytes as f64;
    let change_bytes = excess_bytes * interval.div_duration_f64(time_constant);
    previous_bytes
        .saturating_add_signed(change_bytes as i64)
        .min(target_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use procfs::{Current, Meminfo};

    #[test]
    fn memory_limit_is_at_most_that_of_the_machine() {
        let limits = 1..=Meminfo::current().unwrap().mem_total;
        assert!(limits.contains(&read_memory_limit().unwrap()));
    }

    #[test]
    fn deficit_grows_above_the_target_and_returns_to_zero_below_it() {
        const TARGET_BYTES: u64 = 400 << 20;
        let repeat_sample = |start_bytes, resident_bytes, sample_count| {
            (0..sample_count).fold(start_bytes, |previous_bytes, _| {
                compute_deficit(previous_bytes, resident_bytes, TARGET_BYTES)
            })
        };
        assert_eq!(repeat_sample(0, TARGET_BYTES, 100), 0);
        assert_eq!(repeat_sample(0, 440 << 20, 4), 40 << 20);
        assert_eq!(repeat_sample(0, 440 << 20, 1000), TARGET_BYTES);
        assert!(repeat_sample(40 << 20, 360 << 20, 4) > 39 << 20);
        assert_eq!(repeat_sample(TARGET_BYTES, 100 << 20, 1000), 0);
    }
}
