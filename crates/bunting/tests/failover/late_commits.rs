//! A commit that reaches the log after its instant was opened changes no later view of that instant.

use crate::{
    partial_failures::{CONNECTIVITY_FILE_NAME, cut_off_node},
    workload::configure_cluster,
};
use test_cluster::{connect_client, get_current_time, query_i64, wait_until};

const COUNT_SQL: &str = "SELECT count(*) FROM orders";

#[tokio::test(flavor = "multi_thread")]
async fn sessions_and_restores_of_an_instant_agree_about_a_late_commit() {
    let cluster = configure_cluster("--compute-hosts 1").start().await;
    let connectivity_file = cluster.get_scratch_directory().join(CONNECTIVITY_FILE_NAME);
    std::fs::write(&connectivity_file, "").unwrap();
    let log_nodes = ["log-1", "log-2", "log-3"];
    cut_off_node(&cluster, "compute-1", &log_nodes).await;
    let main = cluster.create_tenant("shop").await;
    let client = main.wait_for_connection().await;
    let create_table = "CREATE TABLE orders AS SELECT 1 AS id";
    client.batch_execute(create_table).await.unwrap();
    cluster.add_node("compute-host").await;

    // The session needs no lease for a statement that it has already received.
    let late_insert = "INSERT INTO orders SELECT 2 FROM pg_sleep(3)";
    let writer = main.connect_client().await;
    let commit = tokio::spawn(async move { writer.batch_execute(late_insert).await });
    let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the sleep", async || query_i64(&client, query).await == 1).await;
    std::fs::remove_file(&connectivity_file).unwrap();
    // The restarts end the writer's established connections.
    for name in log_nodes {
        cluster.restart_node(name).await;
    }
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let (earlier_time, time) = (get_current_time(), get_current_time());
    let get_url = async |time: jiff::Timestamp| {
        let arguments = ["branch", "url", "shop", "main", "--at", &time.to_string()];
        let result = cluster.run_command(&arguments).await;
        result["url"].as_str().unwrap().to_owned()
    };
    let url = get_url(time).await;
    let first_count = query_i64(&connect_client(&url).await, COUNT_SQL).await;

    std::fs::write(&connectivity_file, "").unwrap();
    // It fails only if a failover has fenced the writer first.
    drop(commit.await.unwrap());
    let later_insert = "INSERT INTO orders VALUES (3)";
    let client = main.wait_for_connection().await;
    client.batch_execute(later_insert).await.unwrap();
    let copy = cluster.restore_branch(&main, time).await;
    for url in [url, get_url(earlier_time).await, copy.url] {
        let count = query_i64(&connect_client(&url).await, COUNT_SQL).await;
        assert_eq!(count, first_count);
    }
}
