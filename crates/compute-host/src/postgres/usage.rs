//! The processes of one server and their CPU time and memory, from `/proc`, which needs no privilege.

use nix::{time::clock_getcpuclockid, unistd::Pid};
use procfs::{
    FromRead,
    process::{Process, Stat, Status},
};
use std::{
    fs::File,
    io::{self, Read, Seek},
    time::Duration,
};

const READ_BUFFER_BYTES: usize = 1024;

/// Returns the IDs of the postmaster's children.
pub fn list_children(postmaster_pid: u32) -> Vec<u32> {
    let task = Process::new(postmaster_pid as i32).and_then(|process| process.task_main_thread());
    task.and_then(|task| task.children()).unwrap_or_default()
}

/// Returns the private memory and the page tables of all processes, and the shared memory of the
/// one that has touched most of it.
pub fn read_server_memory(postmaster_pid: u32) -> u64 {
    let (mut private_kibibytes, mut shared_kibibytes) = (0, 0);
    for pid in list_children(postmaster_pid)
        .into_iter()
        .chain([postmaster_pid])
    {
        if let Ok(status) = Status::from_file(format!("/proc/{pid}/status")) {
            private_kibibytes += status.rssanon.unwrap_or(0) + status.vmpte.unwrap_or(0);
            shared_kibibytes = status.rssshmem.unwrap_or(0).max(shared_kibibytes);
        }
    }
    (private_kibibytes + shared_kibibytes) << 10
}

/// Keeps its files open, because opening one costs far more than reading it.
pub struct ServerCpuClock {
    stat: File,
    children: File,
}

impl ServerCpuClock {
    pub fn open(postmaster_pid: u32) -> io::Result<Self> {
        Ok(Self {
            stat: File::open(format!("/proc/{postmaster_pid}/stat"))?,
            children: File::open(format!(
                "/proc/{postmaster_pid}/task/{postmaster_pid}/children"
            ))?,
        })
    }

    /// Includes the children that have exited. One that exits during the call is counted by the next.
    pub fn read_cpu_time(&self) -> anyhow::Result<Duration> {
        let stat = Stat::from_read(reread_file(&self.stat)?.as_bytes())?;
        let tick_count = stat.utime + stat.stime + (stat.cutime + stat.cstime).unsigned_abs();
        let read_clock = |pid: &str| {
            let clock = clock_getcpuclockid(Pid::from_raw(pid.parse().ok()?)).ok()?;
            // libfaketime also shifts CPU clocks, and a negative time would overflow the sum.
            let time = clock.now().ok().filter(|time| time.tv_sec() >= 0);
            time.map(Duration::from)
        };
        let children = reread_file(&self.children)?;
        let children_time: Duration = children.split_whitespace().filter_map(read_clock).sum();
        Ok(Duration::from_millis(tick_count * 1000 / procfs::ticks_per_second()) + children_time)
    }
}

fn reread_file(mut file: &File) -> io::Result<String> {
    file.rewind()?;
    let mut text = String::with_capacity(READ_BUFFER_BYTES);
    file.read_to_string(&mut text)?;
    Ok(text)
}
