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
    pub fn cache_cluster_record(&self, cluster: ClusterRecord) {
        let mut known = self.cluster.lock();
        if cluster.version > known.version {
            *known = cluster;
        }
    }

    /// Refuses to change a record whose request count is not `expected_version`. With
    /// `accepts_unchanged`, a record that `change` would not alter is no reason to refuse. A request
    /// counts even if the record has its value already, so that it overrides a delayed one.
    pub async fn update_expected_cluster(
        &self,
        expected_version: Option<u64>,
        accepts_unchanged: bool,
        change: impl Fn(&mut ClusterRecord),
    ) -> Result<ClusterRecord> {
        let may_be_applied = AtomicBool::new(accepts_unchanged);
        let is_outdated = AtomicBool::new(false);
        let update = self.catalog.update_cluster(|cluster| {
            let mut changed = cluster.clone();
            change(&mut changed);
            let is_expected =
                expected_version.is_none_or(|expected| expected == cluster.get_request_count());
            // An unconfirmed write of this call may have advanced the count.
            let is_applied =
                may_be_applied.fetch_or(is_expected, Ordering::Relaxed) && changed == *cluster;
            is_outdated.store(!is_expected && !is_applied, Ordering::Relaxed);
            if is_expected {
                *cluster = changed;
                cluster.count_request();
            }
        });
        let cluster = update.await?;
        self.cache_cluster_record(cluster.clone());
        if is_outdated.into_inner() {
            let message = "the cluster's record has changed since the request was made";
            return Err(Error::new(api::ErrorCode::PreconditionFailed, message));
        }
        Ok(cluster)
    }

    pub async fn update_cluster(&self, change: impl Fn(&mut ClusterRecord)) -> Result<()> {
        self.cache_cluster_record(self.catalog.update_cluster(change).await?);
        Ok(())
    }
}
