//! A purged tenant's frames leave every file, and the other logs stay exact.

use crate::{
    harness::{LogCluster, START_LSN, wait_for},
    reclaim::start_random_log,
    workload::TestLog,
};
use rpc::log::EraseTenant;
use std::{collections::HashSet, fs, time::Duration};
use tokio::time::sleep;
use types::TenantId;

const PURGED_TENANT: TenantId = TenantId(7);

async fn start_purged_log(cluster: &LogCluster) -> TestLog {
    let mut spec = cluster.build_spec(9);
    spec.key.tenant = PURGED_TENANT;
    let mut log = TestLog::start_with_spec(cluster, spec).await;
    log.constant_lsn_bits = u64::MAX;
    log
}

/// Counts the occurrences of the log's random 8-byte words in the journal's files.
fn count_stored_words(cluster: &LogCluster, index: usize, log: &TestLog) -> usize {
    let wal = log.build_wal(START_LSN..log.end_lsn);
    let words: HashSet<&[u8]> = wal.chunks(8).collect();
    let mut has_prefix = vec![false; 1 << 24];
    let get_prefix = |word: &[u8]| u32::from_le_bytes([word[0], word[1], word[2], 0]) as usize;
    words
        .iter()
        .for_each(|it| has_prefix[get_prefix(it)] = true);
    let files = fs::read_dir(cluster.get_journal_directory(index)).unwrap();
    // A segment can be renamed during the listing.
    let contents = files.filter_map(|file| fs::read(file.ok()?.path()).ok());
    let is_match = |window: &&[u8]| has_prefix[get_prefix(window)] && words.contains(window);
    contents
        .map(|content| content.windows(8).filter(is_match).count())
        .sum()
}

/// Returns whether the erasure is finished.
async fn request_erasure(cluster: &LogCluster, index: usize) -> bool {
    let request = EraseTenant {
        tenant: PURGED_TENANT,
    };
    let address = &cluster.nodes[index].address;
    matches!(
        cluster.client.send_request(address, &request).await,
        Ok(true)
    )
}

/// Lets `other_log` commit until every node has finished.
async fn erase_tenant(cluster: &LogCluster, other_log: &mut TestLog) {
    let poll = async {
        while futures::future::join_all((0..3).map(|index| request_erasure(cluster, index))).await
            != [true; 3]
        {
            other_log.commit_frames(3, 800).await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    wait_for("the tenant is erased", poll).await;
}

async fn check_other_log(cluster: &mut LogCluster, log: &mut TestLog) {
    for index in 0..3 {
        cluster.restart_node(index).await;
    }
    log.check_log(cluster).await;
    cluster.store_admin.clear_faults().await.unwrap();
    log.wait_until_archived(cluster, 0).await;
    log.check_archive(cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn frames_between_unarchived_ones_are_erased_across_restarts() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let mut purged = start_purged_log(&cluster).await;
    let mut other = start_random_log(&cluster, 0).await;
    cluster.start_outage(Some("log/".into())).await;
    for _ in 0..100 {
        purged.append_frame(800);
        other.commit_frames(1, 30_000).await;
    }
    purged.wait_for_commit().await;
    purged.close_writer().await;
    for index in 0..3 {
        let is_complete = |status: log_protocol::Status| status.end.lsn == purged.end_lsn;
        cluster
            .wait_for_status(index, &purged.spec, is_complete)
            .await;
        assert!(count_stored_words(&cluster, index, &purged) > 9000);
    }
    for index in 0..2 {
        assert!(!request_erasure(&cluster, index).await);
    }
    cluster.restart_node(0).await;
    erase_tenant(&cluster, &mut other).await;
    for index in 0..3 {
        assert_eq!(count_stored_words(&cluster, index, &purged), 0);
    }
    check_other_log(&mut cluster, &mut other).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn frames_in_reclaimed_and_recycled_segments_are_erased_beside_a_writer() {
    let mut cluster = LogCluster::start(|settings| settings.disk_budget_bytes = 32 << 20).await;
    let mut purged = start_purged_log(&cluster).await;
    let mut other = start_random_log(&cluster, 0).await;
    for _ in 0..400 {
        purged.append_frame(800);
        other.commit_frames(1, 30_000).await;
    }
    purged.wait_for_commit().await;
    purged.close_writer().await;
    other.wait_until_archived(&cluster, 0).await;
    // This much moves the start past the purged frames, and overwrites only some of them.
    other.commit_frames(40, 100_000).await;
    assert!(count_stored_words(&cluster, 0, &purged) > 0);
    erase_tenant(&cluster, &mut other).await;
    for index in 0..3 {
        assert_eq!(count_stored_words(&cluster, index, &purged), 0);
    }
    check_other_log(&mut cluster, &mut other).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn retired_journal_is_deleted() {
    let cluster = LogCluster::start(|_| {}).await;
    let retired = cluster.get_journal_directory(0).with_extension("retired");
    crate::harness::copy_directory(&cluster.get_journal_directory(0), &retired);
    assert!(request_erasure(&cluster, 0).await);
    assert!(!retired.exists());
}
