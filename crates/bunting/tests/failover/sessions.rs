//! What an open session sees of moves, fences, cancel requests and a paused controller.

use crate::{
    frozen_host::create_public_directory, internal_api::get_spec,
    partial_failures::compile_library, workload::configure_cluster,
};
use futures::future::join_all;
use rpc::controller::BranchSelector;
use std::time::Duration;
use test_cluster::{
    Branch, Client, TestCluster, connect_client, get_current_time, query_i64, try_connect,
    wait_until,
};
use tokio::time::{sleep, timeout};
use tokio_postgres::{NoTls, SimpleQueryMessage, error::SqlState};

async fn get_compute_host(cluster: &TestCluster, branch: &Branch) -> String {
    let details = cluster.show_running_branch(branch).await;
    details["compute"]["host"].as_str().unwrap().to_owned()
}

/// Returns a time before the mistake, and the session that holds the lock.
async fn make_mistake_and_lock_its_row(branch: &Branch) -> (String, Client) {
    let client = branch.connect_client().await;
    let setup =
        "CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items VALUES (1, 5)";
    client.batch_execute(setup).await.unwrap();
    let since = get_current_time().to_string();
    for sql in [
        "UPDATE items SET price = 0",
        "BEGIN; SELECT FROM items FOR UPDATE",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    (since, client)
}

pub async fn wait_for_row(observer: &Client, source: &str) {
    let sql = format!("SELECT count(*) FROM {source}");
    wait_until(source, async || query_i64(observer, &sql).await > 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_session_ends_after_its_compute_is_fenced() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let listener = main.connect_client().await;
    listener.batch_execute("LISTEN orders").await.unwrap();
    // The proxy would end the session too.
    cluster.restart_node("proxy-1").await;
    let host = get_compute_host(&cluster, &main).await;
    // PostgreSQL logs up to two periodic records after its start, which would reveal the fence.
    sleep(Duration::from_secs(35)).await;
    cluster.pause_node(&host);
    // A connection attempt would queue a request that makes the paused host renew its lease.
    let selector = BranchSelector::Id(
        cluster.show_branch(&main).await["branch_id"]
            .as_str()
            .unwrap()
            .parse()
            .unwrap(),
    );
    wait_until("the catalog names the other host", async || {
        get_spec(&cluster, "controller-1", "shop", selector.clone())
            .await
            .host
            .name
            != host
    })
    .await;
    cluster
        .run_command(&["compute", "restart", "shop", "main"])
        .await;
    cluster.resume_node(&host);
    wait_until("the listener's session ends", async || listener.is_closed()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn move_lets_a_transaction_that_has_just_begun_commit() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let run_transactions = async {
        while client.batch_execute("BEGIN").await.is_ok() {
            client
                .batch_execute("SELECT pg_sleep(0.8); COMMIT")
                .await
                .unwrap();
        }
    };
    let move_compute = || cluster.run_command(&["compute", "move", "shop", "main"]);
    tokio::join!(run_transactions, move_compute());

    // A login that arrives while the move waits for a transaction reaches the next host.
    let (client, probe) = (main.connect_client().await, main.connect_client().await);
    let run_transactions =
        async { while client.batch_execute("SELECT pg_sleep(2)").await.is_ok() {} };
    let log_in = async {
        wait_until("the move ends sessions", async || {
            probe.batch_execute("SELECT").await.is_err()
        })
        .await;
        main.connect_client()
            .await
            .batch_execute("SELECT")
            .await
            .unwrap();
    };
    tokio::join!(run_transactions, log_in, move_compute());
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_controller_loses_the_locks_of_its_undo() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (since, blocker) = make_mistake_and_lock_its_row(&main).await;
    let client = main.connect_client().await;
    let arguments = ["undo", "shop", "--since", &since, "--until=now", "--apply"];
    let update = async {
        wait_for_row(&client, "pg_locks WHERE NOT granted").await;
        cluster.pause_node("controller-1");
        blocker.batch_execute("ROLLBACK").await.unwrap();
        let sql = "SET lock_timeout = '50s'; BEGIN; LOCK items; COMMIT";
        client.batch_execute(sql).await.unwrap();
    };
    tokio::select! {
        () = update => {}
        Ok(result) = cluster.try_run(&arguments) => panic!("the undo has ended with {result}"),
    }
    cluster.resume_node("controller-1");
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_request_needs_neither_a_log_quorum_nor_the_object_store() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.connect_client().await;
    let host = cluster.add_node("compute-host").await;
    let arguments = ["compute", "move", "shop", "main", "--to", &host];
    wait_until("the branch moves", async || {
        cluster.try_run(&arguments).await.is_ok()
    })
    .await;
    let (client, observer) = (main.connect_client().await, main.connect_client().await);
    // Records when the cancel arrives, because the reply waits for the log quorum.
    let sql = "DO $$ BEGIN PERFORM pg_sleep(50); EXCEPTION WHEN query_canceled THEN
        PERFORM set_config('test.cancelled_at', (extract(epoch FROM clock_timestamp()) * 1e6)::int8::text, false); END $$;
        SELECT current_setting('test.cancelled_at')";
    let cancel = async {
        wait_for_row(&observer, "pg_stat_activity WHERE wait_event = 'PgSleep'").await;
        cluster.inject_faults(&["--outage"]).await;
        let log_nodes = ["log-1", "log-2"];
        log_nodes.iter().for_each(|name| cluster.pause_node(name));
        // Outlasts the read lease.
        sleep(Duration::from_secs(2)).await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let resumed_at = get_current_time().as_microsecond();
        log_nodes.iter().for_each(|name| cluster.resume_node(name));
        resumed_at
    };
    let (cancelled_at, resumed_at) = tokio::join!(query_i64(&client, sql), cancel);
    assert!(cancelled_at < resumed_at);
    cluster.clear_faults().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_request_interrupts_its_statement_once() {
    let cluster = TestCluster::start().await;
    let directory = create_public_directory();
    let library = compile_library("slow_interrupts", directory.path());
    let environment = [
        ("LD_PRELOAD", library.as_str()),
        ("BUNTING_POSTGRES_VARIABLES", "LD_PRELOAD"),
    ];
    cluster.stop_node("compute-1").await;
    cluster
        .start_node_with_environment("compute-1", &environment)
        .await;
    let main = cluster.create_tenant("shop").await;
    let (client, observer) = (main.connect_client().await, main.connect_client().await);
    let sql = "DO $$ BEGIN PERFORM pg_sleep(600);
        EXCEPTION WHEN query_canceled THEN PERFORM pg_sleep(2); END $$";
    let cancel = async {
        wait_for_row(&observer, "pg_stat_activity WHERE wait_event = 'PgSleep'").await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    tokio::join!(client.batch_execute(sql), cancel).0.unwrap();
}

/// Checks that each result arrives whole, although no socket is read for `stall_duration`, and
/// `timeout_statement` ends its session meanwhile. Needs a runtime with one thread.
async fn check_last_results(urls: &[&str], timeout_statement: &str, stall_duration: Duration) {
    // Some of these results fill the buffers of the client and the proxy, but not the backend's.
    let row_counts = Vec::from_iter((2000..14_000).step_by(1000));
    let sessions = urls
        .iter()
        .flat_map(|url| row_counts.iter().map(move |count| (url, count)));
    let clients = sessions.map(async |(url, row_count)| (connect_client(url).await, row_count));
    let clients = join_all(clients).await;
    let queries = clients.iter().map(async |(client, row_count)| {
        let sql = format!(
            "{timeout_statement}; DO $$ BEGIN PERFORM pg_sleep(1); END $$;
            SELECT repeat('x', 999) FROM generate_series(1, {row_count})"
        );
        let messages = client.simple_query(&sql).await;
        let is_row = |message: &&_| matches!(message, SimpleQueryMessage::Row(_));
        let row_count = messages.map(|messages| messages.iter().filter(is_row).count());
        row_count.map_err(|error| format!("{error:?}"))
    });
    let (actual_counts, ()) = tokio::join!(join_all(queries), async {
        sleep(Duration::from_millis(200)).await;
        std::thread::sleep(stall_duration);
    });
    let expected_counts = row_counts.repeat(urls.len()).into_iter().map(Ok);
    assert_eq!(actual_counts, Vec::from_iter(expected_counts));
}

/// The sessions end after their sockets have probed a full receive window more than ten times.
#[tokio::test]
async fn relay_and_pool_deliver_a_last_result_after_a_long_stall() {
    let builder = TestCluster::builder().with_environment("BUNTING_ALWAYS_RELAY", true);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let urls = [&main.url, main.json["pooled_url"].as_str().unwrap()];
    let sql = "BEGIN; SET idle_in_transaction_session_timeout = '12s'";
    check_last_results(&urls, sql, Duration::from_secs(20)).await;
}

#[tokio::test]
async fn relay_answers_a_burst_and_delivers_a_last_result() {
    let builder = TestCluster::builder().with_environment("BUNTING_ALWAYS_RELAY", true);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let sql = "SET idle_session_timeout = '1s'";
    check_last_results(&[&main.url], sql, Duration::from_secs(12)).await;

    cluster
        .run_command(&["tenant", "set", "shop", "--max-connections=20"])
        .await;
    cluster.suspend_compute(&main).await;
    let connect = async |_| {
        timeout(test_cluster::WAIT_TIMEOUT, try_connect(&main.url))
            .await
            .unwrap()
            .err()
    };
    let mut errors = Vec::from_iter(join_all((0..300).map(connect)).await.into_iter().flatten());
    errors.retain(|error| error.code() != Some(&SqlState::TOO_MANY_CONNECTIONS));
    assert_eq!(errors.len(), 0, "{:?}", errors.first());
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_compute_host_fails_an_undo_and_a_change_of_settings() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (since, _blocker) = make_mistake_and_lock_its_row(&main).await;
    let observer = main.connect_client().await;
    let arguments = ["undo", "shop", "--since", &since, "--until=now", "--apply"];
    let undo = timeout(test_cluster::WAIT_TIMEOUT, cluster.try_run(&arguments));
    let (undo, change) = tokio::join!(undo, async {
        wait_for_row(&observer, "pg_locks WHERE NOT granted").await;
        cluster.pause_node("compute-1");
        cluster
            .try_run(&["tenant", "set", "shop", "--log-rate=100MB"])
            .await
    });
    cluster.resume_node("compute-1");
    assert!(
        matches!((&undo, &change), (Ok(Err(_)), Err(_))),
        "{undo:?}, {change:?}"
    );
}
