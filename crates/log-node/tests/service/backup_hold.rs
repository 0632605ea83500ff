//! The frames that a node keeps for the backup.

use crate::{
    harness::{LogCluster, START_LSN},
    reclaim::start_random_log,
};
use rpc::{
    backup::{ExchangeBackedUp, PendingLog, WaitForBackup},
    log::ReadStoredFrames,
};
use std::time::Duration;
use types::{BranchKey, Lsn};

async fn call_first_node<R: rpc::Request>(cluster: &LogCluster, request: R) -> R::Response {
    let call = || (cluster.client).send_request(&cluster.nodes[0].address, &request);
    // The first call after a restart may use a connection to the old service.
    match call().await {
        Ok(response) => response,
        Err(_) => call().await.unwrap(),
    }
}

async fn report_progress(cluster: &LogCluster, backed_up: &[(BranchKey, Lsn)]) -> Vec<PendingLog> {
    let positions = backed_up.to_vec();
    call_first_node(cluster, ExchangeBackedUp { positions }).await
}

async fn has_frame(cluster: &LogCluster, key: BranchKey, start_lsn: Lsn) -> bool {
    let request = ReadStoredFrames {
        key,
        start_lsn,
        max_bytes: 1,
    };
    !call_first_node(cluster, request).await.is_empty()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn archived_frames_stay_until_the_backup_has_them() {
    let mut cluster = LogCluster::start(|_| {}).await;
    assert_eq!(report_progress(&cluster, &[]).await, []);
    let mut log = start_random_log(&cluster, 0).await;
    let key = log.spec.key;
    // Without a backup, the journal keeps 7 MiB of archived frames.
    log.commit_frames(20, 1 << 20).await;
    log.wait_until_archived(&cluster, 0).await;
    log.close_writer().await;
    cluster.restart_node(0).await;
    let build_wait = |end_lsn| WaitForBackup { key, end_lsn };
    assert!(!call_first_node(&cluster, build_wait(None)).await);
    assert!(has_frame(&cluster, key, START_LSN).await);
    let pending = report_progress(&cluster, &[]).await;
    let positions = Vec::from_iter(pending.iter().map(|it| (it.key, it.archived_lsn)));
    assert_eq!(positions, [(key, log.end_lsn)]);

    assert_eq!(report_progress(&cluster, &[(key, log.end_lsn)]).await, []);
    assert!(call_first_node(&cluster, build_wait(None)).await);
    assert!(call_first_node(&cluster, build_wait(Some(log.end_lsn))).await);
    // A node that lacks the end of a sealed log cannot tell whether the backup has it.
    let (address, wait) = (&cluster.nodes[0].address, build_wait(Some(Lsn::MAX)));
    let error = cluster
        .client
        .send_request(address, &wait)
        .await
        .unwrap_err();
    assert_eq!(error.kind, rpc::ErrorKind::Unavailable);
    let wait_for_trim = async {
        while has_frame(&cluster, key, START_LSN).await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    crate::harness::wait_for("the node trims the log", wait_for_trim).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn stalled_backup_does_not_stop_the_writer() {
    let cluster = LogCluster::start(|_| {}).await;
    report_progress(&cluster, &[]).await;
    let mut log = start_random_log(&cluster, 0).await;
    for _ in 0..32 {
        log.commit_frames(4, 1 << 20).await;
        log.wait_until_archived(&cluster, 0).await;
    }
    let key = log.spec.key;
    assert_eq!(report_progress(&cluster, &[]).await.len(), 1);
    assert!(!has_frame(&cluster, key, START_LSN).await);
    assert!(has_frame(&cluster, key, START_LSN + (112 << 20)).await);
    log.check_archive(&cluster).await;
}
