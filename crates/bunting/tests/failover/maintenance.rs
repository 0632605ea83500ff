//! Planned restarts and drains, and the restart of everything after a power loss.

use std::path::Path;

use test_cluster::{get_current_time, query_i64};

use crate::workload::{Workload, configure_cluster, wait_for_three_log_copies};

#[tokio::test(flavor = "multi_thread")]
async fn rolling_restart_of_the_storage_and_control_nodes_fails_no_commit() {
    let workload = Workload::start(configure_cluster("")).await;
    let cluster = &workload.cluster;
    let load = workload.start_load().await;
    let names = "log-1 log-2 log-3 page-1 object-store controller-1 proxy-1";
    for name in names.split(' ') {
        cluster.stop_node(name).await;
        workload.wait_for_commits().await;
        cluster.start_node(name).await;
    }
    let time = get_current_time();
    load.stop_writers().await.unwrap();
    workload.check_branch().await;
    workload.check_restore(time).await;
    for name in ["log-1", "log-2", "log-3"] {
        let retired = cluster.get_node(name).data_dir.join("journal.retired");
        assert!(!retired.exists(), "{name} lost its disk identity");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_nodes_can_be_killed_with_no_effect() {
    let arguments = "--log-nodes 4 --page-nodes 2 --compute-hosts 2";
    let workload = Workload::start(configure_cluster(arguments)).await;
    let (cluster, main) = (&workload.cluster, &workload.main);
    let drain_and_kill = async |name: &str| {
        cluster
            .run_command(&["node", "drain", name, "--wait"])
            .await;
        cluster.kill_node(name);
    };
    let load = workload.start_load().await;
    let log_nodes = workload.list_log_nodes().await;
    drain_and_kill(&log_nodes[0]).await;
    assert!(!workload.list_log_nodes().await.contains(&log_nodes[0]));
    wait_for_three_log_copies(cluster, main).await;
    let page_node = workload.get_page_node().await;
    cluster
        .run_command(&["node", "drain", &page_node, "--wait"])
        .await;
    assert_ne!(workload.get_page_node().await, page_node);
    cluster.kill_node(&page_node);
    workload.wait_for_commits().await;
    load.stop_writers().await.unwrap();

    let failure = cluster
        .expect_failure(&["node", "drain", &log_nodes[1]])
        .await;
    assert!(
        failure.get_message().contains("3 are needed"),
        "{failure:?}"
    );

    // The drain stops the compute cleanly, which keeps the exact value of a sequence.
    let sql = "CREATE SEQUENCE tickets; SELECT nextval('tickets')";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    drain_and_kill(&workload.get_compute_host().await).await;
    let client = main.connect_client().await;
    assert_eq!(query_i64(&client, "SELECT nextval('tickets')").await, 2);
    workload.check_branch().await;
    workload.check_new_commits().await;
}

/// Zeroes the second half of each file, as a power loss may do to data that was never synchronized.
fn discard_unsynchronized_data(directory: &Path) {
    for entry in directory.read_dir().unwrap().map(Result::unwrap) {
        let metadata = entry.metadata().unwrap();
        if metadata.is_dir() {
            discard_unsynchronized_data(&entry.path());
        } else if metadata.is_file() {
            let file = std::fs::File::options().write(true).open(entry.path());
            let file = file.unwrap();
            file.set_len(metadata.len() / 2).unwrap();
            file.set_len(metadata.len()).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_serves_again_after_every_node_stops_at_the_same_instant() {
    let workload = Workload::start(configure_cluster("")).await;
    let cluster = &workload.cluster;
    let load = workload.start_load().await;
    let time = get_current_time();
    let nodes = cluster.open_local_cluster().get_status();
    nodes.iter().for_each(|node| cluster.pause_node(&node.name));
    nodes.iter().for_each(|node| cluster.kill_node(&node.name));
    assert!(load.stop_writers().await.is_err());
    for name in ["compute-1", "page-1"] {
        discard_unsynchronized_data(&cluster.get_node(name).data_dir);
    }
    cluster.start_all_nodes().await;
    workload.check_branch().await;
    wait_for_three_log_copies(cluster, &workload.main).await;
    workload.check_restore(time).await;
}
