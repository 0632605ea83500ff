//! Stopping a cluster's processes.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

use crate::process::list_processes;
use crate::{LocalCluster, ProcessId, Role, Signal, find_descendants, lock_directory};

/// Each role stops while the roles that it needs for a clean stop still run.
const STOP_ORDER: [&[Role]; 4] = [
    &[Role::Proxy, Role::Controller],
    &[Role::ComputeHost],
    &[Role::PageNode, Role::LogNode, Role::BackupNode],
    &[Role::ObjectStore, Role::BackupStore],
];
const GRACEFUL_STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// A compute host of an earlier release waits for the upload of unlogged tables.
const COMPUTE_HOST_STOP_TIMEOUT: Duration = Duration::from_secs(90);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

impl LocalCluster {
    /// Stops every process of the cluster, PostgreSQL included. Blocks until they have exited.
    pub fn stop_all_nodes(&self, is_graceful: bool) -> anyhow::Result<()> {
        let _lock = lock_directory(&self.directory)?;
        // Another command may have added a node since this value was read.
        let cluster = Self::open(&self.directory)?;
        let nodes = cluster.find_processes(&STOP_ORDER.concat());
        let descendants = find_descendants(&nodes);
        if is_graceful {
            send_signal(&[&nodes[..], &descendants].concat(), Signal::CONT)?;
            for roles in STOP_ORDER {
                let processes = cluster.find_processes(roles);
                send_signal(&processes, Signal::TERM)?;
                let timeout = match roles {
                    [Role::ComputeHost] => COMPUTE_HOST_STOP_TIMEOUT,
                    _ => GRACEFUL_STOP_TIMEOUT,
                };
                ensure!(
                    wait_for_exit(&processes, timeout) || roles != [Role::ComputeHost],
                    "a compute host has not saved its unlogged tables within {timeout:?}; start the log \
                     nodes and the object store and repeat `bunting down`, or pass --kill to empty those tables"
                );
            }
        }
        kill_processes(&[nodes, descendants].concat())?;
        // PostgreSQL's processes can outlive a compute host that was killed, and can fork.
        loop {
            match find_postgres_processes(&self.directory) {
                orphans if orphans.is_empty() => return Ok(()),
                orphans => kill_processes(&orphans)?,
            }
        }
    }

    fn find_processes(&self, roles: &[Role]) -> Vec<ProcessId> {
        let nodes = self.get_nodes().iter();
        let nodes = nodes.filter(|node| roles.contains(&node.role));
        nodes
            .filter_map(|node| self.find_process(&node.name))
            .collect()
    }
}

/// Returns the PostgreSQL processes whose data directory is, or was, under `directory`.
pub fn find_postgres_processes(directory: &std::path::Path) -> Vec<ProcessId> {
    list_processes()
        .filter(|(_, stat)| stat.comm == "postgres")
        .filter(|(process, _)| process.cwd().is_ok_and(|path| path.starts_with(directory)))
        .map(|(_, stat)| ProcessId::from_stat(&stat))
        .collect()
}

fn send_signal(processes: &[ProcessId], signal: Signal) -> anyhow::Result<()> {
    processes.iter().try_for_each(|process| {
        let result = process.send_signal(signal);
        result.with_context(|| format!("cannot signal process {}", process.pid))
    })
}

fn wait_for_exit(processes: &[ProcessId], timeout: Duration) -> bool {
    let deadline = Instant::now() + timeout;
    processes
        .iter()
        .all(|process| process.wait_for_exit(deadline))
}

/// Sends SIGKILL to `processes`, and blocks until they have exited.
pub fn kill_processes(processes: &[ProcessId]) -> anyhow::Result<()> {
    send_signal(processes, Signal::KILL)?;
    ensure!(
        wait_for_exit(processes, KILL_TIMEOUT),
        "one of {processes:?} is still running {KILL_TIMEOUT:?} after SIGKILL"
    );
    Ok(())
}
