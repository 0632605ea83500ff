//! `bunting tenant import`, from a stock server.

use crate::list_fields;
use serde_json::Value;
use std::process::Command;
use stock_postgres::{StockPostgres, run_command};
use test_cluster::{Branch, TestCluster, query_text, wait_until};

/// Returns a server, and the URL of its database `source` for a role that needs a password.
pub fn start_source(setup: &str) -> (StockPostgres, String) {
    let server = StockPostgres::initialize("");
    let rules = "local all postgres trust\nlocal all all scram-sha-256\n";
    std::fs::write(server.get_data_directory().join("pg_hba.conf"), rules).unwrap();
    server.start();
    server.run_sql(&format!(
        "CREATE ROLE reader LOGIN PASSWORD 'p@ss w/rd' IN ROLE pg_read_all_data BYPASSRLS;
         CREATE DATABASE source ENCODING LATIN1 TEMPLATE template0;\n\\c source\n\\encoding UTF8\n{setup}"
    ));
    let host = server
        .get_socket_directory()
        .display()
        .to_string()
        .replace('/', "%2F");
    (
        server,
        format!("postgres://reader:p%40ss%20w%2Frd@{host}/source"),
    )
}

#[tokio::test]
async fn copies_rows_definitions_and_privileges() {
    let (source, url) = start_source(
        r#"CREATE EXTENSION pgcrypto; CREATE ROLE "Web App"; CREATE SCHEMA "Säles";
           CREATE TABLE "Säles".orders (id serial PRIMARY KEY, note text);
           INSERT INTO "Säles".orders (note) SELECT E'é\n\\.\n' || id FROM generate_series(1, 50000) id;
           CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM "Säles".orders;
           CREATE POLICY visible ON "Säles".orders TO "Web App" USING (id > 0); GRANT SELECT ON totals TO "Web App";
           CREATE FUNCTION restricted() RETURNS int SECURITY DEFINER RETURN 1; REVOKE ALL ON FUNCTION restricted FROM PUBLIC;
           GRANT EXECUTE ON FUNCTION pg_reload_conf TO "Web App";
           CREATE ROLE author; CREATE TABLE ledger AS SELECT 1.5::money; ALTER TABLE ledger OWNER TO author;
           REVOKE DELETE ON ledger FROM author; GRANT SELECT ON ledger TO "Web App";
           ALTER DATABASE source SET search_path = "Säles", public; ALTER DATABASE source SET TimeZone = 'Asia/Tokyo';
           ALTER DATABASE source SET DateStyle = 'ISO, DMY'; ALTER DATABASE source SET work_mem = '5MB';
           SELECT lo_from_bytea(70000, 'large'); GRANT SELECT ON LARGE OBJECT 70000 TO PUBLIC; ANALYZE"#,
    );
    let cluster = TestCluster::start().await;
    let mut command = cluster.build_command();
    let output = command
        .args(["--json", "tenant", "import", "shop", "--from", &url])
        .output()
        .await
        .unwrap();
    let (stdout, stderr) = (
        String::from_utf8(output.stdout).unwrap(),
        String::from_utf8(output.stderr).unwrap(),
    );
    assert!(output.status.success(), "{stdout}{stderr}");
    for expected in [
        "Copying about 50,001 rows",
        "without LOGIN or a password: Web App, author",
        "settings were not copied: work_mem",
        "pg_reload_conf",
    ] {
        assert!(stderr.contains(expected), "{stderr}");
    }
    let client = Branch::from(serde_json::from_str::<Value>(&stdout).unwrap())
        .connect()
        .await;
    for query in [
        r#"SELECT md5(convert_to(string_agg(orders::text, '' ORDER BY id), 'UTF8')) FROM "Säles".orders"#,
        r#"SELECT nextval('"Säles".orders_id_seq')"#,
        "TABLE totals",
        "TABLE ledger",
        "SELECT count(*) FROM orders",
        "SELECT '01/02/2027'::timestamptz",
        "SELECT has_table_privilege('Web App', 'ledger', 'SELECT')",
        "SELECT digest(lo_get(70000), 'sha1')",
        "SELECT (has_table_privilege('Web App', 'totals', 'SELECT'), has_function_privilege('Web App', 'restricted()', 'EXECUTE'))",
        "SELECT roles FROM pg_policies",
        "SELECT privilege_type FROM pg_largeobject_metadata, aclexplode(lomacl) WHERE grantee = 0",
    ] {
        assert_eq!(
            query_text(&client, query).await,
            source.run_sql(&format!("\\c source\n\\encoding UTF8\n{query}")),
            "{query}"
        );
    }

    let failure = cluster
        .expect_failure(&["tenant", "import", "shop", "--from", &url])
        .await;
    assert_eq!(failure.get_code(), "already_exists");
    assert_eq!(query_text(&client, "TABLE totals").await, "50000");
}

#[tokio::test]
async fn a_failed_import_leaves_no_tenant() {
    let (_source, url) = start_source(
        "CREATE EXTENSION file_fdw; CREATE TABLE t AS SELECT generate_series(1, 500000)",
    );
    let cluster = TestCluster::start().await;
    for (url, exit_code, expected) in [
        ("source".to_owned(), 2, "must be a URL"),
        (
            url.replace("p%40ss", "other"),
            1,
            "password authentication failed",
        ),
        (url.clone(), 1, "permission denied to create extension"),
    ] {
        let failure = cluster
            .expect_failure(&["tenant", "import", "shop", "--from", &url])
            .await;
        assert!(
            failure.exit_code == Some(exit_code) && failure.get_message().contains(expected),
            "{failure:?}"
        );
        assert!(!format!("{failure:?}").contains("w%2Frd"));
        assert_eq!(
            list_fields(&cluster.run(&["tenant", "list"]).await["tenants"], "tenant"),
            [""; 0]
        );
    }
}

#[tokio::test]
async fn an_interrupted_import_leaves_no_tenant() {
    let (source, url) = start_source("CREATE TABLE t ()");
    // The dump waits for this lock.
    let socket_directory = source.get_socket_directory().display();
    let locker = test_cluster::connect(&format!(
        "host={socket_directory} user=postgres dbname=source"
    ))
    .await;
    locker.batch_execute("BEGIN; LOCK t").await.unwrap();
    let cluster = TestCluster::start().await;
    let mut import = cluster
        .build_command()
        .args(["tenant", "import", "shop", "--from", &url])
        .spawn()
        .unwrap();
    wait_until("the dump has begun", async || {
        source.run_sql("SELECT count(*) FROM pg_locks WHERE NOT granted") == "1"
    })
    .await;
    run_command(Command::new("sh").args(["-c", &format!("kill -INT {}", import.id().unwrap())]));
    assert_eq!(import.wait().await.unwrap().code(), Some(1));
    assert_eq!(
        cluster
            .expect_failure(&["tenant", "show", "shop"])
            .await
            .get_code(),
        "not_found"
    );
}
