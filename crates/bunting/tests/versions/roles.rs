//! The owner's login and an extension's grants leave roles as a stock server has them.

use test_cluster::{MajorVersion::V18, TestCluster, query_text};

use crate::execute_sql;

async fn query_as_owner(setup: &str, query: &str) -> String {
    let builder = TestCluster::builder().with_postgres_versions(&[V18]);
    let cluster = builder.start().await;
    let owner = cluster.create_tenant("shop").await.connect_client().await;
    execute_sql(&owner, setup).await;
    query_text(&owner, query).await
}

#[tokio::test]
async fn owner_has_a_system_user() {
    let user = query_as_owner("SET debug_parallel_query = on", "SELECT system_user").await;
    assert_eq!(user, "scram-sha-256:owner");
}

#[tokio::test]
async fn creator_of_an_extension_can_be_dropped() {
    let setup = "CREATE ROLE migrator ROLE owner;
        GRANT CREATE ON DATABASE app TO migrator; GRANT CREATE ON SCHEMA public TO migrator;
        SET ROLE migrator; CREATE EXTENSION postgis; CREATE EXTENSION pg_stat_statements; RESET ROLE;
        REASSIGN OWNED BY migrator TO owner; DROP OWNED BY migrator; DROP ROLE migrator;
        SELECT pg_stat_statements_reset()";
    let query = "SELECT has_table_privilege('spatial_ref_sys', 'INSERT')";
    assert_eq!(query_as_owner(setup, query).await, "t");
}
