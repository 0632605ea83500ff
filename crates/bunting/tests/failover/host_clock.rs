//! Restores follow the log nodes' clocks while a compute host's is off by less than the skew limit.

use jiff::SignedDuration;
use test_cluster::{TestClock, TestCluster, get_current_time, query_i64};

async fn check_restores(offset_milliseconds: i64) {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    clock.set_offset(SignedDuration::from_millis(offset_milliseconds));
    cluster.stop_node("compute-1").await;
    cluster
        .start_node_with_environment("compute-1", &clock.get_environment())
        .await;
    let main = cluster.create_tenant("shop").await;
    let client = main.wait_for_connection().await;
    client.batch_execute("CREATE TABLE items ()").await.unwrap();
    let mut times = Vec::new();
    for _ in 0..4 {
        let insertion = client.batch_execute("INSERT INTO items DEFAULT VALUES");
        insertion.await.unwrap();
        times.push(get_current_time());
    }
    for (row_count, time) in (1..).zip(times) {
        let copy = cluster.restore_branch(&main, time).await;
        let reader = copy.wait_for_connection().await;
        let query = "SELECT count(*) FROM items";
        assert_eq!(query_i64(&reader, query).await, row_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_holds_an_acknowledged_commit_although_the_host_clock_is_ahead() {
    check_restores(300).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_omits_a_later_commit_although_the_host_clock_is_behind() {
    check_restores(-300).await;
}
