//! Faults of page nodes whose shards have standbys.

use anyhow::ensure;
use local_cluster::{Role, find_postgres_processes, kill_processes};

use super::Injector;
use crate::cluster::{Paused, find_process, kill_nodes, pause_node, start_node};
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const SHORT_PAUSE_COUNT: usize = 16;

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
        let nodes = self.shuffle_nodes::<2>(Role::PageNode).await?;
        for node in nodes.iter().cycle().take(SHORT_PAUSE_COUNT) {
            let paused = Paused::stop_processes(&node.name, find_process(node))?;
            self.sleep_randomly(100..300).await;
            drop(paused);
            self.sleep_randomly(500..1500).await;
        }
        Ok(())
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
