//! What WAL omits survives a clean stop, and is reset by a crash and in a copy, as in PostgreSQL.

use std::time::Duration;

use test_cluster::{query_i64, query_rows, wait_until};

use crate::*;

/// Stops the compute cleanly, and starts the next one on a host with an empty disk.
async fn move_to_empty_host(cluster: &TestCluster, branch: &Branch) -> Client {
    cluster.suspend_compute(branch).await;
    cluster.stop_node("compute-1").await;
    cluster.wipe_node("compute-1");
    cluster.start_node("compute-1").await;
    branch.wait_for_connection().await
}

/// Leaves `items` with 4,000 inserted rows, of which 2,000 are deleted and vacuumed.
async fn create_free_space(client: &Client) {
    load_table(client, "", "items", 4000).await;
    for sql in [
        "ALTER TABLE items SET (autovacuum_enabled = off)",
        "DELETE FROM items WHERE id % 2 = 0",
        "VACUUM items",
    ] {
        execute_sql(client, sql).await;
    }
}

async fn is_free_space_reused(client: &Client) -> bool {
    let size_query = "SELECT pg_relation_size('items')";
    let size = query_i64(client, size_query).await;
    let sql = "INSERT INTO items SELECT id, make_payload(id) FROM generate_series(2, 3000, 2) id";
    execute_sql(client, sql).await;
    query_i64(client, size_query).await == size
}

#[tokio::test]
async fn statistics_free_space_and_sequences_survive_a_clean_stop() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    create_free_space(&client).await;
    execute_sql(&client, "CREATE SEQUENCE numbers").await;
    assert_eq!(query_i64(&client, "SELECT nextval('numbers')").await, 1);
    drop(client);

    let client = move_to_empty_host(&cluster, &main).await;
    let sql = "SELECT n_tup_ins, n_tup_del, vacuum_count FROM pg_stat_user_tables";
    assert_eq!(query_rows(&client, sql).await, [["4000", "2000", "1"]]);
    assert_eq!(query_i64(&client, "SELECT nextval('numbers')").await, 2);
    let copy = cluster.create_branch(&main, "copy").await;
    assert!(is_free_space_reused(&client).await);
    assert!(is_free_space_reused(&copy.connect_client().await).await);
}

#[tokio::test]
async fn free_space_reaches_branches_and_survives_a_crash() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_tenant(&cluster).await;
    create_free_space(&client).await;
    let mut names = (0..).map(|index| format!("copy{index}"));
    wait_until("the free-space map is logged", async || {
        tokio::time::sleep(Duration::from_secs(3)).await;
        // A branch ends at its source's last commit.
        execute_sql(&client, "SELECT pg_current_xact_id()").await;
        let copy = cluster.create_branch(&main, &names.next().unwrap()).await;
        is_free_space_reused(&copy.connect_client().await).await
    })
    .await;
    assert!(is_free_space_reused(&crash_compute(&cluster, &main).await).await);
}

/// No run lasts as long as PostgreSQL's default interval between autovacuum visits, and no run has
/// enough dead rows of its own.
#[tokio::test]
async fn autovacuum_runs_on_a_tenant_that_suspends_often() {
    // A worker has half of the timeout to start.
    let builder = TestCluster::builder().with_environment("BUNTING_IDLE_TIMEOUT", "12s");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    let sql = "CREATE TABLE items (id integer)
        WITH (autovacuum_vacuum_threshold = 250, autovacuum_vacuum_scale_factor = 0,
              autovacuum_vacuum_insert_threshold = -1);
        INSERT INTO items SELECT generate_series(1, 10000)";
    execute_sql(&client, sql).await;
    drop(client);
    for round in 0..3 {
        let sql = format!("DELETE FROM items WHERE id % 100 = {round}");
        execute_sql(&main.connect_client().await, &sql).await;
        wait_until_suspended(&cluster, &main).await;
    }
    let sql = "SELECT autovacuum_count, n_dead_tup FROM pg_stat_user_tables";
    assert_eq!(
        query_rows(&main.connect_client().await, sql).await,
        [["1", "0"]]
    );
}

async fn wait_until_suspended(cluster: &TestCluster, branch: &Branch) {
    wait_until("the compute is suspended", async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.show_branch(branch).await["compute"].is_null()
    })
    .await;
}
