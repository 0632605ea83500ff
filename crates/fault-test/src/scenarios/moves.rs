//! Faults while computes and shards move.

use anyhow::{Context, ensure};
use local_cluster::Role;
use rand::seq::IndexedRandom;

use super::Injector;
use super::compute::find_compute;
use crate::cluster::{kill_nodes, pause_node};
use crate::record::report_progress;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

impl Injector<'_> {
    pub(super) async fn move_computes(&mut self) -> anyhow::Result<()> {
        for victim_index in 0..3 {
            let branch = self.choose_branch()?;
            self.wait_for_probers_to_connect().await;
            let attempt = || async { Ok(branch.run_command(&["compute", "move"]).await?) };
            retry_until_success("a move", RECOVERY_TIMEOUT, attempt).await?;
            self.wait_for_takeover().await?;

            let (source, branch) = self.choose_busy_host().await?;
            let mut hosts = self.cluster.find_nodes(Role::ComputeHost).await?;
            hosts.retain(|host| host.name != source.name);
            let target = hosts.choose(&mut self.rng).context("no other host is up")?;
            let controller = self.choose_node(Role::Controller).await?;
            let victim = [&source, target, &controller][victim_index];
            report_progress(&format!("  move {} to {}", branch.id, target.name));
            let command = ["compute", "move", "--to", &target.name];
            let fault = async {
                self.sleep_randomly(0..1500).await;
                kill_nodes(&[victim])
            };
            // The interrupted move may fail.
            tokio::join!(branch.run_command(&command), fault).1?;
            self.wait_for_takeover().await?;
            self.cluster.start_node(victim).await?;
        }
        Ok(())
    }

    /// The overloaded host is cut off after the first compute has left, while others may be moving.
    pub(super) async fn shed_computes(&mut self) -> anyhow::Result<()> {
        self.restart_nodes(Role::Controller, &[("BUNTING_SHEDDING_DELAY", "1s")])
            .await?;
        let small_host = self.overload_host().await?;
        retry_until_success("shedding a compute", RECOVERY_TIMEOUT, || async {
            for branch in &self.workload.loaded_branches {
                if find_compute(branch).await?.0 != small_host.name {
                    return Ok(());
                }
            }
            anyhow::bail!("every branch under load is on {}", small_host.name)
        })
        .await?;
        let paused = pause_node(&small_host)?;
        self.wait_for_takeover().await?;
        drop(paused);
        self.restart_nodes(Role::Controller, &[]).await?;
        kill_nodes(&[&small_host])?;
        self.cluster.start_node(&small_host).await
    }

    /// With these settings, the reads of a compute's start overload a page node.
    pub(super) async fn split_by_load(&mut self) -> anyhow::Result<()> {
        let variables = [
            ("BUNTING_STANDBY_SIZE_MIN", "0"),
            ("BUNTING_PAGE_NODE_READ_RATE", "10"),
            ("BUNTING_BALANCING_DELAY", "1s"),
        ];
        self.restart_nodes(Role::Controller, &variables).await?;
        let branch = &self.workload.loaded_branches[0];
        retry_until_success("an automatic split", RECOVERY_TIMEOUT, || async {
            branch
                .run_command(&["compute", "restart", "--kill"])
                .await?;
            branch.wait_for_commit().await?;
            let details = branch.fetch_details().await?;
            ensure!(details["page_nodes"][1].is_string(), "{details}");
            Ok(())
        })
        .await?;
        self.lose_node_and_computes(Role::PageNode).await?;
        self.sleep_randomly(2000..4000).await;
        self.restart_nodes(Role::Controller, &variables[..1]).await
    }
}
