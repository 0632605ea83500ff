//! The REST API's contract.

use futures::future::join_all;
use serde_json::{Value, json};
use test_cluster::TestCluster;

pub fn create_http_client() -> reqwest::Client {
    reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap()
}

pub async fn send_request(request: reqwest::RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_creating_calls_create_one_object_despite_lost_responses() {
    let cluster = TestCluster::builder()
        .with_arguments(["--controllers", "2"])
        .start()
        .await;
    let faults = [
        "--lost-response-rate",
        "0.3",
        "--method",
        "PUT",
        "--prefix",
        "catalog/",
    ];
    cluster.inject_faults(&faults).await;
    let local = cluster.open_local_cluster();
    let http = create_http_client();
    for (path, body) in [
        ("tenants", json!({ "name": "shop" })),
        ("tenants/shop/branches", json!({ "name": "copy" })),
        ("tenants/shop/restores", json!({ "at": "now" })),
        ("tenants/shop/tokens", json!({})),
        ("tenants/shop/branches/copy/promote", json!({})),
    ] {
        let call = async |url: &String| {
            let request = http
                .post(format!("{url}/v1/{path}"))
                .bearer_auth(local.get_api_token());
            send_request(
                request
                    .header("idempotency-key", "same for every path")
                    .json(&body),
            )
            .await
        };
        let urls = local.get_api_urls();
        let mut responses = join_all(urls.iter().chain(&urls).map(call)).await;
        responses.push(call(&urls[0]).await);
        assert_eq!(responses[0].0, 200, "{path}: {responses:?}");
        assert!(
            responses.iter().all(|response| *response == responses[0]),
            "{path}: {responses:?}"
        );
    }
    let list = cluster.run_command(&["branch", "list", "shop"]).await;
    assert_eq!(list["branches"].as_array().unwrap().len(), 3, "{list}");
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_requests_for_one_name_have_one_winner() {
    let cluster = TestCluster::start().await;
    for command in [
        &["tenant", "create", "shop"][..],
        &["branch", "create", "shop", "copy"],
    ] {
        let results = join_all((0..8).map(|_| cluster.try_run(command))).await;
        let codes: Vec<_> = results
            .iter()
            .filter_map(|result| Some(result.as_ref().err()?.get_code()))
            .collect();
        assert_eq!(codes, ["already_exists"; 7]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_tenant_is_gone_and_its_name_starts_empty() {
    let cluster = TestCluster::start().await;
    let old = cluster.create_tenant("shop").await;
    let client = old.connect_client().await;
    client.batch_execute("CREATE TABLE items ()").await.unwrap();
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;
    assert!(
        client
            .batch_execute("INSERT INTO items DEFAULT VALUES")
            .await
            .is_err()
    );
    assert_eq!(
        cluster.run_command(&["tenant", "list"]).await,
        json!({ "tenants": [] })
    );
    let new = cluster.create_tenant("shop").await;
    let count = test_cluster::query_i64(
        &new.connect_client().await,
        "SELECT count(to_regclass('items'))",
    )
    .await;
    assert_eq!(count, 0);
    assert!(test_cluster::try_connect(&old.url).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_and_oversized_requests_get_an_error_body() {
    let cluster = TestCluster::start().await;
    let oversized = json!({ "name": "a".repeat(100_000) }).to_string();
    let nested = "[".repeat(10_000);
    for (method, path, body, status, cause) in [
        ("POST", "/v1/tenants", "{\"name\":", 400, "EOF"),
        ("POST", "/v1/tenants", "", 400, "missing field `name`"),
        (
            "POST",
            "/v1/tenants",
            r#"{"nmae": "shop"}"#,
            400,
            "unknown field `nmae`",
        ),
        (
            "POST",
            "/v1/tenants",
            r#"{"name": 7}"#,
            400,
            "expected a string",
        ),
        ("POST", "/v1/tenants", &nested, 400, "invalid request body"),
        (
            "POST",
            "/v1/tenants",
            &oversized,
            400,
            "at most 65536 bytes",
        ),
        ("GET", "/v1/tenants/a%2Fb", "", 400, "\"a/b\""),
        ("GET", "/v1/tenants/%FF", "", 400, "UTF-8"),
        (
            "GET",
            "/v1/tenants/shop/branches?delted=true",
            "",
            400,
            "delted",
        ),
        ("GET", "/v2/tenants", "", 404, "openapi.json"),
        ("PUT", "/v1/tenants", "", 404, "PUT /v1/tenants"),
    ] {
        let (actual, response) = send_request(
            cluster
                .build_api_request(method, path)
                .body(body.to_owned()),
        )
        .await;
        let message = response["error"]["message"].as_str().unwrap();
        assert!(
            actual == status && message.contains(cause),
            "{method} {path}: {actual} {message}"
        );
    }
    let body = "\u{feff}{\r\n\"name\": \"shop\"\r\n}\r\n";
    assert_eq!(
        send_request(cluster.build_api_request("POST", "/v1/tenants").body(body))
            .await
            .0,
        200
    );
}
