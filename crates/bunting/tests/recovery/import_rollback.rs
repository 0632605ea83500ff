//! A failed import deletes no commit of another client.

use test_cluster::{Branch, TestCluster, connect_client, query_i64, query_rows};

use crate::import::start_source;
use crate::import_faults::wait_for_blocked_session;

#[tokio::test(flavor = "multi_thread")]
async fn failed_import_keeps_a_tenant_that_another_client_has_created_or_used() {
    let cluster = TestCluster::start().await;
    let (_server, url) = start_source("CREATE TABLE items (); GRANT ALL ON items TO reader");
    let source = connect_client(&url).await;
    for (name, is_replaced) in [("replaced", true), ("used", false)] {
        source.batch_execute("BEGIN; LOCK items").await.unwrap();
        let commit_during_import = async {
            wait_for_blocked_session(&source).await;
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

#[tokio::test(flavor = "multi_thread")]
async fn failed_import_keeps_a_commit_that_follows_its_first_check() {
    let (_server, url) = start_source(
        "CREATE TABLE items (CHECK (current_database() = 'source')); INSERT INTO items DEFAULT VALUES;
         ALTER TABLE items OWNER TO reader",
    );
    let (cluster, source) = tokio::join!(TestCluster::start(), connect_client(&url));
    for (name, write, query) in [
        (
            "tables",
            "CREATE TABLE orders AS SELECT 1::bigint",
            "TABLE orders",
        ),
        (
            "roles",
            "CREATE ROLE web",
            "SELECT count(*) FROM pg_roles WHERE rolname = 'web'",
        ),
    ] {
        query_rows(&source, "BEGIN; LOCK items").await;
        let commit_during_cleanup = async {
            wait_for_blocked_session(&source).await;
            let main = Branch::from(cluster.run_command(&["branch", "show", name, "main"]).await);
            let (lock_holder, client) = tokio::join!(main.connect_client(), main.connect_client());
            // The cleanup makes the same grant before it ends the sessions.
            query_rows(&lock_holder, "BEGIN; GRANT pg_signal_backend TO owner").await;
            query_rows(&source, "COMMIT").await;
            wait_for_blocked_session(&client).await;
            query_rows(&client, write).await;
            main
        };
        let arguments = ["tenant", "import", name, "--from", &url];
        let (main, failure) =
            tokio::join!(commit_during_cleanup, cluster.expect_failure(&arguments));
        assert!(
            failure.get_message().contains("another client has used it"),
            "{failure:?}"
        );
        assert_eq!(query_i64(&main.connect_client().await, query).await, 1);
    }
}
