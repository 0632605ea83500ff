//! Data far larger than the disk budget stays within it, and every answer is right.

use std::os::unix::fs::MetadataExt;

use bench::ledger::{Ledger, LoadOptions};
use futures::StreamExt;
use test_cluster::{
    Branch, TestCluster, WAIT_TIMEOUT, connect_client, query_i64, query_rows, query_text,
    wait_for_value, wait_until,
};
use tokio_postgres::AsyncMessage;

use crate::*;

/// The real files of a data directory: settings, relation caches, and sparse WAL segments.
const DIRECTORY_BYTES_MAX: u64 = 4 << 20;

fn get_tenfold_row_count() -> u64 {
    10 * get_budget_mebibytes() * PAYLOAD_ROWS_PER_MEBIBYTE
}

/// The cache file never shrinks, so its size now is its largest so far.
async fn check_disk_use(cluster: &TestCluster, branch: &Branch) {
    let pid = cluster.get_postmaster_pid(branch).await;
    let paths = list_cache_files(pid).into_iter();
    let lengths = paths.map(|path| path.metadata().unwrap().len());
    assert!(lengths.sum::<u64>() <= get_budget_mebibytes() << 20);
    let directory = walkdir::WalkDir::new(format!("/proc/{pid}/cwd/"));
    let files = directory.into_iter().flatten();
    let byte_counts = files.filter_map(|file| Some(file.metadata().ok()?.blocks() * 512));
    let byte_count: u64 = byte_counts.sum();
    assert!(byte_count <= DIRECTORY_BYTES_MAX, "{byte_count} bytes");
}

async fn count_spilled_bytes(cluster: &TestCluster) -> u64 {
    let objects = cluster
        .connect_object_store()
        .list_objects("compute/")
        .await;
    let objects = objects.unwrap().into_iter();
    let spilled = objects.filter(|object| object.key.ends_with(".pages"));
    spilled.map(|object| object.size).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn zipfian_load_on_ten_times_the_budget_is_exact() {
    let cluster = configure_small_computes().start().await;
    let main = cluster.create_tenant("ledger").await;
    let account_count = (10 * get_budget_mebibytes() * 256) as i32;
    let ledger = Ledger::create(&main.url, account_count, 16).await.unwrap();
    let options = LoadOptions {
        zipf_exponent: 0.8,
        rate: None,
        is_interactive: false,
    };
    let load = ledger.start_load(&main.url, options).await.unwrap();
    let timeout = WAIT_TIMEOUT * get_budget_mebibytes() as u32 / 4;
    wait_for_value("the load has run", timeout, async || {
        (ledger.count_acknowledged() >= account_count as usize / 2).then_some(())
    })
    .await;
    load.stop_writers().await.unwrap();
    let client = main.connect_client().await;
    let size = query_i64(&client, "SELECT pg_total_relation_size('accounts')").await;
    assert!(size as u64 >= (10 * get_budget_mebibytes()) << 20);
    ledger.check_and_reconcile(&client).await.unwrap();
    check_disk_use(&cluster, &main).await;
    let client = crash_compute(&cluster, &main).await;
    ledger.check_and_reconcile(&client).await.unwrap();
}

/// WAL omits command IDs, so a page refetched from a page node would show the cursor all rows.
#[tokio::test]
async fn one_transaction_loads_ten_times_the_budget() {
    let cluster = configure_small_computes().start().await;
    let (main, client) = create_tenant(&cluster).await;
    let row_count = get_tenfold_row_count();
    let sql = format!(
        "BEGIN;
         CREATE TABLE items (id bigint PRIMARY KEY, payload text NOT NULL);
         INSERT INTO items VALUES (1, make_payload(1));
         DECLARE earlier CURSOR FOR SELECT count(*) FROM items;
         INSERT INTO items SELECT id, make_payload(id) FROM generate_series(2, {row_count}) id"
    );
    execute_sql(&client, &sql).await;
    assert_eq!(query_i64(&client, "FETCH earlier").await, 1);
    check_table(&client, "items", row_count).await;
    assert_eq!(count_spilled_bytes(&cluster).await, 0);
    execute_sql(&client, "COMMIT").await;
    check_table(&client, "items", row_count).await;
    check_disk_use(&cluster, &main).await;
    check_table(&crash_compute(&cluster, &main).await, "items", row_count).await;
}

#[tokio::test]
async fn idle_transaction_keeps_its_view_while_others_write() {
    let cluster = configure_small_computes().start().await;
    let (main, client) = create_tenant(&cluster).await;
    let idle = main.connect_client().await;
    // Updating its own rows gives them combo command IDs, which exist only in this backend.
    let sql = "CREATE TABLE own (id integer, version integer);
        COMMIT; BEGIN;
        INSERT INTO own SELECT id, 1 FROM generate_series(1, 1000) id;
        DECLARE first CURSOR FOR SELECT sum(version) FROM own;
        SAVEPOINT inner_transaction;
        UPDATE own SET version = 2;
        DECLARE second CURSOR FOR SELECT sum(version) FROM own;
        UPDATE own SET version = 3";
    execute_sql(&idle, sql).await;
    let row_count = get_tenfold_row_count();
    load_table(&client, "", "items", row_count).await;
    check_table(&client, "items", row_count).await;
    check_disk_use(&cluster, &main).await;
    let sql = "FETCH first; FETCH second; SELECT sum(version) FROM own; COMMIT";
    let sums = query_rows(&idle, sql).await.concat();
    assert_eq!(sums, ["1000", "2000", "3000"]);
    check_table(&client, "items", row_count).await;
}

#[tokio::test]
async fn temporary_and_unlogged_tables_exceed_the_budget() {
    let builder = configure_small_computes().with_environment("BUNTING_SPILL_BUDGET", "2MiB");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    cluster.make_unlogged_ephemeral(&main).await;
    let row_count = get_tenfold_row_count() / 5;
    for kind in ["TEMPORARY", "UNLOGGED"] {
        load_table(&client, kind, "items", row_count).await;
        check_table(&client, "items", row_count).await;
        assert!(count_spilled_bytes(&cluster).await > 0);
        execute_sql(&client, "DROP TABLE items").await;
    }
    check_disk_use(&cluster, &main).await;
    let spilled_bytes = read_compute_metric(&cluster, "pages_spilled_total").await as u64 * 8192;
    // An object stays if it also holds a page of a catalog's visibility map or of an SLRU.
    wait_until("most spill objects are deleted", async || {
        count_spilled_bytes(&cluster).await < spilled_bytes / 2
            && read_compute_metric(&cluster, "spill_file_bytes").await < 1e6
    })
    .await;
    // The log has those pages, so a saved state needs none of the objects.
    check_objects_after_suspension(&cluster, &main).await;
}

async fn check_objects_after_suspension(cluster: &TestCluster, branch: &Branch) {
    cluster.suspend_compute(branch).await;
    branch.connect_client().await;
    wait_until("only the saved state remains", async || {
        count_spilled_bytes(cluster).await < 1 << 20
    })
    .await;
}

/// Each sequence is spilled together with the pages of a temporary table.
#[tokio::test]
async fn spilled_sequence_retains_no_other_pages_after_a_suspension() {
    let builder = configure_small_computes().with_environment("BUNTING_SPILL_BUDGET", "0");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    let operator = cluster.connect_as_operator(&main).await;
    execute_sql(&client, "SET temp_buffers = 100").await;
    let names = ["first", "second", "third"];
    for name in names {
        let sql = format!("CREATE SEQUENCE {name}_ids; SELECT nextval('{name}_ids')");
        execute_sql(&client, &sql).await;
        execute_sql(&operator, "CHECKPOINT").await;
        load_table(&client, "TEMPORARY", name, get_tenfold_row_count() / 5).await;
    }
    check_objects_after_suspension(&cluster, &main).await;
    let client = main.connect_client().await;
    for name in names {
        let sql = format!("SELECT nextval('{name}_ids')");
        assert_eq!(query_i64(&client, &sql).await, 2);
    }
}

/// GIN, GiST and SP-GiST builds log their pages last, and concurrent builds have no transaction ID.
#[tokio::test]
async fn index_builds_survive_continuous_eviction() {
    let cluster = configure_continuous_eviction("1MiB").start().await;
    let (_, client) = create_tenant(&cluster).await;
    let sql = "CREATE TABLE items AS
        SELECT id, md5(id::text) AS name, ARRAY[id, id % 97, -id] AS tags,
               point(id % 1000, id / 1000) AS location, int4range(id, id + 10) AS span
        FROM generate_series(1, 40000) id;
        SET maintenance_work_mem = '1MB'";
    execute_sql(&client, sql).await;
    for (definition, condition) in [
        ("btree (name)", "name < '8'"),
        (
            "hash (id)",
            "id = ANY (ARRAY(SELECT generate_series(1, 40000, 97)))",
        ),
        ("gin (tags)", "tags && ARRAY[3, 50, 39000, -20000]"),
        ("gist (location)", "location <@ box '(100, 5), (900, 35)'"),
        ("gist (span)", "span && int4range(1000, 39000)"),
        ("spgist (name)", "name < '8'"),
        ("brin (id)", "id BETWEEN 1000 AND 30000"),
    ] {
        let query = format!("SELECT sum(id) FROM items WHERE {condition}");
        let expected = query_text(&client, &query).await;
        for mode in ["", "CONCURRENTLY"] {
            let sql = format!("CREATE INDEX {mode} probe ON items USING {definition}");
            execute_sql(&client, &sql).await;
            execute_sql(&client, "SET enable_seqscan = off").await;
            let plan = query_rows(&client, &format!("EXPLAIN {query}")).await;
            assert!(plan.concat().concat().contains("probe"), "{plan:?}");
            assert_eq!(query_text(&client, &query).await, expected, "{sql}");
            execute_sql(&client, "DROP INDEX probe; RESET enable_seqscan").await;
        }
    }
}

/// WAL omits the cycle ID by which VACUUM notices a B-tree split behind its scan, and the token of
/// a speculative insertion.
#[tokio::test(flavor = "multi_thread")]
async fn upserts_and_vacuum_race_under_continuous_eviction() {
    let cluster = configure_continuous_eviction("1MiB").start().await;
    let (main, client) = create_tenant(&cluster).await;
    let sql = "CREATE TABLE counters (name text PRIMARY KEY, count integer NOT NULL);
        CREATE INDEX ON counters (count, name)";
    execute_sql(&client, sql).await;
    let (writer_count, round_count, batch_size) = (4, 30, 500);
    let writers = (0..writer_count).map(async |_| {
        let writer = main.connect_client().await;
        for round in 0..round_count {
            let sql = format!(
                "INSERT INTO counters
                 SELECT md5(({round} / 2 * {batch_size} + id)::text), 1
                 FROM generate_series(1, {batch_size}) id
                 ON CONFLICT (name) DO UPDATE SET count = counters.count + 1"
            );
            execute_sql(&writer, &sql).await;
        }
    });
    let vacuum = async {
        execute_sql(&client, "SET vacuum_cost_delay = 1").await;
        loop {
            execute_sql(&client, "VACUUM (INDEX_CLEANUP on) counters").await;
        }
    };
    tokio::select! {
        _ = futures::future::join_all(writers) => {}
        _ = vacuum => {}
    }
    let operator = cluster.connect_as_operator(&main).await;
    let sql = "CREATE EXTENSION amcheck; CREATE EXTENSION pg_visibility;
        SELECT bt_index_parent_check(indexrelid, true, true) FROM pg_index
        WHERE indrelid = 'counters'::regclass";
    execute_sql(&operator, sql).await;
    let sql = "SELECT count(*) FROM pg_check_visible('counters')";
    assert_eq!(query_i64(&operator, sql).await, 0);
    let sql = "SET enable_seqscan = off; SELECT count, count(*) FROM counters GROUP BY 1";
    let expected = [2 * writer_count, round_count / 2 * batch_size].map(|value| value.to_string());
    assert_eq!(query_rows(&client, sql).await, [expected]);
}

/// An idle listener keeps the notification queue from being truncated, and its snapshot keeps
/// `pg_subtrans`.
#[tokio::test]
async fn queue_of_an_idle_listener_stays_within_the_budget() {
    let cluster = configure_small_computes().start().await;
    let (main, client) = create_tenant(&cluster).await;
    let (idle, mut connection) = tokio_postgres::connect(&main.url, tokio_postgres::NoTls)
        .await
        .unwrap();
    let messages = futures::stream::poll_fn(move |context| connection.poll_message(context));
    let notification_count = 2 * get_budget_mebibytes() * PAYLOAD_ROWS_PER_MEBIBYTE;
    let payloads = messages.filter_map(async |message| match message.unwrap() {
        AsyncMessage::Notification(notification) => Some(notification.payload().to_owned()),
        _ => None,
    });
    let payloads = tokio::spawn(
        payloads
            .take(notification_count as usize)
            .collect::<String>(),
    );
    execute_sql(&idle, "LISTEN events; COMMIT; BEGIN").await;
    let series = format!("FROM generate_series(1, {notification_count}) id");
    execute_sql(
        &client,
        &format!("SELECT pg_notify('events', make_payload(id)) {series}"),
    )
    .await;
    check_disk_use(&cluster, &main).await;
    let sql = format!("SELECT string_agg(make_payload(id), '' ORDER BY id) {series}");
    let expected = query_text(&client, &sql).await;
    // The connection closes after the last notification, which precedes the response.
    let _ = idle.batch_execute("COMMIT").await;
    assert!(payloads.await.unwrap() == expected);

    let operator = cluster.connect_as_operator(&main).await;
    test_cluster::wait_until("the queue is truncated", async || {
        execute_sql(&operator, "SELECT pg_notification_queue_usage()").await;
        query_text(
            &operator,
            "SELECT count(*) <= 2 FROM pg_ls_dir('pg_notify')",
        )
        .await
            == "t"
    })
    .await;
}

#[tokio::test]
async fn cache_does_not_grow_while_the_disk_is_low() {
    let builder = TestCluster::builder().with_environment("BUNTING_DISK_RESERVE", "1PiB");
    let cluster = builder
        .with_environment("BUNTING_SHARED_BUFFERS", "4MiB")
        .start()
        .await;
    let (main, client) = create_tenant(&cluster).await;
    let row_count = 24 * PAYLOAD_ROWS_PER_MEBIBYTE;
    load_table(&client, "", "items", row_count).await;
    check_table(&client, "items", row_count).await;
    check_disk_use(&cluster, &main).await;
}

/// Neither the copied pages nor those of an unlogged table are in the log when they are written.
#[tokio::test]
async fn database_copies_survive_continuous_eviction() {
    let cluster = configure_continuous_eviction("4MiB").start().await;
    let (main, client) = create_tenant(&cluster).await;
    cluster.make_unlogged_ephemeral(&main).await;
    load_table(&client, "", "logged", 8000).await;
    load_table(&client, "UNLOGGED", "unlogged", 500).await;
    execute_sql(&client, "VACUUM FREEZE logged").await;
    let extension = "CREATE EXTENSION pg_visibility";
    execute_sql(&cluster.connect_as_operator(&main).await, extension).await;
    for strategy in ["file_copy", "wal_log"] {
        let sql = format!("CREATE DATABASE {strategy} TEMPLATE app STRATEGY {strategy}");
        execute_sql(&client, &sql).await;
        let copy = connect_client(&main.url.replace("/app", &format!("/{strategy}"))).await;
        check_table(&copy, "logged", 8000).await;
        check_table(&copy, "unlogged", 500).await;
    }
    cluster.suspend_compute(&main).await;
    let _client = main.connect_client().await;
    let mut frozen_counts = Vec::new();
    for database in ["app", "file_copy", "wal_log"] {
        let operator = connect_client(&cluster.get_operator_url(&main, database).await).await;
        let sql = "SELECT all_frozen FROM pg_visibility_map_summary('logged')";
        frozen_counts.push(query_i64(&operator, sql).await);
    }
    assert!(frozen_counts[0] > 0);
    assert_eq!(frozen_counts, [frozen_counts[0]; 3]);
}

/// The metapage of a reset index comes from its init fork. `CREATE DATABASE` writes it long before
/// the init fork that marks the new index as unlogged.
#[tokio::test]
async fn database_copy_keeps_an_unlogged_index_that_a_crash_reset() {
    let cluster = configure_continuous_eviction("1MiB").start().await;
    let (main, client) = create_tenant(&cluster).await;
    cluster.make_unlogged_ephemeral(&main).await;
    let sql = "CREATE UNLOGGED TABLE items (id bigint NOT NULL, payload text NOT NULL);
        CREATE INDEX ON items (id) INCLUDE (payload) WITH (fillfactor = 10)";
    execute_sql(&client, sql).await;
    let client = crash_compute(&cluster, &main).await;
    // An open transaction stalls the barrier, so that eviction does not wait for the copy to end.
    let blocker = connect_client(&main.url.replace("/app", "/postgres")).await;
    execute_sql(&blocker, "BEGIN; SELECT pg_current_xact_id()").await;
    let sql = "INSERT INTO items SELECT id, make_payload(id) FROM generate_series(1, 8000) id";
    execute_sql(&client, sql).await;
    execute_sql(&client, "CREATE DATABASE second TEMPLATE app").await;
    let copy = connect_client(&main.url.replace("/app", "/second")).await;
    check_table(&copy, "items", 8000).await;
    // The loss depends on the timing of the sweep, and its cause does not.
    let sql = "CREATE EXTENSION pageinspect;
        SELECT lsn FROM page_header(get_raw_page('items_id_payload_idx', 0))";
    let operator = cluster.connect_as_operator(&main).await;
    assert_eq!(query_text(&operator, sql).await, "0/1");
}
