//! Runs each command on an input whose size is configurable, checks its result, and prints its time.
//! `docs/performance/recovery.md` has the commands for large inputs.

use crate::import::start_source;
use crate::{get_size, list_fields, run_sql};
use jiff::SignedDuration;
use serde_json::Value;
use std::time::Instant;
use test_cluster::{Branch, TestClock, TestCluster, query_i64, query_rows};

const WINDOW_HOURS: u64 = 7 * 24;
/// Writes 25 kB of log to the same eight pages, which seals epochs and causes no event.
const UPDATE_FILLER: &str = "UPDATE filler SET payload =
    (SELECT string_agg(sha512(float8send(random())), '') FROM generate_series(1, 50))";

async fn time_command(cluster: &TestCluster, label: &str, arguments: &[&str]) -> Value {
    let count_requests = async || {
        cluster
            .get_object_store_statistics()
            .await
            .count_requests(None, None)
    };
    let (earlier_count, started_at) = (count_requests().await, Instant::now());
    let output = cluster.run_command(arguments).await;
    let (seconds, count) = (
        started_at.elapsed().as_secs_f64(),
        count_requests().await - earlier_count,
    );
    println!("time: {label}: {seconds:.3} s, {count} object-store requests");
    output
}

#[tokio::test]
async fn lists_the_history_of_seven_days() {
    let (step_count, rounds_per_step) = (
        get_size("BUNTING_TEST_STEP_COUNT", 4),
        get_size("BUNTING_TEST_ROUND_COUNT", 1),
    );
    let deletes_per_round = get_size("BUNTING_TEST_DELETE_COUNT", 1);
    let clock = TestClock::create();
    // With this size, a few updates put each event into runs of its own, as on a busy tenant.
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_MEMTABLE_SIZE", "64KiB")
        .with_clock(&clock)
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    run_sql(
        &main,
        "CREATE TABLE orders AS SELECT generate_series(1, 2000) id, 0 total; CREATE TABLE lost ();
         CREATE TABLE filler (payload bytea) WITH (fillfactor = 10);
         ALTER TABLE filler ALTER payload SET STORAGE plain;
         INSERT INTO filler SELECT repeat('x', 3200)::bytea FROM generate_series(1, 8)",
    )
    .await;
    for step in 1..=step_count {
        cluster.run_command(&["down"]).await;
        // The last step puts the first transaction, and only that, outside the window.
        clock.set_offset(SignedDuration::from_mins(
            ((WINDOW_HOURS * 60 + 10) * step / step_count) as i64,
        ));
        cluster.start_all_nodes().await;
        let client = main.wait_for_connection().await;
        if step == 1 {
            query_rows(&client, "DROP TABLE lost").await;
        }
        query_rows(&client, "UPDATE orders SET total = total + 1").await;
        // The names of a table that is gone are the most expensive to find.
        for sql in [
            "CREATE TABLE staging AS TABLE orders",
            "DELETE FROM staging",
            "DROP TABLE staging",
        ] {
            query_rows(&client, sql).await;
        }
        for round in 0..rounds_per_step {
            let table = format!("t_{step}_{round}");
            let sql = format!(
                "CREATE TABLE {table} (id int PRIMARY KEY, note text);
                 INSERT INTO {table} SELECT generate_series(1, 200)"
            );
            query_rows(&client, &sql).await;
            for remainder in 0..deletes_per_round {
                let sql = format!("DELETE FROM {table} WHERE id % 10 = {remainder}");
                for sql in [
                    &sql,
                    UPDATE_FILLER,
                    UPDATE_FILLER,
                    UPDATE_FILLER,
                    UPDATE_FILLER,
                ] {
                    query_rows(&client, sql).await;
                }
            }
        }
    }
    let event_count = 1 + step_count * (4 + rounds_per_step * (1 + deletes_per_round));
    println!("time: the history has {event_count} events");
    for (label, options, expected) in [
        ("newest 100", &[][..], event_count.min(100)),
        ("one table", &["--table", "lost"], 1),
        ("all", &["--limit", "10000"], event_count.min(10_000)),
    ] {
        cluster.suspend_compute(&main).await;
        cluster.stop_node("page-1").await;
        cluster.wipe_node("page-1");
        cluster.start_node("page-1").await;
        for cache in ["cold", "warm"] {
            let arguments = [&["history", "shop"], options].concat();
            let history =
                time_command(&cluster, &format!("history, {label}, {cache}"), &arguments).await;
            assert_eq!(
                list_fields(&history["events"], "kind").len() as u64,
                expected
            );
        }
    }
    let started_at = Instant::now();
    let response = cluster
        .build_api_request("GET", "/v1/tenants/shop/branches/main/activity")
        .send()
        .await
        .unwrap();
    let counts = list_fields(
        &response.json::<Value>().await.unwrap()["intervals"],
        "updated_row_count",
    );
    println!(
        "time: activity: {:.3} s",
        started_at.elapsed().as_secs_f64()
    );
    assert_eq!(
        counts
            .iter()
            .map(|count| count.parse::<u64>().unwrap())
            .sum::<u64>(),
        (2000 + 4 * 8 * deletes_per_round * rounds_per_step) * step_count
    );
}

#[tokio::test]
async fn imports_compares_and_promotes() {
    let row_count = get_size("BUNTING_TEST_ROW_COUNT", 1000);
    // About 250 bytes per row, which compress about 2:1.
    let (_source, url) = start_source(&format!(
        "CREATE TABLE orders AS SELECT id, now() created_at, encode(sha512(int8send(id)) || sha256(int8send(id)), 'hex') note
         FROM generate_series(1, {row_count}) id; ALTER TABLE orders ADD PRIMARY KEY (id); VACUUM ANALYZE"
    ));
    let cluster = TestCluster::start().await;
    let main: Branch = time_command(
        &cluster,
        "import",
        &["tenant", "import", "shop", "--from", &url],
    )
    .await
    .into();
    run_sql(&main, "DELETE FROM orders WHERE id % 100 = 0").await;
    let history = time_command(&cluster, "history", &["history", "shop"]).await;
    assert_eq!(history["events"][0]["row_count"], row_count / 100);
    let time = history["events"][0]["restore_at"].as_str().unwrap();
    time_command(
        &cluster,
        "restore",
        &["restore", "shop", "--name", "before", "--at", time],
    )
    .await;
    let diff = [
        "diff", "shop", "before", "main", "--table", "orders", "--sql",
    ];
    assert_eq!(
        time_command(&cluster, "diff, schema", &diff[..4]).await["summary"]["schema_difference_count"],
        0
    );
    for (label, arguments) in [
        ("diff, rows, cold", &diff[..6]),
        ("diff, rows, warm", &diff[..6]),
        ("diff, script", &diff),
    ] {
        let summary = time_command(&cluster, label, arguments).await["summary"].take();
        assert_eq!(summary["tables"][0]["missing_row_count"], row_count / 100);
    }
    time_command(
        &cluster,
        "promote",
        &["branch", "promote", "shop", "before"],
    )
    .await;
    time_command(&cluster, "delete", &["branch", "delete", "shop", "main"]).await;
    time_command(
        &cluster,
        "undelete",
        &["branch", "undelete", "shop", "main"],
    )
    .await;
    assert_eq!(
        query_i64(&main.connect_client().await, "SELECT count(*) FROM orders").await as u64,
        row_count
    );
}
