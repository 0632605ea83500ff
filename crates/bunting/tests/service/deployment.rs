//! The files of `deploy/`, and the check of a bucket.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::{Value, json};
use test_cluster::{Builder, TestCluster, get_binary_path, query_i64, wait_for_value, wait_until};
use tokio::process::Command;

fn get_project_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

fn read_json(path: &str) -> Value {
    serde_json::from_slice(&std::fs::read(get_project_path(path)).unwrap()).unwrap()
}

fn configure_cluster() -> Builder {
    let builder = TestCluster::builder().with_arguments(["--backup"]);
    let builder = builder.with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms");
    builder.with_environment("BUNTING_MEMTABLE_SIZE", "256KiB")
}

/// Commits, restores, reads from a page node, verifies and purges.
async fn run_workload(cluster: &TestCluster) {
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE TABLE items AS SELECT generate_series(1, 50000) AS id";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let copy = cluster
        .restore_branch(&main, test_cluster::get_current_time())
        .await;
    let row_count = query_i64(&copy.connect_client().await, "SELECT count(*) FROM items").await;
    assert_eq!(row_count, 50_000);
    cluster.suspend_compute(&main).await;
    cluster.run_command(&["verify", "shop"]).await;
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;
    let objects = cluster.connect_object_store();
    wait_until("the tenant is purged", async || {
        objects.list_objects("log").await.unwrap().is_empty()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn prometheus_loads_the_alerts_and_answers_every_query_of_the_dashboard() {
    let cluster = configure_cluster().start().await;
    let (directory, local) = (
        cluster.get_scratch_directory(),
        cluster.open_local_cluster(),
    );
    let targets = Vec::from_iter(local.get_nodes().iter().map(|it| it.get_metrics_address()));
    let configuration = json!({
        "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
        "rule_files": [get_project_path("deploy/alerts.yml")],
        "scrape_configs": [{ "job_name": "bunting", "static_configs": [{ "targets": targets }] }],
    });
    std::fs::write(directory.join("prometheus.yml"), configuration.to_string()).unwrap();
    let log_path = directory.join("prometheus.log");
    let _prometheus = Command::new("prometheus")
        .args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address=127.0.0.1:0",
        ])
        .current_dir(directory)
        .stderr(std::fs::File::create(&log_path).unwrap())
        .kill_on_drop(true)
        .spawn()
        .expect("`make test` installs Prometheus");
    let address = wait_for_value(
        "Prometheus serves",
        test_cluster::WAIT_TIMEOUT,
        async || {
            let log = std::fs::read_to_string(&log_path).unwrap();
            assert!(!log.contains("Error loading config"), "{log}");
            let (_, rest) = log.split_once(r#"msg="Listening on" address="#)?;
            log.contains("ready to receive")
                .then(|| rest.split_whitespace().next().unwrap().to_owned())
        },
    )
    .await;
    let http = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap();
    let call_api = async |path: &str, query: &str| -> Value {
        let url = reqwest::Url::parse_with_params(
            &format!("http://{address}/api/v1/{path}"),
            [("query", query)],
        );
        let reply: Value = http
            .get(url.unwrap())
            .send()
            .await
            .unwrap()
            .json()
            .await
            .unwrap();
        assert_eq!(reply["status"], "success", "{query}: {reply}");
        reply["data"].clone()
    };
    run_workload(&cluster).await;
    let dashboard = read_json("deploy/dashboard.json");
    assert!(dashboard["panels"].as_array().unwrap().len() > 10);
    for panel in dashboard["panels"].as_array().unwrap() {
        let query = panel["targets"][0]["expr"]
            .as_str()
            .unwrap()
            .replace("$__rate_interval", "5m");
        wait_until(&format!("{query} has a result"), async || {
            call_api("query", &query).await["result"][0].is_object()
        })
        .await;
    }
    wait_until("every rule is evaluated", async || {
        let rules = call_api("rules", "").await["groups"][0]["rules"].clone();
        rules
            .as_array()
            .unwrap()
            .iter()
            .all(|rule| rule["health"] == "ok")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn policy_of_each_role_denies_none_of_its_requests() {
    let filter = "info,object_client::request=trace";
    let builder = configure_cluster().with_environment("BUNTING_LOG", filter);
    let cluster = builder.start().await;
    run_workload(&cluster).await;
    let options = cluster.open_local_cluster().get_object_store_options();
    let own_bucket = format!(" endpoints={}", options.endpoints.join(","));
    for name in "log-1 log-2 log-3 page-1 compute-1 controller-1 proxy-1 backup-1".split(' ') {
        let role = cluster.get_node(name).role.get_name();
        let policy = read_json(&format!("deploy/policies/{role}.json"));
        let log = cluster.read_log(name);
        let requests = Vec::from_iter(log.lines().filter_map(|line| {
            let (_, fields) = line.split_once("object store request method=")?;
            fields.strip_suffix(&own_bucket)?.split_once(" key=")
        }));
        assert!(!requests.is_empty(), "{name}");
        for (method, key) in requests {
            assert!(!is_denied(&policy, method, key), "{role}: {method} {key}");
        }
    }
    let policy = read_json("deploy/policies/proxy.json");
    assert!(is_denied(&policy, "GET", "catalog/tenants/shop"));
}

fn is_denied(policy: &Value, method: &str, key: &str) -> bool {
    let action = match method {
        "GET" => "s3:GetObject",
        "PUT" => "s3:PutObject",
        "DELETE" => "s3:DeleteObject",
        "LIST" => return false,
        _ => panic!("unknown method {method}"),
    };
    let resource = format!("arn:aws:s3:::BUCKET/{key}");
    let has_match = |patterns: &Value, text: &str| {
        patterns.as_array().unwrap().iter().any(|pattern| {
            let pattern = pattern.as_str().unwrap();
            let prefix = pattern.strip_suffix('*');
            prefix.map_or(pattern == text, |prefix| text.starts_with(prefix))
        })
    };
    policy["Statement"].as_array().unwrap().iter().any(|it| {
        it["Effect"] == "Deny"
            && has_match(&it["Action"], action)
            && has_match(&it["Resource"], &resource)
    })
}

#[tokio::test]
async fn package_has_a_unit_for_each_role_with_its_own_ports() {
    let directory = tempfile::tempdir().unwrap();
    // Stands in for the binary, whose debug build takes long to compress.
    let wrapper = directory.path().join("wrapper");
    let script = format!("#!/bin/sh\nexec '{}' \"$@\"\n", get_binary_path().display());
    std::fs::write(&wrapper, script).unwrap();
    std::fs::set_permissions(
        &wrapper,
        std::os::unix::fs::PermissionsExt::from_mode(0o755),
    )
    .unwrap();
    let run_script = async |script: &str| {
        let mut command = Command::new("sh");
        command
            .args(["-ec", script])
            .arg(get_project_path("scripts/build-package"));
        let output = command
            .current_dir(directory.path())
            .stderr(Stdio::inherit())
            .output()
            .await
            .unwrap();
        assert!(output.status.success(), "{script}");
        String::from_utf8(output.stdout).unwrap()
    };
    run_script(r#"dpkg-deb --extract "$("$0" ./wrapper .)" root"#).await;
    let mut listen_settings = std::collections::BTreeSet::new();
    for role in [
        "log-node",
        "page-node",
        "compute-host",
        "controller",
        "proxy",
        "backup-node",
    ] {
        let unit = run_script(&format!(
            "cat root/lib/systemd/system/bunting-{role}.service"
        ))
        .await;
        // Tenants' processes enter a compute host's directory, and no other.
        assert_eq!(
            unit.lines().any(|line| line == "StateDirectoryMode=0700"),
            role != "compute-host",
            "{unit}"
        );
        let command = unit
            .lines()
            .find_map(|line| line.strip_prefix("ExecStart="));
        let help = run_script(&format!("root{} --help", command.unwrap())).await;
        let settings_path = format!("root/etc/bunting/{role}.env");
        assert_eq!(
            run_script(&format!("stat -c %a {settings_path}")).await,
            "600\n"
        );
        let settings = run_script(&format!("cat {settings_path}")).await;
        for line in settings
            .lines()
            .filter_map(|line| line.strip_prefix("#BUNTING_"))
        {
            let name = line.trim_end_matches('=');
            assert!(
                help.contains(&format!("env: BUNTING_{name}")),
                "{role} lacks {name}"
            );
        }
        let words = unit
            .split([' ', '\n'])
            .map(|word| word.trim_start_matches("Environment="));
        for setting in words.filter(|word| word.starts_with("BUNTING_")) {
            let (name, _) = setting.split_once('=').unwrap();
            assert!(
                help.contains(&format!("env: {name}")),
                "{role} lacks {name}"
            );
            assert!(!name.ends_with("LISTEN") || listen_settings.insert(setting.to_owned()));
        }
    }
    assert_eq!(listen_settings.len(), 12);
}

#[tokio::test(flavor = "multi_thread")]
async fn bucket_check_passes_leaves_nothing_and_reports_wrong_credentials() {
    let cluster = TestCluster::start().await;
    let store = cluster.open_local_cluster().get_object_store_options();
    let check = async |secret: &str| {
        let (endpoint, key_id) = (&*store.endpoints[0], &*store.access_key_id);
        cluster
            .try_run(&[
                "object-store",
                "check",
                "--s3-endpoint",
                endpoint,
                "--s3-access-key-id",
                key_id,
                "--s3-secret-access-key",
                secret,
            ])
            .await
    };
    let report = check(&store.secret_access_key).await.unwrap();
    assert_eq!(report["checks"].as_array().unwrap().len(), 7, "{report}");
    let remaining = cluster
        .connect_object_store()
        .list_objects("checks")
        .await
        .unwrap();
    assert!(!remaining.iter().any(|it| it.key.contains("/keys/")));
    let failure = check("wrong").await.unwrap_err();
    assert!(failure.get_message().contains("rejected"), "{failure:?}");
}
