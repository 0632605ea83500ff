//! psql, pg_dump and pg_restore, on a database that uses the trusted extensions.

use std::process::Stdio;

use test_cluster::{Branch, ProcessId, Signal, TestCluster};
use test_cluster::{get_postgres_program, query_i64, query_rows, wait_until};
use tokio::process::Command;

use crate::run_command;

const SCHEMA: &str = r#"
    CREATE EXTENSION pgcrypto;
    CREATE EXTENSION pg_trgm;
    CREATE EXTENSION hstore;
    CREATE EXTENSION citext;
    CREATE EXTENSION "uuid-ossp";
    CREATE TABLE users (id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), email citext UNIQUE,
        name text, password text, attributes hstore);
    CREATE INDEX ON users USING gin (name gin_trgm_ops);
    CREATE INDEX ON users USING gist (attributes);
    INSERT INTO users (email, name, password, attributes)
        SELECT 'User' || i || '@Example.com', md5(i::text), encode(digest(i::text, 'sha256'), 'hex'),
            hstore('group', (i % 100)::text)
        FROM generate_series(1, 20000) i;
    UPDATE users SET password = crypt('secret', gen_salt('bf', 4)) WHERE email = 'user7@example.com';
    CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY, user_id uuid REFERENCES users)
        PARTITION BY HASH (id);
    CREATE TABLE orders_0 PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE orders_1 PARTITION OF orders FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    INSERT INTO orders (user_id) SELECT id FROM users, generate_series(1, 3);
    CREATE MATERIALIZED VIEW order_counts AS SELECT user_id, count(*) FROM orders GROUP BY 1;
    SELECT lo_from_bytea(70000, gen_random_bytes(1000))"#;

const EXTENSION_QUERIES: &str = "
    SET enable_seqscan = off;
    SELECT count(*) FROM users WHERE email = 'USER7@EXAMPLE.COM' AND password = crypt('secret', password);
    SELECT count(*) FROM users WHERE name LIKE '%' || substr(md5('7'), 5, 12) || '%';
    SELECT count(*) FROM users WHERE attributes @> 'group=>7'";

const DIGEST_QUERIES: &str = "
    SELECT md5(string_agg(users::text, '' ORDER BY id)) FROM users;
    SELECT md5(string_agg(orders::text, '' ORDER BY id)) FROM orders;
    SELECT sum(count) FROM order_counts;
    SELECT md5(lo_get(70000));
    SELECT last_value FROM orders_id_seq";

pub fn build_command(program: &str, branch: &Branch) -> Command {
    let mut command = Command::new(get_postgres_program(program));
    command.args(["--dbname", &branch.url]);
    command
}

pub fn build_psql_command(branch: &Branch, commands: &[&str]) -> Command {
    let mut command = build_command("psql", branch);
    command.args(["-XAtq", "--set=ON_ERROR_STOP=1"]);
    command.args(commands.iter().flat_map(|text| ["--command", text]));
    command
}

#[tokio::test]
async fn parallel_dump_and_restore_copy_a_database_with_extensions() {
    let cluster = TestCluster::start().await;
    let source = cluster.create_tenant("source").await;
    let target = cluster.create_tenant("target").await;
    run_command(&mut build_psql_command(&source, &[SCHEMA])).await;
    let dump_path = cluster.get_scratch_directory().join("dump");
    let mut dump = build_command("pg_dump", &source);
    dump.args(["--format=directory", "--jobs=4", "--file"]);
    run_command(dump.arg(&dump_path)).await;
    let mut restore = build_command("pg_restore", &target);
    run_command(
        restore
            .args(["--jobs=4", "--exit-on-error"])
            .arg(&dump_path),
    )
    .await;

    let expected = query_rows(&source.connect_client().await, DIGEST_QUERIES).await;
    // A branch reads every page from the page service.
    let copy = cluster
        .create_branch(&target, "copy")
        .await
        .connect_client()
        .await;
    assert_eq!(query_rows(&copy, DIGEST_QUERIES).await, expected);
    let counts = query_rows(&copy, EXTENSION_QUERIES).await.concat();
    assert_eq!(counts, ["1", "1", "200"]);
}

#[tokio::test]
async fn owner_creates_every_trusted_extension() {
    let cluster = TestCluster::start().await;
    let owner = cluster.create_tenant("shop").await.connect_client().await;
    let query = "SELECT DISTINCT quote_ident(name) FROM pg_available_extension_versions
        WHERE trusted AND name NOT LIKE '%plperl%' AND name <> 'pltcl'";
    let names = query_rows(&owner, query).await.concat();
    assert!(names.len() >= 20, "only {names:?} are trusted");
    for name in names {
        let statement = format!("CREATE EXTENSION IF NOT EXISTS {name} CASCADE");
        owner
            .batch_execute(&statement)
            .await
            .unwrap_or_else(|error| panic!("{name}: {error:?}"));
    }
}

#[tokio::test]
async fn psql_copies_listens_reconnects_and_cancels() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let commands = [
        "CREATE DATABASE other",
        r"\connect other",
        "CREATE TABLE items (id int)",
        r"\copy items FROM PROGRAM 'seq 50000'",
        r"\copy (SELECT current_database(), sum(id) FROM items) TO STDOUT CSV",
        "LISTEN events",
        "NOTIFY events, 'loaded'",
    ];
    let output = run_command(&mut build_psql_command(&main, &commands)).await;
    assert!(output.starts_with("other,1250025000\n"), "{output}");
    assert!(
        output.contains(r#""events" with payload "loaded""#),
        "{output}"
    );

    let mut psql = build_psql_command(&main, &["SELECT pg_sleep(600)"]);
    let child = psql
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let observer = main.connect_client().await;
    let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the query runs", async || {
        query_i64(&observer, query).await == 1
    })
    .await;
    let process = ProcessId::find(child.id().unwrap().cast_signed()).unwrap();
    process.send_signal(Signal::INT).unwrap();
    let stderr = child.wait_with_output().await.unwrap().stderr;
    let stderr = String::from_utf8_lossy(&stderr);
    assert!(
        stderr.contains("canceling statement due to user request"),
        "{stderr}"
    );
}
