//! A REST request acts only on the tenant and the branches that it was meant for, and once.

use futures::StreamExt;
use serde_json::Value;
use test_cluster::{TestCluster, get_current_time, wait_until};

use crate::rest_api::send_request;

/// `request` is a method, a path below `/v1/tenants` and an optional JSON body.
pub async fn send_with_header(
    cluster: &TestCluster,
    request: &str,
    (name, value): (&str, &str),
) -> (u16, Value) {
    let mut parts = request.splitn(3, ' ');
    let mut read_part = || parts.next().unwrap_or_default().to_owned();
    let builder = cluster.build_api_request(&read_part(), &format!("/v1/tenants{}", read_part()));
    send_request(builder.header(name, value).body(read_part())).await
}

pub async fn send_with_key(cluster: &TestCluster, request: &str) -> (u16, Value) {
    send_with_header(cluster, request, ("idempotency-key", "1")).await
}

async fn read_tenant_state(cluster: &TestCluster) -> [Value; 2] {
    [
        cluster.run_command(&["tenant", "show", "shop"]).await,
        cluster.run_command(&["branch", "list", "shop"]).await,
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn request_with_another_id_changes_nothing() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let mut deleted_copies = Vec::new();
    for _ in 0..2 {
        deleted_copies.push(cluster.create_branch(&main, "copy").await);
        cluster
            .run_command(&["branch", "delete", "shop", "copy"])
            .await;
    }
    cluster.create_branch(&main, "copy").await;
    let expected = read_tenant_state(&cluster).await;
    let expect_refusal = async |request: &str, header| {
        let (status, body) = send_with_header(&cluster, request, (header, "1234")).await;
        assert_eq!(status, 412, "{request} with {header}: {body}");
    };
    for request in [
        "DELETE /shop/branches/copy",
        r#"POST /shop/branches/copy/undelete {"name": "old"}"#,
        "POST /shop/branches/copy/promote",
        r#"PUT /shop/branches/copy/expiry {"expires_at": "1h"}"#,
        "POST /shop/branches/copy/compute/restart",
        "POST /shop/branches/copy/compute/suspend",
        "POST /shop/branches/copy/compute/move",
        r#"POST /shop/branches {"name": "new"}"#,
        r#"POST /shop/restores {"at": "now"}"#,
        r#"POST /shop/undo {"since": "now", "until": "now", "mode": "apply"}"#,
    ] {
        expect_refusal(request, "Bunting-Branch-Id").await;
        expect_refusal(request, "Bunting-Tenant-Id").await;
    }
    expect_refusal(
        "POST /shop/branches/copy/promote",
        "Bunting-Replaced-Branch-Id",
    )
    .await;
    expect_refusal("DELETE /shop?purge=true", "Bunting-Tenant-Id").await;
    cluster.run_command(&["tenant", "delete", "shop"]).await;
    for request in ["DELETE /shop?purge=true", "POST /shop/undelete"] {
        expect_refusal(request, "Bunting-Tenant-Id").await;
    }
    cluster.run_command(&["tenant", "undelete", "shop"]).await;
    assert_eq!(read_tenant_state(&cluster).await, expected);

    let first_id = deleted_copies[0].json["branch_id"].as_str().unwrap();
    let request = r#"POST /shop/branches/copy/undelete {"name": "first"}"#;
    let (_, branch) = send_with_header(&cluster, request, ("Bunting-Branch-Id", first_id)).await;
    assert_eq!(branch["branch_id"], first_id, "{branch}");

    let request = r#"POST /shop/undo {"since": "now", "until": "2200-01-01T00:00:00Z"}"#;
    assert_eq!(send_with_key(&cluster, request).await.0, 400);
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_changes_no_later_tenant_of_the_name() {
    let cluster = TestCluster::start().await;
    let requests = [
        r#"POST  {"name": "shop"}"#,
        r#"POST /shop/branches {"name": "copy"}"#,
        "POST /shop/rotate-password",
        r#"PUT /shop/shards {"shard_count": 2}"#,
        r#"PUT /shop/branches/main/expiry {"expires_at": "1h"}"#,
        "DELETE /shop/branches/main",
        "DELETE /shop",
    ];
    for request in requests {
        assert_eq!(send_with_key(&cluster, request).await.0, 200, "{request}");
    }
    for _ in 0..2 {
        cluster
            .run_command(&["tenant", "delete", "shop", "--purge"])
            .await;
        assert_eq!(send_with_key(&cluster, requests[0]).await.0, 404);
        cluster.create_tenant("shop").await;
        let expected = read_tenant_state(&cluster).await;
        for request in requests {
            send_with_key(&cluster, request).await;
            assert_eq!(read_tenant_state(&cluster).await, expected, "{request}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_succeeds_after_later_changes() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts", "2"]);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let expect_success = async |request: &str| {
        let (status, body) = send_with_key(&cluster, request).await;
        assert_eq!(status, 200, "{request}: {body}");
        body
    };
    let expiry = get_current_time() + std::time::Duration::from_secs(10);
    let creation =
        format!(r#"POST /shop/branches {{"name": "preview", "expires_at": "{expiry}"}}"#);
    let created = expect_success(&creation).await;

    let copy = cluster.create_branch(&main, "copy").await;
    let mut promotion = expect_success("POST /shop/branches/copy/promote").await;
    for _ in 0..2 {
        let name = promotion["previous"]["branch"].as_str().unwrap();
        promotion = cluster
            .run_command(&["branch", "promote", "shop", name])
            .await;
    }
    let repetition = expect_success("POST /shop/branches/copy/promote").await;
    assert_eq!(repetition["created_at"], copy.json["created_at"]);
    assert_eq!(repetition["previous"], promotion["previous"]);

    let _session = main.connect_client().await;
    let moved = expect_success("POST /shop/branches/main/compute/move").await;
    let repetition = expect_success("POST /shop/branches/main/compute/move").await;
    assert_eq!(repetition["compute"]["host"], moved["compute"]["host"]);

    wait_until("the expiry time has passed", async || {
        get_current_time() > expiry
    })
    .await;
    assert_eq!(expect_success(&creation).await["url"], created["url"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_of_each_change_keeps_the_record_and_the_sessions() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let requests = [
        r#"PATCH /shop/settings {"max_connections": 50}"#,
        r#"PUT /shop/shards {"shard_count": 1}"#,
        "PUT /shop/hold",
        "DELETE /shop/hold",
        "POST /shop/reingest",
        "DELETE /shop/tokens",
        r#"POST /shop/restores {"at": "now"}"#,
        r#"POST /shop/branches {"name": "copy"}"#,
        r#"POST /shop/tokens {"scope": "branches", "from": "copy"}"#,
        "PUT /shop/branches/copy/protection",
        "DELETE /shop/branches/copy/protection",
        r#"PUT /shop/branches/copy/expiry {"expires_at": "1h"}"#,
        "POST /shop/branches/copy/reset",
        "DELETE /shop/branches/copy",
        r#"POST /shop/branches/copy/undelete {"name": "other"}"#,
        "POST /shop/branches/main/compute/restart",
        "POST /shop/branches/main/compute/suspend",
        "DELETE /shop",
        "POST /shop/undelete",
    ];
    let send_requests = async || {
        for request in requests {
            let (status, body) = send_with_key(&cluster, request).await;
            assert_eq!(status, 200, "{request}: {body}");
        }
        let tenant = catalog.read_stored_tenant("shop").await.unwrap();
        (tenant.recent_operations.clone(), tenant.reingest_count)
    };
    let expected = send_requests().await;
    let session = main.connect_client().await;
    assert_eq!(send_requests().await, expected);
    session.batch_execute("SELECT 1").await.unwrap();
}

/// Creates a branch, makes `later_call_count` calls, and waits for the branch's purge. Returns the
/// status of the creation's repetition.
async fn repeat_creation_after_purge(later_call_count: u64) -> u16 {
    let cluster = TestCluster::builder()
        .with_arguments(["--retention=5s"])
        .with_environment("BUNTING_LAYER_DELETION_GRACE", "500ms")
        .start()
        .await;
    cluster.create_tenant("shop").await;
    let creation = r#"POST /shop/branches {"name": "copy"}"#;
    assert_eq!(send_with_key(&cluster, creation).await.0, 200);
    cluster
        .run_command(&["branch", "delete", "shop", "copy"])
        .await;
    let send_call = async |index: u64| {
        let (request, key) = (
            "PUT /shop/branches/main/expiry {\"expires_at\": null}",
            index.to_string(),
        );
        wait_until("the call succeeds", async || {
            send_with_header(&cluster, request, ("idempotency-key", &key))
                .await
                .0
                == 200
        })
        .await;
    };
    futures::stream::iter(0..later_call_count)
        .for_each_concurrent(32, send_call)
        .await;
    let objects = cluster.connect_object_store();
    wait_until("the branch is purged", async || {
        let tenant = catalog::Catalog::new(&objects)
            .read_stored_tenant("shop")
            .await;
        tenant.unwrap().iter_branches().count() == 1
    })
    .await;
    // A write brings the controller's cached record up to date.
    cluster
        .run_command(&["branch", "create", "shop", "other"])
        .await;
    send_with_key(&cluster, creation).await.0
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_does_not_create_a_purged_branch_again() {
    assert_eq!(repeat_creation_after_purge(0).await, 404);
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_does_not_create_a_purged_branch_again_after_2000_calls() {
    assert_eq!(repeat_creation_after_purge(2000).await, 404);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_uses_the_current_branch_although_its_controller_has_cached_another() {
    let cluster = TestCluster::builder()
        .with_arguments(["--controllers", "2"])
        .start()
        .await;
    let local = cluster.open_local_cluster();
    let call_controller = async |index: usize, method, path: &[&str], body: Value| -> Value {
        let urls = &local.get_api_urls()[index..=index];
        let service = api_client::Service::new(urls, local.get_api_token(), None).unwrap();
        let path = [&["tenants", "shop"], path].concat();
        service.call_endpoint(method, &path, &body).await.unwrap()
    };
    let [post, delete] = [api_client::Method::POST, api_client::Method::DELETE];
    let creation = serde_json::json!({"name": "source"});
    cluster.create_tenant("shop").await;
    call_controller(0, post.clone(), &["branches"], creation.clone()).await;
    call_controller(1, delete, &["branches", "source"], serde_json::json!({})).await;
    let source = call_controller(1, post.clone(), &["branches"], creation).await;
    cluster
        .inject_faults(&["--latency-ms=300", "--method=GET", "--prefix=catalog/"])
        .await;
    let restore = serde_json::json!({"at": "now", "from": "source"});
    let copy = call_controller(0, post, &["restores"], restore).await;
    assert_eq!(copy["parent_id"], source["branch_id"]);
}
