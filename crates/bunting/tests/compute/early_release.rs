//! Early lock release shows no client a commit that is not durable.
//!
//! A log rate limit of one byte per second holds back commits while the read lease stays valid.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use test_cluster::{Branch, Client, TestCluster, query_i64, query_text, wait_until};
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use crate::{configure_tenant, wait_for_lock_waiters};

const OBSERVATION_TIME: Duration = Duration::from_secs(2);
const SCHEMA: &str = "
    CREATE TABLE counters (id integer PRIMARY KEY, value integer NOT NULL, key integer UNIQUE);
    INSERT INTO counters SELECT id, 0, id FROM generate_series(1, 10000) id;
    CREATE VIEW counter_view AS SELECT * FROM counters;
    CREATE UNLOGGED TABLE copies (value integer)";
const READ_HOT_ROW: &str = "SELECT count(*) FROM counters WHERE id = 1 AND value = 0 AND key = 1";

async fn create_tables(cluster: &TestCluster, tenant: &str) -> Branch {
    let main = cluster.create_tenant(tenant).await;
    cluster.make_unlogged_ephemeral(&main).await;
    let client = main.connect_client().await;
    client.batch_execute(SCHEMA).await.unwrap();
    client.batch_execute("VACUUM ANALYZE").await.unwrap();
    main
}

pub async fn set_log_rate(cluster: &TestCluster, branch: &Branch, rate: &str) {
    let command = ["tenant", "set", &branch.tenant, "--log-rate", rate];
    cluster.run_command(&command).await;
}

/// The task returns the first value of the result, or the error's text.
fn start_query(client: Client, sql: &str) -> JoinHandle<String> {
    let sql = sql.to_owned();
    tokio::spawn(async move {
        let messages = match client.simple_query(&sql).await {
            Ok(messages) => messages,
            Err(error) => return crate::format_error(&error),
        };
        let value = messages.iter().find_map(|message| match message {
            tokio_postgres::SimpleQueryMessage::Row(row) => row.get(0),
            _ => None,
        });
        value.unwrap_or_default().to_owned()
    })
}

/// Returns true if a read of the hot row waits. Otherwise it must find the durable version.
async fn is_hot_row_pending(reader: &Client) -> bool {
    let result = timeout(OBSERVATION_TIME, query_i64(reader, READ_HOT_ROW)).await;
    assert_ne!(result, Ok(0), "a pending commit is visible");
    result.is_err()
}

/// Stalls the log, and starts two instances of `write`, of which one waits for the other's lock.
async fn start_contended_writes(
    cluster: &TestCluster,
    main: &Branch,
    write: &str,
) -> [JoinHandle<String>; 2] {
    let clients = [main.connect_client().await, main.connect_client().await];
    set_log_rate(cluster, main, "1").await;
    clients.map(|client| start_query(client, write))
}

#[tokio::test(flavor = "multi_thread")]
async fn held_replies_arrive_once_the_commit_is_durable() {
    // A request, its result, and whether it is held.
    let mut cases = vec![
        ("SELECT value FROM counters WHERE id = 1", "5", true),
        (READ_HOT_ROW, "0", true),
        ("SELECT value FROM counters WHERE id = 2", "0", false),
        (
            "SELECT value + 1 FROM counter_view WHERE key = 2 LIMIT 1",
            "1",
            false,
        ),
        ("SELECT value FROM counters WHERE id = 0", "", true),
        (
            "SELECT value FROM counters WHERE id IN (1, 2) AND value = 0",
            "0",
            true,
        ),
        (
            "SELECT value, pg_current_snapshot() FROM counters WHERE id = 2",
            "0",
            true,
        ),
        (
            "SELECT (SELECT sum(value) FROM counters), value FROM counters WHERE id = 2",
            "5",
            true,
        ),
        ("SELECT id FROM counters WHERE value = 0 LIMIT 1", "2", true),
        (
            "SELECT 1 / (value - 5) FROM counters WHERE id = 1",
            "division by zero",
            true,
        ),
        (
            format!(
                "{}; SELECT sum(value) FROM counters",
                test_cluster::get_parallel_mode_statement()
            )
            .leak(),
            "5",
            true,
        ),
        (
            "BEGIN; SELECT value FROM counters WHERE id = 1 FOR KEY SHARE",
            "5",
            true,
        ),
        (
            "INSERT INTO copies SELECT sum(value) FROM counters RETURNING value",
            "5",
            true,
        ),
    ];
    let cluster = TestCluster::start().await;
    let main = create_tables(&cluster, "shop").await;
    let reader = main.connect_client().await;
    if test_cluster::get_test_version() >= types::MajorVersion::V18 {
        // GiST's strategy number for an overlap is that of a B-tree's equality.
        let sql = "CREATE TABLE periods (id int4range, span int4range, UNIQUE (id, span WITHOUT OVERLAPS));
            INSERT INTO periods VALUES ('[1,2)', '[1,2)')";
        reader.batch_execute(sql).await.unwrap();
        cases.push((
            "SELECT ctid FROM periods WHERE id && '[1,9)' AND span && '[1,9)'",
            "(0,1)",
            true,
        ));
    }
    let clients = join_all(cases.iter().map(|_| main.connect_client())).await;
    // These sessions commit before the write and read after it, with no output in between.
    let barrier = main.connect_client().await;
    query_text(&barrier, "SELECT pg_advisory_lock(1)").await;
    let mut reads_after_commit = Vec::new();
    for start in ["", "BEGIN"] {
        let sql = format!(
            "BEGIN; INSERT INTO copies VALUES (0); COMMIT; {start};
             DO 'BEGIN PERFORM pg_advisory_lock_shared(1); END'; SELECT sum(value) FROM counters"
        );
        reads_after_commit.push(start_query(main.connect_client().await, &sql));
    }
    wait_for_lock_waiters(&barrier, 2).await;
    // One request binds this portal, and another executes it.
    let mut portal_client = main.connect_client().await;
    let transaction = portal_client.transaction().await.unwrap();
    let sql = "SELECT value, pg_current_snapshot()::text FROM counters WHERE id = 2";
    let statement = transaction.prepare(sql).await.unwrap();
    let portal = transaction.bind(&statement, &[]).await.unwrap();
    let write = "UPDATE counters SET value = 5 WHERE id = 1 AND value = 0";
    let writes = start_contended_writes(&cluster, &main, write).await;
    let is_pending = async || is_hot_row_pending(&reader).await;
    wait_until("the first writer has released its locks", is_pending).await;
    drop(barrier);
    let mut queries = Vec::new();
    for (client, (sql, _, is_held)) in clients.into_iter().zip(cases.clone()) {
        let query = start_query(client, sql);
        wait_until(sql, async || is_held || query.is_finished()).await;
        queries.push(query);
    }
    let portal_rows = timeout(OBSERVATION_TIME, transaction.query_portal(&portal, 0)).await;
    assert!(portal_rows.is_err(), "the portal's reply was not held");
    for (query, (sql, _, is_held)) in queries.iter().zip(cases.clone()) {
        assert_eq!(query.is_finished(), !is_held, "{sql}");
    }
    assert!(!reads_after_commit.iter().any(JoinHandle::is_finished));
    assert!(!writes.iter().any(JoinHandle::is_finished));

    set_log_rate(&cluster, &main, "0").await;
    for (query, (sql, expected, _)) in queries.into_iter().zip(cases) {
        assert_eq!(query.await.unwrap(), expected, "{sql}");
    }
    assert_eq!(try_join_all(reads_after_commit).await.unwrap(), ["5", "5"]);
    assert_eq!(try_join_all(writes).await.unwrap(), ["", ""]);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_without_logged_changes_waits_for_the_quorum() {
    let requests = [
        "INSERT INTO copies VALUES (1)",
        "SET synchronous_commit = off; INSERT INTO copies VALUES (1)",
        "DO $$ BEGIN PERFORM pg_current_xact_id(); END $$",
        "NOTIFY events",
    ];
    let cluster = TestCluster::start().await;
    let main = create_tables(&cluster, "shop").await;
    let reader = main.connect_client().await;
    let clients = join_all(requests.iter().map(|_| main.connect_client())).await;
    set_log_rate(&cluster, &main, "1").await;
    let commits = clients.into_iter().zip(requests);
    let commits: Vec<_> = commits
        .map(|(client, sql)| start_query(client, sql))
        .collect();
    sleep(OBSERVATION_TIME).await;
    for (commit, sql) in commits.iter().zip(requests) {
        assert!(!commit.is_finished(), "{sql} ended without a quorum");
    }
    assert_eq!(query_i64(&reader, "SELECT count(*) FROM copies").await, 0);
    set_log_rate(&cluster, &main, "0").await;
    assert_eq!(try_join_all(commits).await.unwrap(), [""; 4]);
    assert_eq!(query_i64(&reader, "SELECT count(*) FROM copies").await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn locks_are_kept_where_early_release_does_not_apply() {
    const UPDATE: &str = "UPDATE counters SET value = value + 1 WHERE id = 1";
    let cases = [
        ("false", UPDATE.to_owned()),
        (
            "true",
            format!("{UPDATE}; CREATE TABLE IF NOT EXISTS created ()"),
        ),
        (
            "true",
            format!("DO 'BEGIN {UPDATE}; EXCEPTION WHEN OTHERS THEN NULL; END'"),
        ),
    ];
    let cluster = TestCluster::start().await;
    let checks = cases
        .iter()
        .enumerate()
        .map(async |(index, (setting, write))| {
            let main = create_tables(&cluster, &format!("shop{index}")).await;
            configure_tenant(&cluster, &main, &["--early-lock-release", setting]).await;
            let reader = main.connect_client().await;
            let writes = start_contended_writes(&cluster, &main, write).await;
            sleep(OBSERVATION_TIME).await;
            assert_eq!(query_i64(&reader, READ_HOT_ROW).await, 1, "{write}");
            set_log_rate(&cluster, &main, "0").await;
            try_join_all(writes).await.unwrap();
            let sql = "SELECT value FROM counters WHERE id = 1";
            assert_eq!(query_text(&reader, sql).await, "2", "{write}");
        });
    join_all(checks).await;
}

/// Writers increment one row, readers record the highest value that they see, and the compute host
/// is killed, which loses every pending commit.
#[tokio::test(flavor = "multi_thread")]
async fn every_observed_value_of_a_hot_row_survives_a_crash() {
    const QUERIES: [&str; 4] = [
        "UPDATE counters SET value = value + 1 WHERE id = 1 RETURNING value",
        "UPDATE counters SET value = value + 1 WHERE id = 1 RETURNING value",
        "SELECT value FROM counters WHERE id = 1",
        "SELECT max(value) FROM counters WHERE id < 5 OR key < 5",
    ];
    let cluster = TestCluster::start().await;
    let main = create_tables(&cluster, "shop").await;
    for _ in 0..3 {
        let monitor = main.connect_client().await;
        let target = query_i64(&monitor, QUERIES[2]).await + 500;
        let mut clients = Vec::new();
        for sql in QUERIES.repeat(6) {
            let client = main.connect_client().await;
            clients.push(tokio::spawn(async move {
                let mut highest_value = 0;
                while let Ok(row) = client.query_one(sql, &[]).await {
                    let value: i32 = row.get(0);
                    assert!(value >= highest_value, "{sql} went backward");
                    highest_value = value;
                }
                highest_value
            }));
        }
        let has_run = async || query_i64(&monitor, QUERIES[2]).await >= target;
        wait_until("the writers have run", has_run).await;
        set_log_rate(&cluster, &main, "1").await;
        sleep(Duration::from_millis(300)).await;
        cluster.kill_node("compute-1");
        let values = futures::future::try_join_all(clients).await.unwrap();
        cluster.start_node("compute-1").await;
        set_log_rate(&cluster, &main, "0").await;
        let value = query_i64(&main.wait_for_connection().await, QUERIES[2]).await;
        let highest_value = values.into_iter().max().unwrap();
        assert!(
            value >= highest_value.into(),
            "{highest_value} was observed, and {value} survived"
        );
    }
}
