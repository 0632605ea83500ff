//! Moves whose catalog write follows the end of their source's hold on starts, as after a
//! controller's pause. The source may run the compute again by then, and the target's election would
//! end it as a crash does. So the source tells the target, which suspends that compute first.

use crate::{host::Host, releases::Assignment};
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    compute::{AnnounceRestart, RevokeCompute},
};
use std::{collections::HashMap, time::Duration};
use types::{BranchKey, NodeAddress};

/// A host that does not answer within this time counts as down.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_millis(200);
/// Exceeds the source's own timeout for the request.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(120);

/// For each branch, the writer generation that the move ends and the other host.
type Peers = Mutex<HashMap<BranchKey, (u32, NodeAddress)>>;

#[derive(Default)]
pub struct LateMoves {
    /// Of the moves for which this host has released a branch.
    targets: Peers,
    /// Of the moves to this host, if they have restarted the compute.
    sources: Peers,
}

impl LateMoves {
    pub fn record_target(&self, (key, generation): Assignment, target: Option<NodeAddress>) {
        if let Some(target) = target {
            self.targets.lock().insert(key, (generation, target));
        }
    }
}

impl Host {
    /// Must precede the first log of a compute with unlogged relations.
    pub async fn announce_restart(&self, (key, writer_generation): Assignment) -> rpc::Result<()> {
        let entry = self.late_moves.targets.lock().get(&key).cloned();
        let Some((_, target)) = entry.filter(|(generation, _)| *generation == writer_generation)
        else {
            return Ok(());
        };
        let request = AnnounceRestart {
            key,
            writer_generation,
            source: self.node.address.clone(),
        };
        let call = self
            .node
            .client
            .call_with_timeout(&target.address, &request, PEER_TIMEOUT);
        match call.await {
            Err(error) if error.kind == ErrorKind::Superseded => Err(error),
            // A target that is down must not keep the branch closed.
            _ => Ok(()),
        }
    }

    pub fn record_restart(&self, request: AnnounceRestart) -> rpc::Result<()> {
        // A start records its generation before it reads the sources, so one side sees the other.
        let mut sources = self.late_moves.sources.lock();
        self.get_assigned_compute((request.key, request.writer_generation))?;
        sources.insert(request.key, (request.writer_generation, request.source));
        Ok(())
    }

    /// Must precede an election or a fence with `writer_generation`.
    pub async fn suspend_move_source(&self, (key, writer_generation): Assignment) {
        let entry = self.late_moves.sources.lock().get(&key).cloned();
        let Some((generation, source)) = entry.filter(|entry| entry.0 < writer_generation) else {
            return;
        };
        let (client, address) = (&self.node.client, &source.address);
        // The source passes on only a lower generation, so two hosts never wait for each other.
        let request = RevokeCompute {
            key,
            writer_generation: generation + 1,
            skips_upload_wait: false,
        };
        let revoke = async {
            let call = || client.call_with_timeout(address, &request, REVOCATION_TIMEOUT);
            while call()
                .await
                .is_err_and(|error| error.kind == ErrorKind::LimitExceeded)
            {}
        };
        let wait_until_down = async {
            while client
                .call_with_timeout(address, &node::Ping, PEER_TIMEOUT)
                .await
                .is_ok()
            {
                tokio::time::sleep(PING_INTERVAL).await;
            }
        };
        tokio::select! {
            () = revoke => {}
            () = wait_until_down => {}
        }
        let mut sources = self.late_moves.sources.lock();
        sources.retain(|other_key, entry| (*other_key, entry.0) != (key, generation));
    }
}
