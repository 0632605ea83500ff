//! Unlogged rows survive one fault while some compute hosts run the previous release.

use std::{path::PathBuf, time::Duration};

use catalog::Catalog;
use test_cluster::{get_binary_path, get_earlier_binary_path, wait_until};
use tokio::time::sleep;
use types::{ClusterFormat, FormatVersion, NodeAddress};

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
async fn interrupted_conversion_fails_over_only_to_an_upgraded_host() {
    let (mut cluster, main) = start_earlier_cluster().await;
    block_page_objects(&cluster).await;
    upgrade_node(&mut cluster, "compute-1").await;
    upgrade_node(&mut cluster, "controller-1").await;
    cluster.set_binary(get_earlier_binary_path());
    cluster.add_node("compute-host").await;
    cluster.set_binary(get_binary_path());
    interrupt_conversion(&cluster, &main, Duration::from_secs(2)).await;
    cluster.clear_faults().await;
    wait_until("the failover is refused", async || {
        let failure = cluster.expect_failure(&RESTART).await;
        failure.get_message().contains("compute-2 would empty")
    })
    .await;
    cluster.add_node("compute-host").await;
    check_converted(&cluster, &main).await;

    cluster.kill_node("compute-3");
    check_rows(&main).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_move_to_an_earlier_host_waits_for_the_conversion() {
    check_late_move(get_earlier_binary_path(), &RESTART).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fence_after_a_late_move_to_an_earlier_host_waits_for_the_conversion() {
    check_late_move(get_binary_path(), &SUSPEND).await;
}

/// Runs `command` while `compute-1` converts a branch that the catalog assigns to an earlier host.
async fn check_late_move(controller_binary: PathBuf, command: &[&str]) {
    let (mut cluster, main) = start_earlier_cluster().await;
    block_page_objects(&cluster).await;
    upgrade_node(&mut cluster, "compute-1").await;
    let client = connect_repeatedly(&main);
    wait_until("the conversion starts", async || {
        count_log_lines(&cluster, "converting the unlogged") > 0
    })
    .await;
    sleep(Duration::from_secs(1)).await;
    drop(client);
    cluster.kill_node("proxy-1");
    // No conversion starts beside both a controller and a host of the earlier release.
    cluster.set_binary(get_earlier_binary_path());
    let name = cluster.add_node("compute-host").await;
    let address = cluster
        .open_local_cluster()
        .get_node(&name)
        .unwrap()
        .get_internal_address()
        .to_string();

    // The write of a failover that began while `compute-1` was restarting.
    let format = ClusterFormat::new(FormatVersion::V2);
    let catalog = Catalog::with_format(&cluster.connect_object_store(), format);
    let tenant = catalog.get_tenant("shop", Duration::ZERO).await.unwrap();
    let branch = tenant.find_live_branch("main").unwrap();
    let (id, generation) = (branch.id, branch.writer_generation);
    let target = NodeAddress { name, address };
    let update = catalog.update_tenant(&tenant, move |record| {
        record.move_compute(id, generation, &target)
    });
    update.await.unwrap();
    cluster.set_binary(controller_binary);
    cluster.restart_node("controller-1").await;
    // The earlier release's controller revokes only the hosts that have answered it.
    wait_for_hosts(&cluster).await;
    sleep(Duration::from_secs(1)).await;
    cluster.start_node("proxy-1").await;
    tokio::join!(cluster.try_run(command), async {
        sleep(STALL_DURATION).await;
        cluster.clear_faults().await;
    })
    .0
    .unwrap();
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
    // After a failover, the upgraded host has found the saved rows, and waits for an upgraded controller.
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
    upgrade_node(&mut cluster, "controller-1").await;
    check_rows(&main).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn conversion_waits_until_the_controllers_are_upgraded() {
    let (mut cluster, main) = start_earlier_cluster().await;
    block_page_objects(&cluster).await;
    upgrade_node(&mut cluster, "compute-1").await;
    cluster.set_binary(get_earlier_binary_path());
    cluster.add_node("compute-host").await;
    wait_for_hosts(&cluster).await;
    let client = connect_repeatedly(&main);
    wait_until("the start is refused", async || {
        count_log_lines(&cluster, REFUSAL) > 0
    })
    .await;
    assert_eq!(count_log_lines(&cluster, "converting the unlogged"), 0);
    cluster.kill_node("compute-1");
    drop(client);
    cluster.clear_faults().await;
    check_rows(&main).await;
}
