//! Faults after which a log node cannot prove that its disk is current.

use futures::future::try_join_all;
use local_cluster::{NodeStatus, Role};
use rand::Rng;

use super::{Injector, compute::wait_for_successor};
use crate::cluster::{Paused, find_process, kill_nodes, pause_node};
use crate::disk::{copy_directory, erase_directory, imitate_reboot};
use crate::record::get_time;

impl Injector<'_> {
    /// Each step must recover with no operator, on running and suspended branches.
    pub(super) async fn reboot_log_nodes(&mut self) -> anyhow::Result<()> {
        let idle_branch = &self.workload.idle_branch;
        idle_branch.commit_and_suspend().await?;
        let log_nodes = self.shuffle_nodes::<3>(Role::LogNode).await?;
        self.reboot_nodes(&log_nodes.each_ref()).await?;
        self.wait_for_three_log_copies().await?;

        let [stopped_node, restarted_node, rebooted_node] =
            self.shuffle_nodes(Role::LogNode).await?;
        let mut nodes = self.cluster.find_nodes(Role::ComputeHost).await?;
        nodes.push(restarted_node);
        kill_nodes(&nodes.iter().chain([&stopped_node]).collect::<Vec<_>>())?;
        try_join_all(nodes.iter().map(|node| self.cluster.start_node(node))).await?;
        idle_branch.commit_and_suspend().await?;
        idle_branch.check_restore(get_time()).await?;
        self.workload.wait_for_commits().await?;

        self.reboot_nodes(&[&rebooted_node]).await?;
        self.workload.wait_for_commits().await?;
        self.cluster.start_node(&stopped_node).await?;
        self.wait_for_three_log_copies().await
    }

    pub(super) async fn reboot_nodes(&self, nodes: &[&NodeStatus]) -> anyhow::Result<()> {
        kill_nodes(nodes)?;
        for node in nodes {
            imitate_reboot(&node.data_dir)?;
            self.cluster.start_node(node).await?;
        }
        Ok(())
    }

    /// The returning writer reaches two log nodes that know of no successor: one missed the
    /// election, and the other has forgotten it. With `is_unrecorded`, the catalog shows none either.
    pub(super) async fn roll_back_election(&mut self, is_unrecorded: bool) -> anyhow::Result<()> {
        let [outdated_node, damaged_node, cut_off_node] = self.shuffle_nodes(Role::LogNode).await?;
        self.wait_for_three_log_copies().await?;
        let (host, _) = self.choose_busy_host().await?;
        let mut informed_nodes = self.cluster.find_nodes(Role::ComputeHost).await?;
        informed_nodes.retain(|node| node.name != host.name);
        informed_nodes.push(cut_off_node);
        if is_unrecorded {
            let branches = self.workload.loaded_branches.iter();
            try_join_all(branches.map(|branch| wait_for_successor(branch))).await?;
            let arguments = ["--outage", "--method=PUT", "--prefix=catalog/"];
            self.cluster.change_store_faults(&arguments).await?;
        } else if self.rng.random() {
            informed_nodes.extend(self.cluster.find_nodes(Role::Controller).await?);
        }
        self.wait_for_probers_to_connect().await;
        let name = format!("{} but not its PostgreSQL", host.name);
        let paused_host = Paused::stop_processes(&name, find_process(&host))?;
        self.sleep_randomly(20..100).await;
        kill_nodes(&[&outdated_node])?;
        let old_copy_path = self.cluster.get_scratch_path("old-log-disk");
        let paused_node = pause_node(&damaged_node)?;
        copy_directory(&damaged_node.data_dir, &old_copy_path).await?;
        drop(paused_node);
        self.wait_for_takeover().await?;

        let paused_nodes = informed_nodes.iter().map(pause_node);
        let paused_nodes: Vec<_> = paused_nodes.collect::<Result<_, _>>()?;
        kill_nodes(&[&damaged_node])?;
        erase_directory(&damaged_node.data_dir)?;
        std::fs::rename(old_copy_path, &damaged_node.data_dir)?;
        for node in [&outdated_node, &damaged_node] {
            self.cluster.start_node(node).await?;
        }
        drop(paused_host);
        self.sleep_randomly(2000..3000).await;
        drop(paused_nodes);
        self.cluster.change_store_faults(&["--clear"]).await?;
        self.wait_for_redundancy(&damaged_node.name).await
    }
}
