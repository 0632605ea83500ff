//! Damaged and missing objects are found, rebuilt where the archive allows, and never misread.

use std::time::Duration;

use bench::ledger::Depth;
use test_cluster::{TestCluster, get_current_time, try_connect, wait_until};

use crate::support::*;

pub fn flip_bit(cluster: &TestCluster, key: &str) {
    let path = cluster.get_object_path(key);
    let mut bytes = std::fs::read(&path).unwrap();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

/// Returns everything that `bunting verify` printed.
pub async fn expect_problems(cluster: &TestCluster) -> String {
    let failure = cluster.expect_failure(&["verify", "ledger"]).await;
    assert_eq!(failure.exit_code, Some(1));
    format!("{}{}", failure.error, failure.stderr)
}

/// Stops the nodes that write layers, after a flush, and wipes their disks.
async fn flush_and_stop(cluster: &TestCluster, database: &Database) {
    cluster.suspend_compute(&database.branch).await;
    cluster.show_branch(&database.branch).await;
    cluster.stop_node("page-1").await;
    stop_and_wipe_caches(cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_and_missing_layers_are_reported_and_rebuilt_from_the_archive() {
    let cluster = configure_cleanup(Duration::from_secs(3600)).start().await;
    let database = Database::create(&cluster, 500, 2).await;
    let mut times = Vec::new();
    for _ in 0..3 {
        database.write_log(1.5 * MEGABYTE).await;
        times.push(get_current_time());
    }
    flush_and_stop(&cluster, &database).await;
    for object in database.list_objects(&cluster, "layers").await {
        flip_bit(&cluster, &object.key);
    }
    cluster.start_all_nodes().await;
    let problems = expect_problems(&cluster).await;
    assert!(
        problems.contains(&format!("layers/{}", database.infix)),
        "{problems}"
    );
    let is_rebuilt = async || cluster.try_run(&["verify", "ledger"]).await.is_ok();
    wait_until("verify has triggered the rebuild", is_rebuilt).await;
    database.check_restores(&cluster, times.clone()).await;

    // This time reads find the damage.
    flush_and_stop(&cluster, &database).await;
    cluster
        .connect_object_store()
        .delete_prefix("layers")
        .await
        .unwrap();
    cluster.start_all_nodes().await;
    database.check_head().await;
    database.check_restores(&cluster, times).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_names_a_gap_in_the_archive_and_each_damaged_object() {
    let cluster = configure_cleanup(Duration::from_secs(3600)).start().await;
    let database = Database::create(&cluster, 200, 2).await;
    for _ in 0..3 {
        database.write_log(0.2 * MEGABYTE).await;
        cluster.show_branch(&database.branch).await;
    }
    flush_and_stop(&cluster, &database).await;
    cluster.start_all_nodes().await;
    cluster.run_command(&["verify", "ledger"]).await;
    let manifests = database.list_objects(&cluster, "manifests").await;
    let log_objects = database.list_objects(&cluster, "log").await;
    let templates = list_objects(&cluster, "templates").await;
    for object in [&manifests[0], &log_objects[1], &templates[0]] {
        flip_bit(&cluster, &object.key);
        let problems = expect_problems(&cluster).await;
        assert!(problems.contains(&object.key), "{problems}");
        flip_bit(&cluster, &object.key);
        cluster.run_command(&["verify", "ledger", "main"]).await;
    }

    // Objects may overlap, so the gap needs every one that holds some position.
    let ranges = database.list_log_ranges(&cluster).await;
    let lsn = ranges[ranges.len() / 2].0;
    for (start, end) in ranges
        .into_iter()
        .filter(|range| (range.0..range.1).contains(&lsn))
    {
        let key = format!("log/{}/{end:016x}-{start:016x}", database.infix);
        cluster
            .connect_object_store()
            .delete_object(&key)
            .await
            .unwrap();
    }
    let problems = expect_problems(&cluster).await;
    assert!(problems.contains("has a gap from"), "{problems}");
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_layer_from_before_the_window_is_an_error_and_never_zeros() {
    let cluster = configure_cleanup(Duration::from_secs(5)).start().await;
    let database = Database::create(&cluster, 500, 2).await;
    database.write_log(JOURNAL_RETAINED_BYTES).await;
    cluster.show_branch(&database.branch).await;
    database.wait_for_expiry(&cluster).await;
    flush_and_stop(&cluster, &database).await;
    let layers = database.list_objects(&cluster, "layers").await;
    let objects = cluster.connect_object_store();
    let mut contents = Vec::new();
    for layer in &layers {
        contents.push(objects.get_object(&layer.key).await.unwrap().unwrap().bytes);
        objects.delete_object(&layer.key).await.unwrap();
    }
    cluster.start_all_nodes().await;
    let read = async {
        let client = try_connect(&database.branch.url).await?;
        database
            .ledger
            .check_copy(&client, get_current_time(), Depth::Full)
            .await
    };
    let message = format!("{:?}", read.await.unwrap_err());
    assert!(message.contains("cannot be rebuilt"), "{message}");
    let problems = expect_problems(&cluster).await;
    assert!(
        problems.contains(&format!("layers/{}", database.infix)),
        "{problems}"
    );

    // The failure changed nothing, so the objects can be put back from a backup.
    for (layer, bytes) in layers.iter().zip(contents) {
        objects.put_object(&layer.key, bytes).await.unwrap();
    }
    database.check_head().await;
    cluster.run_command(&["verify", "ledger"]).await;

    flush_and_stop(&cluster, &database).await;
    objects.delete_prefix("manifests").await.unwrap();
    cluster.start_all_nodes().await;
    let problems = expect_problems(&cluster).await;
    assert!(
        problems.contains(&format!("manifests/{}", database.infix)),
        "{problems}"
    );
}
