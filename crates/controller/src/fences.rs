//! Ends the writers that the catalog no longer names.
//!
//! A successor fences the previous writer only if a client starts it. Until then, cached routes
//! reach the previous one. A fence therefore stays pending in the record until it has
//! succeeded, and a visit completes those that no request has.

use crate::{
    Controller,
    error::{Error, Result},
    retention::{is_purging, map_branches},
};
use catalog::{BranchRecord, Catalog, TenantRecord};
use futures::TryFutureExt;
use rpc::compute::StopMode;
use std::{sync::Arc, time::Duration};
use types::BranchId;

/// Exceeds the time of a catalog write, and that in which a successor normally wins its election.
const FENCE_VISIT_DELAY: Duration = Duration::from_secs(10);

impl Controller {
    /// Must precede the catalog write that moves, promotes or deletes a branch of tenant `name`.
    pub async fn schedule_fences(&self, name: &str) -> Result<()> {
        self.schedule_visit_after(name, FENCE_VISIT_DELAY).await
    }

    /// A log that has lost most of its disks can neither be fenced nor grant a lease.
    pub fn needs_fence(&self, branch: &BranchRecord) -> bool {
        branch.is_fence_pending() && !is_purging(branch) && !self.is_quorum_destroyed(branch)
    }

    pub async fn complete_fences(&self, tenant: &Arc<TenantRecord>) -> Result<()> {
        self.record_fences(tenant, |branch| self.needs_fence(branch))
            .await
            .map(drop)
    }

    /// Returns a record in which the branches of `tenant` no longer reserve `name`.
    pub async fn release_name(
        &self,
        tenant: &Arc<TenantRecord>,
        name: &str,
    ) -> Result<Arc<TenantRecord>> {
        self.record_fences(tenant, |branch| branch.reserves_name(name))
            .await
            .map_err(|error| {
                Error::new_unavailable(format!(
                    "the name {name:?} is not free until its previous branch is fenced: {error}"
                ))
            })
    }

    /// Fences the selected branches, and records the fences that succeed.
    pub async fn record_fences(
        &self,
        tenant: &Arc<TenantRecord>,
        is_selected: impl Fn(&BranchRecord) -> bool,
    ) -> Result<Arc<TenantRecord>> {
        let selected: Vec<_> = tenant
            .iter_branches()
            .filter(|branch| is_selected(branch))
            .collect();
        let results = map_branches(selected.into_iter(), async |branch| {
            self.fence_if_needed(tenant, branch).await?;
            Ok((branch.id, branch.writer_generation))
        })
        .await;
        let mut updated = tenant.clone();
        let fenced: Vec<_> = results.iter().flatten().copied().collect();
        if !fenced.is_empty() {
            updated = store_fences(self.catalog.clone(), updated, fenced).await?;
        }
        results
            .into_iter()
            .try_for_each(|result| result.map(drop))?;
        Ok(updated)
    }

    /// Fences `branch`, and records that in the background, where many fences share one write.
    pub async fn complete_fence(
        &self,
        tenant: &Arc<TenantRecord>,
        branch: &BranchRecord,
    ) -> Result<()> {
        if self.needs_fence(branch) {
            self.fence_log(tenant, branch).await?;
            let fenced = vec![(branch.id, branch.writer_generation)];
            let store = store_fences(self.catalog.clone(), tenant.clone(), fenced);
            tokio::spawn(
                store.inspect_err(|error| tracing::debug!(%error, "a visit repeats the fence")),
            );
        }
        Ok(())
    }

    /// Returns once no compute of an earlier writer generation can commit or answer a read.
    pub async fn revoke_writer(&self, tenant: &Arc<TenantRecord>, id: BranchId) -> Result<()> {
        let branch = tenant.get_branch(id)?;
        if !branch.is_fence_pending() {
            // A repeated request must not stop the successor.
            return Ok(());
        }
        // A clean stop keeps unlogged tables and releases the lease. The fence does not need it.
        if let Err(error) = self.stop_compute(tenant, branch, StopMode::Suspend).await {
            tracing::info!(branch = %id, %error, "fencing a compute that did not stop");
        }
        self.complete_fence(tenant, branch).await
    }

    pub async fn fence_if_needed(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
    ) -> Result<()> {
        match self.needs_fence(branch) {
            true => self.fence_log(tenant, branch).await,
            false => Ok(()),
        }
    }
}

/// `fenced` holds the writer generation with which each branch's log was fenced.
async fn store_fences(
    catalog: Arc<Catalog>,
    tenant: Arc<TenantRecord>,
    fenced: Vec<(BranchId, u32)>,
) -> Result<Arc<TenantRecord>> {
    let update = catalog.update_tenant(&tenant, move |record| {
        for (id, generation) in &fenced {
            record.record_fence(*id, *generation);
        }
        Ok(())
    });
    Ok(update.await?)
}
