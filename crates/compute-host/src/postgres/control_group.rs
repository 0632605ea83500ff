//! A compute's CPU priority and its limits, through version 1 or 2 of Linux control groups.
//!
//! Groups are created below the host's own, so the computes stay within the host's limits.

use super::usage::list_children;
use anyhow::Context;
use parking_lot::Mutex;
use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

const MOUNT_POINT: &str = "/sys/fs/cgroup";
const HOST_GROUP_NAME: &str = "host";
const NAME_PREFIX: &str = "bunting-";

/// A short period bounds how long a throttled compute pauses.
const CPU_PERIOD_MICROSECONDS: u64 = 20_000;
/// The kernel's minimum.
const CPU_QUOTA_MICROSECONDS_MIN: u64 = 1000;

const MOVE_PASS_COUNT_MAX: u32 = 10;
const REMOVAL_ATTEMPT_COUNT: u32 = 100;
const REMOVAL_INTERVAL: Duration = Duration::from_millis(100);

/// The groups of one compute. They are removed once it has exited and this is dropped.
pub struct ControlGroups {
    name: String,
    directories: Mutex<Vec<PathBuf>>,
}

impl Default for ControlGroups {
    fn default() -> Self {
        let (host_pid, nonce) = (std::process::id(), rand::random::<u64>());
        Self {
            name: format!("{NAME_PREFIX}{host_pid}-{nonce:016x}"),
            directories: Mutex::default(),
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
enum Parent {
    Version1(PathBuf),
    Version2(PathBuf),
}

impl ControlGroups {
    /// In version 2, a group that limits its children can hold no process. So a host that has a group
    /// to itself, as a systemd service or a container does, moves to a subgroup. Call this before
    /// the first compute starts.
    pub fn move_host_to_subgroup() -> anyhow::Result<()> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let Some(Parent::Version2(parent)) = find_parent(&memberships, "memory") else {
            return Ok(());
        };
        let subgroup = parent.join(HOST_GROUP_NAME);
        // A child, such as the credentials command, can fork or exit during a pass.
        for _ in 0..MOVE_PASS_COUNT_MAX {
            let members = list_internal_processes(&parent)?;
            if members.is_empty() || members.iter().any(|pid| is_foreign_process(*pid)) {
                break;
            }
            fs::create_dir_all(&subgroup)
                .with_context(|| format!("cannot create {}", subgroup.display()))?;
            for pid in members {
                match fs::write(subgroup.join("cgroup.procs"), pid.to_string()) {
                    Err(error) if error.raw_os_error() == Some(libc::ESRCH) => {}
                    result => {
                        result.with_context(|| format!("cannot join {}", subgroup.display()))?
                    }
                }
            }
        }
        Ok(())
    }

    /// Creates no group for a limit that is `None`, because joining one delays the start.
    pub fn create(cpu_millicores: Option<u32>, memory_bytes: Option<u64>) -> anyhow::Result<Self> {
        let groups = Self::default();
        if let Some(millicores) = cpu_millicores {
            let period = CPU_PERIOD_MICROSECONDS;
            let quota = (u64::from(millicores) * period / 1000).max(CPU_QUOTA_MICROSECONDS_MIN);
            let version_1 = [
                ("cpu.cfs_period_us", period.to_string()),
                ("cpu.cfs_quota_us", quota.to_string()),
            ];
            groups.write_values("cpu", &version_1, ("cpu.max", format!("{quota} {period}")))?;
        }
        if let Some(bytes) = memory_bytes {
            let version_1 = [("memory.limit_in_bytes", bytes.to_string())];
            groups.write_values("memory", &version_1, ("memory.max", bytes.to_string()))?;
        }
        Ok(groups)
    }

    /// With `is_idle`, the server's processes get only the CPU time that others leave, and any other
    /// process that wakes preempts them. Blocks while the kernel moves them to their group.
    pub fn set_idle_priority(&self, postmaster_pid: u32, is_idle: bool) -> anyhow::Result<()> {
        let value = ("cpu.idle", u8::from(is_idle).to_string());
        let directory = self.write_values("cpu", std::slice::from_ref(&value), value.clone())?;
        if is_idle {
            let member_file = directory.join("cgroup.procs");
            // The postmaster moves first, so that a child which the list omits starts in the group.
            fs::write(&member_file, postmaster_pid.to_string())?;
            for pid in list_children(postmaster_pid) {
                // The child may have exited since.
                let _ = fs::write(&member_file, pid.to_string());
            }
        }
        Ok(())
    }

    /// Creates the group of `controller` unless it exists, and returns its directory.
    fn write_values(
        &self,
        controller: &str,
        version_1_values: &[(&str, String)],
        version_2_value: (&str, String),
    ) -> anyhow::Result<PathBuf> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let parent = find_parent(&memberships, controller).context("no control groups")?;
        let (parent, values) = match parent {
            Parent::Version1(parent) => (parent, version_1_values),
            Parent::Version2(parent) => {
                // The kernel would accept `+cpu`, and then let no process join a child group.
                anyhow::ensure!(
                    list_internal_processes(&parent)?.is_empty(),
                    "{} has processes: run the compute host in a delegated control group of its own",
                    parent.display()
                );
                let file = parent.join("cgroup.subtree_control");
                fs::write(&file, format!("+{controller}"))
                    .with_context(|| format!("cannot write {}", file.display()))?;
                (parent, std::slice::from_ref(&version_2_value))
            }
        };
        let directory = parent.join(&self.name);
        if !self.directories.lock().contains(&directory) {
            remove_abandoned_groups(&parent);
            fs::create_dir(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            self.directories.lock().push(directory.clone());
        }
        for (file, value) in values {
            fs::write(directory.join(file), value)
                .with_context(|| format!("cannot set {file} to {value}"))?;
        }
        Ok(directory)
    }

    /// Returns the files to which a process writes `0` to join the groups.
    pub fn open_member_files(&self) -> io::Result<Vec<File>> {
        let open = |directory: &PathBuf| {
            File::options()
                .write(true)
                .open(directory.join("cgroup.procs"))
        };
        self.directories.lock().iter().map(open).collect()
    }
}

impl Drop for ControlGroups {
    fn drop(&mut self) {
        for directory in self.directories.get_mut().drain(..) {
            // A group is busy until its killed processes have exited.
            tokio::spawn(async move {
                for _ in 0..REMOVAL_ATTEMPT_COUNT {
                    if fs::remove_dir(&directory).is_ok() {
                        return;
                    }
                    tokio::time::sleep(REMOVAL_INTERVAL).await;
                }
                tracing::warn!(directory = %directory.display(), "cannot remove a control group");
            });
        }
    }
}

/// Lists the processes that keep a version 2 `group` from limiting its children.
fn list_internal_processes(group: &Path) -> anyhow::Result<Vec<i32>> {
    // Only the root group lacks this file, and it is exempt from the rule.
    if !group.join("cgroup.type").try_exists()? {
        return Ok(Vec::new());
    }
    let members = fs::read_to_string(group.join("cgroup.procs"))?;
    members.lines().map(|line| Ok(line.parse()?)).collect()
}

/// Returns false for this process, its descendants, and a process that has exited. The ID 0 stands
/// for the parent of `init`, or for a process in another PID namespace.
fn is_foreign_process(mut pid: i32) -> bool {
    while pid != 0 && pid != std::process::id() as i32 {
        match procfs::process::Process::new(pid).and_then(|process| process.stat()) {
            Ok(stat) => pid = stat.ppid,
            Err(error) => return !matches!(error, procfs::ProcError::NotFound(_)),
        }
    }
    pid == 0
}

/// `memberships` has one `ID:CONTROLLERS:PATH` line per hierarchy. In version 2, the computes'
/// groups are siblings of the host's subgroup.
fn find_parent(memberships: &str, controller: &str) -> Option<Parent> {
    let mut hierarchies = memberships
        .lines()
        .filter_map(|line| line.split_once(':')?.1.split_once(":/"));
    let mount_point = Path::new(MOUNT_POINT);
    let has_controller =
        |(names, _): &(&str, &str)| names.split(',').any(|name| name == controller);
    if let Some((_, path)) = hierarchies.clone().find(has_controller) {
        return Some(Parent::Version1(mount_point.join(controller).join(path)));
    }
    let (_, path) = hierarchies.find(|(names, _)| names.is_empty())?;
    let mut parent = mount_point.join(path);
    if parent.ends_with(HOST_GROUP_NAME) {
        parent.pop();
    }
    Some(Parent::Version2(parent))
}

/// Removes the empty groups of hosts that were killed.
fn remove_abandoned_groups(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let host_pid = name
            .to_str()
            .and_then(|name| name.strip_prefix(NAME_PREFIX)?.split_once('-'));
        if host_pid.is_some_and(|(pid, _)| {
            pid.parse::<u32>().is_ok() && !Path::new("/proc").join(pid).exists()
        }) {
            let _ = fs::remove_dir(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_parent_group_in_both_versions() {
        let hybrid = "3:cpuset:/other\n2:cpu,cpuacct:/a:b\n0::/unified\n";
        assert_eq!(
            find_parent(hybrid, "cpu"),
            Some(Parent::Version1("/sys/fs/cgroup/cpu/a:b".into()))
        );
        let delegated = "0::/system.slice/bunting.service/host\n";
        let expected = Parent::Version2("/sys/fs/cgroup/system.slice/bunting.service".into());
        assert_eq!(find_parent(delegated, "memory"), Some(expected));
        assert_eq!(find_parent("", "cpu"), None);
    }
}
