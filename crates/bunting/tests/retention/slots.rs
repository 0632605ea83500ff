//! Replication slots whose log is archived, or has expired.

use std::time::Duration;

use test_cluster::{Branch, TestCluster, query_i64, query_text, wait_for_value};

use crate::support::*;

async fn create_slots(cluster: &TestCluster, names: &str) -> Database {
    let database = Database::create(cluster, 10, 1).await;
    let command = ["tenant", "set", "ledger", "--logical-replication=true"];
    cluster.run_command(&command).await;
    cluster.suspend_compute(&database.branch).await;
    let client = database.branch.connect_client().await;
    let creation = format!(
        "SELECT pg_create_logical_replication_slot(unnest('{{{names}}}'::text[]), 'test_decoding')"
    );
    client.batch_execute(&creation).await.unwrap();
    let load = "CREATE TABLE staging AS SELECT md5(id::text) FROM generate_series(1, 300000) id";
    client.batch_execute(load).await.unwrap();
    database
}

async fn count_changes(branch: &Branch, slot: &str) -> i64 {
    let query = format!(
        "SELECT count(DISTINCT data) FROM pg_logical_slot_get_changes('{slot}', NULL, NULL) \
        WHERE data LIKE 'table public.staging%'"
    );
    query_i64(&branch.wait_for_connection().await, &query).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_resumes_from_the_archive_of_a_parked_log() {
    let builder = TestCluster::builder().with_environment("BUNTING_PARK_AFTER", "200ms");
    let cluster = builder.start().await;
    let branch = create_slots(&cluster, "feed").await.branch;
    cluster.suspend_compute(&branch).await;
    wait_for_value("the log is parked", LONG_TIMEOUT, async || {
        (cluster.show_branch(&branch).await["is_parked"] == true).then_some(())
    })
    .await;
    for name in LOG_NODES {
        cluster.kill_node(name);
        cluster.wipe_node(name);
    }
    wipe_caches(&cluster).await;
    assert_eq!(count_changes(&branch, "feed").await, 300_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_slot_with_unread_commits_expires_with_its_log() {
    let builder = configure_cleanup(Duration::from_secs(8));
    let builder = builder.with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    let database = create_slots(&cluster, "current,late").await;
    let branch = &database.branch;
    assert_eq!(count_changes(branch, "current").await, 300_000);
    let analysis = "ANALYZE staging";
    branch
        .connect_client()
        .await
        .batch_execute(analysis)
        .await
        .unwrap();
    let load_lsn = read_flushed_lsn(&branch.connect_client().await).await - (16 << 20);
    cluster.suspend_compute(branch).await;
    wait_for_value("the load's log is deleted", LONG_TIMEOUT, async || {
        let ranges = database.list_log_ranges(&cluster).await;
        ranges.iter().all(|range| range.0 > load_lsn).then_some(())
    })
    .await;

    let client = branch.connect_client().await;
    let query = "SELECT coalesce(string_agg(slot_name, ','), '') FROM pg_replication_slots \
        WHERE wal_status = 'lost'";
    let lost_slots = wait_for_value("a slot is invalid", LONG_TIMEOUT, async || {
        Some(query_text(&client, query).await).filter(|names| !names.is_empty())
    });
    assert_eq!(lost_slots.await, "late");
    let read = "SELECT pg_logical_slot_get_changes('late', NULL, NULL)";
    let error = client.batch_execute(read).await.unwrap_err();
    let hint = error.as_db_error().unwrap().hint().unwrap();
    assert!(hint.contains("retention window"), "{error:?}");
    let insert = "INSERT INTO staging VALUES ('new')";
    client.batch_execute(insert).await.unwrap();
    assert_eq!(count_changes(branch, "current").await, 1);
}
