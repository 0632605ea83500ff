//! A compute wakes on connect, suspends when idle and restarts after a crash.

use std::time::Duration;

use test_cluster::{Branch, ProcessId, Signal, TestCluster, query_i64, wait_until};
use tokio::time::sleep;

use crate::configure_tenant;

async fn find_postmaster(cluster: &TestCluster, branch: &Branch) -> Option<u64> {
    cluster.show_branch(branch).await["compute"]["pid"].as_u64()
}

async fn wait_until_suspended(cluster: &TestCluster, branch: &Branch) {
    let is_suspended = async || find_postmaster(cluster, branch).await.is_none();
    wait_until("the compute is suspended", is_suspended).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_suspends_only_without_clients_and_wakes_on_connect() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    configure_tenant(&cluster, &main, &["--idle-timeout", "500ms"]).await;
    let client = main.connect_client().await;
    let sql = "CREATE TABLE items AS SELECT 1 AS id; CREATE TABLE cache AS SELECT 2 AS id";
    client.batch_execute(sql).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(query_i64(&client, "SELECT id FROM items").await, 1);
    drop(client);
    wait_until_suspended(&cluster, &main).await;
    let has_no_process = async || cluster.get_process_tree("compute-1").len() == 1;
    wait_until("no PostgreSQL process is left", has_no_process).await;

    let clients = futures::future::join_all((0..20).map(|_| main.connect_client())).await;
    for client in clients {
        assert_eq!(
            query_i64(&client, "SELECT i.id + c.id FROM items i, cache c").await,
            3
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_that_races_a_suspension_is_served() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    configure_tenant(&cluster, &main, &["--idle-timeout", "1ms"]).await;
    main.connect_client()
        .await
        .batch_execute("CREATE TABLE items (id integer)")
        .await
        .unwrap();
    for index in 1..=30 {
        let sql = "INSERT INTO items VALUES (1); SELECT count(*) FROM items";
        assert_eq!(query_i64(&main.connect_client().await, sql).await, index);
        sleep(Duration::from_millis(rand::random_range(0..100))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_without_a_first_client_suspends_before_its_idle_timeout() {
    let builder = TestCluster::builder().with_environment("BUNTING_UNUSED_TIMEOUT", "1s");
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let pid = cluster.get_postmaster_pid(&main).await;
    let copy = cluster.create_branch(&main, "copy").await;
    cluster
        .run_command(&["compute", "restart", "shop", "copy"])
        .await;
    wait_until_suspended(&cluster, &copy).await;
    assert_eq!(find_postmaster(&cluster, &main).await, Some(pid));
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_restarts_after_a_crash_of_its_postmaster_or_a_backend() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.connect_client()
        .await
        .batch_execute("CREATE TABLE items (id integer)")
        .await
        .unwrap();
    for (index, kills_backend) in [false, true].into_iter().enumerate() {
        let postmaster_pid = cluster.get_postmaster_pid(&main).await;
        let client = main.connect_client().await;
        client
            .batch_execute("INSERT INTO items VALUES (1)")
            .await
            .unwrap();
        let sql = "BEGIN; INSERT INTO items VALUES (2); SELECT pg_backend_pid()";
        let backend_pid = query_i64(&client, sql).await;
        let pid = if kills_backend {
            backend_pid as i32
        } else {
            postmaster_pid as i32
        };
        ProcessId::find(pid)
            .unwrap()
            .send_signal(Signal::KILL)
            .unwrap();
        wait_until("the compute restarts with no client", async || {
            let pid = find_postmaster(&cluster, &main).await;
            pid.is_some_and(|pid| pid != postmaster_pid)
        })
        .await;
        assert!(client.batch_execute("COMMIT").await.is_err());
        let sum = query_i64(&main.connect_client().await, "SELECT sum(id) FROM items").await;
        assert_eq!(sum, index as i64 + 1);
    }
}

#[tokio::test]
async fn start_completes_with_a_slow_first_session() {
    let builder =
        TestCluster::builder().with_environment("BUNTING_POSTGRES_SETTINGS", "post_auth_delay=16");
    let cluster = builder.start().await;
    cluster.create_tenant("shop").await;
    cluster
        .run_command(&["compute", "restart", "shop", "main"])
        .await;
}
