//! PostgreSQL's regression and isolation suites, on a compute that keeps no page longer than it must.

use std::process::Command;

use stock_postgres::Suite;
use test_cluster::{MajorVersion, query_i64, wait_until};

use crate::{
    check_table, configure_continuous_eviction, create_tenant, execute_sql, read_compute_metric,
};

/// docs/compatibility.md gives the reason for each.
const EXCLUDED_TESTS: &[&str] = &["create_role", "tablespace", "tablespace-dependency-locking"];

/// The statements with a tablespace in PostgreSQL 18's other tests: the test, the statement, and one
/// that has the effect which the test needs.
const REPLACED_STATEMENTS: [[&str; 3]; 4] = [
    [
        "test_setup",
        "CREATE TABLESPACE regress_tblspace LOCATION ''",
        "RESET default_tablespace",
    ],
    [
        "database",
        "SET TABLESPACE regress_tblspace",
        "SET TABLESPACE pg_default",
    ],
    [
        "stats",
        "ALTER TABLE test_io_shared SET TABLESPACE regress_tblspace",
        "CREATE INDEX test_io_index ON test_io_shared (a); CLUSTER test_io_shared USING test_io_index; DROP INDEX test_io_index",
    ],
    [
        "stats",
        "ALTER TABLE test_io_local SET TABLESPACE regress_tblspace",
        "ALTER TABLE test_io_local ALTER a TYPE bigint",
    ],
];

const PATCHED_PAGE_COUNT_MIN: f64 = 100.0;

/// With several shards, the tenant has two page nodes.
async fn check_suite(suite: Suite, shard_count: u8) {
    // With so few buffers the suite's tables count as large, and their scans would start anywhere.
    let cluster = configure_continuous_eviction("4MiB")
        .with_environment("BUNTING_POSTGRES_SETTINGS", "synchronize_seqscans=off")
        .with_postgres_versions(&MajorVersion::ALL)
        .with_arguments(["--page-nodes", &shard_count.min(2).to_string()])
        .start()
        .await;
    let version = pg_installation::get_test_version();
    let creation = [
        "tenant",
        "create",
        "suite",
        "--postgres-version",
        &version.to_string(),
    ];
    let main = cluster.run_command(&creation).await.into();
    if shard_count > 1 {
        let split = [
            "tenant",
            "split",
            "suite",
            "--shards",
            &shard_count.to_string(),
        ];
        cluster.run_command(&split).await;
    }
    cluster.make_unlogged_ephemeral(&main).await;
    let installed = suite.install_files(cluster.get_scratch_directory(), EXCLUDED_TESTS);
    if suite == Suite::Regression {
        for [test, old_text, new_text] in REPLACED_STATEMENTS {
            installed.replace_text(test, old_text, new_text);
        }
    }
    let pid = cluster.get_postmaster_pid(&main).await;
    let mut driver = Command::new(installed.get_program());
    driver.arg(format!("--host=/proc/{pid}/cwd/operator"));
    driver.args(["--port=5432", "--user=bunting_admin"]);
    let run = tokio::task::spawn_blocking(move || installed.run_tests(&mut driver));
    if let Err(report) = run.await.unwrap() {
        panic!("{report}");
    }
    assert_eq!(cluster.get_postmaster_pid(&main).await, pid);
    // Spilled pages would hide a page node that had stopped ingesting.
    cluster
        .create_branch(&main, "copy")
        .await
        .connect_client()
        .await;
    let channel_page_count_min = match suite {
        Suite::Regression => 1000.0,
        Suite::Isolation => 200.0,
    };
    let mut counts_min = vec![
        ("pages_evicted_total", 1000.0),
        ("pages_fetched_total", 1000.0),
        ("channel_pages_total", channel_page_count_min),
    ];
    // The isolation suite has one large transaction, which may commit before its ingest.
    if suite == Suite::Regression {
        counts_min.push(("pages_patched_total", PATCHED_PAGE_COUNT_MIN));
    }
    for (name, count_min) in counts_min {
        let count = read_compute_metric(&cluster, name).await;
        println!("{name}: {count}");
        assert!(count >= count_min, "{name} is only {count}");
    }
    if (suite, version, shard_count) == (Suite::Regression, MajorVersion::V15, 1) {
        crate::regression_upgrade::check_upgrade(&cluster, &main).await;
    }
}

#[tokio::test]
async fn regression_suite_passes_under_continuous_eviction() {
    check_suite(Suite::Regression, 1).await;
}

#[tokio::test]
async fn regression_suite_passes_under_continuous_eviction_on_four_shards() {
    check_suite(Suite::Regression, 4).await;
}

#[tokio::test]
async fn isolation_suite_passes_under_continuous_eviction() {
    check_suite(Suite::Isolation, 1).await;
}

/// A page is patched only if its transaction outlasts its ingest, so the transaction waits for that.
#[tokio::test]
async fn a_large_transaction_builds_an_index_from_patched_pages() {
    const ROW_COUNT: u64 = 16_384;
    let cluster = configure_continuous_eviction("4MiB").start().await;
    let (_, client) = create_tenant(&cluster).await;
    let sql = format!(
        "BEGIN; CREATE TABLE t (id bigint NOT NULL, payload text NOT NULL);
         INSERT INTO t SELECT id, make_payload(id) FROM generate_series(1, {ROW_COUNT}) id"
    );
    execute_sql(&client, &sql).await;
    // Redo sets `cmin` to 0, and only a patch restores it.
    let query = "SELECT count(*) FROM t WHERE cmin::text <> '0'";
    wait_until("the transaction has read patched pages", async || {
        assert_eq!(query_i64(&client, query).await, ROW_COUNT as i64);
        read_compute_metric(&cluster, "pages_patched_total").await >= PATCHED_PAGE_COUNT_MIN
    })
    .await;
    execute_sql(&client, "ALTER TABLE t ADD PRIMARY KEY (id); COMMIT").await;
    check_table(&client, "t", ROW_COUNT).await;
}
