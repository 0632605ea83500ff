//! A log's members return to three zones after an outage.

use test_cluster::{query_i64, wait_until};

use crate::workload::{configure_cluster, wait_for_repair};

#[tokio::test(flavor = "multi_thread")]
async fn log_survives_the_loss_of_a_zone_after_another_has_returned() {
    let builder = configure_cluster("--zones 3 --log-nodes 4");
    let cluster = builder
        .with_environment("BUNTING_LOG_REPAIR_DELAY", "1s")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    client
        .batch_execute("CREATE TABLE items AS SELECT 1 AS id")
        .await
        .unwrap();
    let has_third_zone = async || {
        cluster.show_branch(&main).await["log_nodes"]
            .to_string()
            .contains("log-3")
    };

    cluster.kill_node("log-3");
    wait_until("log-3 is replaced", async || !has_third_zone().await).await;
    cluster.start_node("log-3").await;
    wait_until("log-3 is a member again", has_third_zone).await;
    wait_for_repair(&cluster).await;

    // These two are the first zone.
    cluster.kill_node("log-1");
    cluster.kill_node("log-4");
    client
        .batch_execute("INSERT INTO items VALUES (2)")
        .await
        .unwrap();
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 2);
}
