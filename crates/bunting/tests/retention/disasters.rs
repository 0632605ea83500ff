//! `bunting recover` and its drill. `bunting fault-test` checks the same under load.

use std::time::Duration;

use serde_json::Value;
use test_cluster::{
    Branch, NodeState, TestCluster, get_current_time, query_i64, query_text, wait_until,
};

const ROWS_QUERY: &str = "SELECT coalesce(string_agg(name, ',' ORDER BY id), '') FROM items";

pub async fn start_cluster() -> (TestCluster, Branch) {
    let builder = TestCluster::builder().with_short_timeouts();
    let builder = builder.with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s");
    let builder = builder.with_environment("BUNTING_PAGE_FLUSH_INTERVAL", "1s");
    let cluster = builder.with_arguments(["--backup"]).start().await;
    let main = create_tenant(&cluster, "shop").await;
    (cluster, main)
}

pub async fn create_tenant(cluster: &TestCluster, name: &str) -> Branch {
    let main = cluster.create_tenant(name).await;
    let sql = "CREATE TABLE items (id serial, name text)";
    let client = main.connect_client().await;
    client.batch_execute(sql).await.unwrap();
    main
}

pub async fn insert_row(branch: &Branch, name: &str) {
    let client = branch.wait_for_connection().await;
    let sql = "INSERT INTO items (name) VALUES ($1)";
    client.execute(sql, &[&name]).await.unwrap();
}

pub async fn read_rows(branch: &Branch) -> String {
    query_text(&branch.wait_for_connection().await, ROWS_QUERY).await
}

pub fn parse_time(value: &Value) -> jiff::Timestamp {
    value.as_str().unwrap().parse().unwrap()
}

/// Returns the report of a drill that covers all that has happened so far.
pub async fn wait_for_backup(cluster: &TestCluster) -> Value {
    let now = get_current_time();
    test_cluster::wait_for_value(
        "the backup is current",
        2 * test_cluster::WAIT_TIMEOUT,
        async || {
            let report = cluster.try_run(&["recover", "--drill"]).await.ok()?;
            (parse_time(&report["backup_time"]) > now).then_some(report)
        },
    )
    .await
}

/// Recovers the bucket of `store` as on separate machines. The error is the command's stderr.
async fn run_recovery(
    cluster: &TestCluster,
    store: &object_client::ObjectStoreOptions,
    cluster_secret: &str,
) -> Result<(), String> {
    run_recovery_with(cluster, store, cluster_secret, &[]).await
}

pub async fn run_recovery_with(
    cluster: &TestCluster,
    store: &object_client::ObjectStoreOptions,
    cluster_secret: &str,
    arguments: &[&str],
) -> Result<(), String> {
    let mut command = cluster.build_command();
    command.args(["recover", "--confirm", "--s3-endpoint", &store.endpoints[0]]);
    command.args(arguments);
    command.env("BUNTING_S3_ACCESS_KEY_ID", &store.access_key_id);
    command.env("BUNTING_S3_SECRET_ACCESS_KEY", &store.secret_access_key);
    command.env("BUNTING_CLUSTER_SECRET", cluster_secret);
    let output = command.output().await.unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    output.status.success().then_some(()).ok_or(stderr)
}

pub async fn lose_region(cluster: &TestCluster) {
    cluster.run_command(&["down", "--kill"]).await;
    for node in cluster.open_local_cluster().get_nodes() {
        if node.name != "backup-store" {
            let _ = std::fs::remove_dir_all(cluster.get_node(&node.name).data_dir);
        }
    }
}

#[tokio::test]
async fn lost_region_is_recovered_with_its_history_and_then_from_a_new_backup() {
    let (cluster, main) = start_cluster().await;
    insert_row(&main, "first").await;
    let first_time = get_current_time();
    insert_row(&main, "second").await;
    let child = cluster.create_branch(&main, "child").await;
    insert_row(&child, "child").await;
    let deleted = cluster.create_branch(&main, "deleted").await;
    let deletion = ["branch", "delete", "shop", "deleted"];
    cluster.run_command(&deletion).await;
    let token = cluster
        .run_command(&["tenant", "create-token", "shop"])
        .await;
    let drill = wait_for_backup(&cluster).await;
    assert_eq!(drill["branch_count"], 2, "{drill}");

    let refusal = cluster.expect_failure(&["recover", "--confirm"]).await;
    assert!(refusal.get_message().contains("the primary still runs"));
    insert_row(&main, "third").await;
    wait_for_backup(&cluster).await;
    cluster.kill_node("backup-1");
    insert_row(&main, "lost").await;
    let lost_time = get_current_time();
    cluster.run_command(&["down", "--kill"]).await;
    let old_directory = cluster.get_scratch_directory().join("old-page-1");
    std::fs::rename(cluster.get_node("page-1").data_dir, &old_directory).unwrap();
    lose_region(&cluster).await;
    let refusal = cluster.expect_failure(&["recover"]).await;
    assert_eq!(refusal.exit_code, Some(2), "{refusal:?}");
    let report = cluster.run_command(&["recover", "--confirm"]).await;
    assert_eq!(report["incomplete_branch_count"], 2, "{report}");
    assert_eq!(report["unreachable_log_nodes"][2], "log-3", "{report}");
    assert_eq!(cluster.run_command(&["recover", "--confirm"]).await, report);

    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first,second,third");
    assert_eq!(read_rows(&child).await, "first,second,child");
    let copy = cluster.restore_branch(&main, first_time).await;
    assert_eq!(read_rows(&copy).await, "first");
    let shown = cluster.show_branch(&child).await;
    assert_eq!(shown["parent"], "main");
    assert_eq!(shown["lsn"], child.json["lsn"]);
    let later_copy = cluster.create_branch(&main, "later").await;
    for branch in [&main, &later_copy] {
        let interval = &cluster.show_branch(branch).await["lost_intervals"][0];
        let refusal = cluster.try_restore_branch(branch, lost_time).await;
        let refusal = refusal.err().unwrap();
        assert_eq!(refusal.exit_code, Some(3));
        assert_eq!(refusal.error["nearest_reachable"], interval["start"]);
        let nearest = parse_time(&interval["start"]);
        let copy = cluster.restore_branch(branch, nearest).await;
        assert_eq!(read_rows(&copy).await, "first,second,third");
    }
    let listing = cluster
        .run_command(&["branch", "list", "shop", "--deleted"])
        .await;
    assert_eq!(listing["branches"].as_array().unwrap().len(), 1);
    let undeletion = ["branch", "undelete", "shop", "deleted"];
    cluster.run_command(&undeletion).await;
    assert_eq!(read_rows(&deleted).await, "first,second");
    let mut command = cluster.build_command();
    command.env(
        "BUNTING_API_URL",
        &cluster.open_local_cluster().get_api_urls()[0],
    );
    command.env("BUNTING_API_TOKEN", token["token"].as_str().unwrap());
    let output = command.args(["branch", "list", "shop"]).output().await;
    assert!(output.unwrap().status.success());
    insert_row(&main, "after").await;
    cluster.run_command(&["verify", "shop"]).await;

    // A node of the lost region returns, with its disk and with its connections.
    let local = cluster.open_local_cluster();
    let credentials = rpc::Credentials::from_secret(local.get_cluster_secret()).unwrap();
    let address = local
        .get_node("log-1")
        .unwrap()
        .get_internal_address()
        .to_string();
    let client = rpc::Client::new(credentials);
    let call = client.call_with_timeout(&address, &node::Ping, Duration::from_secs(20));
    let error = call.await.unwrap_err().to_string();
    assert!(error.contains("a recovery from a backup"), "{error}");
    wait_for_backup(&cluster).await;
    cluster.kill_node("page-1");
    cluster.wipe_node("page-1");
    std::fs::rename(old_directory, cluster.get_node("page-1").data_dir).unwrap();
    let _ = cluster.try_run(&["node", "start", "page-1"]).await;
    let has_exited = async || cluster.get_node("page-1").state == NodeState::Down;
    wait_until("the old page node exits", has_exited).await;
    assert!(
        cluster
            .read_log("page-1")
            .contains("is recovered from a backup")
    );

    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first,second,third,after");
    let intervals = &cluster.show_branch(&main).await["lost_intervals"];
    assert_eq!(intervals.as_array().unwrap().len(), 2);
    let copy = cluster.restore_branch(&main, first_time).await;
    assert_eq!(read_rows(&copy).await, "first");
}

#[tokio::test]
async fn emptied_bucket_loses_no_commit_and_no_catalog_change_that_the_backup_lacks() {
    let (cluster, main) = start_cluster().await;
    insert_row(&main, "first").await;
    wait_for_backup(&cluster).await;
    cluster.kill_node("backup-1");
    let copy = cluster.create_branch(&main, "copy").await;
    insert_row(&copy, "promoted").await;
    let promotion = ["branch", "promote", "shop", "copy"];
    cluster.run_command(&promotion).await;
    let created = create_tenant(&cluster, "created").await;
    insert_row(&created, "created").await;
    let client = main.wait_for_connection().await;
    cluster.kill_node("object-store");
    let sql = "INSERT INTO items (name) VALUES ('last')";
    client.batch_execute(sql).await.unwrap();
    let last_time = get_current_time();
    cluster.wipe_node("object-store");
    cluster.start_node("object-store").await;
    let has_exited = async || cluster.get_node("controller-1").state == NodeState::Down;
    wait_until("the controller exits", has_exited).await;
    cluster.kill_node("log-2");
    cluster.wipe_node("log-2");

    // A rotation leaves the claim of the earlier secret.
    let earlier_secret = "the cluster secret before a rotation";
    let store = cluster.open_local_cluster().get_backup_store_options();
    let objects = object_client::ObjectClient::new(&store).unwrap();
    let claim = node::StoreClaim::from_secrets(earlier_secret, None);
    claim.write_claim(&objects).await.unwrap();
    let result = run_recovery(&cluster, &store, earlier_secret).await;
    let message = result.unwrap_err();
    assert!(message.contains("runs with another cluster"), "{message}");

    cluster.pause_node("log-3");
    let resume_node = async {
        tokio::time::sleep(Duration::from_secs(9)).await;
        cluster.resume_node("log-3");
    };
    let (report, ()) = tokio::join!(cluster.run_command(&["recover", "--confirm"]), resume_node);
    assert_eq!(report["incomplete_branch_count"], 0, "{report}");
    assert_eq!(report["unreachable_log_nodes"][0], "log-2", "{report}");
    assert_eq!(report["drained_record_count"], 2, "{report}");
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first,promoted,last");
    assert_eq!(read_rows(&created).await, "created");
    let copy = cluster.restore_branch(&main, last_time).await;
    let client = copy.connect_client().await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 3);
    for tenant in ["shop", "created"] {
        cluster.run_command(&["verify", tenant]).await;
    }
}

/// An emptied bucket lacks that record, and accepts a tenant until the controllers have refused it.
#[tokio::test]
async fn tenant_is_recovered_that_was_created_without_the_record_of_a_stopped_backup_node() {
    let (cluster, _) = start_cluster().await;
    wait_for_backup(&cluster).await;
    let controllers = Vec::from_iter(
        (cluster.open_local_cluster().get_nodes().iter())
            .map(|node| node.name.clone())
            .filter(|name| name.starts_with("controller-")),
    );
    cluster.kill_node("backup-1");
    let objects = cluster.connect_object_store();
    for name in &controllers {
        wait_until("the controller has forgotten the backup node", async || {
            objects.delete_object("nodes/backup-1").await.unwrap();
            !(cluster.read_metrics(name).await).contains("node_up{node=\"backup-1\"")
        })
        .await;
    }
    let created = create_tenant(&cluster, "created").await;
    insert_row(&created, "created").await;
    cluster.kill_node("object-store");
    cluster.wipe_node("object-store");
    controllers.iter().for_each(|name| cluster.kill_node(name));

    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&created).await, "created");
}

#[tokio::test]
async fn wrong_bucket_is_refused_and_a_damaged_tenant_is_named() {
    let (cluster, main) = start_cluster().await;
    let damaged = create_tenant(&cluster, "damaged").await;
    wait_for_backup(&cluster).await;

    let local = cluster.open_local_cluster();
    let store = local.get_object_store_options();
    let stderr = run_recovery(&cluster, &store, local.get_cluster_secret()).await;
    assert!(stderr.unwrap_err().contains("is no backup"));
    insert_row(&main, "first").await;
    wait_for_backup(&cluster).await;

    let tenant_id = damaged.json["tenant_id"].as_str().unwrap();
    let objects_directory = cluster.get_node("backup-store").data_dir.join("objects");
    let manifests = objects_directory.join("manifests").join(tenant_id);
    cluster.suspend_compute(&damaged).await;
    wait_until("the backup has layers", async || manifests.exists()).await;
    lose_region(&cluster).await;
    let flip_last_bits = |prefix| {
        for entry in walkdir::WalkDir::new(objects_directory.join(prefix).join(tenant_id)) {
            let path = entry.unwrap().into_path();
            if path.is_file() {
                let mut bytes = std::fs::read(&path).unwrap();
                *bytes.last_mut().unwrap() ^= 1;
                std::fs::write(&path, bytes).unwrap();
            }
        }
    };
    flip_last_bits("layers");
    let failure = cluster.expect_failure(&["recover", "--drill"]).await;
    assert!(
        failure.get_message().contains("damaged: layer layers/"),
        "{failure:?}"
    );
    cluster.run_command(&["recover", "--drill", "shop"]).await;
    flip_last_bits("log");
    for mode in ["--drill", "--confirm"] {
        let refusal = cluster.expect_failure(&["recover", mode]).await;
        let message = refusal.get_message();
        assert!(message.contains("damaged: log object log/"), "{message}");
    }
    assert!(!objects_directory.join("recovery").exists());
    // A recovery that is interrupted after its first change leaves this file.
    let progress_path = (cluster.get_node("backup-store").data_dir).with_file_name("recovery.json");
    assert!(!progress_path.exists());
    std::fs::write(progress_path, "null").unwrap();
    let refusal = cluster.try_start_all_nodes().await.unwrap_err();
    assert!(refusal.get_message().contains("a recovery is unfinished"));
    let report = cluster
        .run_command(&["recover", "--confirm", "--skip-damaged"])
        .await;
    assert_eq!(report["tenant_count"], 1, "{report}");
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first");
    let failure = cluster.expect_failure(&["branch", "list", "damaged"]).await;
    assert_eq!(failure.get_code(), "not_found");
}

#[tokio::test]
async fn named_bucket_is_recovered_only_without_controllers_and_then_no_writer_commits() {
    let (cluster, main) = start_cluster().await;
    insert_row(&main, "first").await;
    wait_for_backup(&cluster).await;
    let local = cluster.open_local_cluster();
    let backup = local.get_backup_store_options();
    let stderr = run_recovery(&cluster, &backup, "another secret of a cluster").await;
    assert!(stderr.unwrap_err().contains("with another secret"));
    let stderr = run_recovery(&cluster, &backup, local.get_cluster_secret()).await;
    assert!(stderr.unwrap_err().contains("controller-1 answers"));
    let client = main.connect_client().await;
    cluster.kill_node("controller-1");
    let stderr = run_recovery(&cluster, &backup, local.get_cluster_secret()).await;
    assert!(
        stderr
            .unwrap_err()
            .contains("a backup node still follows it")
    );

    cluster.pause_node("backup-1");
    let sql = "INSERT INTO items (name) VALUES ('last')";
    client.batch_execute(sql).await.unwrap();
    let recovery = run_recovery(&cluster, &backup, local.get_cluster_secret());
    recovery.await.unwrap();
    cluster.resume_node("backup-1");
    let has_exited = async || cluster.get_node("backup-1").state == NodeState::Down;
    wait_until("the backup node exits", has_exited).await;
    cluster.restart_node("log-1").await;
    cluster.restart_node("log-2").await;
    let late = tokio::time::timeout(Duration::from_secs(3), client.batch_execute(sql)).await;
    assert!(!matches!(late, Ok(Ok(()))), "a frozen log has committed");

    let report = cluster.run_command(&["recover", "--confirm"]).await;
    assert_eq!(report["incomplete_branch_count"], 0, "{report}");
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first,last");
}

#[tokio::test]
async fn recovery_invalidates_exactly_the_slots_that_each_branch_had() {
    let (cluster, main) = start_cluster().await;
    let setting = ["tenant", "set", "shop", "--logical-replication", "true"];
    cluster.run_command(&setting).await;
    let restart = ["compute", "restart", "shop", "main"];
    cluster.run_command(&restart).await;
    let create_slot = async |branch: &Branch, name: &str| {
        let sql = format!("SELECT pg_create_logical_replication_slot('{name}', 'test_decoding')");
        let client = branch.wait_for_connection().await;
        client.batch_execute(&sql).await.unwrap();
    };
    create_slot(&main, "feed").await;
    let copy = cluster.create_branch(&main, "copy").await;
    let preview = cluster.create_branch(&main, "preview").await;
    create_slot(&preview, "preview_feed").await;
    let reset = ["branch", "reset", "shop", "preview"];
    cluster.run_command(&reset).await;
    wait_for_backup(&cluster).await;
    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;

    let sql = "SELECT coalesce(string_agg(slot_name || ' ' || wal_status, ','), '') FROM pg_replication_slots";
    for (branch, expected) in [
        (&preview, "preview_feed lost"),
        (&main, "feed lost"),
        (&copy, ""),
    ] {
        let client = branch.wait_for_connection().await;
        assert_eq!(query_text(&client, sql).await, expected);
    }
}

#[tokio::test]
async fn name_of_a_tenant_whose_record_is_missing_is_not_given_to_a_new_one() {
    let cluster = TestCluster::start().await;
    let main = create_tenant(&cluster, "shop").await;
    insert_row(&main, "first").await;
    let objects = cluster.open_local_cluster().get_object_store_options();
    let objects = object_client::ObjectClient::new(&objects).unwrap();
    let read_object = async |key| objects.get_object(key).await.unwrap();
    let has_version = async || read_object("catalog-versions/shop").await.is_some();
    wait_until("the record's version is copied", has_version).await;
    let key = "catalog/tenants/shop";
    let record = read_object(key).await.unwrap();
    objects.delete_object(key).await.unwrap();

    let refusal = cluster.expect_failure(&["tenant", "create", "shop"]).await;
    assert!(refusal.get_message().contains("is missing"), "{refusal:?}");
    objects.put_object(key, record.bytes).await.unwrap();
    assert_eq!(read_rows(&main).await, "first");
}

#[tokio::test]
async fn backup_has_both_tenants_if_a_record_is_lost_and_its_name_is_used_again() {
    check_reused_name(false).await;
}

#[tokio::test]
async fn backup_keeps_a_lost_tenant_after_the_purge_of_the_successor_to_its_name() {
    check_reused_name(true).await;
}

async fn check_reused_name(purges_successor: bool) {
    let (cluster, main) = start_cluster().await;
    insert_row(&main, "first").await;
    cluster.suspend_compute(&main).await;
    wait_for_backup(&cluster).await;
    cluster.kill_node("controller-1");
    let keys = ["catalog/tenants/shop", "catalog-versions/shop"];
    let objects = cluster.connect_object_store();
    objects.delete_batch(&keys).await.unwrap();
    cluster.start_node("controller-1").await;

    let successor = create_tenant(&cluster, "shop").await;
    insert_row(&successor, "successor").await;
    assert_eq!(wait_for_backup(&cluster).await["tenant_count"], 2);
    let failures = cluster.read_metric("backup-1", "bunting_backup_failures_total");
    assert!(failures.await > 0.0);
    if purges_successor {
        (cluster.run_command(&["tenant", "delete", "shop", "--purge"])).await;
        wait_for_backup(&cluster).await;
    }

    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    if !purges_successor {
        assert_eq!(read_rows(&successor).await, "successor");
    }
    let name = format!("shop-lost-{}", main.json["tenant_id"].as_str().unwrap());
    let shown = cluster.run_command(&["branch", "url", &name, "main"]).await;
    let url = shown["url"].as_str().unwrap().to_owned();
    assert_eq!(read_rows(&Branch { url, ..main }).await, "first");
}
