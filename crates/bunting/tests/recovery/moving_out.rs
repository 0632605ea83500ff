//! The commands under "Moving out" in the guide.

use stock_postgres::StockPostgres;
use test_cluster::{
    TestCluster, connect_client, get_binary_path, get_postgres_program, query_i64, query_rows,
    query_text,
    undo::{run_target_commits, run_undo},
};
use tokio::process::Command;

use crate::import_follow::start_source;

/// Runs the guide's commands from `heading` on. Returns their output if they fail.
pub async fn run_guide(
    cluster: &TestCluster,
    heading: &str,
    variables: &[(&str, &str)],
) -> Result<(), String> {
    let (_, guide) = include_str!("../../../../docs/moving.md")
        .split_once(heading)
        .unwrap();
    let blocks = guide.split("```sh").skip(1);
    let script = String::from_iter(blocks.map(|block| block.split("```").next().unwrap()));
    let programs = [get_binary_path(), get_postgres_program("psql")];
    let directories = programs.map(|path| path.parent().unwrap().display().to_string());
    let (mut shell, template) = (Command::new("bash"), cluster.build_command());
    for (name, value) in template.as_std().get_envs() {
        match value {
            Some(value) => shell.env(name, value),
            None => shell.env_remove(name),
        };
    }
    let path = std::env::var("PATH").unwrap();
    shell.env("PATH", format!("{}:{path}", directories.join(":")));
    shell.envs(variables.iter().copied());
    shell
        .args(["-eo", "pipefail", "-c", &script])
        .kill_on_drop(true);
    // After a failure, a process in the background would keep a pipe open.
    let directory = cluster.get_scratch_directory();
    let log = std::fs::File::create(directory.join("guide.log")).unwrap();
    shell.stdout(log.try_clone().unwrap()).stderr(log);
    let status = shell.current_dir(directory).status().await.unwrap();
    let text = std::fs::read_to_string(directory.join("guide.log")).unwrap();
    status.success().then_some(()).ok_or(text)
}

fn start_subscriber() -> (StockPostgres, String) {
    let settings = "max_logical_replication_workers = 4\nwal_retrieve_retry_interval = 200";
    let (server, url) = start_source(settings, "");
    server.run_sql("CREATE DATABASE next ENCODING UTF8 TEMPLATE template0");
    let url = url.replace("shop@", "postgres@").replace("/shop", "/next");
    (server, url)
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_what_owner_cannot_read_and_then_moves_every_row_and_sequence() {
    let (_server, next_url) = start_subscriber();
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let schema = r#"
        ALTER DATABASE app SET TimeZone = 'Asia/Tokyo'; SET TimeZone = 'Asia/Tokyo';
        CREATE FUNCTION to_day(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
        CREATE TABLE "In'voices" (id serial PRIMARY KEY, paid_at timestamptz, day date GENERATED ALWAYS AS (to_day(paid_at)) STORED);
        INSERT INTO "In'voices" SELECT n, '2026-05-01 20:00Z' FROM generate_series(1, 100) n;
        ALTER SEQUENCE "In'voices_id_seq" RESTART WITH 101; SELECT lo_from_bytea(4242, 'scan');
        ALTER TABLE "In'voices" ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE TABLE events AS SELECT 1 AS kind;
        CREATE ROLE web; GRANT web TO owner; GRANT CREATE ON SCHEMA public TO web;
        SET ROLE web; CREATE SEQUENCE tickets; SELECT setval('tickets', 70), lo_create(4243); RESET ROLE; REVOKE web FROM owner"#;
    query_rows(&client, schema).await;
    // An undo leaves a table in information_schema, which no subscriber has.
    let target = run_target_commits(&main, "DELETE FROM events").await;
    run_undo(&cluster, &target, &["--apply"]).await.unwrap();
    let variables = [("NEW_URL", &*main.url), ("NEXT_URL", &next_url)];
    let refusal = run_guide(&cluster, "## Moving out", &variables)
        .await
        .unwrap_err();
    for expected in [
        "voices\": ALTER TABLE ... NO FORCE",
        "events: add a primary key",
        "tickets: GRANT web TO owner",
        "large objects: GRANT web TO owner",
    ] {
        assert!(refusal.contains(expected), "{refusal}");
    }
    let remedies = r#"ALTER TABLE "In'voices" NO FORCE ROW LEVEL SECURITY; ALTER TABLE events REPLICA IDENTITY FULL; GRANT web TO owner"#;
    query_rows(&client, remedies).await;
    run_guide(&cluster, "## Moving out", &variables)
        .await
        .unwrap();

    let next = connect_client(&next_url).await;
    let query = r#"SELECT (count(*), max(day), nextval('"In''voices_id_seq"'), lo_get(4242) = 'scan') FROM "In'voices""#;
    assert_eq!(query_text(&next, query).await, "(100,2026-05-02,101,t)");
    assert!(query_i64(&next, "SELECT nextval('tickets')").await > 70);
    let client = main.connect_client().await;
    assert!(
        client
            .batch_execute("SELECT nextval('tickets')")
            .await
            .is_err()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn fails_if_the_subscriber_computes_another_value() {
    let (_server, next_url) = start_subscriber();
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let schema = "CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2';
        CREATE TABLE prices (id int PRIMARY KEY, gross int GENERATED ALWAYS AS (id * get_rate()) STORED); INSERT INTO prices VALUES (1);
        CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 3'";
    query_rows(&main.connect_client().await, schema).await;
    let variables = [("NEW_URL", &*main.url), ("NEXT_URL", &next_url)];
    let failure = run_guide(&cluster, "## Moving out", &variables)
        .await
        .unwrap_err();
    assert!(
        failure.contains("< public.prices gross, id|1|"),
        "{failure}"
    );
}
