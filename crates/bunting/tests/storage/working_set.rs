//! A new compute loads the blocks that its predecessor read, and never an outdated version of one.

use futures::{FutureExt, future::join_all};
use test_cluster::{query_i64, wait_until};

use crate::*;

/// Eight rows fill a page, so the table has 6,000 pages.
const ROW_COUNT: i64 = 48_000;
const HOT_PAGE_COUNT: i64 = 3000;
const LOADED_METRIC: &str = "working_set_loaded_pages_total";
const LOADS_METRIC: &str = "working_set_loads_total";

async fn create_items() -> (TestCluster, Branch, Client) {
    let cluster = TestCluster::builder()
        // With a larger cache, a few misses would prefetch the whole table.
        .with_environment("BUNTING_DISK_BUDGET", "128MiB")
        .with_environment("BUNTING_SHARED_BUFFERS", "4MiB")
        .with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off")
        .start()
        .await;
    let (main, client) = create_tenant(&cluster).await;
    let sql = format!(
        "CREATE TABLE items AS SELECT id, 1 AS version, repeat(md5(id::text), 29) AS payload
         FROM generate_series(0, {ROW_COUNT} - 1) id"
    );
    execute_sql(&client, &sql).await;
    (cluster, main, client)
}

/// Reads the first `page_count` of the even pages, in a scattered order and each by its own statement.
async fn read_hot_pages(client: &Client, page_count: i64) {
    let sql = format!(
        "DO $$ DECLARE page integer; BEGIN FOR step IN 1..{page_count} LOOP
            page := step * 1237 % {HOT_PAGE_COUNT} * 2;
            ASSERT (SELECT id FROM items WHERE ctid = format('(%s,1)', page)::tid) = page * 8;
        END LOOP; END $$"
    );
    execute_sql(client, &sql).await;
}

/// Returns the values of `LOADED_METRIC` and `LOADS_METRIC`.
async fn read_load_counts(cluster: &TestCluster) -> [f64; 2] {
    [
        read_compute_metric(cluster, LOADED_METRIC).await,
        read_compute_metric(cluster, LOADS_METRIC).await,
    ]
}

/// `earlier_counts` comes from `read_load_counts` before the load.
async fn wait_until_loaded(cluster: &TestCluster, earlier_counts: [f64; 2]) {
    wait_until("the working set is loaded", async || {
        let [page_count, load_count] = read_load_counts(cluster).await;
        page_count - earlier_counts[0] >= HOT_PAGE_COUNT as f64 * 0.8
            && load_count > earlier_counts[1]
    })
    .await;
}

/// Checks that after `start_load`, the compute loads the hot pages by itself. `start_load` returns how
/// many pages it has fetched for another purpose.
async fn check_load(cluster: &TestCluster, branch: &Branch, start_load: impl Future<Output = f64>) {
    let read_fetched_count = || read_compute_metric(cluster, "pages_fetched_total");
    let read_miss_count = || read_compute_metric(cluster, "page_misses_total");
    let load_counts = read_load_counts(cluster).await;
    let fetched_count = read_fetched_count().await + start_load.await;
    wait_until_loaded(cluster, load_counts).await;
    let client = &branch.wait_for_connection().await;
    let miss_count = read_miss_count().await;
    read_hot_pages(client, HOT_PAGE_COUNT).await;
    let miss_count = read_miss_count().await - miss_count;
    assert!(miss_count < 200.0, "{miss_count} misses");
    let fetched_count = read_fetched_count().await - fetched_count;
    assert!(
        fetched_count < HOT_PAGE_COUNT as f64 * 1.2,
        "{fetched_count} pages"
    );
}

#[tokio::test]
async fn restart_and_promotion_load_the_working_set_on_use() {
    let (cluster, main, _) = create_items().await;
    let small = cluster.create_tenant("small").await.connect_client().await;
    execute_sql(&small, "SELECT count(*) FROM pg_attribute").await;
    read_hot_pages(&crash_compute(&cluster, &main).await, HOT_PAGE_COUNT).await;
    let objects = cluster.connect_object_store();
    let list_saved_sizes = async || {
        let listing = objects.list_objects("compute/").await.unwrap().into_iter();
        let lists = listing.filter(|object| object.key.ends_with("working-set"));
        Vec::from_iter(lists.map(|object| object.size as i64))
    };
    wait_until(
        "only the large tenant has a list",
        async || matches!(list_saved_sizes().await[..], [size] if size >= HOT_PAGE_COUNT),
    )
    .await;

    // Neither a few queries nor a copy load anything.
    read_hot_pages(&crash_compute(&cluster, &main).await, 20).await;
    let copy = cluster.create_branch(&main, "copy").await;
    read_hot_pages(&copy.connect_client().await, 1000).await;
    assert_eq!(read_compute_metric(&cluster, LOADED_METRIC).await, 0.0);

    let client = crash_compute(&cluster, &main).await;
    let read_some_pages = read_hot_pages(&client, HOT_PAGE_COUNT / 5).map(|()| 0.0);
    check_load(&cluster, &main, read_some_pages).await;

    // A promoted copy needs no client for that. The promotion reads both branches' catalogs.
    let count_other_pages = async || {
        read_compute_metric(&cluster, "pages_fetched_total").await
            - read_compute_metric(&cluster, LOADED_METRIC).await
    };
    let promote_copy = async {
        let load_counts = read_load_counts(&cluster).await;
        let page_count = count_other_pages().await;
        let command = ["branch", "promote", "shop", "copy"];
        cluster.run_command(&command).await;
        wait_until_loaded(&cluster, load_counts).await;
        let other_page_count = count_other_pages().await - page_count;
        // Those are about 2,100 pages on PostgreSQL 15, and 2,300 on 18.
        assert!(other_page_count < 2800.0, "{other_page_count} pages");
        other_page_count
    };
    check_load(&cluster, &main, promote_copy).await;
}

#[tokio::test]
async fn a_file_that_is_missed_all_over_is_loaded_whole() {
    const PAGE_COUNT: i64 = 14_000;
    // The table takes more than a quarter of the cache, so no transaction prefetches it.
    let builder = TestCluster::builder()
        .with_environment("BUNTING_DISK_BUDGET", "256MiB")
        .with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    let sql = format!(
        "CREATE TABLE items WITH (fillfactor = 10) AS SELECT id, repeat('x', 500) AS payload
         FROM generate_series(0, {PAGE_COUNT} - 1) id"
    );
    execute_sql(&client, &sql).await;
    // A copy has no list to load.
    let copy = cluster.create_branch(&main, "copy").await;
    let read_pages = async |steps: std::ops::Range<i64>| {
        let sql = format!(
            "DO $$ DECLARE page integer; BEGIN FOR step IN {}..{} - 1 LOOP
                page := step * 1237 % {PAGE_COUNT};
                ASSERT (SELECT id FROM items WHERE ctid = format('(%s,1)', page)::tid) = page;
            END LOOP; END $$",
            steps.start, steps.end
        );
        execute_sql(&copy.connect_client().await, &sql).await;
    };
    let count_loaded_pages =
        || read_compute_metric(&cluster, "pages_requested_total{cause=\"whole_file\"}");
    read_pages(0..4000).await;
    assert_eq!(count_loaded_pages().await, 0.0);
    join_all((4..10).map(|index| read_pages(index * 1000..(index + 1) * 1000))).await;
    wait_until("the other pages are requested", async || {
        count_loaded_pages().await >= 3900.0
    })
    .await;
    read_pages(10_000..PAGE_COUNT).await;
}

/// Inserts rows until the session ends, and returns how many were acknowledged.
async fn insert_until_disconnected(client: Client) -> i64 {
    let mut row_count = 0;
    while client
        .batch_execute("INSERT INTO events DEFAULT VALUES")
        .await
        .is_ok()
    {
        row_count += 1;
    }
    row_count
}

#[tokio::test]
async fn move_keeps_only_the_preloaded_pages_that_did_not_change() {
    const SUMMARY: &str = "SELECT (count(*), sum(version), count(*) FILTER (
        WHERE payload = repeat(md5(id::text), 29)), (SELECT sum(id) FROM scratch))::text FROM items";
    let (cluster, main, client) = create_items().await;
    let failure = cluster
        .expect_failure(&["compute", "move", "shop", "main"])
        .await;
    assert!(failure.get_message().contains("no other compute host"));
    let target = cluster.add_node("compute-host").await;
    let build_arguments = |host| ["compute", "move", "shop", "main", "--to", host];
    let failure = cluster.expect_failure(&build_arguments("page-1")).await;
    assert_eq!(failure.get_code(), "not_found");
    let sql = "CREATE TABLE events (id serial);
        CREATE TABLE scratch AS SELECT id FROM generate_series(1, 200000) id;
        CREATE TABLE shrunk AS SELECT id FROM generate_series(1, 2000) id";
    execute_sql(&client, sql).await;
    execute_sql(&client, SUMMARY).await;
    execute_sql(&client, "DELETE FROM shrunk").await;
    let writer = main.connect_client().await;
    let read_metric = async |name| {
        let metric = format!("bunting_compute_{name}");
        cluster.read_metric(&target, &metric).await
    };

    // The move waits for this transaction, which changes pages after the target has read them.
    let other = main.connect_client().await;
    execute_sql(&client, "BEGIN; SELECT pg_sleep(0.3)").await;
    let change_pages = async {
        wait_until("the target has read the pages", async || {
            read_metric("preloaded_pages_total").await > 0.0
        })
        .await;
        let update = "UPDATE items SET version = 2 WHERE ctid < '(100,0)'";
        join_all([
            execute_sql(&other, "VACUUM shrunk"),
            execute_sql(&client, update),
        ])
        .await;
        let sql = "INSERT INTO shrunk SELECT -1 FROM generate_series(1, 500); COMMIT";
        execute_sql(&client, sql).await;
    };
    let arguments = build_arguments(&target);
    let (moved, acknowledged_count, ()) = tokio::join!(
        cluster.run_command(&arguments),
        insert_until_disconnected(writer),
        change_pages
    );
    assert_eq!(moved["compute"]["host"], *target);
    wait_until("the unchanged pages are confirmed", async || {
        read_metric("preloaded_pages_kept_total").await > 5000.0
    })
    .await;

    let client = main.connect_client().await;
    let expected = format!("({ROW_COUNT},{},{ROW_COUNT},20000100000)", ROW_COUNT + 800);
    assert_eq!(query_text(&client, SUMMARY).await, expected);
    assert_eq!(query_i64(&client, "SELECT sum(id) FROM shrunk").await, -500);
    assert!(read_metric("pages_fetched_total").await < 1500.0);
    // The insert that failed had not begun, so it took no sequence value.
    let sql = "SELECT (count(*), nextval('events_id_seq') - 1)::text FROM events";
    let counts = format!("({acknowledged_count},{acknowledged_count})");
    assert_eq!(query_text(&client, sql).await, counts);

    cluster
        .run_command(&["node", "drain", &target, "--wait"])
        .await;
    assert!(read_compute_metric(&cluster, "preloaded_pages_total").await > 5000.0);
    assert_eq!(
        query_text(&main.connect_client().await, SUMMARY).await,
        expected
    );

    // The next host gets the exact sequence values from the previous one.
    cluster.run_command(&["node", "undrain", &target]).await;
    let client = main.connect_client().await;
    let sql = "SELECT nextval('events_id_seq')";
    let value = query_i64(&client, sql).await;
    cluster
        .inject_faults(&["--outage", "--prefix", "compute/"])
        .await;
    cluster
        .run_command(&["node", "drain", "compute-1", "--wait"])
        .await;
    // It starts before a client reconnects, because the move has ended a session.
    assert_eq!(cluster.show_branch(&main).await["compute"]["host"], *target);
    assert_eq!(
        query_i64(&main.connect_client().await, sql).await,
        value + 1
    );
}
