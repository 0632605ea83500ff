//! Read-only sessions at a past instant.

use crate::{run_for_text, run_sql};
use test_cluster::{
    Branch, TestCluster, connect_client, get_current_time, get_postgres_program, query_i64,
    query_rows, try_connect, wait_until,
};
use tokio_postgres::{NoTls, error::SqlState};

async fn get_url(cluster: &TestCluster, branch: &str, time: impl ToString) -> String {
    let arguments = ["branch", "url", "shop", branch, "--at", &time.to_string()];
    let result = cluster.run_command(&arguments).await;
    result["url"].as_str().unwrap().to_owned()
}

async fn dump_database(url: &str) -> String {
    let mut command = tokio::process::Command::new(get_postgres_program("pg_dump"));
    let output = command.arg(url).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    // Each dump has a random key in these lines.
    let lines = text.lines().filter(|line| !line.contains("restrict "));
    Vec::from_iter(lines).join("\n")
}

async fn expect_refusal(url: &str, expected: &str) {
    let error = try_connect(url).await.unwrap_err();
    let message = error.as_db_error().map_or("", |error| error.message());
    assert!(message.contains(expected), "{error:?}");
}

fn replace_login(url: &str, role: &str, password: &str) -> String {
    let mut url = reqwest::Url::parse(url).unwrap();
    let user = url.username().replacen("owner", role, 1);
    url.set_username(&user).unwrap();
    url.set_password(Some(password)).unwrap();
    url.into()
}

async fn insert_row(branch: &Branch) -> jiff::Timestamp {
    run_sql(branch, "INSERT INTO orders (note) VALUES ('later')").await;
    get_current_time()
}

#[tokio::test]
async fn a_session_holds_what_a_restore_holds_and_admits_only_the_current_owner() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let schema = "CREATE TABLE orders (id serial PRIMARY KEY, note text);
        INSERT INTO orders (note) SELECT repeat(md5(i::text), i) FROM generate_series(1, 500) i;
        SELECT lo_from_bytea(0, 'large'); CREATE ROLE web LOGIN PASSWORD 'secret'";
    run_sql(&main, schema).await;
    let open = main.connect_client().await;
    query_rows(&open, "BEGIN; DELETE FROM orders WHERE id < 100").await;
    run_sql(&main, "UPDATE orders SET note = '' WHERE id = 100").await;
    let time = get_current_time();
    query_rows(&open, "COMMIT; DROP ROLE web; DROP TABLE orders").await;
    let child = cluster.create_branch(&main, "child").await;
    cluster.suspend_compute(&main).await;

    let url = get_url(&cluster, "main", time).await;
    let session = connect_client(&url).await;
    for sql in [
        "DELETE FROM orders",
        "SELECT nextval('orders_id_seq')",
        "CREATE TEMPORARY TABLE t ()",
        "SET default_transaction_read_only = off; COMMIT; DELETE FROM orders",
    ] {
        let error = session.batch_execute(sql).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
    }
    session.batch_execute("BEGIN READ WRITE").await.unwrap_err();
    let cancel = async {
        let observer = connect_client(&url).await;
        let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("a sleep", async || query_i64(&observer, query).await == 1).await;
        session.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (result, ()) = tokio::join!(session.batch_execute("SELECT pg_sleep(60)"), cancel);
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    let (at, count) = (time.to_string(), "SELECT count(*) FROM orders");
    for arguments in [["--at", &at, "-Atc", count], ["-Atc", count, "--at", &at]] {
        let arguments = [&["psql", "shop"], &arguments[..]].concat();
        assert_eq!(run_for_text(&cluster, &arguments).await, "500\n");
    }
    let branches = cluster.run_command(&["branch", "list", "shop"]).await;
    assert_eq!(branches["branches"].as_array().unwrap().len(), 2);
    assert!(cluster.show_branch(&main).await["compute"].is_null());

    let child_url = get_url(&cluster, "child", time).await;
    let expected = dump_database(&cluster.restore_branch(&main, time).await.url).await;
    assert_eq!(dump_database(&url).await, expected);
    assert_eq!(dump_database(&child_url).await, expected);

    for time in ["2020-01-01T00:00:00Z", "2099-01-01T00:00:00Z"] {
        let arguments = ["branch", "url", "shop", "main", "--at", time];
        let failure = cluster.expect_failure(&arguments).await;
        assert_eq!(failure.get_code(), "time_out_of_range");
    }
    expect_refusal(&url.replace("~2", "~3"), "is in the future").await;
    expect_refusal(&replace_login(&url, "web", "secret"), "only owner").await;
    let wrong_url = replace_login(&url, "owner", &child.get_password());
    expect_refusal(&wrong_url, "password authentication failed").await;

    let child_session = connect_client(&child_url).await;
    cluster
        .run_command(&["branch", "delete", "shop", "child"])
        .await;
    expect_refusal(&child_url, "child").await;
    wait_until("the session's end", async || child_session.is_closed()).await;

    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    expect_refusal(&url, "password authentication failed").await;
    let new_session = connect_client(&get_url(&cluster, "main", time).await).await;
    wait_until("the end of the old session", async || session.is_closed()).await;
    assert_eq!(query_i64(&new_session, count).await, 500);
}

#[tokio::test]
async fn a_url_opens_the_same_rows_after_a_promotion_or_is_refused() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE TABLE orders (note text)").await;
    let shared_time = insert_row(&main).await;
    let abandoned_time = insert_row(&main).await;
    let shared_url = get_url(&cluster, "main", shared_time).await;
    let abandoned_url = get_url(&cluster, "main", abandoned_time).await;
    let copy = cluster.restore_branch(&main, shared_time).await;
    let promote = ["branch", "promote", "shop", &copy.name, "--replace", "main"];
    cluster.run_command(&promote).await;

    expect_refusal(&abandoned_url, "was replaced").await;
    for url in [shared_url, get_url(&cluster, "main", abandoned_time).await] {
        let session = connect_client(&url).await;
        assert_eq!(query_i64(&session, "SELECT count(*) FROM orders").await, 1);
    }
}

#[tokio::test]
async fn sessions_are_bounded_and_end_when_their_instant_leaves_the_window() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    // A standby refuses to start with fewer connections than its control file names.
    cluster
        .run_command(&["tenant", "set", "shop", "--max-connections", "5"])
        .await;
    run_sql(&main, "CREATE TABLE orders (note text)").await;
    let mut sessions = Vec::new();
    for expected in 1..=16 {
        let url = get_url(&cluster, "main", insert_row(&main).await).await;
        let session = connect_client(&url).await;
        assert_eq!(
            query_i64(&session, "SELECT count(*) FROM orders").await,
            expected
        );
        sessions.push(session);
    }
    let url = get_url(&cluster, "main", insert_row(&main).await).await;
    expect_refusal(&url, "16 past instants").await;
    sessions.pop();
    sessions.push(connect_client(&url).await);

    cluster
        .run_command(&["retention", "set", "5s", "--confirm"])
        .await;
    wait_until("the sessions' end", async || {
        sessions.iter().all(|it| it.is_closed())
    })
    .await;
    expect_refusal(&url, "outside the retention window").await;
}
