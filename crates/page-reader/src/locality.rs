//! Reads prefer a standby if only it is in the compute's zone, while it is warm and has caught up.

use crate::hedging::{CallKind, Hedger};
use crate::{PageReader, list_shards};
use futures::future::join_all;
use rpc::{page::WaitForIngest, traffic::PeerZone};
use std::{sync::Arc, time::Duration};
use types::{ComputeSpec, NodeAddress, PageShard, ShardId};

/// A standby has caught up if it reaches the committed position within this time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(200);

impl PageReader {
    pub(super) fn get_hedger(&self, shard: ShardId, kind: CallKind) -> Arc<Hedger> {
        let prefers_standby =
            kind.may_prefer_standby() && self.local_standbys.lock().contains(&shard);
        let mut hedgers = self.hedgers.lock();
        let entry = hedgers.entry((shard, prefers_standby));
        entry
            .or_insert_with(|| Arc::new(Hedger::new(prefers_standby)))
            .clone()
    }

    pub(super) async fn update_local_standbys(&self, spec: &ComputeSpec) {
        let shards = list_shards(spec).zip(&spec.branch.page_shards);
        let checks =
            Vec::from_iter(shards.map(|(shard, assignment)| self.check_standby(shard, assignment)));
        let local_standbys = join_all(checks).await.into_iter().flatten().collect();
        *self.local_standbys.lock() = local_standbys;
    }

    /// Returns `shard` if its standby should serve reads first.
    async fn check_standby(&self, shard: ShardId, assignment: &PageShard) -> Option<ShardId> {
        let client = &self.clients.small;
        let is_local = |node: &NodeAddress| client.get_peer_zone(&node.address) == PeerZone::Same;
        let standby = assignment.standby.as_ref();
        let standby = standby.filter(|standby| is_local(standby) && !is_local(&assignment.node))?;
        let request = WaitForIngest {
            key: self.key,
            shard,
            lsn: self.position.get_committed_lsn()?,
        };
        // The call's own timeout would retire a connection on which nothing else is answered.
        let call = client.send_request(&standby.address, &request);
        let status = tokio::time::timeout(CATCH_UP_TIMEOUT, call)
            .await
            .ok()?
            .ok()?;
        (status.is_cached && status.ingested_lsn >= request.lsn).then_some(shard)
    }
}
