//! An expiry deletes its branch whatever other maintenance is waiting.

use test_cluster::{TestCluster, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn expiry_does_not_wait_for_the_cleanup_of_its_tenant() {
    let cluster = TestCluster::builder()
        .with_arguments(["--retention=5s"])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    // The flush that precedes a horizon then outlasts the test.
    cluster
        .inject_faults(&["--latency-ms=300000", "--method=PUT", "--prefix=layers/"])
        .await;
    let client = main.connect_client().await;
    client.batch_execute("CREATE TABLE items ()").await.unwrap();
    cluster.show_branch(&main).await;
    cluster
        .run_command(&["branch", "expire", "shop", "copy", "--at=15s"])
        .await;
    wait_until("the copy is deleted", async || {
        let list = cluster
            .run_command(&["branch", "list", "shop", "--deleted"])
            .await;
        list["branches"][0]["branch"] == "copy"
    })
    .await;
    cluster.clear_faults().await;
}
