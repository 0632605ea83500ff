//! The client against real log nodes.

mod support;

use bytes::Bytes;
use log_client::{CatalogLog, StopReason, get_monotonic_time};
use rpc::ErrorKind;
use std::time::Duration;
use support::{START_LSN, TestCluster, Traffic};
use types::Timestamp;

#[tokio::test]
async fn continues_the_log_after_a_restart() {
    let cluster = TestCluster::start(3).await;
    let spec = cluster.build_spec(1, &[0, 1, 2], None);
    cluster.check_log(&spec, START_LSN).await;
    let mut first = cluster.start_writer(&spec, 1).await;
    first.commit_frames(100, 400).await;
    first.writer.close().await;
    let mut second = cluster.start_writer(&spec, 1).await;
    assert_eq!(second.start.end.lsn, first.end_lsn);
    assert!(second.start.term > first.start.term);
    second.commit_frames(3, 20 << 20).await;
    cluster.check_log(&spec, second.end_lsn).await;
    assert_eq!(
        cluster.client.get_archived(&spec).await.unwrap().lsn,
        second.end_lsn
    );
}

#[tokio::test]
async fn commits_past_a_paused_node_which_then_catches_up() {
    let cluster = TestCluster::start(3).await;
    let spec = cluster.build_spec(1, &[0, 1, 2], None);
    let mut writer = cluster.start_writer(&spec, 1).await;
    cluster.set_traffic(0, Traffic::Paused);
    writer.commit_frames(1000, 100_000).await;
    cluster.set_traffic(0, Traffic::Open);
    cluster.set_traffic(1, Traffic::Paused);
    writer.commit_frames(10, 1000).await;
    cluster.check_log(&spec, writer.end_lsn).await;
}

/// With this many writers, each defers its slowest member. Nothing but the timer sends those requests.
#[tokio::test]
async fn many_writers_commit_while_any_one_node_is_paused() {
    let cluster = TestCluster::start(3).await;
    let mut logs = Vec::new();
    for branch_number in 1..=24 {
        let mut spec = cluster.build_spec(1, &[0, 1, 2], None);
        spec.key.branch = types::BranchId(branch_number);
        logs.push((cluster.start_writer(&spec, 1).await, spec));
    }
    for node_index in [0, 1, 2, 1, 0] {
        cluster.set_traffic(node_index, Traffic::Paused);
        for (writer, _) in &mut logs {
            writer.commit_frames(2, 400).await;
        }
        cluster.set_traffic(node_index, Traffic::Open);
    }
    for (writer, spec) in &logs {
        cluster.check_log(spec, writer.end_lsn).await;
    }
}

#[tokio::test]
async fn stalls_without_a_quorum() {
    let cluster = TestCluster::start(3).await;
    let spec = cluster.build_spec(1, &[0, 1, 2], None);
    let mut writer = cluster.start_writer(&spec, 1).await;
    cluster.set_traffic(0, Traffic::Cut);
    cluster.set_traffic(1, Traffic::Paused);
    while writer.writer.has_space() {
        writer.append_frame(1 << 20);
    }
    let observed = writer
        .wait_until(|observed| observed.stall_count >= 2)
        .await;
    assert_eq!(observed.commit_lsn, START_LSN);
    assert_eq!(writer.end_lsn.bytes_since(START_LSN), 64 << 20);
    cluster.set_traffic(0, Traffic::Open);
    writer.wait_for_commit().await;
    cluster.check_log(&spec, writer.end_lsn).await;
}

#[tokio::test]
async fn starts_a_successor_only_after_the_lease_and_fences_its_holder() {
    let cluster = TestCluster::start(3).await;
    let spec = cluster.build_spec(1, &[0, 1, 2], None);
    let mut first = cluster.start_writer(&spec, 1).await;
    let observed = first
        .wait_until(|observed| !observed.lease_expiry.is_zero())
        .await;
    let second = cluster.start_writer(&spec, 2).await;
    assert!(get_monotonic_time() > observed.lease_expiry);
    first.append_frame(100);
    let observed = first
        .wait_until(|observed| observed.stop_reason.is_some())
        .await;
    let term = second.start.term;
    assert_eq!(observed.stop_reason, Some(StopReason::Fenced { term }));
    assert_eq!(observed.commit_lsn, START_LSN);

    let observed = second
        .wait_until(|observed| !observed.lease_expiry.is_zero())
        .await;
    cluster
        .client
        .fence_writers(&CatalogLog::new(spec.clone(), 3))
        .await
        .unwrap();
    assert!(get_monotonic_time() > observed.lease_expiry);
    second.writer.request_lease();
    second
        .wait_until(|observed| observed.stop_reason.is_some())
        .await;
    cluster.check_log(&spec, START_LSN).await;
}

#[tokio::test]
async fn commits_the_tail_of_a_dead_writer_when_reaching_the_head() {
    let cluster = TestCluster::start(3).await;
    let spec = cluster.build_spec(1, &[0, 1, 2], None);
    let mut writer = cluster.start_writer(&spec, 1).await;
    cluster.set_traffic(2, Traffic::Cut);
    writer.commit_frames(50, 1000).await;
    let end_lsn = writer.end_lsn;
    drop(writer);
    cluster.set_traffic(0, Traffic::Cut);
    cluster.set_traffic(2, Traffic::Open);
    cluster.check_log(&spec, end_lsn).await;
}

#[tokio::test]
async fn replaces_every_member_without_fencing_an_idle_or_busy_writer() {
    let cluster = TestCluster::start(6).await;
    let mut spec = cluster.build_spec(1, &[0, 1, 2], None);
    let mut writer = cluster.start_writer(&spec, 1).await;
    for index in 0..3 {
        writer.commit_frames(100, 50_000).await;
        cluster.set_traffic(index, Traffic::Cut);
        let generation = spec.configuration.generation;
        let members = [index, index + 1, index + 2];
        let next_members = members.map(|index| index + 1);
        let joint = cluster.build_spec(generation + 1, &members, Some(&next_members));
        let is_busy = index == 1;
        let log = CatalogLog::new(joint.clone(), 1);
        let (result, ()) = tokio::join!(
            cluster.client.synchronize_members(&log),
            writer.commit_frames(if is_busy { 500 } else { 0 }, 10_000),
        );
        result.unwrap();
        spec = cluster.build_spec(generation + 2, &next_members, None);
        cluster.client.retire_members(&spec, &[]).await.unwrap();
        let error = cluster.client.synchronize_members(&log).await.unwrap_err();
        assert_eq!(rpc::Error::from(error).kind, ErrorKind::Superseded);
    }
    writer.commit_frames(1, 100).await;
    cluster.set_traffic(3, Traffic::Cut);
    cluster.check_log(&spec, writer.end_lsn).await;
}

#[tokio::test]
async fn stops_a_writer_whose_commit_time_is_in_the_future() {
    let cluster = TestCluster::start(3).await;
    let spec = cluster.build_spec(1, &[0, 1, 2], None);
    let writer = cluster.start_writer(&spec, 1).await;
    let time = Timestamp::now() + Duration::from_secs(3600);
    writer
        .writer
        .append_payload(Bytes::from_static(b"commit"), time);
    let observed = writer
        .wait_until(|observed| observed.stop_reason.is_some())
        .await;
    assert_eq!(observed.stop_reason, Some(StopReason::ClockSkew));
    cluster.check_log(&spec, START_LSN).await;
}

#[tokio::test]
async fn keeps_a_deleted_log_deleted() {
    let cluster = TestCluster::start(3).await;
    let spec = cluster.build_spec(1, &[0, 1, 2], None);
    let mut writer = cluster.start_writer(&spec, 1).await;
    cluster.client.delete_log(&spec).await.unwrap();
    writer.append_frame(100);
    let observed = writer
        .wait_until(|observed| observed.stop_reason.is_some())
        .await;
    assert_eq!(observed.stop_reason, Some(StopReason::Deleted));
    let error = cluster
        .client
        .resolve_head(&CatalogLog::new(spec, 1))
        .await
        .unwrap_err();
    assert_eq!(rpc::Error::from(error).kind, ErrorKind::NotFound);
}
