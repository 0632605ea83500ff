//! Faults while a tenant's layers are rebuilt from its log.

use anyhow::Context;
use local_cluster::Role;

use super::Injector;
use crate::cluster::kill_nodes;

impl Injector<'_> {
    pub(super) async fn interrupt_reingest(&mut self) -> anyhow::Result<()> {
        let (cluster, branch) = (self.cluster, self.choose_branch()?);
        let whole = ["reingest", &branch.tenant];
        let recent = ["reingest", &branch.tenant, "--since=2 seconds ago"];
        for (role, arguments) in [(Role::PageNode, &whole[..]), (Role::Controller, &recent)] {
            let node = self.choose_node(role).await?;
            let kill = async {
                self.sleep_randomly(50..800).await;
                kill_nodes(&[&node])?;
                cluster.start_node(&node).await
            };
            // The command may fail, and the next one completes it.
            tokio::join!(cluster.service.run_command(arguments), kill).1?;
            let result = cluster.service.repeat_command(arguments).await?;
            result.context("the tenant of a reingest does not exist")?;
            self.workload.wait_for_commits().await?;
        }
        Ok(())
    }
}
