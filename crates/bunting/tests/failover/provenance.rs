//! Provenance records and their index, on a page node of the previous release.

use serde_json::Value;
use test_cluster::{
    Branch, TestCluster, get_binary_path, get_earlier_binary_path, query_i64, query_rows,
};

/// Commits three times in one session.
async fn create_table(main: &Branch, name: &str) {
    let client = main.wait_for_connection().await;
    query_rows(&client, &format!("CREATE TABLE {name} (id int)")).await;
    for _ in 0..2 {
        query_rows(&client, &format!("INSERT INTO {name} VALUES (1)")).await;
    }
}

async fn find_event(cluster: &TestCluster, table: &str) -> Value {
    cluster
        .run_command(&["history", "shop", "--table", table])
        .await["events"][0]
        .take()
}

#[tokio::test]
async fn a_page_node_of_the_earlier_release_ignores_provenance() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let main = cluster.create_tenant("shop").await;
    create_table(&main, "unrecorded").await;
    for (binary, node, table, expected_commit_count) in [
        (get_binary_path(), "compute-1", "first", 1),
        (get_binary_path(), "page-1", "second", 3),
        (get_earlier_binary_path(), "page-1", "third", 1),
    ] {
        cluster.stop_node(node).await;
        cluster.set_binary(binary);
        cluster.start_node(node).await;
        create_table(&main, table).await;
        assert_eq!(
            find_event(&cluster, table).await["commit_count"],
            expected_commit_count,
            "{table}"
        );
        let copy = cluster
            .create_branch(&main, table)
            .await
            .connect_client()
            .await;
        assert_eq!(
            query_i64(&copy, &format!("SELECT count(*) FROM {table}")).await,
            2
        );
    }
    cluster.upgrade_all_nodes().await;
    cluster.run_command(&["verify", "shop"]).await;
    assert_eq!(find_event(&cluster, "second").await["commit_count"], 3);
    let event = find_event(&cluster, "unrecorded").await;
    assert_eq!(
        (&event["role"], &event["group"]),
        (&Value::Null, &Value::Null)
    );
}
