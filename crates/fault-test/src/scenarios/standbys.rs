//! Faults of page nodes whose shards have standbys.

use anyhow::{Context, ensure};
use local_cluster::{LocalCluster, NodeStatus, Role, find_postgres_processes, kill_processes};

use super::Injector;
use crate::cluster::{Paused, find_process, kill_nodes, pause_node, start_node};
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const SHORT_PAUSE_COUNT: usize = 64;

impl Injector<'_> {
    /// Kills each node of `role` in turn, and starts it with `variables`.
    pub(super) async fn restart_nodes(
        &self,
        role: Role,
        variables: &[(&str, &str)],
    ) -> anyhow::Result<()> {
        let service = self.cluster.service.with_variables(variables);
        for node in self.cluster.find_nodes(role).await? {
            kill_nodes(&[&node])?;
            start_node(&service, &node).await?;
        }
        Ok(())
    }

    /// The standbys remain for the scenarios that follow.
    async fn enable_standbys(&self) -> anyhow::Result<()> {
        // With larger memtables, a standby would stage no run within this scenario.
        let variables = [
            ("BUNTING_STANDBY_SIZE_MIN", "0"),
            ("BUNTING_MEMTABLE_SIZE", "256KiB"),
        ];
        for role in [Role::Controller, Role::PageNode] {
            self.restart_nodes(role, &variables).await?;
        }
        retry_until_success("assigning standbys", RECOVERY_TIMEOUT, || async {
            for branch in &self.workload.loaded_branches {
                let details = branch.fetch_details().await?;
                ensure!(details["standby_page_nodes"][0].is_string(), "{details}");
            }
            Ok(())
        })
        .await
    }

    /// Each pause is too short for a takeover. Reads therefore alternate between a shard's replicas,
    /// while the owner flushes and the standby joins its manifests.
    pub(super) async fn alternate_page_replicas(&mut self) -> anyhow::Result<()> {
        self.enable_standbys().await?;
        // Pages are compressed only on encrypted connections.
        self.restart_nodes(Role::ComputeHost, &[("BUNTING_ENCRYPT_LOOPBACK", "true")])
            .await?;
        let build_variables = |memtable_size| {
            [
                ("BUNTING_MEMTABLE_SIZE", memtable_size),
                ("BUNTING_PAGE_FLUSH_INTERVAL", "10s"),
            ]
        };
        self.restart_nodes(Role::PageNode, &build_variables("5MiB"))
            .await?;
        // With equal sizes, the standby's staged runs would end where the owner's runs do.
        let standby = self.find_page_replica("standby_page_nodes").await?;
        kill_nodes(&[&standby])?;
        let service = self
            .cluster
            .service
            .with_variables(&build_variables("3MiB"));
        start_node(&service, &standby).await?;
        self.wait_for_channel_reads().await?;
        for _ in 0..SHORT_PAUSE_COUNT {
            let owner = self.find_page_replica("page_nodes").await?;
            let paused = Paused::stop_processes(&owner.name, find_process(&owner))?;
            self.sleep_randomly(100..300).await;
            drop(paused);
            self.sleep_randomly(0..200).await;
        }
        self.restart_nodes(Role::PageNode, &[]).await
    }

    /// Waits until the dense tenant, if there is one, reads on page channels, so that a fault hits those.
    async fn wait_for_channel_reads(&self) -> anyhow::Result<()> {
        let branch = &self.workload.loaded_branches[0];
        if branch.ledger.is_none() {
            return Ok(());
        }
        let cluster = LocalCluster::open(&self.cluster.get_directory().get_cluster_path())?;
        let count_pages = || async {
            let details = branch.fetch_details().await?;
            let host = details["compute"]["host"]
                .as_str()
                .context("no host is listed")?;
            cluster
                .read_metric(host, "bunting_compute_channel_pages_total")
                .await
        };
        let description = "reads on a page channel";
        let initial_count = retry_until_success(description, RECOVERY_TIMEOUT, count_pages).await?;
        retry_until_success(description, RECOVERY_TIMEOUT, || async {
            ensure!(
                count_pages().await? != initial_count,
                "the count is still {initial_count}"
            );
            Ok(())
        })
        .await
    }

    /// Returns the first node that `branch show` lists under `field_name` for the dense tenant.
    async fn find_page_replica(&self, field_name: &str) -> anyhow::Result<NodeStatus> {
        retry_until_success(field_name, RECOVERY_TIMEOUT, || async {
            let details = self.workload.loaded_branches[0].fetch_details().await?;
            let name = details[field_name][0]
                .as_str()
                .context("no node is listed")?;
            self.cluster.find_node(name).await
        })
        .await
    }

    pub(super) async fn lose_page_replicas(&mut self) -> anyhow::Result<()> {
        self.enable_standbys().await?;
        for node in self.shuffle_nodes::<2>(Role::PageNode).await? {
            // Longer than the flush interval, so the standbys have joined a manifest.
            self.sleep_randomly(5000..6000).await;
            // Without a takeover, restarted computes boot from the standbys and read every page there.
            self.cluster
                .change_store_faults(&["--outage", "--method=PUT", "--prefix=catalog/"])
                .await?;
            let paused = pause_node(&node)?;
            self.kill_postmasters().await?;
            self.sleep_randomly(2000..3000).await;
            self.cluster.change_store_faults(&["--outage"]).await?;
            self.sleep_randomly(500..1500).await;
            self.cluster.change_store_faults(&["--clear"]).await?;
            self.workload.wait_for_commits().await?;
            self.sleep_randomly(0..3000).await;
            drop(paused);
        }
        self.sleep_randomly(1000..3000).await;
        self.lose_node_and_computes(Role::PageNode).await
    }

    /// Needs no controller, which would first replace the page node.
    pub(super) async fn kill_postmasters(&self) -> anyhow::Result<()> {
        for host in self.cluster.find_nodes(Role::ComputeHost).await? {
            kill_processes(&find_postgres_processes(&host.data_dir))?;
        }
        Ok(())
    }
}
