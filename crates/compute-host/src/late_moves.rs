//! A move's catalog write can be late by any time, and its source may run the compute again by then.
//! An election would end that compute as a crash does. So while a fence is pending, a start first
//! has every other host stop the earlier writer generations.

use crate::host::Host;
use futures::future::join_all;
use node::Role;
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    compute::{RevokeCompute, UNLOGGED_STALL_TIMEOUT},
    controller::RevokeOtherHosts,
};
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};
use tokio::time::sleep;
use types::{BranchKey, ComputeSpec};

/// A host that does not answer within this time counts as down.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_millis(200);
/// After this time without a controller's response, the other hosts are also called directly.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// Exceeds the other host's own timeout for the request.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct LateMoves {
    /// The generation below which the other hosts are revoked. A cached route keeps
    /// `is_fence_pending` after the fence.
    revoked_generations: Mutex<HashMap<BranchKey, u32>>,
}

impl Host {
    /// Must precede an election with `spec`.
    pub async fn revoke_other_hosts(&self, spec: &ComputeSpec) {
        let (key, writer_generation) = (spec.branch.log.key, spec.writer_generation);
        let generations = &self.late_moves.revoked_generations;
        if !spec.is_fence_pending || generations.lock().get(&key) >= Some(&writer_generation) {
            return;
        }
        let request = RevokeOtherHosts {
            key,
            writer_generation,
            assigned_host: spec.host.clone(),
            tenant_name: Some(spec.tenant_name.clone()),
        };
        let start_time = Instant::now();
        // A controller knows which hosts are down, so only a failover with unlogged tables waits for one.
        tokio::select! {
            Ok(()) = self.node.directory.call_controller(&request) => {}
            true = self.revoke_peers(&request) => {}
            // A stalled host may have returned, and its stop have outlasted the controller's call.
            else => if start_time.elapsed() > UNLOGGED_STALL_TIMEOUT {
                self.revoke_peers(&request).await;
            }
        }
        generations.lock().insert(key, writer_generation);
    }

    /// Returns whether every other host has confirmed `request`.
    async fn revoke_peers(&self, request: &RevokeOtherHosts) -> bool {
        sleep(HEDGE_DELAY).await;
        let hosts = self
            .node
            .directory
            .get_recent_nodes(Role::ComputeHost)
            .await;
        let revocation = request.build_host_request();
        let peers = hosts.iter().filter(|host| host.node != self.node.address);
        let calls = peers.map(|peer| self.revoke_peer(&peer.node.address, &revocation));
        !hosts.is_empty() && !join_all(calls).await.contains(&false)
    }

    async fn revoke_peer(&self, address: &str, request: &RevokeCompute) -> bool {
        let client = &self.node.client;
        let revoke = async {
            loop {
                match client
                    .call_with_timeout(address, request, REVOCATION_TIMEOUT)
                    .await
                {
                    Err(error) if error.kind == ErrorKind::LimitExceeded => {}
                    response => return response.is_ok(),
                }
            }
        };
        let wait_until_down = async {
            while client
                .call_with_timeout(address, &node::Ping, PEER_TIMEOUT)
                .await
                .is_ok()
            {
                sleep(PING_INTERVAL).await;
            }
        };
        tokio::select! {
            is_confirmed = revoke => is_confirmed,
            () = wait_until_down => false,
        }
    }
}
