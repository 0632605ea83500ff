//! A purged tenant's rows leave the disks of the log nodes.

use test_cluster::{TestCluster, query_i64, wait_for_value, wait_until};

use crate::support::LONG_TIMEOUT;

const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];

/// Returns whether the journal of node `name` holds any part of `value`, which sectors can split.
fn has_value(cluster: &TestCluster, name: &str, value: &[u8]) -> bool {
    let parts = [0, 100].map(|start| &value[start..start + 16]);
    let files = cluster.get_node(name).data_dir.join("journal").read_dir();
    let mut contents = files
        .unwrap()
        .filter_map(|file| std::fs::read(file.ok()?.path()).ok());
    // Comparing whole sectors with zeros is fast in an unoptimized test.
    contents.any(|content| {
        let mut sectors = content.chunks(512).filter(|sector| *sector != [0; 512]);
        sectors.any(|sector| sector.windows(16).any(|window| parts.contains(&window)))
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn log_node_that_returns_after_the_purge_has_ended_erases_the_rows() {
    let builder = TestCluster::builder().with_environment("BUNTING_LOG_REPAIR_DELAY", "1s");
    let cluster = builder.with_arguments(["--retention", "5s"]).start().await;
    let other = cluster.create_tenant("other").await.connect_client().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    let value: Vec<u8> = (0..1500).map(|_| rand::random()).collect();
    let outage = ["--outage", "--method=PUT", "--prefix=log/"];
    cluster.inject_faults(&outage).await;
    other
        .batch_execute("CREATE TABLE items AS SELECT 1")
        .await
        .unwrap();
    client
        .batch_execute("CREATE TABLE people (secret bytea)")
        .await
        .unwrap();
    client
        .execute("INSERT INTO people VALUES ($1)", &[&value])
        .await
        .unwrap();
    wait_until("each journal has the value", async || {
        LOG_NODES
            .iter()
            .all(|name| has_value(&cluster, name, &value))
    })
    .await;

    cluster.kill_node("log-3");
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;
    let objects = cluster.connect_object_store();
    let is_empty = async |prefix| objects.list_objects(prefix).await.unwrap().is_empty();
    let is_purged = async || is_empty("catalog/deleted/").await.then_some(());
    wait_for_value(
        "the catalog has forgotten the tenant",
        LONG_TIMEOUT,
        is_purged,
    )
    .await;
    wait_until("the running nodes have erased the value", async || {
        !LOG_NODES[..2]
            .iter()
            .any(|name| has_value(&cluster, name, &value))
    })
    .await;

    cluster.restart_node("controller-1").await;
    cluster.start_node("log-3").await;
    let is_erased = async || is_empty("journal-erasures/").await.then_some(());
    wait_for_value("every node has confirmed", LONG_TIMEOUT, is_erased).await;
    assert!(!has_value(&cluster, "log-3", &value));
    cluster.clear_faults().await;
    assert_eq!(query_i64(&other, "SELECT count(*) FROM items").await, 1);
}
