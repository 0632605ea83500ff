//! A replica's statements see current definitions and whole snapshots, and no more than the writer's.

use crate::replicas::{get_replica_url, try_query_text};
use crate::run_sql;
use futures::SinkExt;
use std::time::Duration;
use test_cluster::{
    Branch, ProcessId, Signal, TestCluster, connect_client, query_i64, query_rows, query_text,
    wait_until,
};
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, error::SqlState};

async fn start_cluster(schema: &str) -> (TestCluster, Branch, String) {
    let cluster = TestCluster::builder()
        .with_arguments(["--compute-hosts", "2"])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, schema).await;
    let url = get_replica_url(&cluster, "main").await;
    (cluster, main, url)
}

async fn wait_for_counter(url: &str, expected: i64) {
    wait_until("a replica answers", async || {
        let Ok(replica) = test_cluster::try_connect(url).await else {
            return false;
        };
        query_i64(&replica, "SELECT value FROM counter").await == expected
    })
    .await;
}

async fn get_backend(client: &Client) -> ProcessId {
    ProcessId::find(query_i64(client, "SELECT pg_backend_pid()").await as i32).unwrap()
}

async fn assert_result_or_conflict(client: &Client, sql: &str, expected: &str, case: &str) {
    match try_query_text(client, sql).await {
        Ok(actual) => assert_eq!(actual, expected, "{case}"),
        Err(error) => assert!(
            // A conflict between two statements ends the session.
            error.is_closed() || error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE),
            "{case}: {error:?}"
        ),
    }
}

#[tokio::test]
async fn a_snapshot_reads_no_table_or_index_that_omits_its_rows() {
    let (cluster, main, url) = start_cluster("SELECT").await;
    let schema = "DROP TABLE IF EXISTS items, parts CASCADE;
        CREATE TABLE parts (id int, status int, note text) PARTITION BY RANGE (id);
        CREATE TABLE items PARTITION OF parts DEFAULT; ALTER TABLE items ALTER note SET STORAGE EXTERNAL;
        INSERT INTO items SELECT id, 1, repeat('x', 3000) FROM generate_series(1, 100) id;
        CREATE INDEX items_id ON items (id)";
    let (delete, by_id) = (
        "DELETE FROM items",
        "SELECT count(*) FROM items WHERE id > 0",
    );
    let cases = [
        (
            &[delete, "VACUUM FULL items"][..],
            "SELECT count(*) FROM items",
        ),
        (
            &[delete, "VACUUM FULL items", "VACUUM FULL pg_class"],
            by_id,
        ),
        (&["TRUNCATE items"], "SELECT count(*) FROM parts"),
        (&[delete, "REINDEX INDEX items_id"], by_id),
        (&[delete, "REINDEX INDEX CONCURRENTLY items_id"], by_id),
        (
            &[delete, "CREATE INDEX CONCURRENTLY ON items (status)"],
            "SELECT count(*) FROM items WHERE status = 1",
        ),
        (
            &[delete, "REINDEX TABLE CONCURRENTLY items"],
            "SET enable_seqscan = on; SELECT count(md5(note)) FROM items",
        ),
        (
            &["ALTER TABLE parts DETACH PARTITION items"],
            "SELECT count(*) FROM parts",
        ),
    ];
    for (statements, query) in cases {
        run_sql(&main, schema).await;
        let replica = connect_client(&url).await;
        let begin = "SET enable_seqscan = off; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT";
        query_rows(&replica, begin).await;
        // A new writer knows no horizon until the replica's next report.
        cluster.suspend_compute(&main).await;
        let writer = main.connect_client().await;
        for statement in statements {
            query_rows(&writer, statement).await;
        }
        assert_result_or_conflict(&replica, query, "100", &statements.join("; ")).await;
    }
}

#[tokio::test]
async fn a_snapshot_sees_no_frozen_row_of_a_later_partition() {
    let (_cluster, main, url) =
        start_cluster("CREATE TABLE items (id int) PARTITION BY LIST (id)").await;
    let writer = main.connect_client().await;
    for (id, creation, attachment) in [
        (
            1,
            "(id int)",
            "ALTER TABLE items ATTACH PARTITION part_1 FOR VALUES IN (1)",
        ),
        (2, "PARTITION OF items FOR VALUES IN (2)", ""),
    ] {
        let replica = connect_client(&url).await;
        query_rows(&replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await;
        query_rows(
            &writer,
            &format!("BEGIN; CREATE TABLE part_{id} {creation}"),
        )
        .await;
        let load = format!("COPY part_{id} FROM STDIN (FREEZE)");
        let mut sink = std::pin::pin!(writer.copy_in(&load).await.unwrap());
        sink.send(bytes::Bytes::from(format!("{id}\n")))
            .await
            .unwrap();
        sink.finish().await.unwrap();
        query_rows(&writer, &format!("{attachment}; COMMIT")).await;
        let count = format!("SELECT count(*) FROM items WHERE id = {id}");
        assert_result_or_conflict(&replica, &count, "0", creation).await;
        assert_eq!(query_i64(&connect_client(&url).await, &count).await, 1);
    }
}

#[tokio::test]
async fn a_snapshot_outlasts_changes_that_replace_none_of_its_files() {
    let schema = "CREATE TABLE items (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF items FOR VALUES FROM (0) TO (10); INSERT INTO items VALUES (1, 'a')";
    let (_cluster, main, url) = start_cluster(schema).await;
    let replica = connect_client(&url).await;
    let begin = "SET enable_seqscan = off; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT";
    // Until the writer has the snapshot's horizon, it may prune a catalog, which is a conflict.
    wait_until("a snapshot outlasts the changes", async || {
        let replica = connect_client(&url).await;
        query_rows(&replica, begin).await;
        let changes = "GRANT SELECT ON items, early TO public; DROP TABLE IF EXISTS other; CREATE TABLE other ();
            CREATE TABLE IF NOT EXISTS late PARTITION OF items FOR VALUES FROM (10) TO (20); ANALYZE items";
        run_sql(&main, changes).await;
        match try_query_text(&replica, "SELECT note FROM items WHERE id > 0").await {
            Ok(note) => note == "a",
            Err(error) => {
                assert!(!format!("{error:?}").contains("has replaced"), "{error:?}");
                false
            }
        }
    })
    .await;
    query_rows(&replica, begin).await;
    run_sql(&main, "TRUNCATE early").await;
    let error = replica
        .batch_execute("COPY early TO STDOUT")
        .await
        .unwrap_err();
    assert!(error.is_closed() || error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE));
}

#[tokio::test]
async fn each_statement_sees_acknowledged_definitions_and_obeys_the_current_staleness() {
    let (_cluster, main, url) = start_cluster("CREATE TABLE counter AS SELECT 0 AS value").await;
    let (writer, replica) = (main.connect_client().await, connect_client(&url).await);
    query_rows(&replica, "BEGIN").await;
    for expected in 0..5 {
        let definition = format!(
            "CREATE OR REPLACE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN {expected}; END'"
        );
        query_rows(&writer, &definition).await;
        assert_eq!(query_i64(&replica, "SELECT get_price()").await, expected);
    }
    query_rows(&replica, "COMMIT").await;

    let stale = "SET bunting.max_staleness = '1h'";
    let cases = [
        (stale, "SET bunting.max_staleness = 0"),
        (
            stale,
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL bunting.max_staleness = 0",
        ),
        (
            stale,
            "DO $$ BEGIN PERFORM set_config('bunting.max_staleness', '0', false); END $$",
        ),
        ("BEGIN; SET LOCAL bunting.max_staleness = '1h'", "COMMIT"),
    ];
    for (preparation, change) in cases.iter().cycle().take(40) {
        query_rows(&replica, "RESET bunting.max_staleness").await;
        query_rows(&replica, preparation).await;
        let expected = query_text(
            &writer,
            "UPDATE counter SET value = value + 1 RETURNING value",
        )
        .await;
        let sql = format!("{change}; SELECT value FROM counter; COMMIT");
        assert_eq!(
            try_query_text(&replica, &sql).await.unwrap(),
            expected,
            "{change}"
        );
    }
}

#[tokio::test]
async fn a_prepared_statement_leaves_an_index_that_is_being_dropped() {
    let schema = "CREATE TABLE items AS SELECT generate_series(1, 100) id; CREATE INDEX items_id ON items (id)";
    let (_cluster, main, url) = start_cluster(schema).await;
    let (writer, dropper) = (main.connect_client().await, main.connect_client().await);
    let (first, second) = (main.connect_client().await, main.connect_client().await);
    let replica = connect_client(&url).await;
    let preparation =
        "SET enable_seqscan = off; PREPARE count_items AS SELECT count(*) FROM items WHERE id = 7;
        BEGIN; EXECUTE count_items";
    query_rows(&replica, preparation).await;
    // The command waits for the table's lockers before and after it stops maintaining the index.
    let read = "BEGIN; LOCK items IN ACCESS SHARE MODE";
    query_rows(&first, read).await;
    let check_rows = async {
        let is_waiting =
            "SELECT count(*) FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted";
        wait_until("the command waits", async || {
            query_i64(&writer, is_waiting).await == 1
        })
        .await;
        query_rows(&second, read).await;
        query_rows(&first, "COMMIT").await;
        let is_dead = "SELECT count(*) FROM pg_index WHERE indexrelid = 'items_id'::regclass AND NOT indisready";
        wait_until("the index is dead", async || {
            query_i64(&writer, is_dead).await == 1
        })
        .await;
        query_rows(&writer, "INSERT INTO items VALUES (7)").await;
        assert_eq!(query_i64(&replica, "EXECUTE count_items").await, 2);
        query_rows(&second, "COMMIT").await;
    };
    tokio::join!(
        check_rows,
        query_rows(&dropper, "DROP INDEX CONCURRENTLY items_id")
    );
}

#[tokio::test]
async fn an_index_that_is_dropped_during_planning_is_a_conflict() {
    let schema = "CREATE TABLE items AS SELECT generate_series(1, 100) id;
        CREATE INDEX locked_index ON items (id); CREATE INDEX dropped_index ON items (id)";
    let (_cluster, main, url) = start_cluster(schema).await;
    let holder = main.connect_client().await;
    // This locks only the index, which the planner opens first. The later commit flushes the lock's record.
    let lock = "BEGIN; ALTER INDEX locked_index SET TABLESPACE pg_default";
    query_rows(&holder, lock).await;
    run_sql(&main, "CREATE TABLE other ()").await;
    let (replica, observer) = (connect_client(&url).await, connect_client(&url).await);
    let drop_index = async {
        let is_waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        wait_until("the planner waits", async || {
            query_i64(&observer, is_waiting).await == 1
        })
        .await;
        run_sql(&main, "DROP INDEX CONCURRENTLY dropped_index").await;
        query_rows(&holder, "COMMIT").await;
    };
    let count = "SELECT count(*) FROM items";
    tokio::join!(
        assert_result_or_conflict(&replica, count, "100", "a concurrent drop"),
        drop_index
    );
}

#[tokio::test]
async fn the_writer_has_each_commit_that_a_replica_has_shown() {
    let (cluster, main, url) = start_cluster("CREATE TABLE counter AS SELECT 0 AS value").await;
    let read = "SELECT value FROM counter";
    for (expected, verification) in [(1, "quorum"), (2, "auto")] {
        let arguments = ["tenant", "set", "shop", "--read-verification", verification];
        cluster.run_command(&arguments).await;
        let (committer, holder) = (main.connect_client().await, main.connect_client().await);
        let (writer, replica) = (main.connect_client().await, connect_client(&url).await);
        let (committer_backend, holder_backend) =
            (get_backend(&committer).await, get_backend(&holder).await);
        query_rows(&holder, "SELECT pg_advisory_lock(1)").await;
        let commit = query_rows(
            &committer,
            "UPDATE counter SET value = value + 1; SELECT pg_advisory_xact_lock(1)",
        );
        let check_reads = async {
            let is_waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
            wait_until("the update waits", async || {
                query_i64(&writer, is_waiting).await == 1
            })
            .await;
            // The backend stops in its wait for the quorum, so its commit becomes durable but not visible.
            let log_nodes = ["log-1", "log-2"];
            log_nodes.iter().for_each(|name| cluster.pause_node(name));
            holder_backend.send_signal(Signal::TERM).unwrap();
            sleep(Duration::from_millis(300)).await;
            committer_backend.send_signal(Signal::STOP).unwrap();
            log_nodes.iter().for_each(|name| cluster.resume_node(name));
            let shown = timeout(Duration::from_secs(1), query_i64(&replica, read)).await;
            let on_writer = timeout(Duration::from_secs(5), query_i64(&writer, read)).await;
            committer_backend.send_signal(Signal::CONT).unwrap();
            if let (Ok(shown), Ok(on_writer)) = (shown, on_writer) {
                assert!(shown <= on_writer, "{verification}: {shown} > {on_writer}");
            }
        };
        tokio::join!(commit, check_reads);
        assert_eq!(query_i64(&replica, read).await, expected);
    }
}

#[tokio::test]
async fn a_replica_passes_the_last_commit_of_a_lost_writer() {
    let (cluster, main, url) = start_cluster("CREATE TABLE counter AS SELECT 7 AS value").await;
    let branch = cluster.show_running_branch(&main).await;
    cluster.kill_node(branch["compute"]["host"].as_str().unwrap());
    wait_for_counter(&url, 7).await;
}

#[tokio::test]
async fn a_client_that_stops_reading_loses_only_its_own_session() {
    let (_cluster, main, url) =
        start_cluster("CREATE TABLE items AS SELECT generate_series(1, 20) id").await;
    let (slow, other) = (connect_client(&url).await, connect_client(&url).await);
    // The driver stops reading while nothing polls the rows. One row exceeds the sockets' buffers.
    let sql = "SELECT repeat('x', 20000000) FROM items";
    let _rows = slow.query_raw(sql, Vec::<i32>::new()).await.unwrap();
    let is_blocked = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'";
    wait_until("the session is blocked", async || {
        query_i64(&other, is_blocked).await == 1
    })
    .await;
    run_sql(&main, "ALTER TABLE items ADD note text").await;
    assert_eq!(query_i64(&other, "SELECT count(note) FROM items").await, 0);
}

/// A replica shares the writer's host if the other host has missed its pings.
async fn get_replica_host(cluster: &TestCluster) -> &'static str {
    for host in ["compute-1", "compute-2"] {
        if cluster.read_metric(host, "bunting_replicas_active").await > 0.0 {
            return host;
        }
    }
    panic!("no host runs a replica");
}

#[tokio::test]
async fn the_replica_url_leaves_a_dead_host_without_the_object_store() {
    let (cluster, main, url) = start_cluster("SELECT").await;
    let _writer = main.connect_client().await;
    query_rows(&connect_client(&url).await, "SELECT").await;
    let host = get_replica_host(&cluster).await;
    cluster
        .inject_faults(&["--outage", "--prefix=catalog/"])
        .await;
    cluster.kill_node(host);
    wait_until("the URL opens", async || {
        test_cluster::try_connect(&url).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn a_replica_starts_without_the_object_store_and_the_host_of_a_suspended_writer() {
    let (cluster, main, url) = start_cluster("CREATE TABLE counter AS SELECT 7 AS value").await;
    let branch = cluster.show_running_branch(&main).await;
    cluster.suspend_compute(&main).await;
    cluster
        .inject_faults(&["--outage", "--prefix=catalog/"])
        .await;
    cluster.kill_node(branch["compute"]["host"].as_str().unwrap());
    wait_for_counter(&url, 7).await;
}

#[tokio::test]
async fn a_drain_ends_the_replicas_of_its_host() {
    let (cluster, main, url) = start_cluster("SELECT").await;
    let (_writer, replica) = (main.connect_client().await, connect_client(&url).await);
    let host = get_replica_host(&cluster).await;
    cluster.run_command(&["node", "drain", host]).await;
    wait_until("the session ends", async || {
        replica.batch_execute("SELECT").await.is_err()
    })
    .await;
    query_rows(&connect_client(&url).await, "SELECT").await;
}
