//! With `wal_consistency_checking=all`, the primary logs each page as it is after each record.
//! Redo must produce the same page. Run with `--no-capture` to see the coverage tables.

mod checker;
mod mask;

use checker::{Checker, Counts, Coverage, format_launcher_option};
use pg_wal::ResourceManager;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use stock_postgres::{
    StockPostgres, Suite, run_command,
    workloads::{ACCESS_METHODS, list_extension_scripts},
};

/// With an empty `archive_command`, the server marks each completed segment and keeps it.
const SETTINGS: &str = "
wal_consistency_checking = all
archive_mode = on
max_wal_size = 100GB
max_prepared_transactions = 10
";

/// The record types that have no block, or only blocks that redo restores from an image.
const TYPES_WITHOUT_COMPARISON: [&str; 11] = [
    "Xlog FPI",
    "Xlog FPI_FOR_HINT",
    "Heap2 REWRITE",
    "Heap2 NEW_CID",
    "Heap TRUNCATE",
    "Btree REUSE_PAGE",
    "Hash SPLIT_PAGE",
    "Gin SPLIT",
    "Gin VACUUM_PAGE",
    "Gist PAGE_REUSE",
    "Gist ASSIGN_LSN",
];

fn check_workload(settings: &str, run_workload: impl FnOnce(&StockPostgres) + Send) -> Coverage {
    let server = StockPostgres::initialize(&format!("{SETTINGS}{settings}"));
    let (mut checker, is_finished) = (Checker::new(&server), AtomicBool::new(false));
    server.start();
    std::thread::scope(|scope| {
        scope.spawn(|| checker.follow_wal(&server, &is_finished));
        let result = scope.spawn(|| run_workload(&server)).join();
        is_finished.store(true, Ordering::Release);
        result.unwrap();
    });
    server.stop();
    checker.check_wal(&server.read_wal(checker.get_read_lsn()..server.read_log_end().lsn));
    println!("{} MB of WAL", checker.wal_byte_count / 1_000_000);
    assert!(checker.differences.is_empty(), "{:#?}", checker.differences);
    checker.coverage
}

/// Prints and returns the counts of every record type that redo knows, by name.
fn report_coverage(coverages: &[Coverage]) -> Vec<(String, Counts)> {
    println!("{:<32}{:>10}{:>16}", "type", "records", "pages compared");
    let mut rows = Vec::new();
    for &manager in ResourceManager::ALL {
        for record_type in pg_redo::iter_record_types(stock_postgres::get_version(), manager) {
            let mut total = Counts::default();
            for counts in coverages
                .iter()
                .filter_map(|it| it.get(&(manager, record_type.info)))
            {
                total.record_count += counts.record_count;
                total.compared_page_count += counts.compared_page_count;
            }
            let name = format!("{manager:?} {}", record_type.name);
            println!(
                "{name:<32}{:>10}{:>16}",
                total.record_count, total.compared_page_count
            );
            rows.push((name, total));
        }
    }
    rows
}

fn count_compared_pages(coverage: Coverage) -> u64 {
    let rows = report_coverage(&[coverage]);
    rows.iter()
        .map(|(_, counts)| counts.compared_page_count)
        .sum()
}

#[test]
fn reproduces_the_after_images_of_the_regression_suite() {
    let coverage = check_workload("autovacuum = on", |server| {
        server.run_suite(Suite::Regression, &[&format_launcher_option(server)]);
    });
    assert!(count_compared_pages(coverage) > 1_000_000);
}

#[test]
fn reproduces_the_after_images_of_the_isolation_suite() {
    let coverage = check_workload("autovacuum = on", |server| {
        server.run_suite(Suite::Isolation, &[&format_launcher_option(server)]);
    });
    assert!(count_compared_pages(coverage) > 1_000_000);
}

#[test]
fn reproduces_the_after_images_of_every_record_type() {
    let logical = "wal_level = logical\nwal_log_hints = on\nfull_page_writes = on";
    let minimal = "wal_level = minimal\nmax_wal_senders = 0\narchive_mode = off";
    let scripts = ACCESS_METHODS
        .into_iter()
        .chain(list_extension_scripts())
        .map(|script| ("", script))
        .chain([
            (logical, include_str!("workloads/logical.sql")),
            (minimal, include_str!("workloads/minimal.sql")),
        ]);
    let coverages =
        Vec::from_iter(scripts.map(|(settings, script)| {
            check_workload(settings, |server| drop(server.run_sql(script)))
        }));
    let mut uncovered = report_coverage(&coverages);
    uncovered.retain(|(name, counts)| {
        if TYPES_WITHOUT_COMPARISON.contains(&&**name) {
            counts.record_count == 0
        } else {
            counts.compared_page_count == 0
        }
    });
    let names = Vec::from_iter(uncovered.into_iter().map(|(name, _)| name));
    assert_eq!(names, [""; 0], "record types without coverage");
}

#[test]
fn checker_retains_the_segment_of_a_prepared_transaction() {
    check_workload("", |server| {
        server.run_sql("BEGIN; CREATE TABLE item AS SELECT 7; PREPARE TRANSACTION 'first'");
        server.run_sql("SELECT pg_switch_wal(); CREATE TABLE other (); SELECT pg_switch_wal()");
        std::thread::sleep(Duration::from_secs(1));
        assert_eq!(server.run_sql("COMMIT PREPARED 'first'; TABLE item"), "7");
    });
}

/// `BUNTING_TEST_TRANSACTION_COUNT` sets the transactions of each client.
#[test]
fn reproduces_the_after_images_of_concurrent_writers_and_vacuum() {
    let transaction_count =
        std::env::var("BUNTING_TEST_TRANSACTION_COUNT").unwrap_or("1500".into());
    let coverage = check_workload("enable_seqscan = off\nenable_bitmapscan = off", |server| {
        server.run_sql(include_str!("workloads/concurrent_setup.sql"));
        let script_path = server.get_socket_directory().join("concurrent.sql");
        std::fs::write(&script_path, include_str!("workloads/concurrent.sql")).unwrap();
        let mut pgbench = server.build_command("pgbench");
        pgbench.args(["--no-vacuum", "--client=6", "--random-seed=1"]);
        pgbench.args(["--transactions", &transaction_count]);
        run_command(pgbench.arg("--file").arg(script_path));
    });
    assert!(count_compared_pages(coverage) > 50_000);
}
