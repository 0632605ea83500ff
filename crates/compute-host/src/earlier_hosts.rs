//! Lets a compute on a host of the previous release save its unlogged rows before an election ends it.

use crate::host::Host;
use futures::future::join_all;
use node::{NodeRecord, Ping, Role, wait_for_silence};
use rpc::{compute::RevokeCompute, controller::RevokeOtherHosts};
use std::time::Duration;
use types::{ComputeSpec, FormatVersion};

const PING_TIMEOUT: Duration = Duration::from_millis(500);
/// Exceeds the other host's own timeout for a stop.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(120);

/// Must precede an election with `spec`. A controller of the previous release moves a branch from a
/// stalled host at once, and waits for that host only in this call.
pub async fn revoke_earlier_hosts(host: &Host, spec: &ComputeSpec) {
    if spec.is_fence_pending && !host.node.format.supports(FormatVersion::V3) {
        host.node.directory.refresh_records().await;
        let mut peers = host.node.directory.get_known_nodes();
        peers.retain(|peer| matches!(peer.role, Role::Controller | Role::ComputeHost));
        join_all(peers.iter().map(|peer| revoke_peer(host, spec, peer))).await;
    }
}

async fn revoke_peer(host: &Host, spec: &ComputeSpec, peer: &NodeRecord) {
    let (client, address) = (&host.node.client, &peer.node.address);
    let status = client.call_with_timeout(address, &Ping, PING_TIMEOUT).await;
    if !status.is_ok_and(|status| status.condition.format_version_max < FormatVersion::V3) {
        return;
    }
    let (key, writer_generation) = (spec.branch.log.key, spec.writer_generation);
    let host_request = RevokeCompute {
        key,
        writer_generation,
        is_for_other_host: true,
    };
    let controller_request = RevokeOtherHosts {
        key,
        writer_generation,
        assigned_host: spec.host.clone(),
        tenant_name: Some(spec.tenant_name.clone()),
    };
    let is_host = peer.role == Role::ComputeHost;
    tokio::select! {
        _ = client.call_with_timeout(address, &host_request, REVOCATION_TIMEOUT), if is_host => {}
        _ = client.call_with_timeout(address, &controller_request, REVOCATION_TIMEOUT), if !is_host => {}
        () = wait_for_silence(client, address) => {}
    }
}
