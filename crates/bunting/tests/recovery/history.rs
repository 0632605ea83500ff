//! `bunting history`.

use crate::{list_fields, run_for_text, run_sql};
use serde_json::Value;
use test_cluster::{TestCluster, query_i64, query_rows, wait_until};

const CREATE_ORDERS: &str =
    "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 5000)";

#[tokio::test]
async fn the_instant_before_an_event_restores_every_earlier_commit() {
    let cluster = TestCluster::builder()
        .with_arguments(["--page-nodes", "2"])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .run_command(&["tenant", "split", "shop", "--shards", "4"])
        .await;
    for sql in [
        CREATE_ORDERS,
        "INSERT INTO orders VALUES (0)",
        "DELETE FROM orders WHERE id > 1000",
        "TRUNCATE orders",
        "DROP TABLE orders",
    ] {
        run_sql(&main, sql).await;
    }
    cluster.suspend_compute(&main).await;

    let events = cluster.run_command(&["history", "shop"]).await["events"].take();
    assert_eq!(
        list_fields(&events, "kind"),
        ["drop_table", "truncate", "delete", "create_table"]
    );
    assert_eq!(list_fields(&events, "table"), ["public.orders"; 4]);
    assert_eq!(events[2]["row_count"], 4000);
    assert_eq!(cluster.show_branch(&main).await["compute"], Value::Null);
    for (time, expected) in list_fields(&events, "restore_at")
        .into_iter()
        .zip([0, 1001, 5001])
    {
        let copy = cluster
            .restore_branch(&main, time)
            .await
            .connect_client()
            .await;
        assert_eq!(
            query_i64(&copy, "SELECT count(*) FROM orders").await,
            expected
        );
    }

    let delete_time = events[2]["commit_time"].as_str().unwrap();
    let later = cluster
        .run_command(&[
            "history",
            "shop",
            "--since",
            delete_time,
            "--table",
            "ORDERS",
        ])
        .await;
    assert_eq!(
        list_fields(&later["events"], "kind"),
        ["drop_table", "truncate", "delete"]
    );
    let text = run_for_text(&cluster, &["history", "shop", "--limit", "2"]).await;
    assert!(
        text.ends_with(&format!("For older events, add --until {delete_time}\n")),
        "{text}"
    );
    let text = run_for_text(&cluster, &["history", "shop", "--table", "other"]).await;
    assert!(text.starts_with("No events since"), "{text}");
}

#[tokio::test]
async fn catalog_rewrites_during_a_transaction_do_not_change_its_events() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (migration, maintenance) = (main.connect_client().await, main.connect_client().await);
    // Their dead rows make the first rewrite shrink the catalogs.
    let tables: String = (0..300)
        .map(|index| format!("CREATE TABLE t{index} ();"))
        .collect();
    query_rows(&migration, &format!("BEGIN; {tables} ROLLBACK")).await;
    query_rows(
        &migration,
        &format!("{CREATE_ORDERS}; CREATE TABLE carts (id int)"),
    )
    .await;
    query_rows(&migration, "DELETE FROM orders").await;
    for sql in [
        "BEGIN; DROP TABLE orders; ALTER TABLE carts RENAME id TO transient; CREATE TABLE transient ()",
        "ALTER TABLE carts RENAME transient TO code; DROP TABLE transient",
    ] {
        query_rows(&migration, sql).await;
        query_rows(&maintenance, "VACUUM FULL pg_class, pg_attribute").await;
    }
    query_rows(&migration, "COMMIT").await;
    let events = cluster.run_command(&["history", "shop"]).await["events"].take();
    assert_eq!(
        list_fields(&events, "kind"),
        [
            "drop_table",
            "rename_column",
            "delete",
            "create_table",
            "create_table"
        ],
    );
    assert_eq!(
        list_fields(&events, "table")[..3],
        ["public.orders", "public.carts", "public.orders"]
    );
    assert_eq!(events[1]["detail"], "id to code");
}

#[tokio::test]
async fn a_branch_lists_only_its_own_lineage() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, CREATE_ORDERS).await;
    let child = cluster.create_branch(&main, "child").await;
    run_sql(&main, "DELETE FROM orders").await;
    run_sql(&child, "UPDATE orders SET id = -id").await;
    for (branch, expected) in [("main", "delete"), ("child", "update")] {
        let history = cluster
            .run_command(&["history", "shop", "--branch", branch])
            .await;
        assert_eq!(
            list_fields(&history["events"], "kind"),
            [expected, "create_table"]
        );
    }
    cluster
        .run_command(&["branch", "delete", "shop", "main"])
        .await;
    let request = cluster.build_api_request(
        "GET",
        "/v1/tenants/shop/branches/child/activity?intervals=1",
    );
    let activity: Value = request.send().await.unwrap().json().await.unwrap();
    let sum_counts = |name| {
        list_fields(&activity["intervals"], name)
            .iter()
            .map(|count| count.parse::<u64>().unwrap())
            .sum::<u64>()
    };
    assert_eq!(
        [
            "inserted_row_count",
            "updated_row_count",
            "deleted_row_count"
        ]
        .map(sum_counts),
        [5000, 5000, 0]
    );
}

#[tokio::test]
async fn a_row_count_survives_the_loss_of_the_page_node() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, CREATE_ORDERS).await;
    let client = main.connect_client().await;
    query_rows(&client, "BEGIN; DELETE FROM orders WHERE id <= 1500").await;
    // This commit carries the open transaction's records to the page node.
    run_sql(&main, "CREATE TABLE \"\u{1b}[2J\" ()").await;
    cluster.run_command(&["history", "shop"]).await;
    cluster.stop_node("page-1").await;
    cluster.wipe_node("page-1");
    cluster.start_node("page-1").await;
    query_rows(&client, "DELETE FROM orders WHERE id <= 2000; COMMIT").await;
    assert_eq!(
        cluster.run_command(&["history", "shop"]).await["events"][0]["row_count"],
        2000
    );
    assert!(
        run_for_text(&cluster, &["history", "shop"])
            .await
            .contains(r#"public."\u{1b}[2J""#)
    );

    for (arguments, expected) in [
        (&["--since", "2027-01-06 14:05"][..], "no UTC offset"),
        (
            &["--since", "1 minute ago", "--until", "2 minutes ago"],
            "is after until",
        ),
        (&["--limit", "0"], "expected 1 to 10000"),
    ] {
        let failure = cluster
            .expect_failure(&[&["history", "shop"], arguments].concat())
            .await;
        assert!(
            failure.exit_code == Some(2) && failure.get_message().contains(expected),
            "{failure:?}"
        );
    }
}

#[tokio::test]
async fn events_leave_with_the_retention_window_while_cleanup_runs() {
    let cluster = TestCluster::builder()
        .with_arguments(["--retention", "10s"])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    query_rows(&client, CREATE_ORDERS).await;
    cluster.create_branch(&main, "child").await;
    let first_objects = cluster
        .connect_object_store()
        .list_objects("log/")
        .await
        .unwrap();
    assert!(!first_objects.is_empty());
    let mut index = 0;
    wait_until("cleanup has deleted the first log objects", async || {
        index += 1;
        query_rows(&client, &format!("ALTER TABLE orders ADD c{index} int")).await;
        let events = cluster
            .run_command(&[
                "history",
                "shop",
                "--since",
                "1 day ago",
                "--limit",
                "10000",
            ])
            .await["events"]
            .take();
        assert_eq!(events[0]["detail"], format!("c{index}"));
        first_objects
            .iter()
            .all(|object| !cluster.get_object_path(&object.key).exists())
    })
    .await;
    for branch in ["main", "child"] {
        let history = cluster
            .run_command(&["history", "shop", "--branch", branch, "--limit", "10000"])
            .await;
        assert!(!list_fields(&history["events"], "kind").contains(&"create_table".to_owned()));
    }
}

#[tokio::test]
async fn an_event_names_the_undo_and_the_instant_for_its_whole_group() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let list_events = async || cluster.run_command(&["history", "shop"]).await["events"].take();
    for sql in [
        CREATE_ORDERS,
        "CREATE TABLE _prisma_migrations (version int)",
        "DO $$ BEGIN FOR i IN 1..300 LOOP
           DELETE FROM orders WHERE id = i; COMMIT; INSERT INTO orders VALUES (-i); COMMIT;
         END LOOP; END $$",
    ] {
        query_rows(&client, sql).await;
    }
    let burst = list_events().await[0].take();
    assert_eq!([&burst["row_count"], &burst["commit_count"]], [300, 300]);
    let arguments = [
        "history",
        "shop",
        "--all-commits",
        "--search",
        "RDER",
        "--limit",
        "1000",
    ];
    let commits = cluster.run_command(&arguments).await;
    assert_eq!(list_fields(&commits["events"], "row_count"), ["1"; 300]);
    apply_printed_undo(&cluster, "shop", "burst").await;
    assert_eq!(
        query_i64(&client, "SELECT count(*) FROM orders").await,
        5300
    );

    let client = main.connect_client().await;
    for sql in [
        "INSERT INTO _prisma_migrations VALUES (1)",
        "ALTER TABLE orders ADD note text",
        "ALTER TABLE orders DROP id",
    ] {
        query_rows(&client, sql).await;
    }
    let migration = list_events().await[0].take();
    assert_eq!(migration["undo"]["commits"].as_array().unwrap().len(), 3);
    let time = migration["restore_at"].as_str().unwrap();
    let copy = cluster
        .restore_branch(&main, time)
        .await
        .connect_client()
        .await;
    let sql = "SELECT count(id) FROM orders WHERE NOT EXISTS (TABLE _prisma_migrations)";
    assert_eq!(query_i64(&copy, sql).await, 5300);

    let sql = "DROP DATABASE app WITH (FORCE)";
    run_for_text(&cluster, &["psql", "shop", "-d", "postgres", "-c", sql]).await;
    let events = list_events().await;
    assert_eq!(
        [&events[0]["kind"], &events[0]["detail"]],
        ["drop_database", "app"]
    );
    assert_eq!(events[1]["lsn"], migration["lsn"]);
}

#[tokio::test]
async fn a_copy_inside_a_burst_lists_all_of_its_inherited_commits() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, CREATE_ORDERS).await;
    // Asynchronous commits reach ingest in few batches.
    let sql = "DO $$ BEGIN FOR i IN 1..900 LOOP
          SET LOCAL synchronous_commit = off; DELETE FROM orders WHERE id = i; COMMIT;
        END LOOP; INSERT INTO orders VALUES (0); END $$";
    run_sql(&main, sql).await;
    let commits = cluster
        .run_command(&["history", "shop", "--all-commits", "--limit", "1000"])
        .await;
    let times = list_fields(&commits["events"], "commit_time");
    for delete_count in [60, 333, 899] {
        let copy = cluster
            .restore_branch(&main, &times[900 - delete_count])
            .await;
        let history = cluster
            .run_command(&["history", "shop", "--branch", &copy.name])
            .await;
        let burst = &history["events"][0];
        assert_eq!(burst["row_count"], delete_count, "{burst}");
        assert_eq!(burst["undo"]["until"], times[900 - delete_count]);
    }
}

/// Returns the undo options that the history prints for the newest event whose line contains `text`.
async fn read_printed_undo(cluster: &TestCluster, tenant: &str, text: &str) -> String {
    let history = run_for_text(cluster, &["history", tenant]).await;
    let line = history.lines().find(|line| line.contains(text)).unwrap();
    line[line.find("--").unwrap()..].to_owned()
}

/// Applies and returns the options of `read_printed_undo`.
async fn apply_printed_undo(cluster: &TestCluster, tenant: &str, text: &str) -> String {
    let options = read_printed_undo(cluster, tenant, text).await;
    let arguments = ["undo", tenant, "--apply"]
        .into_iter()
        .chain(options.split_whitespace());
    cluster.run_command(&Vec::from_iter(arguments)).await;
    options
}

#[tokio::test]
async fn the_printed_undo_reverses_a_concurrent_index_statement() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    for sql in [
        CREATE_ORDERS,
        "CREATE INDEX CONCURRENTLY dropped ON orders (id)",
        "DROP INDEX CONCURRENTLY dropped",
        "CREATE INDEX CONCURRENTLY created ON orders (id)",
    ] {
        run_sql(&main, sql).await;
    }
    for (name, expected) in [("created", 0), ("dropped", 1)] {
        apply_printed_undo(&cluster, "shop", name).await;
        let sql = format!("SELECT count(*) FROM pg_indexes WHERE indexname = '{name}'");
        assert_eq!(query_i64(&client, &sql).await, expected);
    }
}

#[tokio::test]
async fn the_printed_undo_of_a_burst_restores_cascaded_rows() {
    let schema = "CREATE TABLE invoices (id int REFERENCES orders ON DELETE CASCADE);
        CREATE TABLE notes (id int REFERENCES orders ON DELETE SET NULL)";
    let cluster = TestCluster::start().await;
    for (tenant, other_commit) in [
        ("shop", "INSERT INTO invoices VALUES (1000 + i); COMMIT;"),
        ("idle", ""),
    ] {
        let client = cluster.create_tenant(tenant).await.connect_client().await;
        for sql in [
            CREATE_ORDERS,
            schema,
            "INSERT INTO invoices VALUES (100); INSERT INTO notes VALUES (100)",
            &format!(
                "DO $$ BEGIN FOR i IN 1..200 LOOP DELETE FROM orders WHERE id = i; COMMIT; {other_commit} END LOOP; END $$"
            ),
        ] {
            query_rows(&client, sql).await;
        }
        let options = apply_printed_undo(&cluster, tenant, "burst").await;
        assert_eq!(
            options.contains("--table"),
            !other_commit.is_empty(),
            "{options}"
        );
        let expected = if other_commit.is_empty() { 1 } else { 201 };
        assert_eq!(
            query_i64(&client, "SELECT count(*) FROM invoices").await,
            expected
        );
        assert_eq!(query_i64(&client, "SELECT count(id) FROM notes").await, 1);
    }
}

#[tokio::test]
async fn the_printed_undo_of_a_burst_reverses_the_writes_of_triggers_or_is_refused() {
    let cluster = TestCluster::start().await;
    let (debit, insert) = (
        "UPDATE accounts SET n = n - 1",
        "INSERT INTO invoices VALUES (0)",
    );
    let checkout = format!("IF i = 70 THEN {debit}; {insert}; END IF");
    let other_commit = format!("COMMIT; {insert}");
    let cleanup = format!("{debit}; DELETE FROM invoices WHERE id = OLD.id");
    let counter = "UPDATE orders SET n = n - 1 WHERE id = 0";
    for (tenant, trigger, application, expected) in [
        ("idle", &*cleanup, "NULL", Some("(201,200,200,1)")),
        ("counter", counter, "NULL", Some("(201,200,200,1)")),
        (
            "busy-counter",
            counter,
            &*other_commit,
            Some("(201,200,200,201)"),
        ),
        ("audit", insert, "NULL", Some("(201,200,200,1)")),
        (
            "busy-audit",
            insert,
            &other_commit,
            Some("(201,200,200,201)"),
        ),
        ("busy", &cleanup, &other_commit, Some("(201,200,200,201)")),
        (
            "checkout",
            "NOTIFY cart",
            &checkout,
            Some("(201,200,199,2)"),
        ),
        ("mixed", insert, &checkout, None),
        (
            "two-triggers",
            insert,
            "INSERT INTO visits VALUES (i)",
            None,
        ),
    ] {
        let client = cluster.create_tenant(tenant).await.connect_client().await;
        let schema = format!(
            "CREATE TABLE orders (id int PRIMARY KEY, n int); INSERT INTO orders SELECT generate_series(0, 200), 200;
             CREATE TABLE accounts AS SELECT 200 n; CREATE TABLE invoices AS SELECT 100 id; CREATE TABLE visits (id int);
             CREATE FUNCTION handle_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {trigger}; RETURN NULL; END';
             CREATE TRIGGER handle_delete AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION handle_change();
             CREATE TRIGGER handle_insert AFTER INSERT ON visits FOR EACH ROW EXECUTE FUNCTION handle_change()"
        );
        query_rows(&client, &schema).await;
        let burst = format!(
            "DO $$ BEGIN FOR i IN 1..200 LOOP DELETE FROM orders WHERE id = i; {application}; COMMIT; END LOOP; END $$"
        );
        query_rows(&client, &burst).await;
        let Some(expected) = expected else {
            let options = read_printed_undo(&cluster, tenant, "delete").await;
            let arguments = Vec::from_iter(
                ["undo", tenant, "--apply"]
                    .into_iter()
                    .chain(options.split_whitespace()),
            );
            let failure = cluster.expect_failure(&arguments).await;
            assert!(
                failure
                    .get_message()
                    .contains("through trigger handle_delete"),
                "{failure:?}"
            );
            continue;
        };
        apply_printed_undo(&cluster, tenant, "delete").await;
        let query = "SELECT (count(*), min(n), (TABLE accounts), (SELECT count(*) FROM invoices)) FROM orders";
        assert_eq!(
            test_cluster::query_text(&client, query).await,
            expected,
            "{tenant}"
        );
    }
}

#[tokio::test]
async fn names_are_read_in_the_encoding_of_their_database() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let creation = "CREATE DATABASE legacy TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C' LOCALE_PROVIDER libc";
    crate::run_sql(&main, creation).await;
    let client = test_cluster::connect_client(&main.url.replace("/app", "/legacy")).await;
    for sql in [
        "CREATE TABLE bücher AS SELECT generate_series(1, 500) AS é",
        "ALTER TABLE bücher RENAME é TO è",
        "DELETE FROM bücher",
    ] {
        test_cluster::query_rows(&client, sql).await;
    }
    let history = cluster
        .run_command(&["history", "shop", "--table=bücher"])
        .await;
    let tables = crate::list_fields(&history["events"], "table");
    assert_eq!(tables, ["public.\"bücher\""; 3]);
    assert_eq!(history["events"][1]["detail"], "\"é\" to \"è\"");
}

#[tokio::test]
async fn a_name_in_an_encoding_without_a_decoder_is_escaped() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let creation = "CREATE DATABASE legacy TEMPLATE template0 ENCODING 'EUC_TW' LOCALE 'C' LOCALE_PROVIDER libc";
    crate::run_sql(&main, creation).await;
    let client = test_cluster::connect_client(&main.url.replace("/app", "/legacy")).await;
    // In EUC_TW, these bytes are also the UTF-8 of another character.
    query_rows(&client, "CREATE TABLE 一 ()").await;
    let history = cluster
        .run_command(&["history", "shop", r"--table=\xc4\xa1"])
        .await;
    let tables = crate::list_fields(&history["events"], "table");
    assert_eq!(tables, [r#"public."\xc4\xa1""#]);
    let failure = cluster
        .expect_failure(&["history", "shop", "--table=一"])
        .await;
    assert_eq!(failure.get_code(), "invalid_value", "{failure:?}");
    assert!(failure.get_message().contains("EUC_TW"), "{failure:?}");
}
