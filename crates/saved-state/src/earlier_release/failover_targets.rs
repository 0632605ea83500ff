//! Delays a conversion while its failover could reach a host that would empty the tables.
//!
//! A compute host of the previous release takes an interrupted conversion for a crash. Only a
//! controller of that release gives it a branch that has a marker.

use super::ConversionSource;
use anyhow::ensure;
use futures::future::join_all;
use node::{NodeRecord, Ping, Role};
use std::time::Duration;
use types::FormatVersion;

const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// Fails unless every controller, or every other compute host, answers with this release.
pub async fn check_failover_targets(source: &ConversionSource) -> anyhow::Result<()> {
    if source.format.supports(FormatVersion::V3) {
        return Ok(());
    }
    source.nodes.discover_node(&source.host_name).await?;
    let (controllers, hosts) = tokio::join!(
        list_outdated_nodes(source, Role::Controller),
        list_outdated_nodes(source, Role::ComputeHost)
    );
    ensure!(
        controllers.is_empty() || hosts.is_empty(),
        "upgrade the controllers first: {0} may run the previous release, and would move the \
         branch to {1} after a crash during the conversion, which would empty the tables. The rows \
         are intact. Restart {0} with the new binary, or move the branch to a host of the \
         previous release",
        controllers.join(", "),
        hosts.join(", ")
    );
    Ok(())
}

/// Returns the names of the other nodes of `role` that run the previous release, or do not answer.
async fn list_outdated_nodes(source: &ConversionSource, role: Role) -> Vec<String> {
    let mut peers = source.nodes.get_known_nodes();
    peers.retain(|peer| peer.role == role && peer.node.name != source.host_name);
    let ping_peer = async |NodeRecord { node, .. }| {
        let client = &source.client;
        let status = client.call_with_timeout(&node.address, &Ping, PING_TIMEOUT);
        let version = status.await.map(|it| it.condition.format_version_max);
        (!version.is_ok_and(|version| version >= FormatVersion::V3)).then_some(node.name)
    };
    let names = join_all(peers.into_iter().map(ping_peer)).await;
    names.into_iter().flatten().collect()
}
