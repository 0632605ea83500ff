//! Processes, identified so that a reused process ID is never mistaken for them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use procfs::process::{Process, Stat, all_processes};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Up,
    /// Stopped by a signal.
    Paused,
    Down,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessId {
    pub pid: i32,
    /// Clock ticks between the machine's boot and the start of the process.
    start_time: u64,
    boot_id_hash: u32,
}

impl ProcessId {
    pub fn find(pid: i32) -> Option<Self> {
        read_stat(pid).map(|stat| Self::from_stat(&stat))
    }

    pub(crate) fn from_stat(stat: &Stat) -> Self {
        static BOOT_ID_HASH: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| {
            let boot_id = procfs::sys::kernel::random::boot_id().unwrap_or_default();
            u32::from_str_radix(boot_id.get(..8).unwrap_or_default(), 16).unwrap_or_default()
        });
        Self {
            pid: stat.pid,
            start_time: stat.starttime,
            boot_id_hash: *BOOT_ID_HASH,
        }
    }

    fn read_own_stat(self) -> Option<Stat> {
        read_stat(self.pid).filter(|stat| Self::from_stat(stat) == self)
    }

    pub fn get_state(self) -> NodeState {
        match self.read_own_stat() {
            None => NodeState::Down,
            // A process keeps its ports and locks until its last thread has exited.
            Some(stat) if matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1 => {
                NodeState::Down
            }
            Some(stat) if stat.state == 'T' => NodeState::Paused,
            Some(_) => NodeState::Up,
        }
    }

    pub fn is_alive(self) -> bool {
        self.get_state() != NodeState::Down
    }

    /// Returns the CPU time of the process itself, and that of its children that have exited.
    pub fn read_cpu_times(self) -> Option<(Duration, Duration)> {
        let stat = self.read_own_stat()?;
        let convert = |ticks| Duration::from_millis(ticks * 1000 / procfs::ticks_per_second());
        let child_ticks = (stat.cutime + stat.cstime).unsigned_abs();
        Some((convert(stat.utime + stat.stime), convert(child_ticks)))
    }

    /// Returns the most memory that the process has had resident.
    pub fn read_peak_memory_bytes(self) -> Option<u64> {
        Some(Process::new(self.pid).ok()?.status().ok()?.vmhwm? * 1024)
    }

    /// Returns the resident memory that no file backs.
    pub fn read_private_memory_bytes(self) -> Option<u64> {
        Some(Process::new(self.pid).ok()?.status().ok()?.rssanon? * 1024)
    }

    /// Has no effect on a process that has exited.
    pub fn send_signal(self, signal: Signal) -> std::io::Result<()> {
        let Some(pid) = Pid::from_raw(self.pid).filter(|_| self.is_alive()) else {
            return Ok(());
        };
        match kill_process(pid, signal) {
            Err(rustix::io::Errno::SRCH) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Returns whether the process exited before `deadline`.
    pub fn wait_for_exit(self, deadline: Instant) -> bool {
        while self.is_alive() {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
        true
    }
}

fn read_stat(pid: i32) -> Option<Stat> {
    Process::new(pid).and_then(|process| process.stat()).ok()
}

pub(crate) fn list_processes() -> impl Iterator<Item = (Process, Stat)> {
    let processes = all_processes().into_iter().flatten().flatten();
    processes.filter_map(|process| process.stat().ok().map(|stat| (process, stat)))
}

/// Returns the children of `roots`, their children, and so on, each after its parent.
pub fn find_descendants(roots: &[ProcessId]) -> Vec<ProcessId> {
    let mut children_by_parent: HashMap<i32, Vec<ProcessId>> = HashMap::new();
    for (_, stat) in list_processes() {
        let children = children_by_parent.entry(stat.ppid).or_default();
        children.push(ProcessId::from_stat(&stat));
    }
    let mut parents: Vec<_> = roots
        .iter()
        .copied()
        .filter(|root| root.is_alive())
        .collect();
    let mut descendants = Vec::new();
    while let Some(parent) = parents.pop() {
        let children = children_by_parent.remove(&parent.pid).unwrap_or_default();
        descendants.extend(&children);
        parents.extend(children);
    }
    descendants
}
