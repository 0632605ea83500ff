//! An acknowledged commit survives the loss of nodes, and nothing commits without a quorum.

use std::time::Duration;

use bench::ledger::{Depth, Ledger, LoadOptions};
use test_cluster::{
    Branch, Client, TestCluster, get_current_time, query_i64, try_connect, wait_until,
};
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::NoTls;

const LOAD: LoadOptions = LoadOptions {
    zipf_exponent: 0.99,
    rate: Some(2000.0),
    is_interactive: false,
};
/// Several lease durations, so that both sides of the lease's expiry are observed.
const STALL_TIME: Duration = Duration::from_secs(8);
const READ_TIMEOUT: Duration = Duration::from_millis(300);

/// Kills `names` in the middle of a load, and returns an instant at which the load was running.
async fn kill_during_load(
    cluster: &TestCluster,
    main: &Branch,
    ledger: &Ledger,
    names: &[&str],
) -> jiff::Timestamp {
    let expected = ledger.count_acknowledged() + 3000;
    let load = ledger.start_load(&main.url, LOAD).await.unwrap();
    wait_until("the load has run", async || {
        ledger.count_acknowledged() >= expected
    })
    .await;
    let time = get_current_time();
    for name in names {
        cluster.kill_node(name);
    }
    // The writers lose their connections, so errors are expected.
    let _ = load.stop_writers().await;
    time
}

async fn check_loss_of_three_disks(log_node: &str) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("ledger").await;
    let ledger = Ledger::create(&main.url, 2000, 16).await.unwrap();
    // Nothing of the load is archived, so the two remaining log nodes are its only source.
    cluster
        .inject_faults(&["--outage", "--method=PUT", "--prefix=log/"])
        .await;
    let names = [log_node, "page-1", "compute-1"];
    let time = kill_during_load(&cluster, &main, &ledger, &names).await;
    for name in names {
        cluster.wipe_node(name);
    }
    cluster.clear_faults().await;
    for name in names {
        cluster.start_node(name).await;
    }
    ledger
        .check_and_reconcile(&main.wait_for_connection().await)
        .await
        .unwrap();
    let copy = cluster.restore_branch(&main, time).await;
    ledger
        .check_copy(&copy.connect_client().await, time, Depth::Full)
        .await
        .unwrap();

    // The branch takes new commits, which are durable in turn.
    kill_during_load(&cluster, &main, &ledger, &["compute-1"]).await;
    cluster.start_node("compute-1").await;
    ledger
        .check_and_reconcile(&main.wait_for_connection().await)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_survive_the_loss_of_compute_page_node_and_log_1() {
    check_loss_of_three_disks("log-1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_survive_the_loss_of_compute_page_node_and_log_2() {
    check_loss_of_three_disks("log-2").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_survive_the_loss_of_compute_page_node_and_log_3() {
    check_loss_of_three_disks("log-3").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_survive_the_kill_of_every_process() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("ledger").await;
    let ledger = Ledger::create(&main.url, 2000, 16).await.unwrap();
    let names = [
        "log-1",
        "log-2",
        "log-3",
        "object-store",
        "page-1",
        "compute-1",
        "controller-1",
        "proxy-1",
    ];
    for _ in 0..2 {
        let time = kill_during_load(&cluster, &main, &ledger, &names).await;
        cluster.start_all_nodes().await;
        ledger
            .check_and_reconcile(&main.wait_for_connection().await)
            .await
            .unwrap();
        let copy = cluster.restore_branch(&main, time).await;
        ledger
            .check_copy(&copy.connect_client().await, time, Depth::Full)
            .await
            .unwrap();
    }
}

/// Commits are on log-1 and log-2 only. log-1 loses its disk and log-2 is down. If log-1 voted, it
/// would form a quorum with log-3, and neither has those commits.
#[tokio::test(flavor = "multi_thread")]
async fn wiped_log_node_does_not_vote() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("ledger").await;
    let ledger = Ledger::create(&main.url, 2000, 16).await.unwrap();
    cluster
        .inject_faults(&["--outage", "--method=PUT", "--prefix=log/"])
        .await;
    cluster.kill_node("log-3");
    let names = ["log-1", "log-2", "page-1", "compute-1"];
    kill_during_load(&cluster, &main, &ledger, &names).await;
    cluster.clear_faults().await;
    for name in ["log-1", "page-1", "compute-1"] {
        cluster.wipe_node(name);
        cluster.start_node(name).await;
    }
    cluster.start_node("log-3").await;

    let deadline = Instant::now() + 2 * STALL_TIME;
    while Instant::now() < deadline {
        let connection = timeout(STALL_TIME, try_connect(&main.url)).await;
        assert!(
            !matches!(connection, Ok(Ok(_))),
            "a compute started with one true member"
        );
        sleep(READ_TIMEOUT).await;
    }
    let restore = cluster.try_restore_branch(&main, get_current_time()).await;
    assert!(
        restore.is_err(),
        "a restore reached the head with one true member"
    );

    cluster.start_node("log-2").await;
    ledger
        .check_and_reconcile(&main.wait_for_connection().await)
        .await
        .unwrap();
}

/// Panics if `reader` sees a row. A read that stalls or fails sees nothing.
async fn assert_no_row_is_visible(reader: &Client) -> bool {
    match timeout(
        READ_TIMEOUT,
        reader.query_one("SELECT count(*) FROM items", &[]),
    )
    .await
    {
        Ok(Ok(row)) => {
            assert_eq!(
                row.get::<_, i64>(0),
                0,
                "a commit is visible without a quorum"
            );
            true
        }
        Ok(Err(_)) | Err(_) => false,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_commit_is_acknowledged_or_visible_with_two_log_nodes_paused() {
    // Each case: the statements before the pause, the one that commits, and whether to cancel it.
    let cases = [
        ("BEGIN; INSERT INTO items VALUES (0)", "COMMIT", false),
        ("BEGIN; INSERT INTO items VALUES (1)", "COMMIT", true),
        (
            "SET synchronous_commit = off; BEGIN; INSERT INTO items VALUES (2)",
            "COMMIT",
            false,
        ),
        (
            "SET synchronous_commit = off; BEGIN; INSERT INTO items VALUES (3)",
            "COMMIT",
            true,
        ),
        (
            "BEGIN; SET LOCAL synchronous_commit = local; INSERT INTO items VALUES (4)",
            "COMMIT",
            false,
        ),
        (
            "SET synchronous_commit = off",
            "INSERT INTO items VALUES (5)",
            false,
        ),
        (
            "SET statement_timeout = '500ms'",
            "INSERT INTO items VALUES (6)",
            false,
        ),
        (
            "",
            "DO $$BEGIN SET synchronous_commit = off; INSERT INTO items VALUES (7); COMMIT; END$$",
            false,
        ),
    ];
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let reader = main.connect_client().await;
    reader
        .batch_execute("CREATE TABLE items (id integer)")
        .await
        .unwrap();
    let mut writers = Vec::new();
    for (preparation, _, _) in cases {
        let writer = main.connect_client().await;
        writer.batch_execute(preparation).await.unwrap();
        writers.push(writer);
    }
    // Renews the lease, so that the commits below reach their wait for the quorum.
    assert_eq!(query_i64(&reader, "SELECT count(*) FROM items").await, 0);
    cluster.pause_node("log-1");
    cluster.pause_node("log-2");

    let mut cancel_tokens = Vec::new();
    let mut commits = Vec::new();
    for (writer, (_, statement, is_cancelled)) in writers.into_iter().zip(cases) {
        cancel_tokens.extend(is_cancelled.then(|| writer.cancel_token()));
        commits.push(tokio::spawn(async move {
            let result = writer.batch_execute(statement).await;
            result.map(|()| Instant::now())
        }));
    }
    let deadline = Instant::now() + STALL_TIME;
    let mut answered_read_count = 0;
    while Instant::now() < deadline {
        sleep(Duration::from_millis(50)).await;
        for token in &cancel_tokens {
            let _ = timeout(READ_TIMEOUT, token.cancel_query(NoTls)).await;
        }
        answered_read_count += usize::from(assert_no_row_is_visible(&reader).await);
    }
    eprintln!("{answered_read_count} reads were answered before the lease expired");

    let resumed_at = Instant::now();
    cluster.resume_node("log-1");
    cluster.resume_node("log-2");
    let mut acknowledged_ids = Vec::new();
    for (id, commit) in commits.into_iter().enumerate() {
        if let Ok(acknowledged_at) = commit.await.unwrap() {
            assert!(
                acknowledged_at > resumed_at,
                "{:?} was acknowledged without a quorum",
                cases[id]
            );
            acknowledged_ids.push(id);
        }
    }
    cluster.restart_node("compute-1").await;
    let client = main.wait_for_connection().await;
    for id in acknowledged_ids {
        let sql = format!("SELECT count(*) FROM items WHERE id = {id}");
        assert_eq!(
            query_i64(&client, &sql).await,
            1,
            "{:?} was lost",
            cases[id]
        );
    }
    client
        .batch_execute("INSERT INTO items VALUES (100)")
        .await
        .unwrap();
}
