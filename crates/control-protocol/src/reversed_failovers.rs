//! Keeps two controllers that reach different hosts from moving a compute back and forth.

use crate::{
    Environment,
    placement::{NodeView, Topology},
};
use catalog::BranchRecord;
use futures::future::join_all;
use rpc::peer::PingPeer;
use std::time::Duration;
use types::{NodeAddress, Role};

/// Exceeds the log node's own timeout.
const PEER_PING_TIMEOUT: Duration = Duration::from_millis(1500);

/// This controller's last move of a branch off a compute host that was down.
#[derive(Clone)]
pub struct Failover {
    /// The branch's writer generation after the move.
    pub writer_generation: u32,
    pub target: NodeAddress,
    /// By the monotonic clock.
    pub moved_at: Duration,
    /// Whether another controller had undone the move before this one.
    pub follows_reversal: bool,
}

/// Returns whether a majority of the branch's log members reaches its compute host.
pub(crate) async fn is_host_connected(
    environment: &impl Environment,
    branch: &BranchRecord,
) -> bool {
    let request = PingPeer {
        peer: branch.compute_host.clone(),
    };
    let members = &branch.log_configuration.members;
    let calls = members
        .iter()
        .map(|member| environment.send_request(&member.node, &request, PEER_PING_TIMEOUT));
    let responses = join_all(calls).await;
    responses.iter().filter(|it| **it == Ok(true)).count() * 2 > members.len()
}

impl Topology {
    /// If `branch` has gone to a host that was down all the time since `last`, another controller
    /// reaches that host and not `last.target`. The hosts in the target's zone, or else the target
    /// alone, then count as not answering, provided that another host accepts work. Returns whether
    /// `last` was undone in this way.
    pub(crate) fn avoid_reversed_target(
        &mut self,
        branch: &BranchRecord,
        last: &Failover,
        now: Duration,
    ) -> bool {
        let is_reversed = branch.writer_generation > last.writer_generation
            && self
                .find_node(&branch.compute_host.name)
                .is_some_and(|host| last.moved_at + host.down_time > now);
        let Some(target) = self.find_node(&last.target.name).filter(|_| is_reversed) else {
            return false;
        };
        let target = target.record.clone();
        let has_other_zone = self
            .iter_role(Role::ComputeHost)
            .any(|host| host.accepts_work() && host.record.zone != target.zone);
        self.avoid_hosts(|host: &NodeView| {
            host.record == target || (has_other_zone && host.record.zone == target.zone)
        });
        true
    }
}
