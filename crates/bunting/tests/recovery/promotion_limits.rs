//! The known cases in which a promotion fails.

use test_cluster::{Branch, TestCluster};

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

/// The lock hides the superuser's sequence from the reads before the exchange, as its creation after them would.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an unreadable sequence leaves a promotion pending")]
async fn a_locked_unreadable_sequence_does_not_leave_a_promotion_pending() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    let operator = cluster.connect_as_operator(&main).await;
    let drop_sequence = "DROP SEQUENCE public.private";
    for sql in ["CREATE SEQUENCE public.private", "BEGIN", drop_sequence] {
        operator.batch_execute(sql).await.unwrap();
    }
    let result = cluster
        .try_run(&["branch", "promote", "shop", "copy"])
        .await;
    let promoted = cluster.show_branch(&main).await;
    if let (Err(failure), Some(name)) = (result, promoted["parent"].as_str()) {
        // The operator's remedy completes the promotion.
        let previous = Branch::from(cluster.run_command(&["branch", "show", "shop", name]).await);
        let operator = cluster.connect_as_operator(&previous).await;
        operator.batch_execute(drop_sequence).await.unwrap();
        main.wait_for_connection().await;
        panic!("known issue: an unreadable sequence leaves a promotion pending: {failure:?}");
    }
}
