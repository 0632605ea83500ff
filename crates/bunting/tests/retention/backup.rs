//! What a backup node writes, seen in the backup bucket. `disasters.rs` recovers from it.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::Catalog;
use layers::{NamedRun, ShardRoot};
use log_archive::Archive;
use object_client::ObjectClient;
use test_cluster::{NodeState, TestCluster, wait_for_value, wait_until};
use types::Lsn;

use crate::damage::flip_bit;
use crate::support::*;

const RECORD_KEY: &str = "catalog/tenants/ledger";

pub fn connect_backup(cluster: &TestCluster) -> ObjectClient {
    ObjectClient::new(&cluster.open_local_cluster().get_backup_store_options()).unwrap()
}

pub fn connect_backup_admin(cluster: &TestCluster) -> local_s3::AdminClient {
    let store = cluster.open_local_cluster().get_backup_store_options();
    local_s3::AdminClient::new(store.endpoints, &store.secret_access_key).unwrap()
}

async fn list_keys(objects: &ObjectClient, prefix: &str) -> BTreeSet<String> {
    let listing = objects.list_objects(prefix).await.unwrap();
    listing.into_iter().map(|info| info.key).collect()
}

async fn read_bytes(objects: &ObjectClient, key: &str) -> Option<bytes::Bytes> {
    objects.get_object(key).await.unwrap().map(|it| it.bytes)
}

async fn read_lag(cluster: &TestCluster) -> Option<f64> {
    cluster.run_command(&["backup", "status"]).await["lag_seconds"].as_f64()
}

/// Returns once the backup has all that was acknowledged before the call.
pub async fn wait_for_backup(cluster: &TestCluster) {
    let now = test_cluster::get_current_time();
    wait_for_value("the backup is current", LONG_TIMEOUT, async || {
        let status = cluster.run_command(&["backup", "status"]).await;
        let time: jiff::Timestamp = status["complete_until"].as_str()?.parse().unwrap();
        (time > now).then_some(())
    })
    .await;
}

/// Asserts that the record and the manifest name only what the backup has. Returns the horizon and the log's end.
pub async fn check_roots(objects: &ObjectClient) -> (Lsn, Lsn) {
    let bytes = read_bytes(objects, RECORD_KEY).await.unwrap();
    let tenant = Catalog::new(objects)
        .decode_tenant(RECORD_KEY, &bytes)
        .unwrap();
    let branch = tenant.find_live_branch("main").unwrap();
    let (key, horizon) = (tenant.get_key(branch), branch.horizon.cut.lsn);
    let mut durable_lsn = branch.start.lsn;
    if let Some(bytes) = read_bytes(objects, &format!("manifests/{key}/0of1")).await {
        let root = ShardRoot::decode(&bytes).unwrap();
        let mut runs = Vec::from_iter(root.iter_runs());
        for segment_key in root.iter_segment_keys(key) {
            let segment = read_bytes(objects, &segment_key).await.unwrap();
            runs.extend(NamedRun::decode_segment(&segment).unwrap());
        }
        let stored = list_keys(objects, "layers").await;
        for object_key in runs.iter().flat_map(|run| run.list_object_keys(key)) {
            assert!(stored.contains(&object_key), "{object_key} is missing");
        }
        durable_lsn = root.get_durable_lsn();
    }
    let archive = Archive::new(objects.clone(), key);
    let end_lsn = archive.find_contiguous_end(horizon).await.unwrap();
    assert!(
        horizon <= durable_lsn && durable_lsn <= end_lsn,
        "horizon {horizon}, durable LSN {durable_lsn}, end {end_lsn}"
    );
    (horizon, end_lsn)
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_stays_usable_through_cleanup_and_deletes_late() {
    let cluster = configure_cleanup(Duration::from_secs(5))
        .with_arguments(["--backup"])
        .with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s")
        .with_environment("BUNTING_BACKUP_DELETION_DELAY", "6s")
        .start()
        .await;
    let (objects, database) = (
        connect_backup(&cluster),
        Database::create(&cluster, 2000, 4).await,
    );
    wait_for_backup(&cluster).await;
    let first_keys = list_keys(&objects, "log").await;
    let (first_horizon, _) = check_roots(&objects).await;
    let load = database.start_load(0.3 * MEGABYTE).await;
    let mut horizons = BTreeSet::new();
    wait_for_value("cleanup has passed", LONG_TIMEOUT, async || {
        sleep_randomly(Duration::from_secs(2)).await;
        cluster.kill_node("backup-1");
        // A request that was sent before the kill can still take effect.
        tokio::time::sleep(Duration::from_millis(200)).await;
        horizons.insert(check_roots(&objects).await.0);
        cluster.start_node("backup-1").await;
        (horizons.len() > 3).then_some(())
    })
    .await;
    load.stop_writers().await.unwrap();
    let flushed_lsn = read_flushed_lsn(&database.branch.connect_client().await).await;
    wait_for_backup(&cluster).await;
    wait_for_value("the first log is deleted", LONG_TIMEOUT, async || {
        let keys = list_keys(&objects, "log").await;
        keys.is_disjoint(&first_keys).then_some(())
    })
    .await;
    cluster.stop_node("backup-1").await;
    let (horizon, end_lsn) = check_roots(&objects).await;
    assert!(horizon > first_horizon && end_lsn >= Lsn(flushed_lsn));

    cluster.start_node("backup-1").await;
    let purge_time = test_cluster::get_current_time();
    delete_tenant(&cluster, &database).await;
    wait_for_value("the tenant is purged", LONG_TIMEOUT, async || {
        let keys = list_keys(&objects, "").await;
        let tenant_id = database.infix.split('/').next().unwrap();
        (!keys.iter().any(|key| key.contains(tenant_id))).then_some(())
    })
    .await;
    let purge_duration = test_cluster::get_current_time().duration_since(purge_time);
    assert!(purge_duration.as_secs() >= 6, "{purge_duration}");
}

#[tokio::test(flavor = "multi_thread")]
async fn lag_grows_without_a_node_and_another_node_takes_over() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .start()
        .await;
    let refusal = cluster.expect_failure(&["backup", "status"]).await;
    assert!(
        refusal.get_message().contains("no backup node"),
        "{refusal:?}"
    );
    let database = Database::create(&cluster, 100, 1).await;
    cluster.run_command(&["up", "--detach", "--backup"]).await;
    wait_until("the controller knows the node", async || {
        cluster.try_run(&["backup", "status"]).await.is_ok()
    })
    .await;
    cluster.suspend_compute(&database.branch).await;
    wait_until("the lag is 0", async || {
        read_lag(&cluster).await == Some(0.0)
    })
    .await;

    assert_eq!(cluster.add_node("backup-node").await, "backup-2");
    let objects = connect_backup(&cluster);
    for name in ["backup-1", "backup-2"] {
        cluster.kill_node(name);
        database.write_log(0.2 * MEGABYTE).await;
        let flushed_lsn = read_flushed_lsn(&database.branch.connect_client().await).await;
        wait_for_backup(&cluster).await;
        assert!(check_roots(&objects).await.1 >= Lsn(flushed_lsn));
        cluster.start_node(name).await;
    }
    cluster.kill_node("backup-1");
    cluster.kill_node("backup-2");
    wait_until("the lag grows", async || {
        let lag = cluster.read_metric("controller-1", "bunting_backup_lag_seconds");
        (5.0..f64::MAX).contains(&lag.await)
    })
    .await;
    let status = cluster.run_command(&["backup", "status"]).await;
    assert_eq!(status["unreachable_nodes"][1], "backup-2", "{status}");
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_is_not_copied_and_a_wrong_bucket_is_refused() {
    let cluster = TestCluster::builder()
        .with_arguments(["--backup"])
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .with_environment("BUNTING_MEMTABLE_SIZE", "1MiB")
        .with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s")
        .start()
        .await;
    let (objects, database) = (
        connect_backup(&cluster),
        Database::create(&cluster, 2000, 4).await,
    );
    wait_for_backup(&cluster).await;
    cluster.stop_node("backup-1").await;
    database.write_log(3.0 * MEGABYTE).await;
    cluster.suspend_compute(&database.branch).await;
    for name in ["controller-1", "page-1"] {
        cluster.stop_node(name).await;
    }
    let primary = cluster.connect_object_store();
    let (log_keys, manifest_key) = (
        list_keys(&objects, "log").await,
        format!("manifests/{}/0of1", database.infix),
    );
    let new_log_key = list_keys(&primary, "log")
        .await
        .difference(&log_keys)
        .nth(1)
        .cloned()
        .unwrap();
    let manifest = read_bytes(&primary, &manifest_key).await.unwrap();
    let layer_keys = &list_keys(&primary, "layers").await - &list_keys(&objects, "layers").await;
    let flip_bits =
        || (layer_keys.iter().chain([&new_log_key])).for_each(|key| flip_bit(&cluster, key));
    flip_bits();
    cluster.start_node("backup-1").await;
    // The log nodes replace the damaged log, after which the copy reaches the layers.
    wait_until("the damage is reported", async || {
        let log = cluster.read_log("backup-1");
        log.contains("is unreadable") && log.contains("damaged")
    })
    .await;
    cluster.stop_node("backup-1").await;
    assert_ne!(
        read_bytes(&objects, &manifest_key).await,
        Some(manifest.clone())
    );
    assert_ne!(
        read_bytes(&objects, &new_log_key).await,
        read_bytes(&primary, &new_log_key).await
    );
    flip_bits();
    primary.delete_object(RECORD_KEY).await.unwrap();
    cluster.start_node("backup-1").await;
    wait_until("the manifest is copied", async || {
        read_bytes(&objects, &manifest_key).await.as_ref() == Some(&manifest)
    })
    .await;
    check_roots(&objects).await;

    objects
        .put_object("recovery/state", bytes::Bytes::new())
        .await
        .unwrap();
    wait_until("the node exits", async || {
        cluster.get_node("backup-1").state != NodeState::Up
    })
    .await;
    objects.delete_object("recovery/state").await.unwrap();
    objects
        .put_object("identity/1-0", bytes::Bytes::new())
        .await
        .unwrap();
    let refusal = cluster.expect_failure(&["node", "start", "backup-1"]).await;
    assert!(
        refusal.get_message().contains("a cluster's own objects"),
        "{refusal:?}"
    );
}
