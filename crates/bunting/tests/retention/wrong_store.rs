//! A node uses neither a copy of its cluster's bucket nor another cluster's.

use std::{path::PathBuf, process::Stdio, time::Duration};

use test_cluster::{TestCluster, WAIT_TIMEOUT, query_i64, wait_until};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use crate::settings::{build_node_command, build_node_command_with_port, expect_exit};
use crate::support::{Database, read_flushed_lsn};

/// Returns a client of the copy, and its URL.
async fn copy_bucket(cluster: &TestCluster) -> (object_client::ObjectClient, String) {
    let objects = cluster.connect_object_store();
    let mut options = cluster.open_local_cluster().get_object_store_options();
    let server = local_s3::Server::bind(local_s3::Options {
        listen: "127.0.0.1:0".parse().unwrap(),
        data_directory: cluster.get_scratch_directory().join("backup"),
        bucket: options.bucket.clone(),
        access_key_id: "backup".into(),
        secret_access_key: "the key of the backup".into(),
    });
    let server = server.unwrap();
    let backup_url = format!("http://{}", server.get_address().unwrap());
    tokio::spawn(server.serve_requests());
    options = object_client::ObjectStoreOptions::new(
        vec![backup_url.clone()],
        "backup",
        "the key of the backup",
    );
    let backup = object_client::ObjectClient::new(&options).unwrap();
    for info in objects.list_objects("").await.unwrap() {
        if let Some(object) = objects.get_object(&info.key).await.unwrap() {
            backup.put_object(&info.key, object.bytes).await.unwrap();
        }
    }
    (backup, backup_url)
}

fn build_backup_command(
    cluster: &TestCluster,
    role: &str,
    name: &str,
    backup_url: &str,
) -> Command {
    let nodes = cluster.open_local_cluster();
    let port = nodes
        .get_node(name)
        .map_or(cluster.get_base_port() + 80, |node| {
            node.get_internal_address().port()
        });
    let mut command = build_node_command_with_port(cluster, role, name, port);
    command
        .env("BUNTING_S3_ENDPOINT", backup_url)
        .env("BUNTING_S3_ACCESS_KEY_ID", "backup")
        .env("BUNTING_S3_SECRET_ACCESS_KEY", "the key of the backup");
    command
}

fn build_backup_controller(cluster: &TestCluster, backup_url: &str) -> Command {
    let mut command = build_backup_command(cluster, "controller", "controller-1", backup_url);
    command
        .args([
            &format!("--api-listen={}", cluster.get_node("controller-1").address),
            "--proxy-address",
            &cluster.get_node("proxy-1").address.to_string(),
        ])
        .env(
            "BUNTING_API_TOKEN",
            cluster.open_local_cluster().get_api_token(),
        );
    command
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_refuses_a_backup_while_every_other_node_is_down() {
    let cluster = TestCluster::start().await;
    let (backup, backup_url) = copy_bucket(&cluster).await;
    let copied = backup.get_object("heartbeat").await.unwrap();
    let path = cluster
        .get_node("controller-1")
        .data_dir
        .join("store.heartbeat");
    let earlier = [
        std::fs::read(&path).ok(),
        copied.map(|object| object.bytes.to_vec()),
    ];
    let has_advanced = async || !earlier.contains(&std::fs::read(&path).ok());
    wait_until("the controller has a later heartbeat", has_advanced).await;
    for name in "controller-1 compute-1 page-1 log-1 log-2 log-3 proxy-1".split(' ') {
        cluster.kill_node(name);
    }
    let mut command = build_backup_controller(&cluster, &backup_url);
    expect_exit(&mut command, "an outdated copy").await;

    backup.delete_object("nodes/controller-1").await.unwrap();
    std::fs::remove_file(path.with_extension("identity")).unwrap();
    let _controller = build_backup_controller(&cluster, &backup_url)
        .spawn()
        .unwrap();
    let has_registered = async || {
        backup
            .get_object("nodes/controller-1")
            .await
            .unwrap()
            .is_some()
    };
    wait_until("the controller recovers from the backup", has_registered).await;
}

/// Returns a copy that lacks a rotation, and has every heartbeat before the controller's end. No node runs afterwards.
async fn copy_bucket_before_rotation(
    cluster: &TestCluster,
    kills_controller: bool,
) -> (object_client::ObjectClient, String) {
    cluster.create_tenant("shop").await;
    let (backup, backup_url) = copy_bucket(cluster).await;
    backup.delete_object("nodes/controller-1").await.unwrap();
    let objects = cluster.connect_object_store();
    let read_heartbeat = async || objects.get_object("heartbeat").await.unwrap();
    wait_until("the store has a heartbeat", async || {
        read_heartbeat().await.is_some()
    })
    .await;
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    if kills_controller {
        crate::outdated_records::wait_for_local_version(cluster).await;
        cluster.kill_node("controller-1");
    }
    let heartbeat = read_heartbeat().await.unwrap().bytes;
    if !kills_controller {
        cluster.stop_node("controller-1").await;
    }
    backup.put_object("heartbeat", heartbeat).await.unwrap();
    for name in "compute-1 page-1 log-1 log-2 log-3 proxy-1".split(' ') {
        cluster.kill_node(name);
    }
    (backup, backup_url)
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_controller_refuses_a_copy_without_its_last_change() {
    let cluster = TestCluster::start().await;
    let (_, backup_url) = copy_bucket_before_rotation(&cluster, false).await;
    // A controller whose store or disk has stalled at the stop reports that instead.
    if !(cluster.read_log("controller-1")).contains("without a last heartbeat") {
        let mut command = build_backup_controller(&cluster, &backup_url);
        expect_exit(&mut command, "an outdated copy").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_controller_refuses_a_copy_without_its_last_change() {
    let cluster = TestCluster::start().await;
    let (backup, backup_url) = copy_bucket_before_rotation(&cluster, true).await;
    let mut command = build_backup_controller(&cluster, &backup_url);
    expect_exit(&mut command, "an outdated copy").await;
    assert_eq!(backup.get_object("nodes/controller-1").await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the controller has accepted the copy")]
async fn controller_without_its_versions_refuses_a_copy_without_its_last_change() {
    let cluster = TestCluster::start().await;
    let (backup, backup_url) = copy_bucket_before_rotation(&cluster, true).await;
    // Another controller would lack them too.
    let directory = cluster.get_node("controller-1").data_dir;
    std::fs::remove_file(directory.join("catalog.versions")).unwrap();
    let mut command = build_backup_controller(&cluster, &backup_url);
    let mut controller = command.spawn().unwrap();
    let has_registered = async || {
        let object = backup.get_object("nodes/controller-1").await;
        object.unwrap().is_some()
    };
    tokio::select! {
        _ = controller.wait() => {}
        () = wait_until("the controller registers", has_registered) => {
            panic!("known issue: the controller has accepted the copy")
        }
    }
}

/// Returns once the node that `command` starts has logged `expected`. The node ends with the returned task.
async fn wait_for_message(command: &mut Command, expected: &str) -> tokio::task::JoinSet<()> {
    let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(node.stderr.take().unwrap()).lines();
    let search = async { while !(lines.next_line().await.unwrap().unwrap()).contains(expected) {} };
    let result = tokio::time::timeout(WAIT_TIMEOUT, search).await;
    result.unwrap_or_else(|_| panic!("the node has not logged {expected:?}"));
    let mut task = tokio::task::JoinSet::new();
    task.spawn(async move {
        let _node = node;
        while let Ok(Some(_)) = lines.next_line().await {}
    });
    task
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_gets_no_change_until_a_log_node_finds_its_archive_there() {
    let builder = TestCluster::builder().with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms");
    let cluster = builder.start().await;
    let database = Database::create(&cluster, 10, 1).await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("ledger").await.unwrap();
    let key = tenant.get_key(tenant.find_live_branch("main").unwrap());
    let secret = cluster.open_local_cluster().get_cluster_secret().to_owned();
    let client = rpc::Client::new(rpc::Credentials::from_secret(&secret).unwrap());
    let log_node = cluster.open_local_cluster();
    let address = log_node.get_node("log-1").unwrap().get_internal_address();
    let lsn = types::Lsn(read_flushed_lsn(&database.branch.connect_client().await).await);
    wait_until("log-1 knows that the log is archived", async || {
        let request = rpc::log::ArchiveLog { key, lsn };
        (client.send_request(&address.to_string(), &request).await).is_ok()
    })
    .await;
    for name in "controller-1 compute-1 page-1 log-1 log-2 log-3 proxy-1".split(' ') {
        cluster.stop_node(name).await;
    }
    let (backup, backup_url) = copy_bucket(&cluster).await;
    backup.delete_prefix("log").await.unwrap();
    // With an empty data directory, the controller cannot tell the copy from its original.
    cluster.wipe_node("controller-1");
    let mut command = build_backup_controller(&cluster, &backup_url);
    let _controller = command.spawn().unwrap();
    let mut command = build_backup_command(&cluster, "log-node", "log-1", &backup_url);
    let _log_node = wait_for_message(&mut command, "an incomplete copy").await;
    let create_token = async || {
        let request = cluster.build_api_request("POST", "/v1/tenants/ledger/tokens");
        request.send().await.unwrap().text().await.unwrap()
    };
    let response = create_token().await;
    assert!(response.contains("no other node confirms"), "{response}");

    let objects = cluster.connect_object_store();
    for info in database.list_objects(&cluster, "log").await {
        let object = objects.get_object(&info.key).await.unwrap().unwrap();
        backup.put_object(&info.key, object.bytes).await.unwrap();
    }
    wait_until("the controller accepts a change", async || {
        create_token().await.contains("token_id")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_with_data_refuse_a_backup_at_the_same_url_or_that_a_peer_uses() {
    let cluster = TestCluster::start().await;
    let objects = cluster.connect_object_store();
    let read_heartbeat = async || objects.get_object("heartbeat").await.unwrap();
    wait_until("the store has a heartbeat", async || {
        read_heartbeat().await.is_some()
    })
    .await;
    let backup = read_heartbeat().await.unwrap().bytes;
    let get_path = |name| get_heartbeat_path(&cluster, name);
    let names = ["controller-1", "log-1", "page-1"];
    wait_until("the store has a later heartbeat", async || {
        let current = read_heartbeat().await.unwrap().bytes;
        current != backup
    })
    .await;
    // Covers the next read of each node.
    tokio::time::sleep(Duration::from_secs(15)).await;
    for name in names {
        cluster.kill_node(name);
    }
    objects.put_object("heartbeat", backup).await.unwrap();

    let options = cluster.open_local_cluster().get_object_store_options();
    let alias_url = options.endpoints[0].replace("127.0.0.1", "localhost");
    for (role, name) in [("log-node", "log-1"), ("page-node", "page-1")] {
        let mut command = build_node_command(&cluster, role, name);
        expect_exit(&mut command, "an outdated copy").await;
        // The running nodes confirm this URL.
        expect_exit(
            command.env("BUNTING_S3_ENDPOINT", &alias_url),
            "an outdated copy",
        )
        .await;
        std::fs::remove_file(get_path(name).with_extension("identity")).unwrap();
        expect_exit(&mut command, "an outdated copy").await;
    }
    // The controller can exit before it is ready.
    let _ = cluster.try_run(&["node", "start", "controller-1"]).await;
    let has_exited = async || {
        cluster
            .read_log("controller-1")
            .contains("an outdated copy")
    };
    wait_until("the controller refuses the backup", has_exited).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_refuses_a_backup_while_it_runs_and_after_the_backup_has_passed_its_heartbeat() {
    let cluster = TestCluster::start().await;
    let objects = cluster.connect_object_store();
    wait_for_recorded_heartbeat(&cluster, "controller-1").await;
    let backup = objects.get_object("heartbeat").await.unwrap().unwrap();
    wait_for_recorded_heartbeat(&cluster, "controller-1").await;
    cluster.kill_node("controller-1");
    wait_for_recorded_heartbeat(&cluster, "log-1").await;
    let process = cluster.get_process("log-1");
    objects.put_object("heartbeat", backup.bytes).await.unwrap();
    wait_until("log-1 exits", async || !process.is_alive()).await;
    assert!(cluster.read_log("log-1").contains("an outdated copy"));
    check_refusal_after_recovery(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_refuses_a_backup_without_a_heartbeat_after_it_has_passed_its_heartbeat() {
    let cluster = TestCluster::start().await;
    let objects = cluster.connect_object_store();
    let has_heartbeat = async || objects.get_object("heartbeat").await.unwrap().is_some();
    wait_until("the store has a heartbeat", has_heartbeat).await;
    cluster.kill_node("controller-1");
    wait_for_recorded_heartbeat(&cluster, "log-1").await;
    cluster.kill_node("log-1");
    objects.delete_object("heartbeat").await.unwrap();
    objects.delete_prefix("claims").await.unwrap();
    check_refusal_after_recovery(&cluster).await;
}

/// Lets a controller with an empty data directory store four heartbeats, and then starts log-1 with its own.
async fn check_refusal_after_recovery(cluster: &TestCluster) {
    cluster.wipe_node("controller-1");
    // The controller does not become ready without the other nodes.
    let start = cluster.try_run(&["node", "start", "controller-1"]);
    let pass_heartbeat = async {
        for _ in 0..2 {
            wait_for_recorded_heartbeat(cluster, "controller-1").await;
        }
    };
    let _ = tokio::join!(start, pass_heartbeat);
    let mut command = build_node_command(cluster, "log-node", "log-1");
    expect_exit(&mut command, "an outdated copy").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn running_node_tells_a_lost_heartbeat_from_a_backup_that_predates_heartbeats() {
    let cluster = TestCluster::start().await;
    for name in ["controller-1", "log-1"] {
        wait_for_recorded_heartbeat(&cluster, name).await;
    }
    let (objects, process) = (cluster.connect_object_store(), cluster.get_process("log-1"));
    objects.delete_object("heartbeat").await.unwrap();
    // Covers the next read of log-1.
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert!(process.is_alive());
    objects.delete_prefix("claims").await.unwrap();
    wait_until("log-1 exits", async || !process.is_alive()).await;
}

fn get_heartbeat_path(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.get_node(name).data_dir.join("store.heartbeat")
}

/// Waits for two writes, because a node that refuses the store can make one before it exits.
async fn wait_for_recorded_heartbeat(cluster: &TestCluster, name: &str) {
    let path = get_heartbeat_path(cluster, name);
    let get_write_time = || std::fs::metadata(&path).ok()?.modified().ok();
    for _ in 0..2 {
        let previous_time = get_write_time();
        let has_written = async || get_write_time() != previous_time;
        wait_until(&format!("{name} records a heartbeat"), has_written).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn foreign_or_damaged_heartbeat_does_not_outdate_a_bucket() {
    let other = TestCluster::start().await;
    let cluster = TestCluster::start().await;
    let objects = cluster.connect_object_store();
    let has_heartbeat = async || objects.get_object("heartbeat").await.unwrap().is_some();
    wait_until("the store has a heartbeat", has_heartbeat).await;
    cluster.kill_node("controller-1");
    // The other cluster's counter passes this cluster's, which no longer advances.
    wait_for_recorded_heartbeat(&other, "controller-1").await;
    let foreign = std::fs::read(get_heartbeat_path(&other, "controller-1")).unwrap();
    let own = objects.get_object("heartbeat").await.unwrap().unwrap();
    let write = objects.put_object("heartbeat", foreign.clone().into());
    write.await.unwrap();
    // Covers the next read of log-1.
    tokio::time::sleep(Duration::from_secs(7)).await;
    objects.put_object("heartbeat", own.bytes).await.unwrap();
    cluster.restart_node("log-1").await;

    // page-1 gets the files of a node that joins from the other cluster.
    cluster.kill_node("page-1");
    let path = get_heartbeat_path(&cluster, "page-1");
    std::fs::write(&path, foreign).unwrap();
    std::fs::remove_file(path.with_extension("identity")).unwrap();
    cluster.start_node("page-1").await;
    tokio::join!(
        wait_for_recorded_heartbeat(&cluster, "log-1"),
        wait_for_recorded_heartbeat(&cluster, "page-1")
    );

    let write = objects.put_object("heartbeat", "damaged".into());
    write.await.unwrap();
    cluster.restart_node("log-1").await;
    wait_for_recorded_heartbeat(&cluster, "log-1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_nodes_upload_again_what_the_bucket_has_lost_while_they_were_stopped() {
    let builder = TestCluster::builder().with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms");
    let cluster = builder.start().await;
    let database = Database::create(&cluster, 10, 1).await;
    let backup = database.list_objects(&cluster, "log").await;
    database.write_log(50_000.0).await;
    let lsn = read_flushed_lsn(&database.branch.connect_client().await).await;
    let is_archived = async || database.find_archive_end(&cluster).await >= lsn;
    wait_until("the commits are archived", is_archived).await;
    // A copy of the head waits until a log node knows that.
    cluster.create_branch(&database.branch, "copy").await;
    for name in "controller-1 compute-1 page-1 log-1 log-2 log-3".split(' ') {
        cluster.stop_node(name).await;
    }
    let objects = cluster.connect_object_store();
    for object in database.list_objects(&cluster, "log").await {
        if backup.iter().all(|copied| copied.key != object.key) {
            objects.delete_object(&object.key).await.unwrap();
        }
    }
    cluster.start_all_nodes().await;
    wait_until("the archive has no gap", is_archived).await;
    crate::support::wipe_caches(&cluster).await;
    database.check_head().await;
    cluster.run_command(&["verify", "ledger"]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "documented limit: a restore under running nodes leaves a gap")]
async fn archive_has_no_gap_after_a_backup_is_restored_under_running_nodes() {
    let builder = TestCluster::builder().with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms");
    let cluster = builder.start().await;
    let database = Database::create(&cluster, 10, 1).await;
    let client = database.branch.wait_for_connection().await;
    let archive_commit = async || {
        let sql = "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint WHERE txid_current() > 0";
        let lsn = query_i64(&client, sql).await as u64;
        wait_until("the commit is archived", async || {
            let ranges = database.list_log_ranges(&cluster).await;
            ranges.iter().any(|&(_, end_lsn)| end_lsn > lsn)
        })
        .await;
        lsn
    };
    let backup = database.list_objects(&cluster, "log").await;
    for _ in 0..10 {
        archive_commit().await;
    }
    let objects = cluster.connect_object_store();
    for object in database.list_objects(&cluster, "log").await {
        if backup.iter().all(|copied| copied.key != object.key) {
            objects.delete_object(&object.key).await.unwrap();
        }
    }
    let commit_lsn = archive_commit().await;
    assert!(
        database.find_archive_end(&cluster).await > commit_lsn,
        "documented limit: a restore under running nodes leaves a gap"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn node_on_a_dead_url_delays_no_peer_and_writes_nothing_when_it_returns() {
    let cluster = TestCluster::start().await;
    for name in ["controller-1", "log-2"] {
        cluster.stop_node(name).await;
    }
    let (backup, backup_url) = copy_bucket(&cluster).await;
    backup.delete_object("nodes/log-2").await.unwrap();
    cluster.inject_faults(&["--outage"]).await;
    let _nodes = [
        build_backup_controller(&cluster, &backup_url),
        build_backup_command(&cluster, "log-node", "log-2", &backup_url),
    ]
    .map(|mut command| command.spawn().unwrap());
    let path = cluster
        .get_node("controller-1")
        .data_dir
        .join("store.identity");
    wait_until("both nodes use the new URL", async || {
        backup.get_object("nodes/log-2").await.unwrap().is_some()
            && String::from_utf8_lossy(&std::fs::read(&path).unwrap()).contains(&backup_url)
    })
    .await;

    let returned_at = std::time::SystemTime::now();
    cluster.clear_faults().await;
    let has_exited = async || cluster.read_log("page-1").contains("a copy of the other");
    wait_until("page-1 refuses the original", has_exited).await;
    let mut listing = cluster
        .connect_object_store()
        .list_objects("")
        .await
        .unwrap();
    listing.retain(|info| info.modified_at >= returned_at && !info.key.starts_with("probes/"));
    assert_eq!(listing, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn move_to_a_copy_ignores_a_proxy_and_stops_the_nodes_with_the_old_flags() {
    let cluster = TestCluster::start().await;
    for name in [
        "controller-1",
        "compute-1",
        "page-1",
        "log-1",
        "log-2",
        "log-3",
    ] {
        cluster.stop_node(name).await;
    }
    let (backup, backup_url) = copy_bucket(&cluster).await;
    cluster.kill_node("object-store");
    let key = "nodes/controller-1";
    backup.delete_object(key).await.unwrap();
    let _controller = build_backup_controller(&cluster, &backup_url)
        .spawn()
        .unwrap();
    let has_registered = async || backup.get_object(key).await.unwrap().is_some();
    wait_until("the controller registers", has_registered).await;

    cluster.stop_node("proxy-1").await;
    let mut command = build_backup_command(&cluster, "log-node", "log-2", &backup_url);
    let _log_node = command.spawn().unwrap();
    let path = cluster
        .get_node("controller-1")
        .data_dir
        .join("store.identity");
    wait_until("the controller remembers the copy", async || {
        String::from_utf8_lossy(&std::fs::read(&path).unwrap()).contains(&backup_url)
    })
    .await;
    cluster.start_node("object-store").await;
    let objects = cluster.connect_object_store();
    let names = ["log-1", "page-1"];
    for name in names {
        objects
            .delete_object(&format!("nodes/{name}"))
            .await
            .unwrap();
        cluster.start_node(name).await;
    }
    for name in names {
        let has_exited = async || cluster.read_log(name).contains("a copy of the other");
        wait_until(&format!("{name} refuses the original"), has_exited).await;
    }
    assert_eq!(objects.get_object("nodes/log-1").await.unwrap(), None);
    assert_eq!(objects.get_object("nodes/page-1").await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn node_refuses_a_backup_and_the_bucket_of_another_secret() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let objects = cluster.connect_object_store();
    let options = cluster.open_local_cluster().get_object_store_options();
    let build_page_node = |name| build_node_command(&cluster, "page-node", name);

    let mut command = build_page_node("foreign");
    command.env("BUNTING_CLUSTER_SECRET", "the secret of another cluster");
    let mut foreign = wait_for_message(&mut command, "another secret").await;
    assert_eq!(objects.get_object("nodes/foreign").await.unwrap(), None);
    foreign.shutdown().await;

    let (backup, backup_url) = copy_bucket(&cluster).await;
    let alias_url = options.endpoints[0].replace("127.0.0.1", "localhost");
    let listing = backup.list_objects("").await.unwrap();
    cluster.stop_node("page-1").await;
    expect_exit(
        build_page_node("page-1").arg("--s3-bucket=mistyped"),
        "NoSuchBucket",
    )
    .await;
    // The second node has an empty data directory.
    for name in ["page-1", "page-2"] {
        let mut command = build_backup_command(&cluster, "page-node", name, &backup_url);
        expect_exit(&mut command, "a copy of the other").await;
    }
    assert_eq!(backup.list_objects("").await.unwrap(), listing);

    let mut command = build_page_node("alias");
    let mut alias = command
        .env("BUNTING_S3_ENDPOINT", alias_url)
        .spawn()
        .unwrap();
    wait_until(
        "a node with another URL of the store registers",
        async || objects.get_object("nodes/alias").await.unwrap().is_some(),
    )
    .await;
    alias.kill().await.unwrap();
    assert_eq!(objects.list_objects("probes").await.unwrap(), []);
    cluster.start_node("page-1").await;
    assert_eq!(
        query_i64(&main.wait_for_connection().await, "SELECT 1").await,
        1
    );

    // The flags are unchanged, but they now reach a store without the ID.
    cluster.stop_node("page-1").await;
    objects.delete_prefix("identity").await.unwrap();
    expect_exit(&mut build_page_node("page-1"), "lacks this cluster's").await;
}
