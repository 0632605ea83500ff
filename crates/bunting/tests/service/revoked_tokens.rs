//! A revoked token obtains nothing, and refused requests are limited and audited.

use futures::{StreamExt, stream};
use serde_json::{Value, json};
use test_cluster::{TestCluster, wait_until};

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
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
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
