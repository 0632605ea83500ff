//! A compute as its tenant sees it: commits, connections, privileges, limits and its life cycle.

mod connections;
mod decoding;
mod diagnostics;
mod early_release;
mod isolation;
mod lease;
mod lifecycle;
mod limits;
mod pending_commits;
mod row_queues;
mod spares;

use test_cluster::{Branch, Client, TestCluster, query_i64, try_connect, wait_until};

/// Runs `bunting tenant set`, and restarts the compute so that every setting applies.
async fn configure_tenant(cluster: &TestCluster, branch: &Branch, arguments: &[&str]) {
    let command = [&["tenant", "set", &branch.tenant], arguments].concat();
    cluster.run_command(&command).await;
    cluster.suspend_compute(branch).await;
}

async fn wait_for_lock_waiters(monitor: &Client, waiter_count: usize) {
    let sql = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    let are_blocked = async || query_i64(monitor, sql).await == waiter_count as i64;
    wait_until(
        &format!("{waiter_count} sessions wait for a lock"),
        are_blocked,
    )
    .await;
}

/// Returns the server's message for a statement that must fail.
async fn get_error_message(client: &Client, sql: &str) -> String {
    match client.batch_execute(sql).await {
        Ok(()) => panic!("{sql} succeeded"),
        Err(error) => format_error(&error),
    }
}

async fn get_connection_error(url: &str) -> String {
    match try_connect(url).await {
        Ok(_) => panic!("the connection to {url} succeeded"),
        Err(error) => format_error(&error),
    }
}

fn format_error(error: &tokio_postgres::Error) -> String {
    let message = error.as_db_error().map(|error| error.message().to_owned());
    message.unwrap_or_else(|| error.to_string())
}
