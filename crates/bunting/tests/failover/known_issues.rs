//! Expected failures: each test asserts the right result for one of the README's known issues.

use crate::workload::configure_cluster;
use std::time::Duration;
use test_cluster::TestCluster;
use tokio::time::{sleep, timeout};

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a passed session hangs on a paused host")]
async fn session_on_a_paused_host_ends_at_the_failover() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let session = main.connect_client().await;
    let details = cluster.show_branch(&main).await;
    cluster.pause_node(details["compute"]["host"].as_str().unwrap());
    main.wait_for_connection().await;
    let result = timeout(Duration::from_secs(10), session.batch_execute("SELECT")).await;
    assert!(
        result.is_ok(),
        "known issue: a passed session hangs on a paused host"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a read ignores its timeout without a log quorum")]
async fn statement_timeout_ends_a_read_without_a_log_quorum() {
    let cluster = TestCluster::start().await;
    let session = cluster.create_tenant("shop").await.connect_client().await;
    session
        .batch_execute("SET statement_timeout = '1s'")
        .await
        .unwrap();
    cluster.kill_node("log-1");
    cluster.kill_node("log-2");
    // Outlasts the read lease.
    sleep(Duration::from_secs(2)).await;
    let result = timeout(Duration::from_secs(10), session.batch_execute("SELECT")).await;
    assert!(
        result.is_ok(),
        "known issue: a read ignores its timeout without a log quorum"
    );
}
