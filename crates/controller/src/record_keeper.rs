//! Stores each changed catalog record on two log nodes, where it stays until the backup has it.
//!
//! A creation, wake or promotion that the backup lacks would otherwise orphan the commits that follow it.
//! So would a new log node that the backup does not name, so the list of log nodes precedes each record.

use crate::Controller;
use catalog::RecordKeeper;
use control_protocol::{ClusterView, placement::compute_hash};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesUnordered,
};
use node::{NodeRecord, Role};
use parking_lot::Mutex;
use rpc::recovery::KeepRecord;
use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};
use types::{
    FormatVersion, KeptRecord,
    backup::{LOG_NODE_LIST_PREFIX, build_hold_start, encode_log_nodes},
};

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

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct LogNodeKeeper {
    controller: Weak<Controller>,
    announcement: Arc<Mutex<Announcement>>,
}

/// The last list of log nodes that this controller has sent.
#[derive(Default)]
struct Announcement {
    /// Random, so that the backup's release of an earlier list is none of this one.
    id: u64,
    nodes: Vec<NodeRecord>,
    /// The nodes that have stored it.
    recipient_names: BTreeSet<String>,
}

impl LogNodeKeeper {
    pub fn new(controller: &Arc<Controller>) -> Self {
        Self {
            controller: Arc::downgrade(controller),
            announcement: Arc::default(),
        }
    }

    /// Reaches the nodes that were down at the last record's write.
    pub async fn repeat_announcements(self) {
        loop {
            tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
            if let Some(controller) = self.controller.upgrade().filter(|_| self.is_needed()) {
                self.announce_log_nodes(&controller).await;
            }
        }
    }

    /// Sends the list to each log node that answers pings and lacks it. A recovery that reaches one of the
    /// nodes that the backup names then finds all others, and counts a node that missed the list as silent.
    async fn announce_log_nodes(&self, controller: &Controller) {
        // An earlier backup node would wait for a catalog record with that key.
        if !controller.node.format.supports(FormatVersion::V4) {
            return;
        }
        let (topology, request, recipients);
        {
            let mut last = self.announcement.lock();
            topology = controller.get_topology();
            let nodes = Vec::from_iter(
                topology
                    .iter_role(Role::LogNode)
                    .map(|it| it.record.clone()),
            );
            if last.nodes != nodes {
                *last = Announcement {
                    id: rand::random(),
                    nodes,
                    ..Announcement::default()
                };
            }
            let views = topology
                .iter_role(Role::LogNode)
                .filter(|it| !it.is_down && !it.has_missed_ping);
            let nodes = views.map(|it| &it.record.node);
            recipients =
                Vec::from_iter(nodes.filter(|it| !last.recipient_names.contains(&it.name)));
            if recipients.is_empty() {
                return;
            }
            let record = KeptRecord {
                key: format!("{LOG_NODE_LIST_PREFIX}{:016x}", last.id),
                version: 1,
                bytes: encode_log_nodes(&last.nodes).into(),
            };
            request = (last.id, KeepRecord(record));
        }
        let ((id, request), client) = (&request, &controller.node.client);
        let calls = Vec::from_iter(recipients.into_iter().map(async |node| {
            let result = client
                .call_with_timeout(&node.address, request, CALL_TIMEOUT)
                .await;
            let mut last = self.announcement.lock();
            if result.is_ok() && last.id == *id {
                last.recipient_names.insert(node.name.clone());
            }
        }));
        join_all(calls).await;
    }
}

/// Tells the log nodes that they will lack changes after now, so that a recovery from the removed backup reports its loss.
pub async fn end_hold(controller: &Controller) -> bool {
    let time = crate::backup_status::get_latest_time(&controller.node);
    !controller.node.format.supports(FormatVersion::V4)
        || store_copies(controller, build_hold_start(time)).await
}

impl RecordKeeper for LogNodeKeeper {
    fn is_needed(&self) -> bool {
        self.controller.upgrade().is_some_and(|controller| {
            let seen_at = *controller.health.backup_seen_at.lock();
            let topology = controller.get_topology();
            controller.node.format.supports(FormatVersion::V3)
                && (seen_at.is_some_and(|time| time.elapsed() < UNLISTED_BACKUP_DURATION)
                    || topology.iter_role(Role::BackupNode).next().is_some())
        })
    }

    fn keep_record(&self, record: KeptRecord) -> BoxFuture<'_, bool> {
        let keep = async move {
            let Some(controller) = self.controller.upgrade() else {
                return false;
            };
            self.announce_log_nodes(&controller).await;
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
