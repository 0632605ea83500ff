//! The reversal of DDL. The oracle is `pg_dump` of a twin branch that gets only the later commits.

use crate::{run_target_commits, run_transactions, run_undo};
use futures::StreamExt;
use test_cluster::{Branch, TestCluster, query_rows, query_text};
use tokio::process::Command;

const CONCURRENT_CASE_COUNT: usize = 4;

const LIST_ROWS: &str = "
SELECT oid::regclass || unnest(xpath('//json/text()', query_to_xml(
  format('SELECT to_jsonb(t) AS json FROM ONLY %s t', oid::regclass), false, false, '')))::text
FROM pg_class WHERE relkind IN ('r', 'm') AND relnamespace::regnamespace::text !~ '^(pg_|information_schema)'";

/// Mistakes, and the commits that follow them.
const REVERSIBLE: &[(&str, &str)] = &[
    ("DROP TABLE users CASCADE", "INSERT INTO audit VALUES ('later')"),
    (r#"DROP TABLE "Blog Posts""#, "ALTER TABLE users RENAME TO people; ALTER TABLE people RENAME id TO number; CREATE TABLE users (id bigint UNIQUE)"),
    ("DROP SCHEMA billing CASCADE", ""),
    ("DROP TYPE billing.state CASCADE", "ALTER SCHEMA billing RENAME TO sales"),
    ("DROP TABLE events CASCADE", ""),
    ("DROP SCHEMA public CASCADE", ""),
    ("ALTER TABLE users ADD is_new bool NOT NULL DEFAULT false; COMMENT ON COLUMN users.is_new IS 'x'
      COMMENT ON TABLE users IS 'y'; COMMENT ON TABLE audit IS 'z'; CREATE EXTENSION pg_trgm", "INSERT INTO users (id, email) VALUES (9, 'd@x')"),
    ("DELETE FROM audit; REFRESH MATERIALIZED VIEW constants\nREINDEX TABLE CONCURRENTLY users", ""),
    ("DROP TABLE events_2025 CASCADE", "CREATE INDEX later_index ON ONLY tickets (year)"),
    ("ALTER TABLE users DROP name CASCADE", "UPDATE users SET plan = 'paid' WHERE id = 2"),
    ("ALTER TABLE users DROP plan", "INSERT INTO users (id, email) VALUES (9, 'd@x'); ALTER TABLE users ADD age int"),
    (r#"ALTER TABLE events DROP "Title""#, ""),
    (r#"ALTER TABLE "Blog Posts" DROP id"#, ""),
    ("ALTER TABLE events DETACH PARTITION events_2025", "UPDATE events_2025 SET id = 2"),
    ("ALTER TABLE events DETACH PARTITION events_2025 CONCURRENTLY", ""),
    ("ALTER TABLE users RENAME name TO full_name; DELETE FROM users WHERE id = 2", ""),
    ("ALTER TABLE audit RENAME TO x; ALTER TABLE tickets RENAME TO audit; ALTER TABLE x RENAME TO tickets
      ALTER TABLE users SET SCHEMA billing; ALTER SCHEMA billing RENAME TO sales; ALTER TYPE sales.state RENAME TO status
      ALTER TABLE events RENAME year TO season; ALTER INDEX events_pkey RENAME TO events_key", ""),
    ("ALTER TABLE users ADD tier int NOT NULL DEFAULT 0; UPDATE users SET tier = 1 WHERE plan = 'paid'
      CREATE INDEX CONCURRENTLY ON users (tier)
      ALTER TABLE users DROP plan; CREATE TABLE tiers (id serial PRIMARY KEY); INSERT INTO tiers DEFAULT VALUES", ""),
    ("ALTER TABLE users DROP CONSTRAINT users_name_check, ALTER plan DROP NOT NULL, ALTER plan SET DEFAULT 'none'
      UPDATE users SET name = '', plan = NULL; ALTER TABLE users ALTER name SET NOT NULL", ""),
    ("CREATE TEMP TABLE ids AS SELECT 2 AS id, '' AS note; DELETE FROM users USING ids WHERE users.id = ids.id
      VACUUM ANALYZE", "ALTER TABLE users RENAME name TO full_name"),
];

/// Mistakes, the commits that follow them, and the error's code and part of its message.
const REFUSED: &[(&str, &str, &str, &str)] = &[
    (
        "ALTER TABLE audit ALTER title TYPE varchar(9)",
        "",
        "irreversible",
        "alter column title of table public.audit",
    ),
    (
        "DELETE FROM audit; DROP COLLATION other.plain",
        "",
        "irreversible",
        "drop collation other.plain",
    ),
    (
        "DROP PUBLICATION feed",
        "",
        "irreversible",
        "drop publication feed",
    ),
    (
        "DROP TABLE other.sessions",
        "",
        "irreversible",
        "drop table other.sessions",
    ),
    (
        "ALTER TABLE other.sessions DROP token",
        "",
        "irreversible",
        "drop column token",
    ),
    (
        "ALTER TYPE billing.state ADD VALUE 'void'",
        "",
        "irreversible",
        "alter type billing.state",
    ),
    (
        "REVOKE SELECT ON users FROM web",
        "",
        "irreversible",
        "alter table public.users",
    ),
    (
        "ALTER DATABASE app SET work_mem = '1MB'; CREATE ROLE extra",
        "",
        "irreversible",
        "create role extra",
    ),
    (
        "DROP TABLE audit",
        "CREATE TABLE audit ()",
        "conflict",
        "already exists",
    ),
    (
        "ALTER TABLE audit RENAME TO a",
        "ALTER TABLE a RENAME TO b",
        "conflict",
        "altered table public.a",
    ),
    (
        "CREATE TABLE notes (id int)",
        "INSERT INTO notes VALUES (1)",
        "conflict",
        "written table public.notes",
    ),
    (
        "ALTER TABLE users ADD age int",
        "UPDATE users SET age = 3 WHERE id = 1",
        "conflict",
        "written column age",
    ),
    (
        "ALTER TABLE users ADD age int",
        "CREATE INDEX by_age ON users (age)",
        "conflict",
        "also drop index public.by_age",
    ),
    (
        "CREATE TABLE logs (id int) PARTITION BY LIST (id)",
        "CREATE TABLE logs_1 PARTITION OF logs DEFAULT; INSERT INTO logs VALUES (1)",
        "conflict",
        "also drop table public.logs_1",
    ),
    (
        "DROP TABLE users CASCADE",
        "INSERT INTO billing.invoices (user_id) VALUES (99)",
        "conflict",
        "invoices_user_id_fkey",
    ),
];

async fn start_cluster() -> (TestCluster, Branch) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    query_rows(&main.connect_client().await, include_str!("schema.sql")).await;
    (cluster, main)
}

/// Returns sorted lines, because a recreated column is its table's last.
pub async fn dump_branch(branch: &Branch) -> Vec<String> {
    let client = branch.connect_client().await;
    let version = query_text(&client, "SHOW server_version_num").await[..2].parse();
    let installation = pg_installation::find_installation(&[], Some(version.unwrap())).unwrap();
    let mut command = Command::new(installation.get_program("pg_dump"));
    let output = command
        .args(["--schema-only", &branch.url])
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let mut lines = query_rows(&client, LIST_ROWS).await.concat();
    let dump = String::from_utf8(output.stdout)
        .unwrap()
        .replace("ON plan, name FROM", "ON name, plan FROM");
    let definitions = dump.lines().filter(|line| !line.starts_with('\\'));
    lines.extend(definitions.map(|line| line.trim_end_matches(',').to_owned()));
    lines.sort();
    lines
}

fn assert_dumps_equal(actual: &[String], expected: &[String], mistake: &str) {
    let missing: Vec<_> = expected.iter().filter(|it| !actual.contains(it)).collect();
    let extra: Vec<_> = actual.iter().filter(|it| !expected.contains(it)).collect();
    assert!(
        actual == expected,
        "{mistake}: missing {missing:#?}, extra {extra:#?}"
    );
}

#[tokio::test]
async fn reverses_ddl_and_keeps_later_commits() {
    let (cluster, main) = start_cluster().await;
    check_reversals(&cluster, &main, REVERSIBLE).await;
}

pub async fn check_reversals(cluster: &TestCluster, main: &Branch, cases: &[(&str, &str)]) {
    let check_case = async |(index, (mistake, later)): (usize, &(&str, &str))| {
        let branch = cluster.create_branch(main, &format!("case-{index}")).await;
        let twin = cluster.create_branch(main, &format!("twin-{index}")).await;
        let undo = run_target_commits(&branch, mistake).await;
        tokio::join!(
            run_transactions(&branch, later),
            run_transactions(&twin, later)
        );
        let expected = dump_branch(&twin).await;
        // The repetition must change nothing.
        for _ in 0..2 {
            if let Err(failure) = run_undo(cluster, &undo, &["--apply"]).await {
                return Some(format!("{mistake}: {}", failure.get_message()));
            }
            assert_dumps_equal(&dump_branch(&branch).await, &expected, mistake);
        }
        tokio::join!(
            cluster.suspend_compute(&branch),
            cluster.suspend_compute(&twin)
        );
        None
    };
    let cases = futures::stream::iter(cases.iter().enumerate()).map(check_case);
    let failures: Vec<_> = cases
        .buffer_unordered(CONCURRENT_CASE_COUNT)
        .collect()
        .await;
    let failures = Vec::from_iter(failures.into_iter().flatten());
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test]
async fn refuses_other_ddl_by_name_and_changes_nothing() {
    let (cluster, main) = start_cluster().await;
    let check_case = async |index: usize| {
        let (mistake, later, code, message) = REFUSED[index];
        let branch = cluster.create_branch(&main, &format!("case-{index}")).await;
        let undo = run_target_commits(&branch, mistake).await;
        run_transactions(&branch, later).await;
        let expected = dump_branch(&branch).await;
        let failure = run_undo(&cluster, &undo, &["--apply", "--skip-conflicts"])
            .await
            .expect_err(mistake);
        assert!(
            failure.get_message().contains(message),
            "{mistake}: {failure:?}"
        );
        assert_eq!(
            (failure.get_code(), failure.exit_code),
            (code, Some(1)),
            "{mistake}"
        );
        assert_dumps_equal(&dump_branch(&branch).await, &expected, mistake);
        cluster.suspend_compute(&branch).await;
    };
    futures::stream::iter(0..REFUSED.len())
        .for_each_concurrent(CONCURRENT_CASE_COUNT, check_case)
        .await;

    // The commands in the refusal bring a dropped database back.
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
        .run_command(&["undo", "shop", "--since", &since, "--apply"])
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
