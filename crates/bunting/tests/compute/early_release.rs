//! Early lock release shows no client a commit that is not durable, and delays no other reader.
//!
//! A log rate limit of one byte per second holds back commits while the read lease stays valid.

use std::time::Duration;

use test_cluster::{Branch, Client, TestCluster, query_i64, query_text, wait_until};
use tokio::{task::JoinHandle, time::sleep};
use tokio_postgres::error::SqlState;

use crate::configure_tenant;

const OBSERVATION_TIME: Duration = Duration::from_secs(2);
const SCHEMA: &str = "
    CREATE TABLE counters (id integer PRIMARY KEY, value integer NOT NULL, key integer UNIQUE);
    INSERT INTO counters SELECT id, 0, id FROM generate_series(1, 10000) id;
    CREATE VIEW counter_view AS SELECT * FROM counters;
    CREATE FUNCTION read_counter() RETURNS integer STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT value FROM counters WHERE id = 1); END';
    CREATE TABLE labels AS SELECT 1 AS id, 'old' AS label;
    CREATE FUNCTION get_label(labels) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN $1.label; END';
    CREATE INDEX ON labels (get_label(labels));
    CREATE TABLE events (id integer PRIMARY KEY);
    CREATE UNLOGGED TABLE copies (value integer);
    CREATE TABLE unrelated AS SELECT 7 AS value";
const READ_HOT_ROW: &str = "SELECT count(*) FROM counters WHERE id = 1 AND value = 0 AND key = 1";

async fn create_tables(cluster: &TestCluster, tenant: &str) -> Branch {
    let main = cluster.create_tenant(tenant).await;
    let client = main.connect_client().await;
    client.batch_execute(SCHEMA).await.unwrap();
    client.batch_execute("VACUUM ANALYZE").await.unwrap();
    main
}

async fn set_log_rate(cluster: &TestCluster, branch: &Branch, rate: &str) {
    let command = ["tenant", "set", &branch.tenant, "--log-rate", rate];
    cluster.run_command(&command).await;
}

/// The task returns the first value of the result, or the error's text.
async fn start_query(branch: &Branch, sql: &str) -> JoinHandle<String> {
    let (client, sql) = (branch.connect_client().await, sql.to_owned());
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
    match reader.query_one(READ_HOT_ROW, &[]).await {
        Ok(row) => assert_eq!(row.get::<_, i64>(0), 1, "a pending commit is visible"),
        Err(error) => {
            assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED), "{error:?}");
            return true;
        }
    }
    false
}

/// Stalls the log, and starts two instances of `write`, of which one waits for the other's lock.
async fn start_contended_writes(
    cluster: &TestCluster,
    main: &Branch,
    write: &str,
) -> (Client, [JoinHandle<String>; 2]) {
    let reader = main.connect_client().await;
    let setting = "SET statement_timeout = '2s'";
    reader.batch_execute(setting).await.unwrap();
    set_log_rate(cluster, main, "1").await;
    let writes = [
        start_query(main, write).await,
        start_query(main, write).await,
    ];
    (reader, writes)
}

/// While `write` is pending on row 1, each of `dependent` must wait and each of `independent` must
/// not. Both hold pairs of a query and its expected result.
async fn check_pending_commit(
    cluster: &TestCluster,
    tenant: &str,
    write: &str,
    dependent: &[(&str, &str)],
    independent: &[(&str, &str)],
) {
    let main = create_tables(cluster, tenant).await;
    let (reader, writes) = start_contended_writes(cluster, &main, write).await;
    let is_pending = async || is_hot_row_pending(&reader).await;
    wait_until("the first writer has released its locks", is_pending).await;
    let mut queries = Vec::new();
    for (sql, _) in dependent {
        queries.push(start_query(&main, sql).await);
    }
    for (sql, expected) in independent {
        let query = start_query(&main, sql).await;
        wait_until(sql, async || query.is_finished()).await;
        assert_eq!(query.await.unwrap(), *expected, "{sql}");
    }
    sleep(OBSERVATION_TIME).await;
    for (query, (sql, _)) in queries.iter().zip(dependent) {
        assert!(!query.is_finished(), "{sql} ended during {write}");
    }
    let is_acknowledged = writes.iter().any(JoinHandle::is_finished);
    assert!(!is_acknowledged, "{write} ended without a quorum");

    set_log_rate(cluster, &main, "0").await;
    for (query, (sql, expected)) in queries.into_iter().zip(dependent) {
        assert_eq!(query.await.unwrap(), *expected, "{sql}");
    }
    for write in writes {
        assert_eq!(write.await.unwrap(), "");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_readers_of_a_pending_row_version_wait() {
    let dependent = [
        ("SELECT value FROM counters WHERE id = 1", "5"),
        (
            "SELECT count(*) FROM counters WHERE id = 1 AND value = 0",
            "0",
        ),
        (
            "SELECT 1 / (value - 5) FROM counters WHERE id = 1",
            "division by zero",
        ),
        ("SELECT sum(value) FROM counters", "5"),
        (
            "SELECT sum(value) FROM counters WHERE id = 1 OR key = 2",
            "5",
        ),
        ("SELECT (SELECT value FROM counter_view WHERE id = 1)", "5"),
        ("SELECT read_counter()", "5"),
        ("SELECT count(*) FROM counters WHERE ctid = '(0,1)'", "0"),
        ("SELECT id FROM events", "1"),
        (
            "SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT id FROM events WHERE id = 1",
            "1",
        ),
        (
            "SET force_parallel_mode = on; SELECT sum(value) FROM counters",
            "5",
        ),
        (
            "BEGIN; DECLARE c CURSOR FOR SELECT value FROM counters WHERE id = 1; FETCH c",
            "5",
        ),
        (
            "BEGIN; SELECT value FROM counters WHERE id = 1 FOR KEY SHARE",
            "5",
        ),
        (
            "BEGIN; UPDATE counters SET value = 9 WHERE value = 0 AND id = 1",
            "",
        ),
        (
            "INSERT INTO events VALUES (1)",
            r#"duplicate key value violates unique constraint "events_pkey""#,
        ),
        (
            "INSERT INTO copies SELECT value FROM counters WHERE id = 1",
            "",
        ),
        ("SELECT pg_current_snapshot() IS NOT NULL", "t"),
        ("SELECT pg_xact_status('3') IS DISTINCT FROM 'aborted'", "t"),
        (
            "COPY (SELECT FROM counters WHERE false) TO STDOUT",
            "unexpected message from server",
        ),
    ];
    let independent = [
        ("SELECT value FROM counters WHERE id = 2", "0"),
        (
            "SELECT sum(value) FROM counter_view WHERE id BETWEEN 2 AND 20",
            "0",
        ),
        ("SELECT count(*) FROM copies", "0"),
        ("BEGIN; SELECT value FROM unrelated; COMMIT", "7"),
        ("BEGIN; UPDATE unrelated SET value = 8 RETURNING value", "8"),
    ];
    let write = "UPDATE counters SET value = 5 WHERE id = 1 AND value = 0;
                 INSERT INTO events VALUES (1) ON CONFLICT DO NOTHING";
    let cluster = TestCluster::start().await;
    check_pending_commit(&cluster, "shop", write, &dependent, &independent).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_of_a_table_wait_for_a_pending_removal() {
    let writes = [
        "DELETE FROM counters WHERE id = 1",
        "UPDATE counters SET key = -1 WHERE key = 1",
        "UPDATE counter_view SET key = -1 WHERE key = 1",
        "INSERT INTO counters VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET key = -1",
        "MERGE INTO counters USING (SELECT 1 AS i) s ON id = i WHEN MATCHED THEN DELETE",
    ];
    let dependent = [("SELECT count(value) FROM counters WHERE key = 1", "0")];
    let independent = [("SELECT value FROM unrelated", "7")];
    let cluster = TestCluster::start().await;
    let checks = writes.iter().enumerate().map(async |(index, write)| {
        let tenant = format!("shop{index}");
        check_pending_commit(&cluster, &tenant, write, &dependent, &independent).await;
    });
    futures::future::join_all(checks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn any_update_changes_the_key_of_an_index_on_the_whole_row() {
    let write = "UPDATE counters SET value = 5 WHERE id = 1; UPDATE labels SET label = 'new'";
    let read =
        "SET enable_seqscan = off; SELECT count(id) FROM labels WHERE get_label(labels) = 'old'";
    let cluster = TestCluster::start().await;
    check_pending_commit(&cluster, "shop", write, &[(read, "0")], &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn locks_are_kept_for_unknown_effects_and_with_the_setting_off() {
    const UPDATE: &str = "UPDATE counters SET value = value + 1 WHERE id = 1";
    let cases = [
        ("false", UPDATE.to_owned()),
        ("true", format!("{UPDATE}; NOTIFY channel")),
        ("true", format!("{UPDATE}; SELECT pg_notify('channel', '')")),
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
            let (reader, writes) = start_contended_writes(&cluster, &main, write).await;
            sleep(OBSERVATION_TIME).await;
            let setting = "RESET statement_timeout";
            reader.batch_execute(setting).await.unwrap();
            assert_eq!(query_i64(&reader, READ_HOT_ROW).await, 1, "{write}");
            set_log_rate(&cluster, &main, "0").await;
            futures::future::try_join_all(writes).await.unwrap();
            let sql = "SELECT value FROM counters WHERE id = 1";
            assert_eq!(query_text(&reader, sql).await, "2", "{write}");
        });
    futures::future::join_all(checks).await;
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
