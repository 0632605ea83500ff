//! Server logs, usage and audit records.

use crate::{access::build_request, rest_api::send_request};
use serde_json::{Value, json};
use std::time::{Duration, Instant};
use test_cluster::{Branch, TestCluster, connect_client, query_i64, wait_until};
use tokio::io::{AsyncBufReadExt, BufReader};
use types::{BranchId, Timestamp, reports};

const POSITION_QUERY: &str = "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint";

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
        "SELECT md5('secret-value'), md5($$secret-value$$)",
        "/* a */ SELECT FROM generate_series(1, 2) first WHERE first::text <> 'secret-value'",
        "SET auto_explain.log_format = json",
        "SELECT FROM generate_series(1, 2) second WHERE second::text <> 'secret-value'",
        "RESET auto_explain.log_format",
        "SELECT count(*) FROM generate_series(1, 123456)",
    ] {
        client.batch_execute(statement).await.unwrap();
    }
    let plan = "Function Scan on generate_series";
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().contains(plan) {}
    client
        .batch_execute("SELECT 'secret-value'::uuid")
        .await
        .unwrap_err();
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
    for expected in [
        "statement: SELECT count(*)",
        plan,
        "PASSWORD [redacted]",
        "Scan on generate_series first",
        r#"\"Alias\": \"second\""#,
    ] {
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
async fn concurrent_long_messages_reveal_no_literal() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let literal = format!("'{}'", "secret-value ".repeat(400));
    let sql = format!("SELECT concat({})", [&literal[..]; 30].join(",\n"));
    futures::future::join_all((0..8).map(async |_| {
        let client = main.connect_client().await;
        let setting = "SET log_min_duration_statement = 0";
        for statement in [setting].into_iter().chain([&sql[..]; 5]) {
            client.batch_execute(statement).await.unwrap();
        }
    }))
    .await;
    let client = main.connect_client().await;
    client.batch_execute("SELECT 1 / 0").await.unwrap_err();
    wait_until("the last error is stored", async || {
        let command = "compute logs shop main --tail 10000";
        let text = run_command(&cluster, command).await.to_string();
        assert!(!text.contains("secret-value"));
        text.contains("division by zero")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn usage_counts_each_run_once_and_includes_deleted_branches() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts", "2"]);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let copy = cluster.create_branch(&main, "copy").await;
    let read_usage = async || run_command(&cluster, "tenant usage shop").await;
    let read_sizes = async || {
        let usage = read_usage().await;
        assert_eq!(usage["branches"][0]["branch"], "copy");
        let sizes = [0, 1].map(|index| usage["branches"][index]["logical_bytes"].as_i64().unwrap());
        assert_eq!(usage["logical_bytes"], sizes[0] + sizes[1]);
        sizes
    };
    let [initial_bytes, parent_bytes] = read_sizes().await;
    assert!(initial_bytes > 0 && initial_bytes == parent_bytes);
    let (mut expected, mut table_bytes) = (0, 0);
    for (index, branch) in [&main, &main, &copy].into_iter().enumerate() {
        let client = branch.connect_client().await;
        expected -= query_i64(&client, POSITION_QUERY).await;
        client
            .batch_execute(&format!(
                "CREATE TABLE t{index} AS SELECT generate_series(1, 100000)"
            ))
            .await
            .unwrap();
        expected += query_i64(&client, POSITION_QUERY).await;
        table_bytes = query_i64(&client, &format!("SELECT pg_relation_size('t{index}')")).await;
        cluster.suspend_compute(branch).await;
    }
    let table_counts = read_sizes()
        .await
        .map(|bytes| (bytes - initial_bytes + table_bytes / 2) / table_bytes);
    assert_eq!(table_counts, [1, 2]);
    for branch in [&main, &copy] {
        assert_eq!(cluster.show_branch(branch).await["compute"], Value::Null);
    }
    run_command(&cluster, "branch delete shop copy").await;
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
    assert_eq!(
        usage["branches"],
        json!([{"branch": "main", "logical_bytes": usage["logical_bytes"]}])
    );

    check_move_and_failover(&cluster, &main).await;
    check_overlapping_runs(&cluster).await;

    let token = run_command(&cluster, "tenant create-token shop").await;
    cluster.kill_node("page-1");
    let mut command = cluster.build_command();
    let (live, output) = tokio::join!(
        read_usage(),
        command.args(["tenant", "usage", "shop"]).output()
    );
    assert!(live["logical_bytes"].is_null() && live["log_bytes"].as_i64() > Some(expected));
    let text = String::from_utf8(output.unwrap().stdout).unwrap();
    assert_eq!(text.matches("unavailable").count(), 2, "{text}");
    cluster.start_node("page-1").await;
    run_command(&cluster, "tenant delete shop").await;
    let deleted = read_usage().await;
    for field in ["compute_seconds", "log_bytes"] {
        assert!(deleted[field].as_f64() >= live[field].as_f64(), "{deleted}");
    }
    assert_eq!(deleted["branches"], json!([]));
    let request = build_request(
        &cluster,
        "GET",
        "/v1/tenants/shop/usage",
        token["token"].as_str(),
    );
    assert_eq!(send_request(request).await.0, 401);
    run_command(&cluster, "tenant delete shop --purge").await;
    let failure = cluster.expect_failure(&["tenant", "usage", "shop"]).await;
    assert_eq!(failure.get_code(), "not_found");
}

/// Loads a table in each of three runs, which a move, a failover and a suspension end.
async fn check_move_and_failover(cluster: &TestCluster, main: &Branch) {
    let before = run_command(cluster, "tenant usage shop").await;
    let read_increase = async |field: &str| {
        let usage = run_command(cluster, "tenant usage shop").await;
        usage[field].as_f64().unwrap() - before[field].as_f64().unwrap()
    };
    let count_errors = async |run: &str| {
        let log = run_command(cluster, "compute logs shop main").await;
        log.to_string()
            .matches(&format!("missing_{run}() does not exist"))
            .count()
    };
    let (start_time, mut log_bytes) = (Instant::now(), 0.0);
    let runs = ["moved", "paused", "suspended"];
    for run in runs {
        let client = main.wait_for_connection().await;
        let previous_bytes = read_increase("logical_bytes").await;
        let start_lsn = query_i64(&client, POSITION_QUERY).await;
        let load = format!("CREATE TABLE {run} AS SELECT generate_series(1, 100000)");
        client.batch_execute(&load).await.unwrap();
        log_bytes += (query_i64(&client, POSITION_QUERY).await - start_lsn) as f64;
        assert!(read_increase("logical_bytes").await > previous_bytes + 3e6);
        client
            .batch_execute(&format!("SELECT missing_{run}()"))
            .await
            .unwrap_err();
        wait_until("the error is stored", async || count_errors(run).await > 0).await;
        match run {
            "moved" => _ = run_command(cluster, "compute move shop main").await,
            "paused" => {
                let details = cluster.show_running_branch(main).await;
                let host = details["compute"]["host"].as_str().unwrap();
                cluster.pause_node(host);
                main.wait_for_connection().await;
                cluster.resume_node(host);
            }
            _ => cluster.suspend_compute(main).await,
        }
    }
    wait_until("every run is stored", async || {
        read_increase("log_bytes").await >= log_bytes
    })
    .await;
    assert!(read_increase("log_bytes").await < log_bytes * 1.1);
    let compute_seconds = read_increase("compute_seconds").await;
    assert!(0.0 < compute_seconds && compute_seconds <= start_time.elapsed().as_secs_f64());
    for run in runs {
        assert_eq!(count_errors(run).await, 1, "{run}");
    }
}

/// Stores the objects of a partitioned host and its successors, in an hour without other usage.
async fn check_overlapping_runs(cluster: &TestCluster) {
    let tenant = run_command(cluster, "tenant show shop").await;
    let prefix =
        reports::format_usage_prefix(tenant["tenant_id"].as_str().unwrap().parse().unwrap());
    let hour = reports::truncate_to_hour(Timestamp::now() + Duration::from_secs(7200));
    let objects = cluster.connect_object_store();
    for (branch, start, end) in [
        (1, 0, 60),
        (1, 10, 20),
        (1, 50, 70),
        (1, 100, 105),
        (2, 5, 15),
    ] {
        let interval = hour + Duration::from_secs(start)..hour + Duration::from_secs(end);
        let usage = reports::HourlyUsage {
            branch: BranchId(branch),
            intervals: vec![interval],
            log_bytes: 0,
        };
        let key = format!("{}-{start}", reports::format_time_key(&prefix, hour));
        objects
            .put_object(&key, reports::USAGE_FORMAT.encode(&usage).into())
            .await
            .unwrap();
    }
    let usage = run_command(cluster, &format!("tenant usage shop --since {hour}")).await;
    assert_eq!(usage["compute_seconds"], 70.0 + 5.0 + 10.0);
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

#[tokio::test(flavor = "multi_thread")]
async fn usage_of_a_stopped_compute_outlasts_failed_uploads() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE TABLE orders AS SELECT generate_series(1, 100000)";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    cluster
        .inject_faults(&["--denial-rate=1", "--prefix=usage/"])
        .await;
    cluster.suspend_compute(&main).await;
    test_cluster::wait_until("an upload has failed", async || {
        cluster
            .read_log("compute-1")
            .contains("cannot store the usage")
    })
    .await;
    cluster.clear_faults().await;
    test_cluster::wait_until("the log is counted", async || {
        cluster.run_command(&["tenant", "usage", "shop"]).await["log_bytes"].as_u64()
            > Some(1_000_000)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn logged_errors_keep_names_and_no_values() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let schema = "CREATE TYPE mood AS ENUM ('sensitive');
        CREATE TABLE notes (body text PRIMARY KEY); INSERT INTO notes VALUES ('sensitive a');
        CREATE FUNCTION deny_access(body text) RETURNS int PARALLEL SAFE LANGUAGE plpgsql
          AS 'BEGIN RAISE insufficient_privilege USING MESSAGE = body; END'";
    client.batch_execute(schema).await.unwrap();
    let result = client
        .query("SELECT to_tsquery($1)", &[&"sensitive a"])
        .await;
    let error = result.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("sensitive"));
    // Positions count bytes in this encoding.
    let creation = "CREATE DATABASE bytes ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0";
    client.batch_execute(creation).await.unwrap();
    let other_client = connect_client(&main.url.replace("/app", "/bytes")).await;
    let statement = "SELECT 'é', 'sensitive'::regclass";
    other_client.batch_execute(statement).await.unwrap_err();
    for statement in [
        "SELECT pg_database_size(body) FROM notes",
        "LOAD 'sensitive'",
        "SELECT 'sensitive ''a'::tsvector",
        "SELECT 'sensitive'::regclass",
        "SELECT body::tsquery FROM notes",
        "SELECT current_setting(body) FROM notes",
        "SELECT body::int FROM notes",
        "ALTER TYPE mood ADD VALUE 'sensitive'",
        "SELECT 1 'sensitive'",
        "SELECT /* 'sensitive'",
        "SELECT $$a\nsensitive",
        "DO $$ BEGIN ASSERT false, 'sensitive'; END $$",
        "DO $$ BEGIN RAISE unique_violation USING MESSAGE = 'sensitive'; END $$",
        "DO $$ BEGIN EXECUTE 'SELECT 1 ''sensitive'''; END $$",
        // Each version has one of these settings.
        "SET force_parallel_mode = on; SELECT body::tsquery FROM notes",
        "SET debug_parallel_query = on; SELECT body::tsquery FROM notes",
        "SET force_parallel_mode = on; SELECT deny_access(body) FROM notes",
        "SET debug_parallel_query = on; SELECT deny_access(body) FROM notes",
        "SELECT body::mood FROM notes",
        "INSERT INTO notes VALUES ('sensitive a')",
        "SELECT 'sensitive', missing_column FROM notes",
        "DROP TABLE missing_table",
    ] {
        client.batch_execute(statement).await.unwrap_err();
    }
    let read_log = async || {
        run_command(&cluster, "compute logs shop main")
            .await
            .to_string()
    };
    wait_until("the last error is stored", async || {
        read_log().await.contains("missing_table")
    })
    .await;
    let text = read_log().await;
    assert!(!text.contains("sensitive"), "{text}");
    for expected in [
        "syntax error in tsquery",
        "for type integer",
        "for enum mood",
        "notes_pkey",
        "missing_column",
    ] {
        assert!(text.contains(expected), "{expected}: {text}");
    }
}
