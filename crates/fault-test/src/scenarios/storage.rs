//! Faults of page nodes, controllers, proxies and the object store, and of all nodes together.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use local_cluster::{NodeState, NodeStatus, Role};
use rand::Rng;
use rand::seq::SliceRandom;

use super::Injector;
use super::compute::{find_compute, kill_postmaster};
use crate::cluster::{Paused, kill_nodes, pause_node, stop_node};
use crate::disk::erase_directory;
use crate::record::{ReadKind, get_time};
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const LAYER_PREFIX: &str = "layers";
/// In microseconds.
const RESTORE_TIME_STEP: usize = 250_000;
const OUTAGE_COMMIT_COUNT: usize = 10;
const PAUSE_DURATION_MAX: Duration = Duration::from_secs(60);

impl Injector<'_> {
    pub(super) async fn kill_all_nodes(&mut self) -> anyhow::Result<()> {
        let mut nodes = self.cluster.list_nodes().await?;
        nodes.retain(|node| node.state == NodeState::Up);
        kill_nodes(&nodes.iter().collect::<Vec<_>>())?;
        // `node start` returns once the node serves, for which it may need the object store.
        nodes.shuffle(&mut self.rng);
        nodes.sort_by_key(|node| node.role != Role::ObjectStore);
        for node in &nodes {
            self.cluster.start_node(node).await?;
        }
        Ok(())
    }

    pub(super) async fn restart_each_node(&mut self) -> anyhow::Result<()> {
        let mut nodes = self.cluster.list_nodes().await?;
        nodes.retain(|node| node.state == NodeState::Up);
        nodes.shuffle(&mut self.rng);
        for node in &nodes {
            stop_node(node).await?;
            self.sleep_randomly(0..1000).await;
            self.cluster.start_node(node).await?;
            self.workload.wait_for_commits().await?;
        }
        Ok(())
    }

    pub(super) async fn delay_store_requests(
        &self,
        method: &str,
        prefix: &str,
    ) -> anyhow::Result<()> {
        let prefix = format!("--prefix={prefix}/");
        let arguments = ["--latency-ms=1500", "--method", method, &prefix];
        self.cluster.change_store_faults(&arguments).await
    }

    /// Returns while a `method` request under `prefix` is in progress.
    async fn intercept_store_request(&self, method: &str, prefix: &str) -> anyhow::Result<()> {
        self.delay_store_requests(method, prefix).await?;
        self.cluster.wait_for_store_request(method, prefix).await
    }

    /// Pauses `node` in place of the nodes in `paused`. Its delayed request still takes effect.
    pub(super) async fn swap_paused_node(
        &self,
        paused: &mut Paused,
        node: &NodeStatus,
    ) -> anyhow::Result<()> {
        *paused = pause_node(node)?;
        self.cluster.change_store_faults(&["--clear"]).await
    }

    pub(super) async fn pause_page_node(&mut self) -> anyhow::Result<()> {
        let [first, second] = &self.shuffle_nodes(Role::PageNode).await?;
        // While one of the two is paused, every request for layers is the other's.
        let mut paused = pause_node(first)?;
        self.wait_for_page_takeover(&first.name).await?;
        self.delay_store_requests("PUT", LAYER_PREFIX).await?;
        wait_for_compaction_output(second).await?;
        self.swap_paused_node(&mut paused, second).await?;
        self.wait_for_page_takeover(&second.name).await?;
        wait_for_compaction_output(first).await?;
        self.intercept_store_request("DELETE", LAYER_PREFIX).await?;
        self.swap_paused_node(&mut paused, first).await?;
        self.wait_for_page_takeover(&first.name).await?;
        self.cluster
            .wait_for_store_request("DELETE", LAYER_PREFIX)
            .await?;
        drop(paused);
        self.sleep_randomly(1000..2000).await;
        self.kill_computes().await
    }

    /// The flushes of dead page nodes take effect after their successors have ingested the same log.
    pub(super) async fn delay_flushes(&mut self) -> anyhow::Result<()> {
        let nodes = self.shuffle_nodes::<2>(Role::PageNode).await?;
        let manifest_writes = ["--method=PUT", "--prefix=manifests/"];
        let delay = ["--delayed-write-rate=1", "--write-delay-ms=6000"];
        let start = get_time();
        self.cluster
            .change_store_faults(&[delay, manifest_writes].concat())
            .await?;
        self.sleep_randomly(3000..3500).await;
        kill_nodes(&nodes.each_ref())?;
        let restore_times = (start..get_time()).step_by(RESTORE_TIME_STEP);
        // A successor's first manifest would make the delayed write fail.
        let outage = [&["--outage"], &manifest_writes[..]].concat();
        for arguments in [&["--clear"], &outage[..]] {
            self.cluster.change_store_faults(arguments).await?;
        }
        self.start_nodes(&nodes).await?;
        self.sleep_randomly(5000..6000).await;
        self.cluster.change_store_faults(&["--clear"]).await?;
        self.sleep_randomly(2000..3000).await;
        let restores = self.workload.loaded_branches.iter().map(async |branch| {
            for time in restore_times.clone() {
                branch.check_restore(time).await?;
            }
            Ok(())
        });
        try_join_all(restores).await.map(drop)
    }

    /// Restarts the computes, whose reads then need a page node.
    async fn wait_for_page_takeover(&mut self, name: &str) -> anyhow::Result<()> {
        self.kill_computes().await?;
        self.workload.wait_for_commits().await?;
        let description = format!("moving shards from {name}");
        retry_until_success(&description, RECOVERY_TIMEOUT, || async {
            for branch in &self.workload.loaded_branches {
                let details = branch.fetch_details().await?;
                let owners = details["page_nodes"].as_array().context("no page_nodes")?;
                ensure!(owners.iter().all(|owner| owner != name), "{details}");
            }
            Ok(())
        })
        .await?;
        self.cluster
            .wait_for_store_request("PUT", LAYER_PREFIX)
            .await
    }

    pub(super) async fn split_shards(&mut self) -> anyhow::Result<()> {
        let branch = self.choose_branch()?;
        let arguments = ["tenant", "split", &branch.tenant, "--shards=2"];
        self.cluster.service.run_command(&arguments).await?;
        self.sleep_randomly(0..2000).await;
        self.lose_node_and_computes(Role::PageNode).await
    }

    /// Erases a node of `role`, and starts it again once new computes commit without it.
    pub(super) async fn lose_node_and_computes(&mut self, role: Role) -> anyhow::Result<()> {
        let node = self.choose_node(role).await?;
        kill_nodes(&[&node])?;
        erase_directory(&node.data_dir)?;
        self.kill_computes().await?;
        self.workload.wait_for_commits().await?;
        self.cluster.start_node(&node).await
    }

    pub(super) async fn pause_controller(&mut self) -> anyhow::Result<()> {
        let [first, second] = &self.shuffle_nodes(Role::Controller).await?;
        let retention = self.workload.context.settings.retention.unsigned_abs();
        let mut paused = pause_node(first)?;
        for (node, method, prefix) in [(second, "PUT", "catalog"), (first, "DELETE", "log")] {
            self.intercept_store_request(method, prefix).await?;
            self.swap_paused_node(&mut paused, node).await?;
            self.kill_computes().await?;
            // The other controller adds branches, advances horizons and deletes log objects.
            tokio::time::sleep(Duration::from_micros(retention / 2).min(PAUSE_DURATION_MAX)).await;
            self.cluster.wait_for_store_request("DELETE", "log").await?;
        }
        Ok(())
    }

    pub(super) async fn lose_controller_and_proxy(&mut self) -> anyhow::Result<()> {
        self.lose_node_and_computes(Role::Controller).await?;
        // A branch's URL names one proxy.
        let proxy = self.choose_node(Role::Proxy).await?;
        kill_nodes(&[&proxy])?;
        erase_directory(&proxy.data_dir)?;
        self.sleep_randomly(500..1500).await;
        self.cluster.start_node(&proxy).await
    }

    /// Afterwards, recent commits exist only on the log nodes that keep their disks. One of those
    /// may lag, so the loss leaves a single copy.
    pub(super) async fn lose_disks_without_archive(&mut self) -> anyhow::Result<()> {
        for prefix in ["--prefix=log/", "--prefix=layers/"] {
            let arguments = ["--outage", "--method=PUT", prefix];
            self.cluster.change_store_faults(&arguments).await?;
        }
        let [lost_node, lagging_node, _] = self.shuffle_nodes(Role::LogNode).await?;
        self.sleep_randomly(3000..12_000).await;
        kill_nodes(&[&lagging_node])?;
        self.workload.wait_for_commits().await?;
        let mut nodes = self.cluster.find_nodes(Role::PageNode).await?;
        nodes.extend(self.cluster.find_nodes(Role::ComputeHost).await?);
        nodes.push(lost_node.clone());
        kill_nodes(&nodes.iter().collect::<Vec<_>>())?;
        self.cluster.start_node(&lagging_node).await?;
        for node in &nodes {
            erase_directory(&node.data_dir)?;
            self.cluster.start_node(node).await?;
        }
        self.sleep_randomly(1000..3000).await;
        self.cluster.change_store_faults(&["--clear"]).await?;
        let branches = self.workload.loaded_branches.iter();
        try_join_all(branches.map(|branch| branch.read_with_retries(ReadKind::Ordinary))).await?;
        self.wait_for_redundancy(&lost_node.name).await
    }

    pub(super) async fn disturb_object_store(&mut self) -> anyhow::Result<()> {
        let faults: [&[&str]; 4] = [
            &["--error-rate=0.2", "--lost-response-rate=0.2"],
            &["--delayed-write-rate=0.4", "--write-delay-ms=8000"],
            &[
                "--conflict-rate=0.3",
                "--throttle-rate=0.2",
                "--list-page-size=2",
            ],
            &["--latency-ms=700"],
        ];
        for arguments in faults {
            self.cluster.change_store_faults(arguments).await?;
            self.sleep_randomly(3000..6000).await;
            self.workload.wait_for_commits().await?;
            let killed_node = if self.rng.random() {
                self.choose_node(Role::LogNode).await?
            } else {
                self.choose_node(Role::PageNode).await?
            };
            kill_nodes(&[&killed_node])?;
            self.cluster.change_store_faults(&["--clear"]).await?;
            self.cluster.start_node(&killed_node).await?;
        }
        self.interrupt_object_store().await?;
        self.interrupt_object_store_with_empty_caches().await
    }

    /// The reads of the branches under load must wait for the outage's end, and not fail.
    async fn interrupt_object_store_with_empty_caches(&mut self) -> anyhow::Result<()> {
        let page_nodes = self.shuffle_nodes::<2>(Role::PageNode).await?;
        let session = self.workload.idle_branch.connect_with_retries().await?;
        session.commit_on_cached_pages().await?;
        let (host, pid) = find_compute(&*self.choose_branch()?).await?;
        kill_nodes(&page_nodes.each_ref())?;
        // A page node with an empty disk needs the other objects to start.
        let layer_outage = ["--outage", "--prefix=layers/"];
        self.cluster.change_store_faults(&layer_outage).await?;
        for node in &page_nodes {
            erase_directory(&node.data_dir)?;
        }
        self.start_nodes(&page_nodes).await?;
        kill_postmaster(&self.cluster.find_node(&host).await?, pid)?;
        self.cluster.change_store_faults(&["--outage"]).await?;
        for _ in 0..OUTAGE_COMMIT_COUNT {
            self.sleep_randomly(300..700).await;
            let commit = session.commit_on_cached_pages();
            commit
                .await
                .context("a commit while the page nodes are empty")?;
        }
        self.cluster.change_store_faults(&["--clear"]).await
    }

    /// A commit needs no object store. A page that no cache holds does, so every table is
    /// read first, in case a page node has just restarted.
    async fn interrupt_object_store(&mut self) -> anyhow::Result<()> {
        let branches = self.workload.loaded_branches.iter();
        try_join_all(branches.map(|branch| branch.read_with_retries(ReadKind::Ordinary))).await?;
        let session = self.workload.idle_branch.connect_with_retries().await?;
        session.commit_on_cached_pages().await?;
        self.cluster.change_store_faults(&["--outage"]).await?;
        let killed_node = self.choose_node(Role::LogNode).await?;
        for index in 0..OUTAGE_COMMIT_COUNT {
            if index == OUTAGE_COMMIT_COUNT / 2 {
                kill_nodes(&[&killed_node])?;
            }
            self.sleep_randomly(300..700).await;
            let result = session.commit_on_cached_pages().await;
            result.context("a commit during an object-store outage")?;
        }
        self.workload.wait_for_commits().await?;
        self.cluster.change_store_faults(&["--clear"]).await?;
        self.cluster.start_node(&killed_node).await
    }
}

/// Waits until `node` has begun to upload the output of a compaction.
async fn wait_for_compaction_output(node: &NodeStatus) -> anyhow::Result<()> {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]);
    let client = client.build()?;
    let count_bytes = || async {
        let metrics = client.get(&node.metrics_url).send().await?.text().await?;
        let lines = metrics.lines().filter(|line| {
            line.starts_with("bunting_page_layer_written_bytes_total") && !line.contains("flush")
        });
        let values = lines.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok());
        anyhow::Ok(values.sum::<u64>())
    };
    let initial_count = count_bytes().await?;
    let description = format!("waiting for a compaction on {}", node.name);
    retry_until_success(&description, RECOVERY_TIMEOUT, || async {
        ensure!(count_bytes().await? > initial_count, "no output");
        Ok(())
    })
    .await
}
