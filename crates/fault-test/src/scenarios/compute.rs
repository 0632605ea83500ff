//! Faults of computes and compute hosts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use local_cluster::{NodeStatus, ProcessId, Role, Signal};
use rand::Rng;

use super::Injector;
use crate::cluster::{Paused, find_process, kill_nodes, pause_node};
use crate::disk::erase_directory;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};
use crate::workload::Branch;

/// How long a scenario waits for a branch's prober, which may be reconnecting.
const PROBER_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the host's name and the postmaster's process ID.
pub(super) async fn find_compute(branch: &Branch) -> anyhow::Result<(String, i32)> {
    let description = format!("finding the compute of {}", branch.id);
    retry_until_success(&description, RECOVERY_TIMEOUT, || async {
        let compute = &branch.fetch_details().await?["compute"];
        let host = compute["host"].as_str().context("no compute")?;
        let pid = compute["pid"].as_i64().context("no pid")?;
        Ok((host.to_owned(), pid.try_into()?))
    })
    .await
}

pub(super) async fn wait_for_successor(branch: &Branch) -> anyhow::Result<()> {
    let description = format!("waiting for a successor of {}", branch.id);
    retry_until_success(&description, RECOVERY_TIMEOUT, || async {
        let compute = &branch.fetch_details().await?["compute"];
        anyhow::ensure!(
            compute["successor_host"].is_string(),
            "the compute is {compute}"
        );
        Ok(())
    })
    .await
}

/// Kills the postmaster of `branch`, which runs in `host`'s directory.
pub(super) fn kill_postmaster(host: &NodeStatus, pid: i32) -> anyhow::Result<()> {
    let processes = local_cluster::find_postgres_processes(&host.data_dir);
    let postmaster = processes.into_iter().find(|process| process.pid == pid);
    let signal = |process: ProcessId| process.send_signal(Signal::KILL);
    Ok(postmaster.map_or(Ok(()), signal)?)
}

impl Injector<'_> {
    pub(super) async fn kill_computes(&mut self) -> anyhow::Result<()> {
        let cluster = self.cluster;
        let restarts = self.workload.loaded_branches.iter().map(|branch| {
            let delay = Duration::from_millis(self.rng.random_range(0..300));
            let method_index = self.rng.random_range(0..8);
            async move {
                tokio::time::sleep(delay).await;
                let command: &[_] = match method_index {
                    0 => &["compute", "restart"],
                    1 => &["compute", "suspend"],
                    2 => &["compute", "restart", "--kill"],
                    _ => {
                        let (host, pid) = find_compute(branch).await?;
                        return kill_postmaster(&cluster.find_node(&host).await?, pid);
                    }
                };
                let attempt = || async { Ok(branch.run_command(command).await?) };
                retry_until_success("a restart", RECOVERY_TIMEOUT, attempt).await?;
                Ok(())
            }
        });
        try_join_all(restarts).await.map(drop)
    }

    /// Returns a compute host that runs a branch under load, and that branch.
    pub(super) async fn choose_busy_host(&mut self) -> anyhow::Result<(NodeStatus, Arc<Branch>)> {
        let branch = self.choose_branch()?;
        let (host, _) = find_compute(&branch).await?;
        Ok((self.cluster.find_node(&host).await?, branch))
    }

    pub(super) async fn lose_compute_host(&mut self) -> anyhow::Result<()> {
        let (host, _) = self.choose_busy_host().await?;
        self.wait_for_probers_to_connect().await;
        if self.rng.random_bool(0.3) {
            // PostgreSQL's processes outlive their host.
            local_cluster::kill_processes(&find_process(&host))?;
            self.wait_for_takeover().await?;
        } else {
            kill_nodes(&[&host])?;
            self.wait_for_takeover().await?;
            erase_directory(&host.data_dir)?;
        }
        self.cluster.start_node(&host).await
    }

    pub(super) async fn pause_writer(&mut self) -> anyhow::Result<()> {
        let (host, _) = self.choose_busy_host().await?;
        self.wait_for_probers_to_connect().await;
        let _paused = if self.rng.random_bool(0.3) {
            let name = format!("{} but not its PostgreSQL", host.name);
            Paused::stop_processes(&name, find_process(&host))?
        } else {
            pause_node(&host)?
        };
        self.wait_for_takeover().await
    }

    pub(super) async fn diverge_log_tails(&mut self) -> anyhow::Result<()> {
        let (host, _) = self.choose_busy_host().await?;
        let survivor = self.choose_node(Role::LogNode).await?;
        let log_nodes = self.cluster.find_nodes(Role::LogNode).await?;
        let others = log_nodes.iter().filter(|node| node.name != survivor.name);
        let others: Vec<_> = others.collect();
        self.wait_for_probers_to_connect().await;
        // A paused node would receive the tail from its socket buffer when it resumes.
        kill_nodes(&others)?;
        self.sleep_randomly(50..400).await;
        let paused_host = pause_node(&host)?;
        let paused_survivor = pause_node(&survivor)?;
        try_join_all(others.iter().map(|node| self.cluster.start_node(node))).await?;
        self.wait_for_takeover().await?;
        let mut paused_nodes = vec![paused_host, paused_survivor];
        drop(paused_nodes.remove(self.rng.random_range(0..2)));
        self.sleep_randomly(0..300).await;
        Ok(())
    }

    /// The returning writer sends its last commits to the one log node that has missed the
    /// election of its successor.
    pub(super) async fn send_late_log_tail(&mut self) -> anyhow::Result<()> {
        let (host, _) = self.choose_busy_host().await?;
        let outdated_node = self.choose_node(Role::LogNode).await?;
        let mut informed_nodes = self.cluster.find_nodes(Role::LogNode).await?;
        informed_nodes.extend(self.cluster.find_nodes(Role::ComputeHost).await?);
        informed_nodes.extend(self.cluster.find_nodes(Role::Controller).await?);
        informed_nodes.retain(|node| node.name != outdated_node.name && node.name != host.name);
        self.wait_for_probers_to_connect().await;
        // PostgreSQL keeps writing commits, which its host sends only when it resumes.
        let name = format!("{} but not its PostgreSQL", host.name);
        let paused_sender = Paused::stop_processes(&name, find_process(&host))?;
        self.sleep_randomly(50..400).await;
        let paused_host = pause_node(&host)?;
        kill_nodes(&[&outdated_node])?;
        self.wait_for_takeover().await?;
        let _paused_nodes: Vec<_> = informed_nodes
            .iter()
            .map(pause_node)
            .collect::<Result<_, _>>()?;
        self.cluster.start_node(&outdated_node).await?;
        drop((paused_host, paused_sender));
        self.sleep_randomly(0..400).await;
        Ok(())
    }

    pub(super) async fn wait_for_probers_to_connect(&self) {
        self.wait_for_probers(|probed_id, current_id| probed_id == Some(current_id))
            .await;
    }

    /// Returns once every branch commits again, and requests to superseded computes are sent.
    pub(super) async fn wait_for_takeover(&self) -> anyhow::Result<()> {
        self.workload.wait_for_commits().await?;
        self.wait_for_probers(|probed_id, current_id| probed_id.is_none_or(|id| id == current_id))
            .await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        Ok(())
    }

    async fn wait_for_probers(&self, is_ready: fn(Option<i64>, i64) -> bool) {
        let waits = self.workload.loaded_branches.iter().map(async |branch| {
            let mut probed_ids = branch.probed_compute_id.subscribe();
            let is_ready = |id: &_| is_ready(*id, branch.last_commit.borrow().compute_id);
            let _ = probed_ids.wait_for(is_ready).await;
        });
        let _ = tokio::time::timeout(PROBER_TIMEOUT, join_all(waits)).await;
    }
}
