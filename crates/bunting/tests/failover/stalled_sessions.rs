//! A client does not wait for ever for a paused host or a missing log quorum.

use crate::{sessions::wait_for_row, workload::configure_cluster};
use local_cluster::ProcessId;
use std::time::Duration;
use test_cluster::{Signal, TestCluster, query_i64, wait_until};
use tokio::{
    io::AsyncReadExt,
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_postgres::{NoTls, error::SqlState};

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

#[tokio::test(flavor = "multi_thread")]
async fn session_on_a_paused_host_ends_at_the_failover() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let session = main.connect_client().await;
    let details = cluster.show_running_branch(&main).await;
    // The host admits this client, but no backend receives its socket.
    let postmaster = ProcessId::find(details["compute"]["pid"].as_i64().unwrap() as i32);
    postmaster.unwrap().send_signal(Signal::STOP).unwrap();
    let url = main.url.clone();
    let login = tokio::spawn(async move { tokio_postgres::connect(&url, NoTls).await.map(drop) });
    sleep(Duration::from_secs(1)).await;
    cluster.pause_node(details["compute"]["host"].as_str().unwrap());
    main.wait_for_connection().await;
    let result = timeout(REPLY_TIMEOUT, session.batch_execute("SELECT")).await;
    result.expect("the session hangs").unwrap_err();
    assert!(
        timeout(REPLY_TIMEOUT, login).await.is_ok(),
        "the login hangs"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_timeout_and_cancel_end_a_read_without_a_log_quorum() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let connect = || main.connect_client();
    let (timed, waiting, running, unlimited) =
        tokio::join!(connect(), connect(), connect(), connect());
    timed
        .batch_execute("SET statement_timeout = '1s'")
        .await
        .unwrap();
    let cancel = async |client: &test_cluster::Client| {
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let lose_quorum = async {
        wait_for_row(&unlimited, "pg_stat_activity WHERE wait_event = 'PgSleep'").await;
        cluster.kill_node("log-1");
        cluster.kill_node("log-2");
        // A cancel request between two statements has no effect.
        cancel(&unlimited).await;
        // Outlasts the read lease, and the proxy's timeout for a cancel request.
        sleep(Duration::from_secs(3)).await;
        cancel(&running).await;
        let time_out = async {
            let read = |client| {
                timeout(
                    REPLY_TIMEOUT,
                    test_cluster::Client::batch_execute(client, "SELECT"),
                )
            };
            let cancel_read = async {
                sleep(Duration::from_secs(2)).await;
                cancel(&waiting).await;
            };
            let (first, second, ()) = tokio::join!(read(&timed), read(&waiting), cancel_read);
            for result in [first, second] {
                let error = result.expect("the read hangs").unwrap_err();
                assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED), "{error:?}");
            }
            wait_until("the cancelled session ends", async || running.is_closed()).await;
            cluster.start_node("log-1").await;
        };
        let (result, ()) = tokio::join!(unlimited.batch_execute("SELECT"), time_out);
        result.unwrap();
    };
    let (result, ()) = tokio::join!(running.batch_execute("SELECT pg_sleep(100)"), lose_quorum);
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_request_in_a_short_stall_reaches_its_statement() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (client, preparer, waiter, holder) = tokio::join!(
        main.connect_client(),
        main.connect_client(),
        main.connect_client(),
        main.connect_client()
    );
    let pipelined_client = main.connect_client().await;
    let lock = "CREATE TABLE orders (); COMMIT; BEGIN; LOCK orders";
    holder.batch_execute(lock).await.unwrap();
    cluster.kill_node("log-1");
    cluster.pause_node("log-2");
    // Outlasts the read lease.
    sleep(Duration::from_secs(1)).await;
    let cancel = async {
        sleep(Duration::from_secs(2)).await;
        for session in [&pipelined_client, &client, &preparer, &waiter] {
            session.cancel_token().cancel_query(NoTls).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        cluster.resume_node("log-2");
    };
    let send_in_second_write = async {
        sleep(Duration::from_millis(200)).await;
        pipelined_client.batch_execute("SELECT pg_sleep(10)").await
    };
    let (begin_result, pipelined_result, result, preparation, lock_wait, ()) = tokio::join!(
        pipelined_client.batch_execute("BEGIN"),
        send_in_second_write,
        client.batch_execute("SELECT pg_sleep(10)"),
        preparer.prepare("SELECT 1"),
        timeout(
            test_cluster::WAIT_TIMEOUT,
            waiter.batch_execute("TABLE orders")
        ),
        cancel
    );
    for error in [
        begin_result.and(pipelined_result).unwrap_err(),
        result.unwrap_err(),
        preparation.unwrap_err(),
        lock_wait.expect("the lock wait continues").unwrap_err(),
    ] {
        assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_request_in_a_short_stall_leaves_a_pipelined_statement_in_its_transaction() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let connect = || main.connect_client();
    let (client, read_only_client, savepoint_client) =
        tokio::join!(connect(), connect(), connect());
    let schema = "CREATE TABLE orders AS SELECT 1 AS id; CREATE TABLE items ()";
    client.batch_execute(schema).await.unwrap();
    let insert = "BEGIN; SAVEPOINT latest; INSERT INTO items DEFAULT VALUES";
    savepoint_client.batch_execute(insert).await.unwrap();
    cluster.kill_node("log-1");
    cluster.pause_node("log-2");
    // Outlasts the read lease.
    sleep(Duration::from_secs(1)).await;
    let cancel = async {
        sleep(Duration::from_secs(1)).await;
        for session in [&client, &read_only_client, &savepoint_client] {
            session.cancel_token().cancel_query(NoTls).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        cluster.resume_node("log-2");
    };
    // Each client sends all requests before the first response. Any of them may fail, and a longer stall ends the session.
    let (.., commit_result, ()) = tokio::join!(
        biased;
        client.batch_execute("BEGIN"),
        client.batch_execute("DELETE FROM orders"),
        client.batch_execute("ROLLBACK"),
        read_only_client.batch_execute("SET default_transaction_read_only = on"),
        read_only_client.batch_execute("DELETE FROM orders"),
        savepoint_client.batch_execute("SAVEPOINT latest"),
        savepoint_client.batch_execute("DELETE FROM items"),
        savepoint_client.batch_execute("ROLLBACK TO latest"),
        savepoint_client.batch_execute("COMMIT"),
        cancel
    );
    let observer = main.wait_for_connection().await;
    assert_eq!(query_i64(&observer, "SELECT count(*) FROM orders").await, 1);
    if commit_result.is_ok() {
        assert_eq!(query_i64(&observer, "SELECT count(*) FROM items").await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn completed_cancel_request_reaches_no_later_statement_after_a_pause_of_the_host() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let observer = main.connect_client().await;
    let port = main
        .url
        .parse::<tokio_postgres::Config>()
        .unwrap()
        .get_ports()[0];
    let cancel = async {
        wait_for_row(&observer, "pg_stat_activity WHERE wait_event = 'advisory'").await;
        cluster.pause_node("compute-1");
        let mut socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        let token = client.cancel_token();
        token.cancel_query_raw(&mut socket, NoTls).await.unwrap();
        // The end of the connection tells a client that its request has no further effect.
        socket.read_to_end(&mut Vec::new()).await.unwrap();
        cluster.resume_node("compute-1");
        let unlock = "SELECT pg_sleep(1); SELECT pg_advisory_unlock(1)";
        observer.batch_execute(unlock).await.unwrap();
    };
    let lock = "SELECT pg_advisory_lock(1)";
    observer.batch_execute(lock).await.unwrap();
    let (result, ()) = tokio::join!(client.batch_execute(lock), cancel);
    // So long a pause may end the session.
    let code = result.err().and_then(|error| error.code().cloned());
    assert_ne!(code, Some(SqlState::QUERY_CANCELED));
}

#[tokio::test(flavor = "multi_thread")]
async fn session_of_a_killed_backend_ends_while_its_proxy_is_paused() {
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    let backend = ProcessId::find(query_i64(&client, "SELECT pg_backend_pid()").await as i32);
    cluster.pause_node("proxy-1");
    backend.unwrap().send_signal(Signal::KILL).unwrap();
    let result = timeout(REPLY_TIMEOUT, client.batch_execute("SELECT pg_sleep(100)")).await;
    result.expect("the session hangs").unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn session_of_a_killed_backend_ends_while_its_host_is_paused() {
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    let backend = ProcessId::find(query_i64(&client, "SELECT pg_backend_pid()").await as i32);
    cluster.pause_node("compute-1");
    backend.unwrap().send_signal(Signal::KILL).unwrap();
    wait_until("the session ends", async || client.is_closed()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_on_a_paused_host_end_after_a_restart_of_their_proxy() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let sessions = [main.connect_client().await, main.connect_client().await];
    let details = cluster.show_running_branch(&main).await;
    cluster.restart_node("proxy-1").await;
    wait_until("the proxy has the sessions", async || {
        cluster
            .read_metric("proxy-1", "bunting_proxy_adopted_sessions_total")
            .await
            >= 2.0
    })
    .await;
    sessions[0].batch_execute("SELECT").await.unwrap();
    cluster.pause_node(details["compute"]["host"].as_str().unwrap());
    for session in sessions {
        let result = timeout(test_cluster::WAIT_TIMEOUT, session.batch_execute("SELECT")).await;
        result.expect("the session hangs").unwrap_err();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: only paused processes have the session's socket")]
async fn session_on_a_paused_host_ends_if_its_proxy_restarts_during_the_pause() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let session = main.connect_client().await;
    let details = cluster.show_running_branch(&main).await;
    cluster.kill_node("proxy-1");
    cluster.pause_node(details["compute"]["host"].as_str().unwrap());
    cluster.start_node("proxy-1").await;
    main.wait_for_connection().await;
    let result = timeout(REPLY_TIMEOUT, session.batch_execute("SELECT")).await;
    result
        .expect("known issue: only paused processes have the session's socket")
        .unwrap_err();
}
