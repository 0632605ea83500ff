//! Faults while logs are parked and woken.

use std::time::Duration;

use futures::future::try_join_all;
use local_cluster::Role;
use rand::Rng;
use tokio_util::sync::CancellationToken;

use super::Injector;
use super::compute::find_compute;
use crate::cluster::{Cluster, kill_nodes, pause_node};
use crate::disk::erase_directory;
use crate::workload::IntermittentTenant;

const FAULT_DURATION: Duration = Duration::from_secs(8);

impl Injector<'_> {
    /// Uses a second cluster, because the other scenarios need logs that keep their members.
    pub(super) async fn park_logs(&mut self) -> anyhow::Result<()> {
        let settings = [
            ("BUNTING_PARK_AFTER", "200ms"),
            ("BUNTING_IDLE_TIMEOUT", "1s"),
        ];
        let cluster = self.cluster.start_sibling(&settings).await?;
        let result = self.disturb_parking(&cluster).await;
        if result.is_err() {
            cluster.get_directory().keep_files()?;
        }
        result
    }

    async fn disturb_parking(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        let context = self.workload.context.with_service(cluster.service.clone());
        let tenants = IntermittentTenant::create_tenants(&context).await?;
        let mut injector = Injector::new(cluster, self.workload, self.rng.random());
        let park_beside_paused_writer = async {
            let (host, _) = find_compute(&tenants[0].main).await?;
            let paused = pause_node(&cluster.find_node(&host).await?)?;
            tenants[0].wait_until_parked().await?;
            Ok(paused)
        };
        tenants[0].commit_across(park_beside_paused_writer).await?;

        let stop = CancellationToken::new();
        let faults = async {
            let _stop = stop.clone().drop_guard();
            injector.inject_random_faults(FAULT_DURATION, true).await
        };
        let clients = try_join_all(tenants.iter().map(|tenant| tenant.alternate_until(&stop)));
        tokio::try_join!(faults, clients)?;

        try_join_all(tenants.iter().map(async |tenant| {
            tenant.main.commit_and_suspend().await?;
            tenant.wait_until_parked().await
        }))
        .await?;
        for node in injector.shuffle_nodes::<3>(Role::LogNode).await? {
            kill_nodes(&[&node])?;
            erase_directory(&node.data_dir)?;
            cluster.start_node(&node).await?;
        }
        injector.wait_for_repair().await?;
        try_join_all(tenants.iter().map(IntermittentTenant::read_and_verify)).await?;
        injector.check_for_panics().await?;
        injector.check_for_exited_nodes().await
    }
}
