//! What needs PostgreSQL 18 or both versions, whatever `BUNTING_TEST_POSTGRES_VERSION` is.

mod access_methods;
mod branch_upgrade;
mod collations;
mod extension_packages;
mod extension_privileges;
mod extension_types;
mod former_values;
mod placement;
mod procedures;
mod roles;
mod upgrade;
mod upgraded_catalog;
mod verifiers;

use test_cluster::{Branch, Client, MajorVersion, TestCluster, query_rows};

async fn create_tenant_of_each_version() -> (TestCluster, Vec<Branch>) {
    let builder = TestCluster::builder().with_postgres_versions(&MajorVersion::ALL);
    let (cluster, mut branches) = (builder.start().await, Vec::new());
    for version in MajorVersion::ALL {
        let [name, option] = [
            format!("shop{version}"),
            format!("--postgres-version={version}"),
        ];
        branches.push(
            cluster
                .run_command(&["tenant", "create", &name, &option])
                .await
                .into(),
        );
    }
    (cluster, branches)
}

async fn execute_sql(client: &Client, sql: &str) {
    query_rows(client, sql).await;
}

async fn expect_error(client: &Client, sql: &str, expected: &str) {
    let error = format!("{:?}", client.batch_execute(sql).await.expect_err(sql));
    assert!(error.contains(expected), "{sql}: {error}");
}
