//! A deleted tenant is recoverable until it is purged or leaves the retention window.

use crate::{access::build_request, rest_api::send_request};
use test_cluster::{TestCluster, get_current_time, query_i64, try_connect, wait_until};

const DELETE: [&str; 3] = ["tenant", "delete", "shop"];
const PURGE: [&str; 4] = ["tenant", "delete", "shop", "--purge"];
const UNDELETE: [&str; 3] = ["tenant", "undelete", "shop"];

#[tokio::test(flavor = "multi_thread")]
async fn undelete_recovers_history_urls_tokens_and_unlogged_tables() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let token = cluster
        .run_command(&["tenant", "create-token", "shop"])
        .await;
    let get_token_status = async || {
        send_request(build_request(
            &cluster,
            "GET",
            "/v1/tenants/shop",
            token["token"].as_str(),
        ))
        .await
        .0
    };
    let send_with_key = async |method, path| {
        let request = cluster.build_api_request(method, path);
        let (status, body) = send_request(request.header("idempotency-key", "1")).await;
        assert_eq!(status, 200, "{body}");
    };
    let client = main.connect_client().await;
    let schema = "CREATE TABLE orders AS SELECT 1 id; CREATE UNLOGGED TABLE carts AS SELECT 40 id";
    client.batch_execute(schema).await.unwrap();
    let before_update = get_current_time();
    let update = "UPDATE orders SET id = id + 1";
    client.batch_execute(update).await.unwrap();

    send_with_key("DELETE", "/v1/tenants/shop").await;
    assert!(client.batch_execute(update).await.is_err());
    assert!(try_connect(&main.url).await.is_err());
    assert_eq!(get_token_status().await, 401);
    let list = cluster.run_command(&["tenant", "list"]).await;
    assert_eq!(list["tenants"], serde_json::json!([]));
    let failure = cluster.expect_failure(&["tenant", "create", "shop"]).await;
    assert!(failure.get_message().contains("--purge"));

    cluster.restart_node("controller-1").await;
    cluster.run_command(&UNDELETE).await;
    // A late retry must not delete the tenant again.
    send_with_key("DELETE", "/v1/tenants/shop").await;
    let sum = "SELECT (orders.id + carts.id)::bigint FROM orders, carts";
    assert_eq!(query_i64(&main.wait_for_connection().await, sum).await, 42);
    assert_eq!(get_token_status().await, 200);
    let copy = cluster.restore_branch(&main, before_update).await;
    assert_eq!(
        query_i64(
            &copy.connect_client().await,
            "SELECT id::bigint FROM orders"
        )
        .await,
        1
    );

    cluster.run_command(&DELETE).await;
    for _ in 0..2 {
        send_with_key("POST", "/v1/tenants/shop/undelete").await;
    }
    cluster.run_command(&DELETE).await;
    cluster.run_command(&PURGE).await;
    assert_eq!(
        cluster.expect_failure(&UNDELETE).await.get_code(),
        "not_found"
    );
    cluster.create_tenant("shop").await;
    assert_eq!(get_token_status().await, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_tenant_is_purged_after_the_retention_window() {
    let cluster = TestCluster::builder()
        .with_arguments(["--retention", "10s"])
        .start()
        .await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    client
        .batch_execute("CREATE TABLE orders ()")
        .await
        .unwrap();
    cluster
        .run_command(&["restore", "shop", "--at", "now"])
        .await;
    let tenant = cluster.run_command(&["tenant", "show", "shop"]).await;
    let prefix = format!("log/{}/", tenant["tenant_id"].as_str().unwrap());
    let objects = cluster.connect_object_store();
    let is_purged = async || objects.list_objects(&prefix).await.unwrap().is_empty();
    let deleted_at = get_current_time();
    cluster.run_command(&DELETE).await;
    wait_until("the archive is purged", is_purged).await;
    assert!(get_current_time().duration_since(deleted_at).as_secs() >= 10);
    assert_eq!(
        cluster.expect_failure(&UNDELETE).await.get_code(),
        "not_found"
    );
    cluster.create_tenant("shop").await;
}
