//! Changes the members of logs by joint consensus. Each step can be cancelled and repeated.

use crate::{
    Environment, computes, confirmation,
    deleted_logs::skip_deleted_log,
    error::{Error, Result},
    logs,
    placement::Topology,
    records::{is_purging, map_branches},
};
use catalog::{BranchRecord, BranchState, TenantRecord};
use std::sync::Arc;
use types::{BranchId, LogConfiguration, LogMember};

/// Keeps a tenant that rotates its password continuously from holding up a pass.
const ROTATION_RETRY_COUNT: usize = 4;

/// Returns the joint configuration to complete next, or `None` if the members are the best ones.
fn plan_joint_configuration(
    topology: &Topology,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    rebalances: bool,
) -> Result<Option<LogConfiguration>> {
    let mut joint = branch.log_configuration.clone();
    // A target that has become faulty itself is replaced, so a change cannot get stuck.
    let target = joint.next_members.as_ref().unwrap_or(&joint.members);
    if let Some(members) = topology.choose_next_members(branch.id, target, rebalances) {
        let is_added = |member: &&LogMember| joint.iter_members().all(|other| other != *member);
        let added = members.iter().filter(is_added);
        let incarnations: Vec<_> = added
            .filter_map(|member| topology.get_incarnation(member))
            .collect();
        joint.initial_incarnations.retain(|initial| {
            topology
                .nodes
                .iter()
                .any(|node| node.incarnation == Some(*initial))
                && !incarnations.contains(initial)
        });
        joint.initial_incarnations.extend(incarnations);
        joint.generation += 1;
        joint.next_members = Some(members);
    }
    let refuse = |reason| {
        Err(Error::new_unavailable(format!(
            "log of {}: {reason}",
            branch.name
        )))
    };
    if joint.next_members.is_none() {
        return if joint
            .members
            .iter()
            .any(|member| topology.is_draining(&member.node))
        {
            refuse("no node can replace a draining member")
        } else {
            Ok(None)
        };
    }
    let available = joint
        .members
        .iter()
        .filter(|member| topology.is_member_available(member));
    match available.count() * 2 > joint.members.len() {
        true => Ok(Some(joint)),
        // Deleting a branch whose log is beyond repair lets passes and drains complete again.
        false if tenant.is_deleted || branch.state != BranchState::Live => Ok(None),
        false => refuse("no quorum of its members is available"),
    }
}

/// Returns whether any log's members changed.
///
/// A password rotation outdates the planned configurations. They are planned again at once,
/// because a log lacks a copy until then.
pub async fn repair_logs(
    environment: &impl Environment,
    mut tenant: Arc<TenantRecord>,
    rebalances: bool,
) -> Result<bool> {
    for _ in 0..ROTATION_RETRY_COUNT {
        let error = match attempt_log_repairs(environment, &tenant, rebalances).await {
            Ok(is_changed) => return Ok(is_changed),
            Err(error) => error,
        };
        match environment.get_current_tenant(&tenant.name).await {
            Ok(current) if current.password_key != tenant.password_key => tenant = current,
            _ => return Err(error),
        }
    }
    attempt_log_repairs(environment, &tenant, rebalances).await
}

async fn attempt_log_repairs(
    environment: &impl Environment,
    tenant: &TenantRecord,
    rebalances: bool,
) -> Result<bool> {
    let topology = environment.get_topology();
    let branches = tenant.iter_branches().filter(|branch| !is_purging(branch));
    let results = map_branches(branches, async |branch| {
        let confirmation = confirmation::confirm_log(environment, &topology, tenant, branch).await;
        let Some(joint) = plan_joint_configuration(&topology, tenant, branch, rebalances)? else {
            return confirmation.map(|()| false);
        };
        environment.wait_for_repair_permit().await;
        let tenant = change_members(environment, tenant, branch.id, joint).await?;
        confirmation::confirm_log(
            environment,
            &topology,
            &tenant,
            tenant.get_branch(branch.id)?,
        )
        .await?;
        Ok(true)
    });
    let changes: Result<Vec<bool>> = results.await.into_iter().map(skip_deleted_log).collect();
    Ok(changes?.contains(&true))
}

async fn change_members(
    environment: &impl Environment,
    tenant: &TenantRecord,
    id: BranchId,
    joint: LogConfiguration,
) -> Result<Arc<TenantRecord>> {
    let tenant = publish_configuration(environment, tenant, id, joint.clone()).await?;
    logs::complete_joint_phase(environment, &tenant, tenant.get_branch(id)?).await?;
    let last = LogConfiguration {
        generation: joint.generation + 1,
        members: joint
            .next_members
            .clone()
            .expect("the configuration must be joint"),
        next_members: None,
        initial_incarnations: joint.initial_incarnations.clone(),
    };
    let tenant = publish_configuration(environment, &tenant, id, last).await?;
    let branch = tenant.get_branch(id)?;
    metrics::counter!("bunting_controller_membership_changes_total").increment(1);
    tracing::info!(
        tenant = tenant.name,
        branch = branch.name,
        generation = branch.log_configuration.generation,
        "changed the log's members"
    );
    logs::announce_configuration(environment, &tenant, branch, &joint);
    Ok(tenant)
}

async fn publish_configuration(
    environment: &impl Environment,
    tenant: &TenantRecord,
    id: BranchId,
    configuration: LogConfiguration,
) -> Result<Arc<TenantRecord>> {
    let update = environment.update_logs(tenant, move |record| {
        record.set_log_configuration(id, &configuration)
    });
    let tenant = update.await?;
    if let Ok(branch) = tenant.get_live_branch(id) {
        computes::update_compute_in_background(environment, &tenant, branch);
    }
    Ok(tenant)
}
