//! The disk budget, reclaim, and recovery of what reclaim has moved.

use crate::{
    harness::{LogCluster, START_LSN},
    workload::TestLog,
};
use futures::{StreamExt, stream};
use log_protocol::{Answer, Command, Reply};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::{Duration, Instant};
use tokio::time::timeout;
use types::Term;

fn assert_within_budget(cluster: &LogCluster) {
    for (index, node) in cluster.nodes.iter().enumerate() {
        assert!(cluster.get_journal_bytes(index) <= node.settings.disk_budget_bytes);
    }
}

/// Its WAL compresses by only a sixteenth, so it fills the journal at about its own length.
pub async fn start_random_log(cluster: &LogCluster, branch_number: u64) -> TestLog {
    let mut log = TestLog::start(cluster, branch_number).await;
    log.constant_lsn_bits = 0b1111 << 6;
    log
}

/// Appends until a commit takes more than five seconds.
async fn commit_until_stalled(log: &mut TestLog) {
    while timeout(Duration::from_secs(5), log.commit_frames(1, 1 << 20))
        .await
        .is_ok()
    {
        assert!(
            log.end_lsn < START_LSN + (64 << 20),
            "the budget must stop the writer"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn full_disk_stops_the_writer_and_loses_nothing() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let mut log = start_random_log(&cluster, 0).await;
    cluster.start_outage(None).await;
    commit_until_stalled(&mut log).await;
    assert!(log.end_lsn > START_LSN + (32 << 20));
    assert_within_budget(&cluster);
    for index in 0..3 {
        cluster.restart_node(index).await;
    }
    cluster.store_admin.clear_faults().await.unwrap();
    log.commit_frames(30, 1 << 20).await;
    log.wait_until_archived(&cluster, 0).await;
    log.check_archive(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn log_that_cannot_be_archived_does_not_stop_the_others() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let mut blocked = start_random_log(&cluster, 0).await;
    let mut busy = start_random_log(&cluster, 1).await;
    let mut idle = start_random_log(&cluster, 2).await;
    idle.commit_frames(1, 800).await;
    idle.close_writer().await;
    cluster
        .start_outage(Some(format!("log/{}", blocked.spec.key)))
        .await;
    for _ in 0..1000 {
        blocked.commit_frames(1, 4000).await;
        busy.commit_frames(1, 200_000).await;
    }
    assert_within_budget(&cluster);
    commit_until_stalled(&mut blocked).await;
    busy.commit_frames(200, 100_000).await;
    for index in 0..3 {
        cluster.restart_node(index).await;
    }
    cluster.store_admin.clear_faults().await.unwrap();
    for log in [&mut blocked, &mut busy, &mut idle] {
        log.elect_writer().await;
        log.wait_until_archived(&cluster, 0).await;
        log.check_archive(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn frame_larger_than_a_segment_survives_a_restart() {
    let mut cluster = LogCluster::start(|settings| settings.disk_budget_bytes = 256 << 20).await;
    let mut log = start_random_log(&cluster, 0).await;
    cluster.start_outage(Some("log/".into())).await;
    for length in [8, 40 << 20, 8] {
        log.commit_frames(1, length).await;
    }
    for index in 0..3 {
        cluster.restart_node(index).await;
    }
    log.check_log(&cluster).await;
    cluster.store_admin.clear_faults().await.unwrap();
    log.wait_until_archived(&cluster, 0).await;
    log.check_archive(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn logs_stay_exact_through_random_restarts_elections_and_relocation() {
    let seed = std::env::var("BUNTING_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = LogCluster::start(|settings| settings.disk_budget_bytes = 32 << 20).await;
    let mut logs = Vec::new();
    for branch_number in 0..4 {
        logs.push(start_random_log(&cluster, branch_number).await);
    }
    cluster
        .start_outage(Some(format!("log/{}", logs[0].spec.key)))
        .await;
    for _ in 0..12 {
        let stopped_index = random.random_range(0..3);
        for step in 0..400 {
            let log_index = random.random_range(0..logs.len());
            let length_max = if log_index == 0 { 500 } else { 10_000 };
            logs[log_index].append_frame(8 * random.random_range(1..length_max));
            if random.random_bool(0.3) {
                logs[log_index].wait_for_commit().await;
            }
            if step == 200 {
                cluster.stop_node(stopped_index).await;
            }
        }
        let log = &mut logs[random.random_range(0..2)];
        let other_index = (stopped_index + 1) % 3;
        cluster.stop_node(other_index).await;
        // Only one member gets this frame, which the next writer may replace.
        log.append_frame(800);
        tokio::time::sleep(Duration::from_millis(20)).await;
        log.abandon_writer();
        let last_index = (stopped_index + 2) % 3;
        cluster.stop_node(last_index).await;
        let disks: Vec<_> = cluster.nodes.iter().map(|node| node.disk).collect();
        cluster.start_node(stopped_index).await;
        cluster.start_node(other_index).await;
        log.elect_writer().await;
        cluster.start_node(last_index).await;
        assert!(cluster.nodes.iter().map(|node| node.disk).eq(disks));
        log.commit_frames(1, 8).await;
        assert_within_budget(&cluster);
    }
    cluster.store_admin.clear_faults().await.unwrap();
    for log in &mut logs {
        log.wait_for_commit().await;
        log.check_log(&cluster).await;
        log.wait_until_archived(&cluster, 0).await;
        log.check_archive(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn votes_of_114_000_idle_logs_survive_reclaim_and_a_restart() {
    const LOG_COUNT: u64 = 114_000;
    let mut cluster = LogCluster::start(|settings| settings.disk_budget_bytes = 512 << 20).await;
    let count_granted_votes = async |cluster: &LogCluster| {
        let votes = stream::iter(1..=LOG_COUNT).map(async |number| {
            let (spec, term) = (cluster.build_spec(number), Term(number));
            match cluster
                .call_acceptor(0, &spec, Command::Vote { term })
                .await
            {
                Ok(Reply::Answered { status, answer, .. }) if status.term == term => {
                    u64::from(matches!(answer, Answer::VoteGranted(_)))
                }
                reply => panic!("{reply:?}"),
            }
        });
        votes
            .buffer_unordered(512)
            .collect::<Vec<_>>()
            .await
            .into_iter()
            .sum::<u64>()
    };
    assert_eq!(count_granted_votes(&cluster).await, LOG_COUNT);
    cluster.restart_node(0).await;
    let mut log = start_random_log(&cluster, 0).await;
    let segment_after_votes = cluster.get_journal_directory(0).join(format!("{:016x}", 5));
    log.commit_frames(60, 1 << 20).await;
    while segment_after_votes.exists() {
        log.commit_frames(1, 1 << 20).await;
    }
    let start = Instant::now();
    cluster.restart_node(0).await;
    cluster.get_status(0, &log.spec).await;
    println!("the restart took {:?}", start.elapsed());
    assert_eq!(count_granted_votes(&cluster).await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn outage_with_more_appends_than_the_index_memory_holds_loses_nothing() {
    const INDEX_BYTES: u64 = 64 << 10;
    let mut cluster = LogCluster::start(|settings| {
        (settings.disk_budget_bytes, settings.memory.index_bytes) = (256 << 20, INDEX_BYTES);
    })
    .await;
    let mut log = start_random_log(&cluster, 0).await;
    cluster.start_outage(None).await;
    let commit = async {
        // An append takes 32 bytes of the index.
        for _ in 0..2 * INDEX_BYTES / 32 {
            log.commit_frames(1, 80).await;
        }
    };
    crate::harness::wait_for("all frames are committed", commit).await;
    log.check_log(&cluster).await;
    for index in 0..3 {
        cluster.restart_node(index).await;
    }
    log.check_log(&cluster).await;
    cluster.store_admin.clear_faults().await.unwrap();
    log.wait_until_archived(&cluster, 0).await;
    log.check_archive(&cluster).await;
}
