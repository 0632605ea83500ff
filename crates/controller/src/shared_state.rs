//! The catalog operations that several jobs share.

use crate::Controller;
use catalog::{ClusterRecord, OperationId, Refusal, TenantRecord};
use control_protocol::{
    ClusterView,
    error::{Error, Result},
};
use node::Role;
use std::sync::Arc;
use types::BranchId;

impl Controller {
    /// Applies a client's request to the record, unless an earlier attempt of `operation` has.
    pub async fn update_once(
        &self,
        tenant: &TenantRecord,
        operation: OperationId,
        branch: Option<BranchId>,
        change: impl Fn(&mut TenantRecord) -> std::result::Result<(), Refusal> + Send + Sync + 'static,
    ) -> std::result::Result<Arc<TenantRecord>, catalog::Error> {
        let update = self.catalog.update_tenant(tenant, move |record| {
            record.apply_once(operation, branch, &change)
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

    pub async fn update_cluster(&self, change: impl Fn(&mut ClusterRecord)) -> Result<()> {
        self.remember_cluster(self.catalog.update_cluster(change).await?);
        Ok(())
    }
}
