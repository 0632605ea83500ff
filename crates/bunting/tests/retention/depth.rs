//! The work of one page read is bounded at any age and in any lineage.

use std::time::Duration;

use jiff::SignedDuration;
use test_cluster::{TestClock, TestCluster, query_i64, query_text, wait_until};

use crate::support::*;

const UPDATES_PER_COMMIT: i64 = 50;

/// Returns the most layers, versions and branches of one read in the last minute, after checking their bounds.
async fn check_read_bounds(cluster: &TestCluster, branch_count_max: f64) -> [f64; 3] {
    let read = async |name: &str| {
        let value = cluster
            .read_metric("page-1", &format!("bunting_page_read_{name}"))
            .await;
        assert!(value >= 1.0, "bunting_page_read_{name} is {value}");
        value
    };
    let layer_count = read(r#"layers{quantile="1"}"#).await;
    let version_count = read(r#"versions{quantile="1"}"#).await;
    let branch_count = read(r#"branches{quantile="1"}"#).await;
    assert!(branch_count <= branch_count_max, "{branch_count} branches");
    assert!(branch_count_max <= read("branches_bound").await);
    let layer_count_max = branch_count * read("layers_per_branch_bound").await;
    assert!(layer_count <= layer_count_max, "{layer_count} layers");
    let version_count_max = layer_count * read("deltas_per_layer_bound").await;
    assert!(
        version_count <= version_count_max,
        "{version_count} versions"
    );
    [layer_count, version_count, branch_count]
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_page_is_read_within_the_bounds_on_each_of_seven_days() {
    let updates_per_day: i64 = select_size(5000, 143_000);
    let clock = TestClock::create();
    let week = Duration::from_secs(7 * 24 * 3600);
    let cluster = configure_cleanup(week).with_clock(&clock).start().await;
    let main = cluster.create_tenant("counter").await;
    // The low fill factor keeps every version of the row on its page.
    let schema = format!(
        "CREATE TABLE counter (value bigint) WITH (fillfactor = 10, autovacuum_enabled = off);
         INSERT INTO counter VALUES (0);
         CREATE PROCEDURE increment(update_count bigint) LANGUAGE plpgsql AS $$ BEGIN
             FOR number IN 1..update_count LOOP
                 UPDATE counter SET value = value + 1;
                 IF number % {UPDATES_PER_COMMIT} = 0 THEN COMMIT; END IF;
             END LOOP;
         END $$"
    );
    main.connect_client()
        .await
        .batch_execute(&schema)
        .await
        .unwrap();
    let mut instants = Vec::new();
    for day in 0..7 {
        // The last step leaves the first day a few minutes inside the window.
        clock.set_offset(SignedDuration::from_mins(day * (7 * 24 * 60 - 30) / 6));
        cluster.restart_node("controller-1").await;
        let client = main.wait_for_connection().await;
        for half in 1..=2 {
            let call = format!("CALL increment({})", updates_per_day / 2);
            client.batch_execute(&call).await.unwrap();
            let time = query_text(&client, "SELECT clock_timestamp()").await;
            instants.push((time, updates_per_day / 2 * (day * 2 + half)));
        }
        cluster.suspend_compute(&main).await;
    }
    let size = query_i64(
        &main.connect_client().await,
        "SELECT pg_relation_size('counter')",
    )
    .await;
    println!("{} updates on {} pages", updates_per_day * 7, size / 8192);

    cluster.stop_node("page-1").await;
    wipe_caches(&cluster).await;
    let (mut layer_count, mut version_count) = (0.0_f64, 0.0_f64);
    for (time, expected) in &instants {
        let copy = cluster.restore_branch(&main, time).await;
        let value = query_i64(&copy.connect_client().await, "SELECT value FROM counter").await;
        assert_eq!(value, *expected, "at {time}");
        cluster.suspend_compute(&copy).await;
        let [layers, versions, _] = check_read_bounds(&cluster, 2.0).await;
        (layer_count, version_count) = (layer_count.max(layers), version_count.max(versions));
    }
    println!("at most {layer_count} layers and {version_count} versions in one read");
    // The documented bound, whatever the gauge says.
    assert!(
        version_count <= layer_count * 256.0,
        "{version_count} versions"
    );

    // Half a day later the first day has left the window, and cleanup follows the new clock.
    cluster.suspend_compute(&main).await;
    clock.set_offset(SignedDuration::from_hours(7 * 24 + 12));
    cluster.restart_node("controller-1").await;
    wait_until("cleanup deletes log objects", async || {
        cluster
            .read_metric(
                "controller-1",
                "bunting_controller_expired_log_objects_total",
            )
            .await
            > 0.0
    })
    .await;
    let failure = cluster
        .try_restore_branch(&main, &instants[1].0)
        .await
        .unwrap_err();
    assert_eq!(failure.exit_code, Some(3));
    let nearest = failure.error["nearest_reachable"].as_str().unwrap();
    let copy = cluster.restore_branch(&main, nearest).await;
    let value = query_i64(&copy.connect_client().await, "SELECT value FROM counter").await;
    assert_eq!(value, instants[1].1);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_at_the_end_of_a_long_chain_of_branches_is_within_the_bounds() {
    let chain_length = select_size(24, 100);
    let cluster = configure_cleanup(Duration::from_secs(3600)).start().await;
    let mut branch = cluster.create_tenant("chain").await;
    let schema = "CREATE TABLE links (number integer); CREATE TABLE unchanged AS SELECT 7 AS value";
    branch
        .connect_client()
        .await
        .batch_execute(schema)
        .await
        .unwrap();
    for number in 1..=chain_length {
        let child = cluster
            .create_branch(&branch, &format!("link-{number}"))
            .await;
        cluster.suspend_compute(&branch).await;
        let insert = format!("INSERT INTO links VALUES ({number})");
        child
            .connect_client()
            .await
            .batch_execute(&insert)
            .await
            .unwrap();
        branch = child;
    }
    let is_idle = async || {
        cluster
            .read_metric("page-1", "bunting_page_compaction_jobs")
            .await
            == 0.0
    };
    wait_until("no compaction job runs", is_idle).await;
    cluster.suspend_compute(&branch).await;
    cluster.stop_node("page-1").await;
    wipe_caches(&cluster).await;

    let client = branch.wait_for_connection().await;
    let sum = query_i64(&client, "SELECT sum(number) FROM links").await;
    assert_eq!(sum, chain_length * (chain_length + 1) / 2);
    assert_eq!(query_i64(&client, "SELECT value FROM unchanged").await, 7);
    let [layer_count, version_count, branch_count] = check_read_bounds(&cluster, 8.0).await;
    println!("at most {branch_count} branches, {layer_count} layers and {version_count} versions");
}
