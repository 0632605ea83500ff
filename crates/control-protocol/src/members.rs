//! Changes the members of logs by joint consensus. Each step can be cancelled and repeated.

use crate::{
    Environment, backup_holds,
    clock::run_until_timeout,
    computes, confirmation,
    deleted_logs::skip_deleted_log,
    error::{Error, Result},
    log_balance::LogTargets,
    logs, lost_disks, parking,
    placement::Topology,
    records::map_branches,
};
use catalog::{BranchRecord, BranchState, TenantRecord};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use types::{BranchId, FormatVersion, LogConfiguration, LogMember};

/// Keeps a tenant that rotates its password continuously from holding up a pass.
const ROTATION_RETRY_COUNT: usize = 4;
/// So few membership changes of a tenant do not justify a request to every compute host.
const UNORDERED_CHANGES_MAX: usize = 100;
const COMPUTE_LISTING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
pub struct RepairOutcome {
    pub is_changed: bool,
    /// Some log has a member that is unavailable, and that no node can replace yet.
    pub is_degraded: bool,
}

/// What one repair of a tenant's logs acts on.
#[derive(Clone, Copy)]
pub struct Repair<'a> {
    /// May be shared by many tenants.
    pub topology: &'a Topology,
    pub targets: &'a LogTargets,
    /// Exempts the changes from the rate limit, and so puts them ahead of a pass.
    pub is_urgent: bool,
}

/// Returns whether `repair_logs` would replace a member of the log of `branch`, or finish doing so.
pub fn needs_new_members(topology: &Topology, branch: &BranchRecord) -> bool {
    branch.has_active_log()
        && (branch.log_configuration.next_members.is_some()
            || choose_target(topology, branch, None).is_some())
}

/// Returns other members than those to which the log is changing or, without a change, than its own.
fn choose_target(
    topology: &Topology,
    branch: &BranchRecord,
    planned: Option<&Vec<LogMember>>,
) -> Option<Vec<LogMember>> {
    let LogConfiguration {
        members,
        next_members,
        ..
    } = &branch.log_configuration;
    // A target that has become faulty itself is replaced or reverted, so a change cannot get stuck.
    let target = next_members.as_ref().unwrap_or(members);
    let planned = planned.filter(|planned| *planned != target);
    let replacement = topology
        .choose_next_members(branch.id, planned.unwrap_or(target))
        .or_else(|| planned.cloned());
    let cannot_join = |member: &LogMember| {
        let node = topology.find_node(&member.node.name);
        !members.contains(member)
            && (node.is_none_or(|node| node.is_lost) || topology.is_disk_replaced(member))
    };
    if replacement
        .as_ref()
        .unwrap_or(target)
        .iter()
        .any(cannot_join)
    {
        let reverted = topology.choose_next_members(branch.id, members);
        return reverted.or_else(|| Some(members.clone()));
    }
    replacement
}

/// Deleting a branch whose log is beyond repair lets passes and drains complete again.
fn is_abandoned(
    environment: &impl Environment,
    topology: &Topology,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> bool {
    (tenant.is_deleted || branch.state != BranchState::Live)
        && logs::has_lost_quorum(environment, topology, branch)
}

fn refuse_repair<T>(branch: &BranchRecord, reason: &str) -> Result<T> {
    Err(Error::new_unavailable(format!(
        "log of {}: {reason}",
        branch.name
    )))
}

/// Returns the joint configuration to complete next, or `None` if the members are the best ones.
fn plan_joint_configuration(
    topology: &Topology,
    branch: &BranchRecord,
    planned: Option<&Vec<LogMember>>,
    format_version: FormatVersion,
) -> Result<Option<LogConfiguration>> {
    let mut joint = branch.log_configuration.clone();
    if let Some(members) = choose_target(topology, branch, planned) {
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
        joint.increment_generation(format_version);
        joint.next_members = Some(members);
    }
    if joint.next_members.is_none() {
        return Ok(None);
    }
    let available = joint
        .members
        .iter()
        .filter(|member| topology.is_member_available(member));
    if available.count() * 2 <= joint.members.len() {
        return refuse_repair(branch, "no quorum of its members is available");
    }
    Ok(Some(joint))
}

/// A password rotation outdates the planned configurations. They are planned again at once,
/// because a log lacks a copy until then.
pub async fn repair_logs(
    environment: &impl Environment,
    mut tenant: Arc<TenantRecord>,
    repair: Repair<'_>,
) -> Result<RepairOutcome> {
    for _ in 0..ROTATION_RETRY_COUNT {
        let error = match attempt_log_repairs(environment, &tenant, repair).await {
            Ok(outcome) => return Ok(outcome),
            Err(error) => error,
        };
        match environment.get_current_tenant(&tenant.name).await {
            Ok(current) if current.password_key != tenant.password_key => tenant = current,
            _ => return Err(error),
        }
    }
    attempt_log_repairs(environment, &tenant, repair).await
}

async fn attempt_log_repairs(
    environment: &impl Environment,
    tenant: &TenantRecord,
    repair: Repair<'_>,
) -> Result<RepairOutcome> {
    let discovered =
        lost_disks::record_removed_members(environment, repair.topology, tenant).await?;
    let topology = discovered.as_ref().unwrap_or(repair.topology);
    let repair = Repair { topology, ..repair };
    let branches = tenant.iter_branches().filter(|branch| {
        branch.has_active_log() && !is_abandoned(environment, topology, tenant, branch)
    });
    let mut branches = Vec::from_iter(branches);
    sort_by_urgency(environment, topology, &mut branches).await;
    let results = map_branches(branches.into_iter(), async |branch| {
        let fence = lost_disks::fence_returned_disks(environment, topology, tenant, branch).await;
        let outcome = repair_log(environment, tenant, branch, repair).await;
        fence.and(outcome)
    });
    let mut total = RepairOutcome::default();
    for result in results.await {
        let outcome = skip_deleted_log(result)?;
        total.is_changed |= outcome.is_changed;
        total.is_degraded |= outcome.is_degraded;
    }
    Ok(total)
}

/// Puts the branches with a running compute first, because only their logs have unarchived commits.
async fn sort_by_urgency(
    environment: &impl Environment,
    topology: &Topology,
    branches: &mut [&BranchRecord],
) {
    let change_count = branches
        .iter()
        .filter_map(|branch| choose_target(topology, branch, None))
        .count();
    if change_count > UNORDERED_CHANGES_MAX {
        let listing = computes::list_running_computes(environment);
        let running = run_until_timeout(environment, COMPUTE_LISTING_TIMEOUT, listing).await;
        let ids = BTreeSet::from_iter(running.iter().flatten().map(|compute| compute.key.branch));
        branches.sort_by_key(|branch| !ids.contains(&branch.id));
    }
}

async fn repair_log(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    repair: Repair<'_>,
) -> Result<RepairOutcome> {
    if branch.log_configuration.is_sealed {
        parking::complete_parking(environment, tenant, branch).await?;
        return Ok(RepairOutcome::default());
    }
    let (topology, planned) = (repair.topology, repair.targets.get(&branch.id));
    let confirmation = confirmation::confirm_log(environment, topology, tenant, branch).await;
    let format_version = environment.get_format_version();
    let Some(joint) = plan_joint_configuration(topology, branch, planned, format_version)? else {
        return confirmation.and(check_members(topology, branch, false));
    };
    if !repair.is_urgent {
        environment.wait_for_repair_permit().await;
    }
    let tenant = change_members(environment, topology, tenant, branch.id, joint).await?;
    let branch = tenant.get_branch(branch.id)?;
    confirmation::confirm_log(environment, topology, &tenant, branch).await?;
    check_members(topology, branch, true)
}

fn check_members(
    topology: &Topology,
    branch: &BranchRecord,
    is_changed: bool,
) -> Result<RepairOutcome> {
    let iter_members = || branch.log_configuration.iter_members();
    if iter_members().any(|member| topology.is_draining(&member.node)) {
        return refuse_repair(branch, "no node can replace a draining member");
    }
    Ok(RepairOutcome {
        is_changed,
        is_degraded: !iter_members().all(|member| topology.is_member_available(member)),
    })
}

async fn change_members(
    environment: &impl Environment,
    topology: &Topology,
    tenant: &TenantRecord,
    id: BranchId,
    joint: LogConfiguration,
) -> Result<Arc<TenantRecord>> {
    let tenant = publish_configuration(environment, tenant, id, joint.clone()).await?;
    logs::complete_joint_phase(environment, &tenant, tenant.get_branch(id)?).await?;
    let key = tenant.get_key(tenant.get_branch(id)?);
    backup_holds::check_removal(environment, topology, key, &joint).await?;
    let mut last = joint.clone();
    last.members = last
        .next_members
        .take()
        .expect("the configuration must be joint");
    // Two controllers must derive the same configuration, whichever format version they know.
    last.generation += 1;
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
