//! Data that a bug of the previous release has touched, written by that release's binary.

use std::time::Duration;

use test_cluster::{
    TestCluster, enter_mount_namespace, get_current_time, mount_tmpfs, query_i64, wait_until,
};
use tokio::time::timeout;

use crate::lost_disks::{check_rows, create_shop, remove_node};
use crate::workload::{wait_for_node_state, wait_for_three_log_copies};

const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];
const LOG_OUTAGE: [&str; 3] = ["--outage", "--method=PUT", "--prefix=log/"];
const COUNT_ROWS: &str = "SELECT count(*) FROM items";

#[tokio::test(flavor = "multi_thread")]
async fn members_whose_disks_are_recorded_as_destroyed_keep_their_unarchived_commits() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let spare = cluster.add_node("log-node").await;
    for name in LOG_NODES {
        cluster.kill_node(name);
        remove_node(&cluster, name).await;
        cluster.start_node(name).await;
        wait_for_node_state(&cluster, name, "up").await;
    }
    cluster.run_command(&["node", "drain", &spare]).await;
    let (main, _) = create_shop(&cluster).await;
    wait_for_three_log_copies(&cluster, &main).await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let count_entries = async || catalog.get_cluster().await.unwrap().destroyed_disks.len();
    assert_eq!(count_entries().await, 3);
    let client = main.wait_for_connection().await;
    cluster.inject_faults(&LOG_OUTAGE).await;
    client
        .batch_execute("INSERT INTO items VALUES (0)")
        .await
        .unwrap();
    cluster.run_command(&["down", "--kill"]).await;

    cluster.upgrade_all_nodes().await;
    wait_until("the entries are removed", async || {
        count_entries().await == 0
    })
    .await;
    wait_for_three_log_copies(&cluster, &main).await;
    assert_eq!(
        query_i64(&main.wait_for_connection().await, COUNT_ROWS).await,
        101
    );
    cluster.run_command(&["verify", "shop"]).await;
}

/// The table has no key, so only the ledger tells that its rows are restored.
#[tokio::test(flavor = "multi_thread")]
async fn repetition_of_an_undo_after_the_upgrade_changes_no_row() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let (main, client) = create_shop(&cluster).await;
    let since = get_current_time().to_string();
    client.batch_execute("DELETE FROM items").await.unwrap();
    let until = get_current_time().to_string();
    let open_undo = [
        "undo", "shop", "--table", "items", "--apply", "--since", &since,
    ];
    cluster.run_command(&open_undo).await;
    check_rows(&main).await;
    client
        .batch_execute("INSERT INTO items VALUES (0)")
        .await
        .unwrap();

    cluster.upgrade_all_nodes().await;
    let failure = cluster.expect_failure(&open_undo).await;
    assert_eq!(failure.get_code(), "invalid_value", "{failure:?}");
    cluster
        .run_command(&[&open_undo[..], &["--until", &until]].concat())
        .await;
    assert_eq!(
        query_i64(&main.connect_client().await, COUNT_ROWS).await,
        101
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn journals_that_filled_their_file_systems_open_with_every_commit() {
    // In a user namespace, a compute host would take itself for root, and could not change its user.
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can mount a file system for a cluster");
    }
    if !enter_mount_namespace() {
        return;
    }
    let builder = TestCluster::builder().with_environment("BUNTING_LOG_DISK_BUDGET", "64MiB");
    let mut cluster = builder.start_earlier_release().await;
    cluster.run_command(&["down"]).await;
    let directories = LOG_NODES.map(|name| cluster.get_node(name).data_dir);
    directories
        .iter()
        .for_each(|directory| mount_tmpfs(directory));
    cluster.start_all_nodes().await;
    let (main, client) = create_shop(&cluster).await;
    cluster.inject_faults(&LOG_OUTAGE).await;
    let load = "CREATE EXTENSION pgcrypto; CREATE TABLE blobs (value bytea);
        INSERT INTO blobs SELECT gen_random_bytes(1000) FROM generate_series(1, 13000)";
    client.batch_execute(load).await.unwrap();
    let mut row_count = 100;
    let has_crashed = |name| cluster.read_log(name).contains("a journal write failed");
    while !LOG_NODES.into_iter().any(has_crashed) {
        let insert = client.batch_execute("INSERT INTO items VALUES (0)");
        let Ok(Ok(())) = timeout(Duration::from_secs(30), insert).await else {
            break;
        };
        row_count += 1;
    }
    let is_full = |name| cluster.read_log(name).contains("No space left on device");
    assert!(LOG_NODES.into_iter().any(is_full), "{row_count} rows");
    cluster.run_command(&["down", "--kill"]).await;

    cluster.upgrade_all_nodes().await;
    cluster.clear_faults().await;
    let client = main.wait_for_connection().await;
    let unacknowledged_count = query_i64(&client, COUNT_ROWS).await - row_count;
    assert!(
        matches!(unacknowledged_count, 0 | 1),
        "{unacknowledged_count}"
    );
    let sql =
        "INSERT INTO blobs TABLE blobs; INSERT INTO blobs TABLE blobs; SELECT count(*) FROM blobs";
    assert_eq!(query_i64(&client, sql).await, 4 * 13000);
    wait_for_three_log_copies(&cluster, &main).await;
    cluster.run_command(&["verify", "shop"]).await;
}
