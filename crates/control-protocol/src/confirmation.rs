//! Confirms restarted log nodes for the logs that no writer is running on.

use crate::{
    Environment,
    error::{Error, Result},
    logs,
    placement::Topology,
};
use catalog::{BranchRecord, BranchState, TenantRecord};
use log_client::{MemberState, MissingConfirmation};
use types::{LogConfiguration, LogMember};

/// Returns false only if every member that answers is known to be confirmed.
fn may_need_confirmation(
    environment: &impl Environment,
    topology: &Topology,
    configuration: &LogConfiguration,
) -> bool {
    let members = configuration.iter_members();
    let mut incarnations = members.filter_map(|member| topology.get_incarnation(member));
    incarnations.any(|incarnation| {
        !configuration.initial_incarnations.contains(&incarnation)
            && !environment
                .inspect_cluster(|cluster| cluster.confirmed_incarnations.contains(&incarnation))
    })
}

/// Fails unless every member that answers is confirmed afterwards.
pub async fn confirm_log(
    environment: &impl Environment,
    topology: &Topology,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    if !may_need_confirmation(environment, topology, &branch.log_configuration) {
        return Ok(());
    }
    let spec = tenant.build_log_spec(branch);
    let members: Vec<LogMember> = spec.configuration.iter_members().cloned().collect();
    let states = logs::probe_members(environment, topology, &spec, &members).await;
    let list_names = |expected: MemberState| -> Vec<String> {
        let matches = members
            .iter()
            .zip(&states)
            .filter(|(_, state)| **state == expected);
        matches
            .map(|(member, _)| member.node.name.clone())
            .collect()
    };
    let restarted_nodes = list_names(MemberState::Unconfirmed);
    let unreachable_nodes = list_names(MemberState::Unreachable);
    for (member, state) in members.iter().zip(&states) {
        if *state == MemberState::Unreachable && topology.is_member_available(member) {
            let name = &member.node.name;
            return Err(Error::new_unavailable(format!(
                "{name} answers pings, but no query"
            )));
        }
    }
    match (restarted_nodes.is_empty(), unreachable_nodes.is_empty()) {
        (true, _) => Ok(()),
        (false, true) => logs::confirm_members(environment, tenant, branch).await,
        // Deleting the branch lets passes and drains complete again.
        (false, false) if tenant.is_deleted || branch.state != BranchState::Live => Ok(()),
        (false, false) => {
            metrics::counter!("bunting_controller_missing_confirmations_total").increment(1);
            let error = MissingConfirmation {
                restarted_nodes,
                unreachable_nodes,
            };
            Err(Error::new_unavailable(format!("{}: {error}", branch.name)))
        }
    }
}
