//! Starts the computes that service sessions read.

use crate::Controller;
use catalog::{Authority, Refusal, TenantRecord};
use control_protocol::{
    ClusterView, assignments, calls::wait_for_paused_nodes, error::Result, parking,
};
use rpc::ingress::{ServiceLogin, ServiceSetup, SnapshotSpec};
pub use service_session::ServiceDatabase;
use service_session::{ServiceRoute, request_admission};
use std::sync::Arc;
use types::{BranchId, ComputeSpec, Lsn};

/// An undo's sessions on a snapshot compute do not depend on the tenant's limit.
const SNAPSHOT_CONNECTION_COUNT_MIN: u32 = 20;

impl Controller {
    /// Starts the compute of branch `id` unless it runs. Each attempt checks `authority`, which a
    /// promotion can end.
    pub async fn open_live_database(
        &self,
        tenant: &Arc<TenantRecord>,
        id: BranchId,
        authority: Authority,
        setup: &ServiceSetup,
    ) -> Result<ServiceDatabase> {
        let open = |tenant: Arc<TenantRecord>| async move {
            authority.check_branch(tenant.get_live_branch(id)?)?;
            let tenant = parking::wake_log(self, &tenant, id)
                .await?
                .unwrap_or(tenant);
            let branch = authority.check_branch(tenant.get_live_branch(id)?)?;
            if branch.is_upgrading() {
                // The upgraded branch would lack this session's commits.
                let message = format!("branch {:?} is being upgraded", branch.name);
                return Err(control_protocol::error::Error::new_unavailable(message));
            }
            let spec = tenant.build_compute_spec(branch);
            self.open_database(spec, None, branch.name.clone(), setup)
                .await
        };
        assignments::run_with_failover(self, tenant.clone(), Some(id), open).await
    }

    /// Starts a snapshot compute at `lsn`, a committed record boundary in the lineage of branch `id`.
    pub async fn open_snapshot_database(
        &self,
        tenant: &Arc<TenantRecord>,
        id: BranchId,
        lsn: Lsn,
        setup: &ServiceSetup,
    ) -> Result<ServiceDatabase> {
        let open = |tenant: Arc<TenantRecord>| async move {
            let branch = tenant.get_branch(id)?;
            branch.history_start.check_lsn(lsn)?;
            let mut lineage = tenant.iter_lineage(branch);
            let segment = lineage.find(|segment| segment.start.lsn <= lsn);
            let mut spec = tenant.build_compute_spec(segment.ok_or(Refusal::BelowHorizon)?);
            spec.postgres_version = tenant.get_postgres_version_at(branch, lsn);
            if let Some(count) = &mut spec.settings.max_connections {
                *count = SNAPSHOT_CONNECTION_COUNT_MIN.max(*count);
            }
            loop {
                let topology = self.get_topology().require_version(spec.postgres_version)?;
                let host = &topology
                    .choose_compute_host(BranchId::generate())?
                    .record
                    .node;
                spec.host = host.clone();
                let snapshot = SnapshotSpec {
                    id: rand::random(),
                    lsn,
                };
                let label = format!("{} at {lsn}", branch.name);
                match self
                    .open_database(spec.clone(), Some(snapshot), label, setup)
                    .await
                {
                    Err(error)
                        if error.0.code == api::ErrorCode::Unavailable
                            && wait_for_paused_nodes(self, &self.get_topology(), [host]).await => {}
                    result => return result,
                }
            }
        };
        assignments::run_with_failover(self, tenant.clone(), None, open).await
    }

    async fn open_database(
        &self,
        spec: ComputeSpec,
        snapshot: Option<SnapshotSpec>,
        label: String,
        setup: &ServiceSetup,
    ) -> Result<ServiceDatabase> {
        let client = self.node.client.clone();
        let login = ServiceLogin {
            snapshot,
            setup: Some(setup.clone()),
            ..ServiceLogin::default()
        };
        Ok(ServiceDatabase {
            admission: Box::new(request_admission(&client, &spec, login).await?),
            client,
            node_address: self.node.address.address.clone(),
            route: ServiceRoute {
                spec,
                snapshot,
                label,
                database: setup.database.clone(),
            },
        })
    }
}
