//! Which commits `bunting history` counts as one action.

use crate::{list_fields, run_for_text, run_sql};
use serde_json::{Value, json};
use std::time::Duration;
use test_cluster::{Branch, TestCluster, query_rows, query_text};
use tokio_postgres::Client;

const SETUP: &str = "
    CREATE TABLE schema_migrations (version int);
    CREATE TABLE users (id int PRIMARY KEY, plan int); INSERT INTO users SELECT generate_series(1, 1500), 0;
    CREATE TABLE carts AS SELECT generate_series(1, 100) id;
    CREATE TABLE clicks (id int)";
const INSERT_ROW: &str = "INSERT INTO schema_migrations VALUES (1)";
const READ_STATE: &str = "SELECT ((SELECT md5(string_agg(users::text, '' ORDER BY id)) FROM users),
    (SELECT count(*) FROM schema_migrations), (SELECT count(*) FROM pg_tables WHERE schemaname = 'public'))";
/// dbt replaces a table in this way, and then drops the old one.
const REPLACE_CARTS: &str = "CREATE TABLE new_carts (id int);
    ALTER TABLE carts RENAME TO old_carts; ALTER TABLE new_carts RENAME TO carts";
/// Longer than the idle time that ends an action.
const IDLE_TIME: Duration = Duration::from_millis(2100);

struct Fixture {
    cluster: TestCluster,
    main: Branch,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start().await;
        let main = cluster.create_tenant("shop").await;
        run_sql(&main, SETUP).await;
        tokio::time::sleep(IDLE_TIME).await;
        Self { cluster, main }
    }

    /// Each statement is its own request.
    async fn run_session(&self, name: &str, statements: &[&str]) -> Client {
        let client = self.main.connect_client().await;
        query_rows(&client, &format!("SET application_name = '{name}'")).await;
        for sql in statements {
            query_rows(&client, sql).await;
        }
        client
    }

    async fn list_history(&self, options: &[&str]) -> Value {
        let arguments = [&["history", "shop", "--limit", "10000"], options].concat();
        self.cluster.run_command(&arguments).await
    }

    /// Returns the newest action of the sessions called `name`.
    async fn find_action(&self, name: &str) -> Value {
        self.list_history(&["--application", name]).await["actions"][0].take()
    }

    async fn apply_undo(&self, selection: &Value) {
        self.cluster.apply_selection("shop", selection).await;
    }
}

fn count_commits(action: &Value) -> usize {
    action["commits"].as_array().map_or(0, Vec::len)
}

#[tokio::test]
async fn an_action_has_every_commit_of_its_session_and_no_other() {
    let fixture = Fixture::start().await;
    let application = fixture.run_session("shop", &[]).await;
    let expected = query_text(&application, READ_STATE).await;
    let batches = (0..25).map(|index| format!("UPDATE users SET plan = 1 WHERE id % 25 = {index}"));
    let batches = Vec::from_iter(batches);
    let mut steps = vec!["DELETE FROM users WHERE id = 1"];
    steps.extend(batches.iter().map(String::as_str));
    steps.extend([
        "CREATE TABLE plans (id int)",
        "INSERT INTO plans SELECT 1 FROM pg_sleep(2.1)",
        "SELECT pg_sleep(2.1); UPDATE users SET plan = 2 WHERE id = 2",
        INSERT_ROW,
        INSERT_ROW,
    ]);
    let migration = fixture.run_session("migrate", &[]).await;
    for (index, sql) in steps.iter().enumerate() {
        query_rows(&migration, sql).await;
        if index % 10 == 0 {
            query_rows(
                &application,
                &format!("DELETE FROM carts WHERE id % 10 = {}", index / 10),
            )
            .await;
        }
    }
    // The action's first commits are then only in the object store.
    fixture.cluster.stop_node("page-1").await;
    fixture.cluster.wipe_node("page-1");
    fixture.cluster.start_node("page-1").await;

    let history = fixture.list_history(&["--table", "plans"]).await;
    let (event, action) = (&history["events"][0], &history["actions"][0]);
    assert_eq!(count_commits(action), steps.len());
    assert_eq!(
        json!([
            event["role"],
            event["application_name"],
            event["action"],
            event["commit_count"]
        ]),
        json!(["owner", "migrate", 1, steps.len()])
    );
    assert_eq!(
        (&action["is_session_shared"], &action["period"]),
        (&json!(false), &Value::Null)
    );
    let text = run_for_text(&fixture.cluster, &["history", "shop", "--table", "plans"]).await;
    for commit in action["commits"].as_array().unwrap() {
        let [time, lsn] = ["commit_time", "lsn"].map(|name| commit[name].as_str().unwrap());
        assert!(text.contains(&format!("  {time}  {lsn}  ")), "{text}");
    }
    let time = event["restore_at"].as_str().unwrap();
    let copy = fixture.cluster.restore_branch(&fixture.main, time).await;
    assert_eq!(
        query_text(&copy.connect_client().await, READ_STATE).await,
        expected
    );
    let undo = &action["undo_choices"]["all_commits"];
    fixture.apply_undo(undo).await;
    assert_eq!(query_text(&application, READ_STATE).await, expected);
    assert_eq!(
        query_text(&application, "SELECT count(*) FROM carts").await,
        "60"
    );
}

#[tokio::test]
async fn an_action_ends_at_an_idle_time_a_reset_or_a_branch_point() {
    let fixture = Fixture::start().await;
    let client = fixture
        .run_session("psql", &["CREATE TABLE a ()", INSERT_ROW])
        .await;
    let child = fixture.cluster.create_branch(&fixture.main, "child").await;
    run_sql(&child, INSERT_ROW).await;
    let action = &fixture
        .list_history(&["--branch", "child", "--table", "a"])
        .await["actions"][0];
    assert_eq!(count_commits(action), 2);

    let client_2 = fixture
        .run_session("pool", &["CREATE TABLE b ()", "DISCARD ALL"])
        .await;
    query_rows(&client_2, "CREATE TABLE c ()").await;
    query_rows(&client_2, INSERT_ROW).await;
    let action = &fixture.list_history(&["--table", "c"]).await["actions"][0];
    assert_eq!(
        (count_commits(action), &action["is_session_shared"]),
        (2, &json!(true))
    );

    // A wait inside a transaction counts until its first write.
    query_rows(&client, "BEGIN; SELECT 1").await;
    tokio::time::sleep(IDLE_TIME).await;
    query_rows(&client, "CREATE TABLE d (); COMMIT; BEGIN; DROP TABLE a").await;
    tokio::time::sleep(IDLE_TIME).await;
    query_rows(&client, "COMMIT").await;
    let action = fixture.find_action("psql").await;
    assert_eq!(
        list_fields(&action["commits"], "commands"),
        [r#"["CREATE TABLE"]"#, r#"["DROP TABLE"]"#]
    );
    let text = run_for_text(&fixture.cluster, &["history", "shop", "--table", "d"]).await;
    assert!(text.contains("served other work"), "{text}");
}

#[tokio::test]
async fn no_undo_of_a_shared_session_has_other_commits() {
    let fixture = Fixture::start().await;
    let insert = "INSERT INTO clicks VALUES (1)";
    let client = fixture.run_session("pool", &[insert]).await;
    tokio::time::sleep(IDLE_TIME).await;
    for sql in [insert, "DROP TABLE carts", insert] {
        query_rows(&client, sql).await;
    }
    run_sql(&fixture.main, "CREATE TABLE adjacent ()").await;
    let history = fixture.list_history(&["--application", "pool"]).await;
    let (event, action) = (&history["events"][0], &history["actions"][0]);
    assert_eq!(count_commits(action), 3);
    assert_eq!(
        json!([action["undo"], action["period"], event["group"]]),
        json!([null, null, null])
    );
    let arguments = ["history", "shop", "--application", "pool"];
    let text = run_for_text(&fixture.cluster, &arguments).await;
    let own_option = format!("--commit {}\n", event["lsn"].as_str().unwrap());
    assert!(text.contains(&own_option), "{text}");
    assert_eq!(text.matches("--commit 0/").count(), 1, "{text}");
    assert!(!text.contains("--since"), "{text}");
    fixture.apply_undo(&event["undo"]).await;
    let query = "SELECT ((SELECT count(*) FROM carts), (SELECT count(*) FROM clicks))";
    assert_eq!(query_text(&client, query).await, "(100,3)");
}

#[tokio::test]
async fn the_period_covers_the_sessions_that_followed_each_other() {
    let fixture = Fixture::start().await;
    let client = fixture.run_session("shop", &[]).await;
    let expected = query_text(&client, READ_STATE).await;
    // Flyway migrates in one session, and writes its table in another.
    let bookkeeping = fixture.run_session("flyway", &[]).await;
    let statements = ["ALTER TABLE users DROP plan", "DROP TABLE carts"];
    fixture.run_session("flyway", &statements).await;
    query_rows(&bookkeeping, INSERT_ROW).await;
    tokio::time::sleep(IDLE_TIME).await;
    run_sql(&fixture.main, "CREATE VIEW later AS SELECT").await;

    let action = fixture.find_action("flyway").await;
    assert_eq!(count_commits(&action), 2);
    assert_eq!(
        list_fields(&action["adjacent_changes"], "has_bookkeeping_write"),
        ["true"]
    );
    let text = run_for_text(&fixture.cluster, &["history", "shop", "--table", "carts"]).await;
    assert!(
        text.contains("Several sessions") && text.contains("owner/flyway  bookkeeping"),
        "{text}"
    );
    fixture.apply_undo(&action["period"]).await;
    assert_eq!(query_text(&client, READ_STATE).await, expected);
    query_rows(&client, "TABLE later").await;
}

#[tokio::test]
async fn only_ddl_or_a_bookkeeping_write_makes_an_action() {
    let fixture = Fixture::start().await;
    for (table, columns, is_bookkeeping) in [
        ("strapi_migrations", "id int", true),
        ("shop_knex_migrations", "id int", true),
        ("shop_migrations", "version int", true),
        ("alembic_version_shop", "version_num text", true),
        ("immigration_cases", "id int", false),
        ("account_migrations", "id int, version int", false),
        (
            "data_center_migrations",
            "version int, customer text",
            false,
        ),
        ("releases", "version int", false),
    ] {
        let sql = format!("CREATE TABLE {table} ({columns}); CREATE TABLE {table}_job ()");
        run_sql(&fixture.main, &sql).await;
        let statements = [
            &format!("TRUNCATE {table}_job"),
            "CREATE TEMPORARY TABLE ids (id int PRIMARY KEY); ALTER TABLE ids ADD a int; DROP TABLE ids",
            "CREATE TABLE IF NOT EXISTS clicks (); ANALYZE carts",
            &format!("INSERT INTO {table} VALUES (1)"),
        ];
        fixture.run_session(table, &statements).await;
        let history = fixture.list_history(&["--application", table]).await;
        let expected = if is_bookkeeping { 4 } else { 1 };
        assert_eq!(history["events"][0]["commit_count"], expected, "{table}");
    }
}

#[tokio::test]
async fn a_commit_that_fails_after_its_provenance_is_no_member() {
    let fixture = Fixture::start().await;
    let write =
        "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO clicks SELECT count(*) FROM clicks";
    let migration = fixture
        .run_session("migrate", &["CREATE TABLE a ()", INSERT_ROW, write])
        .await;
    fixture.run_session("shop", &[write, "COMMIT"]).await;
    let error = migration.batch_execute("COMMIT").await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "40001");
    assert_eq!(count_commits(&fixture.find_action("migrate").await), 2);
}

#[tokio::test]
async fn a_long_action_has_a_period_as_its_undo_only_if_that_is_exact() {
    let fixture = Fixture::start().await;
    let inserts =
        "DO $$ BEGIN FOR i IN 1..1000 LOOP INSERT INTO clicks VALUES (i); COMMIT; END LOOP; END $$";
    let client = fixture
        .run_session("load", &["DROP TABLE carts", inserts])
        .await;
    let undo = fixture.find_action("load").await["undo_choices"]["all_commits"].take();
    assert_eq!(undo["commits"], json!([]));
    fixture.apply_undo(&undo).await;
    let sql = "SELECT (count(*), (SELECT count(*) FROM clicks)) FROM carts";
    assert_eq!(query_text(&client, sql).await, "(100,0)");

    let application = fixture.run_session("shop", &[]).await;
    let client = fixture.run_session("busy", &["DROP TABLE carts"]).await;
    query_rows(&application, "INSERT INTO clicks VALUES (0)").await;
    query_rows(&client, inserts).await;
    let history = fixture.list_history(&["--application", "busy"]).await;
    assert_eq!(count_commits(&history["actions"][0]), 1001);
    assert_eq!(history["events"][0]["undo"], Value::Null);
    let action = &history["actions"][0];
    assert_eq!(action["undo_choices"]["all_commits"], Value::Null);
    assert!(action["period"]["since"].is_string());
}

#[tokio::test]
async fn filters_events_by_role_and_application() {
    let fixture = Fixture::start().await;
    let sql = "CREATE ROLE job LOGIN PASSWORD 'job'; GRANT ALL ON carts TO job";
    fixture
        .run_session("psql", &[sql, "DELETE FROM carts WHERE id > 50"])
        .await;
    let job = test_cluster::connect_client(&fixture.main.format_role_url("job", "job")).await;
    for sql in ["DELETE FROM carts WHERE id = 1", "DELETE FROM carts"] {
        query_rows(&job, sql).await;
    }
    for (options, expected) in [
        (&["--role", "job"][..], &["49"][..]),
        (&["--role", "job", "--all-commits"], &["49", "1"]),
        (&["--application", "psql", "--all-commits"], &["50"]),
        (&["--role", "job", "--application", "psql"], &[]),
    ] {
        let history = fixture.list_history(options).await;
        assert_eq!(
            list_fields(&history["events"], "row_count"),
            expected,
            "{options:?}"
        );
    }
}

/// A transaction pooler shares a session in this way, without a reset or another `application_name`.
#[tokio::test]
async fn the_undo_of_a_pooled_session_without_an_idle_time_keeps_other_commits() {
    let fixture = Fixture::start().await;
    let (insert, drop) = ("INSERT INTO clicks VALUES (1)", "DROP TABLE carts");
    let (all, schema) = ("connection of its own: ", "with DDL or bookkeeping: ");
    for (name, statements, label, expected) in [
        ("leading", &[insert, drop][..], schema, "(100,1)"),
        ("trailing", &[drop, insert], schema, "(100,2)"),
        ("inner", &[drop, insert, INSERT_ROW], schema, "(100,3)"),
        ("direct", &[insert, drop, insert], all, "(100,3)"),
        ("truncation", &["TRUNCATE clicks", drop], schema, "(100,0)"),
    ] {
        let client = fixture.run_session(name, statements).await;
        let history = fixture.list_history(&["--application", name]).await;
        assert_eq!(
            json!([history["events"][0]["undo"], history["actions"][0]["undo"]]),
            json!([null, null]),
            "{name}"
        );
        let arguments = ["history", "shop", "--application", name];
        let text = run_for_text(&fixture.cluster, &arguments).await;
        assert!(text.contains("choose in action 1"), "{text}");
        assert_eq!(text.matches("--commit 0/").count(), 2, "{text}");
        let (_, options) = text.split_once(label).expect(&text);
        let mut undo = vec!["undo", "shop", "--apply"];
        undo.extend(options.lines().next().unwrap().split(' '));
        fixture.cluster.run_command(&undo).await;
        let query = "SELECT ((SELECT count(*) FROM carts), (SELECT count(*) FROM clicks))";
        assert_eq!(query_text(&client, query).await, expected, "{name}");
    }
}

#[tokio::test]
async fn an_action_of_ddl_and_bookkeeping_writes_needs_no_choice() {
    let fixture = Fixture::start().await;
    let statements = [
        "CREATE INDEX CONCURRENTLY ON carts (id)",
        "ALTER TABLE users ADD note text; UPDATE users SET note = 'new'",
        INSERT_ROW,
    ];
    fixture.run_session("migrate", &statements).await;
    let action = fixture.find_action("migrate").await;
    assert_eq!(action["undo_choices"], Value::Null);
    assert_eq!(count_commits(&action["undo"]), count_commits(&action));
}

#[tokio::test]
async fn the_undo_of_a_concurrent_index_statement_succeeds_beside_traffic() {
    let fixture = Fixture::start().await;
    let index = "CREATE INDEX plans ON users (plan); COMMENT ON INDEX plans IS 'billing'";
    let observer = fixture.run_session("setup", &[index]).await;
    let list_indexes = "SELECT string_agg(concat(pg_get_indexdef(indexrelid), indisvalid, obj_description(indexrelid)), ',' ORDER BY 1)
        FROM pg_index WHERE indrelid = 'users'::regclass AND NOT indisprimary";
    let expected = query_text(&observer, list_indexes).await;
    for (name, statement) in [
        ("create", "CREATE INDEX CONCURRENTLY ON users (plan, id)"),
        ("drop", "DROP INDEX CONCURRENTLY plans"),
    ] {
        let traffic = "BEGIN; UPDATE users SET plan = 1 WHERE id = 1; CREATE INDEX ON clicks (id)";
        let application = fixture.run_session("shop", &[traffic]).await;
        let statements = [statement];
        tokio::join!(fixture.run_session(name, &statements), async {
            let query =
                "SELECT count(*) FROM pg_locks WHERE locktype = 'virtualxid' AND NOT granted";
            test_cluster::wait_until("the statement waits", async || {
                test_cluster::query_i64(&application, query).await > 0
            })
            .await;
            query_rows(&application, "COMMIT").await;
        });
        let action = fixture.find_action(name).await;
        for _ in 0..2 {
            fixture.apply_undo(&action["undo"]).await;
            assert_eq!(
                query_text(&observer, list_indexes).await,
                expected,
                "{name}"
            );
        }
    }
}

#[tokio::test]
async fn a_refusal_of_steps_beside_traffic_names_their_period() {
    let fixture = Fixture::start().await;
    let application = fixture.run_session("shop", &[]).await;
    let client = fixture.run_session("dbt", &[REPLACE_CARTS]).await;
    query_rows(
        &application,
        "INSERT INTO clicks VALUES (1); CREATE INDEX ON clicks (id)",
    )
    .await;
    query_rows(&client, "DROP TABLE old_carts").await;
    let lsns = list_fields(&fixture.find_action("dbt").await["commits"], "lsn");
    let arguments = ["undo", "shop", "--apply", "--commit", &lsns[0], &lsns[1]];
    let failure = fixture.cluster.try_run(&arguments).await.unwrap_err();
    let message = failure.get_message().replace("TABLE", "carts");
    let options = &message[message.find("--since").expect(&message)..];
    let mut undo = arguments[..3].to_vec();
    undo.extend(options.lines().next().unwrap().split(' '));
    fixture.cluster.run_command(&undo).await;
    let query = "SELECT ((SELECT count(*) FROM carts), (SELECT count(*) FROM clicks))";
    assert_eq!(query_text(&application, query).await, "(100,1)");
}

#[tokio::test]
async fn the_undo_of_a_replaced_table_succeeds_beside_traffic() {
    let fixture = Fixture::start().await;
    let application = fixture.run_session("shop", &[]).await;
    let client = fixture.run_session("dbt", &[REPLACE_CARTS]).await;
    query_rows(&application, "INSERT INTO clicks VALUES (1)").await;
    query_rows(&client, "DROP TABLE old_carts").await;
    let lsns = list_fields(&fixture.find_action("dbt").await["commits"], "lsn");
    let arguments = ["undo", "shop", "--apply", "--commit", &lsns[0], &lsns[1]];
    fixture.cluster.run_command(&arguments).await;
    let query = "SELECT ((SELECT count(*) FROM carts), (SELECT count(*) FROM clicks))";
    assert_eq!(query_text(&application, query).await, "(100,1)");
}
