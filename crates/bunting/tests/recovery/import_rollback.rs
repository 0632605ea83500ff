//! A failed import deletes no commit of another client.

use test_cluster::{Branch, TestCluster, connect_client, query_i64, wait_until};

use crate::import::start_source;

#[tokio::test(flavor = "multi_thread")]
async fn failed_import_keeps_a_tenant_that_another_client_has_created_or_used() {
    let cluster = TestCluster::start().await;
    let (_server, url) = start_source("CREATE TABLE items (); GRANT ALL ON items TO reader");
    let source = connect_client(&url).await;
    for (name, is_replaced) in [("replaced", true), ("used", false)] {
        source.batch_execute("BEGIN; LOCK items").await.unwrap();
        let commit_during_import = async {
            let sql = "SELECT count(*) FROM pg_locks WHERE NOT granted";
            wait_until("pg_dump waits", async || query_i64(&source, sql).await > 0).await;
            if is_replaced {
                cluster
                    .run_command(&["tenant", "delete", name, "--purge"])
                    .await;
                cluster.create_tenant(name).await;
            }
            let main = Branch::from(cluster.run_command(&["branch", "show", name, "main"]).await);
            let sql = "CREATE TABLE orders AS SELECT 7::bigint";
            main.connect_client()
                .await
                .batch_execute(sql)
                .await
                .unwrap();
            source.batch_execute("COMMIT").await.unwrap();
            main
        };
        let import = ["tenant", "import", name, "--from", &url];
        let (_, main) = tokio::join!(cluster.expect_failure(&import), commit_during_import);
        assert_eq!(
            query_i64(&main.connect_client().await, "TABLE orders").await,
            7
        );
    }
}
