//! Carries out the [`ArchiveSchedule`] of one log.

use super::{
    peers::exchange_with_peers,
    upload::{UploadMemory, run_upload},
};
use crate::shared::Shared;
use log_protocol::{
    ArchiveInput, ArchiveSchedule, ArchiveSettings, ArchiveStep, get_uploader_rank,
};
use std::{sync::Arc, time::Duration};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};
use types::BranchKey;

/// One request transfers about 100 MB/s, so requested WAL goes in several smaller objects.
const REQUESTED_OBJECT_WAL_BYTES: u64 = 4 << 20;

/// Returns when nothing is left that this member knows to be committed.
pub async fn run_archiver(shared: Arc<Shared>, memory: Arc<UploadMemory>, key: BranchKey) {
    let settings = ArchiveSettings {
        interval: shared.settings.archive_interval,
        object_wal_bytes: shared.settings.memory.get_object_wal_bytes(),
        requested_object_wal_bytes: REQUESTED_OBJECT_WAL_BYTES,
    };
    let (mut schedule, origin) = (
        ArchiveSchedule::new(settings, Duration::ZERO),
        Instant::now(),
    );
    let (mut running_uploads, mut peer_query) = (JoinSet::new(), JoinSet::new());
    loop {
        match take_step(&shared, key, &mut schedule, origin.elapsed()) {
            ArchiveStep::Finish => return,
            ArchiveStep::Advance(archived) => {
                shared.update_store(|store| store.advance_archived(key, archived));
                tokio::spawn(exchange_with_peers(shared.clone(), key, true));
            }
            ArchiveStep::Wait {
                uploads,
                queries_peers,
                threshold,
                deadline,
            } => {
                for upload in uploads {
                    let (shared, memory) = (shared.clone(), memory.clone());
                    running_uploads.spawn(async move {
                        let outcome = run_upload(&shared, &memory, key, &upload).await;
                        (upload, outcome)
                    });
                }
                if queries_peers {
                    peer_query.spawn(exchange_with_peers(shared.clone(), key, false));
                }
                tokio::select! {
                    Some(result) = running_uploads.join_next() => {
                        let (upload, outcome) = result.expect("an upload must not panic");
                        schedule.record_outcome(upload, outcome);
                    }
                    Some(_) = peer_query.join_next() => schedule.record_peer_query(),
                    () = shared.wait_for_change(key, threshold) => {}
                    () = sleep_until(origin + deadline.unwrap_or_default()), if deadline.is_some() => {}
                }
            }
        }
    }
}

/// Unregisters the archiver together with its last step, so that later frames get a new one.
fn take_step(
    shared: &Shared,
    key: BranchKey,
    schedule: &mut ArchiveSchedule,
    now: Duration,
) -> ArchiveStep {
    let mut store = shared.store.lock();
    let log = store
        .active
        .get_mut(&key)
        .expect("a log with an archiver must be active");
    let step = schedule.take_step(&ArchiveInput {
        progress: log.get_progress(),
        rank: get_uploader_rank(log.acceptor.get_state(), shared.disk),
        reported_rank: log.reported_uploader_rank.take(),
        find_boundary: |start_lsn, length| log.index.find_boundary(start_lsn, length),
        now,
    });
    log.has_archiver = !matches!(step, ArchiveStep::Finish);
    step
}
