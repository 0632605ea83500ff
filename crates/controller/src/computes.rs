//! Finding, starting and stopping computes, and moving them off failed nodes.

use crate::{
    Controller,
    error::{Error, Result},
    retention::try_for_each_branch,
    tenants::RECORD_AGE_MAX,
};
use catalog::{Authority, BranchRecord, BranchState, TenantRecord};
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
};
use rpc::{
    compute::{
        ComputeStatus, GetCompute, ListComputes, StartCompute, StopCompute, StopMode, UpdateCompute,
    },
    controller::{BranchSelector, GetComputeSpec},
};
use std::{sync::Arc, time::Duration};
use types::{BranchId, ComputeSpec, NodeAddress};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const START_TIMEOUT: Duration = Duration::from_secs(60);
pub const STOP_TIMEOUT: Duration = Duration::from_secs(120);
const CONCURRENT_UPDATES_MAX: usize = 64;
const DOWN_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub async fn get_compute_spec(
    controller: Arc<Controller>,
    request: GetComputeSpec,
) -> rpc::Result<ComputeSpec> {
    Ok(controller.resolve_spec(&request).await?)
}

fn select_branch<'a>(
    tenant: &'a TenantRecord,
    selector: &BranchSelector,
) -> Result<&'a BranchRecord> {
    Ok(match selector {
        BranchSelector::Name(name) => tenant.find_live_branch(name)?,
        BranchSelector::Id(id) => tenant.get_live_branch(*id)?,
        BranchSelector::Snapshot(id) => tenant.get_branch(*id)?,
    })
}

impl Controller {
    async fn resolve_spec(self: &Arc<Self>, request: &GetComputeSpec) -> Result<ComputeSpec> {
        let name = &request.tenant_name;
        let is_wake = matches!(request.branch, BranchSelector::Name(_));
        let cached = self
            .catalog
            .get_cached_tenant(name, Duration::MAX)
            .filter(|tenant| {
                request
                    .failed_version
                    .is_none_or(|failed| tenant.version > failed)
                    && select_branch(tenant, &request.branch).is_ok()
            });
        // The compute starts while the record is reread. If the record was outdated, the log
        // refuses the start or the newer spec replaces it before any client is admitted.
        if let Some(tenant) = cached.as_ref().filter(|_| is_wake) {
            let spec = tenant.build_compute_spec(select_branch(tenant, &request.branch)?);
            if !self.get_topology().is_overloaded(&spec.host) {
                self.start_in_background(spec);
            }
        }
        let age_max = cached.map_or(Duration::ZERO, |_| RECORD_AGE_MAX);
        let mut tenant = self.get_available_tenant(name, age_max).await?;
        if select_branch(&tenant, &request.branch).is_err() {
            // A record from the cache may predate the branch, so it does not prove its absence.
            tenant = self.get_current_tenant(name).await?;
        }
        let id = select_branch(&tenant, &request.branch)?.id;
        let mut tenant = match self.fail_over(tenant, Some(id)).await {
            // The cached tenant is deleted, and another may have its name.
            Err(error) if error.0.code == api::ErrorCode::NotFound => {
                self.get_current_tenant(name).await?
            }
            result => result?,
        };
        if is_wake {
            tenant = self.leave_overloaded_host(tenant, id).await;
            let (controller, name) = (self.clone(), name.clone());
            tokio::spawn(async move { controller.schedule_cleanup(&name).await });
        }
        while is_wake && select_branch(&tenant, &request.branch)?.is_promotion_pending {
            let (controller, id) = (self.clone(), select_branch(&tenant, &request.branch)?.id);
            // A task of its own, because the work can outlast the proxy's timeout.
            let task =
                tokio::spawn(async move { controller.complete_promotion(&tenant, id).await });
            tenant = task
                .await
                .map_err(Error::new_unavailable)?
                .map_err(|error| {
                    Error::new_unavailable(format!("the branch's promotion is unfinished: {error}"))
                })?;
        }
        // A move returns the current record, in which a promotion may have given the name to another
        // branch. No fence would stop that record's spec for `id`.
        Ok(tenant.build_compute_spec(select_branch(&tenant, &request.branch)?))
    }

    pub fn start_in_background(&self, spec: ComputeSpec) -> tokio::task::JoinHandle<()> {
        let client = self.node.client.clone();
        tokio::spawn(async move {
            let (address, request) = (spec.host.address.clone(), StartCompute { spec });
            if let Err(error) = client
                .call_with_timeout(&address, &request, START_TIMEOUT)
                .await
            {
                tracing::debug!(%error, "early compute start failed");
            }
        })
    }

    /// Sends `request` to `node`, and fails as soon as that node is found to be down.
    pub async fn call_while_up<R: rpc::Request>(
        &self,
        node: &NodeAddress,
        request: &R,
        timeout: Duration,
    ) -> rpc::Result<R::Response> {
        tokio::select! {
            response = self.node.client.call_with_timeout(&node.address, request, timeout) => response,
            error = self.wait_until_down(node) => Err(error),
        }
    }

    pub async fn wait_until_down(&self, node: &NodeAddress) -> rpc::Error {
        loop {
            tokio::time::sleep(DOWN_POLL_INTERVAL).await;
            if self.get_topology().is_down(node) {
                // A node that has just come back gets the time that a ping needs to notice.
                tokio::time::sleep(DOWN_POLL_INTERVAL * 5).await;
                if self.get_topology().is_down(node) {
                    let message = format!("{} is down", node.name);
                    return rpc::ErrorKind::Unavailable.with_message(message);
                }
            }
        }
    }

    /// Returns `None` also if the compute's host does not answer. While a fence is pending, the
    /// previous writer may run on any host.
    pub async fn get_compute(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
    ) -> Option<api::Compute> {
        let request = GetCompute {
            key: tenant.get_key(branch),
        };
        let ask_host = async |host| {
            let status = self.call_while_up(host, &request, STATUS_TIMEOUT).await;
            Some(describe_compute(host, &status.ok()??))
        };
        let topology = self.get_topology();
        match ask_host(&branch.compute_host).await {
            None if branch.is_fence_pending() => {
                let other_hosts = (topology.iter_live_compute_hosts())
                    .filter(|host| **host != branch.compute_host);
                let computes = join_all(other_hosts.map(ask_host)).await;
                computes
                    .into_iter()
                    .flatten()
                    .max_by_key(|compute| compute.term)
            }
            compute => compute,
        }
    }

    pub async fn stop_compute(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        mode: StopMode,
    ) -> Result<()> {
        let key = tenant.get_key(branch);
        Ok(self
            .call_while_up(
                &branch.compute_host,
                &StopCompute { key, mode },
                STOP_TIMEOUT,
            )
            .await?)
    }

    pub async fn restart_compute(
        &self,
        name: &str,
        branch_name: &str,
        mode: StopMode,
        authority: Authority,
    ) -> Result<api::Compute> {
        let tenant = self.get_tenant_with_branch(name, branch_name).await?;
        let id = tenant.find_managed_branch(branch_name, authority)?.id;
        let restart = |tenant: Arc<TenantRecord>| async move {
            self.stop_compute(&tenant, tenant.get_live_branch(id)?, mode)
                .await?;
            let tenant = self.leave_overloaded_host(tenant, id).await;
            let branch = tenant.get_live_branch(id)?;
            let request = StartCompute {
                spec: tenant.build_compute_spec(branch),
            };
            let status = self.call_while_up(&branch.compute_host, &request, START_TIMEOUT);
            Ok(describe_compute(&branch.compute_host, &status.await?))
        };
        self.run_with_failover(tenant, Some(id), restart).await
    }

    /// If the compute's host is down, fences its writer instead.
    pub async fn suspend_compute(
        &self,
        name: &str,
        branch_name: &str,
        authority: Authority,
    ) -> Result<()> {
        let tenant = self.get_current_tenant(name).await?;
        let id = tenant.find_managed_branch(branch_name, authority)?.id;
        let suspend = |tenant: Arc<TenantRecord>| async move {
            self.stop_compute(&tenant, tenant.get_live_branch(id)?, StopMode::Suspend)
                .await
        };
        self.run_or_fence(tenant, id, suspend).await
    }

    /// Returns once each compute of `tenant`, now or at a later start, has its password or is fenced.
    pub async fn distribute_password(&self, tenant: &Arc<TenantRecord>) -> Result<()> {
        let ids: Vec<BranchId> = (tenant.iter_branches())
            .filter(|branch| branch.state == BranchState::Live || self.needs_fence(branch))
            .map(|branch| branch.id)
            .collect();
        let update_branch = |id| {
            self.run_or_fence(tenant.clone(), id, move |tenant| async move {
                let branch = tenant.get_branch(id)?;
                if self.is_quorum_destroyed(branch) {
                    // Its compute can neither commit the password nor start again.
                    return self.stop_compute(&tenant, branch, StopMode::Kill).await;
                }
                self.update_compute(&tenant, branch, true).await
            })
        };
        // A failing branch must not keep the password from the others.
        let updates = futures::stream::iter(ids).map(update_branch);
        let results: Vec<_> = updates
            .buffer_unordered(CONCURRENT_UPDATES_MAX)
            .collect()
            .await;
        self.store_rotation_marks(&tenant.name).await?;
        results.into_iter().collect()
    }

    /// A host may lose its disk. A query stores a branch's marked configuration on its log quorum.
    async fn store_rotation_marks(&self, name: &str) -> Result<()> {
        let tenant = self.get_current_tenant(name).await?;
        let branches = (tenant.iter_branches()).filter(|branch| {
            branch.state == BranchState::Live && !self.is_quorum_destroyed(branch)
        });
        try_for_each_branch(branches, |branch| self.reach_head(&tenant, branch)).await
    }

    /// Runs `operation` on the compute of branch `id` unless its host is down, and fences all earlier
    /// writers.
    async fn run_or_fence<F: Future<Output = Result<()>>>(
        &self,
        tenant: Arc<TenantRecord>,
        id: BranchId,
        operation: impl Fn(Arc<TenantRecord>) -> F,
    ) -> Result<()> {
        let (writer_generation, operation) = (tenant.get_branch(id)?.writer_generation, &operation);
        let attempt = |tenant: Arc<TenantRecord>| async move {
            let branch = tenant.get_branch(id)?;
            if branch.state == BranchState::Live && branch.writer_generation == writer_generation {
                operation(tenant.clone()).await?;
            }
            self.fence_if_needed(&tenant, branch).await
        };
        self.run_with_failover(tenant, Some(id), attempt).await
    }

    /// Returns the computes on the hosts that answer.
    pub async fn list_running_computes(&self) -> Vec<ComputeStatus> {
        let topology = self.get_topology();
        let calls = (topology.iter_live_compute_hosts())
            .map(|host| self.call_while_up(host, &ListComputes, STATUS_TIMEOUT));
        join_all(calls)
            .await
            .into_iter()
            .flatten()
            .flatten()
            .collect()
    }

    /// Gives each running compute of `tenant` its current spec, if its host answers.
    pub async fn update_running_computes(&self, tenant: &TenantRecord) -> Result<()> {
        let running = self.list_running_computes().await;
        let branches = (running.iter())
            .filter(|compute| compute.key.tenant == tenant.id)
            .filter_map(|compute| tenant.get_live_branch(compute.key.branch).ok());
        try_join_all(branches.map(|branch| self.update_compute(tenant, branch, false))).await?;
        Ok(())
    }

    /// Tells a running compute, and through it the page nodes, of a new log configuration. A
    /// writer that misses this learns it from the log nodes, or asks when it stalls.
    pub fn update_compute_in_background(&self, tenant: &TenantRecord, branch: &BranchRecord) {
        let (client, spec) = (self.node.client.clone(), tenant.build_compute_spec(branch));
        tokio::spawn(async move {
            let (address, request) = (
                spec.host.address.clone(),
                UpdateCompute {
                    spec,
                    is_rotation: false,
                },
            );
            if let Err(error) = client.send_request(&address, &request).await {
                tracing::debug!(%error, "a compute host missed a log configuration");
            }
        });
    }

    async fn update_compute(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        is_rotation: bool,
    ) -> Result<()> {
        let request = UpdateCompute {
            is_rotation,
            spec: tenant.build_compute_spec(branch),
        };
        let response = self
            .call_while_up(&branch.compute_host, &request, START_TIMEOUT)
            .await;
        response.map_err(Error::from)
    }
}

fn describe_compute(host: &NodeAddress, status: &ComputeStatus) -> api::Compute {
    api::Compute {
        host: host.name.clone(),
        pid: status.pid,
        term: status.term.0,
    }
}
