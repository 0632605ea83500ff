//! A tenant's allowed addresses. Each client binds its own loopback address.

use serde_json::Value;
use test_cluster::{TestCluster, connect_client, query_rows, wait_until};
use tokio::net::TcpSocket;
use tokio_postgres::{Config, NoTls, error::SqlState};

use crate::branch_access::TokenClient;

const OFFICE: &str = "127.0.1.5";
const OUTSIDE: &str = "127.0.2.5";

async fn is_admitted(url: &str, address: &str) -> bool {
    let config: Config = url.parse().unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    socket
        .bind(format!("{address}:0").parse().unwrap())
        .unwrap();
    let proxy = ([127, 0, 0, 1], config.get_ports()[0]).into();
    let result = config.connect_raw(socket.connect(proxy).await.unwrap(), NoTls);
    let Err(error) = result.await else {
        return true;
    };
    let expected = SqlState::INVALID_AUTHORIZATION_SPECIFICATION;
    assert_eq!(error.code(), Some(&expected), "{error:?}");
    false
}

async fn allow_addresses(cluster: &TestCluster, list: &str) -> Value {
    let command = ["tenant", "set", "shop", "--allow-address", list];
    cluster.run_command(&command).await["settings"]["allowed_addresses"].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn other_addresses_reach_no_route_and_wake_no_compute() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let session = main.connect_client().await;
    let token = TokenClient::create_token(&cluster, "tenant").await;
    let command = ["branch", "url", "shop", "main", "--at", "now"];
    let instant = cluster.run_command(&command).await;
    let list = allow_addresses(&cluster, "127.0.1.0/24, ::1").await;
    assert_eq!(list, serde_json::json!(["127.0.1.0/24", "::1/128"]));

    let copy = cluster.create_branch(&main, "copy").await;
    for url in [&main.url, &copy.url, instant["url"].as_str().unwrap()] {
        assert!(!is_admitted(url, OUTSIDE).await);
        assert!(is_admitted(url, OFFICE).await);
        assert!(!is_admitted(url, OUTSIDE).await);
    }
    query_rows(&session, "SELECT 1").await;
    token
        .expect_status(403, "GET", "branches", Value::Null)
        .await;
    cluster.suspend_compute(&main).await;
    assert!(!is_admitted(&main.url, OUTSIDE).await);
    assert_eq!(cluster.show_branch(&main).await["compute"], Value::Null);

    // The proxy's cached route has the earlier list, and no controller corrects it.
    allow_addresses(&cluster, OUTSIDE).await;
    cluster.kill_node("controller-1");
    cluster.restart_node("compute-1").await;
    assert!(!is_admitted(&main.url, OFFICE).await);
    assert!(is_admitted(&main.url, OUTSIDE).await);
    assert!(!is_admitted(&main.url, OFFICE).await);

    cluster.start_node("controller-1").await;
    allow_addresses(&cluster, "any").await;
    assert!(is_admitted(&main.url, OFFICE).await);
    token
        .expect_status(200, "GET", "branches", Value::Null)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_of_an_address_ends_the_sessions_that_no_restart_reaches() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    allow_addresses(&cluster, "127.0.0.1").await;
    let mut sessions = Vec::new();
    for option in ["--at=now", "--replica"] {
        let command = ["branch", "url", "shop", "main", option];
        let output = cluster.run_command(&command).await;
        sessions.push(connect_client(output["url"].as_str().unwrap()).await);
    }
    allow_addresses(&cluster, "127.0.0.0/16").await;
    for session in &sessions {
        // An instant's grant is renewed meanwhile.
        query_rows(session, "SELECT pg_sleep(1)").await;
    }
    allow_addresses(&cluster, OFFICE).await;
    for session in &sessions {
        wait_until("the session ends", async || {
            session.batch_execute("SELECT 1").await.is_err()
        })
        .await;
    }
}
