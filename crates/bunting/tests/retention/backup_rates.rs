//! Measures a backup's throughput, its lag and its effect on commits. See `docs/performance/backup.md`.

use std::time::{Duration, Instant};

use bench::ledger::LoadOptions;
use futures::future::join_all;
use test_cluster::{FaultRule, TestCluster, get_current_time, query_i64, wait_for_value};

use crate::backup::wait_for_backup;
use crate::support::*;

/// A round trip of 80 ms between the regions, and the store's own 20 ms.
const REMOTE_LATENCY_MS: u32 = 100;
const TENANT_COUNT: usize = 6;
/// Hexadecimal digits compress 2:1. Each tenant writes about 200 MB of log.
const BULK_LOAD: &str = "CREATE TABLE t AS SELECT md5(random()::text) || md5(random()::text) \
    || md5(random()::text) || md5(random()::text) || md5(random()::text) FROM generate_series(1, 900000)";
const LOG_POSITION: &str = "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint";
const COMMITS_PER_SECOND: f64 = 5000.0;
const PHASE_DURATION: Duration = Duration::from_secs(11);

async fn delay_backup_store(cluster: &TestCluster) {
    let admin = crate::backup::connect_backup_admin(cluster);
    let rule = FaultRule {
        latency_ms: Some(REMOTE_LATENCY_MS),
        ..FaultRule::default()
    };
    admin.inject_faults(&rule).await.unwrap();
}

async fn read_copied_megabytes(cluster: &TestCluster, prefix: &str) -> f64 {
    let series = format!("bunting_backup_copied_bytes_total{{prefix=\"{prefix}\"}}");
    let metrics = cluster.read_metrics("backup-1").await;
    let value = metrics.lines().find_map(|line| line.strip_prefix(&series));
    value.map_or(0.0, |value| value.trim().parse::<f64>().unwrap() / MEGABYTE)
}

/// Both buckets are remote here, although a backup node is in the region of one.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement, which needs about 12 cores and 6 GB of disk"]
async fn backup_catches_up_after_an_outage() {
    let builder = TestCluster::builder().with_arguments(["--backup"]);
    let cluster = builder.start().await;
    let names = Vec::from_iter((0..TENANT_COUNT).map(|index| format!("tenant-{index}")));
    let branches = join_all(names.iter().map(|name| cluster.create_tenant(name))).await;
    wait_for_backup(&cluster).await;
    cluster.stop_node("backup-1").await;
    let loads = branches.iter().map(async |branch| {
        let client = branch.connect_client().await;
        let start = query_i64(&client, LOG_POSITION).await;
        client.batch_execute(BULK_LOAD).await.unwrap();
        let end = query_i64(&client, LOG_POSITION).await;
        cluster.suspend_compute(branch).await;
        (end - start) as f64 / MEGABYTE
    });
    let log_megabytes: f64 = join_all(loads).await.into_iter().sum();
    wait_for_value("the log is archived", LONG_TIMEOUT, async || {
        let unarchived = cluster.read_metric("log-1", "bunting_log_node_unarchived_bytes");
        (unarchived.await == 0.0).then_some(())
    })
    .await;
    delay_backup_store(&cluster).await;
    let latency = format!("--latency-ms={REMOTE_LATENCY_MS}");
    cluster.inject_faults(&[&latency]).await;
    let (start, mut samples) = (Instant::now(), Vec::new());
    cluster.start_node("backup-1").await;
    let take_samples = async {
        loop {
            samples.push((
                start.elapsed(),
                read_copied_megabytes(&cluster, "log").await,
            ));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = wait_for_backup(&cluster) => {}
        () = take_samples => {}
    }
    let total = samples[samples.len() - 1].1;
    let find_time = |share| samples.iter().find(|it| it.1 >= total * share).unwrap().0;
    println!(
        "{log_megabytes:.0} MB of log, stored as {total:.0} MB: copied after {:.1?}, complete after {:.1?}, \
         {:.0} MB/s from 10% to 90%; {:.0} MB of layers meanwhile",
        find_time(1.0),
        start.elapsed(),
        0.8 * log_megabytes / (find_time(0.9) - find_time(0.1)).as_secs_f64(),
        read_copied_megabytes(&cluster, "layers").await
    );
}

/// Alternates between a running and a paused backup node.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement, which needs about 8 cores"]
async fn backup_keeps_up_with_commits() {
    let cluster = TestCluster::builder()
        .with_arguments(["--backup"])
        .with_environment("BUNTING_MEMTABLE_SIZE", "8MiB")
        .with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "5s")
        .start()
        .await;
    delay_backup_store(&cluster).await;
    let database = Database::create(&cluster, 50_000, 32).await;
    let options = LoadOptions {
        zipf_exponent: 0.5,
        rate: Some(COMMITS_PER_SECOND),
        is_interactive: false,
    };
    let load = database.ledger.start_load(&database.branch.url, options);
    let load = load.await.unwrap();
    for is_running in [true, false, true, false, true, false] {
        if is_running {
            cluster.resume_node("backup-1");
            tokio::time::sleep(Duration::from_secs(3)).await;
        } else {
            cluster.pause_node("backup-1");
        }
        let (start, deadline, mut lag_max) =
            (get_current_time(), Instant::now() + PHASE_DURATION, 0.0);
        while Instant::now() < deadline {
            if is_running {
                let status = cluster.run_command(&["backup", "status"]).await;
                lag_max = status["lag_seconds"]
                    .as_f64()
                    .unwrap_or_default()
                    .max(lag_max);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let commits = database.ledger.find_commits(start, get_current_time());
        let mut latencies =
            Vec::from_iter(commits.iter().map(|it| it.acknowledged_at - it.sent_at));
        latencies.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!(
            "running {is_running}: {} commits, p50 {p50} µs, p99 {p99} µs, lag up to {lag_max:.1} s",
            commits.len()
        );
    }
    cluster.resume_node("backup-1");
    load.stop_writers().await.unwrap();
    wait_for_backup(&cluster).await;
    for prefix in ["log", "layers"] {
        println!(
            "{:.0} MB of {prefix} copied",
            read_copied_megabytes(&cluster, prefix).await
        );
    }
    database.check_head().await;
}
