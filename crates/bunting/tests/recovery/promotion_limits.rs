//! Promotions beside catalog rows that are stored out of line.

use test_cluster::{TestCluster, query_i64};

use crate::{run_sql, sequences::select_database};

#[tokio::test(flavor = "multi_thread")]
async fn promotes_a_branch_whose_closed_database_has_thousands_of_grants() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE DATABASE closed").await;
    let closed = select_database(&main, "closed");
    run_sql(&closed, "CREATE SEQUENCE ids").await;
    let roles = Vec::from_iter((0..3000).map(|index| format!("role_{index}")));
    for roles in roles.chunks(100) {
        let sql: String = roles
            .iter()
            .map(|role| format!("CREATE ROLE {role};"))
            .collect();
        run_sql(
            &main,
            &format!(
                "{sql} GRANT CONNECT ON DATABASE closed TO {}",
                roles.join(", ")
            ),
        )
        .await;
    }
    let copy = cluster.create_branch(&main, "copy").await;
    run_sql(&closed, "SELECT setval('ids', 100)").await;
    for branch in [&main, &copy] {
        run_sql(branch, "ALTER DATABASE closed ALLOW_CONNECTIONS false").await;
    }
    cluster
        .run_command(&["branch", "promote", "shop", "copy"])
        .await;
    run_sql(&main, "ALTER DATABASE closed ALLOW_CONNECTIONS true").await;
    let client = closed.connect_client().await;
    assert_eq!(query_i64(&client, "SELECT nextval('ids')").await, 101);
}
