//! The processes of one server and their CPU time, from `/proc`, which needs no privilege.

use procfs::process::Process;
use std::time::Duration;

/// Returns the IDs of the postmaster's children.
pub fn list_children(postmaster_pid: u32) -> Vec<u32> {
    let task = Process::new(postmaster_pid as i32).and_then(|process| process.task_main_thread());
    task.and_then(|task| task.children()).unwrap_or_default()
}

/// Includes the children that have exited. One that exits during the call is counted by the next.
pub fn read_cpu_time(postmaster_pid: u32) -> Duration {
    let read_ticks = |pid: u32| {
        let stat = Process::new(pid as i32).ok()?.stat().ok()?;
        Some(stat.utime + stat.stime + (stat.cutime + stat.cstime).unsigned_abs())
    };
    let pids = std::iter::once(postmaster_pid).chain(list_children(postmaster_pid));
    let tick_count: u64 = pids.filter_map(read_ticks).sum();
    Duration::from_millis(tick_count * 1000 / procfs::ticks_per_second())
}
