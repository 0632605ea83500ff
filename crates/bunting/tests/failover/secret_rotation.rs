//! A rotation of the cluster secret, one node at a time.

use serde_json::{Value, json};
use test_cluster::{Branch, TestCluster, query_i64, wait_until};

use crate::branch_names::{DOMAIN, run_psql};

const NEW_SECRET: &str = "the cluster secret after the rotation";

/// Applies to the nodes that start afterwards.
fn set_secret(cluster: &TestCluster, secret: &str) {
    let path = cluster.get_data_directory().join("cluster.json");
    let mut configuration: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    configuration["cluster_secret"] = json!(secret);
    std::fs::write(path, configuration.to_string()).unwrap();
}

/// Repeats one request, as after a lost response.
async fn create_token(cluster: &TestCluster) -> Value {
    let request = cluster.build_api_request("POST", "/v1/tenants/shop/tokens");
    let request = request.header("Idempotency-Key", "before-the-rotation");
    let response = request.json(&json!({})).send().await.unwrap();
    response
        .error_for_status()
        .unwrap()
        .json::<Value>()
        .await
        .unwrap()["token"]
        .take()
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_keeps_commits_urls_host_names_and_tokens() {
    let cluster = TestCluster::builder()
        .with_short_timeouts()
        .with_environment("BUNTING_BRANCH_DOMAIN", format!("{DOMAIN}:5432"))
        .with_environment("BUNTING_ENCRYPT_LOOPBACK", true)
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let token = create_token(&cluster).await;
    let (credentials, _) = main.url.split_once('@').unwrap();
    let url = format!("{credentials}@127.0.0.1:{}/app", cluster.get_base_port());
    let direct = Branch {
        url,
        ..main.clone()
    };
    let client = direct.connect_client().await;
    client
        .batch_execute("CREATE TABLE restarts (node text)")
        .await
        .unwrap();

    let old_secret = cluster.open_local_cluster().get_cluster_secret().to_owned();
    let steps = [
        (&*old_secret, NEW_SECRET),
        (NEW_SECRET, &old_secret),
        (NEW_SECRET, ""),
    ];
    let nodes = [
        "controller-1",
        "log-1",
        "log-2",
        "log-3",
        "page-1",
        "compute-1",
        "proxy-1",
    ];
    for (secret, accepted_secret) in steps {
        set_secret(&cluster, secret);
        for node in nodes {
            cluster.stop_node(node).await;
            // Without their disks, these two get the key of the host names from the object store.
            if secret == NEW_SECRET && ["controller-1", "proxy-1"].contains(&node) {
                cluster.wipe_node(node);
            }
            let environment = [("BUNTING_ACCEPTED_CLUSTER_SECRET", accepted_secret)];
            cluster
                .start_node_with_environment(node, &environment)
                .await;
            let client = direct.wait_for_connection().await;
            client
                .execute("INSERT INTO restarts VALUES ($1)", &[&node])
                .await
                .unwrap();
        }
        assert_eq!(cluster.show_branch(&main).await["url"], main.url);
        if !accepted_secret.is_empty() {
            assert_eq!(create_token(&cluster).await, token);
        }
    }

    let mut command = cluster.build_command();
    let api_url = &cluster.open_local_cluster().get_api_urls()[0];
    command
        .env("BUNTING_API_URL", api_url)
        .env("BUNTING_API_TOKEN", token.as_str().unwrap());
    assert!(
        command
            .args(["branch", "list", "shop"])
            .output()
            .await
            .unwrap()
            .status
            .success()
    );
    let client = direct.connect_client().await;
    let row_count = query_i64(&client, "SELECT count(*) FROM restarts").await;
    assert_eq!(row_count as usize, steps.len() * nodes.len());

    let [certificate, key] = crate::branch_names::create_wildcard_certificate(&cluster);
    cluster.stop_node("proxy-1").await;
    let environment = [
        ("BUNTING_TLS_CERTIFICATE", &*certificate),
        ("BUNTING_TLS_KEY", &key),
    ];
    cluster
        .start_node_with_environment("proxy-1", &environment)
        .await;
    wait_until("the host name alone routes a client", async || {
        run_psql(&cluster, &main, "owner").await == "owner\n"
    })
    .await;
}
