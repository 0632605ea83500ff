//! The catalog operations that several jobs share.

use crate::Controller;
use catalog::{ClientRequest, ClusterRecord, Refusal, TenantRecord};
use control_protocol::{
    ClusterView, Storage,
    error::{Error, Result},
};
use node::Role;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use types::BranchId;

impl Controller {
    /// Returns the current record of tenant `name`, provided that `request` is meant for it.
    pub async fn read_expected_tenant(
        &self,
        name: &str,
        request: &ClientRequest,
    ) -> Result<Arc<TenantRecord>> {
        let tenant = self.get_current_tenant(name).await?;
        tenant.check_preconditions(request.operation, &request.expected)?;
        Ok(tenant)
    }

    /// Applies a client's request to the record, unless an earlier attempt of `request` has.
    pub async fn update_once(
        &self,
        tenant: &TenantRecord,
        request: ClientRequest,
        branch: Option<BranchId>,
        change: impl Fn(&mut TenantRecord) -> std::result::Result<(), Refusal> + Send + Sync + 'static,
    ) -> std::result::Result<Arc<TenantRecord>, catalog::Error> {
        let update = self.catalog.update_tenant(tenant, move |record| {
            record.apply_once(&request, branch, &change)
        });
        update.await
    }

    /// Fails with the reason why no tenant can be created yet.
    pub fn check_readiness(&self) -> Result<()> {
        let topology = self.get_topology();
        for (role, minimum) in [
            (Role::LogNode, 2),
            (Role::PageNode, 1),
            (Role::ComputeHost, 1),
        ] {
            let count = topology
                .iter_role(role)
                .filter(|node| node.is_answering)
                .count();
            if count < minimum {
                let role = role.get_name();
                let message = format!("{count} nodes of role {role} answer; {minimum} needed");
                return Err(Error::new_unavailable(message));
            }
        }
        topology.choose_log_configuration(BranchId(0))?;
        if self.cluster.lock().templates.is_empty() {
            return Err(Error::new_unavailable(
                "the database template is not built yet",
            ));
        }
        Ok(())
    }

    /// Keeps `cluster` unless a newer record is known.
    pub fn remember_cluster(&self, cluster: ClusterRecord) {
        let mut known = self.cluster.lock();
        if cluster.version > known.version {
            *known = cluster;
        }
    }

    /// Refuses to change a record whose version is not `expected_version`. `change` can advance the
    /// version, so that it overrides a delayed request even if the record has its value already.
    pub async fn update_expected_cluster(
        &self,
        expected_version: Option<u64>,
        change: impl Fn(&mut ClusterRecord),
    ) -> Result<ClusterRecord> {
        let (was_expected, is_outdated) = (AtomicBool::new(false), AtomicBool::new(false));
        let update = self.catalog.update_cluster(|cluster| {
            let mut changed = cluster.clone();
            change(&mut changed);
            let version = cluster.version;
            let is_unchanged = *cluster
                == ClusterRecord {
                    version,
                    ..changed.clone()
                };
            let is_expected = expected_version.is_none_or(|expected| expected == version);
            // An unconfirmed write of this call may have advanced the version.
            let is_applied = was_expected.fetch_or(is_expected, Ordering::Relaxed) && is_unchanged;
            is_outdated.store(!is_expected && !is_applied, Ordering::Relaxed);
            if is_expected {
                *cluster = changed;
            }
        });
        let cluster = update.await?;
        self.remember_cluster(cluster.clone());
        if is_outdated.into_inner() {
            let message = "the cluster's record has changed since the request was made";
            return Err(Error::new(api::ErrorCode::PreconditionFailed, message));
        }
        Ok(cluster)
    }

    pub async fn update_cluster(&self, change: impl Fn(&mut ClusterRecord)) -> Result<()> {
        self.remember_cluster(self.catalog.update_cluster(change).await?);
        Ok(())
    }
}
