//! The writes of a cut-over's source that no guard of a table covers: DDL, large objects and `setval`.

use test_cluster::{Client, connect_client, query_i64, query_rows, query_text, wait_until};
use tokio_postgres::error::SqlState;

use crate::import::expect_refusal;
use crate::import_cut_over::{CREATE_PRICES, DELETE_PRICES, FollowedSource, expect_sqlstate};
use crate::import_follow::{connect_read_write, list_arguments, start_follower, start_import};

/// The event trigger draws a key for each DDL statement. `web` has grants of its own, and has passed one on.
const AUDITED_SCHEMA: &str = r"
CREATE TABLE audit (id serial PRIMARY KEY); CREATE SEQUENCE ids START 50;
CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit DEFAULT VALUES; END';
\c shop postgres
CREATE ROLE web LOGIN; GRANT EXECUTE ON FUNCTION lo_from_bytea TO web WITH GRANT OPTION;
SET ROLE web; GRANT EXECUTE ON FUNCTION lo_from_bytea TO shop; RESET ROLE;
CREATE EVENT TRIGGER log_ddl ON ddl_command_start EXECUTE FUNCTION log_ddl(); ALTER EVENT TRIGGER log_ddl ENABLE ALWAYS";

/// Everything that a write stop changes, except the guards of tables.
const READ_STATE: &str = "SELECT concat_ws(' ',
  ARRAY(SELECT (proname, proacl) FROM pg_proc WHERE proname ^@ 'lo' ORDER BY oid),
  ARRAY(SELECT (evtname, evtenabled) FROM pg_event_trigger ORDER BY oid),
  ARRAY(SELECT s FROM pg_sequence s WHERE seqrelid::regclass::text !~ 'marker' ORDER BY seqrelid),
  ARRAY(SELECT setconfig::text FROM pg_db_role_setting), (SELECT (last_value, is_called) FROM ids))";

const WRITE_LARGE_OBJECT: &str = "SELECT lo_from_bytea(0, 'invoice')";

async fn wait_for_lock_waiter(client: &Client, relation: &str) {
    let query = format!(
        "SELECT count(*) FROM pg_locks WHERE relation = '{relation}'::regclass AND NOT granted"
    );
    wait_until("the cut-over waits for a lock", async || {
        query_i64(client, &query).await > 0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_over_of_a_superuser_stops_read_write_sessions_until_it_fails_or_is_abandoned() {
    let schema = format!("{CREATE_PRICES}; {AUDITED_SCHEMA}");
    let source = FollowedSource::start_with_role("postgres", "", &schema).await;
    let expected_state = query_text(&source.client, READ_STATE).await;

    let tenant = source.connect_to_tenant().await;
    query_rows(&tenant, "BEGIN READ WRITE; ALTER SEQUENCE ids CACHE 1").await;
    let end_waiter = async {
        wait_for_lock_waiter(&tenant, "ids").await;
        let termination = "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation = 'ids'::regclass AND NOT granted";
        query_rows(&tenant, termination).await;
    };
    tokio::join!(
        source.expect_refusal(&["the source admits writes again"]),
        end_waiter
    );
    query_rows(&tenant, "ROLLBACK").await;
    let client = connect_client(&source.url).await;
    assert_eq!(query_text(&client, READ_STATE).await, expected_state);

    source.run_import("--cut-over").await;
    let owner_url = source.url.replace("postgres@", "shop@");
    let owner = &connect_read_write(&owner_url).await;
    for client in [owner, &connect_read_write(&source.url).await] {
        for sql in [DELETE_PRICES, "CREATE TABLE later ()"] {
            expect_sqlstate(client, sql, &SqlState::READ_ONLY_SQL_TRANSACTION).await;
        }
        let restart = "SELECT setval('ids', 1)";
        expect_sqlstate(client, restart, &SqlState::NUMERIC_VALUE_OUT_OF_RANGE).await;
    }
    let web_url = source.url.replace("postgres@", "web@");
    for client in [owner, &connect_read_write(&web_url).await] {
        let expected = &SqlState::INSUFFICIENT_PRIVILEGE;
        expect_sqlstate(client, WRITE_LARGE_OBJECT, expected).await;
    }
    let query = "SELECT (count(*), max(id)) FROM audit";
    assert_eq!(
        query_text(&source.connect_to_tenant().await, query).await,
        query_text(owner, query).await
    );

    let arguments = ["--from", &owner_url, "--abandon"];
    let expected = ["the role postgres has run --cut-over"];
    expect_refusal(&source.cluster, &arguments, &expected).await;
    source.run_import("--abandon").await;
    let client = connect_client(&owner_url).await;
    assert_eq!(query_text(&client, READ_STATE).await, expected_state);
    query_rows(&client, &format!("{DELETE_PRICES}; {WRITE_LARGE_OBJECT}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_over_of_a_superuser_stops_ddl_except_that_of_another_import() {
    let source = FollowedSource::start_with_role("postgres", "", CREATE_PRICES).await;
    source.run_import("--cut-over").await;
    let client = connect_read_write(&source.url).await;
    expect_sqlstate(&client, DELETE_PRICES, &SqlState::READ_ONLY_SQL_TRANSACTION).await;
    let [follow, cut_over, abandon] = ["--follow", "--cut-over", "--abandon"]
        .map(|mode| ["tenant", "import", "second", "--from", &source.url, mode]);
    let _follower = start_import(&source.cluster, &follow, "Following").await;
    source.cluster.run_command(&cut_over).await;
    source.run_import("--abandon").await;
    source.cluster.run_command(&abandon).await;
    let client = connect_client(&source.url.replace("postgres@", "shop@")).await;
    query_rows(&client, &format!("{DELETE_PRICES}; {WRITE_LARGE_OBJECT}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn source_admits_no_ddl_between_the_last_check_and_the_switch() {
    let schema = "CREATE TABLE orders (id serial PRIMARY KEY)";
    let source = FollowedSource::start_with_role("shop", "", schema).await;
    let tenant = source.connect_to_tenant().await;
    let lock = "BEGIN READ WRITE; ALTER SEQUENCE orders_id_seq CACHE 1";
    query_rows(&tenant, lock).await;
    let create_tables = async {
        // The copy of the sequences follows the comparison of the schemas.
        wait_for_lock_waiter(&tenant, "orders_id_seq").await;
        for client in [&source.client, &connect_client(&source.url).await] {
            let result = client.batch_execute("CREATE TABLE later ()").await;
            assert!(result.is_err(), "the source has admitted the table");
        }
        query_rows(&tenant, "ROLLBACK").await;
    };
    tokio::join!(source.run_import("--cut-over"), create_tables);
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_reconnects_after_the_loss_of_its_first_session() {
    let mut source = FollowedSource::start_with_role("shop", "", CREATE_PRICES).await;
    source.follower.kill().await.unwrap();
    let tenant = source.connect_to_tenant().await;
    query_rows(&tenant, "BEGIN READ WRITE; LOCK bunting_import.progress").await;
    // A cut-over ends the holder of the advisory lock.
    let end_session = async {
        let termination = "SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_locks
            WHERE relation = 'bunting_import.progress'::regclass AND mode = 'AccessShareLock' AND NOT granted";
        wait_until("the follower reads its position", async || {
            query_i64(&tenant, termination).await > 0
        })
        .await;
        query_rows(&tenant, "ROLLBACK").await;
    };
    tokio::join!(
        start_follower(&source.cluster, &source.url, "Following"),
        end_session
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_sessions_that_would_stay_writable() {
    let schema =
        format!("{CREATE_PRICES};\n\\c shop postgres\nCREATE ROLE web LOGIN; ALTER DATABASE shop OWNER TO web;
          GRANT CREATE ON DATABASE shop TO shop; GRANT ALL ON SCHEMA public TO shop");
    let source = FollowedSource::start_with_role("shop", "", &schema).await;
    let mut clients = Vec::new();
    for role in ["postgres@", "web@"] {
        clients.push(connect_client(&source.url.replace("shop@", role)).await);
    }
    let expected =
        "the new sessions of every role, the open sessions of postgres, the open sessions of web";
    source
        .expect_refusal(&["nothing was switched", expected, "--skip-unsupported"])
        .await;
    query_rows(&source.client, "INSERT INTO prices VALUES (2)").await;
    let arguments = list_arguments(&source.url, "--cut-over");
    source.cluster.run_command(&arguments).await;
}

/// Only a superuser can revoke the functions of large objects, and no privilege applies to one.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the source has admitted the large object")]
async fn source_admits_no_large_object_of_a_superuser() {
    let source = FollowedSource::start_with_role("postgres", "", CREATE_PRICES).await;
    source.run_import("--cut-over").await;
    let client = connect_read_write(&source.url).await;
    let result = client.batch_execute(WRITE_LARGE_OBJECT).await;
    assert!(result.is_err(), "the source has admitted the large object");
}
