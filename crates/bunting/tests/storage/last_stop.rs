//! A start finds the unlogged tables of the last clean stop, or does not serve without them.

use std::time::Duration;

use test_cluster::{try_connect, wait_until};

use crate::failed_saves::{
    DENY_UPLOADS, check_rows, create_unlogged_table, expect_failed_stop, get_compute_host,
};
use crate::*;

fn connect_in_background(branch: &Branch) -> tokio::task::JoinHandle<()> {
    let url = branch.url.clone();
    tokio::spawn(async move { drop(try_connect(&url).await) })
}

async fn start_host_with_setting(cluster: &TestCluster, setting: &str) {
    cluster.stop_node("compute-1").await;
    let environment = [("BUNTING_POSTGRES_SETTINGS", setting)];
    cluster
        .start_node_with_environment("compute-1", &environment)
        .await;
}

#[tokio::test]
async fn unlogged_tables_survive_starts_that_fail_after_postgres_is_ready() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster).await;
    start_host_with_setting(&cluster, "session_preload_libraries=missing").await;
    let connection = connect_in_background(&main);
    wait_until("two starts have failed", async || {
        read_compute_metric(&cluster, "start_failures_total").await >= 2.0
    })
    .await;
    connection.abort();
    cluster.stop_node("compute-1").await;
    cluster.start_node("compute-1").await;
    check_rows(&main).await;

    // The host dies before its first session is authenticated.
    start_host_with_setting(&cluster, "pre_auth_delay=60").await;
    let _connection = connect_in_background(&main);
    let directory = cluster.get_data_directory().join("compute-1/computes");
    wait_until("PostgreSQL is ready", async || {
        std::fs::read_dir(&directory).unwrap().any(|entry| {
            let status = std::fs::read_to_string(entry.unwrap().path().join("postmaster.pid"));
            status.is_ok_and(|status| status.contains("ready"))
        })
    })
    .await;
    // Lets the start's records reach the log nodes.
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.restart_node("compute-1").await;
    check_rows(&main).await;
}

#[tokio::test]
async fn start_waits_for_a_pending_upload_and_refuses_a_missing_one() {
    let cluster = TestCluster::builder()
        .with_arguments(["--compute-hosts=2"])
        .start()
        .await;
    let main = create_unlogged_table(&cluster).await;
    let first_host = get_compute_host(&cluster, &main).await;
    let second_host = if first_host == "compute-1" {
        "compute-2"
    } else {
        "compute-1"
    };
    cluster
        .inject_faults(&[DENY_UPLOADS, &["--method=PUT"]].concat())
        .await;
    expect_failed_stop(&cluster, "suspend", "AccessDenied").await;
    assert_eq!(
        cluster.show_branch(&main).await["is_suspension_pending"],
        true
    );
    cluster.pause_node(&first_host);
    tokio::join!(check_rows(&main), async {
        wait_until("the other host starts the branch", async || {
            cluster
                .read_metric(second_host, "bunting_compute_active")
                .await
                > 0.0
        })
        .await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.clear_faults().await;
        cluster.resume_node(&first_host);
    });

    cluster.suspend_compute(&main).await;
    assert_eq!(
        cluster.show_branch(&main).await["is_suspension_pending"],
        false
    );
    cluster
        .run_command(&["compute", "move", "shop", "main"])
        .await;
    let objects = cluster.connect_object_store();
    let listing = objects.list_objects("compute/").await.unwrap();
    let key = &listing
        .iter()
        .rfind(|object| object.key.ends_with("-state"))
        .unwrap()
        .key;
    let state = objects.get_object(key).await.unwrap().unwrap().bytes;
    objects.delete_object(key).await.unwrap();
    let failure = cluster
        .expect_failure(&["compute", "restart", "shop", "main"])
        .await;
    assert!(failure.get_message().contains(key), "{failure:?}");
    objects.put_object(key, state).await.unwrap();
    check_rows(&main).await;
}

#[tokio::test]
async fn down_fails_instead_of_killing_a_host_with_unlogged_tables() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster).await;
    cluster.kill_node("log-1");
    cluster.kill_node("log-2");
    let failure = cluster.expect_failure(&["down"]).await;
    assert!(failure.get_message().contains("--kill"), "{failure:?}");
    cluster.start_all_nodes().await;
    check_rows(&main).await;
}

#[tokio::test]
async fn start_waits_for_as_long_as_the_upload_makes_progress() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster).await;
    cluster.suspend_compute(&main).await;
    let objects = cluster.connect_object_store();
    let key = objects
        .list_objects("compute/")
        .await
        .unwrap()
        .remove(0)
        .key;
    let (prefix, _) = key.rsplit_once('/').unwrap();
    check_rows(&main).await;
    // The names of the host's objects start with an LSN.
    let fault = [
        "--denial-rate=1",
        "--method=PUT",
        &format!("--prefix={prefix}/0"),
    ];
    cluster.inject_faults(&fault).await;
    expect_failed_stop(&cluster, "suspend", "AccessDenied").await;
    cluster.add_node("compute-host").await;
    cluster.pause_node("compute-1");
    let _connection = connect_in_background(&main);
    for number in 0..8 {
        tokio::time::sleep(Duration::from_secs(5)).await;
        let key = format!("{prefix}/part-{number}.pages");
        objects.put_object(&key, "".into()).await.unwrap();
    }
    cluster.clear_faults().await;
    cluster.resume_node("compute-1");
    check_rows(&main).await;
}

#[tokio::test]
async fn failed_start_after_a_crash_is_not_a_clean_stop() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster).await;
    cluster.kill_node("compute-1");
    // The postmaster exits before it logs anything.
    let environment = [("BUNTING_POSTGRES_SETTINGS", "work_mem=invalid")];
    cluster
        .start_node_with_environment("compute-1", &environment)
        .await;
    let connection = connect_in_background(&main);
    wait_until("two starts have failed", async || {
        read_compute_metric(&cluster, "start_failures_total").await >= 2.0
    })
    .await;
    connection.abort();
    cluster.stop_node("compute-1").await;
    cluster.start_node("compute-1").await;
    main.wait_for_connection().await;
    // A start counts a loss once its wait for an upload has timed out.
    let loss_count = read_compute_metric(&cluster, "saved_state_losses_total").await;
    assert_eq!(loss_count, 0.0);
}
