//! PostgreSQL's regression and isolation suites, on a compute that keeps no page longer than it must.

use std::process::Command;
use std::time::Duration;

use stock_postgres::{InstalledSuite, Suite};
use test_cluster::{Branch, Client, TestCluster, query_i64, wait_until};

use crate::{configure_continuous_eviction, execute_sql, read_compute_metric};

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

/// A page is patched only if its transaction outlasts its ingest. So the isolation suite's only large
/// transaction reads its table for as long as the returned session is open.
async fn prolong_large_transaction(
    cluster: &TestCluster,
    main: &Branch,
    installed: &InstalledSuite,
) -> Client {
    let statement = "ALTER TABLE t ADD PRIMARY KEY";
    let scans = "DO $$ BEGIN
        WHILE EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 4242) LOOP
            PERFORM count(*) FROM t;
        END LOOP;
    END $$;";
    let new_text = format!("{scans} {statement}");
    installed.replace_text("multiple-row-versions", statement, &new_text);
    let session = cluster.connect_as_operator(main).await;
    execute_sql(&session, "SELECT pg_advisory_lock(4242)").await;
    session
}

async fn end_large_transaction(
    cluster: &TestCluster,
    session: Client,
    is_suite_finished: impl Fn() -> bool,
) {
    let sql =
        "SELECT count(*) FROM pg_stat_activity WHERE application_name ~ 'multiple-row-versions'";
    while query_i64(&session, sql).await == 0 {
        if is_suite_finished() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    wait_until("the large transaction has read patched pages", async || {
        read_compute_metric(cluster, "pages_patched_total").await >= PATCHED_PAGE_COUNT_MIN
    })
    .await;
}

async fn check_suite(suite: Suite) {
    // With so few buffers the suite's tables count as large, and their scans would start anywhere.
    let cluster = configure_continuous_eviction("4MiB")
        .with_environment("BUNTING_POSTGRES_SETTINGS", "synchronize_seqscans=off")
        .start()
        .await;
    let main = cluster.create_tenant("suite").await;
    cluster.make_unlogged_ephemeral(&main).await;
    let installed = suite.install_files(cluster.get_scratch_directory(), EXCLUDED_TESTS);
    let mut lock_session = None;
    if suite == Suite::Regression {
        for [test, old_text, new_text] in REPLACED_STATEMENTS {
            installed.replace_text(test, old_text, new_text);
        }
    } else {
        lock_session = Some(prolong_large_transaction(&cluster, &main, &installed).await);
    }
    let pid = cluster.get_postmaster_pid(&main).await;
    let mut driver = Command::new(installed.get_program());
    driver.arg(format!("--host=/proc/{pid}/cwd/operator"));
    driver.args(["--port=5432", "--user=bunting_admin"]);
    let run = tokio::task::spawn_blocking(move || installed.run_tests(&mut driver));
    if let Some(session) = lock_session {
        end_large_transaction(&cluster, session, || run.is_finished()).await;
    }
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
    for (name, count_min) in [
        ("pages_evicted_total", 1000.0),
        ("pages_fetched_total", 1000.0),
        ("pages_patched_total", PATCHED_PAGE_COUNT_MIN),
    ] {
        let count = read_compute_metric(&cluster, name).await;
        println!("{name}: {count}");
        assert!(count >= count_min, "{name} is only {count}");
    }
}

#[tokio::test]
async fn regression_suite_passes_under_continuous_eviction() {
    check_suite(Suite::Regression).await;
}

#[tokio::test]
async fn isolation_suite_passes_under_continuous_eviction() {
    check_suite(Suite::Isolation).await;
}
