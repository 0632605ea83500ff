//! An outage of the object store costs restores, and nothing else until a log disk is full.

use std::time::{Duration, Instant};

use bench::ledger::choose_instant;
use test_cluster::{TestCluster, get_current_time, wait_for_value};
use tokio::time::sleep;

use crate::support::*;

const MEBIBYTE: u64 = 1 << 20;
/// Each node's limit on its peak resident memory, given the buffer sizes that the test sets.
const MEMORY_LIMITS: [(&str, u64); 6] = [
    ("log-1", 256 * MEBIBYTE),
    ("log-2", 256 * MEBIBYTE),
    ("log-3", 256 * MEBIBYTE),
    ("page-1", 512 * MEBIBYTE),
    ("compute-1", 256 * MEBIBYTE),
    ("controller-1", 128 * MEBIBYTE),
];

async fn expect_refused_restore(cluster: &TestCluster, database: &Database) {
    let time = get_current_time();
    let failure = cluster
        .try_restore_branch(&database.branch, time)
        .await
        .unwrap_err();
    assert_eq!(failure.get_code(), "time_out_of_range", "{failure:?}");
    assert!(
        failure
            .get_message()
            .contains("past the last archived point"),
        "{failure:?}"
    );
    let nearest = failure.error["nearest_reachable"].as_str().unwrap();
    assert!(nearest.parse::<jiff::Timestamp>().unwrap() < time);
}

/// The log up to `time` is archived, but the new branch cannot be recorded.
async fn expect_unavailable_restore(
    cluster: &TestCluster,
    database: &Database,
    time: jiff::Timestamp,
) {
    let start = Instant::now();
    let failure = cluster
        .try_restore_branch(&database.branch, time)
        .await
        .unwrap_err();
    println!(
        "refused after {:.0?}: {}",
        start.elapsed(),
        failure.get_message()
    );
    assert_eq!(failure.get_code(), "unavailable", "{failure:?}");
    assert!(
        failure.get_message().contains("catalog is unavailable"),
        "{failure:?}"
    );
}

/// Kills the compute under `load`, and then restarts it cleanly.
async fn restart_compute(cluster: &TestCluster, database: &Database, load: bench::ledger::Load) {
    cluster
        .run_command(&["compute", "restart", "ledger", "main", "--kill"])
        .await;
    load.stop_writers().await.unwrap_err();
    database.check_head().await;
    cluster
        .run_command(&["compute", "restart", "ledger", "main"])
        .await;
}

async fn check_outage(duration: Duration, log_rate: f64) {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_LOG_MEMORY_BUDGET", "256MiB")
        .with_environment("BUNTING_PAGE_MEMORY_BUDGET", "512MiB")
        .with_environment("BUNTING_WRITE_BUFFER_SIZE", select_size("16MiB", "256MiB"))
        .with_environment("BUNTING_MEMTABLE_SIZE", select_size("4MiB", "64MiB"))
        .with_environment("BUNTING_INGEST_LAG_MAX", select_size("16MiB", "256MiB"))
        .start()
        .await;
    let database = Database::create(&cluster, select_size(2000, 20_000), 16).await;
    let load = database.start_load(log_rate).await;
    database.wait_for_log(log_rate).await;
    let archived_time = get_current_time();
    database.wait_for_log(log_rate / 10.0).await;
    cluster.show_branch(&database.branch).await;
    let start_lsn = read_flushed_lsn(&database.branch.connect_client().await).await;
    cluster.inject_faults(&["--outage"]).await;
    let (start, start_time) = (Instant::now(), get_current_time());

    sleep(duration / 2).await;
    restart_compute(&cluster, &database, load).await;
    let load = database.start_load(log_rate).await;
    tokio::join!(
        expect_refused_restore(&cluster, &database),
        expect_unavailable_restore(&cluster, &database, archived_time),
        sleep(duration / 2)
    );
    database.wait_for_log(log_rate).await;
    let client = database.branch.connect_client().await;
    // No load ran during the restarts, so the outage lasts until that log is made up for.
    let expected_lsn = start_lsn + (log_rate * duration.as_secs_f64()) as u64;
    while read_flushed_lsn(&client).await < expected_lsn {
        database.wait_for_log(log_rate / 4.0).await;
    }
    let (end_lsn, outage_duration) = (read_flushed_lsn(&client).await, start.elapsed());
    let (end_time, recovery_start) = (get_current_time(), Instant::now());
    cluster.clear_faults().await;

    let archived_lsn = wait_for_value("the archive catches up", LONG_TIMEOUT, async || {
        Some(database.find_archive_end(&cluster).await).filter(|lsn| *lsn >= end_lsn)
    });
    let (archived_lsn, recovery_duration) = (archived_lsn.await, recovery_start.elapsed());
    let write_rate = (end_lsn - start_lsn) as f64 / outage_duration.as_secs_f64();
    let catch_up_rate = (archived_lsn - start_lsn) as f64 / recovery_duration.as_secs_f64();
    println!(
        "outage of {outage_duration:.0?} at {:.1} MB/s; archived in {recovery_duration:.1?} at {:.0} MB/s, {:.1} times the write rate",
        write_rate / MEGABYTE,
        catch_up_rate / MEGABYTE,
        catch_up_rate / write_rate
    );
    load.stop_writers().await.unwrap();
    for (name, limit) in MEMORY_LIMITS {
        let peak_bytes = cluster.get_process(name).read_peak_memory_bytes().unwrap();
        let (cpu_time, _) = cluster.get_process(name).read_cpu_times().unwrap();
        println!(
            "{name}: peak memory {} MiB, {cpu_time:.1?} of CPU",
            peak_bytes / MEBIBYTE
        );
        assert!(
            peak_bytes <= limit,
            "{name} used {peak_bytes} bytes; the limit is {limit}"
        );
    }
    let branches = cluster.run_command(&["branch", "list", "ledger"]).await;
    assert_eq!(
        branches["branches"].as_array().unwrap().len(),
        1,
        "{branches}"
    );
    wipe_caches(&cluster).await;
    database.check_head().await;
    let times = (0..4).map(|_| choose_instant(start_time, end_time));
    database.check_restores(&cluster, times.collect()).await;
    cluster.run_command(&["verify", "ledger"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_and_restarts_continue_through_an_outage_at_a_high_rate() {
    let (seconds, rate) = select_size((8, 5.0), (60, 40.0));
    check_outage(Duration::from_secs(seconds), rate * MEGABYTE).await;
}

/// Even the short run outlasts the object client's timeout of 30 s.
#[tokio::test(flavor = "multi_thread")]
async fn commits_and_restarts_continue_through_a_long_outage() {
    let (seconds, rate) = select_size((35, 0.5), (600, 5.0));
    check_outage(Duration::from_secs(seconds), rate * MEGABYTE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn full_log_disk_stalls_the_writer_and_loses_nothing() {
    const BUDGET_BYTES: u64 = 48 * MEBIBYTE;
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_LOG_DISK_BUDGET", BUDGET_BYTES)
        .start()
        .await;
    let database = Database::create(&cluster, 1000, 4).await;
    let start_time = get_current_time();
    cluster.inject_faults(&["--outage", "--method=PUT"]).await;
    let start_lsn = read_flushed_lsn(&database.branch.connect_client().await).await;
    let load = database.start_load(20.0 * MEGABYTE).await;
    database.wait_for_log(BUDGET_BYTES as f64 / 3.0).await;
    wait_for_value("commits stall", LONG_TIMEOUT, async || {
        let commit_count = database.ledger.count_acknowledged();
        sleep(Duration::from_secs(3)).await;
        for name in LOG_NODES {
            let byte_count = sum_file_bytes(&cluster.get_node(name).data_dir);
            assert!(
                byte_count <= BUDGET_BYTES + MEBIBYTE,
                "{name} holds {byte_count} bytes"
            );
        }
        (database.ledger.count_acknowledged() == commit_count).then_some(())
    })
    .await;
    let stall_time = get_current_time();
    assert!(database.find_archive_end(&cluster).await <= start_lsn);
    cluster.restart_node("log-1").await;

    cluster.clear_faults().await;
    database.wait_for_log(BUDGET_BYTES as f64 / 2.0).await;
    load.stop_writers().await.unwrap();
    wipe_caches(&cluster).await;
    database.check_head().await;
    let times = vec![choose_instant(start_time, stall_time), stall_time];
    database.check_restores(&cluster, times).await;
    cluster.run_command(&["verify", "ledger"]).await;
}

fn sum_file_bytes(path: &std::path::Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .map(|entry| sum_file_bytes(&entry.path()))
            .sum(),
        Err(_) => path.metadata().map_or(0, |metadata| metadata.len()),
    }
}
