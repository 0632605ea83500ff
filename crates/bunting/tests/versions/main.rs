//! What needs PostgreSQL 18 or both versions, whatever `BUNTING_TEST_POSTGRES_VERSION` is.

mod access_methods;
mod extension_privileges;
mod extension_types;
mod placement;
mod procedures;
mod roles;
mod upgrade;

use test_cluster::{Client, query_rows};

async fn execute_sql(client: &Client, sql: &str) {
    query_rows(client, sql).await;
}

async fn expect_error(client: &Client, sql: &str, expected: &str) {
    let error = format!("{:?}", client.batch_execute(sql).await.expect_err(sql));
    assert!(error.contains(expected), "{sql}: {error}");
}
