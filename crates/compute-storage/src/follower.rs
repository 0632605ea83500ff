//! The page path of a read replica, and its writer's side of the replica's horizon.

use crate::{ComputeStorage, compute::ComputeFiles};
use block_cache::{Follower, MESSAGE_BYTES_MAX, ToWorker, encode_message};
use page_reader::PageReader;
use pg_boot::BootCheckpoint;
use rpc::ErrorKind;
use std::{sync::Arc, time::Duration};
use types::{Lsn, boot::BootState, boot::RunningStateReply};

/// The read LSN follows the replay at this interval, so that a replica needs no lease on history.
const BARRIER_INTERVAL: Duration = Duration::from_secs(1);

/// Fails with `Superseded` if a later position may succeed.
pub(crate) async fn build_boot_prefix(
    pages: &PageReader,
    state: &BootState,
    end_lsn: Lsn,
) -> anyhow::Result<BootCheckpoint> {
    let (kind, message) = match pages.get_running_state(end_lsn).await? {
        RunningStateReply::Known(running) => {
            return BootCheckpoint::build_for_replica(state, &running, end_lsn);
        }
        RunningStateReply::HasDeferredEffects => (
            ErrorKind::Superseded,
            "a transaction is creating or dropping a database, or rewriting a catalog",
        ),
        RunningStateReply::Unrecorded => (
            ErrorKind::InvalidRequest,
            "the branch's compute started before the cluster's upgrade; run `bunting compute restart`",
        ),
    };
    Err(kind.with_message(message).into())
}

impl ComputeFiles {
    pub(crate) fn start_following(self: &Arc<Self>) {
        self.cache.enable_follower();
        let (position, cache) = (&self.pages.position, self.cache.clone());
        position.track_change_lsns(Box::new(move |blocks| {
            (cache.get_follower()).map_or(Lsn::ZERO, |it| it.get_change_lsn(blocks))
        }));
        let cache = self.cache.clone();
        position.track_committed_lsn(Arc::new(move || {
            (cache.get_follower()).map_or(Lsn::ZERO, Follower::get_replayed_lsn)
        }));
        self.spawn_task(|compute| async move {
            let position = &compute.pages.position;
            loop {
                tokio::time::sleep(BARRIER_INTERVAL).await;
                if position.get_committed_lsn() > Some(position.get_read_lsn()) {
                    compute.barriers.request_progress();
                }
            }
        });
    }
}

impl ComputeStorage {
    /// Returns `None` unless the compute is a read replica.
    pub fn get_follower(&self) -> Option<&Follower> {
        self.compute.cache.get_follower()
    }

    /// Passes a replica's report to this writer's worker, unless that is busy.
    pub fn hold_horizon(&self, replica_id: u64, oldest_xid: u32) {
        let message = ToWorker::HoldHorizon {
            replica_id,
            oldest_xid,
        };
        let mut buffer = [0; MESSAGE_BYTES_MAX];
        let _ = (self.compute.socket).try_send(encode_message(&message, &mut buffer));
    }
}
