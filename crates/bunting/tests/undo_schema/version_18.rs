//! Definitions that PostgreSQL 15 lacks.

use crate::{run_target_commits, run_undo};
use test_cluster::{MajorVersion::V18, TestCluster, query_rows};

const SCHEMA: &str = include_str!("../undo_scenarios/schemas/version_18.sql");

/// Each mistake, and what `bunting diff` shows of it.
const IRREVERSIBLE: [(&str, &str); 4] = [
    (
        "ALTER TABLE totals ALTER doubled SET EXPRESSION AS (amount * 7)",
        "7)) VIRTUAL",
    ),
    (
        "UPDATE prices SET note = ''; ALTER TABLE prices VALIDATE CONSTRAINT has_note",
        "NOT NULL note NOT VALID",
    ),
    (
        "ALTER TABLE prices ALTER CONSTRAINT prices_amount_not_null INHERIT",
        "NOT NULL amount NO INHERIT",
    ),
    (
        "ALTER TABLE sales ALTER CONSTRAINT sales_id_during_fkey NOT ENFORCED",
        "during) NOT ENFORCED",
    ),
];

#[tokio::test]
async fn refuses_each_irreversible_new_kind_of_definition() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V18])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    query_rows(&main.connect_client().await, SCHEMA).await;
    for (index, (mistake, expected)) in IRREVERSIBLE.into_iter().enumerate() {
        let branch = cluster
            .create_branch(&main, &format!("refused-{index}"))
            .await;
        let undo = run_target_commits(&branch, mistake).await;
        let failure = run_undo(&cluster, &undo, &["--apply"])
            .await
            .expect_err(mistake);
        assert_eq!(failure.get_code(), "irreversible", "{failure:?}");
        let diff = cluster
            .run_command(&["diff", "shop", "main", &branch.name])
            .await;
        assert!(diff["schema"].to_string().contains(expected), "{diff}");
    }
}
