//! `bunting undo` apart from its row engine: DDL, the service role, and failures during an apply.

mod added_columns;
mod crashes;
mod definitions;
mod exactness;
mod expressions;
mod false_conflicts;
mod idempotency;
mod identities;
mod known_issues;
mod limits;
mod reassigned_keys;
mod restorations;
mod retention;
mod rewrites;
mod scenario;
mod sequences;
mod service_role;
mod version_18;

use serde_json::Value;
use test_cluster::{Branch, CommandFailure, TestCluster, get_current_time, query_rows};

/// Runs each line of `sql` as one transaction.
async fn run_transactions(branch: &Branch, sql: &str) {
    let client = branch.wait_for_connection().await;
    for line in sql.lines() {
        query_rows(&client, line).await;
    }
}

/// Like `run_transactions`, and returns the `bunting` arguments that undo those transactions.
async fn run_target_commits(branch: &Branch, sql: &str) -> Vec<String> {
    branch.wait_for_connection().await;
    let since = get_current_time();
    run_transactions(branch, sql).await;
    let (tenant, name, until) = (&branch.tenant, &branch.name, get_current_time());
    let command = format!("undo {tenant} --branch {name} --since {since} --until {until}");
    command.split(' ').map(str::to_owned).collect()
}

async fn run_undo(
    cluster: &TestCluster,
    undo: &[String],
    flags: &[&str],
) -> Result<Value, CommandFailure> {
    let arguments = undo.iter().map(String::as_str).chain(flags.iter().copied());
    cluster.try_run(&Vec::from_iter(arguments)).await
}
