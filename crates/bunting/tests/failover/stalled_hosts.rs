//! A compute host stalls while a branch with unlogged tables runs on it.

use std::time::Duration;

use test_cluster::{TestCluster, query_i64};
use tokio::time::sleep;

use crate::successors::{start_workload, wait_for_successor};
use crate::workload::{Workload, configure_cluster, wait_for_node_state};

const CREATE_TABLE: &str = "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 100)";

async fn count_rows(workload: &Workload) -> i64 {
    let client = workload.main.wait_for_connection().await;
    query_i64(&client, "SELECT count(*) FROM carts").await
}

async fn run_during_stall<T>(
    cluster: &TestCluster,
    host: &str,
    operation: impl Future<Output = T>,
) -> T {
    cluster.pause_node(host);
    let resume_host = async {
        sleep(Duration::from_secs(4)).await;
        cluster.resume_node(host);
        wait_for_node_state(cluster, host, "up").await;
    };
    tokio::join!(operation, resume_host).0
}

#[tokio::test(flavor = "multi_thread")]
async fn failover_and_fence_wait_for_a_stalled_host_with_unlogged_tables() {
    let workload = Workload::start(configure_cluster("--compute-hosts 2")).await;
    let (cluster, host) = (&workload.cluster, workload.get_compute_host().await);
    let client = workload.main.connect_client().await;
    client.batch_execute(CREATE_TABLE).await.unwrap();
    assert_eq!(
        run_during_stall(cluster, &host, count_rows(&workload)).await,
        100
    );

    let host = workload.get_compute_host().await;
    run_during_stall(cluster, &host, cluster.suspend_compute(&workload.main)).await;
    assert_eq!(count_rows(&workload).await, 100);

    for (subject, names) in [("tenant", &["ledger"][..]), ("branch", &["ledger", "main"])] {
        let host = workload.get_compute_host().await;
        let [delete, undelete] =
            ["delete", "undelete"].map(|verb| [&[subject, verb], names].concat());
        run_during_stall(cluster, &host, cluster.run_command(&delete)).await;
        cluster.run_command(&undelete).await;
        assert_eq!(count_rows(&workload).await, 100, "{subject}");
    }

    // A host that stays silent has crashed.
    cluster.pause_node(&workload.get_compute_host().await);
    assert_eq!(count_rows(&workload).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_waits_for_a_stalled_host_with_unlogged_tables() {
    let workload = start_workload().await;
    let cluster = &workload.cluster;
    let client = workload.main.connect_client().await;
    client.batch_execute(CREATE_TABLE).await.unwrap();
    let [writer, _] = wait_for_successor(&workload).await;
    // The successor learns of the table from its next poll.
    sleep(Duration::from_secs(1)).await;
    assert_eq!(
        run_during_stall(cluster, &writer, count_rows(&workload)).await,
        100
    );

    let [writer, _] = wait_for_successor(&workload).await;
    cluster.pause_node("controller-1");
    cluster.pause_node(&writer);
    assert_eq!(count_rows(&workload).await, 0);
}
