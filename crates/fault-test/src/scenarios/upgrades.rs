//! The upgrade of a branch under load. Its clients keep their URL, so the record has one history for it.

use std::time::Duration;

use anyhow::ensure;
use local_cluster::Role;

use super::Injector;
use super::compute::find_compute;
use crate::cluster::kill_nodes;
use crate::record::{get_time, report_progress};
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};
use crate::workload::Branch;

const UPGRADE: [&str; 3] = ["branch", "upgrade", "--postgres-version=18"];
const POLL_INTERVAL: Duration = Duration::from_millis(100);

async fn needs_upgrade(branch: &Branch) -> anyhow::Result<bool> {
    Ok(branch.fetch_details().await?["postgres_major_version"] == 15)
}

/// Returns once an upgrade has stopped the compute of `branch`.
async fn wait_for_closure(branch: &Branch) -> anyhow::Result<()> {
    while !branch.fetch_details().await?["compute"].is_null() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

impl Injector<'_> {
    pub(super) async fn upgrade_branch(&mut self) -> anyhow::Result<()> {
        for branch in self.workload.loaded_branches.clone() {
            if !needs_upgrade(&branch).await? {
                continue;
            }
            // An undo refuses to cross an upgrade.
            let _no_undo = branch.undo_lock.lock().await;
            for role in [Role::Controller, Role::ComputeHost] {
                if needs_upgrade(&branch).await? {
                    self.interrupt_upgrade(&branch, role).await?;
                }
            }
            let earlier_time = get_time();
            retry_until_success("an upgrade", 2 * RECOVERY_TIMEOUT, || async {
                if needs_upgrade(&branch).await? {
                    branch.run_command(&UPGRADE).await?;
                }
                Ok(())
            })
            .await?;
            ensure!(!needs_upgrade(&branch).await?, "{} is on 15", branch.id);
            branch.wait_for_commit().await?;
            branch.check_restore(earlier_time).await?;
            return branch.check_restore(get_time()).await;
        }
        report_progress("  no tenant under load is on PostgreSQL 15");
        Ok(())
    }

    /// Kills all controllers, or the host that runs `pg_upgrade`, while the branch is closed.
    async fn interrupt_upgrade(&mut self, branch: &Branch, role: Role) -> anyhow::Result<()> {
        let (host, _) = find_compute(branch).await?;
        let mut nodes = self.cluster.find_nodes(role).await?;
        nodes.retain(|node| role == Role::Controller || node.name == host);
        let fault = async {
            wait_for_closure(branch).await?;
            self.sleep_randomly(0..2500).await;
            kill_nodes(&Vec::from_iter(&nodes))
        };
        tokio::select! {
            result = fault => result?,
            result = branch.run_command(&UPGRADE) => return Ok(result.map(drop)?),
        }
        self.start_nodes(&nodes).await?;
        branch.wait_for_commit().await
    }
}
