//! Nodes that answer the controller's pings, but cannot do their work.

use std::process::Command;

use jiff::SignedDuration;
use test_cluster::{ProcessId, Signal, TestClock, TestCluster, wait_until};

use crate::successors::{start_workload, wait_for_successor};
use crate::workload::{Workload, configure_cluster};

/// While this file exists in the scratch directory, no node is cut off.
pub const CONNECTIVITY_FILE_NAME: &str = "connectivity";

/// Compiles the C file `name` of this directory, and returns the path of the library.
pub fn compile_library(name: &str, output_directory: &std::path::Path) -> String {
    let source = format!("{}/tests/failover/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = format!("{}/{name}.so", output_directory.display());
    let arguments = ["-shared", "-fPIC", "-o", &library, &source, "-ldl"];
    let status = Command::new("cc").args(arguments).status().unwrap();
    assert!(status.success());
    library
}

/// Restarts the node with `io_faults.c` preloaded, and with `variable` set to `value`.
pub async fn restart_with_io_faults(
    cluster: &TestCluster,
    name: &str,
    variable: &str,
    value: &str,
) {
    let library = compile_library("io_faults", cluster.get_scratch_directory());
    cluster.kill_node(name);
    let connectivity_file = cluster.get_scratch_directory().join(CONNECTIVITY_FILE_NAME);
    let environment = [
        ("LD_PRELOAD", library.as_str()),
        ("CONNECTIVITY_FILE", connectivity_file.to_str().unwrap()),
        (variable, value),
    ];
    cluster
        .start_node_with_environment(name, &environment)
        .await;
}

pub async fn cut_off_node(cluster: &TestCluster, name: &str, targets: &[&str]) {
    let nodes = cluster.open_local_cluster();
    let get_port = |name| nodes.get_node(name).unwrap().get_internal_address().port();
    let ports: String = targets
        .iter()
        .map(|name| format!(",{},", get_port(name)))
        .collect();
    restart_with_io_faults(cluster, name, "REFUSED_PORTS", &ports).await;
}

/// The load has all its pages cached, so no read waits for the page node.
#[tokio::test(flavor = "multi_thread")]
async fn shard_moves_off_a_page_node_that_is_cut_off_from_the_log_nodes() {
    let workload = Workload::start(configure_cluster("--page-nodes 2")).await;
    let cluster = &workload.cluster;
    workload.block_archiving().await;
    let page_node = workload.get_page_node().await;
    let load = workload.start_load().await;
    // Otherwise the restart itself could move the shard.
    cluster.pause_node("controller-1");
    cut_off_node(cluster, &page_node, &["log-1", "log-2", "log-3"]).await;
    cluster.resume_node("controller-1");
    wait_until("the shard has moved", async || {
        workload.get_page_node().await != page_node
    })
    .await;
    assert!(cluster.read_log("controller-1").contains("Partition"));
    load.stop_writers().await.unwrap();
    cluster
        .run_command(&["compute", "restart", "ledger", "main", "--kill"])
        .await;
    workload.check_branch().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_moves_off_a_host_that_is_cut_off_from_a_log_quorum() {
    let workload = Workload::start(configure_cluster("--compute-hosts 2")).await;
    let cluster = &workload.cluster;
    let host = workload.get_compute_host().await;
    cut_off_node(cluster, &host, &["log-1", "log-2"]).await;
    workload.check_branch().await;
    assert_ne!(workload.get_compute_host().await, host);
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_replaces_a_writer_that_answers_but_is_cut_off_from_a_log_quorum() {
    let workload = start_workload().await;
    let cluster = &workload.cluster;
    let host = workload.get_compute_host().await;
    let connectivity_file = cluster.get_scratch_directory().join(CONNECTIVITY_FILE_NAME);
    std::fs::write(&connectivity_file, "").unwrap();
    // Otherwise a successor could take over at the host's restart.
    cluster.suspend_compute(&workload.main).await;
    cluster.pause_node("controller-1");
    cut_off_node(cluster, &host, &["log-1", "log-2"]).await;
    cluster.resume_node("controller-1");
    let load = workload.start_load().await;
    let [writer, successor] = wait_for_successor(&workload).await;
    assert_eq!(writer, host);
    cluster.pause_node("controller-1");
    std::fs::remove_file(connectivity_file).unwrap();
    // The restarts end the writer's established connections.
    for name in ["log-1", "log-2"] {
        cluster.restart_node(name).await;
    }
    let has_taken_over = async || cluster.read_log(&successor).contains("taking over");
    wait_until("the successor takes over", has_taken_over).await;
    assert!(load.stop_writers().await.is_err());
    workload.check_branch().await;
    cluster.resume_node("controller-1");
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_nodes_with_a_stalled_disk_or_a_wrong_clock_are_replaced_with_no_failed_commit() {
    let clock = TestClock::create();
    let builder = configure_cluster("--log-nodes 5");
    let workload =
        Workload::start(builder.with_environment("BUNTING_LOG_REPAIR_DELAY", "3s")).await;
    let cluster = &workload.cluster;
    let members = workload.list_log_nodes().await;
    let stall_file = cluster.get_scratch_directory().join("stall");
    let stall_path = stall_file.to_str().unwrap();
    restart_with_io_faults(cluster, &members[0], "DISK_STALL_FILE", stall_path).await;
    cluster.kill_node(&members[1]);
    cluster
        .start_node_with_environment(&members[1], &clock.get_environment())
        .await;
    let wait_for_removal = async |name: &String| {
        wait_until(&format!("{name} is replaced"), async || {
            !workload.list_log_nodes().await.contains(name)
        })
        .await;
        workload.wait_for_commits().await;
    };

    let load = workload.start_load().await;
    std::fs::write(&stall_file, "").unwrap();
    wait_for_removal(&members[0]).await;
    clock.set_offset(SignedDuration::from_secs(-60));
    wait_for_removal(&members[1]).await;
    load.stop_writers().await.unwrap();
    workload.check_branch().await;
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn work_moves_off_a_page_node_and_a_compute_host_whose_disks_block() {
    let workload = Workload::start(configure_cluster("--page-nodes 2 --compute-hosts 2")).await;
    let cluster = &workload.cluster;
    let get_nodes = async || {
        [
            workload.get_page_node().await,
            workload.get_compute_host().await,
        ]
    };
    let nodes = get_nodes().await;
    let stall_file = cluster.get_scratch_directory().join("stall");
    // Otherwise the restarts could move the work.
    cluster.pause_node("controller-1");
    for name in &nodes {
        restart_with_io_faults(
            cluster,
            name,
            "DISK_STALL_FILE",
            stall_file.to_str().unwrap(),
        )
        .await;
    }
    cluster.resume_node("controller-1");
    workload.check_new_commits().await;
    std::fs::write(&stall_file, "").unwrap();
    wait_until("both nodes are down", async || {
        cluster
            .read_log("controller-1")
            .matches("DiskStall")
            .count()
            >= 2
    })
    .await;
    workload.check_branch().await;
    workload.check_new_commits().await;
    let new_nodes = get_nodes().await;
    assert!(
        new_nodes.iter().all(|name| !nodes.contains(name)),
        "{new_nodes:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_moves_off_a_host_that_receives_no_large_packet() {
    let workload = Workload::start(configure_cluster("--compute-hosts 2")).await;
    let cluster = &workload.cluster;
    let host = workload.get_compute_host().await;
    let fault_file = cluster.get_scratch_directory().join("mtu");
    cluster.pause_node("controller-1");
    restart_with_io_faults(
        cluster,
        &host,
        "MTU_FAULT_FILE",
        fault_file.to_str().unwrap(),
    )
    .await;
    cluster.resume_node("controller-1");
    workload.check_new_commits().await;
    assert_eq!(workload.get_compute_host().await, host);
    cluster.suspend_compute(&workload.main).await;
    std::fs::write(&fault_file, "").unwrap();
    let connect = async { while test_cluster::try_connect(&workload.main.url).await.is_err() {} };
    tokio::time::timeout(std::time::Duration::from_secs(20), connect)
        .await
        .expect("the compute must move to the other host");
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_postgres_is_replaced_while_its_host_runs() {
    let workload = Workload::start(configure_cluster("")).await;
    let cluster = &workload.cluster;
    let load = workload.start_load().await;
    let processes = &cluster.get_process_tree("compute-1")[1..];
    for process in processes {
        process.send_signal(Signal::STOP).unwrap();
    }
    wait_until("the paused processes have exited", async || {
        !processes.iter().copied().any(ProcessId::is_alive)
    })
    .await;
    assert!(load.stop_writers().await.is_err());
    workload.check_branch().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn start_that_waits_for_a_paused_page_node_continues_on_another() {
    let workload = Workload::start(configure_cluster("--page-nodes 2")).await;
    let cluster = &workload.cluster;
    let page_node = workload.get_page_node().await;
    cluster.pause_node(&page_node);
    cluster
        .run_command(&["compute", "restart", "ledger", "main", "--kill"])
        .await;
    assert_ne!(workload.get_page_node().await, page_node);
    workload.check_branch().await;
}

/// A full copy-on-write file system also refuses to overwrite an allocated block.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a refused overwrite ends the log node")]
async fn log_node_continues_after_its_disk_has_refused_an_overwrite() {
    let cluster = TestCluster::start().await;
    let fault_file = cluster.get_scratch_directory().join("full");
    restart_with_io_faults(
        &cluster,
        "log-1",
        "DISK_FULL_FILE",
        fault_file.to_str().unwrap(),
    )
    .await;
    let client = cluster
        .create_tenant("shop")
        .await
        .wait_for_connection()
        .await;
    let process = cluster.get_process("log-1");
    std::fs::write(&fault_file, "").unwrap();
    client.batch_execute("CREATE TABLE items ()").await.unwrap();
    crate::workload::wait_for_node_state(&cluster, "log-1", "down").await;
    std::fs::remove_file(&fault_file).unwrap();
    tokio::select! {
        () = crate::workload::wait_for_node_state(&cluster, "log-1", "up") => {}
        () = wait_until("the node exits", async || !process.is_alive()) => {
            panic!("known issue: a refused overwrite ends the log node")
        }
    }
}
