//! Reads on encrypted page channels, while their page node fails and their grants end.

use crate::*;
use test_cluster::{query_i64, wait_until};

const ROW_COUNT: u64 = 16 * PAYLOAD_ROWS_PER_MEBIBYTE;

/// Each lookup is a statement of its own, so no prefetch predicts its page.
fn build_lookups() -> String {
    format!(
        "DO $$ DECLARE key bigint; BEGIN FOR attempt IN 1..1000 LOOP
             key := 1 + floor(random() * {ROW_COUNT});
             ASSERT (SELECT payload FROM t WHERE id = key) = make_payload(key);
         END LOOP; END $$"
    )
}

async fn read_until_channel_serves(cluster: &TestCluster, client: &Client) {
    let expected = read_compute_metric(cluster, "channel_pages_total").await + 100.0;
    wait_until("a channel serves the misses", async || {
        execute_sql(client, &build_lookups()).await;
        read_compute_metric(cluster, "channel_pages_total").await >= expected
    })
    .await;
}

#[tokio::test]
async fn a_channel_survives_faults_and_ends_under_a_read_limit() {
    let builder = configure_small_computes().with_environment("BUNTING_ENCRYPT_LOOPBACK", "true");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "t", ROW_COUNT).await;
    // The new compute has no spilled page.
    let client = crash_compute(&cluster, &main).await;
    let process_id = query_i64(&client, "SELECT pg_backend_pid()").await;
    read_until_channel_serves(&cluster, &client).await;

    cluster.pause_node("page-1");
    let sql = format!("SET statement_timeout = '50ms'; {}", build_lookups());
    let error = client.batch_execute(&sql).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "57014", "{error:?}");
    cluster.resume_node("page-1");
    read_until_channel_serves(&cluster, &client).await;

    cluster.kill_node("page-1");
    let lookups = build_lookups();
    tokio::join!(execute_sql(&client, &lookups), cluster.start_node("page-1"));
    read_until_channel_serves(&cluster, &client).await;
    wait_until("a fallback is counted", async || {
        read_compute_metric(&cluster, "channel_fallbacks_total").await >= 1.0
    })
    .await;
    assert_eq!(
        query_i64(&client, "SELECT pg_backend_pid()").await,
        process_id
    );

    let arguments = ["tenant", "set", &main.tenant, "--page-read-rate", "1000000"];
    cluster.run_command(&arguments).await;
    wait_until("the busy session has lost its channel", async || {
        // A new session brings the new settings.
        main.connect_client().await;
        execute_sql(&client, &lookups).await;
        cluster.read_metric("page-1", "bunting_page_channels").await == 0.0
    })
    .await;
}

#[tokio::test]
async fn sessions_share_the_channels_to_each_page_node() {
    const SESSION_COUNT: usize = 16;
    let builder = configure_small_computes().with_arguments(["--page-nodes", "2"]);
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "t", ROW_COUNT).await;
    let split = ["tenant", "split", &main.tenant, "--shards", "4"];
    cluster.run_command(&split).await;
    let mut sessions = vec![crash_compute(&cluster, &main).await];
    while sessions.len() < SESSION_COUNT {
        let session = main.connect_client().await;
        read_until_channel_serves(&cluster, &session).await;
        sessions.push(session);
    }
    for node in ["page-1", "page-2"] {
        let channel_count = cluster.read_metric(node, "bunting_page_channels").await;
        assert!(
            channel_count < SESSION_COUNT as f64 * 0.75,
            "{node} has {channel_count} channels"
        );
    }
}
