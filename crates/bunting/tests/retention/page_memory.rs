//! A page node stays within the smallest memory budget, with more data than that budget.

use futures::future::join_all;
use test_cluster::{Branch, TestCluster, connect_client, get_current_time, query_text};

use crate::support::*;

const BUDGET_BYTES: u64 = 512 << 20;
const DIGEST_QUERY: &str =
    "SELECT count(*) || ' ' || sum(id * hashtext(payload)::numeric) FROM items";

/// Returns the digest of `row_count` rows of 1.6 kB, which compress about 2:1.
async fn load_rows(branch: &Branch, row_count: u32) -> String {
    let client = branch.connect_client().await;
    let sql = format!(
        "CREATE TABLE items AS SELECT id, (
            SELECT string_agg(to_hex(hashint8extended(id, part)), '') FROM generate_series(1, 100) part
         ) AS payload FROM generate_series(1, {row_count}) id"
    );
    client.batch_execute(&sql).await.unwrap();
    query_text(&client, DIGEST_QUERY).await
}

fn check_peak_memory(cluster: &TestCluster, phase: &str) {
    let peak_bytes = cluster
        .get_process("page-1")
        .read_peak_memory_bytes()
        .unwrap();
    println!("{phase}: peak memory {} MiB", peak_bytes >> 20);
    assert!(
        peak_bytes <= BUDGET_BYTES,
        "{phase}: the page node used {peak_bytes} bytes, and its budget is {BUDGET_BYTES}"
    );
}

async fn check_copies(cluster: &TestCluster, branches: &[Branch], expected_digests: &[String]) {
    let time = get_current_time();
    let read_digest = async |branch| {
        let copy = cluster.restore_branch(branch, time).await;
        let digest = query_text(&copy.wait_for_connection().await, DIGEST_QUERY).await;
        cluster.suspend_compute(&copy).await;
        digest
    };
    assert_eq!(
        join_all(branches.iter().map(read_digest)).await,
        expected_digests
    );
}

async fn check_budget(tenant_count: usize, row_count: u32) {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_PAGE_MEMORY_BUDGET", BUDGET_BYTES)
        .with_environment("BUNTING_SHARED_BUFFERS", "16MiB")
        .start()
        .await;
    let create_tenant = async |index| cluster.create_tenant(&format!("tenant-{index}")).await;
    let branches = join_all((0..tenant_count).map(create_tenant)).await;
    cluster
        .inject_faults(&["--outage", "--method=PUT", "--prefix=layers/"])
        .await;
    let digests = join_all(branches.iter().map(|branch| load_rows(branch, row_count))).await;
    check_peak_memory(&cluster, "ingest while uploads fail");

    // No layer was uploaded, so each tenant's whole log is a backlog.
    stop_and_wipe_caches(&cluster);
    cluster.clear_faults().await;
    cluster.start_all_nodes().await;
    let read_digest =
        async |branch: &Branch| query_text(&branch.wait_for_connection().await, DIGEST_QUERY).await;
    assert_eq!(join_all(branches.iter().map(read_digest)).await, digests);
    check_peak_memory(&cluster, "concurrent backlogs");

    wipe_caches(&cluster).await;
    check_copies(&cluster, &branches, &digests).await;
    check_peak_memory(&cluster, "a burst of restores with cold scans");
}

#[tokio::test(flavor = "multi_thread")]
async fn page_node_stays_within_its_memory_budget_with_large_tenants() {
    check_budget(4, select_size(100_000, 500_000)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn page_node_stays_within_its_memory_budget_with_many_tenants() {
    check_budget(select_size(32, 96), 10_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn page_node_stays_within_its_memory_budget_with_concurrent_history_searches() {
    let builder =
        TestCluster::builder().with_environment("BUNTING_PAGE_MEMORY_BUDGET", BUDGET_BYTES);
    let cluster = builder.start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    let sql = "DO $$ BEGIN FOR number IN 1..3000 LOOP
        EXECUTE format('CREATE TABLE items_%s (id integer PRIMARY KEY)', number); COMMIT;
        END LOOP; END $$";
    client.batch_execute(sql).await.unwrap();
    let thread_directory = format!("/proc/{}/task", cluster.get_process("page-1").pid);
    let count_threads = || std::fs::read_dir(&thread_directory).unwrap().count();
    let initial_thread_count = count_threads();
    let searches =
        (0..24).map(|_| cluster.run_command(&["history", "shop", "--search", "items_500"]));
    for history in join_all(searches).await {
        assert_eq!(history["events"][0]["kind"], "create_table", "{history}");
    }
    // Where reads of the disk cache block, as on a tmpfs, the budget allows 64 threads for them.
    let added_thread_count = count_threads().saturating_sub(initial_thread_count);
    assert!(added_thread_count <= 128, "{added_thread_count} threads");
    check_peak_memory(&cluster, "concurrent searches");
}

#[tokio::test(flavor = "multi_thread")]
async fn page_node_stays_within_its_memory_budget_with_the_history_of_a_dropped_database() {
    let builder =
        TestCluster::builder().with_environment("BUNTING_PAGE_MEMORY_BUDGET", BUDGET_BYTES);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    client
        .batch_execute("CREATE DATABASE customers")
        .await
        .unwrap();
    // The head has no catalogs of that database, so each commit's names come from its own position.
    let sql = "DO $$ BEGIN FOR number IN 1..8000 LOOP
        EXECUTE format('CREATE TABLE items_%s (id integer PRIMARY KEY, body text)', number);
        IF number % 25 = 0 THEN COMMIT; END IF;
        END LOOP; END $$";
    let session = connect_client(&main.url.replace("/app", "/customers")).await;
    session.batch_execute(sql).await.unwrap();
    let sql = "DROP DATABASE customers WITH (FORCE)";
    client.batch_execute(sql).await.unwrap();
    let search = ["history", "shop", "--table", "items_7000"];
    let history = cluster.run_command(&search).await;
    assert_eq!(history["events"][0]["kind"], "create_table", "{history}");
    check_peak_memory(&cluster, "the history of a dropped database");
}

/// Leaves a transaction open whose commit record will have 16 kB of invalidations for each iteration.
async fn prepare_large_commit(branch: &Branch, iteration_count: u32) -> tokio_postgres::Client {
    let client = branch.connect_client().await;
    let sql = format!(
        "BEGIN; CREATE PUBLICATION feed; DO $$ BEGIN
            FOR number IN 1..1000 LOOP
                EXECUTE format('CREATE TABLE t%s (); ALTER PUBLICATION feed ADD TABLE t%1$s', number);
            END LOOP;
            FOR number IN 1..{iteration_count} LOOP ALTER PUBLICATION feed SET (publish = 'insert'); END LOOP;
        END $$;
        CREATE TABLE items AS SELECT 1 AS id, 'text' AS payload"
    );
    client.batch_execute(&sql).await.unwrap();
    client
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_stay_within_their_memory_budgets_with_large_commit_records() {
    const LOG_BUDGET_BYTES: u64 = 256 << 20;
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_PAGE_MEMORY_BUDGET", BUDGET_BYTES)
        .with_environment("BUNTING_LOG_MEMORY_BUDGET", LOG_BUDGET_BYTES)
        .start()
        .await;
    let sharded = cluster.create_tenant("sharded").await;
    cluster
        .run_command(&["tenant", "split", "sharded", "--shards", "16"])
        .await;
    let client = prepare_large_commit(&sharded, 1100).await;
    client.batch_execute("COMMIT").await.unwrap();
    let digest = query_text(&client, DIGEST_QUERY).await;
    check_copies(&cluster, &[sharded], std::slice::from_ref(&digest)).await;
    for name in LOG_NODES {
        let peak_bytes = cluster.get_process(name).read_peak_memory_bytes().unwrap();
        println!("{name}: peak memory {} MiB", peak_bytes >> 20);
        assert!(
            peak_bytes <= LOG_BUDGET_BYTES,
            "{name} used {peak_bytes} bytes"
        );
    }

    let create_tenant = async |index| cluster.create_tenant(&format!("tenant-{index}")).await;
    let branches = join_all((0..12).map(create_tenant)).await;
    let clients = join_all(branches.iter().map(|it| prepare_large_commit(it, 2000))).await;
    // The page node then meets all records at once.
    cluster.pause_node("page-1");
    let results = join_all(clients.iter().map(|it| it.batch_execute("COMMIT"))).await;
    cluster.resume_node("page-1");
    results.into_iter().for_each(|result| result.unwrap());
    check_copies(&cluster, &branches, &vec![digest; branches.len()]).await;
    check_peak_memory(&cluster, "concurrent large records");
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_commit_record_fails_only_its_transaction() {
    let cluster = TestCluster::start().await;
    let client = prepare_large_commit(&cluster.create_tenant("shop").await, 17_000).await;
    let error = client.batch_execute("COMMIT").await.unwrap_err();
    let expected = tokio_postgres::error::SqlState::PROGRAM_LIMIT_EXCEEDED;
    assert_eq!(error.code(), Some(&expected), "{error:?}");
    client.batch_execute("CREATE TABLE items ()").await.unwrap();
}
