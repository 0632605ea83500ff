//! A revoked token obtains nothing, and refused requests are limited and audited.

use catalog::Catalog;
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use std::time::Duration;
use test_cluster::{
    Signal, TestCluster, get_binary_path, get_current_time, get_previous_binary_path, query_i64,
    query_rows, wait_until,
};
use tokio_postgres::Client;

use crate::{access::build_request, preconditions::send_with_key, rest_api::send_request};

#[tokio::test(flavor = "multi_thread")]
async fn request_that_outlasts_its_token_obtains_no_later_url() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    for commands in [
        ["tenant revoke-tokens shop", "tenant rotate-password shop"],
        ["tenant delete shop --purge", "tenant create shop"],
    ] {
        let token = cluster
            .run_command(&["tenant", "create-token", "shop"])
            .await;
        cluster
            .inject_faults(&["--latency-ms", "7000", "--prefix", "audit/"])
            .await;
        let path = "/v1/tenants/shop/branches/main/expiry";
        let request = build_request(&cluster, "PUT", path, token["token"].as_str());
        let response = tokio::spawn(send_request(request));
        // If the request starts later than this, it is refused at its authentication.
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.clear_faults().await;
        for command in commands {
            cluster
                .run_command(&Vec::from_iter(command.split(' ')))
                .await;
        }
        let main = cluster
            .run_command(&["branch", "show", "shop", "main"])
            .await;
        assert_ne!(
            response.await.unwrap().1["url"],
            main["url"],
            "{commands:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_undo_and_comparison_end_with_their_token() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (_, token) = send_with_key(&cluster, "POST /shop/tokens").await;
    let (client, observer) = (main.connect_client().await, main.connect_client().await);
    let sql = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 10);
        CREATE TABLE notes (id int PRIMARY KEY, note text)";
    query_rows(&client, sql).await;
    cluster.create_branch(&main, "empty").await;
    // The differences exceed the buffers of the sockets.
    let sql = "INSERT INTO notes SELECT generate_series(1, 2000), repeat('x', 50000)";
    query_rows(&client, sql).await;
    let since = get_current_time().to_string();
    query_rows(&client, "UPDATE accounts SET balance = 0").await;
    let until = get_current_time().to_string();
    query_rows(&client, "BEGIN; SELECT FROM accounts FOR UPDATE").await;
    let mut responses = Vec::new();
    for (operation, body) in [
        (
            "diff",
            json!({"old_branch": "empty", "new_branch": "main", "tables": ["notes"]}),
        ),
        (
            "undo",
            json!({"since": since, "until": until, "mode": "apply"}),
        ),
    ] {
        let path = format!("/v1/tenants/shop/{operation}");
        let request = build_request(&cluster, "POST", &path, token["token"].as_str());
        responses.push(request.json(&body).send().await.unwrap());
    }
    let is_undo_writing = async || {
        let sql = "SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
            WHERE usename = 'pg_bunting_service' AND relation = 'accounts'::regclass AND mode <> 'AccessShareLock'";
        query_i64(&observer, sql).await > 0
    };
    wait_until("the undo has locked the table", is_undo_writing).await;

    assert_eq!(send_with_key(&cluster, "DELETE /shop/tokens").await.0, 200);
    query_rows(&client, "COMMIT").await;
    for response in responses {
        let text = response.text().await.unwrap();
        let last_line = text.lines().last().unwrap();
        assert!(last_line.contains("token is revoked"), "{last_line}");
    }
    wait_until("the undo has ended", async || !is_undo_writing().await).await;
    let sql = "SELECT balance::int8 FROM accounts";
    assert_eq!(query_i64(&client, sql).await, 0);
}

const CREATE_ACCOUNTS: &str =
    "CREATE TABLE accounts (id int PRIMARY KEY, balance int8); INSERT INTO accounts VALUES (1, 10)";
const READ_BALANCE: &str = "SELECT balance FROM accounts";
const REVOCATION: [&str; 3] = ["tenant", "revoke-tokens", "shop"];

/// Sets the balance to 0, and starts the undo of that with a new token.
async fn start_undo(cluster: &TestCluster, client: &Client) -> reqwest::Response {
    let token = (cluster.run_command(&["tenant", "create-token", "shop"])).await;
    let since = get_current_time().to_string();
    query_rows(client, "UPDATE accounts SET balance = 0").await;
    let body = json!({"since": since, "until": get_current_time().to_string(), "mode": "apply"});
    let path = "/v1/tenants/shop/undo";
    let request = build_request(cluster, "POST", path, token["token"].as_str());
    request.json(&body).send().await.unwrap()
}

/// Starts an undo whose `COMMIT` waits for advisory lock 1 of `operator`, and also returns its backend's
/// process ID. An earlier undo must have created the ledger.
async fn start_blocked_commit(
    cluster: &TestCluster,
    client: &Client,
    operator: &Client,
) -> (reqwest::Response, i64) {
    // An undo fires no trigger of the tenant's tables.
    const LEDGER: &str = "information_schema.bunting_undo";
    let sql = format!(
        "CREATE FUNCTION wait_for_lock() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
            SET lock_timeout = 0 SET deadlock_timeout = '1h' SET client_connection_check_interval = 0
            AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER wait_for_lock AFTER INSERT ON {LEDGER} INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION wait_for_lock();
        ALTER TABLE {LEDGER} ENABLE ALWAYS TRIGGER wait_for_lock; SELECT pg_advisory_lock(1)"
    );
    query_rows(operator, &sql).await;
    let response = start_undo(cluster, client).await;
    let find_waiter =
        "SELECT coalesce(max(pid), 0)::int8 FROM pg_stat_activity WHERE wait_event = 'advisory'";
    let is_waiting = async || query_i64(operator, find_waiter).await > 0;
    wait_until("the undo waits in its commit", is_waiting).await;
    (response, query_i64(operator, find_waiter).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_restarts_a_compute_only_for_an_undo_that_is_paused_in_its_commit() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    query_rows(&client, CREATE_ACCOUNTS).await;
    let catalog = Catalog::new(&cluster.connect_object_store());
    let has_no_commit = async || {
        let tenant = catalog.get_tenant("shop", Duration::ZERO).await.unwrap();
        tenant.iter_branches().all(|it| it.undo_commits.is_empty())
    };

    // No check of the token has a deadline.
    let latency = ["--latency-ms", "600", "--prefix", "catalog/"];
    cluster.inject_faults(&latency).await;
    let text = start_undo(&cluster, &client).await.text().await.unwrap();
    cluster.clear_faults().await;
    wait_until("the commit has left the record", has_no_commit).await;
    cluster.run_command(&REVOCATION).await;
    assert_eq!(query_i64(&client, READ_BALANCE).await, 10, "{text}");

    let operator = cluster.connect_as_operator(&main).await;
    let (_response, pid) = start_blocked_commit(&cluster, &client, &operator).await;
    let processes = cluster.get_process_tree("compute-1");
    let backend = processes
        .iter()
        .find(|it| i64::from(it.pid) == pid)
        .unwrap();
    backend.send_signal(Signal::STOP).unwrap();
    query_rows(&operator, "SELECT pg_advisory_unlock(1)").await;

    cluster.run_command(&REVOCATION).await;
    // The restart may have killed it.
    let _ = backend.send_signal(Signal::CONT);
    let client = main.wait_for_connection().await;
    // The lock waits for an undo that is still running.
    query_rows(&client, "BEGIN; LOCK accounts").await;
    assert_eq!(query_i64(&client, READ_BALANCE).await, 0);
    assert!(has_no_commit().await);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(
    expected = "known issue: below format version 4, a paused commit outlasts its token"
)]
async fn revocation_ends_a_paused_commit_beside_the_previous_release() {
    let builder = TestCluster::builder();
    let mut cluster = builder.start_with_binary(get_previous_binary_path()).await;
    let main = cluster.create_tenant("shop").await;
    cluster.set_binary(get_binary_path());
    for name in ["controller-1", "compute-1"] {
        cluster.restart_node(name).await;
    }
    let client = main.wait_for_connection().await;
    query_rows(&client, CREATE_ACCOUNTS).await;
    let text = start_undo(&cluster, &client).await.text().await.unwrap();
    assert_eq!(query_i64(&client, READ_BALANCE).await, 10, "{text}");
    let operator = cluster.connect_as_operator(&main).await;
    let _commit = start_blocked_commit(&cluster, &client, &operator).await;

    cluster.run_command(&REVOCATION).await;
    // This fails if the revocation has restarted the compute.
    let _ = operator.simple_query("SELECT pg_advisory_unlock(1)").await;
    let client = main.wait_for_connection().await;
    query_rows(&client, "BEGIN; LOCK accounts").await;
    assert_eq!(
        query_i64(&client, READ_BALANCE).await,
        0,
        "known issue: below format version 4, a paused commit outlasts its token"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_creation_yields_no_token_after_a_revocation() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    for (request, expected_status) in [
        ("POST /shop/tokens", 200),
        ("DELETE /shop/tokens", 200),
        ("POST /shop/tokens", 404),
    ] {
        assert_eq!(send_with_key(&cluster, request).await.0, expected_status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_requests_are_audited_and_limited() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    let (_, token) = send_with_key(&cluster, r#"POST /shop/tokens {"scope": "branches"}"#).await;
    let rotate_password = async |token| {
        let request = build_request(&cluster, "POST", "/v1/tenants/shop/rotate-password", token);
        send_request(request).await.0
    };
    assert_eq!(rotate_password(token["token"].as_str()).await, 403);
    let is_refusal =
        |record: &Value| record["token_id"] == token["token_id"] && record["status"] == json!(403);
    wait_until("the audit log has the refusal", async || {
        let log = cluster.run_command(&["tenant", "audit", "shop"]).await;
        log["records"].as_array().unwrap().iter().any(is_refusal)
    })
    .await;

    let request = build_request(&cluster, "GET", "/v1/tenants", Some("no-dot"));
    let is_limited = stream::iter(0..20_000)
        .map(|_| send_request(request.try_clone().unwrap()))
        .buffer_unordered(16)
        .any(async |(status, _)| status == 429);
    assert!(is_limited.await);
}
