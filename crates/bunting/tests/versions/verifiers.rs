//! No tenant role reads a password verifier.

use crate::{create_tenant_of_each_version, execute_sql, expect_error};
use test_cluster::{connect_client, query_i64};

#[tokio::test]
async fn owner_of_a_copy_reads_no_verifier_of_its_source() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    for main in branches {
        let sql = "CREATE ROLE clerk LOGIN PASSWORD 'secret'; CREATE ROLE web PASSWORD 'other'";
        execute_sql(&main.connect_client().await, sql).await;
        execute_sql(&cluster.connect_as_operator(&main).await, "ANALYZE").await;
        let copy = cluster.create_branch(&main, "copy").await;
        let owner = copy.connect_client().await;
        execute_sql(&owner, "GRANT pg_read_all_data TO owner").await;
        let sql = "CREATE FUNCTION reveal(text, text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RAISE ''%'', $1; END';
            CREATE OPERATOR <<< (FUNCTION = reveal, LEFTARG = text, RIGHTARG = text, RESTRICT = scalarltsel)";
        execute_sql(&owner, sql).await;
        for sql in [
            // The planner would pass the column's statistics to the operator.
            "EXPLAIN SELECT FROM pg_authid WHERE rolpassword <<< ''",
            "SELECT rolpassword FROM pg_authid",
            "SELECT FROM pg_authid entry WHERE entry::text ~ 'SCRAM'",
            "COPY pg_authid TO STDOUT",
            "TABLE pg_shadow",
            "CREATE VIEW secrets AS TABLE pg_authid; TABLE secrets",
            "SELECT stavalues1 FROM pg_statistic",
            "TABLE pg_toast.pg_toast_2619",
        ] {
            expect_error(&owner, sql, "password verifiers").await;
        }
        let sql = "SELECT count(*) FROM pg_stats entry WHERE entry::text ~ 'SCRAM-SHA-256[$]'";
        assert_eq!(query_i64(&owner, sql).await, 0);
        let operator = cluster.connect_as_operator(&copy).await;
        let statement = operator.prepare(sql).await.unwrap();
        for (role, has_rows) in [("NONE", true), ("owner", false)] {
            execute_sql(&operator, &format!("SET ROLE {role}")).await;
            let row = operator.query_one(&statement, &[]).await.unwrap();
            assert_eq!(row.get::<_, i64>(0) > 0, has_rows, "{role}");
        }
        for source in [
            "pg_stats",
            "pg_roles",
            "pg_user",
            "(SELECT rolname FROM pg_authid)",
        ] {
            let sql = format!("SELECT count(entry) FROM {source} entry");
            assert!(query_i64(&owner, &sql).await > 0, "{source}");
        }
        connect_client(&copy.format_role_url("clerk", "secret")).await;
    }
}
