//! Stores each changed catalog record on two log nodes, where it stays until the backup has it.
//!
//! A creation, wake or promotion that the backup lacks would otherwise orphan the commits that follow it.

use crate::Controller;
use control_protocol::{ClusterView, placement::compute_hash};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use node::Role;
use rpc::recovery::KeepRecord;
use std::{sync::Weak, time::Duration};
use types::{FormatVersion, KeptRecord};

/// `bunting recover` relies on it: one log node may then be unreachable.
const COPY_COUNT: usize = 2;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Another node is tried after each such delay without a response.
const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// Bounds the calls, and so the delay of a catalog write.
const CANDIDATE_COUNT_MAX: usize = 8;
/// How long a backup node counts after its record has disappeared. An emptied bucket lacks the record
/// of one that is down, and accepts new tenants until the controllers have refused it.
const UNLISTED_BACKUP_DURATION: Duration = Duration::from_secs(3600);

pub struct LogNodeKeeper(pub Weak<Controller>);

impl catalog::RecordKeeper for LogNodeKeeper {
    fn is_needed(&self) -> bool {
        self.0.upgrade().is_some_and(|controller| {
            let seen_at = *controller.health.backup_seen_at.lock();
            let topology = controller.get_topology();
            controller.node.format.supports(FormatVersion::V3)
                && (seen_at.is_some_and(|time| time.elapsed() < UNLISTED_BACKUP_DURATION)
                    || topology.iter_role(Role::BackupNode).next().is_some())
        })
    }

    fn keep_record(&self, record: KeptRecord) -> BoxFuture<'_, bool> {
        let keep = async move {
            let Some(controller) = self.0.upgrade() else {
                return false;
            };
            let is_kept = store_copies(&controller, record).await;
            if !is_kept {
                metrics::counter!("bunting_controller_unkept_records_total").increment(1);
            }
            is_kept
        };
        keep.boxed()
    }
}

async fn store_copies(controller: &Controller, record: KeptRecord) -> bool {
    let (topology, seed) = (controller.get_topology(), compute_hash(0, &record.key));
    let mut nodes = Vec::from_iter(topology.iter_role(Role::LogNode).filter(|it| !it.is_down));
    nodes.sort_by_cached_key(|it| (it.has_missed_ping, compute_hash(seed, &it.record.node.name)));
    // The second copy goes to another zone, if there is one.
    let first_zone = nodes.first().map(|node| node.record.zone.clone());
    if let Some(index) = (nodes.iter())
        .position(|it| !it.has_missed_ping && Some(&it.record.zone) != first_zone.as_ref())
    {
        nodes.swap(1, index);
    }
    let request = KeepRecord(record);
    let client = &controller.node.client;
    let mut candidates = (nodes.iter().take(CANDIDATE_COUNT_MAX))
        .map(|it| client.call_with_timeout(&it.record.node.address, &request, CALL_TIMEOUT));
    let mut calls = FuturesUnordered::from_iter(candidates.by_ref().take(COPY_COUNT));
    let mut copy_count = 0;
    while copy_count < COPY_COUNT {
        match tokio::time::timeout(HEDGE_DELAY, calls.next()).await {
            Ok(Some(Ok(()))) => copy_count += 1,
            Ok(Some(Err(_))) | Err(_) => calls.extend(candidates.next()),
            Ok(None) => return false,
        }
    }
    true
}
