//! A failing cache file, page node or disk costs an error or time, never a right answer.

use std::os::unix::fs::FileExt;

use test_cluster::query_i64;
use tokio_postgres::error::SqlState;

use crate::*;

const ROW_COUNT: u64 = 6000;
const SCAN: &str = "SELECT count(*) FROM items WHERE payload = make_payload(id)";

#[tokio::test]
async fn damaged_cache_file_restarts_the_compute() {
    let builder = TestCluster::builder().with_environment("BUNTING_SHARED_BUFFERS", "1MiB");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "items", ROW_COUNT).await;
    let pid = cluster.get_postmaster_pid(&main).await;
    for path in list_cache_files(pid) {
        let file = std::fs::File::options().write(true).open(path).unwrap();
        for offset in (5000..file.metadata().unwrap().len()).step_by(8192) {
            file.write_all_at(b"damage", offset).unwrap();
        }
    }
    assert!(client.simple_query(SCAN).await.unwrap_err().is_closed());
    check_table(&main.wait_for_connection().await, "items", ROW_COUNT).await;
    assert_ne!(cluster.get_postmaster_pid(&main).await, pid);
}

#[tokio::test]
async fn wait_for_a_page_node_can_be_cancelled() {
    let cluster = configure_small_computes().start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "", "items", ROW_COUNT).await;
    // The next compute has no page of the table.
    cluster.suspend_compute(&main).await;
    let (client, other) = (main.connect_client().await, main.connect_client().await);
    let catch_cancellation = "DO 'BEGIN PERFORM FROM items WHERE CONDITION;
        EXCEPTION WHEN query_canceled THEN RAISE no_data_found; END'";
    execute_sql(&client, &catch_cancellation.replace("CONDITION", "false")).await;
    execute_sql(&client, "SET statement_timeout = '500ms'").await;
    cluster.pause_node("page-1");
    let caught_scan = catch_cancellation.replace("CONDITION", "true");
    let mut cases = vec![
        (&client, "SELECT FROM items", "57014"),
        (&client, &caught_scan, "P0002"),
        (&client, SCAN, "57014"),
    ];
    if test_cluster::get_test_version() >= types::MajorVersion::V18 {
        cases.push((
            &other,
            "SET transaction_timeout = '500ms'; SELECT FROM items",
            "25P04",
        ));
    }
    for (client, sql, expected) in cases {
        let error = client.simple_query(sql).await.unwrap_err();
        assert_eq!(
            error.code().map(SqlState::code),
            Some(expected),
            "{sql}: {error:?}"
        );
    }
    cluster.resume_node("page-1");
    execute_sql(&client, "RESET statement_timeout").await;
    check_table(&client, "items", ROW_COUNT).await;
}

#[tokio::test]
async fn load_waits_through_an_outage_of_the_spill_objects() {
    let builder = configure_small_computes().with_environment("BUNTING_SPILL_BUDGET", "4MiB");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    cluster.make_unlogged_ephemeral(&main).await;
    let row_count = 3 * get_budget_mebibytes() * PAYLOAD_ROWS_PER_MEBIBYTE;
    let outage = ["--outage", "--prefix=compute/"];
    cluster.inject_faults(&outage).await;
    let end_outage = async {
        test_cluster::wait_until("a spill has failed", async || {
            cluster.read_log("compute-1").contains("cannot spill")
        })
        .await;
        cluster.clear_faults().await;
    };
    tokio::join!(
        load_table(&client, "UNLOGGED", "items", row_count),
        end_outage
    );
    // The table's pages are now in the cache, in the spill file and in objects.
    check_table(&client, "items", row_count).await;
}

#[tokio::test]
async fn temporary_files_are_limited_and_released() {
    let builder = TestCluster::builder().with_environment("BUNTING_TEMPORARY_FILE_BUDGET", "8MiB");
    let cluster = builder.start().await;
    let (_, client) = create_tenant(&cluster).await;
    execute_sql(&client, "SET work_mem = '64kB'").await;
    let format_sort = |row_count: i64| {
        format!(
            "SELECT count(*) FROM
             (SELECT md5(id::text) FROM generate_series(1, {row_count}) id ORDER BY 1) sorted"
        )
    };
    for _ in 0..3 {
        let error = client.simple_query(&format_sort(500_000)).await;
        assert_eq!(error.unwrap_err().code(), Some(&SqlState::DISK_FULL));
        assert_eq!(query_i64(&client, &format_sort(50_000)).await, 50_000);
    }
}
