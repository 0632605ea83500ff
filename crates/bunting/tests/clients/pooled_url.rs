//! A branch's pooled URL.

use crate::{drivers::build_python_command, run_command};
use futures::future::join_all;
use serde_json::Value;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use test_cluster::{
    Branch, TestCluster, connect_client, query_i64, query_rows, query_text, try_connect, wait_until,
};
use tokio_postgres::{Client, NoTls, error::SqlState};

const SETUP: &str = "CREATE TABLE clicks (id int); CREATE ROLE web LOGIN PASSWORD 'first'";
/// Of the password `first`.
const FIRST_VERIFIER: &str = "SCRAM-SHA-256$4096:MDEyMzQ1Njc4OWFiY2RlZg==$R3GWyjh8l8ErHf1JbhDUZeh2+T+8kIC8gHkA3HxxbIY=:6m1fH7Q1u96ecRJYwTmW6CdOQicSAHf86OxBJObB+iM=";

async fn get_pooled_branch(cluster: &TestCluster) -> Branch {
    let command = ["branch", "url", "shop", "main", "--pooled"];
    Branch::from(cluster.run_command(&command).await)
}

async fn get_refusal(url: &str) -> SqlState {
    let error = try_connect(url).await.expect_err(url);
    error.code().unwrap_or_else(|| panic!("{error:?}")).clone()
}

/// Returns the direct and the pooled URL of the tenant `shop`, whose compute has 4 * `pool_size` + 3 connections.
pub async fn create_pooled_tenant(cluster: &TestCluster, pool_size: u32) -> (Branch, Branch) {
    let main = cluster.create_tenant("shop").await;
    let count = (4 * pool_size + 3).to_string();
    cluster
        .run_command(&["tenant", "set", "shop", "--max-connections", &count])
        .await;
    cluster.suspend_compute(&main).await;
    (main, get_pooled_branch(cluster).await)
}

async fn get_sqlstate(client: &Client, sql: &str) -> SqlState {
    let error = client.batch_execute(sql).await.expect_err(sql);
    error.code().unwrap_or_else(|| panic!("{error:?}")).clone()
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
    drop((first, clients));
    let observer = main.connect_client().await;
    let sql = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'owner'";
    wait_until("the pool's backends exit", async || {
        query_i64(&observer, sql).await == 1
    })
    .await;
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

#[tokio::test(flavor = "multi_thread")]
async fn login_has_the_current_role_of_its_name_and_obeys_a_connection_limit_of_zero() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let owner = main.connect_client().await;
    let create_role = format!("CREATE ROLE web LOGIN PASSWORD '{FIRST_VERIFIER}'");
    let url = get_pooled_branch(&cluster).await.url;
    let url = (url.replace(&main.get_password(), "first")).replace("//owner.", "//web.");
    query_rows(&owner, &create_role).await;
    // Leaves a backend in the pool.
    drop(connect_client(&url).await);
    query_rows(
        &owner,
        &format!("ALTER ROLE web RENAME TO old; {create_role}"),
    )
    .await;
    let client = connect_client(&url).await;
    assert_eq!(query_text(&client, "SELECT session_user").await, "web");

    for object in ["ROLE web", "DATABASE app"] {
        query_rows(&owner, &format!("ALTER {object} CONNECTION LIMIT 0")).await;
        assert_eq!(get_refusal(&url).await, SqlState::TOO_MANY_CONNECTIONS);
        query_rows(&owner, &format!("ALTER {object} CONNECTION LIMIT -1")).await;
        query_rows(&client, "SELECT 1").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_keep_their_settings_and_statements_in_one_backend_and_through_a_restart() {
    let cluster = TestCluster::start().await;
    let (_, pooled) = create_pooled_tenant(&cluster, 1).await;
    // The definitions exceed what the host sends unasked.
    let padding = " ".repeat(3000);
    let sql = format!("SELECT current_setting('app.id') || ' ' || $1 {padding}");
    let sessions = join_all((0..30).map(async |index| {
        let client = pooled.connect_client().await;
        query_rows(&client, &format!("SET app.id = {index}")).await;
        let statements = join_all((0..4).map(|_| client.prepare(&sql))).await;
        (
            index,
            Vec::from_iter(statements.into_iter().map(Result::unwrap)),
            client,
        )
    }))
    .await;
    for _ in 0..2 {
        join_all(sessions.iter().map(async |(index, statements, client)| {
            for statement in statements {
                let row = client.query_one(statement, &[&"a"]).await.unwrap();
                assert_eq!(row.get::<_, &str>(0), format!("{index} a"));
            }
            let sql = "SELECT count(*) FROM pg_prepared_statements";
            assert_eq!(query_i64(client, sql).await, 4);
        }))
        .await;
        cluster
            .run_command(&["compute", "restart", "shop", "main"])
            .await;
    }

    let (first, second) = (&sessions[0].2, &pooled.connect_client().await);
    let sql = "SELECT current_setting('app.id')";
    assert_eq!(get_sqlstate(second, sql).await, SqlState::UNDEFINED_OBJECT);
    query_rows(first, "CREATE SEQUENCE numbers; SELECT nextval('numbers')").await;
    for sql in ["SELECT lastval()", "SELECT currval('numbers')"] {
        assert_eq!(
            get_sqlstate(second, sql).await,
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
        );
    }
    let mut command = build_python_command("python/check_unnamed_statement.py").await;
    run_command(command.env("DATABASE_URL", &pooled.url)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn session_keeps_its_backend_only_while_it_has_state_that_cannot_move() {
    let cluster = TestCluster::start().await;
    let (_, pooled) = create_pooled_tenant(&cluster, 1).await;
    let (first, second) = (pooled.connect_client().await, pooled.connect_client().await);
    let long_statement = format!("PREPARE long AS SELECT '{}'", "x".repeat(2 << 20));
    let cases = [
        ("CREATE TEMPORARY TABLE scratch ()", "DROP TABLE scratch"),
        ("LISTEN events", "UNLISTEN events"),
        ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"),
        ("DECLARE one CURSOR WITH HOLD FOR SELECT 1", "CLOSE one"),
        (&long_statement, "DEALLOCATE long"),
    ];
    let get_pid = async |client| query_i64(client, "SELECT pg_backend_pid()").await;
    for (create_state, remove_state) in cases {
        query_rows(&first, create_state).await;
        let pinned_pid = get_pid(&first).await;
        assert_ne!(get_pid(&second).await, pinned_pid, "{remove_state}");
        assert_eq!(get_pid(&first).await, pinned_pid, "{remove_state}");
        query_rows(&first, remove_state).await;
        wait_until(remove_state, async || {
            get_pid(&first).await == get_pid(&second).await
        })
        .await;
    }

    query_rows(&first, "SELECT setseed(0.5)").await;
    let expected = query_text(&first, "SELECT random()").await;
    query_rows(&first, "SELECT setseed(0.5)").await;
    assert_ne!(query_text(&second, "SELECT random()").await, expected);
    assert_eq!(query_text(&first, "SELECT random()").await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn function_has_the_variable_types_of_the_current_session() {
    let cluster = TestCluster::start().await;
    let (main, pooled) = create_pooled_tenant(&cluster, 1).await;
    let (owner, first) = (main.connect_client().await, pooled.connect_client().await);
    let schema = "
        CREATE TABLE payments (amount numeric(10, 0));
        CREATE SCHEMA other;
        CREATE TABLE other.payments (amount numeric(10, 3));
        CREATE FUNCTION round_amount(numeric) RETURNS text LANGUAGE plpgsql
            AS 'DECLARE amount payments.amount%TYPE := $1; BEGIN RETURN amount; END'";
    query_rows(&first, schema).await;
    let sql = "SELECT public.round_amount(1.2345)";
    // The first migration follows the compilation by `CREATE FUNCTION`, and the second follows a call.
    for (scale, expected) in [(1, "1.2"), (2, "1.23")] {
        let migration = format!("ALTER TABLE payments ALTER amount TYPE numeric(10, {scale})");
        query_rows(&owner, &migration).await;
        let client = pooled.connect_client().await;
        assert_eq!(query_text(&client, sql).await, expected);
    }
    let second = pooled.connect_client().await;
    query_rows(&second, "SET search_path = other").await;
    for _ in 0..2 {
        query_rows(&first, "DO 'BEGIN END'").await;
        assert_eq!(query_text(&second, sql).await, "1.235");
        assert_eq!(query_text(&first, sql).await, "1.23");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn state_outside_the_settings_stays_with_its_session() {
    let cluster = TestCluster::start().await;
    let (main, pooled) = create_pooled_tenant(&cluster, 1).await;
    let owner = main.connect_client().await;
    query_rows(&owner, "CREATE EXTENSION isn").await;
    let cases = [
        ("SELECT isn_weak(true)", "SELECT isn_weak()"),
        ("SELECT set_config('seed', '0.5', true)", "SELECT random()"),
        (
            r"SET standard_conforming_strings = off; PREPARE path AS SELECT 'a\tb'",
            "EXECUTE path",
        ),
    ];
    for (create_state, sql) in cases {
        let other = pooled.connect_client().await;
        query_rows(&other, "PREPARE path AS SELECT 'other'").await;
        let client = pooled.connect_client().await;
        query_rows(&client, create_state).await;
        query_rows(&owner, create_state).await;
        let expected = query_text(&owner, sql).await;
        assert_ne!(query_text(&other, sql).await, expected, "{create_state}");
        assert_eq!(query_text(&client, sql).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn busy_pool_serves_another_database_and_cancels_a_waiting_request() {
    let cluster = TestCluster::start().await;
    let (main, pooled) = create_pooled_tenant(&cluster, 1).await;
    let owner = main.connect_client().await;
    query_rows(&owner, "CREATE DATABASE billing").await;
    let clients = join_all((0..4).map(|_| pooled.connect_client())).await;
    let is_served = AtomicBool::new(false);
    let run_load = async |client| {
        while !is_served.load(Relaxed) {
            query_rows(client, "SELECT pg_sleep(0.01)").await;
        }
    };
    tokio::join!(join_all(clients.iter().map(run_load)), async {
        let client = connect_client(&pooled.url.replace("/app", "/billing")).await;
        assert_eq!(
            query_text(&client, "SELECT current_database()").await,
            "billing"
        );
        is_served.store(true, Relaxed);
    });

    query_rows(&clients[0], "BEGIN").await;
    let token = clients[1].cancel_token();
    let cancel = async {
        loop {
            token.cancel_query(NoTls).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        sqlstate = get_sqlstate(&clients[1], "CREATE TABLE cancelled ()") => {
            assert_eq!(sqlstate, SqlState::QUERY_CANCELED);
        }
        () = cancel => {}
    }
    query_rows(&clients[0], "COMMIT; CREATE TABLE cancelled ()").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn login_has_its_own_privileges_and_stays_read_only_no_longer_than_its_database() {
    let cluster = TestCluster::start().await;
    let (main, pooled) = create_pooled_tenant(&cluster, 1).await;
    let owner = main.connect_client().await;
    assert!(
        try_connect(&pooled.url.replace(&main.get_password(), "wrong"))
            .await
            .is_err()
    );
    let separator = if pooled.url.contains('?') { '&' } else { '?' };
    let url = format!("{}{separator}options=-czero_damaged_pages%3Don", pooled.url);
    assert_eq!(get_refusal(&url).await, SqlState::INSUFFICIENT_PRIVILEGE);

    query_rows(
        &owner,
        "ALTER DATABASE app SET default_transaction_read_only = on",
    )
    .await;
    let (earlier, sql) = (
        pooled.connect_client().await,
        "CREATE TABLE IF NOT EXISTS orders ()",
    );
    assert_eq!(
        get_sqlstate(&earlier, sql).await,
        SqlState::READ_ONLY_SQL_TRANSACTION
    );
    query_rows(&owner, "ALTER DATABASE app RESET ALL").await;
    query_rows(&pooled.connect_client().await, sql).await;
    query_rows(&earlier, sql).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_login_becomes_read_only_with_its_database_in_a_new_backend() {
    let cluster = TestCluster::start().await;
    let (main, pooled) = create_pooled_tenant(&cluster, 1).await;
    let (first, second) = (pooled.connect_client().await, pooled.connect_client().await);
    let setting = "ALTER DATABASE app SET default_transaction_read_only = on";
    query_rows(&main.connect_client().await, setting).await;
    let restart = ["compute", "restart", "shop", "main"];
    cluster.run_command(&restart).await;
    for client in [&first, &second] {
        assert_eq!(
            get_sqlstate(client, "CREATE TABLE orders ()").await,
            SqlState::READ_ONLY_SQL_TRANSACTION
        );
    }

    query_rows(&first, "SET default_transaction_read_only = off").await;
    query_rows(&first, "ALTER DATABASE app RESET ALL").await;
    query_rows(&second, "CREATE TABLE orders ()").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn held_cursor_causes_no_warning() {
    let cluster = TestCluster::start().await;
    let (_, pooled) = create_pooled_tenant(&cluster, 1).await;
    let mut command = build_python_command("python/check_held_cursor.py").await;
    run_command(command.env("DATABASE_URL", &pooled.url)).await;
}
