//! Read replicas.

use crate::run_sql;
use futures::future::join_all;
use std::{
    cell::Cell,
    time::{Duration, Instant},
};
use test_cluster::{
    Branch, TestCluster, connect_client, query_i64, query_rows, query_text, try_connect, wait_until,
};
use tokio_postgres::{Client, SimpleQueryMessage, error::SqlState};

pub async fn get_replica_url(cluster: &TestCluster, branch: &str) -> String {
    let arguments = ["branch", "url", "shop", branch, "--replica"];
    let result = cluster.run_command(&arguments).await;
    result["url"].as_str().unwrap().to_owned()
}

pub async fn try_query_text(client: &Client, sql: &str) -> Result<String, tokio_postgres::Error> {
    let messages = client.simple_query(sql).await?;
    let values = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or_default()),
        _ => None,
    });
    Ok(Vec::from_iter(values).join(","))
}

async fn assert_fresh_reads(branch: &Branch, replica: &Client) {
    let writer = branch.wait_for_connection().await;
    for _ in 0..50 {
        let expected = query_i64(
            &writer,
            "UPDATE counter SET value = value + 1 RETURNING value",
        )
        .await;
        assert_eq!(
            query_i64(replica, "SELECT value FROM counter").await,
            expected
        );
    }
}

#[tokio::test]
async fn a_replica_starts_beside_open_transactions_and_sees_every_acknowledged_commit() {
    let builder = TestCluster::builder().with_environment("BUNTING_PARK_AFTER", "400ms");
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let schema =
        "CREATE TABLE items (source text); CREATE TABLE locked (); CREATE SEQUENCE numbers;
        CREATE TABLE counter AS SELECT 0 AS value; CREATE ROLE web LOGIN PASSWORD 'secret'";
    run_sql(&main, schema).await;
    let sessions = join_all((0..4).map(|_| main.connect_client())).await;
    // These are more subtransactions than a standby's list of running transactions holds.
    let statements = [
        "INSERT INTO items VALUES ('plain')",
        "DO $$ BEGIN FOR n IN 1..30000 LOOP BEGIN INSERT INTO items VALUES ('nested');
            EXCEPTION WHEN others THEN END; END LOOP; END $$",
        "SAVEPOINT nested; LOCK locked",
        "SELECT pg_current_xact_id()",
    ];
    for (session, sql) in sessions.iter().zip(statements) {
        query_rows(session, &format!("BEGIN; {sql}")).await;
    }
    run_sql(&main, "INSERT INTO items VALUES ('committed')").await;

    let url = get_replica_url(&cluster, "main").await;
    let replica = connect_client(&url).await;
    let count_items = "SELECT count(*) FROM items";
    assert_eq!(query_i64(&replica, count_items).await, 1);
    let read_locked = "SET LOCAL lock_timeout = 50; SELECT FROM locked";
    let error = replica.batch_execute(read_locked).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::LOCK_NOT_AVAILABLE));
    query_rows(&sessions[3], "INSERT INTO items VALUES ('late')").await;
    assert_eq!(query_i64(&replica, count_items).await, 1);
    for session in &sessions {
        query_rows(session, "COMMIT").await;
    }
    assert_eq!(query_i64(&replica, count_items).await, 30_003);
    query_rows(&replica, read_locked).await;
    for sql in [
        "DELETE FROM items",
        "SELECT nextval('numbers')",
        "CREATE TEMPORARY TABLE t ()",
    ] {
        let error = replica.batch_execute(sql).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
    }
    assert_fresh_reads(&main, &replica).await;
    let web_url = url
        .replacen("owner", "web", 1)
        .replace(&main.get_password(), "secret");
    assert_eq!(
        query_text(&connect_client(&web_url).await, "SELECT user").await,
        "web"
    );
    run_sql(&main, "ALTER ROLE web PASSWORD 'other'").await;
    assert!(try_connect(&web_url).await.is_err());

    // The session outlives a crash, whose open transaction and lock end with the next writer.
    query_rows(&sessions[0], "BEGIN; DELETE FROM items; LOCK locked").await;
    run_sql(&main, "CREATE DATABASE other").await;
    assert_eq!(
        query_i64(
            &connect_client(&url.replace("/app", "/other")).await,
            "SELECT 1"
        )
        .await,
        1
    );
    run_sql(&main, "DROP DATABASE other").await;
    cluster
        .run_command(&["compute", "restart", "shop", "main", "--kill"])
        .await;
    assert_fresh_reads(&main, &replica).await;
    assert_eq!(query_i64(&replica, count_items).await, 30_003);
    query_rows(&replica, read_locked).await;

    // A session that allows staleness needs no round, but the clocks of two log nodes.
    let stale = connect_client(&url).await;
    query_rows(&stale, "SET bunting.max_staleness = '1h'").await;
    let count_rounds = || cluster.read_metric("compute-1", "bunting_replica_rounds_total");
    wait_until("a read needs no round", async || {
        let round_count = count_rounds().await;
        assert_eq!(query_i64(&stale, count_items).await, 30_003);
        count_rounds().await == round_count
    })
    .await;
    ["log-1", "log-2"]
        .iter()
        .for_each(|name| cluster.pause_node(name));
    for session in [&replica, &stale] {
        let read = session.simple_query(count_items);
        let read = tokio::time::timeout(Duration::from_millis(300), read);
        assert!(read.await.is_err());
    }
    ["log-1", "log-2"]
        .iter()
        .for_each(|name| cluster.resume_node(name));

    cluster.suspend_compute(&main).await;
    let is_parked = async || cluster.show_branch(&main).await["is_parked"] == true;
    tokio::time::sleep(Duration::from_millis(1500)).await;
    assert!(!is_parked().await);
    cluster
        .run_command(&["tenant", "set", "shop", "--idle-timeout", "1s"])
        .await;
    drop((replica, stale));
    wait_until("the log is parked", is_parked).await;
    assert_eq!(
        query_i64(&connect_client(&url).await, count_items).await,
        30_003
    );
    assert!(!is_parked().await);
    assert!(cluster.show_branch(&main).await["compute"].is_null());
}

#[tokio::test]
async fn a_replica_never_answers_for_a_replaced_branch_or_an_old_password() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE TABLE counter AS SELECT 0 AS value").await;
    let read = "SELECT value FROM counter";
    cluster
        .run_command(&["tenant", "set", "shop", "--replicas", "2"])
        .await;
    let url = get_replica_url(&cluster, "main").await;
    let sessions = [connect_client(&url).await, connect_client(&url).await];
    let get_start = |session| query_text(session, "SELECT pg_postmaster_start_time()");
    assert_ne!(get_start(&sessions[0]).await, get_start(&sessions[1]).await);

    // The copy has no log of its own yet.
    let copy = cluster.create_branch(&main, "copy").await;
    let copy_session = connect_client(&get_replica_url(&cluster, "copy").await).await;
    assert_fresh_reads(&copy, &copy_session).await;
    cluster
        .run_command(&["branch", "promote", "shop", "copy", "--replace", "main"])
        .await;
    for session in sessions.iter().chain([&copy_session]) {
        session.simple_query(read).await.unwrap_err();
    }
    let session = connect_client(&url).await;
    assert_eq!(query_i64(&session, read).await, 50);

    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    assert!(try_connect(&url).await.is_err());
    session.simple_query(read).await.unwrap_err();
    let url = get_replica_url(&cluster, "main").await;
    assert_eq!(query_i64(&connect_client(&url).await, read).await, 50);

    let set = async |name, value| {
        cluster
            .run_command(&["tenant", "set", "shop", name, value])
            .await
    };
    set("--allow-address", "192.0.2.0/24").await;
    assert!(try_connect(&url).await.is_err());
    set("--allow-address", "any").await;
    let session = connect_client(&url).await;
    cluster.run_command(&["tenant", "delete", "shop"]).await;
    session.simple_query(read).await.unwrap_err();
}

const ACCOUNT_COUNT: i64 = 20_000;

/// Each plan must find every account, and balances that sum to zero.
async fn check_accounts(replica: &Client, plan_index: usize) -> Result<(), tokio_postgres::Error> {
    let (settings, condition) = [
        ("enable_seqscan = on", "true"),
        ("enable_bitmapscan = off", "id > 0"),
        ("enable_bitmapscan = off", "position > -1"),
        ("enable_indexscan = off", "tags @> '{0}'"),
        ("enable_bitmapscan = off", "span && '[0,)'"),
    ][plan_index % 5];
    let sql = format!(
        "SET LOCAL enable_seqscan = off; SET LOCAL {settings};
        SELECT count(*) || ' ' || sum(balance) FROM accounts WHERE {condition}"
    );
    let actual = try_query_text(replica, &sql).await?;
    assert_eq!(actual, format!("{ACCOUNT_COUNT} 0"), "{condition}");
    Ok(())
}

#[tokio::test]
async fn a_replica_with_no_cache_returns_exact_rows_through_updates_vacuum_and_rewrites() {
    let builder = TestCluster::builder().with_environment("BUNTING_CONTINUOUS_EVICTION", "true");
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let schema = format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int, position float8, tags int[], span int4range, note text);
        INSERT INTO accounts SELECT i, 0, random(), ARRAY[0, i], int4range(i, i + 1), md5(i::text)
            FROM generate_series(1, {ACCOUNT_COUNT}) i;
        CREATE INDEX ON accounts (position); CREATE INDEX ON accounts USING gin (tags);
        CREATE INDEX ON accounts USING gist (span); CREATE INDEX ON accounts USING hash (note);
        CREATE INDEX ON accounts USING brin (id); CREATE TABLE events (id int PRIMARY KEY, note text)"
    );
    run_sql(&main, &schema).await;
    let writer = main.connect_client().await;
    // Only the replica gets this size.
    cluster
        .run_command(&["tenant", "set", "shop", "--shared-buffers", "1MiB"])
        .await;
    let url = get_replica_url(&cluster, "main").await;
    let (deadline, check_count) = (Instant::now() + Duration::from_secs(8), Cell::new(0));
    let is_running = || Instant::now() < deadline || check_count.get() < 10;
    let write = async {
        let mut step = 0;
        while is_running() {
            let sql = format!(
                "UPDATE accounts SET balance = balance + (id % 2 * 2 - 1), position = random(), note = md5(note)
                    WHERE (id - 1) / 2 % 200 = {};
                INSERT INTO events SELECT {step} * 100 + i, md5(i::text) FROM generate_series(1, 100) i",
                step * 7 % 200
            );
            query_rows(&writer, &sql).await;
            step += 1;
            match step % 40 {
                10 | 30 => drop(query_rows(&writer, "VACUUM accounts").await),
                20 => drop(query_rows(&writer, "DELETE FROM events WHERE id > 500").await),
                21 => drop(query_rows(&writer, "VACUUM events").await),
                39 => drop(query_rows(&writer, "VACUUM FULL events").await),
                _ => {}
            }
        }
    };
    let read = async |first_plan: usize| {
        let mut replica = connect_client(&url).await;
        for plan_index in (first_plan..).take_while(|_| is_running()) {
            match check_accounts(&replica, plan_index).await {
                Ok(()) => check_count.set(check_count.get() + 1),
                Err(error) => {
                    assert_eq!(
                        error.code(),
                        Some(&SqlState::T_R_SERIALIZATION_FAILURE),
                        "{error:?}"
                    );
                    replica = connect_client(&url).await;
                }
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(write, read(0), read(3));
    let replica = connect_client(&url).await;
    for sql in [
        "SELECT md5(string_agg((ctid, a)::text, '' ORDER BY id)) FROM accounts a",
        "SELECT md5(string_agg((ctid, e)::text, '' ORDER BY id)) FROM events e",
        "SET enable_seqscan = off; SELECT count(*) FROM events WHERE id > 0",
        "SELECT count(*) FROM accounts a WHERE id % 20 = 0 AND id = (SELECT max(id) FROM accounts WHERE note = a.note)",
    ] {
        let expected = try_query_text(&writer, sql).await.unwrap();
        assert_eq!(
            try_query_text(&replica, sql).await.unwrap(),
            expected,
            "{sql}"
        );
    }
}

#[tokio::test]
async fn a_snapshot_keeps_its_rows_or_is_cancelled() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts", "2"]);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    // A replica's start caches the first blocks of each table, so only rows of the last block are removed.
    let schema =
        "CREATE TABLE kept AS SELECT generate_series(1, 2000); CREATE TABLE lost AS TABLE kept";
    run_sql(&main, schema).await;
    let writer = main.connect_client().await;
    let remove_rows = async |table| {
        query_rows(
            &writer,
            &format!("DELETE FROM {table} WHERE generate_series > 1900"),
        )
        .await;
        query_rows(&writer, &format!("VACUUM (TRUNCATE false) {table}")).await;
        // VACUUM does not flush its log.
        query_rows(&writer, "SELECT pg_current_xact_id()").await;
    };
    let replica = connect_client(&get_replica_url(&cluster, "main").await).await;
    query_rows(&replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    remove_rows("kept").await;
    assert_eq!(query_i64(&replica, "SELECT count(*) FROM kept").await, 2000);
    // This caches the catalogs, so that the last statement can finish before its cancellation.
    query_rows(
        &replica,
        "DO $$ BEGIN END $$; EXPLAIN SELECT count(*) FROM lost",
    )
    .await;

    // The writer forgets the horizon of a silent replica. Redo then meets the snapshot, and has not cached `lost`.
    query_rows(&replica, "SET bunting.max_staleness = '1h'").await;
    let replica_host = match cluster.show_running_branch(&main).await["compute"]["host"].as_str() {
        Some("compute-1") => "compute-2",
        _ => "compute-1",
    };
    cluster.pause_node(replica_host);
    tokio::time::sleep(Duration::from_millis(2800)).await;
    remove_rows("lost").await;
    let lsn = query_text(&writer, "SELECT pg_current_wal_flush_lsn()").await;
    let sql = format!(
        "DO $$ BEGIN WHILE coalesce(pg_last_wal_receive_lsn() < '{lsn}', true) LOOP PERFORM pg_sleep(0.001); END LOOP;
            PERFORM pg_sleep(0.02); END $$;
        SELECT count(*) FROM lost"
    );
    cluster.resume_node(replica_host);
    match try_query_text(&replica, &sql).await {
        Ok(count) => assert_eq!(count, "2000"),
        Err(error) => assert_eq!(
            error.code(),
            Some(&SqlState::T_R_SERIALIZATION_FAILURE),
            "{error:?}"
        ),
    }
}

#[tokio::test]
async fn redo_reads_no_block_beyond_those_that_are_cached() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(
        &main,
        "CREATE TABLE items AS SELECT generate_series(1, 20000) id",
    )
    .await;
    let replica = connect_client(&get_replica_url(&cluster, "main").await).await;
    // This changes each of 89 blocks in order, of which the replica's start has cached 4.
    run_sql(&main, "DELETE FROM items WHERE id % 100 = 0").await;
    query_rows(&replica, "BEGIN").await;
    assert_eq!(
        query_i64(&replica, "SELECT count(*) FROM items").await,
        19_800
    );
    let hit_count = query_i64(
        &replica,
        "SELECT pg_stat_get_xact_blocks_hit('items'::regclass)",
    )
    .await;
    assert!(hit_count <= 4, "redo has read {hit_count} blocks");
}
