//! Transaction control inside a procedure.

use test_cluster::{MajorVersion::V18, TestCluster, query_i64};

use crate::execute_sql;

/// The rollback frees the plan of the `CALL`, and on 18 the next statement always reuses that memory.
#[tokio::test]
async fn procedure_with_a_bound_parameter_can_roll_back() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V18])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let sql = "CREATE TABLE attempts (id integer PRIMARY KEY, failed_at timestamptz);
        CREATE PROCEDURE record_attempt(attempt_id integer) LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO attempts VALUES (-attempt_id);
            ROLLBACK;
            INSERT INTO attempts VALUES (attempt_id, now()) ON CONFLICT (id) DO UPDATE SET failed_at = now();
        END $$";
    execute_sql(&client, sql).await;
    for last_id in 1..=10 {
        let caller = main.connect_client().await;
        let result = caller.execute("CALL record_attempt($1)", &[&last_id]).await;
        result.unwrap();
    }
    assert_eq!(query_i64(&client, "SELECT sum(id) FROM attempts").await, 55);
}
