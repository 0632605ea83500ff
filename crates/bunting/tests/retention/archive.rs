//! The archive has no gap, whatever happens to uploads and uploaders.

use std::time::{Duration, Instant};

use bench::ledger::choose_instant;
use log_reader::{ReadCommitted, ReadOutcome};
use rand::seq::SliceRandom;
use test_cluster::{TestCluster, get_current_time, wait_for_value, wait_until};
use types::{BranchKey, Lsn};

use crate::support::*;

/// Asks log nodes whether they still hold a position.
struct TrimProbe {
    client: rpc::Client,
    addresses: [String; 3],
    key: BranchKey,
}

impl TrimProbe {
    fn new(cluster: &TestCluster, database: &Database) -> Self {
        let secret = cluster.open_local_cluster().get_cluster_secret().to_owned();
        let (tenant, branch) = database.infix.split_once('/').unwrap();
        Self {
            client: rpc::Client::new(rpc::Credentials::from_secret(&secret).unwrap()),
            addresses: LOG_NODES.map(|name| cluster.get_node(name).address),
            key: BranchKey {
                tenant: tenant.parse().unwrap(),
                branch: branch.parse().unwrap(),
            },
        }
    }

    async fn count_nodes_that_trimmed(&self, lsn: u64) -> usize {
        let (key, start_lsn) = (self.key, Lsn(lsn));
        let request = ReadCommitted {
            shard: None,
            key,
            start_lsn,
        };
        let timeout = Duration::from_millis(300);
        let calls = self
            .addresses
            .iter()
            .map(|address| self.client.call_with_timeout(address, &request, timeout));
        let outcomes = futures::future::join_all(calls).await;
        let is_trimmed = |outcome: &&_| matches!(outcome, Ok(ReadOutcome::Trimmed));
        outcomes.iter().filter(is_trimmed).count()
    }

    /// Never returns. A node may have trimmed the archive's end only if the archive has grown since.
    async fn check_continuously(&self, cluster: &TestCluster, database: &Database) {
        let mut end = database.find_archive_end(cluster).await;
        loop {
            let trimmed_count = self.count_nodes_that_trimmed(end).await;
            let next_end = database.find_archive_end(cluster).await;
            assert!(
                trimmed_count == 0 || next_end > end,
                "{trimmed_count} log nodes trimmed above the archive's end, {}",
                Lsn(end)
            );
            end = next_end;
        }
    }
}

async fn wait_for_uploader(cluster: &TestCluster) -> &'static str {
    wait_for_value("a log node is uploading", LONG_TIMEOUT, async || {
        let mut names = LOG_NODES;
        names.shuffle(&mut rand::rng());
        for name in names {
            if cluster
                .read_metric(name, "bunting_log_node_running_uploads")
                .await
                > 0.0
            {
                return Some(name);
            }
        }
        None
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_has_no_gap_after_failed_lost_and_reordered_uploads_and_killed_uploaders() {
    let log_rate = select_size(4.0, 40.0) * MEGABYTE;
    let (duration, kill_count_min) = select_size((10, 3), (60, 10));
    // A node keeps an eighth of its budget after archiving it, so these budgets make it trim soon.
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_LOG_DISK_BUDGET", select_size("64MiB", "1GiB"))
        .with_environment("BUNTING_ARCHIVE_INTERVAL", select_size("20ms", "10s"))
        .start()
        .await;
    let database = Database::create(&cluster, select_size(2000, 20_000), 16).await;
    let (client, probe) = (
        database.branch.connect_client().await,
        TrimProbe::new(&cluster, &database),
    );
    let faults = "--method=PUT --prefix=log/ --error-rate=0.2 --throttle-rate=0.05 --lost-response-rate=0.1 --delayed-write-rate=0.1";
    cluster
        .inject_faults(&Vec::from_iter(faults.split(' ')))
        .await;

    let (start_time, start_lsn) = (get_current_time(), read_flushed_lsn(&client).await);
    let (load, start) = (database.start_load(log_rate).await, Instant::now());
    let mut kill_count = 0;
    let kill_uploaders = async {
        while kill_count < kill_count_min || start.elapsed().as_secs() < duration {
            database
                .wait_for_log(log_rate * rand::random_range(1.0..3.0))
                .await;
            let name = wait_for_uploader(&cluster).await;
            cluster.kill_node(name);
            kill_count += 1;
            sleep_randomly(Duration::from_secs(1)).await;
            cluster.start_node(name).await;
        }
        load.stop_writers().await.unwrap();
        let (elapsed, end_lsn) = (start.elapsed(), read_flushed_lsn(&client).await);
        let is_archived = async || database.find_archive_end(&cluster).await >= end_lsn;
        wait_until("the archive has no gap", is_archived).await;
        (end_lsn - start_lsn) as f64 / elapsed.as_secs_f64()
    };
    let achieved_rate = tokio::select! {
        rate = kill_uploaders => rate,
        () = probe.check_continuously(&cluster, &database) => unreachable!(),
    };
    let end_time = get_current_time();
    let is_trimmed = async || probe.count_nodes_that_trimmed(start_lsn).await == 3;
    wait_until(
        "every log node has trimmed the start of the load",
        is_trimmed,
    )
    .await;
    let statistics = cluster.get_object_store_statistics().await;
    let fault_count = statistics.sum_by(None, Some("log"), |counter| counter.fault_count);
    assert!(fault_count > 0);
    println!(
        "{:.1} MB/s of log, {fault_count} upload faults, {kill_count} uploaders killed",
        achieved_rate / MEGABYTE
    );
    cluster.clear_faults().await;
    cluster.run_command(&["verify", "ledger"]).await;

    // Without layers, every page comes from the archive.
    stop_and_wipe_caches(&cluster);
    for prefix in ["layers", "manifests"] {
        cluster
            .connect_object_store()
            .delete_prefix(prefix)
            .await
            .unwrap();
    }
    cluster.start_all_nodes().await;
    database.check_head().await;
    let times = (0..select_size(10, 100)).map(|_| choose_instant(start_time, end_time));
    let times = times.collect();
    wipe_caches(&cluster).await;
    database.check_restores(&cluster, times).await;
}

/// A segment switch pads the log with up to 16 MiB that belongs to no record.
#[tokio::test(flavor = "multi_thread")]
async fn segment_switches_are_archived_and_restorable() {
    let cluster = TestCluster::start().await;
    let database = Database::create(&cluster, 200, 2).await;
    let operator = cluster.connect_as_operator(&database.branch).await;
    let mut times = Vec::new();
    for _ in 0..3 {
        database.write_log(0.1 * MEGABYTE).await;
        operator
            .batch_execute("SELECT pg_switch_wal()")
            .await
            .unwrap();
        let time = get_current_time();
        database.check_restores(&cluster, vec![time]).await;
        times.push(time);
    }
    wipe_caches(&cluster).await;
    database.check_head().await;
    database.check_restores(&cluster, times).await;
    cluster.run_command(&["verify", "ledger"]).await;
}
