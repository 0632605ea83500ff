//! File systems that fill before the disk budget does. Each node gets a small one.

use crate::{
    harness::{LogCluster, wait_for},
    reclaim::start_random_log,
};
use std::{fs, path::Path, time::Duration};
use test_cluster::{can_mount_btrfs, enter_mount_namespace, mount_btrfs, mount_tmpfs};
use tokio::time::timeout;

/// Leaves what an earlier release did: sparse segments at the end, and no free space.
fn add_sparse_segments(directory: &Path) {
    let numbers = fs::read_dir(directory)
        .unwrap()
        .filter_map(|file| u64::from_str_radix(file.unwrap().file_name().to_str()?, 16).ok());
    let last_number = numbers.max().unwrap();
    for number in last_number + 1..last_number + 4 {
        let file = fs::File::create(directory.join(format!("{number:016x}")));
        file.unwrap().set_len(1 << 20).unwrap();
    }
    fs::write(directory.with_file_name("filler"), vec![1; 32 << 20]).unwrap_err();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn full_file_system_stalls_the_writer_until_uploads_resume() {
    if !enter_mount_namespace() {
        return;
    }
    let mut cluster = LogCluster::start(|settings| mount_tmpfs(&settings.data_directory)).await;
    let mut log = start_random_log(&cluster, 0).await;
    cluster.start_outage(None).await;
    log.commit_frames(56, 256 << 10).await;
    // Small commits are mostly padding, which makes relocation due.
    while timeout(Duration::from_secs(3), log.commit_frames(1, 80))
        .await
        .is_ok()
    {}
    for index in 0..3 {
        cluster.restart_node(index).await;
    }
    cluster.store_admin.clear_faults().await.unwrap();
    log.commit_frames(30, 1 << 20).await;

    for index in 0..3 {
        cluster.stop_node(index).await;
        add_sparse_segments(&cluster.get_journal_directory(index));
        cluster.start_node(index).await;
    }
    log.commit_frames(30, 1 << 20).await;
    log.wait_until_archived(&cluster, 0).await;
    log.check_archive(&cluster).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn node_reports_a_file_system_that_fills_before_it_has_four_segments() {
    if !enter_mount_namespace() {
        return;
    }
    let mut cluster = LogCluster::start(|settings| mount_tmpfs(&settings.data_directory)).await;
    let monitors = [0, 1].map(|index| cluster.get_service(index).build_monitor());
    let filler = cluster.get_journal_directory(1).with_file_name("filler");
    fs::write(&filler, vec![1; 32 << 20]).unwrap_err();
    let mut log = start_random_log(&cluster, 0).await;
    // A member that connects late skips what is archived, and might need no further segment.
    cluster.start_outage(None).await;
    log.commit_frames(16, 64 << 10).await;
    let wait_for_report = async |expected| {
        while monitors[1].is_device_too_small() != expected {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    wait_for("the node reports its disk", wait_for_report(true)).await;
    assert!(!monitors[0].is_device_too_small());
    fs::remove_file(filler).unwrap();
    wait_for("the report ends", wait_for_report(false)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn full_copy_on_write_file_system_stalls_the_writer_until_uploads_resume() {
    if !can_mount_btrfs() || !enter_mount_namespace() {
        return;
    }
    let mut cluster = LogCluster::start(|settings| mount_btrfs(&settings.data_directory)).await;
    let mut log = start_random_log(&cluster, 0).await;
    cluster.start_outage(None).await;
    for byte_count in [256 << 10, 80] {
        while timeout(Duration::from_secs(5), log.commit_frames(1, byte_count))
            .await
            .is_ok()
        {}
    }
    for index in 0..3 {
        cluster.restart_node(index).await;
    }
    cluster.store_admin.clear_faults().await.unwrap();
    log.commit_frames(60, 1 << 20).await;
    log.wait_until_archived(&cluster, 0).await;
    log.check_archive(&cluster).await;
    for index in 0..3 {
        cluster.stop_node(index).await;
    }
}
