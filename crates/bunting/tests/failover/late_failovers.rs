//! A compute host that returns while the catalog write of its failover is pending.

use std::time::Duration;

use rpc::controller::{BranchSelector, GetComputeSpec};
use test_cluster::{TestCluster, query_i64, wait_until};
use tokio::time::sleep;

use crate::internal_api::create_client;
use crate::workload::{configure_cluster, wait_for_node_state};

async fn get_assigned_host(cluster: &TestCluster) -> String {
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let branch = tenant.find_live_branch("main").unwrap();
    branch.compute_host.name.clone()
}

/// Pauses the compute's host until the controller has begun a failover under the store's `fault`.
/// Returns whether the branch has moved.
async fn stall_host(cluster: &TestCluster, fault: &[&str]) -> bool {
    let host = get_assigned_host(cluster).await;
    cluster.pause_node(&host);
    wait_for_node_state(cluster, &host, "down").await;
    cluster.inject_faults(fault).await;
    let nodes = cluster.open_local_cluster();
    let controller = nodes.get_node("controller-1").unwrap();
    let address = controller.get_internal_address().to_string();
    let request = GetComputeSpec {
        client_address: None,
        tenant_name: "shop".into(),
        branch: BranchSelector::Name("main".into()),
        failed_version: None,
    };
    let client = create_client(cluster);
    let resume_host = async {
        // Exceeds the controller's wait for the catalog, and its probe of the host.
        sleep(Duration::from_secs(2)).await;
        let count_returns = |log: String| log.matches("node is up").count();
        let return_count = count_returns(cluster.read_log("controller-1"));
        cluster.resume_node(&host);
        wait_until("the host is up", async || {
            count_returns(cluster.read_log("controller-1")) > return_count
        })
        .await;
        sleep(Duration::from_millis(500)).await;
        cluster.clear_faults().await;
    };
    let failover = client.call_with_timeout(&address, &request, test_cluster::WAIT_TIMEOUT);
    let _ = tokio::join!(failover, resume_host);
    // Exceeds the delay of a write that is still in flight.
    sleep(Duration::from_secs(4)).await;
    get_assigned_host(cluster).await != host
}

const CREATE_TABLE: &str = "CREATE TABLE carts AS SELECT generate_series(1, 100)";
const COUNT_ROWS: &str = "SELECT count(*) FROM carts";

#[tokio::test(flavor = "multi_thread")]
async fn host_that_returns_during_an_outage_keeps_its_compute() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let session = cluster.create_tenant("shop").await.connect_client().await;
    session.batch_execute(CREATE_TABLE).await.unwrap();
    // The first outage stops the write that precedes the move, and the second the move itself.
    for prefix in ["--prefix=catalog/", "--prefix=catalog/tenants/"] {
        let has_moved = stall_host(&cluster, &["--outage", "--method=PUT", prefix]).await;
        assert!(!has_moved, "{prefix}");
        assert_eq!(query_i64(&session, COUNT_ROWS).await, 100);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn move_that_is_in_flight_when_its_host_returns_keeps_its_rows() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let session = main.connect_client().await;
    session.batch_execute(CREATE_TABLE).await.unwrap();
    // The store applies a write after half of its latency.
    let fault = [
        "--latency-ms=9000",
        "--method=PUT",
        "--prefix=catalog/tenants/",
    ];
    assert!(stall_host(&cluster, &fault).await);
    cluster
        .run_command(&["compute", "restart", "shop", "main"])
        .await;
    let session = main.wait_for_connection().await;
    assert_eq!(query_i64(&session, COUNT_ROWS).await, 100);
}
