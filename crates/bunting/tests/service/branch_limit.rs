//! Deleted branches count toward a tenant's limit for the whole retention window.

use std::sync::Arc;

use catalog::{BranchRecord, Catalog, OperationId};
use test_cluster::{TestCluster, query_i64};
use types::BranchId;

/// 500 branches an hour, each live for a day and then recoverable for seven.
const BRANCH_COUNT: u64 = 500 * 24 * 8;

#[tokio::test(flavor = "multi_thread")]
async fn restore_succeeds_after_a_week_of_500_branches_an_hour() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let statement = "CREATE TABLE items AS SELECT generate_series(1, 100)";
    client.batch_execute(statement).await.unwrap();
    cluster.create_branch(&main, "build").await;
    cluster
        .run_command(&["branch", "delete", "shop", "build"])
        .await;

    cluster.stop_node("controller-1").await;
    let catalog = Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let update = catalog.update_tenant(&tenant, |record| {
        let deleted = record.find_deleted_branch("build")?.clone();
        for index in 1..=BRANCH_COUNT {
            let branch = BranchRecord {
                id: BranchId(index),
                name: format!("build-{index}"),
                creation: OperationId(index),
                fenced_generation: deleted.writer_generation,
                ..deleted.clone()
            };
            record.branches.insert(branch.id, Arc::new(branch));
        }
        Ok(())
    });
    update.await.unwrap();
    cluster.start_all_nodes().await;

    let copy = cluster.restore_branch(&main, "now").await;
    let client = copy.connect_client().await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 100);
}
