//! The scrubber finds and repairs damage that no read and no cleanup meets.

use serde_json::Value;
use test_cluster::{TestCluster, wait_for_value, wait_until};

use crate::damage::flip_bit;
use crate::support::*;

/// Returns the status after a whole pass that started after the call.
async fn wait_for_pass(cluster: &TestCluster) -> Value {
    let start_time = test_cluster::get_current_time();
    wait_for_value("a pass is complete", LONG_TIMEOUT, async || {
        let status = cluster.run_command(&["scrub", "status"]).await;
        let time: jiff::Timestamp = status["checked_since"].as_str()?.parse().unwrap();
        (time > start_time).then_some(status)
    })
    .await
}

/// Returns a log object whose loss is a gap of its own: it does not touch the first, and none overlaps it.
async fn find_separate_log_key(cluster: &TestCluster, database: &Database) -> Option<String> {
    let ranges = database.list_log_ranges(cluster).await;
    let first_end = ranges.iter().map(|(_, end)| *end).min()?;
    let (start, end) = ranges.iter().copied().find(|&(start, end)| {
        let overlapping = ranges.iter().filter(|it| it.0 < end && start < it.1);
        start > first_end && overlapping.count() == 1
    })?;
    Some(format!("log/{}/{end:016x}-{start:016x}", database.infix))
}

#[tokio::test(flavor = "multi_thread")]
async fn scrubber_repairs_each_kind_of_object_and_lists_the_rest() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_STORE_SCRUB_INTERVAL", "2s")
        .with_environment("BUNTING_MEMTABLE_SIZE", "1MiB")
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .start()
        .await;
    let database = Database::create(&cluster, 2000, 4).await;
    wait_for_value("the log has a separate object", LONG_TIMEOUT, async || {
        database.write_log(3.0 * MEGABYTE).await;
        find_separate_log_key(&cluster, &database).await
    })
    .await;
    cluster.suspend_compute(&database.branch).await;
    let status = wait_for_pass(&cluster).await;
    assert_eq!(status["problems"], serde_json::json!([]));

    cluster.stop_node("controller-1").await;
    // The shard flushes as it stops, and then has only its disk.
    cluster.stop_node("page-1").await;
    let (layers, log) = (
        database.list_objects(&cluster, "layers").await,
        database.list_objects(&cluster, "log").await,
    );
    let manifests = database.list_objects(&cluster, "manifests").await;
    let templates = list_objects(&cluster, "templates").await;
    let layer = layers.iter().max_by_key(|it| it.size).unwrap();
    for object in [layer, &log[0], &manifests[0], &templates[0]] {
        flip_bit(&cluster, &object.key);
    }
    let lost_key = &find_separate_log_key(&cluster, &database).await.unwrap();
    cluster
        .connect_object_store()
        .delete_object(lost_key)
        .await
        .unwrap();
    cluster.start_all_nodes().await;
    assert_eq!(
        wait_for_pass(&cluster).await["problems"],
        serde_json::json!([])
    );
    let repair_count = cluster
        .read_metric("controller-1", "bunting_controller_scrub_repairs_total")
        .await;
    assert_eq!(repair_count, 5.0);
    stop_and_wipe_caches(&cluster);
    cluster.start_all_nodes().await;
    cluster.run_command(&["verify", "ledger"]).await;

    let record_key = "catalog/tenants/ledger";
    cluster.stop_node("controller-1").await;
    let record = std::fs::read(cluster.get_object_path(record_key))
        .unwrap()
        .into();
    flip_bit(&cluster, record_key);
    cluster.start_node("controller-1").await;
    let problem = wait_for_pass(&cluster).await["problems"][0].take();
    assert!(
        problem["problem"].as_str().unwrap().contains(record_key),
        "{problem}"
    );
    let count_damaged = async || {
        cluster
            .read_metric("controller-1", "bunting_controller_scrub_damaged_tenants")
            .await
    };
    wait_until("the alert fires", async || count_damaged().await == 1.0).await;
    let objects = cluster.connect_object_store();
    objects.delete_object(record_key).await.unwrap();
    let problem = wait_for_pass(&cluster).await["problems"][0]["problem"].take();
    assert_eq!(problem, format!("object {record_key} is missing"));
    objects.put_object(record_key, record).await.unwrap();
    wait_until("the alert ends", async || count_damaged().await == 0.0).await;
    database.check_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_controller_continues_a_pass_within_the_byte_budget() {
    const RATE: f64 = 4.0 * MEGABYTE;
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_MEMTABLE_SIZE", "1MiB")
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "2s")
        .with_environment("BUNTING_STORE_SCRUB_RATE", RATE)
        .start()
        .await;
    let database = Database::create(&cluster, 2000, 4).await;
    database.write_log(16.0 * MEGABYTE).await;
    let restart_controller = async || {
        cluster.kill_node("controller-1");
        cluster.wipe_node("controller-1");
        let environment = [("BUNTING_STORE_SCRUB_INTERVAL", "2s")];
        cluster
            .start_node_with_environment("controller-1", &environment)
            .await;
    };
    restart_controller().await;
    let partial = wait_for_value("a part is checked", LONG_TIMEOUT, async || {
        let status = cluster.run_command(&["scrub", "status"]).await;
        (status["byte_count"].as_f64() > Some(RATE)).then_some(status)
    })
    .await;
    assert_eq!(partial["checked_since"], Value::Null);
    restart_controller().await;
    let complete = wait_for_value("the pass is complete", LONG_TIMEOUT, async || {
        let status = cluster.run_command(&["scrub", "status"]).await;
        status["checked_since"].is_string().then_some(status)
    })
    .await;
    assert_eq!(complete["checked_since"], partial["pass_started_at"]);
    assert_eq!(complete["problems"], serde_json::json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_repairs_what_no_node_has_a_copy_of() {
    let cluster = TestCluster::builder()
        .with_arguments(["--backup"])
        .with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s")
        .with_environment("BUNTING_STORE_SCRUB_INTERVAL", "2s")
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .start()
        .await;
    let database = Database::create(&cluster, 2000, 4).await;
    cluster.suspend_compute(&database.branch).await;
    wait_for_pass(&cluster).await;
    cluster.stop_node("controller-1").await;
    cluster.stop_node("page-1").await;
    let mut keys = vec!["catalog/tenants/ledger".to_owned()];
    for prefix in ["layers", "manifests", "templates"] {
        keys.extend(
            list_objects(&cluster, prefix)
                .await
                .into_iter()
                .map(|it| it.key),
        );
    }
    let backup_directory = cluster.get_node("backup-store").data_dir;
    let read_backup = |key| std::fs::read(local_s3::get_object_path(&backup_directory, key)).ok();
    wait_for_value("the backup has the objects", LONG_TIMEOUT, async || {
        keys.iter()
            .all(|key| read_backup(key).is_some())
            .then_some(())
    })
    .await;
    // An idle log keeps no frames after a restart.
    for name in LOG_NODES {
        cluster.restart_node(name).await;
    }
    keys.extend(
        database
            .list_objects(&cluster, "log")
            .await
            .into_iter()
            .map(|it| it.key),
    );
    keys.iter().for_each(|key| flip_bit(&cluster, key));
    stop_and_wipe_caches(&cluster);
    cluster.start_all_nodes().await;
    wait_until("the damage is repaired", async || {
        wait_for_pass(&cluster).await["problems"] == serde_json::json!([])
    })
    .await;
    cluster.run_command(&["verify", "ledger"]).await;
    database.check_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn scrubber_repairs_the_manifest_of_an_idle_branch_after_a_hold() {
    let problems = scrub_idle_manifest(false, &["hold", "release"]).await;
    assert!(problems.is_empty(), "{problems:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn scrubber_repairs_the_manifest_of_an_idle_branch_of_a_reingested_tenant() {
    let problems = scrub_idle_manifest(true, &["hold", "release"]).await;
    assert!(problems.is_empty(), "{problems:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn scrubber_repairs_the_manifest_of_an_idle_branch_of_a_held_tenant() {
    let problems = scrub_idle_manifest(false, &["hold", "release", "hold"]).await;
    assert!(problems.is_empty(), "{problems:?}");
}

/// Damages the manifest after the tenant commands `actions`, and returns the problems of the next pass.
async fn scrub_idle_manifest(is_reingested: bool, actions: &[&str]) -> Vec<serde_json::Value> {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_STORE_SCRUB_INTERVAL", "2s")
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .start()
        .await;
    let database = Database::create(&cluster, 100, 1).await;
    if is_reingested {
        cluster.run_command(&["reingest", "ledger"]).await;
    }
    cluster.suspend_compute(&database.branch).await;
    // The shard flushes as it stops. A running one could copy the manifest in the new assignment.
    cluster.stop_node("page-1").await;
    for action in actions {
        cluster.run_command(&["tenant", action, "ledger"]).await;
    }
    let manifests = database.list_objects(&cluster, "manifests").await;
    flip_bit(&cluster, &manifests[0].key);
    cluster.start_node("page-1").await;
    let problems = wait_for_pass(&cluster).await["problems"]
        .as_array()
        .unwrap()
        .clone();
    if problems.is_empty() {
        database.check_head().await;
    }
    problems
}

#[tokio::test(flavor = "multi_thread")]
async fn scrubber_repairs_a_record_from_a_backup_node_that_has_started_after_the_damage() {
    let cluster = TestCluster::builder()
        .with_arguments(["--backup"])
        .with_environment("BUNTING_STORE_SCRUB_INTERVAL", "2s")
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .with_environment("BUNTING_PARK_AFTER", "300ms")
        .start()
        .await;
    let database = Database::create(&cluster, 100, 1).await;
    park_branch(&cluster, &database.branch).await;
    crate::backup::wait_for_backup(&cluster).await;
    cluster.stop_node("backup-1").await;
    flip_bit(&cluster, "catalog/tenants/ledger");
    cluster.start_node("backup-1").await;
    wait_for_repair(&cluster).await;
    database.check_head().await;
}

async fn wait_for_repair(cluster: &TestCluster) {
    wait_for_value("the damage is repaired", LONG_TIMEOUT, async || {
        (wait_for_pass(cluster).await["problems"] == serde_json::json!([])).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn scrubber_replaces_the_manifest_that_a_shard_has_taken_from_before_its_split() {
    let cluster = configure_cleanup(std::time::Duration::from_secs(5))
        .with_arguments(["--backup"])
        .with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s")
        .with_environment("BUNTING_STORE_SCRUB_INTERVAL", "2s")
        .start()
        .await;
    let database = crate::backup_losses::split_and_expire(&cluster).await;
    cluster.suspend_compute(&database.branch).await;
    crate::backup::wait_for_backup(&cluster).await;
    for name in ["controller-1", "page-1"] {
        cluster.stop_node(name).await;
    }
    cluster.wipe_node("page-1");
    let (objects, prefix) = (
        cluster.connect_object_store(),
        format!("manifests/{}", database.infix),
    );
    let mut parent = objects.get_object(&format!("{prefix}/0of1")).await.unwrap();
    let bytes = parent.take().unwrap().bytes;
    objects
        .put_object(&format!("{prefix}/0of2"), bytes)
        .await
        .unwrap();
    cluster.start_all_nodes().await;
    wait_for_repair(&cluster).await;
    database.check_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn scrubber_checks_a_deleted_tenant_whose_page_node_is_removed() {
    let cluster = TestCluster::builder()
        .with_short_timeouts()
        .with_environment("BUNTING_STORE_SCRUB_INTERVAL", "2s")
        .with_environment("BUNTING_PARK_AFTER", "300ms")
        .start()
        .await;
    let database = Database::create(&cluster, 100, 1).await;
    park_branch(&cluster, &database.branch).await;
    cluster.run_command(&["tenant", "delete", "ledger"]).await;
    wait_until("no tenant is active", async || {
        list_objects(&cluster, "catalog/active").await.is_empty()
    })
    .await;
    cluster.add_node("page-node").await;
    cluster.stop_node("page-1").await;
    wait_until("the node is removed", async || {
        (cluster.try_run(&["node", "remove", "page-1"]).await).is_ok()
    })
    .await;
    wait_for_repair(&cluster).await;
}
