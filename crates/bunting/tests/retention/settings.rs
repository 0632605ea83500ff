//! No mistyped flag of one node deletes data.

use std::{process::Stdio, time::Duration};

use test_cluster::{Branch, TestCluster, WAIT_TIMEOUT, get_current_time, query_i64, wait_until};
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

use crate::support::configure_cleanup;

/// Returns the command of a node of `cluster` that the launcher does not start.
pub fn build_node_command(cluster: &TestCluster, role: &str, name: &str) -> Command {
    build_node_command_with_port(cluster, role, name, cluster.get_base_port() + 80)
}

pub fn build_node_command_with_port(
    cluster: &TestCluster,
    role: &str,
    name: &str,
    port: u16,
) -> Command {
    let text = std::fs::read(cluster.get_data_directory().join("cluster.json")).unwrap();
    let configuration: serde_json::Value = serde_json::from_slice(&text).unwrap();
    let store = &configuration["object_store"];
    let mut command = cluster.build_command();
    command
        .args([role, "--name", name, "--listen"])
        .arg(format!("127.0.0.1:{port}"))
        .arg("--data-dir")
        .arg(cluster.get_data_directory().join(name))
        .env(
            "BUNTING_CLUSTER_SECRET",
            cluster.open_local_cluster().get_cluster_secret(),
        )
        .env(
            "BUNTING_S3_ENDPOINT",
            store["endpoints"][0].as_str().unwrap(),
        )
        .kill_on_drop(true);
    for field in ["access_key_id", "secret_access_key"] {
        command.env(
            format!("BUNTING_S3_{}", field.to_uppercase()),
            store[field].as_str().unwrap(),
        );
    }
    command
}

pub async fn expect_exit(command: &mut Command, expected: &str) {
    let output = timeout(WAIT_TIMEOUT, command.output())
        .await
        .unwrap()
        .unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(
        !output.status.success() && message.contains(expected),
        "{message}"
    );
}

/// Returns an instant at which the table `items` had one row. It is dropped afterwards.
pub async fn write_history(branch: &Branch) -> jiff::Timestamp {
    let client = branch.wait_for_connection().await;
    client
        .batch_execute("CREATE TABLE items AS SELECT 1")
        .await
        .unwrap();
    let time = get_current_time();
    client.batch_execute("DROP TABLE items").await.unwrap();
    time
}

/// Calls `write_history`, and lets a controller with `--retention=5s` run until that has left its window.
async fn write_under_mistyped_controller(
    cluster: &TestCluster,
    branch: &Branch,
) -> jiff::Timestamp {
    let mut controller = build_node_command(cluster, "controller", "mistyped")
        .args(["--retention=5s", "--api-listen=127.0.0.1:0"])
        .arg(format!(
            "--proxy-address=127.0.0.1:{}",
            cluster.get_base_port()
        ))
        .env("BUNTING_API_TOKEN", "sixteen-bytes-of-token")
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let time = write_history(branch).await;
    sleep(Duration::from_secs(9)).await;
    controller.kill().await.unwrap();
    time
}

#[tokio::test(flavor = "multi_thread")]
async fn flag_deletes_nothing_at_the_first_start_after_an_upgrade() {
    let cluster = configure_cleanup(Duration::from_secs(3600)).start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.kill_node("controller-1");
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let update =
        catalog.update_cluster(|record| record.retention = catalog::RetentionRecord::UNKNOWN);
    update.await.unwrap();
    let time = write_under_mistyped_controller(&cluster, &main).await;
    assert!(!catalog.get_cluster().await.unwrap().retention.is_known());
    cluster.start_node("controller-1").await;
    assert_eq!(
        cluster.run_command(&["retention", "show"]).await["retention"],
        "1h"
    );
    let copy = cluster.restore_branch(&main, time).await;
    assert_eq!(
        query_i64(&copy.connect_client().await, "TABLE items").await,
        1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_confirmed_request_shortens_the_window_and_only_after_a_grace_period() {
    let cluster = configure_cleanup(Duration::from_secs(10)).start().await;
    let set_window = async |window| {
        cluster
            .run_command(&["retention", "set", window, "--confirm"])
            .await
    };
    let expired = cluster.create_tenant("expired").await;
    let expired_time = write_history(&expired).await;
    let result = set_window("5s").await;
    let grace_end: jiff::Timestamp = result["grace_ends_at"].as_str().unwrap().parse().unwrap();
    let client = expired.connect_client().await;
    wait_until("cleanup follows the grace period", async || {
        // The object that holds the last commit is never deleted.
        client.batch_execute("SELECT lo_create(0)").await.unwrap();
        let metric = "bunting_controller_expired_log_objects_total";
        get_current_time() > grace_end && cluster.read_metric("controller-1", metric).await > 0.0
    })
    .await;
    let result = cluster.run_command(&["retention", "set", " 7 Days"]).await;
    assert_eq!(result["retention"], "7d");
    assert!(result["grace_ends_at"].is_null());
    let failure = cluster.try_restore_branch(&expired, expired_time).await;
    assert_eq!(failure.unwrap_err().get_code(), "time_out_of_range");
    for (window, expected) in [("7s", "--confirm"), ("7", "unit"), ("1s", "minimum")] {
        let failure = cluster.expect_failure(&["retention", "set", window]).await;
        assert_eq!(failure.exit_code, Some(2));
        assert!(failure.get_message().contains(expected), "{failure:?}");
    }

    let main = cluster.create_tenant("shop").await;
    cluster.kill_node("controller-1");
    let time = write_under_mistyped_controller(&cluster, &main).await;
    cluster.start_node("controller-1").await;
    assert_eq!(
        cluster.run_command(&["retention", "show"]).await["retention"],
        "7d"
    );

    assert_eq!(set_window("5s").await["retention"], "5s");
    cluster.create_branch(&main, "deleted").await;
    cluster
        .run_command(&["branch", "delete", "shop", "deleted"])
        .await;
    sleep(Duration::from_secs(9)).await;
    let failure = cluster.try_restore_branch(&main, time).await.unwrap_err();
    assert!(
        failure.get_message().contains("window of 5s"),
        "{failure:?}"
    );
    set_window("7d").await;
    cluster
        .run_command(&["branch", "undelete", "shop", "deleted"])
        .await;
    let client = cluster
        .restore_branch(&main, time)
        .await
        .connect_client()
        .await;
    assert_eq!(query_i64(&client, "TABLE items").await, 1);

    let is_reported = async || {
        cluster
            .read_metrics("controller-1")
            .await
            .contains("mistyped")
    };
    assert!(is_reported().await);
    cluster.run_command(&["node", "remove", "mistyped"]).await;
    wait_until("a removed node has no series", async || {
        !is_reported().await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_refuses_another_store_and_another_programs_directory() {
    let builder = TestCluster::builder().with_arguments(["--object-stores=2"]);
    let cluster = builder.start().await;
    let local_cluster = cluster.open_local_cluster();
    let nodes = local_cluster.get_nodes();
    let stores = nodes
        .iter()
        .filter(|node| node.name.starts_with("object-store"));
    let urls: Vec<_> = stores
        .map(|node| format!("http://{}", cluster.get_node(&node.name).address))
        .collect();
    cluster.stop_node("page-1").await;
    let build_page_node = |endpoints: &str| {
        let mut command = build_node_command(&cluster, "page-node", "page-1");
        command.env("BUNTING_S3_ENDPOINT", endpoints);
        command
    };
    for endpoints in [format!("{},{}", urls[1], urls[0]), urls[0].clone()] {
        expect_exit(&mut build_page_node(&endpoints), "order of its endpoints").await;
    }
    let mut command = build_page_node(&urls.join(","));
    expect_exit(command.arg("--s3-spread-layers"), "--s3-spread-layers has").await;
    let mut options = local_cluster.get_object_store_options();
    options.spreads_layers = true;
    let spread = object_client::ObjectClient::new(&options).unwrap();
    let keys = Vec::from_iter((10..30).map(|index| format!("layers/tenant/branch/{index}")));
    let writes = keys.iter().map(|key| spread.put_object(key, "x".into()));
    futures::future::try_join_all(writes).await.unwrap();
    let one_partition = cluster
        .connect_object_store()
        .list_objects("layers/tenant/branch")
        .await;
    assert!((5..=15).contains(&one_partition.unwrap().len()));
    assert_eq!(
        spread.delete_prefix("layers/tenant/branch").await.unwrap(),
        keys.len()
    );

    // Under other URLs, the store without its identity stands for an empty bucket.
    let endpoints = urls.join(",").replace("127.0.0.1", "localhost");
    let objects = cluster.connect_object_store();
    assert_eq!(objects.delete_prefix("identity").await.unwrap(), 2);
    expect_exit(&mut build_page_node(&endpoints), "lacks this cluster's").await;
    cluster.kill_node("controller-1");
    cluster.wipe_node("controller-1");
    cluster.start_node("controller-1").await;
    wait_until("the store has a new identity", async || {
        objects.list_objects("identity").await.unwrap().len() == 2
    })
    .await;
    expect_exit(
        &mut build_page_node(&endpoints),
        "belongs to another cluster",
    )
    .await;

    let directory = cluster.get_data_directory().join("home/computes/project");
    std::fs::create_dir_all(&directory).unwrap();
    for _ in 0..2 {
        let mut command = build_node_command(&cluster, "compute-host", "home");
        expect_exit(&mut command, "that no node created").await;
    }
    assert!(directory.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_cluster_record_pauses_cleanup_until_the_window_is_set() {
    let cluster = configure_cleanup(Duration::from_secs(5)).start().await;
    cluster.run_command(&["retention", "set", "30d"]).await;
    cluster.create_tenant("shop").await;
    cluster.kill_node("controller-1");
    let objects = cluster.connect_object_store();
    objects.delete_object("catalog/cluster").await.unwrap();
    cluster.start_all_nodes().await;
    let get_kept_window = async || {
        let record = catalog::Catalog::new(&objects).get_cluster().await.unwrap();
        let in_two_days = types::Timestamp::now() + Duration::from_secs(48 * 3600);
        record.retention.get_kept_window(in_two_days)
    };
    assert_eq!(get_kept_window().await, Duration::MAX);
    cluster.run_command(&["retention", "set", "30d"]).await;
    assert_eq!(get_kept_window().await, Duration::from_secs(30 * 24 * 3600));
}

#[tokio::test(flavor = "multi_thread")]
async fn starting_controller_does_not_use_the_default_window() {
    let cluster = test_cluster::TestCluster::builder()
        .with_arguments(["--retention=5s"])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let expired_time = test_cluster::get_current_time();
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    cluster.kill_node("controller-1");
    cluster
        .inject_faults(&["--prefix=checks/", "--error-rate=1"])
        .await;
    let read_window_start = async {
        let is_listening = async || {
            cluster
                .build_api_request("GET", "/v1/health")
                .send()
                .await
                .is_ok()
        };
        test_cluster::wait_until("the controller answers", is_listening).await;
        let branch = cluster.show_branch(&main).await;
        cluster.clear_faults().await;
        branch["earliest_restorable"]
            .as_str()
            .unwrap()
            .parse::<jiff::Timestamp>()
            .unwrap()
    };
    let (start, ()) = tokio::join!(read_window_start, cluster.start_node("controller-1"));
    assert!(start > expired_time, "{start}");
}
