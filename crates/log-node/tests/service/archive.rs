//! Archiving, and reading the log across nodes and archive.

use crate::{
    harness::{LogCluster, START_LSN, wait_for},
    workload::TestLog,
};
use local_s3::{FaultRule, Method};
use log_protocol::{Command, Reply};
use log_reader::{LogReader, ReadBudget, ReadCommitted, ReadOutcome, ShardFilter};
use pg_filter::LogInput;
use rpc::log::ArchiveLog;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use types::{Lsn, ShardId};

const NEVER: Duration = Duration::from_secs(3600);

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn one_member_uploads_full_objects_and_a_request_archives_the_rest() {
    let cluster = LogCluster::start(|settings| {
        (settings.archive_interval, settings.disk_budget_bytes) = (NEVER, 1 << 30);
    })
    .await;
    let mut log = TestLog::start(&cluster, 0).await;
    log.commit_frames(420, 100_000).await;
    let is_two_objects =
        |status: log_protocol::Status| status.archived.lsn >= START_LSN + (31 << 20);
    cluster.wait_for_status(1, &log.spec, is_two_objects).await;
    let head = log
        .client
        .resolve_head(&log_client::CatalogLog::new(log.spec.clone(), 1))
        .await
        .unwrap();
    assert!(head.archived.lsn < log.end_lsn);
    assert_eq!(
        log.client.archive_head(&head).await.unwrap().lsn,
        log.end_lsn
    );
    log.check_archive(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn another_member_takes_over_and_all_learn_the_archived_position() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let mut log = TestLog::start(&cluster, 0).await;
    log.commit_frames(5, 800).await;
    cluster.stop_node(0).await;
    log.commit_frames(50, 800).await;
    log.close_writer().await;
    log.wait_until_archived(&cluster, 1).await;
    log.wait_until_archived(&cluster, 2).await;
    log.check_archive(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn any_running_node_filters_the_archive_for_a_shard_without_a_configuration() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let (mut log, mut wal) = (TestLog::start(&cluster, 0).await, Vec::new());
    let mut encoder = pg_wal::Encoder {
        version: pg_wal::MajorVersion::ALL[0],
        system_identifier: 1,
        boundary: START_LSN,
        last_record_lsn: Lsn::ZERO,
    };
    encoder.append_record(&pg_wal::NewRecord::default(), &mut wal);
    log.append_wal(wal);
    log.wait_for_commit().await;
    log.close_writer().await;
    log.wait_until_archived(&cluster, 0).await;
    cluster.stop_node(0).await;
    let mut addresses = Vec::from_iter(cluster.nodes.iter().map(|node| node.address.clone()));
    // One of the orders asks the stopped node first.
    for _ in 0..addresses.len() {
        addresses.rotate_left(1);
        let filter = ShardFilter {
            shard: ShardId {
                index: 0,
                count: 64,
            },
            splitter_addresses: addresses.clone(),
        };
        let (client, objects) = (cluster.client.clone(), cluster.objects.clone());
        let (budget, key) = (ReadBudget::new(1 << 30), log.spec.key);
        let mut reader =
            LogReader::open(client, objects, budget, key, None, START_LSN, Some(filter));
        let (_, input) = wait_for("a batch arrives", reader.read_input())
            .await
            .unwrap();
        assert!(matches!(input, LogInput::Records(batch) if batch.end_lsn == log.end_lsn));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn uncommitted_tail_is_neither_archived_nor_read() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let mut log = TestLog::start(&cluster, 0).await;
    log.commit_frames(3, 800).await;
    let commit_lsn = log.end_lsn;
    cluster.stop_node(1).await;
    cluster.stop_node(2).await;
    log.append_frame(8000);
    cluster
        .wait_for_status(0, &log.spec, |status| {
            (status.archived.lsn, status.end.lsn) == (commit_lsn, log.end_lsn)
        })
        .await;
    let request = ArchiveLog {
        key: log.spec.key,
        lsn: log.end_lsn,
    };
    assert!(
        cluster
            .client
            .send_request(&cluster.nodes[0].address, &request)
            .await
            .is_err()
    );
    let mut reader = log.open_reader(&cluster, true, commit_lsn);
    assert!(
        timeout(Duration::from_secs(1), reader.read_chunk())
            .await
            .is_err()
    );
    let archive = cluster.open_archive(&log.spec);
    assert_eq!(
        archive.find_contiguous_end(START_LSN).await.unwrap(),
        commit_lsn
    );

    // The other two members elect a writer that replaces the tail, also across a restart.
    log.abandon_writer();
    cluster.stop_node(0).await;
    cluster.start_node(1).await;
    cluster.start_node(2).await;
    log.elect_writer().await;
    cluster.start_outage(Some("log/".into())).await;
    log.commit_frames(20, 800).await;
    cluster.start_node(0).await;
    cluster
        .wait_for_status(0, &log.spec, |status| status.commit.lsn == log.end_lsn)
        .await;
    cluster.restart_node(0).await;
    cluster.stop_node(1).await;
    cluster.stop_node(2).await;
    log.check_reader(&mut reader, commit_lsn).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn archived_position_waits_for_an_earlier_upload_that_fails() {
    let cluster = LogCluster::start(|settings| settings.archive_interval = NEVER).await;
    let mut log = TestLog::start(&cluster, 0).await;
    let (key, first_end) = (log.spec.key, START_LSN + 8000);
    cluster
        .start_outage(Some(format!("log/{key}/{:016x}", first_end.0)))
        .await;
    let mut requests = Vec::new();
    for _ in 0..3 {
        log.commit_frames(1, 8000).await;
        cluster
            .wait_for_status(0, &log.spec, |status| status.commit.lsn == log.end_lsn)
            .await;
        let (client, address) = (cluster.client.clone(), cluster.nodes[0].address.clone());
        let lsn = log.end_lsn;
        requests.push(tokio::spawn(async move {
            client
                .send_request(&address, &ArchiveLog { key, lsn })
                .await
        }));
        sleep(Duration::from_millis(500)).await;
    }
    for request in requests {
        assert!(request.await.unwrap().is_err());
    }
    let archive = cluster.open_archive(&log.spec);
    assert_eq!(
        archive.find_contiguous_end(first_end).await.unwrap(),
        log.end_lsn
    );
    assert_eq!(
        cluster.get_status(0, &log.spec).await.archived.lsn,
        START_LSN
    );
    cluster.store_admin.clear_faults().await.unwrap();
    log.wait_until_archived(&cluster, 0).await;
    log.check_archive(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_node_trims_above_the_archive_while_uploads_fail_and_nodes_restart() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let rule = FaultRule {
        method: Some(Method::Put),
        error_rate: 0.2,
        lost_response_rate: 0.1,
        delayed_write_rate: 0.1,
        ..FaultRule::default()
    };
    cluster.store_admin.inject_faults(&rule).await.unwrap();
    let mut log = TestLog::start(&cluster, 0).await;
    for round in 0..12 {
        log.commit_frames(100, 80_000).await;
        let status = cluster.get_status(round % 3, &log.spec).await;
        let archive_end = cluster
            .open_archive(&log.spec)
            .find_contiguous_end(START_LSN)
            .await;
        assert!(status.archived.lsn <= archive_end.unwrap());
        cluster.restart_node(round % 3).await;
    }
    let request = ReadCommitted {
        shard: None,
        key: log.spec.key,
        start_lsn: START_LSN,
    };
    log.wait_until_archived(&cluster, 0).await;
    let outcome = cluster
        .client
        .send_request(&cluster.nodes[0].address, &request)
        .await;
    assert!(outcome.unwrap() == ReadOutcome::Trimmed);
    log.check_archive(&cluster).await;
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reader_follows_the_log_through_the_loss_of_each_member_and_then_of_all() {
    let mut cluster = LogCluster::start(|_| {}).await;
    let mut log = TestLog::start(&cluster, 0).await;
    log.commit_frames(1, 800).await;
    // A record boundary inside a frame.
    let mut lsn = START_LSN + 400;
    let mut reader = log.open_reader(&cluster, true, lsn);
    for index in 0..3 {
        cluster.stop_node(index).await;
        log.commit_frames(20, 4000).await;
        log.check_reader(&mut reader, std::mem::replace(&mut lsn, log.end_lsn))
            .await;
        cluster.start_node(index).await;
    }
    log.wait_until_archived(&cluster, 0).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
    log.check_log(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reader_reports_a_gap_and_continues_once_it_has_a_configuration() {
    let cluster = LogCluster::start(|settings| settings.archive_interval = NEVER).await;
    let mut log = TestLog::start(&cluster, 0).await;
    log.commit_frames(3, 800).await;
    let mut reader = log.open_reader(&cluster, false, START_LSN);
    reader.get_control().request_lsn(log.end_lsn);
    let error = reader.read_chunk().await.unwrap_err();
    assert!(matches!(
        error,
        log_reader::Error::Missing { lsn: START_LSN, .. }
    ));
    reader
        .get_control()
        .set_configuration(log.spec.configuration.clone());
    while reader.read_chunk().await.is_err() {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn member_that_missed_a_deletion_uploads_nothing() {
    let mut cluster = LogCluster::start(|settings| settings.archive_interval = NEVER).await;
    let mut log = TestLog::start(&cluster, 0).await;
    log.commit_frames(10, 800).await;
    log.close_writer().await;
    cluster.stop_node(0).await;
    for index in 1..3 {
        cluster
            .call_acceptor(index, &log.spec, Command::Delete)
            .await
            .unwrap();
    }
    cluster.nodes[0].settings.archive_interval = Duration::from_secs(1);
    cluster.start_node(0).await;
    wait_for("the member learns of the deletion", async {
        while cluster.call_acceptor(0, &log.spec, Command::Query).await != Ok(Reply::Deleted) {
            sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    assert_eq!(cluster.objects.list_objects("log").await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn uploads_that_take_longer_than_every_initial_timeout_are_confirmed() {
    let cluster = LogCluster::start(|_| {}).await;
    let rule = FaultRule {
        method: Some(Method::Put),
        latency_ms: Some(11_000),
        ..FaultRule::default()
    };
    cluster.store_admin.inject_faults(&rule).await.unwrap();
    let mut log = TestLog::start(&cluster, 0).await;
    log.commit_frames(3, 800).await;
    log.wait_until_archived(&cluster, 0).await;
    log.check_archive(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn last_commit_of_a_writer_that_has_died_is_archived() {
    let cluster = LogCluster::start(|_| {}).await;
    let check_log = async |is_fenced: bool| {
        let mut log = TestLog::start(&cluster, is_fenced.into()).await;
        log.commit_frames(3, 800).await;
        log.abandon_writer();
        if is_fenced {
            let fence = log_client::CatalogLog::new(log.spec.clone(), 2);
            log.client.fence_writers(&fence).await.unwrap();
        }
        log.wait_until_archived(&cluster, 0).await;
        log.check_archive(&cluster).await;
    };
    tokio::join!(check_log(false), check_log(true));
}
