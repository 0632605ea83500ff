//! A confirmed limit of the log's rate does not depend on the compute's task.

use std::{fs, time::Duration};

use test_cluster::{TestCluster, wait_until};
use tokio::time::timeout;

use crate::partial_failures::restart_with_io_faults;

#[tokio::test(flavor = "multi_thread")]
async fn lower_log_rate_applies_while_a_memory_sample_blocks() {
    let cluster = TestCluster::start().await;
    let stall_file = cluster.get_scratch_directory().join("stall");
    let stall_path = stall_file.to_str().unwrap();
    restart_with_io_faults(&cluster, "compute-1", "STATUS_STALL_FILE", stall_path).await;
    let main = cluster.create_tenant("shop").await;
    let client = main.wait_for_connection().await;
    client
        .batch_execute("CREATE TABLE items AS SELECT 1")
        .await
        .unwrap();
    fs::write(&stall_file, "").unwrap();
    wait_until("the sample blocks", async || {
        fs::metadata(&stall_file).unwrap().len() > 0
    })
    .await;
    cluster
        .run_command(&["tenant", "set", "shop", "--log-rate=1"])
        .await;
    let mut commit = std::pin::pin!(client.batch_execute("INSERT INTO items VALUES (2)"));
    let result = timeout(Duration::from_secs(3), &mut commit).await;
    assert!(result.is_err(), "the commit exceeded the rate: {result:?}");
    fs::remove_file(&stall_file).unwrap();
    cluster
        .run_command(&["tenant", "set", "shop", "--log-rate=1GB"])
        .await;
    commit.await.unwrap();
}
