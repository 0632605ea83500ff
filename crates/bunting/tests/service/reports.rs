//! Server logs, usage and audit records.

use crate::{access::build_request, rest_api::send_request};
use serde_json::{Value, json};
use test_cluster::{TestCluster, query_i64, wait_until};
use tokio::io::{AsyncBufReadExt, BufReader};

async fn run_command(cluster: &TestCluster, line: &str) -> Value {
    cluster.run_command(&Vec::from_iter(line.split(' '))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn log_explains_a_slow_query_without_passwords_or_other_branches() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    let mut follower = cluster
        .build_command()
        .args(["compute", "logs", "shop", "main", "--follow"])
        .stdout(std::process::Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let client = main.connect_client().await;
    for statement in [
        "SET log_min_duration_statement = 0; SET auto_explain.log_min_duration = 0",
        "CREATE ROLE app PASSWORD\n'secret-value'",
        "SELECT count(*) FROM generate_series(1, 123456)",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let plan = "Function Scan on generate_series";
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains(plan) {}
    client.batch_execute("SELECT 1 / 0").await.unwrap_err();
    cluster.suspend_compute(&main).await;
    let read_log = async |arguments: &str| {
        run_command(&cluster, &format!("compute logs shop {arguments}")).await["lines"].clone()
    };
    wait_until("the last error is stored", async || {
        read_log("main")
            .await
            .to_string()
            .contains("division by zero")
    })
    .await;
    cluster.restart_node("compute-1").await;
    let log = read_log("main").await;
    let text = log.to_string();
    for expected in ["statement: SELECT count(*)", plan, "PASSWORD [redacted]"] {
        assert!(text.contains(expected), "{expected}: {text}");
    }
    assert!(!text.contains("secret-value") && !text.contains(&main.get_password()));
    assert!(!read_log("copy").await.to_string().contains("123456"));
    let [.., previous, last] = &log.as_array().unwrap()[..] else {
        panic!("{text}")
    };
    assert_eq!(read_log("main --tail 1").await, json!([last]));
    assert_eq!(
        read_log(&format!(
            "main --since {}",
            previous["time"].as_str().unwrap()
        ))
        .await,
        json!([last])
    );
    run_command(&cluster, "tenant delete shop --purge").await;
    let objects = cluster.connect_object_store();
    for prefix in ["server-log/", "usage/"] {
        wait_until("the prefix is purged", async || {
            objects.list_objects(prefix).await.unwrap().is_empty()
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn usage_counts_each_run_once_and_includes_deleted_branches() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let copy = cluster.create_branch(&main, "copy").await;
    let mut expected = 0;
    for (index, branch) in [&main, &main, &copy].into_iter().enumerate() {
        let client = branch.connect_client().await;
        let position = "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint";
        expected -= query_i64(&client, position).await;
        client
            .batch_execute(&format!(
                "CREATE TABLE t{index} AS SELECT generate_series(1, 100000)"
            ))
            .await
            .unwrap();
        expected += query_i64(&client, position).await;
        cluster.suspend_compute(branch).await;
    }
    run_command(&cluster, "branch delete shop copy").await;
    let read_usage = async || run_command(&cluster, "tenant usage shop").await;
    wait_until("every run is stored", async || {
        read_usage().await["log_bytes"].as_i64().unwrap() >= expected
    })
    .await;
    cluster.restart_node("controller-1").await;
    let usage = read_usage().await;
    assert!(
        usage["log_bytes"].as_i64().unwrap() < expected * 11 / 10,
        "{usage}"
    );
    assert!(
        usage["compute_seconds"].as_f64().unwrap() > 0.0
            && usage["stored_bytes"].as_u64().unwrap() > 0
    );
    let earlier = run_command(&cluster, "tenant usage shop --until 2020-01-01T00:00:00Z").await;
    assert_eq!(earlier["log_bytes"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn change_needs_its_audit_record_which_names_the_token() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    run_command(&cluster, "tenant delete shop --purge").await;
    cluster.create_tenant("shop").await;
    let token = run_command(&cluster, "tenant create-token shop").await;
    let call = async |method, path, body: Value| {
        let path = format!("/v1/tenants/shop/{path}");
        send_request(build_request(&cluster, method, &path, token["token"].as_str()).json(&body))
            .await
    };
    let restore = || call("POST", "restores", json!({"at": "now"}));
    assert_eq!(restore().await.0, 200);
    let read_records = async || call("GET", "audit", json!({})).await.1["records"].clone();
    wait_until("the outcome is stored", async || {
        read_records().await[1]["status"] == 200
    })
    .await;
    let records = read_records().await;
    assert_eq!(records.as_array().unwrap().len(), 2, "{records}");
    assert_eq!(records[0]["token_id"], "operator");
    assert_eq!(records[1]["token_id"], token["token_id"]);
    assert_eq!(records[1]["request"], "POST /v1/tenants/shop/restores");
    let all = run_command(&cluster, "tenant audit shop").await;
    assert_eq!(
        all["records"][1]["request"],
        "DELETE /v1/tenants/shop?purge=true"
    );
    assert!(!all.to_string().contains(token["token"].as_str().unwrap()));

    cluster
        .inject_faults(&["--outage", "--prefix", "audit/"])
        .await;
    let responses = tokio::join!(
        restore(),
        call("POST", "branches", json!({"name": "copy"})),
        call("DELETE", "branches/main", json!({}))
    );
    assert_eq!([responses.0.0, responses.1.0, responses.2.0], [503; 3]);
    assert_eq!(
        run_command(&cluster, "tenant show shop").await["branch_count"],
        2
    );
}
