//! A branch's pooled URL.

use futures::future::join_all;
use serde_json::Value;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use test_cluster::{
    Branch, TestCluster, connect_client, query_i64, query_rows, query_text, try_connect, wait_until,
};
use tokio_postgres::{Client, NoTls, error::SqlState};

const SETUP: &str = "CREATE TABLE clicks (id int); CREATE ROLE web LOGIN PASSWORD 'first'";

async fn get_pooled_branch(cluster: &TestCluster) -> Branch {
    let command = ["branch", "url", "shop", "main", "--pooled"];
    Branch::from(cluster.run_command(&command).await)
}

async fn get_refusal(url: &str) -> SqlState {
    let error = try_connect(url).await.expect_err(url);
    error.code().unwrap_or_else(|| panic!("{error:?}")).clone()
}

fn count_poolers(cluster: &TestCluster) -> usize {
    let directory = cluster.get_node("compute-1").data_dir.join("computes");
    let entries = directory.read_dir().unwrap().flatten();
    entries
        .filter(|it| it.path().join("users.txt").exists())
        .count()
}

#[tokio::test(flavor = "multi_thread")]
async fn many_clients_share_few_backends_through_a_restart_and_a_suspension() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let set_limits = async |count| {
        let options = ["--max-connections", count, "--idle-timeout", "1s"];
        cluster
            .run_command(&[&["tenant", "set", "shop"], &options[..]].concat())
            .await;
        cluster
            .run_command(&["compute", "restart", "shop", "main"])
            .await;
    };
    set_limits("12").await;
    let pooled = get_pooled_branch(&cluster).await;
    let first = pooled.connect_client().await;
    query_rows(&first, SETUP).await;
    let clients = join_all((0..100).map(|_| pooled.connect_client())).await;

    let is_restarted = AtomicBool::new(false);
    let insert_rows = async |client: &Client| {
        let statement = client
            .prepare("INSERT INTO clicks VALUES ($1)")
            .await
            .unwrap();
        let mut row_count = 0;
        while row_count == 0 || !is_restarted.load(Relaxed) {
            row_count += client.execute(&statement, &[&1]).await.unwrap() as i64;
        }
        row_count
    };
    let (row_counts, ()) = tokio::join!(join_all(clients.iter().map(insert_rows)), async {
        set_limits("20").await;
        is_restarted.store(true, Relaxed);
    });
    let (count_rows, expected) = (
        "SELECT count(*) FROM clicks",
        row_counts.iter().sum::<i64>(),
    );
    assert_eq!(query_i64(&first, count_rows).await, expected);

    wait_until("the compute suspends", async || {
        cluster.show_branch(&main).await["compute"] == Value::Null
    })
    .await;
    assert_eq!(query_i64(&clients[0], count_rows).await, expected);
    let history = cluster.run_command(&["history", "shop"]).await;
    assert_eq!(history["actions"][0]["is_session_shared"], true);

    let token = first.cancel_token();
    let cancel = async {
        let sql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("the statement runs", async || {
            query_i64(&clients[0], sql).await == 1
        })
        .await;
        token.cancel_query(NoTls).await.unwrap();
    };
    let (result, ()) = tokio::join!(first.batch_execute("SELECT pg_sleep(600)"), cancel);
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    assert_eq!(count_poolers(&cluster), 1);
    drop((first, clients));
    wait_until("the pool ends", async || count_poolers(&cluster) == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn passwords_addresses_and_promotions_hold_through_the_pool() {
    let cluster = TestCluster::start().await;
    let run_command =
        async |text: &str| cluster.run_command(&Vec::from_iter(text.split(' '))).await;
    let main = cluster.create_tenant("shop").await;
    let pooled = get_pooled_branch(&cluster).await;
    let owner = pooled.connect_client().await;
    query_rows(&owner, SETUP).await;
    let format_url = |role: &str, password: &str| {
        let url = pooled.url.replace(&main.get_password(), password);
        url.replace("//owner.", &format!("//{role}."))
    };
    let old_client = connect_client(&format_url("web", "first")).await;
    assert_eq!(query_text(&old_client, "SELECT session_user").await, "web");
    query_rows(&owner, "ALTER ROLE web PASSWORD 'second'").await;
    for role in ["web", "owner", "unknown", types::names::ADMIN_ROLE] {
        assert!(
            try_connect(&format_url(role, "first")).await.is_err(),
            "{role}"
        );
    }
    let unknown_database = pooled.url.replace("/app", "/unknown");
    assert_eq!(
        get_refusal(&unknown_database).await,
        SqlState::INVALID_CATALOG_NAME
    );
    let web = connect_client(&format_url("web", "second")).await;

    run_command("tenant rotate-password shop").await;
    assert!(try_connect(&pooled.url).await.is_err());
    run_command("compute restart shop main").await;
    for client in [&owner, &old_client] {
        assert!(client.batch_execute("SELECT 1").await.is_err());
    }
    query_rows(&web, "SELECT 1").await;

    // The replaced branch runs again on the same host, under its new name.
    let pooled = get_pooled_branch(&cluster).await;
    cluster.create_branch(&pooled, "copy").await;
    let previous = Branch::from(run_command("branch promote shop copy").await["previous"].take());
    query_rows(
        &previous.connect_client().await,
        "INSERT INTO clicks VALUES (1)",
    )
    .await;
    assert!(web.batch_execute("SELECT 1").await.is_err());
    assert_eq!(
        query_i64(
            &pooled.connect_client().await,
            "SELECT count(*) FROM clicks"
        )
        .await,
        0
    );

    let client = pooled.connect_client().await;
    run_command("tenant set shop --allow-address 127.0.0.0/8").await;
    run_command("compute restart shop main").await;
    query_rows(&client, "SELECT 1").await;
    run_command("tenant set shop --allow-address 192.0.2.0/24").await;
    assert_eq!(
        get_refusal(&pooled.url).await,
        SqlState::INVALID_AUTHORIZATION_SPECIFICATION
    );
    query_rows(&client, "SELECT 1").await;
    run_command("compute restart shop main").await;
    assert!(client.batch_execute("SELECT 1").await.is_err());
}
