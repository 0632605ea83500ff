//! No fault of the object store makes a clean stop empty an unlogged table.

use std::{path::PathBuf, time::Duration};

use test_cluster::{ProcessId, Signal, query_i64, try_connect, wait_until};

use crate::*;

/// More than the state object holds itself, so that the state has page objects.
const ROW_COUNT: u64 = 6000;
pub const DENY_UPLOADS: &[&str] = &["--denial-rate=1", "--prefix=compute/"];

pub async fn create_unlogged_table(cluster: &TestCluster) -> Branch {
    let (main, client) = create_tenant(cluster).await;
    load_table(&client, "UNLOGGED", "items", ROW_COUNT).await;
    main
}

pub async fn check_rows(branch: &Branch) {
    check_table(&branch.wait_for_connection().await, "items", ROW_COUNT).await;
}

pub async fn get_compute_host(cluster: &TestCluster, branch: &Branch) -> String {
    let _client = branch.wait_for_connection().await;
    let description = cluster.show_branch(branch).await;
    description["compute"]["host"].as_str().unwrap().to_owned()
}

async fn wait_for_upload_count(cluster: &TestCluster, host: &str, expected_count: f64) {
    wait_until(
        &format!("{host} has {expected_count} pending uploads"),
        async || {
            cluster
                .read_metric(host, "bunting_compute_pending_state_uploads")
                .await
                == expected_count
        },
    )
    .await;
}

pub async fn expect_failed_stop(cluster: &TestCluster, command: &str, expected_cause: &str) {
    let failure = cluster
        .expect_failure(&["compute", command, "shop", "main"])
        .await;
    let message = failure.get_message();
    assert!(
        message.contains("cannot upload the unlogged tables"),
        "{message}"
    );
    assert!(message.contains(expected_cause), "{message}");
}

/// Replaces the empty `directory` of `host` with a dangling link, below which nothing can be created.
fn break_directory(cluster: &TestCluster, host: &str, directory: &str) {
    let path = cluster.get_data_directory().join(host).join(directory);
    std::fs::remove_dir(&path).unwrap();
    std::os::unix::fs::symlink("missing", &path).unwrap();
}

/// Runs `operation` while clients connect without pause, as an application's pool does.
async fn run_with_reconnecting_clients(branch: &Branch, operation: impl Future<Output = ()>) {
    let reconnect = async |_| {
        loop {
            drop(try_connect(&branch.url).await);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        () = operation => {}
        _ = futures::future::join_all((0..4).map(reconnect)) => {}
    }
}

#[tokio::test]
async fn unlogged_tables_stay_on_the_host_until_they_are_uploaded() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster).await;
    cluster.inject_faults(DENY_UPLOADS).await;
    expect_failed_stop(&cluster, "suspend", "AccessDenied").await;
    check_rows(&main).await;

    // These states refer to the page objects of the first, which are not uploaded either.
    cluster
        .inject_faults(&["--throttle-rate=1", "--prefix=compute/"])
        .await;
    let sql = "CREATE UNLOGGED TABLE counter AS SELECT 7 AS value";
    execute_sql(&main.connect_client().await, sql).await;
    expect_failed_stop(&cluster, "restart", "SlowDown").await;
    check_rows(&main).await;
    cluster
        .run_command(&["tenant", "set", "shop", "--idle-timeout=500ms"])
        .await;
    wait_until("the idle compute is suspended", async || {
        read_compute_metric(&cluster, "active").await == 0.0
    })
    .await;

    cluster.kill_node("compute-1");
    std::fs::remove_dir_all(cluster.get_data_directory().join("compute-1/cache")).unwrap();
    cluster.start_node("compute-1").await;
    check_rows(&main).await;

    // No request completes within the first timeout of the state's upload.
    cluster.clear_faults().await;
    cluster
        .inject_faults(&["--latency-ms=5500", "--method=PUT", "--prefix=compute/"])
        .await;
    cluster.stop_node("compute-1").await;
    cluster.wipe_node("compute-1");
    cluster.start_node("compute-1").await;

    // A start that cannot load the state fails or waits.
    cluster.clear_faults().await;
    cluster.inject_faults(DENY_UPLOADS).await;
    let end_faults = async {
        wait_until("a start has failed", async || {
            read_compute_metric(&cluster, "start_failures_total").await > 0.0
        })
        .await;
        cluster
            .inject_faults(&["--misroute-rate=1", "--prefix=compute/"])
            .await;
        wait_until("a read is retried", async || {
            cluster
                .read_metric("compute-1", "bunting_object_store_errors_total")
                .await
                > 2.0
        })
        .await;
        cluster.clear_faults().await;
    };
    tokio::join!(check_rows(&main), end_faults);
    let client = main.connect_client().await;
    assert_eq!(query_i64(&client, "SELECT value FROM counter").await, 7);
}

#[tokio::test]
async fn unlogged_tables_are_uploaded_directly_if_the_disk_refuses_them() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster).await;
    break_directory(&cluster, "compute-1", "staging");
    cluster.inject_faults(DENY_UPLOADS).await;
    let end_fault = async {
        wait_until("an upload has failed", async || {
            cluster
                .read_log("compute-1")
                .contains("cannot upload saved state yet")
        })
        .await;
        cluster.clear_faults().await;
    };
    tokio::join!(cluster.suspend_compute(&main), end_fault);
    cluster.kill_node("compute-1");
    cluster.wipe_node("compute-1");
    cluster.start_node("compute-1").await;
    check_rows(&main).await;
}

#[tokio::test]
async fn branch_leaves_its_host_only_with_its_unlogged_tables() {
    let cluster = TestCluster::builder()
        .with_arguments(["--compute-hosts=2"])
        .start()
        .await;
    let main = create_unlogged_table(&cluster).await;
    let first_host = get_compute_host(&cluster, &main).await;
    cluster.inject_faults(DENY_UPLOADS).await;
    run_with_reconnecting_clients(&main, async {
        cluster.run_command(&["node", "drain", &first_host]).await;
        wait_for_upload_count(&cluster, &first_host, 1.0).await;
        assert_eq!(get_compute_host(&cluster, &main).await, first_host);
        check_rows(&main).await;
        cluster.clear_faults().await;
        wait_until("the branch has moved", async || {
            let host = &cluster.show_branch(&main).await["compute"]["host"];
            host.as_str().is_some_and(|host| host != first_host)
        })
        .await;
    })
    .await;
    check_rows(&main).await;

    let second_host = get_compute_host(&cluster, &main).await;
    let neighbor = cluster.create_tenant("neighbor").await;
    assert_eq!(get_compute_host(&cluster, &neighbor).await, second_host);
    let third_host = cluster.add_node("compute-host").await;
    cluster.inject_faults(DENY_UPLOADS).await;
    let process = cluster.get_process(&second_host);
    run_with_reconnecting_clients(&main, async {
        process.send_signal(Signal::TERM).unwrap();
        wait_until("the host reports the delay", async || {
            cluster
                .read_log(&second_host)
                .contains("the exit waits for an upload")
        })
        .await;
        assert_eq!(get_compute_host(&cluster, &neighbor).await, third_host);
        assert!(process.is_alive());
        cluster.clear_faults().await;
        wait_until("the host exits", async || !process.is_alive()).await;
    })
    .await;
    check_rows(&main).await;
    assert_eq!(get_compute_host(&cluster, &main).await, third_host);

    let copy = cluster.create_branch(&main, "copy").await;
    let sql = format!(
        "INSERT INTO items SELECT id, make_payload(id) FROM generate_series(1, {ROW_COUNT}) id"
    );
    execute_sql(&copy.connect_client().await, &sql).await;
    run_with_reconnecting_clients(&main, async {
        cluster
            .run_command(&["branch", "promote", "shop", "copy"])
            .await;
    })
    .await;
    check_rows(&main).await;
}

#[tokio::test]
async fn shutdown_waits_for_a_log_quorum_and_reports_a_kill() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster).await;
    let log_nodes = ["log-1", "log-2"];
    log_nodes.iter().for_each(|name| cluster.pause_node(name));
    let restore_quorum = async {
        // Exceeds the time after which a stopping host kills a compute without unlogged tables.
        tokio::time::sleep(Duration::from_secs(9)).await;
        log_nodes.iter().for_each(|name| cluster.resume_node(name));
    };
    tokio::join!(cluster.stop_node("compute-1"), restore_quorum);
    cluster.start_node("compute-1").await;
    check_rows(&main).await;

    // The shutdown waits for the paused backend.
    let client = main.connect_client().await;
    let backend =
        ProcessId::find(query_i64(&client, "SELECT pg_backend_pid()").await as i32).unwrap();
    backend.send_signal(Signal::STOP).unwrap();
    let crash = async {
        wait_until("the shutdown has begun", async || {
            cluster.show_branch(&main).await["compute"].is_null()
        })
        .await;
        backend.send_signal(Signal::KILL).unwrap();
    };
    let (failure, ()) = tokio::join!(
        cluster.expect_failure(&["compute", "suspend", "shop", "main"]),
        crash
    );
    assert!(
        failure
            .get_message()
            .contains("its unlogged tables are empty"),
        "{failure:?}"
    );
}

fn list_host_files(cluster: &TestCluster, directory: &str) -> Vec<PathBuf> {
    let path = cluster
        .get_data_directory()
        .join("compute-1")
        .join(directory);
    let entries = std::fs::read_dir(path).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Leaves the host stopped, and uploads denied. Returns the file's path and its intact content.
async fn damage_staged_state(cluster: &TestCluster) -> (PathBuf, Vec<u8>) {
    cluster.inject_faults(DENY_UPLOADS).await;
    expect_failed_stop(cluster, "suspend", "AccessDenied").await;
    cluster.kill_node("compute-1");
    let entries = std::fs::read_dir(&list_host_files(cluster, "staging")[0]).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    let path = paths
        .find(|path| path.to_string_lossy().ends_with("-state"))
        .unwrap();
    let content = std::fs::read(&path).unwrap();
    std::fs::write(&path, "damaged").unwrap();
    (path, content)
}

fn get_other_host(host: &str) -> &'static str {
    if host == "compute-1" {
        "compute-2"
    } else {
        "compute-1"
    }
}

fn list_state_names(cluster: &TestCluster, host: &str, directory: &str) -> Vec<String> {
    let list_entries = |path: PathBuf| std::fs::read_dir(path).into_iter().flatten().flatten();
    list_entries(cluster.get_data_directory().join(host).join(directory))
        .flat_map(|branch| list_entries(branch.path()))
        .map(|file| file.file_name().into_string().unwrap())
        .filter(|name| name.ends_with("-state"))
        .collect()
}

async fn wait_for_replica(cluster: &TestCluster, source: &str, peer: &str) {
    wait_until(&format!("{peer} has the state of {source}"), async || {
        list_state_names(cluster, peer, "replicas") == list_state_names(cluster, source, "staging")
    })
    .await;
}

/// PostgreSQL empties unlogged tables after a crash, and a stop whose upload is pending has not
/// succeeded.
#[tokio::test]
async fn host_loss_before_the_upload_is_a_crash_and_serves_no_outdated_rows() {
    let cluster = TestCluster::builder()
        .with_arguments(["--compute-hosts=2"])
        .start()
        .await;
    let main = create_unlogged_table(&cluster).await;
    let host = get_compute_host(&cluster, &main).await;
    break_directory(&cluster, get_other_host(&host), "replicas");
    cluster.suspend_compute(&main).await;
    let sql = "DELETE FROM items WHERE id > 10; CREATE TABLE logged AS SELECT 7 AS value";
    execute_sql(&main.connect_client().await, sql).await;
    cluster.inject_faults(DENY_UPLOADS).await;
    // The second request finds no compute, and must not confirm the stop either.
    for _ in 0..2 {
        expect_failed_stop(&cluster, "suspend", "AccessDenied").await;
    }
    cluster.kill_node(&host);
    cluster.clear_faults().await;
    let client = main.wait_for_connection().await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 0);
    assert_eq!(query_i64(&client, "SELECT value FROM logged").await, 7);
    execute_sql(&client, "INSERT INTO items VALUES (1, make_payload(1))").await;
    cluster.suspend_compute(&main).await;

    // The late upload neither replaces nor deletes the newer state.
    cluster.start_node(&host).await;
    wait_for_upload_count(&cluster, &host, 0.0).await;
    cluster.kill_node(get_other_host(&host));
    check_table(&main.wait_for_connection().await, "items", 1).await;
}

#[tokio::test]
async fn unlogged_tables_survive_a_host_that_is_down_for_long_before_its_upload() {
    let (cluster, main, host, peer) = suspend_with_replica().await;
    // The second state replaces the first, and refers to its page objects.
    let sql = "CREATE UNLOGGED TABLE later AS TABLE items";
    execute_sql(&main.connect_client().await, sql).await;
    expect_failed_stop(&cluster, "suspend", "AccessDenied").await;
    wait_for_replica(&cluster, &host, peer).await;
    cluster.kill_node(&host);
    cluster.restart_node(peer).await;
    cluster.clear_faults().await;
    check_rows(&main).await;
    check_table(&main.connect_client().await, "later", ROW_COUNT).await;
    cluster.start_node(&host).await;
    wait_for_upload_count(&cluster, &host, 0.0).await;
    check_rows(&main).await;

    // A lost replica is replaced, and a purge removes one whose source is down.
    cluster
        .inject_faults(&[DENY_UPLOADS, &["--method=PUT"]].concat())
        .await;
    expect_failed_stop(&cluster, "suspend", "AccessDenied").await;
    cluster.kill_node(&host);
    cluster.wipe_node(&host);
    cluster.start_node(&host).await;
    wait_for_replica(&cluster, peer, &host).await;
    cluster.kill_node(peer);
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;
    wait_until("the purge has removed the replica", async || {
        list_state_names(&cluster, &host, "replicas").is_empty()
    })
    .await;
}

/// Leaves uploads denied. Returns the branch's host, and the one with the replica.
async fn suspend_with_replica() -> (TestCluster, Branch, String, &'static str) {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts=2"]);
    let cluster = builder.start().await;
    let main = create_unlogged_table(&cluster).await;
    let host = get_compute_host(&cluster, &main).await;
    let peer = get_other_host(&host);
    cluster.inject_faults(DENY_UPLOADS).await;
    expect_failed_stop(&cluster, "suspend", "AccessDenied").await;
    wait_for_replica(&cluster, &host, peer).await;
    (cluster, main, host, peer)
}

#[tokio::test]
async fn replica_outlasts_the_disk_of_its_source_and_delays_a_drain_and_an_exit() {
    let (cluster, main, host, peer) = suspend_with_replica().await;
    let directory = cluster.get_data_directory().join(&host);
    std::fs::rename(directory.join("staging"), directory.join("lost")).unwrap();
    wait_for_upload_count(&cluster, &host, 0.0).await;
    cluster.run_command(&["node", "drain", peer]).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    let listing = cluster.run_command(&["node", "list"]).await;
    let mut nodes = listing["nodes"].as_array().unwrap().iter();
    assert_eq!(
        nodes.find(|node| node["name"] == peer).unwrap()["is_drained"],
        false
    );
    let process = cluster.get_process(peer);
    process.send_signal(Signal::TERM).unwrap();
    wait_until("the host reports the delay", async || {
        cluster
            .read_log(peer)
            .contains("the exit waits for an upload")
    })
    .await;
    cluster.clear_faults().await;
    wait_until("the host exits", async || !process.is_alive()).await;
    check_rows(&main).await;
}

async fn damage_pages(cluster: &TestCluster, host: &str, directory: &str) {
    let list_paths = |path| {
        std::fs::read_dir(path)
            .unwrap()
            .map(|entry| entry.unwrap().path())
    };
    let mut paths =
        list_paths(cluster.get_data_directory().join(host).join(directory)).flat_map(list_paths);
    let path = paths
        .find(|path| path.extension().is_some_and(|it| it == "pages"))
        .unwrap();
    let content = Vec::from_iter(std::fs::read(&path).unwrap().iter().map(|byte| !byte));
    std::fs::write(&path, content).unwrap();
    // An attempt that is in flight has the intact content.
    tokio::time::sleep(Duration::from_secs(2)).await;
}

#[tokio::test]
async fn damaged_pages_of_a_source_are_replaced_by_its_replica() {
    let (cluster, main, host, peer) = suspend_with_replica().await;
    cluster.kill_node(peer);
    damage_pages(&cluster, &host, "staging").await;
    cluster.clear_faults().await;
    expect_failed_stop(&cluster, "suspend", ".pages is damaged").await;
    cluster.start_node(peer).await;
    wait_for_upload_count(&cluster, &host, 0.0).await;
    check_rows(&main).await;
}

#[tokio::test]
async fn damaged_replica_is_not_uploaded_and_is_named_by_a_start() {
    let (cluster, main, host, peer) = suspend_with_replica().await;
    cluster.kill_node(&host);
    damage_pages(&cluster, peer, "replicas").await;
    cluster.clear_faults().await;
    let failure = cluster
        .expect_failure(&["compute", "restart", "shop", "main"])
        .await;
    assert!(
        failure.get_message().contains(".pages is damaged"),
        "{failure:?}"
    );
    cluster.start_node(&host).await;
    check_rows(&main).await;
    wait_until("the replica is removed", async || {
        list_state_names(&cluster, peer, "replicas").is_empty()
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a start does not wait for a host with unlogged tables")]
async fn unlogged_tables_without_a_replica_survive_a_host_that_is_down_for_long() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster).await;
    cluster.inject_faults(DENY_UPLOADS).await;
    expect_failed_stop(&cluster, "suspend", "AccessDenied").await;
    cluster.kill_node("compute-1");
    cluster.clear_faults().await;
    cluster.add_node("compute-host").await;
    // The other host starts the compute after its timeout of 30 s.
    drop(main.wait_for_connection().await);
    cluster.start_node("compute-1").await;
    wait_for_upload_count(&cluster, "compute-1", 0.0).await;
    let client = main.wait_for_connection().await;
    assert_eq!(
        query_i64(&client, "SELECT count(*) FROM items").await,
        ROW_COUNT as i64,
        "known issue: a start does not wait for a host with unlogged tables"
    );
}

#[tokio::test]
async fn damaged_state_is_replaced_by_its_copy_or_fails_the_start() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster).await;
    damage_staged_state(&cluster).await;
    let copy_path = list_host_files(&cluster, "cache/saved").remove(0);
    let outdated_copy = std::fs::read(&copy_path).unwrap();
    cluster.clear_faults().await;
    cluster.start_node("compute-1").await;
    wait_for_upload_count(&cluster, "compute-1", 0.0).await;
    cluster.stop_node("compute-1").await;
    cluster.wipe_node("compute-1");
    cluster.start_node("compute-1").await;
    check_rows(&main).await;

    // The copy of an earlier stop does not replace the state, so the staged pages outlast the repair.
    let sql = "CREATE UNLOGGED TABLE later AS TABLE items";
    execute_sql(&main.connect_client().await, sql).await;
    let (state_path, intact_state) = damage_staged_state(&cluster).await;
    std::fs::write(copy_path, outdated_copy).unwrap();
    cluster.clear_faults().await;
    cluster.start_node("compute-1").await;
    expect_failed_stop(&cluster, "suspend", "cannot decode").await;
    std::fs::write(state_path, intact_state).unwrap();
    wait_for_upload_count(&cluster, "compute-1", 0.0).await;
    check_table(&main.wait_for_connection().await, "later", ROW_COUNT).await;

    damage_staged_state(&cluster).await;
    std::fs::remove_dir_all(cluster.get_data_directory().join("compute-1/cache")).unwrap();
    cluster.clear_faults().await;
    cluster.start_node("compute-1").await;
    let failure = cluster
        .expect_failure(&["compute", "restart", "shop", "main"])
        .await;
    assert!(
        failure.get_message().contains("cannot decode"),
        "{failure:?}"
    );
    assert!(try_connect(&main.url).await.is_err());
    cluster.create_branch(&main, "copy").await;
    cluster
        .run_command(&["branch", "promote", "shop", "copy", "--skip-sequences"])
        .await;
    let client = main.wait_for_connection().await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 0);

    // The replaced branch's upload is still pending.
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    let count_files = || ["staging", "verifiers"].map(|name| list_host_files(&cluster, name).len());
    assert_eq!(count_files(), [1, 2]);
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;
    wait_until("the purge has removed the files", async || {
        count_files() == [0, 0]
    })
    .await;
    wait_for_upload_count(&cluster, "compute-1", 0.0).await;
}
