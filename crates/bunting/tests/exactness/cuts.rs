//! Branches at arbitrary record boundaries, against stock crash recovery of the same log.
//!
//! `make test-cuts` sets `BUNTING_TEST_CUT_COUNT`, which also adds PostgreSQL's regression and
//! isolation suites to the log. `BUNTING_TEST_SEED` selects other cuts.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use rand::{SeedableRng, rngs::StdRng};
use stock_postgres::Suite;
use stock_postgres::workloads::{self, CREATE_MULTIXACT_PROCEDURE, FREEZE_ALL_DATABASES};
use test_cluster::{Branch, TestCluster};
use types::Lsn;

use crate::cut_selection::{Cut, select_cuts, select_slru_cuts};
use crate::psql::OperatorSocket;
use crate::stock_log::{StockLog, move_template_near_wraparound};

const AMCHECK_FOUND_PROBLEMS: i32 = 2;
const PARENT_CHECK: &str = "--parent-check";
/// Five kinds of position, five inside indexes, seven inside statements, four after
/// non-transactional changes, and the random cuts.
const KIND_COUNT_MIN: usize = 22;

const STATEMENT_SETUP: &str = "
    CREATE TABLE rewritten AS SELECT i AS id, md5(i::text) AS body FROM generate_series(1, 3000) i;
    ALTER TABLE rewritten ADD PRIMARY KEY (id)";

const STATEMENTS: [(&str, &str); 7] = [
    ("CREATE DATABASE", "CREATE DATABASE logged STRATEGY wal_log"),
    ("a file copy", "CREATE DATABASE copied STRATEGY file_copy"),
    (
        "DROP DATABASE",
        "DROP DATABASE logged; DROP DATABASE copied",
    ),
    ("VACUUM FULL pg_proc", "VACUUM FULL pg_proc"),
    ("VACUUM FULL pg_class", "VACUUM FULL pg_class, pg_database"),
    (
        "a table rewrite",
        "ALTER TABLE rewritten ALTER id TYPE bigint",
    ),
    (
        "a truncation",
        "DELETE FROM rewritten WHERE id > 100; VACUUM rewritten",
    ),
];

/// What stock crash recovery makes of the log up to one cut.
struct StockState {
    digests: BTreeSet<String>,
    /// The findings of `pg_amcheck --parent-check`. Usually empty.
    findings: BTreeSet<String>,
}

async fn connect_operator(cluster: &TestCluster, branch: &Branch) -> OperatorSocket {
    OperatorSocket::for_postmaster(cluster.get_postmaster_pid(branch).await)
}

/// Returns the range of the log that each of `STATEMENTS` wrote.
async fn write_log(server: &OperatorSocket) -> Vec<(&'static str, Range<Lsn>)> {
    let run_script = async |script: &str| server.run_script("app", script).await.unwrap();
    let get_lsn = async || {
        let lsn = run_script("SELECT pg_current_wal_insert_lsn()").await;
        pg_wal::layout::get_boundary_before(lsn.trim().parse().unwrap())
    };
    run_script(STATEMENT_SETUP).await;
    let mut statements = Vec::new();
    for (name, statement) in STATEMENTS {
        let start_lsn = get_lsn().await;
        run_script(statement).await;
        statements.push((name, start_lsn..get_lsn().await));
    }
    for remainder in [0, 56] {
        let script = include_str!("sql/pad_segment.sql");
        run_script(&format!("\\set remainder {remainder}\n{script}")).await;
    }
    for script in workloads::ACCESS_METHODS {
        run_script(script).await;
    }
    statements
}

/// Only the log matters here. Another test checks the suites' results.
async fn run_suites(cluster: &TestCluster, server: &OperatorSocket) {
    for suite in [Suite::Regression, Suite::Isolation] {
        let suite = suite.install_files(
            cluster.get_scratch_directory(),
            &["tablespace", "create_role"],
        );
        let mut driver = server.build_command(suite.get_program().to_str().unwrap());
        _ = tokio::task::block_in_place(|| suite.run_tests(driver.as_std_mut()));
    }
}

async fn list_databases(server: &OperatorSocket) -> Result<Vec<String>, String> {
    let query = "SELECT datname FROM pg_database WHERE datallowconn ORDER BY oid";
    let names = server.run_script("app", query).await?;
    Ok(names.lines().map(String::from).collect())
}

async fn compute_digests(server: &OperatorSocket) -> Result<BTreeSet<String>, String> {
    let mut digests = BTreeSet::new();
    for database in list_databases(server).await? {
        let lines = server
            .run_script(&database, include_str!("sql/digest.sql"))
            .await?;
        digests.extend(lines.lines().map(|line| format!("{database}.{line}")));
    }
    Ok(digests)
}

fn compare_digests(actual: &BTreeSet<String>, expected: &BTreeSet<String>) -> Result<(), String> {
    let extra = Vec::from_iter(actual.difference(expected));
    let missing = Vec::from_iter(expected.difference(actual));
    if actual == expected {
        Ok(())
    } else {
        Err(format!("the rows are {extra:?}, expected {missing:?}"))
    }
}

/// Returns one finding for each relation that pg_amcheck objects to.
async fn run_amcheck(
    server: &OperatorSocket,
    options: &[&str],
) -> Result<BTreeSet<String>, String> {
    let mut amcheck = server.build_command("pg_amcheck");
    amcheck.args(["--all", "--install-missing", "--heapallindexed"]);
    amcheck.args(options);
    amcheck.env("PGOPTIONS", "-c client_min_messages=warning");
    let output = amcheck.output().await.unwrap();
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    match (output.status.code(), report.is_empty()) {
        (Some(0), true) | (Some(AMCHECK_FOUND_PROBLEMS), false) => Ok(report
            .replace("\n ", " ")
            .lines()
            .map(String::from)
            .collect()),
        _ => Err(format!("pg_amcheck: {}: {report}", output.status)),
    }
}

/// pg_amcheck runs with an empty `search_path`, so it cannot evaluate an index expression that
/// calls a function by its unqualified name. That is no statement about the index's pages.
fn is_unresolved_function(finding: &str) -> bool {
    finding
        .split_once("ERROR:  function ")
        .is_some_and(|(_, rest)| rest.contains(") does not exist"))
}

/// Stock recovery replays the compute's own log, so damage that the compute logged appears on both
/// sides, and equal findings alone prove nothing. The only accepted structural finding is that of a
/// half-dead B-tree page: it needs `--parent-check` to appear, and VACUUM ends it.
async fn check_structures(
    server: &OperatorSocket,
    stock: &StockState,
    is_vacuumed: bool,
) -> Result<(), String> {
    let mut findings = run_amcheck(server, &[PARENT_CHECK]).await?;
    if !findings.is_subset(&stock.findings) {
        return Err(format!(
            "pg_amcheck reports {findings:?}, and {:?} on stock",
            stock.findings
        ));
    }
    if !findings.is_empty() && !is_vacuumed {
        // A finding also ends the check of its index, which this run completes.
        findings = run_amcheck(server, &[]).await?;
    }
    findings
        .retain(|finding| !(is_unresolved_function(finding) && stock.findings.contains(finding)));
    if !findings.is_empty() {
        return Err(format!("pg_amcheck reports {findings:?}"));
    }
    for database in list_databases(server).await? {
        let problems = server
            .run_script(&database, include_str!("sql/check_maps.sql"))
            .await?;
        if !problems.is_empty() {
            return Err(format!("pg_visibility in {database}: {problems}"));
        }
    }
    Ok(())
}

/// Kills the compute after its writes, so that the last checks read them from the page service.
async fn check_branch(
    cluster: &TestCluster,
    branch: &Branch,
    stock: &StockState,
) -> Result<(), String> {
    let server = connect_operator(cluster, branch).await;
    compare_digests(&compute_digests(&server).await?, &stock.digests)?;
    check_structures(&server, stock, false).await?;
    for database in list_databases(&server).await? {
        server
            .run_script(&database, include_str!("sql/write.sql"))
            .await?;
    }
    // A commit, which makes the preceding VACUUM durable.
    server
        .run_script("app", "DROP TABLE written_after_cut")
        .await?;
    let written = compute_digests(&server).await?;
    let arguments = ["compute", "restart", &branch.tenant, &branch.name, "--kill"];
    cluster.run_command(&arguments).await;
    let server = connect_operator(cluster, branch).await;
    let after_restart = |error| format!("after writes and a restart: {error}");
    compare_digests(&compute_digests(&server).await?, &written).map_err(after_restart)?;
    check_structures(&server, stock, true)
        .await
        .map_err(after_restart)
}

async fn inspect_stock_recovery(log: Arc<StockLog>, lsn: Lsn) -> Result<StockState, String> {
    let recovery = tokio::task::spawn_blocking(move || log.recover_server(lsn));
    let server = recovery.await.unwrap();
    let socket = OperatorSocket(server.get_socket_directory().display().to_string());
    Ok(StockState {
        digests: compute_digests(&socket).await?,
        findings: run_amcheck(&socket, &[PARENT_CHECK]).await?,
    })
}

async fn check_cut(
    cluster: &TestCluster,
    log: &Arc<StockLog>,
    index: usize,
    cut: &Cut,
) -> Result<(), String> {
    let stock = inspect_stock_recovery(log.clone(), cut.oracle_lsn)
        .await
        .map_err(|error| format!("stock server: {error}"))?;
    if !stock.findings.is_empty() {
        println!(
            "{}: pg_amcheck on stock recovery: {:?}",
            cut.lsn, stock.findings
        );
    }
    let (name, lsn) = (format!("cut-{index}"), cut.lsn.to_string());
    let arguments = ["branch", "create", "source", &name, "--lsn", &lsn];
    let branch = Branch::from(cluster.run_command(&arguments).await);
    assert_eq!(branch.json["lsn"], lsn);
    let result = check_branch(cluster, &branch, &stock).await;
    cluster
        .run_command(&["branch", "delete", "source", &name])
        .await;
    result
}

async fn check_cuts(cluster: &TestCluster, log: &Arc<StockLog>, cuts: &[Cut]) {
    println!(
        "{} cuts in {} MB of WAL",
        cuts.len(),
        log.wal.len() / 1_000_000
    );
    let checks = stream::iter(cuts.iter().enumerate()).map(|(index, cut)| async move {
        let result = check_cut(cluster, log, index, cut).await;
        println!("{} ({}): {result:?}", cut.lsn, cut.kind);
        result.is_err()
    });
    let parallel_count = (cuts.len() / 30).clamp(4, 8);
    let results: Vec<bool> = checks.buffer_unordered(parallel_count).collect().await;
    assert_eq!(
        results.iter().filter(|is_failure| **is_failure).count(),
        0,
        "failed cuts"
    );
}

async fn start_cluster() -> TestCluster {
    // Autovacuum would change the statistics catalogs of a branch before they are compared.
    let builder =
        TestCluster::builder().with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off");
    builder.start().await
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_at_any_cut_equals_stock_recovery_and_accepts_writes() {
    check_half_of_cuts(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_at_any_cut_of_the_other_kinds_equals_stock_recovery_and_accepts_writes() {
    check_half_of_cuts(1).await;
}

/// Each kind of cut is in exactly one half, by the length of its name. Together they take over seven minutes.
async fn check_half_of_cuts(half_index: usize) {
    let read_variable = |name| Some(std::env::var(name).ok()?.parse::<usize>().unwrap());
    let random_count = read_variable("BUNTING_TEST_CUT_COUNT");
    let seed = read_variable("BUNTING_TEST_SEED").unwrap_or(1);
    let cluster = start_cluster().await;
    let main = cluster.create_tenant("source").await;
    let _session_against_suspension = main.connect_client().await;
    let server = connect_operator(&cluster, &main).await;
    let statements = write_log(&server).await;
    if random_count.is_some() {
        run_suites(&cluster, &server).await;
    }
    let log = Arc::new(StockLog::download(&cluster, &main).await);
    let counts = random_count.map_or((3, 1), |count| (count, count.div_ceil(50)));
    let mut cuts = select_cuts(
        &log,
        &statements,
        counts,
        &mut StdRng::seed_from_u64(seed as u64),
    );
    let kinds = BTreeSet::from_iter(cuts.iter().map(|cut| &cut.kind));
    assert!(kinds.len() >= KIND_COUNT_MIN, "only {kinds:#?}");
    cuts.retain(|cut| cut.kind.len() % 2 == half_index);
    assert!(!cuts.is_empty());
    check_cuts(&cluster, &log, &cuts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn branches_across_wraparound_and_at_slru_boundaries_equal_stock_recovery() {
    let cluster = start_cluster().await;
    // The first tenant makes the cluster build its template.
    cluster.create_tenant("first").await;
    move_template_near_wraparound(&cluster).await;
    let main = cluster.create_tenant("source").await;
    let use_transaction_ids = "
        CREATE TABLE filler (id int);
        DO $$ BEGIN FOR i IN 1..25000 LOOP
            BEGIN INSERT INTO filler VALUES (i); EXCEPTION WHEN division_by_zero THEN END;
        END LOOP; END $$";
    for script in [
        &format!("{CREATE_MULTIXACT_PROCEDURE}; CALL create_multixacts(1400)"),
        "CALL create_multixacts(3500)",
        use_transaction_ids,
        &format!("{FREEZE_ALL_DATABASES} CHECKPOINT; CALL create_multixacts(100)"),
    ] {
        cluster
            .run_command(&["compute", "restart", "source", "main", "--kill"])
            .await;
        let server = connect_operator(&cluster, &main).await;
        server.run_script("app", script).await.unwrap();
    }
    let log = Arc::new(StockLog::download(&cluster, &main).await);
    let cuts = select_slru_cuts(&log);
    assert_eq!(cuts.len(), 8, "{cuts:#?}");
    check_cuts(&cluster, &log, &cuts).await;
}
