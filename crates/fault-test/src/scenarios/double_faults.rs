//! A second fault of a log before the first is repaired. The branch may stop and need an operator,
//! but every answer is still checked.

use futures::future::try_join_all;
use local_cluster::Role;
use rand::Rng;
use tokio_util::sync::CancellationToken;

use super::Injector;
use crate::cluster::{Cluster, kill_nodes};
use crate::disk::erase_directory;
use crate::workload::{recover_tenant, start_recoverable_tenants};

impl Injector<'_> {
    pub(super) async fn destroy_log_node_after_reboot(&mut self) -> anyhow::Result<()> {
        self.wait_for_repair().await?;
        self.workload.idle_branch.commit_and_suspend().await?;
        let [rebooted_node, destroyed_node, _] = self.shuffle_nodes(Role::LogNode).await?;
        self.reboot_nodes(&[&rebooted_node]).await?;
        self.sleep_randomly(0..200).await;
        self.destroy_node(&destroyed_node)?;
        self.kill_postmasters().await?;
        self.add_log_node().await?;
        self.sleep_randomly(2000..8000).await;
        let arguments = ["remove", &destroyed_node.name];
        self.cluster.run_node_command(&arguments).await?;
        self.workload.idle_branch.commit_and_suspend().await?;
        self.wait_for_replacement(&destroyed_node.name).await?;
        self.wait_for_repair().await
    }

    /// Uses a second cluster, because this fault would also end every copy that is still to be read.
    pub(super) async fn lose_log_disk_in_repair(&mut self) -> anyhow::Result<()> {
        let cluster = self.cluster.start_sibling(&[]).await?;
        let result = self.erase_two_log_disks(&cluster).await;
        if result.is_err() {
            cluster.get_directory().keep_files()?;
        }
        result
    }

    async fn erase_two_log_disks(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        let context = self.workload.context.with_service(cluster.service.clone());
        let stop_clients = CancellationToken::new();
        let _clients = stop_clients.clone().drop_guard();
        let branches = start_recoverable_tenants(&context, &stop_clients).await?;
        let mut injector = Injector::new(cluster, self.workload, self.rng.random());
        let [first, second, _] = injector.shuffle_nodes(Role::LogNode).await?;
        // This prolongs the repair of the first disk.
        injector.delay_store_requests("PUT", "catalog").await?;
        for node in [first, second] {
            self.sleep_randomly(0..3000).await;
            kill_nodes(&[&node])?;
            erase_directory(&node.data_dir)?;
            cluster.start_node(&node).await?;
        }
        cluster.change_store_faults(&["--clear"]).await?;
        if self.rng.random() {
            injector.kill_postmasters().await?;
        }
        self.sleep_randomly(2000..4000).await;
        try_join_all(branches.iter().map(recover_tenant)).await?;
        injector.wait_for_repair().await?;
        injector.check_for_panics().await?;
        injector.check_for_exited_nodes().await
    }
}
