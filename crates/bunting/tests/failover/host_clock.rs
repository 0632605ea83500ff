//! Restores follow the log nodes' clocks while a compute host's is off by less than the skew limit.

use jiff::SignedDuration;
use std::time::Duration;
use test_cluster::{TestClock, TestCluster, get_current_time, query_i64};

const COUNT_QUERY: &str = "SELECT count(*) FROM items";

async fn start_cluster(nodes: &[&str], offset_milliseconds: i64) -> (TestClock, TestCluster) {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    clock.set_offset(SignedDuration::from_millis(offset_milliseconds));
    for node in nodes {
        cluster.stop_node(node).await;
        cluster
            .start_node_with_environment(node, &clock.get_environment())
            .await;
    }
    (clock, cluster)
}

/// Before each commit, the clock of `nodes` steps to the next of `offsets`, in milliseconds.
async fn check_restores(nodes: &[&str], offsets: [i64; 4]) {
    let (clock, cluster) = start_cluster(nodes, offsets[0]).await;
    let main = cluster.create_tenant("shop").await;
    let (writer, reader) = (
        main.wait_for_connection().await,
        main.connect_client().await,
    );
    writer.batch_execute("CREATE TABLE items ()").await.unwrap();
    let mut times = Vec::new();
    for (row_count, offset) in (1..).zip(offsets) {
        // Lets the grants that are in flight arrive before the step.
        tokio::time::sleep(Duration::from_millis(20)).await;
        clock.set_offset(SignedDuration::from_millis(offset));
        times.push((row_count - 1, get_current_time()));
        let acknowledgement = async {
            let insertion = writer.batch_execute("INSERT INTO items DEFAULT VALUES");
            insertion.await.unwrap();
            get_current_time()
        };
        let first_read = async {
            while query_i64(&reader, COUNT_QUERY).await < row_count {}
            get_current_time()
        };
        let (acknowledged_at, read_at) = tokio::join!(acknowledgement, first_read);
        times.push((row_count, acknowledged_at.min(read_at)));
    }
    for (row_count, time) in times {
        let copy = cluster.restore_branch(&main, time).await;
        let reader = copy.wait_for_connection().await;
        assert_eq!(query_i64(&reader, COUNT_QUERY).await, row_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_holds_an_acknowledged_commit_although_the_host_clock_is_ahead() {
    check_restores(&["compute-1"], [300; 4]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_omits_a_later_commit_although_the_host_clock_is_behind() {
    check_restores(&["compute-1"], [-300; 4]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_is_exact_although_a_log_node_shares_the_wrong_clock() {
    check_restores(&["log-1", "compute-1"], [300; 4]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_is_exact_although_the_host_clock_steps_during_a_lease() {
    check_restores(&["compute-1"], [0, 90, -90, 90]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_holds_a_commit_that_follows_a_clock_correction() {
    let (clock, cluster) = start_cluster(&["compute-1"], 0).await;
    let main = cluster.create_tenant("shop").await;
    let (first, second) = (
        main.wait_for_connection().await,
        main.connect_client().await,
    );
    first.batch_execute("CREATE TABLE items ()").await.unwrap();
    clock.set_offset(SignedDuration::from_millis(90));
    let (insertion, time) = tokio::join!(first.batch_execute("CREATE TABLE others ()"), async {
        tokio::time::sleep(Duration::from_millis(20)).await;
        clock.set_offset(SignedDuration::ZERO);
        second
            .batch_execute("INSERT INTO items DEFAULT VALUES")
            .await
            .unwrap();
        get_current_time()
    });
    insertion.unwrap();
    let copy = cluster.restore_branch(&main, time).await;
    assert_eq!(
        query_i64(&copy.wait_for_connection().await, COUNT_QUERY).await,
        1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_omits_a_later_commit_although_the_clock_steps_during_its_wait() {
    let (clock, cluster) = start_cluster(&["compute-1"], -300).await;
    let main = cluster.create_tenant("shop").await;
    let client = main.wait_for_connection().await;
    client.batch_execute("CREATE TABLE items ()").await.unwrap();
    let time = get_current_time();
    let (insertion, ()) = tokio::join!(
        client.batch_execute("INSERT INTO items DEFAULT VALUES"),
        async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            clock.set_offset(SignedDuration::from_millis(-390));
        }
    );
    insertion.unwrap();
    let copy = cluster.restore_branch(&main, time).await;
    assert_eq!(
        query_i64(&copy.wait_for_connection().await, COUNT_QUERY).await,
        0
    );
}
