//! A compute does not use an extension's data with an older library.

use crate::{create_tenant_of_each_version, execute_sql, expect_error};

#[tokio::test]
async fn extension_that_is_newer_than_its_package_is_refused() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    for branch in &branches {
        let schema = "CREATE EXTENSION pg_trgm; CREATE EXTENSION citext;
            CREATE TABLE items AS SELECT 'word' AS name;
            CREATE INDEX ON items USING gin (name gin_trgm_ops)";
        execute_sql(&branch.connect_client().await, schema).await;
        let operator = cluster.connect_as_operator(branch).await;
        for (version, is_supported) in [("1.100", false), ("1.5.1", true), ("1.6rc1", true)] {
            // The state that a host with another package leaves.
            let sql = format!(
                "UPDATE pg_extension SET extversion = '{version}' WHERE extname = 'pg_trgm'"
            );
            execute_sql(&operator, &sql).await;
            let client = branch.connect_client().await;
            // Confinement replaces the hook for a time.
            execute_sql(
                &client,
                "BEGIN; SET LOCAL bunting.confinement = 'on'; ROLLBACK",
            )
            .await;
            execute_sql(&client, "SET enable_seqscan = off").await;
            for sql in [
                "INSERT INTO items VALUES ('other')",
                "SELECT FROM items WHERE name LIKE '%word%'",
            ] {
                if is_supported {
                    execute_sql(&client, sql).await;
                } else {
                    expect_error(&client, sql, "newer than its package").await;
                }
            }
            execute_sql(&client, "SELECT name::citext = 'WORD' FROM items").await;
        }
    }
}
