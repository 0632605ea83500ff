//! Moves logs, page shards and computes off faulty and draining nodes, and rebalances them.
//!
//! Computes and page shards leave a failed node on demand, in `Controller::fail_over`. Logs and
//! drains need a pass over all tenants, which runs whenever the topology's hash changes.

use crate::{
    Controller,
    error::{Error, Result},
    placement::Topology,
    retention::{is_purging, map_branches},
};
use api::ErrorCode;
use catalog::{BranchRecord, ClusterRecord, TenantRecord};
use futures::StreamExt;
use rpc::compute::StopMode;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use types::{BranchId, LogConfiguration, LogMember, NodeAddress, PageShard};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Planned moves, each with the generation that it replaces.
#[derive(Default)]
pub struct Reassignment {
    shards: Vec<(usize, u32, NodeAddress)>,
    computes: Vec<(BranchId, u32, NodeAddress)>,
}

impl Reassignment {
    pub fn plan_shards(
        &mut self,
        topology: &Topology,
        tenant: &TenantRecord,
        should_leave: impl Fn(&NodeAddress) -> bool,
    ) {
        let mut placed: Vec<PageShard> = tenant.page_shards.clone();
        placed.retain(|shard| !should_leave(&shard.node));
        for (index, shard) in tenant.page_shards.iter().enumerate() {
            if should_leave(&shard.node)
                && let Ok(target) = topology.choose_page_node(tenant.id, &placed)
                && target.accepts_work()
            {
                let node = target.record.node.clone();
                if node != shard.node {
                    self.shards
                        .push((index, shard.assignment_generation, node.clone()));
                }
                placed.push(PageShard { node, ..*shard });
            }
        }
    }

    pub fn plan_compute(
        &mut self,
        topology: &Topology,
        branch: &BranchRecord,
        should_leave: impl Fn(&NodeAddress) -> bool,
    ) {
        if should_leave(&branch.compute_host)
            && let Ok(target) = topology.choose_compute_host(branch.id)
            && target.accepts_work()
            && target.record.node != branch.compute_host
        {
            self.computes.push((
                branch.id,
                branch.writer_generation,
                target.record.node.clone(),
            ));
        }
    }
}

/// Rereads the cluster record, and repairs all tenants when the topology has changed.
pub async fn watch_topology(controller: Arc<Controller>) {
    let mut previous_hash = 0;
    let mut pass: Option<tokio::task::JoinHandle<()>> = None;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Ok(cluster) = controller.catalog.get_cluster().await else {
            continue;
        };
        let repaired_hash = controller.remember_cluster(cluster).repaired_topology;
        let topology = controller.get_topology();
        let hash = topology.compute_repair_hash();
        metrics::gauge!("bunting_controller_repair_pending").set(u8::from(hash != repaired_hash));
        // By the second poll, every controller has stopped placing branches by the old topology.
        let is_stable = std::mem::replace(&mut previous_hash, hash) == hash;
        if is_stable
            && hash != repaired_hash
            && topology.is_responsible(&controller.node.address.name, 0)
            && pass.as_ref().is_none_or(|pass| pass.is_finished())
        {
            let controller = controller.clone();
            pass = Some(tokio::spawn(async move {
                if let Err(error) = controller.repair_cluster(hash).await {
                    tracing::warn!(%error, "repair is incomplete and will be retried");
                }
            }));
        }
    }
}

impl Controller {
    /// Keeps `cluster` unless a newer record is known, and returns the newer of the two.
    pub fn remember_cluster(&self, cluster: ClusterRecord) -> ClusterRecord {
        let mut known = self.cluster.lock();
        if cluster.version > known.version {
            *known = cluster;
        }
        known.clone()
    }

    pub async fn reassign(
        &self,
        tenant: Arc<TenantRecord>,
        plan: Reassignment,
    ) -> Result<Arc<TenantRecord>> {
        if plan.shards.is_empty() && plan.computes.is_empty() {
            return Ok(tenant);
        }
        let (shard_count, compute_count) = (plan.shards.len(), plan.computes.len());
        let update = self.catalog.update_tenant(&tenant, move |record| {
            for (index, generation, node) in &plan.shards {
                let shard = &mut record.page_shards[*index];
                if shard.assignment_generation == *generation {
                    shard.node = node.clone();
                    shard.assignment_generation += 1;
                }
            }
            for (id, generation, host) in &plan.computes {
                // A branch that was purged since needs no host.
                let _ = record.move_compute(*id, *generation, host);
            }
            Ok(())
        });
        let tenant = update.await?;
        tracing::info!(
            tenant = tenant.name,
            shard_count,
            compute_count,
            "reassigned"
        );
        Ok(tenant)
    }

    async fn repair_cluster(&self, hash: u64) -> Result<()> {
        let summary = self.repair_tenants(false).await?;
        if summary.failed_tenant_count > 0 {
            return Err(Error::unavailable(format!(
                "{} tenants remain",
                summary.failed_tenant_count
            )));
        }
        if self.get_topology().compute_repair_hash() == hash {
            let update = self
                .catalog
                .update_cluster(|cluster| cluster.repaired_topology = hash);
            self.remember_cluster(update.await?);
        }
        Ok(())
    }

    /// Visits every tenant, those with a running compute first.
    pub async fn repair_tenants(&self, rebalances: bool) -> Result<api::Rebalancing> {
        let running = self.list_running_computes().await;
        let active: BTreeSet<&str> = running
            .iter()
            .map(|compute| &*compute.tenant_name)
            .collect();
        let mut names = self.catalog.list_tenants().await?;
        names.sort_by_key(|name| !active.contains(&**name));
        let repairs: Vec<_> = names
            .iter()
            .map(|name| self.repair_tenant(name, rebalances))
            .collect();
        let mut results =
            futures::stream::iter(repairs).buffer_unordered(self.options.repair_concurrency.get());
        let mut summary = api::Rebalancing::default();
        while let Some(result) = results.next().await {
            summary.tenant_count += 1;
            match result {
                Ok(is_changed) => summary.changed_tenant_count += u64::from(is_changed),
                Err(error) if error.0.code == ErrorCode::NotFound => {}
                Err(error) => {
                    summary.failed_tenant_count += 1;
                    tracing::info!(%error, "cannot repair a tenant yet");
                }
            }
        }
        Ok(summary)
    }

    /// Returns whether anything moved.
    async fn repair_tenant(&self, name: &str, rebalances: bool) -> Result<bool> {
        let original = self.get_current_tenant(name).await?;
        let tenant = self
            .move_shards_and_computes(original.clone(), rebalances)
            .await?;
        let topology = self.get_topology();
        let branches = tenant.iter_branches().filter(|branch| !is_purging(branch));
        let results = map_branches(branches, async |branch| {
            let configuration = &branch.log_configuration;
            let members =
                topology.choose_next_members(branch.id, &configuration.members, rebalances);
            if members.is_none() && configuration.next_members.is_none() {
                return Ok(false);
            }
            self.change_members(&tenant, branch, members)
                .await
                .map(|()| true)
        });
        let changes = results.await.into_iter().collect::<Result<Vec<bool>>>()?;
        Ok(changes.contains(&true) || tenant.version != original.version)
    }

    async fn move_shards_and_computes(
        &self,
        tenant: Arc<TenantRecord>,
        rebalances: bool,
    ) -> Result<Arc<TenantRecord>> {
        let topology = self.get_topology();
        let should_leave = |node: &NodeAddress| rebalances || topology.is_draining(node);
        let mut plan = Reassignment::default();
        plan.plan_shards(&topology, &tenant, should_leave);
        tenant
            .iter_branches()
            .for_each(|branch| plan.plan_compute(&topology, branch, should_leave));
        let mut computes = Vec::new();
        for planned in std::mem::take(&mut plan.computes) {
            let branch = tenant.get_branch(planned.0)?;
            let is_running = self.get_compute(&tenant, branch).await.is_some();
            // Rebalancing alone never closes a client's connection.
            if is_running && !topology.is_draining(&branch.compute_host) {
                continue;
            }
            computes.push(planned);
        }
        let moved: Vec<BranchId> = computes.iter().map(|(id, ..)| *id).collect();
        let moves_shards = !plan.shards.is_empty();
        // The computes stop just before the move, so that the next host finds their saved state.
        let branches = || moved.iter().filter_map(|id| tenant.get_branch(*id).ok());
        map_branches(branches(), |branch| {
            self.stop_compute(&tenant, branch, StopMode::Suspend)
        })
        .await;
        let updated = self
            .reassign(tenant.clone(), Reassignment { computes, ..plan })
            .await?;
        let stopped = map_branches(branches(), async |branch| {
            // A client may have woken it on the old host in between.
            let _ = self.stop_compute(&tenant, branch, StopMode::Suspend).await;
            self.fence_log(&updated, updated.get_branch(branch.id)?)
                .await
        });
        stopped.await.into_iter().collect::<Result<()>>()?;
        if moves_shards {
            self.update_running_computes(&updated).await?;
        }
        Ok(updated)
    }

    /// Joint consensus. Finishes a change in progress, or else changes the members to `members`.
    async fn change_members(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        members: Option<Vec<LogMember>>,
    ) -> Result<()> {
        let (id, current) = (branch.id, &branch.log_configuration);
        let mut joint = current.clone();
        // A target that has become faulty itself is replaced, so a change cannot get stuck.
        let target = current.next_members.as_ref().map_or(members, |next| {
            self.get_topology().choose_next_members(id, next, false)
        });
        if target.is_some() {
            joint.generation += 1;
            joint.next_members = target;
        }
        let tenant = self
            .publish_configuration(tenant, id, joint.clone())
            .await?;
        self.complete_joint_phase(&tenant, tenant.get_branch(id)?)
            .await?;
        let last = LogConfiguration {
            generation: joint.generation + 1,
            members: joint.next_members.clone().unwrap_or_default(),
            next_members: None,
        };
        let tenant = self.publish_configuration(&tenant, id, last).await?;
        metrics::counter!("bunting_controller_membership_changes_total").increment(1);
        self.announce_configuration(&tenant, tenant.get_branch(id)?, &joint)
            .await;
        Ok(())
    }

    async fn publish_configuration(
        &self,
        tenant: &TenantRecord,
        id: BranchId,
        configuration: LogConfiguration,
    ) -> Result<Arc<TenantRecord>> {
        let update = self.catalog.update_tenant(tenant, move |record| {
            record.set_log_configuration(id, &configuration)
        });
        let tenant = update.await?;
        if let Ok(branch) = tenant.get_live_branch(id) {
            // A running compute also learns the configuration from the log nodes.
            let _ = self.update_compute(&tenant, branch).await;
        }
        Ok(tenant)
    }
}
