//! The known cases in which a promotion fails.

use test_cluster::TestCluster;

use crate::run_sql;

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a closed database with many grants fails a promotion")]
async fn promotes_a_branch_whose_closed_database_has_thousands_of_grants() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE DATABASE closed ALLOW_CONNECTIONS false").await;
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
    cluster.create_branch(&main, "copy").await;
    if let Err(failure) = cluster
        .try_run(&["branch", "promote", "shop", "copy"])
        .await
    {
        assert!(
            failure.get_message().contains("cannot read pg_class"),
            "{failure:?}"
        );
        panic!("known issue: a closed database with many grants fails a promotion: {failure:?}");
    }
}
