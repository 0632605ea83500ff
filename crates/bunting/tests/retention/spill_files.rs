//! The layers that a page node spills in an outage leave it file descriptors for its uploads.

use std::process::Stdio;

use test_cluster::{TestCluster, query_i64, wait_until};
use tokio::process::Command;

const DESCRIPTOR_LIMIT: usize = 256;
/// The pause lets each commit be a flush of its own.
const INSERT_ROWS: &str = "INSERT INTO items SELECT md5(id::text) FROM generate_series(1, 1000) id; SELECT pg_sleep(0.02)";

async fn restart_page_node_with_limit(cluster: &TestCluster) {
    cluster.kill_node("page-1");
    let command = cluster.build_command().into_std();
    let variables = command.get_envs();
    let status = Command::new("prlimit")
        .arg(format!("--nofile={DESCRIPTOR_LIMIT}"))
        .arg(command.get_program())
        .args(["node", "start", "page-1"])
        .envs(variables.filter_map(|(name, value)| Some((name, value?))))
        .stdout(Stdio::null())
        .status();
    assert!(status.await.unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_resume_after_more_flushes_than_the_page_node_has_descriptors() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_MEMTABLE_SIZE", "32KiB")
        .start()
        .await;
    restart_page_node_with_limit(&cluster).await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let setup =
        format!("CREATE TABLE items (body text) WITH (autovacuum_enabled = off); {INSERT_ROWS}");
    client.batch_execute(&setup).await.unwrap();
    cluster.create_branch(&main, "ingested").await;
    let read_spilled_bytes = async || {
        let metric = "bunting_page_spilled_layer_bytes";
        cluster.read_metric("page-1", metric).await
    };

    // Unlike an injected outage, this closes the page node's connections.
    cluster.kill_node("object-store");
    let mut row_count = 1000;
    let mut insert_rows = async || {
        client.batch_execute(INSERT_ROWS).await.unwrap();
        row_count += 1000;
    };
    wait_until("a layer is spilled", async || {
        insert_rows().await;
        read_spilled_bytes().await > 0.0
    })
    .await;
    for _ in 0..DESCRIPTOR_LIMIT * 3 / 2 {
        insert_rows().await;
    }
    assert!(!cluster.read_log("page-1").contains("Too many open files"));

    cluster.start_node("object-store").await;
    wait_until("the spilled layers are uploaded", async || {
        read_spilled_bytes().await == 0.0
    })
    .await;
    let copy = cluster.create_branch(&main, "copy").await;
    let client = copy.connect_client().await;
    let query = "SELECT count(*) FROM items";
    assert_eq!(query_i64(&client, query).await, row_count);
}
