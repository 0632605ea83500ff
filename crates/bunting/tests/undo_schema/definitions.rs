//! The reversal of DDL. The oracle is `pg_dump`.

use crate::{run_target_commits, run_undo};
use test_cluster::undo::{assert_dumps_equal, dump_branch};
use test_cluster::{Branch, TestCluster, query_rows, query_text};

async fn start_cluster() -> (TestCluster, Branch) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    query_rows(
        &main.connect_client().await,
        include_str!("../undo_scenarios/schemas/shop.sql"),
    )
    .await;
    (cluster, main)
}

#[tokio::test]
async fn the_commands_in_a_refusal_restore_a_dropped_database() {
    let (cluster, main) = start_cluster().await;
    let expected = dump_branch(&main).await;
    let maintenance = Branch {
        url: main.url.replace("/app", "/postgres"),
        ..main.clone()
    };
    let undo = run_target_commits(&maintenance, "DROP DATABASE app").await;
    let failure = run_undo(&cluster, &undo, &["--apply"]).await.unwrap_err();
    assert!(
        failure.get_message().contains("drop database app"),
        "{failure:?}"
    );
    for command in failure
        .get_message()
        .lines()
        .filter_map(|line| line.strip_prefix("  bunting "))
    {
        cluster
            .run_command(&Vec::from_iter(command.split(' ')))
            .await;
    }
    main.wait_for_connection().await;
    assert_dumps_equal(&dump_branch(&main).await, &expected, "DROP DATABASE");
}

#[tokio::test]
async fn selects_ddl_by_table_and_commit_and_writes_scripts() {
    let (cluster, main) = start_cluster().await;
    let (client, expected) = (main.connect_client().await, dump_branch(&main).await);

    let undo = run_target_commits(
        &main,
        r#"DROP SCHEMA billing CASCADE; DROP TABLE users, "Blog Posts" CASCADE"#,
    )
    .await;
    let after_mistake = dump_branch(&main).await;
    let preview = run_undo(&cluster, &undo, &[]).await.unwrap();
    assert!(
        preview["schema_changes"]
            .as_array()
            .unwrap()
            .contains(&"create table public.users".into())
    );
    query_rows(&client, r#"REVOKE "Migrator" FROM owner"#).await;
    let script = run_undo(&cluster, &undo, &["--sql"]).await.unwrap();
    assert_dumps_equal(&dump_branch(&main).await, &after_mistake, "preview");
    query_rows(&client, script["sql"].as_str().unwrap()).await;
    query_rows(&client, r#"GRANT "Migrator" TO owner"#).await;
    assert_dumps_equal(&dump_branch(&main).await, &expected, "script");
    assert_eq!(
        query_text(&client, "SELECT nextval('billing.numbers')").await,
        "1000"
    );
    assert_eq!(
        query_text(&client, "SELECT nextval('users_id_seq') > 3").await,
        "t"
    );
    assert_eq!(
        query_text(
            &client,
            "SET ROLE web; SELECT count(*) FROM users; RESET ROLE"
        )
        .await,
        "1"
    );

    let undo = run_target_commits(&main, "DROP TABLE users CASCADE").await;
    run_undo(&cluster, &undo, &["--table", "users", "--apply"])
        .await
        .unwrap();
    assert_dumps_equal(&dump_branch(&main).await, &expected, "--table users");

    // Two commits with another between them.
    let undo = run_target_commits(
        &main,
        "DROP TABLE tickets\nUPDATE audit SET title = title\nDROP TABLE events",
    )
    .await;
    let history = cluster
        .run_command(&["history", "shop", "--since", &undo[5]])
        .await;
    let mut arguments = vec!["undo", "shop", "--apply", "--commit"];
    let events = history["events"].as_array().unwrap().iter();
    arguments.extend(
        events
            .filter(|it| it["kind"] == "drop_table")
            .map(|it| it["lsn"].as_str().unwrap()),
    );
    assert_eq!(cluster.run_command(&arguments).await["commit_count"], 2);
    assert_dumps_equal(&dump_branch(&main).await, &expected, "two commits");

    let undo = run_target_commits(
        &main,
        "DROP SCHEMA billing CASCADE; DROP MATERIALIZED VIEW constants",
    )
    .await;
    let after_mistake = dump_branch(&main).await;
    let since = test_cluster::get_current_time().to_string();
    let result = run_undo(&cluster, &undo, &["--table", "billing.invoices", "--apply"])
        .await
        .unwrap();
    let left_out = [
        "drop sequence billing.numbers",
        "drop function billing.list_open()",
        "drop materialized view public.constants",
    ];
    for change in left_out {
        assert!(
            result["left_out_schema_changes"]
                .as_array()
                .unwrap()
                .contains(&change.into()),
            "{result}"
        );
    }
    assert_eq!(
        query_text(
            &client,
            "SELECT items[1].price FROM billing.invoices WHERE state = 'paid'"
        )
        .await,
        "2.50"
    );

    cluster
        .run_command(&["undo", "shop", "--since", &since, "--until=now", "--apply"])
        .await;
    assert_dumps_equal(&dump_branch(&main).await, &after_mistake, "undo of an undo");
}

#[tokio::test]
async fn a_restored_row_refers_to_the_table_that_earlier_undos_have_recreated() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    crate::run_transactions(
        &main,
        "CREATE TABLE a (); CREATE TABLE t AS SELECT 'a'::regclass AS relation",
    )
    .await;
    let undo_delete = run_target_commits(&main, "DELETE FROM t").await;
    for _ in 0..2 {
        let undo_drop = run_target_commits(&main, "DROP TABLE a").await;
        run_undo(&cluster, &undo_drop, &["--apply"]).await.unwrap();
    }
    run_undo(&cluster, &undo_delete, &["--apply"])
        .await
        .unwrap();
    let client = main.connect_client().await;
    assert_eq!(test_cluster::query_text(&client, "TABLE t").await, "a");
}

#[tokio::test]
async fn a_detached_partition_has_only_its_earlier_foreign_keys() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let tables = "CREATE TABLE users (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE all_users PARTITION OF users DEFAULT
        CREATE TABLE events (id int, user_id int REFERENCES users) PARTITION BY LIST (id); CREATE TABLE events_1 (LIKE events)
        CREATE TABLE events_2 (id int, user_id int REFERENCES users)
        INSERT INTO users VALUES (1); INSERT INTO events_1 VALUES (1, 1); INSERT INTO events_2 VALUES (2, 1)";
    crate::run_transactions(&main, tables).await;
    let expected = dump_branch(&main).await;
    for id in [1, 2] {
        let attachment =
            format!("ALTER TABLE events ATTACH PARTITION events_{id} FOR VALUES IN ({id})");
        let undo = run_target_commits(&main, &attachment).await;
        run_undo(&cluster, &undo, &["--apply"]).await.unwrap();
        assert_dumps_equal(&dump_branch(&main).await, &expected, &attachment);
    }
}
