//! What an operator watches: health, metrics, alert rules and logs.

use test_cluster::{NodeState, TestCluster, wait_until};

const ALERT_RULES: &str = include_str!("../../../../deploy/alerts.yml");

/// `increase` misses a counter's first increment unless the series exists beforehand.
#[tokio::test(flavor = "multi_thread")]
async fn idle_cluster_exports_every_metric_that_an_alert_uses() {
    let cluster = TestCluster::builder()
        .with_arguments(["--backup"])
        .start()
        .await;
    let words =
        ALERT_RULES.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let mut missing: Vec<_> = words.filter(|word| word.starts_with("bunting_")).collect();
    assert!(missing.len() > 5);
    wait_until("every metric is exported", async || {
        for node in cluster.open_local_cluster().get_nodes() {
            let metrics = cluster.read_metrics(&node.name).await;
            assert!(
                metrics.contains("bunting_"),
                "{} exports no metric",
                node.name
            );
            let get_family = |name: &'static str| name.trim_end_matches("_bucket");
            missing.retain(|name| !metrics.contains(&format!("# TYPE {} ", get_family(name))));
        }
        missing.is_empty()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_controller_serves_its_first_request() {
    let cluster = TestCluster::start().await;
    for index in 0..3 {
        cluster.restart_node("controller-1").await;
        cluster.create_tenant(&format!("tenant-{index}")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_role_logs_json_and_stops_on_sigterm() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_LOG_FORMAT", "json")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    assert!(
        main.connect_client()
            .await
            .batch_execute("SELECT 1 / 0")
            .await
            .is_err()
    );
    cluster.stop_node("log-3").await;
    let series = r#"bunting_controller_node_up{node="log-3",role="log-node"} 0"#;
    wait_until("log-3 is reported", async || {
        cluster.read_metrics("controller-1").await.contains(series)
    })
    .await;
    let nodes = cluster.run_command(&["node", "list"]).await;
    let is_down = |node: &&serde_json::Value| node["state"] == "down";
    assert!(
        nodes["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .filter(is_down)
            .any(|node| node["name"] == "log-3")
    );
    for name in [
        "proxy-1",
        "controller-1",
        "compute-1",
        "page-1",
        "log-1",
        "log-2",
        "object-store",
    ] {
        cluster.stop_node(name).await;
        assert_eq!(cluster.get_node(name).state, NodeState::Down);
        let log = cluster.read_log(name);
        for line in log.lines() {
            let entry: serde_json::Value =
                serde_json::from_str(line).unwrap_or_else(|_| panic!("{name}: {line}"));
            assert!(
                entry["level"].is_string() && entry["timestamp"].is_string(),
                "{name}: {line}"
            );
        }
        assert!(
            log.contains(if name == "object-store" {
                "serving"
            } else {
                "stopping"
            }),
            "{name}: {log}"
        );
    }
}
