//! Faults during an operator's or a tenant's commands.

use std::time::Duration;

use anyhow::ensure;
use futures::future::try_join_all;
use local_cluster::{NodeStatus, Role};
use rand::Rng;

use super::Injector;
use super::compute::find_compute;
use crate::cluster::{Paused, find_process, kill_nodes, pause_node, start_node, stop_node};
use crate::disk::{erase_directory, imitate_reboot};
use crate::record::OperationKind;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};
use crate::workload::OPERATION_DELAY;

const TARGETED_OPERATIONS: [OperationKind; 3] = [
    OperationKind::Promotion,
    OperationKind::Deletion,
    OperationKind::Rotation,
];

impl Injector<'_> {
    /// The controllers die while a catalog write is in progress, and that write takes effect.
    pub(super) async fn interrupt_promotion(&mut self) -> anyhow::Result<()> {
        let controllers = self.shuffle_nodes::<2>(Role::Controller).await?;
        self.intercept_operation(OperationKind::Promotion).await?;
        let paused = [pause_node(&controllers[0])?, pause_node(&controllers[1])?];
        self.cluster.change_store_faults(&["--clear"]).await?;
        self.sleep_randomly(1500..2000).await;
        kill_nodes(&controllers.each_ref())?;
        drop(paused);
        // The command line repeats its request for 3 s.
        self.sleep_randomly(3000..5000).await;
        self.start_nodes(&controllers).await
    }

    /// The command line repeats its request on the other controller, and the first resumes later.
    pub(super) async fn repeat_operations(&mut self) -> anyhow::Result<()> {
        for kind in TARGETED_OPERATIONS {
            let [first, second] = &self.shuffle_nodes(Role::Controller).await?;
            let mut paused = pause_node(second)?;
            self.intercept_operation(kind).await?;
            self.swap_paused_node(&mut paused, first).await?;
            self.sleep_randomly(9000..12_000).await;
        }
        Ok(())
    }

    /// Returns while an operation of `kind` waits for a write of its tenant's record.
    async fn intercept_operation(&self, kind: OperationKind) -> anyhow::Result<()> {
        self.workload.context.wait_for_operation(kind).await?;
        self.delay_store_requests("PUT", "catalog/tenants").await?;
        tokio::time::sleep(OPERATION_DELAY + Duration::from_millis(600)).await;
        Ok(())
    }

    /// The writers that an operation must revoke do not answer, or their log has no quorum.
    pub(super) async fn obstruct_fences(&mut self) -> anyhow::Result<()> {
        for kind in TARGETED_OPERATIONS {
            for role in [Role::ComputeHost, Role::LogNode] {
                let [first, second, _] = &self.shuffle_nodes(role).await?;
                self.workload.context.wait_for_operation(kind).await?;
                tokio::time::sleep(OPERATION_DELAY).await;
                self.sleep_randomly(0..150).await;
                let name = format!("{} and {} but no PostgreSQL", first.name, second.name);
                let processes = [first, second].map(find_process).concat();
                let _paused = Paused::stop_processes(&name, processes)?;
                self.sleep_randomly(3000..7000).await;
            }
        }
        Ok(())
    }

    /// Recent commits are only on the removed node and on one that has rebooted, and no writer or
    /// archive knows of them.
    pub(super) async fn remove_log_node(&mut self) -> anyhow::Result<()> {
        let [removed_node, rebooted_node, lagging_node] = self.shuffle_nodes(Role::LogNode).await?;
        self.wait_for_repair().await?;
        let arguments = ["--outage", "--method=PUT", "--prefix=log/"];
        self.cluster.change_store_faults(&arguments).await?;
        kill_nodes(&[&lagging_node])?;
        let idle_branch = &self.workload.idle_branch;
        idle_branch.commit_with_retries().await?;
        self.workload.wait_for_commits().await?;
        let mut nodes = self.cluster.find_nodes(Role::ComputeHost).await?;
        nodes.push(rebooted_node.clone());
        kill_nodes(&nodes.iter().chain([&removed_node]).collect::<Vec<_>>())?;
        imitate_reboot(&rebooted_node.data_dir)?;
        if self.rng.random() {
            imitate_reboot(&lagging_node.data_dir)?;
        }
        nodes.push(lagging_node);
        self.start_nodes(&nodes).await?;
        self.cluster.change_store_faults(&["--clear"]).await?;
        self.add_log_node().await?;
        self.sleep_randomly(0..3000).await;
        self.cluster
            .run_node_command(&["remove", &removed_node.name])
            .await?;
        self.workload.wait_for_commits().await?;
        idle_branch.commit_and_suspend().await?;
        self.wait_for_replacement(&removed_node.name).await?;
        self.destroy_node(&self.cluster.find_node(&removed_node.name).await?)?;
        self.wait_for_repair().await
    }

    pub(super) async fn retire_nodes(&mut self) -> anyhow::Result<()> {
        let (host, _) = self.choose_busy_host().await?;
        for node in [host, self.choose_node(Role::PageNode).await?] {
            self.wait_for_probers_to_connect().await;
            self.cluster
                .run_node_command(&["drain", &node.name])
                .await?;
            self.restart_controller().await?;
            self.cluster
                .run_node_command(&["drain", &node.name, "--wait"])
                .await?;
            stop_node(&node).await?;
            self.cluster
                .run_node_command(&["remove", &node.name])
                .await?;
            self.wait_for_takeover().await?;
            erase_directory(&node.data_dir)?;
            self.cluster.start_node(&node).await?;
        }
        self.sleep_randomly(2000..3000).await;
        let rebalancing = self.cluster.run_node_command(&["rebalance"]);
        tokio::try_join!(rebalancing, self.kill_computes()).map(drop)
    }

    /// Gathers all computes on a host whose CPU capacity any load exceeds, and returns that host.
    pub(super) async fn overload_host(&mut self) -> anyhow::Result<NodeStatus> {
        let hosts = self.shuffle_nodes::<3>(Role::ComputeHost).await?;
        let [small_host, other_hosts @ ..] = &hosts;
        kill_nodes(&hosts.each_ref())?;
        let variables = [("BUNTING_CPU_CAPACITY_MILLICORES", "10")];
        start_node(&self.cluster.service.with_variables(&variables), small_host).await?;
        self.workload.wait_for_commits().await?;
        self.start_nodes(other_hosts).await?;
        self.cluster.find_node(&small_host.name).await
    }

    pub(super) async fn move_by_load(&mut self) -> anyhow::Result<()> {
        let small_host = &self.overload_host().await?;
        // A promotion stops two computes, which move while a controller's cache has their old names.
        for _ in 0..3 {
            self.workload
                .context
                .wait_for_operation(OperationKind::Promotion)
                .await?;
        }
        let branch = self.choose_branch()?;
        retry_until_success("a move by load", RECOVERY_TIMEOUT, || async {
            branch.run_command(&["compute", "restart"]).await?;
            branch.wait_for_commit().await?;
            let (host, _) = find_compute(&branch).await?;
            ensure!(host != small_host.name, "{} is still on {host}", branch.id);
            Ok(())
        })
        .await?;
        let arguments = [
            "--error-rate=0.2",
            "--lost-response-rate=0.2",
            "--prefix=catalog/",
        ];
        self.cluster.change_store_faults(&arguments).await?;
        let branches = self.workload.loaded_branches.iter();
        let suspensions = try_join_all(branches.map(|branch| branch.commit_and_suspend()));
        tokio::try_join!(suspensions, self.restart_controller())?;
        self.cluster.change_store_faults(&["--clear"]).await?;
        self.wait_for_takeover().await?;
        stop_node(small_host).await?;
        self.cluster.start_node(small_host).await
    }

    async fn restart_controller(&mut self) -> anyhow::Result<()> {
        let controller = self.choose_node(Role::Controller).await?;
        self.sleep_randomly(0..500).await;
        kill_nodes(&[&controller])?;
        self.cluster.start_node(&controller).await
    }

    pub(super) async fn start_nodes(&self, nodes: &[NodeStatus]) -> anyhow::Result<()> {
        let starts = nodes.iter().map(|node| self.cluster.start_node(node));
        try_join_all(starts).await.map(drop)
    }
}
