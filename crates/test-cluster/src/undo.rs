//! Runs `bunting undo`, and compares the contents of branches.

use serde_json::Value;
use tokio::process::Command;

use crate::{Branch, CommandFailure, TestCluster, get_current_time, query_rows, query_text};

const LIST_ROWS: &str = "
SELECT oid::regclass || unnest(xpath('//json/text()', query_to_xml(
  format('SELECT to_jsonb(t) AS json FROM ONLY %s t', oid::regclass), false, false, '')))::text
FROM pg_class WHERE relkind IN ('r', 'm') AND relnamespace::regnamespace::text !~ '^(pg_|information_schema)'";

/// Runs each line of `sql` as one transaction.
pub async fn run_transactions(branch: &Branch, sql: &str) {
    let client = branch.wait_for_connection().await;
    for line in sql.lines() {
        query_rows(&client, line).await;
    }
}

/// Like `run_transactions`, and returns the `bunting` arguments that undo those transactions.
pub async fn run_target_commits(branch: &Branch, sql: &str) -> Vec<String> {
    branch.wait_for_connection().await;
    let since = get_current_time();
    run_transactions(branch, sql).await;
    let (tenant, name, until) = (&branch.tenant, &branch.name, get_current_time());
    let command = format!("undo {tenant} --branch {name} --since {since} --until {until}");
    command.split(' ').map(str::to_owned).collect()
}

pub async fn run_undo(
    cluster: &TestCluster,
    undo: &[String],
    flags: &[&str],
) -> Result<Value, CommandFailure> {
    let arguments = undo.iter().map(String::as_str).chain(flags.iter().copied());
    cluster.try_run(&Vec::from_iter(arguments)).await
}

/// Returns sorted lines, because a recreated column is its table's last.
pub async fn dump_branch(branch: &Branch) -> Vec<String> {
    let client = branch.connect_client().await;
    let version = query_text(&client, "SHOW server_version_num").await[..2].parse();
    let installation = pg_installation::find_installation(&[], Some(version.unwrap())).unwrap();
    let mut command = Command::new(installation.get_program("pg_dump"));
    let output = command
        .args(["--schema-only", &branch.url])
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let mut lines = query_rows(&client, LIST_ROWS).await.concat();
    let dump = String::from_utf8(output.stdout)
        .unwrap()
        .replace("ON plan, name FROM", "ON name, plan FROM");
    let definitions = dump.lines().filter(|line| !line.starts_with('\\'));
    lines.extend(definitions.map(|line| line.trim_end_matches(',').to_owned()));
    lines.sort();
    lines
}

pub fn assert_dumps_equal(actual: &[String], expected: &[String], mistake: &str) {
    let missing: Vec<_> = expected.iter().filter(|it| !actual.contains(it)).collect();
    let extra: Vec<_> = actual.iter().filter(|it| !expected.contains(it)).collect();
    assert!(
        actual == expected,
        "{mistake}: missing {missing:#?}, extra {extra:#?}"
    );
}
