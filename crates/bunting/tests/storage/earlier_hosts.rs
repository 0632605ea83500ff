//! Unlogged rows survive one fault while some compute hosts run the previous release.

use std::time::Duration;

use test_cluster::{get_binary_path, get_earlier_binary_path, wait_until};
use tokio::time::sleep;
use types::names::CONVERSION_MARKER_STEM;

use crate::conversion::*;
use crate::*;

/// Longer than the detection of a failure, and shorter than the previous release's wait.
const STALL_DURATION: Duration = Duration::from_secs(4);

async fn run_during_stall(cluster: &TestCluster, operation: impl Future) {
    cluster.pause_node("compute-1");
    tokio::join!(operation, async {
        sleep(STALL_DURATION).await;
        cluster.resume_node("compute-1");
    });
}

async fn wait_for_hosts(cluster: &TestCluster) {
    wait_until("both hosts are up", async || {
        let list = cluster.try_run(&["node", "list"]).await.unwrap_or_default();
        let nodes = list["nodes"].as_array().into_iter().flatten();
        let hosts = nodes.filter(|it| it["role"] == "compute-host" && it["state"] == "up");
        hosts.count() == 2
    })
    .await;
}

async fn check_rows(branch: &Branch) {
    check_table(&branch.wait_for_connection().await, "items", ROW_COUNT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_with_a_conversion_marker_does_not_fail_over_to_an_earlier_host() {
    let (mut cluster, main) = start_earlier_cluster().await;
    cluster.run_command(&SUSPEND).await;
    cluster.add_node("compute-host").await;
    upgrade_node(&mut cluster, "controller-1").await;
    wait_for_hosts(&cluster).await;
    // A host of release 0.2.0 stores this object before it converts, also below format version 3.
    let objects = cluster.connect_object_store();
    let listing = objects.list_objects("compute/").await.unwrap();
    let (prefix, _) = listing[0].key.rsplit_once('/').unwrap();
    let marker_key = format!("{prefix}/{:016x}-{CONVERSION_MARKER_STEM}{:016x}", 0, 0);
    let marker = objects.put_object(&marker_key, Default::default());
    marker.await.unwrap();
    cluster.kill_node("compute-1");
    wait_until("the failover is refused", async || {
        let failure = cluster.expect_failure(&RESTART).await;
        failure.get_message().contains("compute-2 would empty")
    })
    .await;
    objects.delete_batch(&[marker_key]).await.unwrap();
    check_rows(&main).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn upgraded_nodes_wait_for_a_stalled_host_of_the_earlier_release() {
    let builder = TestCluster::builder().with_environment("BUNTING_SUCCESSOR_CPU_MILLICORES", 0);
    let mut cluster = builder.start_earlier_release().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "UNLOGGED", "items", ROW_COUNT).await;
    upgrade_node(&mut cluster, "controller-1").await;
    cluster.add_node("compute-host").await;
    // A new run asks for a successor at once.
    cluster.run_command(&RESTART).await;
    let _session = main.connect_client().await;
    sleep(STALL_DURATION).await;
    run_during_stall(&cluster, check_rows(&main)).await;

    run_during_stall(&cluster, cluster.run_command(&["tenant", "delete", "shop"])).await;
    cluster.run_command(&["tenant", "undelete", "shop"]).await;
    check_rows(&main).await;

    // A host that stays silent has crashed.
    cluster.pause_node("compute-1");
    check_table(&main.wait_for_connection().await, "items", 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn upgraded_successor_leaves_a_stalled_writer_its_unlogged_rows() {
    let builder = TestCluster::builder().with_environment("BUNTING_SUCCESSOR_CPU_MILLICORES", 0);
    let mut cluster = builder.start_earlier_release().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "UNLOGGED", "items", ROW_COUNT).await;
    cluster.set_binary(get_binary_path());
    cluster.add_node("compute-host").await;
    cluster.run_command(&RESTART).await;
    let _session = main.connect_client().await;
    wait_until("the upgraded host is the successor", async || {
        let branch = cluster
            .run_command(&["branch", "show", "shop", "main"])
            .await;
        branch["compute"]["successor_host"] == "compute-2"
    })
    .await;
    sleep(Duration::from_secs(1)).await;
    // After a failover, the upgraded host has found the saved rows, and waits for the other nodes' upgrade.
    let refusal = wait_until("the start is refused", async || {
        cluster.read_log("compute-2").contains(REFUSAL)
    });
    run_during_stall(&cluster, async {
        tokio::select! {
            () = refusal => {}
            () = check_rows(&main) => {}
        }
    })
    .await;
    cluster.upgrade_all_nodes().await;
    check_rows(&main).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn conversion_waits_until_no_host_of_the_earlier_release_can_start() {
    for upgrades_controller in [false, true] {
        let (mut cluster, main) = start_earlier_cluster().await;
        block_page_objects(&cluster).await;
        upgrade_node(&mut cluster, "compute-1").await;
        if upgrades_controller {
            upgrade_node(&mut cluster, "controller-1").await;
        }
        let client = connect_repeatedly(&main);
        wait_until("the start is refused", async || {
            count_log_lines(&cluster, REFUSAL) > 0
        })
        .await;
        assert_eq!(count_log_lines(&cluster, "converting the unlogged"), 0);
        cluster.set_binary(get_earlier_binary_path());
        cluster.add_node("compute-host").await;
        wait_for_hosts(&cluster).await;
        cluster.kill_node("compute-1");
        drop(client);
        cluster.clear_faults().await;
        check_rows(&main).await;

        cluster.upgrade_all_nodes().await;
        check_converted(&cluster, &main).await;
    }
}
