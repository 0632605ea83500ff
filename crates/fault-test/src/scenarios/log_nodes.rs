//! Faults of log nodes and their disks.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use local_cluster::{NodeStatus, Role};
use rand::Rng;

use super::Injector;
use super::compute::{find_compute, kill_postmaster};
use crate::cluster::{kill_nodes, pause_node};
use crate::disk::{copy_directory, erase_directory, flip_bits};
use crate::record::{Event, Interval, get_time, report_progress};
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

/// How long one log node is paused, at most, to see whether the other two can commit.
const REDUNDANCY_PROBE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum DiskFault {
    Empty,
    Old,
    Corrupt,
}

impl Injector<'_> {
    pub(super) async fn lose_quorum(&mut self) -> anyhow::Result<()> {
        let [killed_node, paused_node, _] = self.shuffle_nodes(Role::LogNode).await?;
        kill_nodes(&[&killed_node])?;
        self.workload.wait_for_commits().await?;
        let paused = pause_node(&paused_node)?;
        let start = get_time();
        self.sleep_randomly(3000..5000).await;
        let interval = Interval::end_now(start);
        self.workload
            .context
            .recorder
            .record_event(Event::QuorumOutage { interval });
        // Either node restores the quorum, although the killed one lacks recent commits.
        if self.rng.random() {
            drop(paused);
            self.workload.wait_for_commits().await?;
            self.cluster.start_node(&killed_node).await
        } else {
            self.cluster.start_node(&killed_node).await?;
            self.workload.wait_for_commits().await
        }
    }

    /// In a partition, recent commits are only on the damaged node and on the one that is cut off.
    /// A new writer that trusted the damaged node would lose them.
    pub(super) async fn damage_log_disk(
        &mut self,
        fault: DiskFault,
        has_partition: bool,
    ) -> anyhow::Result<()> {
        let [mut damaged_node, cut_off_node, lagging_node] =
            self.shuffle_nodes(Role::LogNode).await?;
        let old_copy_path = self.cluster.get_scratch_path("old-log-disk");
        if fault != DiskFault::Empty {
            let paused = pause_node(&damaged_node)?;
            copy_directory(&damaged_node.data_dir, &old_copy_path).await?;
            drop(paused);
            if self.rng.random() {
                kill_nodes(&[&damaged_node])?;
                self.cluster.start_node(&damaged_node).await?;
                damaged_node = self.cluster.find_node(&damaged_node.name).await?;
            }
        }
        if has_partition {
            kill_nodes(&[&lagging_node])?;
        }
        self.workload.wait_for_commits().await?;
        self.sleep_randomly(0..if has_partition { 50 } else { 1000 })
            .await;
        let branches = &self.workload.loaded_branches;
        let computes = try_join_all(branches.iter().map(|branch| find_compute(branch))).await?;
        let paused = has_partition
            .then(|| pause_node(&cut_off_node))
            .transpose()?;
        let mut hosts = self.cluster.find_nodes(Role::ComputeHost).await?;
        hosts.retain(|_| has_partition);
        kill_nodes(&hosts.iter().chain([&damaged_node]).collect::<Vec<_>>())?;
        match fault {
            DiskFault::Empty => erase_directory(&damaged_node.data_dir)?,
            DiskFault::Old => {
                erase_directory(&damaged_node.data_dir)?;
                std::fs::rename(old_copy_path, &damaged_node.data_dir)?;
            }
            DiskFault::Corrupt => {
                flip_bits(&damaged_node.data_dir, &old_copy_path, &mut self.rng)?;
                std::fs::remove_dir_all(old_copy_path)?;
            }
        }
        for (host, pid) in computes {
            if self.rng.random() {
                kill_postmaster(&self.cluster.find_node(&host).await?, pid)?;
            }
        }
        self.cluster.start_node(&damaged_node).await?;
        if has_partition {
            for node in [&lagging_node].into_iter().chain(&hosts) {
                self.cluster.start_node(node).await?;
            }
            self.sleep_randomly(3000..5000).await;
        }
        drop(paused);
        self.wait_for_redundancy(&damaged_node.name).await
    }

    /// A log node that an earlier scenario restarted counts only once the service has confirmed it.
    pub(super) async fn wait_for_three_log_copies(&self) -> anyhow::Result<()> {
        let branches = self.workload.loaded_branches.iter();
        let waits = branches.chain([&self.workload.idle_branch]).map(|branch| {
            retry_until_success(&branch.id, RECOVERY_TIMEOUT, || async {
                let count = &branch.fetch_details().await?["available_log_node_count"];
                ensure!(*count == 3, "available_log_node_count is {count}");
                Ok(())
            })
        });
        try_join_all(waits).await.map(drop)
    }

    /// Waits until every written branch commits on the log node `name` and one other, while the third
    /// is paused, and until all other logs are repaired. Until then, the loss of another disk would
    /// exceed what is promised.
    pub(super) async fn wait_for_redundancy(&mut self, name: &str) -> anyhow::Result<()> {
        let workload = self.workload;
        let nodes = self.shuffle_nodes::<3>(Role::LogNode).await?;
        let other_node = nodes.iter().find(|node| node.name != name);
        let other_node = other_node.context("no other log node")?;
        let description = format!("committing with {name} and without {}", other_node.name);
        retry_until_success(&description, RECOVERY_TIMEOUT, || async {
            let branches = workload.list_written_branches();
            try_join_all(branches.iter().map(|branch| branch.commit_with_retries())).await?;
            tokio::time::sleep(Duration::from_secs(2)).await;
            let _paused = pause_node(other_node)?;
            let commits = branches.iter().map(async |branch| {
                retry_until_success(&branch.id, REDUNDANCY_PROBE_TIMEOUT, || branch.try_commit())
                    .await
            });
            try_join_all(commits).await.map(drop)
        })
        .await?;
        self.wait_for_repair().await
    }

    /// A log with a rebooted member that is not yet confirmed would need `node remove` afterwards,
    /// which is the scenario `remove-log-node`.
    async fn replace_log_node(&mut self, node: &NodeStatus) -> anyhow::Result<()> {
        self.wait_for_repair().await?;
        self.destroy_node(node)?;
        self.add_log_node().await
    }

    pub(super) async fn replace_log_nodes(&mut self) -> anyhow::Result<()> {
        let idle_branch = &self.workload.idle_branch;
        idle_branch.commit_and_suspend().await?;
        for node in self.shuffle_nodes::<3>(Role::LogNode).await? {
            self.replace_log_node(&node).await?;
            self.wait_for_replacement(&node.name).await?;
            self.wait_for_repair().await?;
        }
        let compute = &idle_branch.fetch_details().await?["compute"];
        ensure!(compute.is_null(), "the repair started {compute}");
        idle_branch.commit_with_retries().await
    }

    pub(super) async fn replace_log_node_during_faults(&mut self) -> anyhow::Result<()> {
        let node = self.choose_node(Role::LogNode).await?;
        self.replace_log_node(&node).await?;
        self.overlap_faults(false).await?;
        self.wait_for_replacement(&node.name).await?;
        self.wait_for_repair().await
    }

    /// The old log nodes keep running, so the returning writer can still reach all that it knows.
    pub(super) async fn drain_log_nodes(&mut self) -> anyhow::Result<()> {
        let old_nodes = self.shuffle_nodes::<3>(Role::LogNode).await?;
        let (host, _) = self.choose_busy_host().await?;
        self.wait_for_probers_to_connect().await;
        let paused_host = pause_node(&host)?;
        for _ in &old_nodes {
            self.add_log_node().await?;
        }
        for node in &old_nodes {
            self.cluster
                .run_node_command(&["drain", &node.name])
                .await?;
        }
        for node in &old_nodes {
            self.wait_for_replacement(&node.name).await?;
        }
        self.wait_for_takeover().await?;
        drop(paused_host);
        self.sleep_randomly(1000..2000).await;
        for node in &old_nodes {
            let description = format!("draining {}", node.name);
            let attempt = || self.check_drained(&node.name);
            retry_until_success(&description, RECOVERY_TIMEOUT, attempt).await?;
            self.destroy_node(node)?;
        }
        Ok(())
    }

    pub(super) fn destroy_node(&mut self, node: &NodeStatus) -> anyhow::Result<()> {
        self.destroyed_names.insert(node.name.clone());
        kill_nodes(&[node])?;
        erase_directory(&node.data_dir)
    }

    pub(super) async fn add_log_node(&self) -> anyhow::Result<()> {
        let arguments = ["node", "add", "log-node"];
        let node = self.cluster.service.run_command(&arguments).await?;
        report_progress(&format!("  add {}", node["name"]));
        Ok(())
    }

    async fn check_drained(&self, name: &str) -> anyhow::Result<()> {
        let list = self.cluster.service.run_command(&["node", "list"]).await?;
        let mut nodes = list["nodes"].as_array().into_iter().flatten();
        let node = nodes
            .find(|node| node["name"] == name)
            .context("not listed")?;
        ensure!(node["state"] == "drained", "{node}");
        Ok(())
    }

    /// Covers the logs that `branch show` cannot name: those of deleted and renamed branches.
    pub(super) async fn wait_for_repair(&self) -> anyhow::Result<()> {
        retry_until_success("the repair", RECOVERY_TIMEOUT, || async {
            let list = self.cluster.service.run_command(&["node", "list"]).await?;
            ensure!(list["is_repair_pending"] == false, "{list}");
            Ok(())
        })
        .await
    }

    pub(super) async fn wait_for_replacement(&self, name: &str) -> anyhow::Result<()> {
        let attempt = || self.check_absence_of_member(name);
        retry_until_success(&format!("replacing {name}"), RECOVERY_TIMEOUT, attempt).await
    }

    async fn check_absence_of_member(&self, name: &str) -> anyhow::Result<()> {
        for branch in self.workload.list_written_branches() {
            let members = &branch.run_command(&["branch", "show"]).await?["log_nodes"];
            let is_repaired = members.as_array().is_some_and(|members| {
                members.len() == 3 && members.iter().all(|member| member != name)
            });
            ensure!(is_repaired, "{} has log nodes {members}", branch.id);
        }
        Ok(())
    }
}
