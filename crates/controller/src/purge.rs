//! Removes the logs and objects of deleted branches and tenants.
//!
//! An upload that was in flight can land after a removal. The catalog therefore forgets a branch
//! or a tenant only after a pass, a grace period later, has found no object.

use crate::{
    Controller,
    error::Result,
    retention::{is_purging, iter_shards, map_branches},
};
use catalog::{BranchRecord, BranchState, TenantRecord};
use futures::{StreamExt, future::try_join_all};
use rpc::{compute::StopMode, page::CloseBranches};
use std::{sync::Arc, time::Duration};
use types::{BranchId, TenantId, Timestamp};

const OBJECT_PREFIXES: [&str; 4] = ["log", "layers", "manifests", "compute"];
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const CONCURRENT_TENANTS_MAX: usize = 32;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn purge_deleted_tenants(controller: Arc<Controller>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let topology = controller.get_topology();
        let mut tenants = controller.catalog.list_deleted_tenants().await.unwrap_or_default();
        tenants.retain(|id| topology.is_responsible(&controller.node.address.name, id.0));
        let purge = async |tenant: TenantId| {
            if let Err(error) = controller.purge_tenant(tenant).await {
                tracing::warn!(%tenant, %error, "purge failed and will be retried");
            }
        };
        futures::stream::iter(tenants).for_each_concurrent(CONCURRENT_TENANTS_MAX, purge).await;
    }
}

impl Controller {
    /// Kills the computes of a deleted tenant and deletes its logs, so that none can start again.
    pub async fn stop_tenant(&self, tenant: &TenantRecord) -> Result<()> {
        let results = map_branches(tenant.iter_branches(), |branch| self.stop_branch(tenant, branch)).await;
        results.into_iter().collect()
    }

    /// Purges the branches that are marked for it, and returns the resulting record.
    pub async fn purge_branches(&self, tenant: Arc<TenantRecord>, now: Timestamp) -> Result<Arc<TenantRecord>> {
        let grace_start = now - self.options.retention.get_margin();
        let purging = tenant.iter_branches().filter(|branch| is_purging(branch));
        let results = map_branches(purging, async |branch| {
            let object_count = self.purge_branch(&tenant, branch).await?;
            let is_past_grace = matches!(branch.state, BranchState::Purging { at } if at < grace_start);
            Ok((object_count == 0 && is_past_grace).then_some(branch.id))
        });
        let mut purged = Vec::new();
        for result in results.await {
            match result {
                Ok(id) => purged.extend(id),
                Err(error) => tracing::warn!(tenant = tenant.name, %error, "purge will be retried"),
            }
        }
        if purged.is_empty() {
            return Ok(tenant);
        }
        let update = self.catalog.update_tenant(&tenant, move |record| {
            purged.iter().for_each(|id| record.finish_purge(*id));
            Ok(())
        });
        Ok(update.await?)
    }

    /// Returns the number of objects that were deleted.
    pub async fn purge_branch(&self, tenant: &TenantRecord, branch: &BranchRecord) -> Result<usize> {
        self.stop_branch(tenant, branch).await?;
        self.close_branches(tenant, Some(branch.id)).await?;
        self.delete_objects(&tenant.get_key(branch).to_string()).await
    }

    async fn purge_tenant(&self, id: TenantId) -> Result<()> {
        let Some(deleted) = self.catalog.get_deleted_tenant(id).await? else {
            return Ok(());
        };
        self.stop_tenant(&deleted.record).await?;
        self.close_branches(&deleted.record, None).await?;
        let grace_start = Timestamp::now() - self.options.retention.get_margin();
        if self.delete_objects(&id.to_string()).await? == 0 && deleted.deleted_at < grace_start {
            self.catalog.remove_deleted_tenant(id).await?;
        }
        Ok(())
    }

    async fn stop_branch(&self, tenant: &TenantRecord, branch: &BranchRecord) -> Result<()> {
        let deleted = self.delete_log(tenant, branch).await;
        let stopped = self.stop_compute(tenant, branch, StopMode::Kill).await;
        // A compute on a host that is down can no longer commit, and stops when it finds that out.
        deleted.and(stopped.or_else(|error| match self.get_topology().is_down(&branch.compute_host) {
            true => Ok(()),
            false => Err(error),
        }))
    }

    async fn close_branches(&self, tenant: &TenantRecord, branch: Option<BranchId>) -> Result<()> {
        let topology = self.get_topology();
        let request = CloseBranches {
            tenant: tenant.id,
            branch,
        };
        let is_lost = |name: &str| topology.find_node(name).is_none_or(|node| node.is_lost);
        let calls = iter_shards(tenant)
            .filter(|(_, node)| !is_lost(&node.name))
            .map(|(_, node)| self.call_while_up(node, &request, CLOSE_TIMEOUT));
        try_join_all(calls).await?;
        Ok(())
    }

    async fn delete_objects(&self, infix: &str) -> Result<usize> {
        let prefixes = OBJECT_PREFIXES.map(|prefix| format!("{prefix}/{infix}/"));
        let deletions = prefixes.iter().map(|prefix| self.node.objects.delete_prefix(prefix));
        Ok(try_join_all(deletions).await?.into_iter().sum())
    }
}
