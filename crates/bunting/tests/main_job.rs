//! Commits under load, and exact copies as of any instant.

use std::time::Duration;

use bench::ledger::{Depth, Ledger, LoadOptions, choose_instant};
use futures::{StreamExt, stream};
use test_cluster::{
    Branch, TestCluster, get_current_time, get_postgres_program, query_i64, query_rows, wait_until,
};
use tokio::process::Command;

const ACCOUNT_COUNT: i32 = 2000;
const WRITER_COUNT: usize = 8;
const RESTORE_COUNT: usize = 50;
const CONCURRENT_RESTORE_COUNT: usize = 4;
const LOAD: LoadOptions = LoadOptions {
    zipf_exponent: 0.99,
    rate: Some(1000.0),
    is_interactive: true,
};

async fn wait_for_commits(ledger: &Ledger, commit_count: usize) {
    let expected = ledger.count_acknowledged() + commit_count;
    let condition = format!("{commit_count} more commits are acknowledged");
    wait_until(&condition, async || ledger.count_acknowledged() >= expected).await;
}

async fn commit_transactions(ledger: &Ledger, branch: &Branch, commit_count: usize) {
    let load = ledger.start_load(&branch.url, LOAD).await.unwrap();
    wait_for_commits(ledger, commit_count).await;
    load.stop_writers().await.unwrap();
}

async fn check_restores_during_load(cluster: &TestCluster) {
    let main = cluster.create_tenant("ledger").await;
    let ledger = Ledger::create(&main.url, ACCOUNT_COUNT, WRITER_COUNT)
        .await
        .unwrap();
    let start = get_current_time();
    let load = ledger.start_load(&main.url, LOAD).await.unwrap();
    wait_for_commits(&ledger, 2000).await;
    let restores = stream::iter(0..RESTORE_COUNT).map(async |index| {
        // Every other instant is recent, so that its log is not archived yet.
        let now = get_current_time();
        let oldest = [start, now - Duration::from_millis(100)][index % 2];
        let time = choose_instant(oldest, now);
        let copy = cluster.restore_branch(&main, time).await;
        let result = ledger
            .check_copy(&copy.connect_client().await, time, Depth::Full)
            .await;
        result.unwrap_or_else(|error| panic!("{}: {error:?}", copy.json));
        cluster.suspend_compute(&copy).await;
    });
    restores
        .buffer_unordered(CONCURRENT_RESTORE_COUNT)
        .count()
        .await;
    load.stop_writers().await.unwrap();
    // The source is unchanged, as its running compute sees it and as storage does.
    ledger
        .check_and_reconcile(&main.connect_client().await)
        .await
        .unwrap();
    cluster.suspend_compute(&main).await;
    ledger
        .check_and_reconcile(&main.connect_client().await)
        .await
        .unwrap();
}

/// With `BUNTING_TEST_WEED` set, as `make test-seaweedfs` does, runs against SeaweedFS.
#[tokio::test(flavor = "multi_thread")]
async fn restores_during_load_hold_exactly_the_committed_prefix() {
    let Some(program) = std::env::var_os("BUNTING_TEST_WEED") else {
        return check_restores_during_load(&TestCluster::start().await).await;
    };
    let server = test_cluster::SeaweedFs::start(&program).await;
    let cluster = TestCluster::builder().with_seaweedfs(&server).start().await;
    check_restores_during_load(&cluster).await;
    cluster.run_command(&["verify", "ledger"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn branches_of_branches_diverge_independently() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("ledger").await;
    let ledger = Ledger::create(&main.url, ACCOUNT_COUNT, WRITER_COUNT)
        .await
        .unwrap();
    commit_transactions(&ledger, &main, 300).await;
    let mut branches = vec![(main, ledger)];
    // A chain of three, and a sibling of its first link. Even links are restored, odd ones branched.
    for (index, parent_index) in [0, 1, 2, 0].into_iter().enumerate() {
        let (parent, parent_ledger) = &branches[parent_index];
        let start = get_current_time();
        commit_transactions(parent_ledger, parent, 300).await;
        let (child, time) = if index % 2 == 0 {
            let time = choose_instant(start, get_current_time());
            (cluster.restore_branch(parent, time).await, time)
        } else {
            let child = cluster
                .create_branch(parent, &format!("child{index}"))
                .await;
            (child, get_current_time())
        };
        assert_eq!(child.json["parent"], parent.name);
        let prefixes = parent_ledger
            .check_copy(&child.connect_client().await, time, Depth::Full)
            .await;
        let child_ledger = parent_ledger.fork_prefixes(&prefixes.unwrap());
        branches.push((child, child_ledger));
    }
    let loads = branches
        .iter()
        .map(|(branch, ledger)| commit_transactions(ledger, branch, 500));
    futures::future::join_all(loads).await;
    for (branch, ledger) in &branches {
        cluster.suspend_compute(branch).await;
        let result = ledger
            .check_and_reconcile(&branch.connect_client().await)
            .await;
        result.unwrap_or_else(|error| panic!("{}: {error:?}", branch.name));
    }
}

async fn run_pgbench(branch: &Branch, arguments: &[&str]) {
    let mut command = Command::new(get_postgres_program("pgbench"));
    let output = command
        .args(arguments)
        .arg(&branch.url)
        .kill_on_drop(true)
        .output()
        .await
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn pgbench_at_scale_100_loads_runs_and_restores() {
    const TOTALS: &str = "
        SELECT sum(abalance) FROM pgbench_accounts; SELECT sum(tbalance) FROM pgbench_tellers;
        SELECT sum(bbalance) FROM pgbench_branches; SELECT sum(delta) FROM pgbench_history";
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("pgbench").await;
    run_pgbench(&main, &["--initialize", "--quiet", "--scale=100"]).await;
    run_pgbench(&main, &["--client=16", "--jobs=2", "--transactions=1000"]).await;
    let expected = query_rows(
        &main.connect_client().await,
        "SELECT sum(delta) FROM pgbench_history",
    )
    .await;
    let copy = cluster.restore_branch(&main, get_current_time()).await;
    for branch in [main, copy] {
        let client = branch.connect_client().await;
        assert_eq!(
            query_rows(&client, TOTALS).await,
            vec![expected[0].clone(); 4]
        );
        assert_eq!(
            query_i64(&client, "SELECT count(*) FROM pgbench_history").await,
            16_000
        );
        assert_eq!(
            query_i64(&client, "SELECT count(*) FROM pgbench_accounts").await,
            10_000_000
        );
    }
}

/// The checks above mean something only if they reject a wrong copy.
#[tokio::test(flavor = "multi_thread")]
async fn check_rejects_a_wrong_instant_and_each_kind_of_damage() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("ledger").await;
    let ledger = Ledger::create(&main.url, 100, 2).await.unwrap();
    let before = get_current_time();
    commit_transactions(&ledger, &main, 100).await;
    let after = get_current_time();
    let client = main.connect_client().await;
    ledger
        .check_copy(&client, after, Depth::Full)
        .await
        .unwrap();
    assert!(
        ledger
            .check_copy(&client, before, Depth::Sample)
            .await
            .is_err()
    );
    for damage in [
        "DELETE FROM events WHERE sequence = 0",
        "DELETE FROM events WHERE sequence = (SELECT max(sequence) FROM events)",
        "UPDATE events SET amount = amount + 1 WHERE sequence = 0",
        "UPDATE accounts SET balance = balance + 1 WHERE id = 7",
        "UPDATE accounts SET payload = set_bit(payload, 9, 1 - get_bit(payload, 9)) WHERE id = 7",
        "DELETE FROM accounts WHERE id = 7",
    ] {
        client
            .batch_execute(&format!("BEGIN; {damage}"))
            .await
            .unwrap();
        assert!(
            ledger
                .check_copy(&client, after, Depth::Full)
                .await
                .is_err(),
            "{damage}"
        );
        client.batch_execute("ROLLBACK").await.unwrap();
    }
}
