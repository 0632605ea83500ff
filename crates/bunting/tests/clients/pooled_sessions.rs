//! Generated sessions of real drivers have the same results on a pooled URL and on a direct one.
//!
//! The pool has one backend, so each change of the running session moves it.

use crate::{
    drivers::{build_node_command, build_php_command, build_python_command},
    pooled_url::create_pooled_tenant,
    run_command,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use test_cluster::TestCluster;
use tokio::process::Command;

const SESSION_COUNT: usize = 4;
/// Always uses the direct URL.
const MIGRATION_SESSION: usize = SESSION_COUNT;
const OPERATION_COUNT: usize = 400;
const ACCOUNTS: std::ops::Range<u32> = 0..8;

const SCHEMA: &str = "
    CREATE TABLE payments (id serial, account int, amount real, note varchar(10));
    CREATE TABLE items (id int PRIMARY KEY, name text);
    CREATE SCHEMA other;
    CREATE TABLE other.items AS SELECT -1 AS id, '' AS name;
    CREATE ROLE clerk; GRANT clerk TO owner; GRANT SELECT ON payments TO clerk;
    CREATE FUNCTION get_start() RETURNS text LANGUAGE plpgsql
        AS 'BEGIN RETURN extract(epoch FROM timestamptz ''2027-02-03''); END'";

const STARTUP_OPTIONS: &[&str] = &[
    "",
    "",
    "-cTimeZone%3DAsia/Tokyo",
    "-capp.user_id%3D7%20-csearch_path%3Dother,public",
];

const MIGRATIONS: &[&str] = &[
    "ALTER TABLE payments ALTER amount TYPE float8",
    "ALTER TABLE payments ALTER amount TYPE real",
    "ALTER TABLE payments ALTER note TYPE varchar(20)",
    "ALTER TABLE payments ADD COLUMN extra int",
    "ALTER TABLE payments DROP COLUMN extra",
    "ALTER DATABASE app SET TimeZone = 'America/Lima'",
    "ALTER DATABASE app SET app.region = 'west'",
    "ALTER DATABASE app SET work_mem = '3MB'",
    "ALTER DATABASE app RESET ALL",
];

/// A plan keeps the time zone of its literals until PostgreSQL invalidates it, which it may do at any time.
/// `DISCARD PLANS` makes that time certain.
const SESSION_COMMANDS: &[&str] = &[
    "SET TimeZone = 'Europe/Paris'; DISCARD PLANS",
    "SET TimeZone = 'Asia/Tokyo'; DISCARD PLANS",
    "RESET ALL; DISCARD PLANS",
    "SET search_path = other, public",
    "RESET search_path",
    "SET ROLE clerk",
    "RESET ROLE",
    "RESET ROLE",
    "SET app.user_id = 42",
    "SET LOCAL app.request_id = 1",
    "SELECT set_config('app.region', 'east', false)",
    "SET random_page_cost = 1.23456789",
    "SET work_mem = 'invalid'",
    "SELECT 1; PREPARE add_one (int) AS SELECT $1 + 1",
    "EXECUTE add_one(1)",
    "DEALLOCATE add_one",
    "CREATE TEMPORARY TABLE scratch AS SELECT 1",
    "CREATE TEMPORARY TABLE brief ON COMMIT DROP AS SELECT 1",
    "DECLARE numbers CURSOR WITH HOLD FOR SELECT generate_series(1, 3)",
    "SELECT pg_advisory_lock_shared(1)",
    "LISTEN events",
    "DISCARD TEMP; CLOSE ALL; UNLISTEN events; SELECT pg_advisory_unlock_all()",
    "DISCARD TEMP; CLOSE ALL; UNLISTEN *; SELECT pg_advisory_unlock_all()",
];

/// Each takes an account.
const QUERIES: &[&str] = &[
    "SELECT * FROM payments WHERE account = $1 ORDER BY id",
    "SELECT id, note FROM payments WHERE account = $1 ORDER BY id",
    "SELECT count(*), min(id) FROM items WHERE id <> $1",
    "SELECT 100 / $1::int",
    "SELECT $1::int, extract(epoch FROM timestamptz '2027-01-10 12:00')::text, get_start()",
    "SELECT $1::int, current_user::text, host(inet_client_addr()), current_setting('app.user_id', true) AS a,
        current_setting('app.region', true) AS b, current_setting('app.request_id', true) AS c",
    "SELECT name, setting, reset_val, source FROM pg_settings WHERE $1::int IS NOT NULL
        AND name IN ('TimeZone', 'search_path', 'work_mem', 'random_page_cost') ORDER BY name",
    "SELECT $1::int, to_regclass('scratch')::text, ARRAY(SELECT pg_listening_channels()) AS channels,
        (SELECT count(*) FROM pg_cursors WHERE is_holdable) AS cursor_count,
        (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()) AS lock_count",
    "SELECT statement, parameter_types::text, from_sql FROM pg_prepared_statements
        WHERE $1::int IS NOT NULL ORDER BY 1, 2",
];
const INSERT: &str =
    "INSERT INTO payments (account, amount) VALUES ($1, $2) RETURNING lastval(), amount::text";

fn generate_statement(random: &mut StdRng, session: usize) -> Value {
    let query = QUERIES.choose(random);
    let mut step = match random.random_range(0..20) {
        0..5 => json!({"action": "simple", "sql": SESSION_COMMANDS.choose(random)}),
        5..8 => {
            json!({"action": "prepared", "sql": INSERT, "parameters": [random.random_range(ACCOUNTS), 1_234_567.89]})
        }
        8..10 => {
            let parameters = Vec::from_iter((0..8).map(|_| [random.random_range(ACCOUNTS)]));
            json!({"action": "pipeline", "sql": query, "parameters": parameters})
        }
        10 => {
            // With a repeated key, the server fails while the client still sends rows.
            let (first, step) = (random.random_range(0..1 << 30), random.random_range(0..2));
            let keys = Vec::from_iter((0..300).map(|index| first + index * step));
            json!({"action": "copy", "keys": keys})
        }
        _ => {
            json!({"action": "prepared", "sql": query, "parameters": [random.random_range(ACCOUNTS)]})
        }
    };
    step["session"] = session.into();
    step
}

fn generate_steps(seed: u64, session_url: &str, migration_url: &str) -> Vec<Value> {
    let random = &mut StdRng::seed_from_u64(seed);
    let build_simple =
        |session: usize, sql: &str| json!({"session": session, "action": "simple", "sql": sql});
    let build_connect =
        |session: usize, url: &str| json!({"session": session, "action": "connect", "url": url});
    let mut steps = vec![
        build_connect(MIGRATION_SESSION, migration_url),
        build_simple(MIGRATION_SESSION, SCHEMA),
    ];
    steps.extend((0..SESSION_COUNT).map(|session| build_connect(session, session_url)));
    for _ in 0..OPERATION_COUNT {
        let session = random.random_range(0..SESSION_COUNT);
        match random.random_range(0..20) {
            0 => steps.push(build_simple(
                MIGRATION_SESSION,
                MIGRATIONS.choose(random).unwrap(),
            )),
            1 => {
                let separator = if session_url.contains('?') { '&' } else { '?' };
                let options = STARTUP_OPTIONS.choose(random).unwrap();
                steps.push(build_connect(
                    session,
                    &format!("{session_url}{separator}options={options}"),
                ));
            }
            2..6 => {
                steps.push(build_simple(session, "BEGIN"));
                steps.extend((0..3).map(|_| generate_statement(random, session)));
                let end = ["COMMIT", "COMMIT", "ROLLBACK"].choose(random).unwrap();
                steps.push(build_simple(session, &format!("{end}; DISCARD PLANS")));
            }
            _ => steps.push(generate_statement(random, session)),
        }
    }
    let sql = "SELECT id, amount::text FROM payments WHERE account <> $1 ORDER BY id";
    steps.push(
        json!({"session": MIGRATION_SESSION, "action": "prepared", "sql": sql, "parameters": [-1]}),
    );
    steps
}

/// `SESSIONS_SEED` replaces `default_seed`.
async fn compare_results(default_seed: u64, build_command: impl AsyncFn() -> Command) {
    let seed = std::env::var("SESSIONS_SEED").map_or(default_seed, |text| text.parse().unwrap());
    let cluster = TestCluster::start().await;
    let direct = cluster.create_tenant("direct").await;
    let (main, pooled) = create_pooled_tenant(&cluster, 1).await;
    let run_steps = async |name: &str, steps: &[Value]| {
        let path = cluster.get_scratch_directory().join(name);
        std::fs::write(&path, serde_json::to_vec(steps).unwrap()).unwrap();
        let output = run_command(build_command().await.arg(path)).await;
        Vec::from_iter(output.lines().map(String::from))
    };
    let steps = generate_steps(seed, &direct.url, &direct.url);
    let pooled_steps = generate_steps(seed, &pooled.url, &main.url);
    let (expected, actual) = tokio::join!(
        run_steps("direct", &steps),
        run_steps("pooled", &pooled_steps)
    );
    assert_eq!([expected.len(), actual.len()], [steps.len(); 2]);
    for (index, step) in steps.iter().enumerate() {
        assert_eq!(
            actual[index], expected[index],
            "seed {seed}, step {index}: {step}"
        );
    }
    let error_count = expected.iter().filter(|it| it.starts_with("error")).count();
    assert!(
        (10..steps.len() / 2).contains(&error_count),
        "error_count is {error_count}"
    );
}

async fn compare_python_results(seed: u64, driver: &str) {
    compare_results(seed, async || {
        let mut command = build_python_command("python/run_sessions.py").await;
        command.arg(driver);
        command
    })
    .await;
}

#[tokio::test]
async fn psycopg_gets_the_direct_results() {
    compare_python_results(1, "psycopg").await;
}

#[tokio::test]
async fn asyncpg_gets_the_direct_results() {
    compare_python_results(2, "asyncpg").await;
}

#[tokio::test]
async fn node_postgres_gets_the_direct_results() {
    compare_results(3, async || build_node_command("node/run-sessions.js").await).await;
}

#[tokio::test]
async fn pdo_gets_the_direct_results() {
    compare_results(4, async || build_php_command("php/run_sessions.php").await).await;
}
