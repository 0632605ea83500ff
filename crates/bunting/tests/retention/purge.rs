//! A purge reaches a node that fails while it runs.

use futures::future::join_all;
use test_cluster::{TestCluster, wait_for_value, wait_until};

use crate::support::{LONG_TIMEOUT, configure_cleanup};

#[tokio::test(flavor = "multi_thread")]
async fn purge_erases_the_saved_states_of_a_host_that_pauses_during_its_first_pass() {
    let cluster = TestCluster::start().await;
    let names = Vec::from_iter((0..6).map(|index| format!("shop{index}")));
    for name in &names {
        let main = cluster.create_tenant(name).await;
        main.wait_for_connection().await;
        cluster.suspend_compute(&main).await;
    }
    let directory = cluster.get_data_directory().join("compute-1/cache/saved");
    let count_files = || std::fs::read_dir(&directory).unwrap().count();
    assert_eq!(count_files(), names.len());
    // Holds back the first pass until the host is paused but still counts as up.
    cluster
        .inject_faults(&["--outage", "--method=LIST", "--prefix=catalog/deleted"])
        .await;
    let purge = async |name: &String| {
        cluster
            .run_command(&["tenant", "delete", name, "--purge"])
            .await
    };
    join_all(names.iter().map(purge)).await;
    wait_until("the purge loop retries its listing", async || {
        cluster
            .read_metric("controller-1", "bunting_object_store_errors_total")
            .await
            > 0.0
    })
    .await;
    cluster.pause_node("compute-1");
    cluster.clear_faults().await;
    let is_down = async || cluster.read_log("controller-1").contains("node is down");
    wait_until("the host counts as down", is_down).await;
    cluster.resume_node("compute-1");
    let is_erased = async || (count_files() == 0).then_some(());
    wait_for_value("the host has no saved state", LONG_TIMEOUT, is_erased).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_erases_the_saved_state_of_a_host_that_can_start_no_compute() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.wait_for_connection().await;
    cluster.suspend_compute(&main).await;
    let directory = cluster.get_node("compute-1").data_dir;
    let count_files = || directory.join("cache/saved").read_dir().unwrap().count();
    assert_eq!(count_files(), 1);
    std::fs::rename(directory.join("computes"), directory.join("lost")).unwrap();
    wait_until("the host finds its disk unusable", async || {
        cluster
            .read_log("compute-1")
            .contains("no compute can start")
    })
    .await;
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;
    wait_until("the host has no saved state", async || count_files() == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn host_that_is_down_until_a_purge_has_ended_erases_its_files_when_it_returns() {
    let cluster = configure_cleanup(std::time::Duration::from_secs(10))
        .start()
        .await;
    for name in ["purged", "kept"] {
        let main = cluster.create_tenant(name).await;
        main.wait_for_connection().await;
        cluster.suspend_compute(&main).await;
        cluster
            .run_command(&["tenant", "rotate-password", name])
            .await;
    }
    let directory = cluster.get_node("compute-1").data_dir;
    let count_files = || {
        ["cache/saved", "verifiers"].map(|name| directory.join(name).read_dir().unwrap().count())
    };
    assert_eq!(count_files(), [2, 2]);
    cluster.kill_node("compute-1");
    let is_down = async || cluster.read_log("controller-1").contains("node is down");
    wait_until("the host counts as down", is_down).await;
    cluster
        .run_command(&["tenant", "delete", "purged", "--purge"])
        .await;
    let objects = cluster.connect_object_store();
    let is_empty = async |prefix| objects.list_objects(prefix).await.unwrap().is_empty();
    let has_ended = async || is_empty("catalog/deleted/").await.then_some(());
    wait_for_value("the purge has ended", LONG_TIMEOUT, has_ended).await;
    cluster.start_all_nodes().await;
    wait_until("the host has erased the files", async || {
        count_files() == [1, 1]
    })
    .await;
    wait_until("no purge is pending", async || {
        is_empty("missed-purges/").await
    })
    .await;
}
