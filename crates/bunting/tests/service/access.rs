//! Tokens, passwords, the cluster secret and TLS.

use futures::{StreamExt, stream};
use serde_json::Value;
use std::{
    io::Write,
    net::{TcpListener, TcpStream},
    time::Duration,
};
use test_cluster::{TestCluster, get_current_time, try_connect};

use crate::branch_access::{assert_password_is_refused, rotate_passwords};
use crate::rest_api::send_request;

const OPERATOR_ONLY_OPERATIONS: [&str; 11] = [
    "show_backup",
    "show_scrub",
    "hold_cleanup",
    "release_cleanup",
    "reingest_tenant",
    "undelete_tenant",
    "move_compute",
    "create_tenant",
    "delete_tenant",
    "update_settings",
    "split_shards",
];

pub fn build_request(
    cluster: &TestCluster,
    method: &str,
    path: &str,
    token: Option<&str>,
) -> reqwest::RequestBuilder {
    let (client, request) = cluster.build_api_request(method, path).build_split();
    let request = client.request(method.parse().unwrap(), request.unwrap().url().clone());
    token
        .into_iter()
        .fold(request, reqwest::RequestBuilder::bearer_auth)
}

async fn create_token(cluster: &TestCluster, tenant: &str) -> String {
    let response = cluster
        .run_command(&["tenant", "create-token", tenant])
        .await;
    response["token"].as_str().unwrap().to_owned()
}

/// Walks the OpenAPI document, so that an operation that is added later is covered too.
#[tokio::test(flavor = "multi_thread")]
async fn every_operation_checks_the_token_and_its_tenant() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("own").await;
    cluster.create_tenant("other").await;
    let token = create_token(&cluster, "own").await;
    let relabelled = token.replace("own.", "other.");
    let (_, document) =
        send_request(build_request(&cluster, "GET", "/v1/openapi.json", None)).await;
    let mut operation_count = 0;
    for (template, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let (name, method) = (
                operation["operationId"].as_str().unwrap(),
                method.to_uppercase(),
            );
            let get_status = async |tenant: &str, token: Option<&str>| {
                let path = template
                    .replace("{tenant}", tenant)
                    .replace("{branch}", "main")
                    .replace("{node}", "log-1");
                send_request(build_request(&cluster, &method, &path, token))
                    .await
                    .0
            };
            if name == "get_health" {
                continue;
            }
            for invalid in [None, Some("guess"), Some("own.guess"), Some(&*relabelled)] {
                assert_eq!(
                    get_status("other", invalid).await,
                    401,
                    "{name} with {invalid:?}"
                );
            }
            if name != "list_tenants" {
                assert_eq!(get_status("other", Some(&token)).await, 403, "{name}");
            }
            if OPERATOR_ONLY_OPERATIONS.contains(&name) {
                assert_eq!(get_status("own", Some(&token)).await, 403, "{name}");
            }
            operation_count += 1;
        }
    }
    assert!(operation_count >= 25, "{operation_count} operations");

    let run_as_tenant = async |arguments: &[&str]| -> Value {
        let mut command = cluster.build_command();
        command.env(
            "BUNTING_API_URL",
            &cluster.open_local_cluster().get_api_urls()[0],
        );
        let output = command
            .env("BUNTING_API_TOKEN", &token)
            .arg("--json")
            .args(arguments)
            .output();
        serde_json::from_slice(&output.await.unwrap().stdout).unwrap()
    };
    assert_eq!(
        run_as_tenant(&["tenant", "list"]).await["tenants"],
        serde_json::json!([{ "tenant": "own" }])
    );
    assert_eq!(
        run_as_tenant(&["restore", "own", "--at", "now"]).await["parent"],
        "main"
    );
    let at_lsn = ["branch", "create", "own", "copy", "--lsn", "0/2000000"];
    assert_eq!(run_as_tenant(&at_lsn).await["error"]["code"], "forbidden");
    cluster
        .run_command(&["tenant", "revoke-tokens", "own"])
        .await;
    assert_eq!(
        run_as_tenant(&["tenant", "list"]).await["error"]["code"],
        "unauthorized"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn token_cannot_create_a_successor_during_its_revocation() {
    let cluster = TestCluster::builder()
        .with_arguments(["--controllers", "2"])
        .start()
        .await;
    cluster.create_tenant("shop").await;
    let local = cluster.open_local_cluster();
    let (client, _) = cluster.build_api_request("GET", "/").build_split();
    let urls: Vec<_> = local
        .get_api_urls()
        .iter()
        .map(|url| format!("{url}/v1/tenants/shop/tokens"))
        .collect();
    let mut token = create_token(&cluster, "shop").await;
    // The slow catalog keeps a creation in flight whenever the revocation is written.
    cluster
        .inject_faults(&[
            "--prefix",
            "catalog/tenants/",
            "--method",
            "GET",
            "--latency-ms",
            "200",
        ])
        .await;
    let revocation = tokio::spawn(send_request(
        client.delete(&urls[0]).bearer_auth(local.get_api_token()),
    ));
    while !revocation.is_finished() {
        let (_, response) = send_request(client.post(&urls[1]).bearer_auth(&token)).await;
        if let Some(successor) = response["token"].as_str() {
            token = successor.to_owned();
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(revocation.await.unwrap().0, 200);
    assert_eq!(
        send_request(client.post(&urls[1]).bearer_auth(&token))
            .await
            .0,
        401
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn request_whose_body_arrives_after_the_revocation_is_refused() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    let token = create_token(&cluster, "shop").await;
    let url = cluster.open_local_cluster().get_api_urls().remove(0);
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let body = r#"{"name":"copy"}"#;
    let header = format!(
        "POST /v1/tenants/shop/branches HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
         Authorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(header.as_bytes()).unwrap();
    cluster
        .run_command(&["tenant", "revoke-tokens", "shop"])
        .await;
    stream.write_all(body.as_bytes()).unwrap();
    let response = std::io::read_to_string(stream).unwrap();
    assert!(response.starts_with("HTTP/1.1 401"), "{response}");
}

#[tokio::test(flavor = "multi_thread")]
async fn loopback_traffic_ignores_a_proxy_in_the_environment() {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    proxy.set_nonblocking(true).unwrap();
    let cluster = TestCluster::builder()
        .with_environment(
            "HTTP_PROXY",
            format!("http://{}", proxy.local_addr().unwrap()),
        )
        .with_environment("NO_PROXY", "")
        .with_environment("no_proxy", "")
        .start()
        .await;
    cluster.create_tenant("shop").await.connect_client().await;
    assert!(proxy.accept().is_err(), "the proxy received a connection");
}

#[tokio::test(flavor = "multi_thread")]
async fn too_frequent_requests_are_refused_for_that_caller_only() {
    let cluster = TestCluster::start().await;
    let mut tokens = Vec::new();
    for name in ["busy", "quiet"] {
        cluster.create_tenant(name).await;
        tokens.push(create_token(&cluster, name).await);
    }
    let request = build_request(&cluster, "GET", "/v1/tenants", None);
    let call = |token: &str| send_request(request.try_clone().unwrap().bearer_auth(token));
    for token in [&*tokens[0], "busy.guess"] {
        let responses = stream::iter(0..100_000)
            .map(|_| call(token))
            .buffer_unordered(64);
        let refusal = responses
            .filter(|(status, _)| std::future::ready(*status == 429))
            .next()
            .await;
        assert_eq!(refusal.unwrap().1["error"]["code"], "limit_exceeded");
        assert_eq!(call(&tokens[1]).await.0, 200);
        cluster.run_command(&["tenant", "list"]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rotated_password_comes_back_on_no_branch_and_in_no_log() {
    let environment = TestCluster::builder().with_environment("BUNTING_LOG", "debug");
    let cluster = environment.start().await;
    let main = cluster.create_tenant("shop").await;
    let token = create_token(&cluster, "shop").await;
    main.connect_client()
        .await
        .batch_execute("CREATE TABLE items ()")
        .await
        .unwrap();
    let suspended = cluster.create_branch(&main, "suspended").await;
    suspended.connect_client().await;
    cluster.suspend_compute(&suspended).await;
    let before = get_current_time();
    let mut branches = rotate_passwords(&cluster).await;
    branches.push(cluster.restore_branch(&main, before).await);
    assert_eq!(branches.len(), 3);
    for branch in &branches {
        assert_password_is_refused(branch, &main).await;
        assert_password_is_refused(branch, &suspended).await;
        branch
            .connect_client()
            .await
            .batch_execute("TABLE items")
            .await
            .unwrap();
    }
    send_request(build_request(&cluster, "GET", "/v1/tenants", Some(&token))).await;
    let local = cluster.open_local_cluster();
    let store_secret = local.get_object_store_options().secret_access_key;
    let secrets = [
        &main.get_password(),
        &branches[0].get_password(),
        &token,
        "SCRAM-SHA-256$",
        &store_secret,
        local.get_api_token(),
        local.get_cluster_secret(),
    ];
    for node in local.get_nodes() {
        let log = cluster.read_log(&node.name);
        assert!(!log.is_empty());
        let leak = log
            .lines()
            .find(|line| secrets.iter().any(|secret| line.contains(secret)));
        assert_eq!(leak, None, "{}", node.name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_answer_only_with_the_cluster_secret_also_over_tls() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_ENCRYPT_LOOPBACK", "true")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    main.connect_client()
        .await
        .batch_execute("CREATE TABLE items ()")
        .await
        .unwrap();
    let copy = cluster.restore_branch(&main, "now").await;
    copy.connect_client()
        .await
        .batch_execute("TABLE items")
        .await
        .unwrap();
    let local = cluster.open_local_cluster();
    for node in local
        .get_nodes()
        .iter()
        .filter(|node| node.name != "object-store")
    {
        let address = node.get_internal_address().to_string();
        for (secret, is_accepted) in [
            (local.get_cluster_secret(), true),
            ("another cluster's secret", false),
        ] {
            for uses_tls in [false, true] {
                let credentials = rpc::Credentials::from_secret(secret)
                    .unwrap()
                    .with_loopback_encryption(uses_tls);
                let response = rpc::Client::new(credentials)
                    .send_request(&address, &node::Ping)
                    .await;
                assert_eq!(response.is_ok(), is_accepted, "{}: {response:?}", node.name);
            }
        }
    }
    let options = object_client::ObjectStoreOptions {
        secret_access_key: "another secret".to_owned(),
        ..local.get_object_store_options()
    };
    let error = object_client::ObjectClient::new(&options)
        .unwrap()
        .get_object("catalog/cluster")
        .await
        .err();
    assert!(
        matches!(error, Some(object_client::Error::Rejected { .. })),
        "{error:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn api_serves_tls_and_the_client_checks_its_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let write_certificate = |name: &str| {
        let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let [certificate, key] =
            ["crt", "key"].map(|extension| directory.path().join(name).with_extension(extension));
        std::fs::write(&certificate, generated.cert.pem()).unwrap();
        std::fs::write(&key, generated.signing_key.serialize_pem()).unwrap();
        [certificate, key].map(|path| path.display().to_string())
    };
    let ([certificate, key], [unrelated, _]) =
        (write_certificate("server"), write_certificate("unrelated"));
    let builder = TestCluster::builder().with_environment("BUNTING_TLS_CERTIFICATE", &certificate);
    let cluster = builder
        .with_environment("BUNTING_TLS_KEY", key)
        .start()
        .await;
    assert!(cluster.open_local_cluster().get_api_urls()[0].starts_with("https://"));
    cluster
        .run_command(&["tenant", "create", "shop", "--api-ca", &certificate])
        .await;
    let failure = cluster
        .expect_failure(&["tenant", "list", "--api-ca", &unrelated])
        .await;
    assert!(failure.get_message().contains("certificate"), "{failure:?}");
}

/// Each command is refused before it opens a socket.
#[tokio::test(flavor = "multi_thread")]
async fn cleartext_is_refused_outside_loopback() {
    let cluster = TestCluster::builder().prepare();
    let node = "--name node --listen 127.0.0.1:0 --data-dir node --s3-access-key-id key --s3-secret-access-key secret";
    let port = cluster.get_base_port();
    let store = format!("--s3-endpoint http://127.0.0.1:{port}");
    for (arguments, cause) in [
        (
            format!("proxy {node} {store} --postgres-listen 0.0.0.0:0"),
            "--tls-certificate",
        ),
        (
            format!(
                "controller {node} {store} --api-listen 0.0.0.0:0 --proxy-address localhost:{port}"
            ),
            "--tls-certificate",
        ),
        (
            format!("log-node {node} --s3-endpoint http://0.0.0.0:{port}"),
            "https://",
        ),
        (
            format!("tenant list --api-url http://0.0.0.0:{port}"),
            "https://",
        ),
    ] {
        let mut command = cluster.build_command();
        command.envs(
            ["BUNTING_API_TOKEN", "BUNTING_CLUSTER_SECRET"].map(|name| (name, "0123456789abcdef")),
        );
        let output = command.args(arguments.split(' ')).output().await.unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && stderr.contains(cause),
            "{arguments}: {stderr}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn proxy_refuses_bad_startup_messages_and_too_many_wakes() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_WAKES_PER_SECOND", 1)
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let _session = main.connect_client().await;
    for (message, cause) in [
        (&b"\x7f\xff\xff\xff\0\x03\0\0"[..], "10000"),
        (b"GET / HTTP/1.1\r\n\r\n", "10000"),
        (b"\0\0\0\x0c\0\x03\0\0user", "terminated list"),
        (b"\0\0\0\x10\0\x03\0\0user\0a\0\0", "names no branch"),
    ] {
        let mut socket = tokio::net::TcpStream::connect(cluster.get_node("proxy-1").address)
            .await
            .unwrap();
        socket.write_all(message).await.unwrap();
        let mut reply = vec![0; 1000];
        let length = socket.read(&mut reply).await.unwrap();
        let reply = String::from_utf8_lossy(&reply[..length]);
        assert!(reply.starts_with('E') && reply.contains(cause), "{reply}");
    }
    let url = main.url.replace("shop.main", "shop.missing");
    let is_limited = async || {
        let error = try_connect(&url).await.unwrap_err();
        error
            .as_db_error()
            .unwrap()
            .message()
            .contains("too many connections")
    };
    test_cluster::wait_until("wakes are refused", is_limited).await;
    // A branch that runs needs no wake.
    main.connect_client().await;
}
