//! Disks that come back empty, damaged or old, and restarts that must keep their identity.

use crate::{
    harness::{LogCluster, START_LSN, copy_directory},
    workload::TestLog,
};
use log_client::CatalogLog;
use log_node::{Failure, LogService};
use log_protocol::{Command, Reply};
use log_reader::ReadCommitted;
use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    pin::pin,
    time::Duration,
};
use tokio::time::{sleep, timeout};
use types::{LogSpec, Payload, Term};

const FRAME_WAL_BYTES: u64 = 8000;
/// Exceeds the lease that a restarted node assumes, after which an election could complete.
const STALL_DURATION: Duration = Duration::from_secs(2);

async fn start_with_log() -> (LogCluster, TestLog) {
    let cluster = LogCluster::start(|settings| {
        (settings.memory.cache_bytes, settings.archive_interval) = (0, Duration::from_secs(3600));
    })
    .await;
    let mut log = TestLog::start(&cluster, 0).await;
    log.commit_frames(20, FRAME_WAL_BYTES).await;
    cluster
        .wait_for_status(0, &log.spec, |status| status.commit.lsn == log.end_lsn)
        .await;
    (cluster, log)
}

fn get_first_segment(cluster: &LogCluster) -> PathBuf {
    cluster.get_journal_directory(0).join(format!("{:016x}", 0))
}

/// Flips one bit of the frame that starts the log, in node 0's journal.
fn damage_first_frame(cluster: &LogCluster, log: &TestLog) {
    let path = get_first_segment(cluster);
    let wal = log.build_wal(START_LSN..START_LSN + FRAME_WAL_BYTES);
    let (_, payload) = Payload::compress_wal(START_LSN, wal.into()).into();
    let content = fs::read(&path).unwrap();
    let offset = content
        .windows(16)
        .position(|window| payload.starts_with(window))
        .unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[content[offset] ^ 1], offset as u64)
        .unwrap();
    file.sync_all().unwrap();
}

async fn assert_not_a_member(cluster: &LogCluster, spec: &LogSpec) {
    assert_ne!(cluster.nodes[0].disk, spec.configuration.members[0].disk);
    let vote = Command::Vote {
        term: Term(u64::MAX),
    };
    let reply = match cluster.call_acceptor(0, spec, vote.clone()).await {
        Err(_) => cluster.call_acceptor(0, spec, vote).await,
        reply => reply,
    };
    assert_eq!(reply, Ok(Reply::WrongDisk));
}

/// Leaves nodes 0 and 2 running without the latest commits, and node 1, which has them, stopped.
async fn roll_back_disk() -> (LogCluster, TestLog) {
    let (mut cluster, mut log) = start_with_log().await;
    let journal_directory = cluster.get_journal_directory(0);
    let copy = journal_directory.with_extension("copy");
    copy_directory(&journal_directory, &copy);
    cluster.stop_node(2).await;
    log.commit_frames(5, 800).await;
    cluster
        .wait_for_status(0, &log.spec, |status| status.end.lsn == log.end_lsn)
        .await;
    log.abandon_writer();
    cluster.stop_node(0).await;
    copy_directory(&copy, &journal_directory);
    cluster.stop_node(1).await;
    cluster.start_node(0).await;
    cluster.start_node(2).await;
    (cluster, log)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn empty_disk_is_not_a_member() {
    let (mut cluster, log) = start_with_log().await;
    cluster.stop_node(0).await;
    fs::remove_dir_all(&cluster.nodes[0].settings.data_directory).unwrap();
    cluster.start_node(0).await;
    assert_not_a_member(&cluster, &log.spec).await;
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn damaged_disk_is_not_a_member_after_a_restart() {
    let (mut cluster, log) = start_with_log().await;
    cluster.stop_node(0).await;
    damage_first_frame(&cluster, &log);
    cluster.start_node(0).await;
    assert_not_a_member(&cluster, &log.spec).await;
    assert!(
        cluster
            .get_journal_directory(0)
            .with_extension("retired")
            .exists()
    );
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn damage_that_a_read_finds_is_not_served_and_ends_the_identity() {
    let (mut cluster, log) = start_with_log().await;
    damage_first_frame(&cluster, &log);
    let request = ReadCommitted {
        shard: None,
        key: log.spec.key,
        start_lsn: START_LSN,
    };
    assert!(
        cluster
            .client
            .send_request(&cluster.nodes[0].address, &request)
            .await
            .is_err()
    );
    assert!(matches!(
        cluster.wait_for_failure(0).await,
        Failure::DiskInvalid(_)
    ));
    cluster.start_node(0).await;
    assert_not_a_member(&cluster, &log.spec).await;
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn election_with_an_old_copy_waits_for_the_third_node() {
    let (mut cluster, mut log) = roll_back_disk().await;
    cluster.start_outage(None).await;
    // The first start must not leave a restart record that confirms the second.
    cluster.restart_node(0).await;
    let catalog_log = CatalogLog::new(log.spec.clone(), 1);
    let error = rpc::Error::from(log.client.resolve_head(&catalog_log).await.unwrap_err());
    assert!(
        error
            .to_string()
            .contains("waits for log-1, because log-0 restarted"),
        "{error}"
    );
    {
        let mut election = pin!(log.elect_writer());
        assert!(timeout(STALL_DURATION, &mut election).await.is_err());
        cluster.start_node(1).await;
        election.await;
    }
    log.wait_for_confirmation(&cluster, 0).await;
    cluster.stop_node(1).await;
    log.elect_writer().await;
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn declaring_a_disk_destroyed_releases_a_candidate_that_needs_a_lagging_node() {
    let (mut cluster, mut log) = start_with_log().await;
    cluster.stop_node(0).await;
    log.commit_frames(5, 800).await;
    log.abandon_writer();
    cluster.stop_node(1).await;
    cluster.discard_restart_record(0);
    cluster.start_node(0).await;
    let mut catalog_log = CatalogLog::new(log.spec.clone(), 1);
    catalog_log.destroyed_disks.push(cluster.nodes[1].disk);
    let client = log.client.clone();
    {
        let mut election = pin!(log.elect_writer());
        assert!(timeout(STALL_DURATION, &mut election).await.is_err());
        client.confirm_members(&catalog_log).await.unwrap();
        election.await;
    }
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn restarted_nodes_suffice_if_the_third_has_an_empty_disk() {
    let (mut cluster, mut log) = start_with_log().await;
    log.abandon_writer();
    cluster.stop_node(0).await;
    fs::remove_dir_all(&cluster.nodes[0].settings.data_directory).unwrap();
    for index in [1, 2] {
        cluster.discard_restart_record(index);
        cluster.restart_node(index).await;
    }
    cluster.start_node(0).await;
    log.elect_writer().await;
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn all_nodes_rejoin_after_a_restart_while_the_store_is_down() {
    let (mut cluster, mut log) = start_with_log().await;
    cluster.start_outage(None).await;
    for is_reboot in [false, true] {
        for index in 0..3 {
            cluster.stop_node(index).await;
            if is_reboot {
                cluster.discard_restart_record(index);
            }
        }
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        log.commit_frames(5, 800).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn restart_rejoins_while_another_node_and_the_store_are_down() {
    let (mut cluster, mut log) = start_with_log().await;
    cluster.discard_restart_record(0);
    cluster.restart_node(0).await;
    log.wait_for_confirmation(&cluster, 0).await;
    cluster.start_outage(None).await;
    cluster.stop_node(1).await;
    cluster.restart_node(0).await;
    log.commit_frames(5, 800).await;
    // Node 2 is in its first incarnation, and node 0 in a confirmed one.
    for index in [0, 2, 0] {
        log.abandon_writer();
        cluster.restart_node(index).await;
        log.elect_writer().await;
        log.commit_frames(5, 800).await;
    }
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn new_log_stays_confirmed_after_a_kill_during_its_first_journal_write() {
    let mut cluster = LogCluster::start(|_| {}).await;
    cluster.discard_restart_record(0);
    cluster.restart_node(0).await;
    let version = cluster.get_status(0, &cluster.build_spec(0)).await.version;
    let mut spec = cluster.build_spec(1);
    spec.configuration.initial_incarnations = vec![version.incarnation];
    let user_id = cluster.get_journal_directory(0).metadata().unwrap().uid();
    let disk = cluster.nodes[0].disk;
    let record_path = format!("/dev/shm/bunting-log-{user_id}-{disk}/record-v1");
    let earlier_record = fs::read(&record_path).unwrap();
    assert!(cluster.get_status(0, &spec).await.is_confirmed);
    cluster.stop_node(0).await;
    fs::write(record_path, earlier_record).unwrap();
    cluster.start_node(0).await;
    assert!(cluster.get_status(0, &spec).await.is_confirmed);
    cluster.discard_restart_record(0);
    cluster.restart_node(0).await;
    assert!(!cluster.get_status(0, &spec).await.is_confirmed);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn longer_journal_of_another_run_starts_a_new_incarnation() {
    let (mut cluster, mut log) = start_with_log().await;
    let directory = cluster.get_journal_directory(0);
    let [short_copy, long_copy] = ["short", "long"].map(|name| directory.with_extension(name));
    copy_directory(&directory, &short_copy);
    log.commit_frames(20, 8000).await;
    cluster
        .wait_for_status(0, &log.spec, |status| status.end.lsn == log.end_lsn)
        .await;
    log.abandon_writer();
    let mut incarnations = vec![cluster.get_status(0, &log.spec).await.version.incarnation];
    cluster.stop_node(0).await;
    copy_directory(&directory, &long_copy);
    for copy in [short_copy, long_copy] {
        copy_directory(&copy, &directory);
        cluster.start_node(0).await;
        let status = cluster.get_status(0, &log.spec).await;
        assert!(!status.is_confirmed && !incarnations.contains(&status.version.incarnation));
        incarnations.push(status.version.incarnation);
        cluster.stop_node(0).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn scrub_finds_damage_that_nothing_reads() {
    let (mut cluster, log) = start_with_log().await;
    cluster.nodes[0].settings.scrub_interval = Duration::from_millis(100);
    cluster.restart_node(0).await;
    sleep(Duration::from_millis(500)).await;
    cluster.get_status(0, &log.spec).await;
    damage_first_frame(&cluster, &log);
    let failure = cluster.wait_for_failure(0).await;
    assert!(matches!(failure, Failure::DiskInvalid(_)), "{failure}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn writer_confirms_a_restarted_node_while_the_store_is_down() {
    let (mut cluster, mut log) = start_with_log().await;
    cluster.start_outage(None).await;
    cluster.discard_restart_record(0);
    cluster.restart_node(0).await;
    log.wait_for_confirmation(&cluster, 0).await;
    cluster.stop_node(1).await;
    log.commit_frames(5, 800).await;
    log.elect_writer().await;
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn failed_write_is_fatal_and_never_acknowledged() {
    let (mut cluster, mut log) = start_with_log().await;
    log.abandon_writer();
    cluster.restart_node(0).await;
    // The new service has not opened the segment for writing yet.
    let segment = get_first_segment(&cluster);
    fs::remove_file(&segment).unwrap();
    std::os::unix::fs::symlink("/dev/full", &segment).unwrap();
    for _ in 0..2 {
        let vote = Command::Vote {
            term: Term(u64::MAX),
        };
        assert!(cluster.call_acceptor(0, &log.spec, vote).await.is_err());
    }
    let failure = cluster.wait_for_failure(0).await;
    assert!(
        matches!(&failure, Failure::Fatal(reason) if reason.contains("journal write")),
        "{failure}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn disk_of_another_node_is_refused_and_kept() {
    let (mut cluster, _log) = start_with_log().await;
    let disk = cluster.nodes[0].disk;
    cluster.stop_node(0).await;
    let mut settings = cluster.nodes[0].settings.clone();
    settings.node_name = "log-9".into();
    let result = LogService::start(settings, cluster.client.clone(), cluster.objects.clone()).await;
    let message = result.err().unwrap().to_string();
    assert!(
        message.contains("belongs to node log-0, not to log-9"),
        "{message}"
    );
    cluster.start_node(0).await;
    assert_eq!(cluster.nodes[0].disk, disk);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn start_refuses_a_foreign_journal_and_a_budget_below_its_segments() {
    let mut cluster = LogCluster::start(|settings| settings.disk_budget_bytes = 1 << 30).await;
    cluster.stop_node(0).await;
    cluster.nodes[0].settings.disk_budget_bytes = 32 << 20;
    let error = cluster.open_service(0).await.err().unwrap();
    assert!(error.to_string().contains("--log-disk-budget"), "{error}");

    let directory = cluster.get_journal_directory(0);
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::create_dir_all(directory.join("notes")).unwrap();
    let error = cluster.open_service(0).await.err().unwrap();
    assert!(error.to_string().contains("--data-dir"), "{error}");
    let temporary_directory = directory.with_extension("tmp");
    std::fs::rename(&directory, &temporary_directory).unwrap();
    assert!(cluster.open_service(0).await.is_err());
    assert!(temporary_directory.join("notes").exists());
}
