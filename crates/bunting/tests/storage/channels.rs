//! Reads on encrypted page channels, while their page node fails and their grants end.

use crate::*;
use test_cluster::{query_i64, wait_until};

const DIRECT_ATTEMPTS_METRIC: &str = "direct_channel_attempts_total";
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

async fn count_channels(cluster: &TestCluster, nodes: &[&str]) -> f64 {
    let mut channel_count = 0.0;
    for node in nodes {
        channel_count += cluster.read_metric(node, "bunting_page_channels").await;
    }
    channel_count
}

/// With several shards the tenant has two page nodes, and so only the channels of relay threads.
async fn start_tenant(shard_count: u8) -> (TestCluster, Branch, Client, &'static [&'static str]) {
    let nodes = &["page-1", "page-2"][..shard_count.min(2).into()];
    let builder = configure_small_computes()
        .with_environment("BUNTING_ENCRYPT_LOOPBACK", "true")
        .with_arguments(["--page-nodes", &nodes.len().to_string()]);
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "t", ROW_COUNT).await;
    if shard_count > 1 {
        let split = [
            "tenant",
            "split",
            &main.tenant,
            "--shards",
            &shard_count.to_string(),
        ];
        cluster.run_command(&split).await;
    }
    // The new compute has no spilled page.
    let client = crash_compute(&cluster, &main).await;
    (cluster, main, client, nodes)
}

#[tokio::test]
async fn a_channel_survives_faults_and_ends_under_a_read_limit() {
    check_faults(1).await;
}

#[tokio::test]
async fn relayed_channels_survive_faults_and_end_under_a_read_limit() {
    check_faults(4).await;
}

async fn check_faults(shard_count: u8) {
    let (cluster, main, client, nodes) = start_tenant(shard_count).await;
    let process_id = query_i64(&client, "SELECT pg_backend_pid()").await;
    read_until_channel_serves(&cluster, &client).await;

    nodes.iter().for_each(|node| cluster.pause_node(node));
    let sql = format!("SET statement_timeout = '50ms'; {}", build_lookups());
    let error = client.batch_execute(&sql).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "57014", "{error:?}");
    nodes.iter().for_each(|node| cluster.resume_node(node));
    read_until_channel_serves(&cluster, &client).await;

    nodes.iter().for_each(|node| cluster.kill_node(node));
    let lookups = build_lookups();
    let start_nodes = async {
        for node in nodes {
            cluster.start_node(node).await;
        }
    };
    tokio::join!(execute_sql(&client, &lookups), start_nodes);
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
        count_channels(&cluster, nodes).await == 0.0
    })
    .await;
}

#[tokio::test]
async fn sessions_share_the_channels_to_each_page_node() {
    const SESSION_COUNT: usize = 16;
    let (cluster, main, client, nodes) = start_tenant(4).await;
    let earlier_direct_count = read_compute_metric(&cluster, DIRECT_ATTEMPTS_METRIC).await;
    let mut sessions = vec![client];
    while sessions.len() < SESSION_COUNT {
        let session = main.connect_client().await;
        read_until_channel_serves(&cluster, &session).await;
        sessions.push(session);
    }
    let channel_count = count_channels(&cluster, nodes).await;
    // After a failover or lost races, one node serves every shard, and sessions get their own channels.
    let direct_count =
        read_compute_metric(&cluster, DIRECT_ATTEMPTS_METRIC).await - earlier_direct_count;
    println!("{channel_count} channels, {direct_count} direct");
    assert!(
        channel_count - direct_count < SESSION_COUNT as f64,
        "{channel_count} channels, of which at most {direct_count} are direct"
    );
}
