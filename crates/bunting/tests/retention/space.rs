//! Stored bytes under a steady load, and after a tenant's deletion.

use std::time::{Duration, Instant};

use test_cluster::{Method, TestCluster};

use crate::support::*;

const WINDOW_COUNT: usize = 3;
const SAMPLES_PER_WINDOW: usize = 20;
const PREFIXES: [&str; 3] = ["log", "layers", "manifests"];

#[derive(Clone, Copy, Debug)]
struct Sample {
    lsn: u64,
    /// By prefix.
    stored_bytes: [u64; 3],
    written_bytes: u64,
    verified_bytes: f64,
}

async fn take_sample(cluster: &TestCluster, database: &Database, lsn: u64) -> Sample {
    let statistics = cluster.get_object_store_statistics().await;
    let mut stored_bytes = [0; 3];
    for (byte_count, prefix) in stored_bytes.iter_mut().zip(PREFIXES) {
        *byte_count = database
            .list_objects(cluster, prefix)
            .await
            .iter()
            .map(|it| it.size)
            .sum();
    }
    Sample {
        lsn,
        stored_bytes,
        verified_bytes: cluster
            .read_metric("page-1", "bunting_page_horizon_verified_bytes_total")
            .await,
        written_bytes: statistics.sum_by(Some(Method::Put), None, |counter| counter.byte_count),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_bytes_level_off_and_deleting_the_tenant_removes_them() {
    let (seconds, rate, account_count) = select_size((10, 1.0, 200), (480, 5.0, 20_000));
    check_space(seconds, rate * MEGABYTE, account_count).await;
}

/// The table is large next to the window's log, so epochs are long and their history is merged.
#[tokio::test(flavor = "multi_thread")]
async fn stored_bytes_of_a_larger_table_level_off() {
    let (seconds, rate, account_count) = select_size((8, 2.0, 1000), (120, 40.0, 200_000));
    check_space(seconds, rate * MEGABYTE, account_count).await;
}

async fn check_space(seconds: u64, log_rate: f64, account_count: i32) {
    let retention = Duration::from_secs(seconds);
    let defaults = TestCluster::builder().with_arguments([format!("--retention={seconds}s")]);
    let cluster = select_size(configure_cleanup(retention), defaults)
        .start()
        .await;
    let database = Database::create(&cluster, account_count, 16).await;
    let client = database.branch.connect_client().await;
    let load = database.start_load(log_rate).await;
    let (start, mut samples) = (Instant::now(), Vec::new());
    for index in 0..=WINDOW_COUNT * SAMPLES_PER_WINDOW {
        let due_at = start + retention.mul_f64(index as f64 / SAMPLES_PER_WINDOW as f64);
        tokio::time::sleep_until(due_at.into()).await;
        samples.push(take_sample(&cluster, &database, read_flushed_lsn(&client).await).await);
    }
    println!(
        "window, MB of log in it, stored per byte of log (archive, mean, maximum), written, verified"
    );
    for (index, samples) in samples
        .windows(SAMPLES_PER_WINDOW + 1)
        .step_by(SAMPLES_PER_WINDOW)
        .enumerate()
    {
        let (first, last) = (samples[0], samples[SAMPLES_PER_WINDOW]);
        let log_bytes = (last.lsn - first.lsn) as f64;
        let totals = samples
            .iter()
            .map(|sample| sample.stored_bytes.iter().sum::<u64>());
        let archive_bytes: u64 = samples.iter().map(|sample| sample.stored_bytes[0]).sum();
        println!(
            "{}, {:.0}, {:.2}, {:.2}, {:.2}, {:.2}, {:.2}",
            index + 1,
            log_bytes / MEGABYTE,
            (archive_bytes / samples.len() as u64) as f64 / log_bytes,
            (totals.clone().sum::<u64>() / samples.len() as u64) as f64 / log_bytes,
            totals.max().unwrap() as f64 / log_bytes,
            (last.written_bytes - first.written_bytes) as f64 / log_bytes,
            (last.verified_bytes - first.verified_bytes) / log_bytes,
        );
    }

    // Without cleanup the total would be three windows' worth. How far cleanup lags depends on the
    // machine, so the load continues until a sample is within the limit.
    let window_bytes = log_rate * retention.as_secs_f64();
    test_cluster::wait_until(
        "at most 2.4 bytes are stored per byte of log in the window",
        async || {
            let sample = take_sample(&cluster, &database, 0).await;
            sample.stored_bytes.iter().sum::<u64>() as f64 <= 2.4 * window_bytes
        },
    )
    .await;
    load.stop_writers().await.unwrap();
    wipe_caches(&cluster).await;
    database.check_head().await;
    cluster.run_command(&["verify", "ledger"]).await;
    delete_tenant(&cluster, &database).await;
}
