//! The page service on a running cluster: shard splits, limits, and reads with empty caches.

mod cold_reads;
mod compaction;
mod coverage;
mod limits;
mod prefetch;
mod shard_split;

use bench::ledger::{Ledger, LoadOptions};
use test_cluster::{Branch, TestCluster, get_current_time, wait_until};

const LOAD: LoadOptions = LoadOptions {
    zipf_exponent: 0.8,
    rate: Some(2000.0),
    is_interactive: false,
};

/// Waits for `commit_count` more commits of a running load, and returns the time after them.
async fn wait_for_commits(ledger: &Ledger, commit_count: usize) -> jiff::Timestamp {
    let expected = ledger.count_acknowledged() + commit_count;
    wait_until("the load commits", async || {
        ledger.count_acknowledged() >= expected
    })
    .await;
    get_current_time()
}

/// Restarts the nodes on empty disks.
async fn empty_caches(cluster: &TestCluster, names: &[&str]) {
    for name in names {
        cluster.stop_node(name).await;
        cluster.wipe_node(name);
    }
    for name in names {
        cluster.start_node(name).await;
    }
}

async fn create_table(branch: &Branch, row_count: u32) {
    let sql = format!(
        "CREATE TABLE items AS
         SELECT id, repeat(md5(id::text), 30) AS payload FROM generate_series(1, {row_count}) id;
         ALTER TABLE items ADD PRIMARY KEY (id)"
    );
    branch
        .connect_client()
        .await
        .batch_execute(&sql)
        .await
        .unwrap();
}
