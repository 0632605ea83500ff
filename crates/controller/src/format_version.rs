//! The refusal of a command that needs a higher format version than the cluster has.

use crate::Controller;
use control_protocol::{
    ClusterView,
    error::{Error, Result},
};
use types::FormatVersion;

/// Fails with the nodes to upgrade unless the cluster has `version`. `subject` names the command.
pub fn require_format(
    controller: &Controller,
    version: FormatVersion,
    subject: &str,
) -> Result<()> {
    if controller.node.format.supports(version) {
        return Ok(());
    }
    let reason = format!(
        "{subject} needs format version {version}, and the cluster has {}",
        controller.node.format.get_version()
    );
    let names = list_outdated_nodes(controller, version);
    if names.is_empty() {
        let message = format!("{reason}; every node is upgraded, so it is about to rise");
        return Err(Error::new_unavailable(message));
    }
    Err(Error::new_invalid_value(format!(
        "{reason}. Start {} with the new binary, or run `bunting node remove` for a node that is gone",
        names.join(", ")
    )))
}

/// Returns the nodes that keep the cluster below `version`. One that does not answer counts.
pub fn list_outdated_nodes(controller: &Controller, version: FormatVersion) -> Vec<String> {
    if controller.node.format.supports(version) {
        return Vec::new();
    }
    let nodes = controller.get_topology().nodes.into_iter();
    nodes
        .filter(|node| {
            let status = controller.health.get_status(&node.record.node.name);
            (node.is_down && node.has_missed_ping)
                || status.is_none_or(|status| status.condition.format_version_max < version)
        })
        .map(|node| node.record.node.name)
        .collect()
}
