//! A checked load, and an independent view of the object store.

use std::time::Duration;

use bench::ledger::{Depth, Ledger, Load, LoadOptions};
use futures::{StreamExt, stream};
use jiff::Timestamp;
use object_client::ObjectInfo;
use test_cluster::{
    Branch, Builder, Client, NodeState, TestCluster, query_i64, wait_for_value, wait_until,
};

pub const MEGABYTE: f64 = 1e6;
pub const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];
/// For waits that replay or delete much data. A test that passes never waits this long.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(240);
/// Slightly below the real figure, so that a load reaches its stated rate.
const LOG_BYTES_PER_TRANSACTION: f64 = 2450.0;
/// More than the archived log that a node of [`configure_cleanup`] keeps and can still serve.
pub const JOURNAL_RETAINED_BYTES: f64 = 6.0 * MEGABYTE;
const COMMITS_PER_SECOND: f64 = 500.0;
const CONCURRENT_CHECK_COUNT: usize = 4;

pub fn select_size<T>(short: T, full: T) -> T {
    match std::env::var_os("BUNTING_TEST_FULL_SIZE") {
        Some(_) => full,
        None => short,
    }
}

/// Returns a cluster that flushes, compacts and deletes after little data and time.
pub fn configure_cleanup(retention: Duration) -> Builder {
    TestCluster::builder()
        .with_arguments([format!("--retention={}s", retention.as_secs())])
        .with_environment("BUNTING_MEMTABLE_SIZE", "256KiB")
        .with_environment("BUNTING_LOG_DISK_BUDGET", "32MiB")
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .with_environment("BUNTING_LAYER_DELETION_GRACE", "500ms")
        .with_environment("BUNTING_SHARED_BUFFERS", "16MiB")
}

/// A branch and the record of what its clients committed.
#[derive(Clone)]
pub struct Database {
    pub branch: Branch,
    pub ledger: Ledger,
    /// `TENANT_ID/BRANCH_ID`, as in object keys.
    pub infix: String,
}

impl Database {
    pub async fn create(cluster: &TestCluster, account_count: i32, writer_count: usize) -> Self {
        let branch = cluster.create_tenant("ledger").await;
        let ledger = Ledger::create(&branch.url, account_count, writer_count).await;
        Self::new(cluster, branch, ledger.unwrap()).await
    }

    pub async fn new(cluster: &TestCluster, branch: Branch, ledger: Ledger) -> Self {
        let details = cluster.show_branch(&branch).await;
        let ids = ["tenant_id", "branch_id"].map(|name| details[name].as_str().unwrap());
        Self {
            infix: ids.join("/"),
            branch,
            ledger,
        }
    }

    pub async fn start_load(&self, log_bytes_per_second: f64) -> Load {
        let rate = log_bytes_per_second / LOG_BYTES_PER_TRANSACTION;
        let options = LoadOptions {
            zipf_exponent: 0.5,
            rate: Some(rate),
            is_interactive: false,
        };
        let batch_size = (rate / COMMITS_PER_SECOND).ceil() as usize;
        let load = self
            .ledger
            .start_batched_load(&self.branch.url, options, batch_size);
        load.await.unwrap()
    }

    /// Waits until a running load has committed about `byte_count` more bytes of log.
    pub async fn wait_for_log(&self, byte_count: f64) {
        let added_count = (byte_count / LOG_BYTES_PER_TRANSACTION).ceil() as usize;
        let expected = self.ledger.count_acknowledged() + added_count;
        let condition = format!("{added_count} more transactions are acknowledged");
        wait_until(&condition, async || {
            self.ledger.count_acknowledged() >= expected
        })
        .await;
    }

    pub async fn write_log(&self, byte_count: f64) {
        let load = self.start_load(4.0 * MEGABYTE).await;
        self.wait_for_log(byte_count).await;
        load.stop_writers().await.unwrap();
    }

    /// Checks every row, while no load runs.
    pub async fn check_head(&self) {
        let client = self.branch.wait_for_connection().await;
        self.ledger.check_and_reconcile(&client).await.unwrap();
    }

    /// Checks every row of `copy`, and returns the length of each writer's prefix.
    pub async fn check_copy(&self, copy: &Branch, time: Timestamp) -> Vec<usize> {
        let client = copy.wait_for_connection().await;
        let result = self.ledger.check_copy(&client, time, Depth::Full).await;
        result.unwrap_or_else(|error| panic!("{} at {time}: {error:?}", copy.json))
    }

    pub async fn check_restores(&self, cluster: &TestCluster, times: Vec<Timestamp>) {
        let check_restore = async |time| {
            let copy = cluster.restore_branch(&self.branch, time).await;
            self.check_copy(&copy, time).await;
            cluster.suspend_compute(&copy).await;
        };
        stream::iter(times)
            .for_each_concurrent(CONCURRENT_CHECK_COUNT, check_restore)
            .await;
    }

    pub async fn list_objects(&self, cluster: &TestCluster, prefix: &str) -> Vec<ObjectInfo> {
        list_objects(cluster, &format!("{prefix}/{}", self.infix)).await
    }

    /// Returns the start and the end LSN of each log object, ascending by start.
    pub async fn list_log_ranges(&self, cluster: &TestCluster) -> Vec<(u64, u64)> {
        let parse_key = |object: &ObjectInfo| {
            let (end, start) = object.key.rsplit('/').next()?.split_once('-')?;
            let parse = |text| u64::from_str_radix(text, 16).ok();
            parse(start).zip(parse(end))
        };
        let objects = self.list_objects(cluster, "log").await;
        let mut ranges: Vec<_> = objects.iter().map(|it| parse_key(it).unwrap()).collect();
        ranges.sort_unstable();
        ranges
    }

    /// Returns the end of the archive's contiguous prefix, from the object keys alone.
    pub async fn find_archive_end(&self, cluster: &TestCluster) -> u64 {
        let ranges = self.list_log_ranges(cluster).await;
        let extend = |lsn: u64, (start, end)| if start <= lsn { lsn.max(end) } else { lsn };
        ranges
            .into_iter()
            .fold(parse_lsn(&self.branch.json["lsn"]), extend)
    }

    /// Waits until cleanup has deleted the log that had been archived at the call.
    pub async fn wait_for_expiry(&self, cluster: &TestCluster) {
        let last_end = self
            .list_log_ranges(cluster)
            .await
            .iter()
            .map(|range| range.1)
            .max();
        // The object that holds the last commit is kept, so a later commit must follow it.
        let client = self.branch.wait_for_connection().await;
        wait_for_value("cleanup deletes the old log", LONG_TIMEOUT, async || {
            client.batch_execute("SELECT txid_current()").await.unwrap();
            let ranges = self.list_log_ranges(cluster).await;
            ranges
                .iter()
                .all(|range| Some(range.1) > last_end)
                .then_some(())
        })
        .await;
    }
}

pub fn parse_lsn(value: &serde_json::Value) -> u64 {
    let (high, low) = value.as_str().unwrap().split_once('/').unwrap();
    let [high, low] = [high, low].map(|text| u64::from_str_radix(text, 16).unwrap());
    high << 32 | low
}

pub async fn read_flushed_lsn(client: &Client) -> u64 {
    query_i64(client, "SELECT pg_current_wal_flush_lsn() - '0/0'").await as u64
}

pub async fn list_objects(cluster: &TestCluster, prefix: &str) -> Vec<ObjectInfo> {
    cluster
        .connect_object_store()
        .list_objects(prefix)
        .await
        .unwrap()
}

/// Restarts every page node and compute host on an empty disk.
pub async fn wipe_caches(cluster: &TestCluster) {
    stop_and_wipe_caches(cluster);
    cluster.start_all_nodes().await;
}

pub fn stop_and_wipe_caches(cluster: &TestCluster) {
    for node in cluster.open_local_cluster().get_status() {
        if node.name.starts_with("page-") || node.name.starts_with("compute-") {
            if node.state != NodeState::Down {
                cluster.kill_node(&node.name);
            }
            cluster.wipe_node(&node.name);
        }
    }
}

/// Deletes the tenant, and waits until no object key contains its ID.
pub async fn delete_tenant(cluster: &TestCluster, database: &Database) {
    let (tenant_id, _) = database.infix.split_once('/').unwrap();
    cluster
        .run_command(&["tenant", "delete", &database.branch.tenant, "--purge"])
        .await;
    wait_until_deleted(cluster, tenant_id).await;
}

pub async fn wait_until_deleted(cluster: &TestCluster, key_part: &str) {
    let condition = format!("no object key contains {key_part}");
    wait_for_value(&condition, LONG_TIMEOUT, async || {
        let objects = list_objects(cluster, "").await;
        (!objects.iter().any(|object| object.key.contains(key_part))).then_some(())
    })
    .await;
}

pub async fn sleep_randomly(mean: Duration) {
    tokio::time::sleep(mean.mul_f64(rand::random_range(0.0..2.0))).await;
}

/// The cluster needs a short `BUNTING_PARK_AFTER`.
pub async fn park_branch(cluster: &TestCluster, branch: &Branch) {
    cluster.suspend_compute(branch).await;
    let is_parked = async || cluster.show_branch(branch).await["is_parked"] == true;
    wait_until("the log is parked", is_parked).await;
}
