//! Moves the work that reaches a draining node after a repair pass may have found it empty: by a
//! delayed catalog write, or by the undeletion of a tenant.

use crate::{Controller, repair, repair_pass, repair_status};
use boot_clock::BootInstant;
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{
    ClusterView, Storage, assignments,
    error::{Error, Result},
    placement::Topology,
};
use std::{sync::Arc, time::Duration};
use types::PageShard;

const ATTEMPT_COUNT: u32 = 5;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// When the draining nodes were last read before a request chose its nodes.
pub struct Placement(Option<BootInstant>);

impl Placement {
    pub fn start(controller: &Controller) -> Self {
        Self(*controller.health.cluster_read_at.lock())
    }

    /// Returns once the log of the published `branch` is on no node that can count as drained.
    pub async fn confirm_branch(
        self,
        controller: &Arc<Controller>,
        tenant: &TenantRecord,
        branch: &BranchRecord,
    ) -> Result<()> {
        let is_late = self
            .0
            .is_none_or(|time| time.elapsed() >= repair::TOPOLOGY_PROPAGATION_DELAY);
        if is_late {
            repair_status::refresh_cluster_record(controller).await?;
        }
        let topology = controller.get_topology();
        let needs_move = has_leaving_member(&topology, branch)
            || topology.is_draining(&branch.compute_host)
            || (branch.source.is_none() && has_draining_shard(&topology, tenant));
        if !needs_move && has_draining_shard(&topology, tenant) {
            // No pass has moved the shards of a tenant whose logs were all parked.
            repair_pass::start_repair(controller, &tenant.name);
        }
        let members = &branch.log_configuration.members;
        let needs_repair = !members
            .iter()
            .all(|member| topology.is_member_available(member))
            || topology.choose_next_members(branch.id, members).is_some();
        // A quick request can be the repetition of a late one.
        let is_drained =
            || repair_status::is_pass_complete(controller, topology.compute_repair_hash());
        if !(needs_move && (is_late || is_drained())) {
            if needs_repair && !repair_status::is_repair_pending(controller, &topology) {
                controller
                    .update_cluster(repair_status::request_pass)
                    .await?;
            }
            return Ok(());
        }
        for _ in 0..ATTEMPT_COUNT {
            repair_at_once(controller, tenant).await?;
            let current = controller.get_current_tenant(&tenant.name).await?;
            if !has_leaving_member(&controller.get_topology(), current.get_branch(branch.id)?) {
                return Ok(());
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Err(Error::new_unavailable(format!(
            "branch {:?} is created, but its log is still on a node that is draining or removed",
            branch.name
        )))
    }
}

/// A pass moves only the logs of a deleted tenant.
pub async fn move_undeleted_tenant(
    controller: &Arc<Controller>,
    tenant: &TenantRecord,
) -> Result<()> {
    repair_status::refresh_cluster_record(controller).await?;
    let topology = controller.get_topology();
    if assignments::find_draining_node(&topology, tenant).is_some() {
        repair_at_once(controller, tenant).await?;
    }
    Ok(())
}

fn has_leaving_member(topology: &Topology, branch: &BranchRecord) -> bool {
    let mut members = branch.log_configuration.iter_members();
    members.any(|member| {
        topology
            .find_node(&member.node.name)
            .is_none_or(|node| node.is_draining)
    })
}

pub fn has_draining_shard(topology: &Topology, tenant: &TenantRecord) -> bool {
    let mut nodes = tenant.page_shards.iter().flat_map(PageShard::iter_nodes);
    nodes.any(|node| topology.is_draining(node))
}

/// The requested pass completes what this attempt does not. Until then, no node counts as drained.
async fn repair_at_once(controller: &Arc<Controller>, tenant: &TenantRecord) -> Result<()> {
    controller
        .update_cluster(repair_status::request_pass)
        .await?;
    if let Err(error) = repair_pass::repair_urgently(controller, &tenant.name).await {
        tracing::info!(tenant = tenant.name, %error, "a tenant has not left a draining node yet");
    }
    Ok(())
}
