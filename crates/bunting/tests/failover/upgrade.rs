//! Rolling upgrades from the previous release and from c1fd502, and the rise of the cluster's format version.

use crate::workload::{
    Workload, configure_cluster, wait_for_node_state, wait_for_three_log_copies,
};
use serde_json::{Value, json};
use std::path::PathBuf;
use test_cluster::{
    TestCluster, get_binary_path, get_current_time, get_earlier_binary_path,
    get_previous_binary_path, wait_until,
};
use types::FormatVersion;

/// Each role calls both earlier and later versions.
const MIXED_ORDER: &str =
    "log-1 page-1 controller-1 compute-1 log-2 proxy-1 compute-2 page-2 controller-2 log-3";
const CONTROLLERS_FIRST: &str =
    "controller-1 controller-2 proxy-1 compute-1 compute-2 log-1 log-2 log-3 page-1 page-2";
const CONTROLLERS_LAST: &str =
    "page-1 page-2 log-1 log-2 log-3 compute-1 compute-2 proxy-1 controller-1 controller-2";

async fn list_nodes(cluster: &TestCluster) -> Value {
    cluster.run_command(&["node", "list"]).await
}

async fn wait_for_rise(cluster: &TestCluster) {
    wait_until("the format version has risen", async || {
        list_nodes(cluster).await["format_version"] == FormatVersion::NEWEST.0
    })
    .await;
}

async fn restart_with_current_binary(cluster: &TestCluster, name: &str) {
    cluster.stop_node(name).await;
    cluster.start_node(name).await;
    let executable = std::fs::read_link(format!("/proc/{}/exe", cluster.get_process(name).pid));
    assert_eq!(
        executable.unwrap(),
        get_binary_path().canonicalize().unwrap()
    );
}

/// The last node of `order` is no compute host, so the same sessions commit before and after the rise.
async fn check_rolling_upgrade(old_binary: PathBuf, order: &str) {
    let cluster =
        configure_cluster("--log-nodes 3 --page-nodes 2 --compute-hosts 2 --controllers 2")
            .start_with_binary(old_binary)
            .await;
    let mut workload = Workload::create(cluster).await;
    workload.check_new_commits().await;
    let mut times = vec![get_current_time()];
    workload.cluster.set_binary(get_binary_path());
    let cluster = &workload.cluster;
    for name in order.split(' ') {
        let load = workload.start_load().await;
        restart_with_current_binary(cluster, name).await;
        if order.ends_with(name) {
            times.push(get_current_time());
            wait_for_rise(cluster).await;
            times.push(get_current_time());
        }
        if name.starts_with("compute") {
            // A compute host's restart ends its sessions.
            let _ = load.stop_writers().await;
        } else {
            workload.wait_for_commits().await;
            load.stop_writers().await.unwrap();
        }
        wait_for_three_log_copies(cluster, &workload.main).await;
        workload.check_branch().await;
        workload.check_new_commits().await;
    }
    for time in times {
        workload.check_restore(time).await;
    }
    cluster.run_command(&["verify", "ledger"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_keeps_every_commit_and_restores_exactly() {
    check_rolling_upgrade(get_earlier_binary_path(), MIXED_ORDER).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_can_begin_with_the_controllers() {
    check_rolling_upgrade(get_earlier_binary_path(), CONTROLLERS_FIRST).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_can_end_with_the_controllers() {
    check_rolling_upgrade(get_earlier_binary_path(), CONTROLLERS_LAST).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_of_the_previous_release_keeps_every_commit_and_restores_exactly() {
    check_rolling_upgrade(get_previous_binary_path(), MIXED_ORDER).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_of_the_previous_release_can_begin_with_the_controllers() {
    check_rolling_upgrade(get_previous_binary_path(), CONTROLLERS_FIRST).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_upgrade_of_the_previous_release_can_end_with_the_controllers() {
    check_rolling_upgrade(get_previous_binary_path(), CONTROLLERS_LAST).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_node_keeps_the_earlier_release_usable_until_its_removal() {
    check_downgrade(get_earlier_binary_path(), FormatVersion::V2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_node_keeps_the_previous_release_usable_until_its_removal() {
    check_downgrade(get_previous_binary_path(), FormatVersion::V3).await;
}

async fn check_downgrade(old_binary: PathBuf, old_version: FormatVersion) {
    let builder = configure_cluster("--page-nodes 2");
    let mut workload = Workload::create(builder.start_with_binary(old_binary.clone()).await).await;
    workload.cluster.stop_node("page-2").await;
    workload.cluster.set_binary(get_binary_path());
    let names = "controller-1 log-1 log-2 log-3 page-1 compute-1 proxy-1";
    for name in names.split(' ') {
        restart_with_current_binary(&workload.cluster, name).await;
    }
    wait_until("only page-2 is outdated", async || {
        list_nodes(&workload.cluster).await["outdated_nodes"] == json!(["page-2"])
    })
    .await;
    workload.check_new_commits().await;
    let list = list_nodes(&workload.cluster).await;
    assert_eq!(list["format_version"], old_version.0);
    assert_eq!(list["nodes"][0]["format_version"], FormatVersion::NEWEST.0);
    assert_eq!(
        list["nodes"][0]["program_version"],
        env!("CARGO_PKG_VERSION")
    );

    // Everything that the current binary has written so far is readable for the earlier one.
    for binary in [old_binary, get_binary_path()] {
        workload.cluster.set_binary(binary);
        for name in names.split(' ') {
            workload.cluster.stop_node(name).await;
            workload.cluster.start_node(name).await;
        }
        workload.check_branch().await;
        workload.check_new_commits().await;
    }
    let cluster = &workload.cluster;
    wait_for_node_state(cluster, "page-2", "down").await;
    cluster.run_command(&["node", "remove", "page-2"]).await;
    wait_for_rise(cluster).await;
    assert_eq!(list_nodes(cluster).await["outdated_nodes"], json!([]));
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_role_of_the_earlier_release_exits_after_the_rise() {
    check_exits_after_rise(get_earlier_binary_path(), "which this release cannot read").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_role_of_the_previous_release_exits_after_the_rise() {
    check_exits_after_rise(
        get_previous_binary_path(),
        "this program supports at most 3",
    )
    .await;
}

async fn check_exits_after_rise(old_binary: PathBuf, expected_error: &str) {
    let cluster = TestCluster::builder().start_with_binary(old_binary.clone());
    let mut workload = Workload::create(cluster.await).await;
    workload.cluster.upgrade_all_nodes().await;
    wait_for_rise(&workload.cluster).await;
    workload.check_new_commits().await;
    for name in ["log-1", "page-1", "compute-1", "proxy-1", "controller-1"] {
        let cluster = &mut workload.cluster;
        cluster.stop_node(name).await;
        cluster.set_binary(old_binary.clone());
        // The command succeeds if the node listens before it has read the store.
        let _ = cluster.try_run(&["node", "start", name]).await;
        wait_until(&format!("{name} has exited"), async || {
            cluster.get_node(name).pid.is_none()
        })
        .await;
        let log = cluster.read_log(name);
        assert!(log.contains(expected_error), "{log}");
        cluster.set_binary(get_binary_path());
        cluster.start_node(name).await;
    }
    workload.check_branch().await;
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_cluster_has_the_newest_version_and_keeps_it_without_the_store() {
    let cluster = TestCluster::start().await;
    assert_eq!(
        list_nodes(&cluster).await["format_version"],
        FormatVersion::NEWEST.0
    );
    cluster.stop_node("controller-1").await;
    cluster
        .inject_faults(&["--outage", "--prefix=identity"])
        .await;
    cluster.start_node("controller-1").await;
    assert_eq!(
        list_nodes(&cluster).await["format_version"],
        FormatVersion::NEWEST.0
    );
}
