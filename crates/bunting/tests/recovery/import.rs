//! `bunting tenant import`, from a stock server.

use crate::list_fields;
use serde_json::Value;
use std::process::Command;
use stock_postgres::{StockPostgres, run_command};
use test_cluster::{Branch, TestCluster, query_text, wait_until};
use tokio_postgres::error::SqlState;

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

/// Imports the tenant `shop`, and connects to it. Each of `expected_notes` must be on stderr.
pub async fn run_import(
    cluster: &TestCluster,
    arguments: &[&str],
    expected_notes: &[&str],
) -> tokio_postgres::Client {
    let mut command = cluster.build_command();
    command.args(["--json", "tenant", "import", "shop"]);
    let output = command.args(arguments).output().await.unwrap();
    let (stdout, stderr) = (
        String::from_utf8(output.stdout).unwrap(),
        String::from_utf8(output.stderr).unwrap(),
    );
    assert!(output.status.success(), "{stdout}{stderr}");
    for expected in expected_notes {
        assert!(stderr.contains(expected), "{expected:?} is not in {stderr}");
    }
    Branch::from(serde_json::from_str::<Value>(&stdout).unwrap())
        .connect_client()
        .await
}

/// Asserts that the import fails with each of `expected_texts` in its message.
pub async fn expect_refusal(cluster: &TestCluster, arguments: &[&str], expected_texts: &[&str]) {
    let arguments = [&["tenant", "import", "shop"], arguments].concat();
    let failure = cluster.expect_failure(&arguments).await;
    for expected in expected_texts {
        assert!(failure.get_message().contains(expected), "{failure:?}");
    }
}

pub async fn expect_equal_results(
    source: &StockPostgres,
    client: &tokio_postgres::Client,
    queries: &[&str],
) {
    for query in queries {
        let expected = source.run_sql(&format!("\\c source\n\\encoding UTF8\n{query}"));
        assert_eq!(query_text(client, query).await, expected, "{query}");
    }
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
           CREATE ROLE author IN ROLE "Web App"; CREATE TABLE ledger AS SELECT 1.5::money; ALTER TABLE ledger OWNER TO author;
           REVOKE DELETE ON ledger FROM author; GRANT SELECT ON ledger TO "Web App";
           ALTER DATABASE source SET search_path = "Säles", public; ALTER DATABASE source SET TimeZone = 'Asia/Tokyo';
           ALTER DATABASE source SET DateStyle = 'ISO, DMY'; ALTER DATABASE source SET work_mem = '5MB';
           ALTER DATABASE source SET log_statement = ddl; ALTER ROLE author SET lock_timeout = '1s'; ALTER ROLE author SET search_path = "Säles", public;
           ALTER ROLE author IN DATABASE source SET lock_timeout = '2s';
           SELECT lo_from_bytea(70000, 'large'); GRANT SELECT ON LARGE OBJECT 70000 TO PUBLIC; ANALYZE"#,
    );
    let cluster = TestCluster::start().await;
    let expected_notes = [
        "Copying about 50,001 rows",
        "without LOGIN or a password: Web App, author",
        "settings were not copied: log_statement (permission denied",
        "pg_reload_conf",
    ];
    let client = run_import(&cluster, &["--from", &url], &expected_notes).await;
    for query in [
        r#"SELECT md5(convert_to(string_agg(orders::text, '' ORDER BY id), 'UTF8')) FROM "Säles".orders"#,
        r#"SELECT nextval('"Säles".orders_id_seq')"#,
        "TABLE totals",
        "TABLE ledger",
        "SHOW work_mem",
        "SELECT count(*) FROM orders",
        "SELECT '01/02/2027'::timestamptz",
        "SELECT has_table_privilege('Web App', 'ledger', 'SELECT')",
        "SELECT digest(lo_get(70000), 'sha1')",
        "SELECT (has_table_privilege('Web App', 'totals', 'SELECT'), has_function_privilege('Web App', 'restricted()', 'EXECUTE'))",
        "SELECT has_table_privilege('author', 'totals', 'SELECT')",
        "SELECT roles FROM pg_policies",
        "SELECT privilege_type FROM pg_largeobject_metadata, aclexplode(lomacl) WHERE grantee = 0",
    ] {
        assert_eq!(
            query_text(&client, query).await,
            source.run_sql(&format!("\\c source\n\\encoding UTF8\n{query}")),
            "{query}"
        );
    }

    let query = "SELECT setconfig FROM pg_db_role_setting WHERE setrole = 'author'::regrole";
    assert_eq!(
        query_text(&client, query).await,
        r#"{lock_timeout=2s,"search_path=\"Säles\", public"}"#
    );
    assert_eq!(
        query_text(&client, "SHOW lock_timeout").await,
        "2s",
        "owner replaces author"
    );

    let failure = cluster
        .expect_failure(&["tenant", "import", "shop", "--from", &url])
        .await;
    assert_eq!(failure.get_code(), "already_exists");
    assert_eq!(query_text(&client, "TABLE totals").await, "50000");
}

#[tokio::test]
async fn lists_unsupported_objects_and_omits_essential_ones_only_on_request() {
    let (source, url) = start_source(
        "CREATE TABLE orders AS SELECT generate_series(1, 100) id;
         CREATE EXTENSION pg_buffercache; CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
         CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
         CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION log_ddl();
         CREATE PUBLICATION feed FOR TABLE orders;
         CREATE SUBSCRIPTION mirror CONNECTION 'host=/nonexistent' PUBLICATION feed WITH (connect = false);
         ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
    );
    let cluster = TestCluster::start().await;
    let expected_notes = [
        "EXTENSION pg_buffercache: permission denied",
        "SERVER files: depends on EXTENSION file_fdw",
        "EVENT TRIGGER audit:",
        "PUBLICATION feed:",
        "subscriptions were not copied: mirror",
        "DEFAULT PRIVILEGES FOR TABLES:",
    ];
    let client = run_import(&cluster, &["--from", &url], &expected_notes).await;
    let query = "SELECT sum(id) FROM orders";
    assert_eq!(query_text(&client, query).await, "5050");
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;

    // `jobs` is an extension's configuration table. The rows of `zones` end the archive, so
    // pg_restore exits before pg_dump.
    source.run_sql(
        "\\c source
         CREATE VIEW buffers AS SELECT bufferid FROM pg_buffercache;
         CREATE FUNCTION get_one() RETURNS int LEAKPROOF RETURN 1;
         CREATE TABLE jobs AS SELECT 1 id; ALTER EXTENSION file_fdw ADD TABLE jobs;
         UPDATE pg_extension SET extconfig = ARRAY['jobs'::regclass], extcondition = ARRAY[''] WHERE extname = 'file_fdw';
         CREATE ACCESS METHOD columnar TYPE TABLE HANDLER heap_tableam_handler; ALTER TABLE orders SET ACCESS METHOD columnar;
         CREATE EXTENSION bloom; CREATE INDEX signature ON orders USING bloom (id);
         CREATE EXTENSION dblink; CREATE TABLE zones AS SELECT NULL::dblink_pkey_results, repeat('x', 4000000)",
    );
    let expected_lines = [
        "VIEW public buffers: depends on EXTENSION pg_buffercache",
        "FUNCTION public get_one(): only superuser",
        "TABLE DATA public jobs: depends on EXTENSION file_fdw",
        "INDEX public signature: depends on EXTENSION bloom",
        "TABLE public zones: depends on EXTENSION dblink",
    ];
    expect_refusal(&cluster, &["--from", &url], &expected_lines).await;
    let arguments = ["--from", &url, "--skip-unsupported"];
    let client = run_import(&cluster, &arguments, &expected_lines).await;
    assert_eq!(query_text(&client, query).await, "5050");
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;

    // The view depends on the primary key, so pg_dump defines it after the rows.
    source.run_sql(
        "\\c source
         CREATE TABLE users (id int PRIMARY KEY, name text);
         CREATE VIEW totals AS SELECT name, get_one() FROM users GROUP BY id",
    );
    expect_refusal(&cluster, &arguments, &["VIEW public totals depends on"]).await;
}

#[tokio::test]
async fn views_under_row_security_neither_lose_nor_expose_rows() {
    let (source, url) = start_source(
        "CREATE ROLE web; ALTER DATABASE source SET TimeZone = 'Asia/Tokyo';
         CREATE TABLE orders AS SELECT generate_series(1, 10) id; CREATE TABLE users AS TABLE orders;
         ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; ALTER TABLE users ENABLE ROW LEVEL SECURITY;
         CREATE POLICY visible ON orders USING (id < 3); GRANT SELECT ON orders, users TO web;
         CREATE FUNCTION count_users() RETURNS bigint RETURN (SELECT count(*) FROM users);
         CREATE MATERIALIZED VIEW totals AS SELECT count(*), count_users(), to_timestamp(0)::time FROM orders;
         CREATE MATERIALIZED VIEW report AS TABLE totals;
         CREATE MATERIALIZED VIEW web_orders AS TABLE orders; ALTER TABLE web_orders OWNER TO web;
         CREATE VIEW web_users AS TABLE users; ALTER VIEW web_users OWNER TO web;
         CREATE VIEW own_users WITH (security_invoker) AS TABLE users; ALTER VIEW own_users OWNER TO web;
         GRANT SELECT ON web_users, own_users TO PUBLIC; ALTER ROLE reader NOBYPASSRLS",
    );
    let cluster = TestCluster::start().await;
    expect_refusal(
        &cluster,
        &["--from", &url],
        &["hides rows of public.orders, public.users"],
    )
    .await;
    source.run_sql("ALTER ROLE reader BYPASSRLS");
    let expected_notes = [
        "in the next REFRESH: public.orders",
        "MATERIALIZED VIEW DATA public web_orders: row security",
        "ACL public TABLE web_users: row security",
    ];
    let client = run_import(&cluster, &["--from", &url], &expected_notes).await;
    for (query, expected) in [
        ("SELECT report FROM report", "(10,10,09:00:00)"),
        ("SELECT count(*) FROM orders", "2"),
        (
            "SELECT matviewname FROM pg_matviews WHERE NOT ispopulated",
            "web_orders",
        ),
        (
            "SELECT has_table_privilege('web', 'web_users', 'SELECT')",
            "f",
        ),
        (
            "SELECT has_table_privilege('web', 'own_users', 'SELECT')",
            "t",
        ),
    ] {
        assert_eq!(query_text(&client, query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn no_role_gains_access_to_rows() {
    let (source, url) = start_source(
        "CREATE ROLE web; CREATE ROLE author; CREATE ROLE gateway NOINHERIT IN ROLE author;
         CREATE ROLE contractors; CREATE ROLE team IN ROLE contractors; CREATE ROLE intern IN ROLE team;
         CREATE ROLE owner; CREATE ROLE customer IN ROLE owner;
         REVOKE CONNECT ON DATABASE source FROM PUBLIC; GRANT CONNECT ON DATABASE source TO reader, author;
         CREATE TABLE salaries AS SELECT generate_series(1, 10) id; ALTER TABLE salaries ENABLE ROW LEVEL SECURITY;
         CREATE POLICY visible ON salaries USING (id < 6); GRANT SELECT ON salaries TO author, intern;
         CREATE POLICY limited ON salaries AS RESTRICTIVE TO contractors USING (id < 3);
         CREATE FUNCTION count_visible() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM public.salaries';
         CREATE FUNCTION count_granted() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM salaries);
         ALTER FUNCTION count_visible OWNER TO author; ALTER FUNCTION count_granted OWNER TO author;
         GRANT EXECUTE ON FUNCTION count_granted TO web;
         CREATE FUNCTION count_all(salaries) RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM salaries);
         CREATE FUNCTION count_all() RETURNS bigint SECURITY DEFINER RETURN 0;
         REVOKE ALL ON FUNCTION count_all(salaries) FROM PUBLIC; REVOKE ALL ON SCHEMA public FROM PUBLIC;
         GRANT ALL ON FUNCTION count_all(salaries) TO author WITH GRANT OPTION;
         GRANT USAGE ON SCHEMA public TO author, gateway, owner, customer WITH GRANT OPTION;
         SET ROLE author; GRANT ALL ON FUNCTION count_all(salaries) TO intern; GRANT USAGE ON SCHEMA public TO intern",
    );
    let cluster = TestCluster::start().await;
    let expected_notes = [
        "check their owners here, then grant EXECUTE: public.count_granted(), public.count_visible()",
        "ACL public FUNCTION count_granted(): row security or privileges",
        "members of the source's role owner are not members of the tenant's: customer",
    ];
    let client = run_import(&cluster, &["--from", &url], &expected_notes).await;
    for (function, expected) in [
        ("count_visible()", "f"),
        ("count_granted()", "f"),
        ("count_all(salaries)", "f"),
        ("count_all()", "t"),
    ] {
        let query = format!("SELECT has_function_privilege('web', '{function}', 'EXECUTE')");
        assert_eq!(query_text(&client, &query).await, expected, "{query}");
    }
    for query in [
        "SELECT has_table_privilege('gateway', 'salaries', 'SELECT')",
        "SELECT has_table_privilege('customer', 'salaries', 'SELECT')",
        "SELECT has_database_privilege('web', current_database(), 'CONNECT')",
        "SELECT has_database_privilege('author', current_database(), 'CONNECT')",
        "SELECT has_database_privilege('web', current_database(), 'TEMPORARY')",
        "SELECT pg_has_role('intern', 'contractors', 'USAGE')",
        "SELECT has_schema_privilege('web', 'public', 'USAGE')",
    ] {
        let expected = source.run_sql(&format!("\\c source\n{query}"));
        assert_eq!(query_text(&client, query).await, expected, "{query}");
    }
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;

    source.run_sql(
        "\\c source
         CREATE FUNCTION get_limit() RETURNS int LEAKPROOF RETURN 3;
         ALTER POLICY limited ON salaries USING (id < get_limit())",
    );
    let arguments = ["--from", &url, "--skip-unsupported"];
    expect_refusal(
        &cluster,
        &arguments,
        &["POLICY public salaries limited is restrictive"],
    )
    .await;
}

#[tokio::test]
async fn no_role_gains_rows_through_an_indirectly_fired_trigger() {
    let (source, url) = start_source(
        "CREATE ROLE web; CREATE ROLE author; CREATE TABLE audit (id int); GRANT ALL ON audit TO web, author;
         CREATE TABLE salaries AS SELECT generate_series(1, 10) id; ALTER TABLE salaries ENABLE ROW LEVEL SECURITY;
         CREATE POLICY visible ON salaries USING (id < 3); GRANT SELECT ON salaries TO author;
         CREATE VIEW filtered AS TABLE salaries; ALTER VIEW filtered OWNER TO author;
         CREATE FUNCTION copy_rows() RETURNS trigger LANGUAGE plpgsql
           AS $$BEGIN EXECUTE 'INSERT INTO public.audit TABLE public.' || TG_ARGV[0]; RETURN OLD; END$$;
         CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE);
         CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE logins (id int REFERENCES users ON DELETE CASCADE);
         INSERT INTO orders VALUES (1); INSERT INTO users VALUES (1); ALTER TABLE lines OWNER TO author;
         GRANT DELETE ON orders, users TO web;
         CREATE TRIGGER copy_rows BEFORE DELETE ON lines EXECUTE FUNCTION copy_rows(salaries);
         CREATE TRIGGER copy_rows BEFORE DELETE ON logins EXECUTE FUNCTION copy_rows(filtered);
         CREATE FUNCTION copy_salaries() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql
           AS 'BEGIN INSERT INTO public.audit TABLE public.salaries; RETURN NEW; END';
         ALTER FUNCTION copy_salaries OWNER TO author; CREATE TABLE requests (id int);
         CREATE TRIGGER copy_salaries BEFORE INSERT ON requests EXECUTE FUNCTION copy_salaries();
         CREATE PROCEDURE add_request() SECURITY DEFINER BEGIN ATOMIC INSERT INTO requests VALUES (1); END",
    );
    let cluster = TestCluster::start().await;
    let expected_notes = [
        "ACL public TABLE orders",
        "ACL public TABLE users",
        "public.add_request()",
    ];
    let client = run_import(&cluster, &["--from", &url], &expected_notes).await;
    client
        .batch_execute("GRANT web TO owner; SET ROLE web")
        .await
        .unwrap();
    for write in [
        "DELETE FROM orders",
        "DELETE FROM users",
        "CALL add_request()",
    ] {
        let query = format!("TRUNCATE audit; {write}; SELECT count(*) FROM audit");
        assert_eq!(
            source.run_sql(&format!("\\c source\nSET ROLE web;\n{query}")),
            "2",
            "{write}"
        );
        let error = client.simple_query(&query).await.expect_err(write);
        assert_eq!(error.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));
    }
    assert_eq!(query_text(&client, "SELECT count(*) FROM audit").await, "0");
}

#[tokio::test]
async fn no_role_gains_rows_through_a_chain_of_objects() {
    let (source, url) = start_source(
        "CREATE ROLE web; CREATE ROLE author; CREATE ROLE application;
         CREATE TABLE salaries AS SELECT generate_series(1, 10) id; ALTER TABLE salaries ENABLE ROW LEVEL SECURITY;
         CREATE POLICY visible ON salaries USING (id < 3);
         CREATE TABLE orders AS TABLE salaries; ALTER TABLE orders ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
         CREATE POLICY visible ON orders USING (true); CREATE POLICY limited ON orders AS RESTRICTIVE TO author USING (id < 3);
         CREATE TABLE secrets AS TABLE salaries; CREATE TABLE products AS TABLE salaries; CREATE TABLE requests (id bigint);
         CREATE TABLE messages (id bigint); ALTER TABLE products OWNER TO application;
         GRANT SELECT ON salaries, orders, products TO author; GRANT CREATE ON SCHEMA public TO author;
         CREATE FUNCTION list_salaries() RETURNS TABLE (id int) LANGUAGE sql AS 'TABLE public.salaries';
         SET ROLE author;
         CREATE VIEW filtered AS TABLE salaries; CREATE VIEW restricted AS TABLE orders; CREATE VIEW denied AS TABLE secrets;
         CREATE VIEW catalog AS TABLE products; CREATE VIEW writable AS TABLE products;
         CREATE MATERIALIZED VIEW behind_function AS SELECT * FROM list_salaries();
         CREATE MATERIALIZED VIEW behind_xml AS SELECT unnest(xpath('//id', query_to_xml('TABLE public.salaries', true, false, '')))::text;
         CREATE FUNCTION list_visible() RETURNS TABLE (id int) SECURITY DEFINER LANGUAGE sql AS 'TABLE public.salaries';
         CREATE FUNCTION add_count(bigint, int) RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM salaries);
         CREATE FUNCTION set_count() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql
           AS 'BEGIN NEW.id = count(*) FROM public.salaries; RETURN NEW; END';
         CREATE TABLE commands (id int); CREATE RULE answer AS ON INSERT TO commands DO INSTEAD SELECT count(*) FROM salaries;
         RESET ROLE;
         CREATE VIEW nested AS TABLE filtered; CREATE VIEW over_definer AS SELECT * FROM list_visible();
         CREATE MATERIALIZED VIEW stored_definer AS SELECT * FROM list_visible();
         CREATE FUNCTION list_filtered() RETURNS TABLE (id int) SECURITY DEFINER LANGUAGE sql AS 'TABLE public.filtered';
         CREATE VIEW over_wrapper AS SELECT * FROM list_filtered();
         CREATE AGGREGATE count_salaries(int) (sfunc = add_count, stype = bigint);
         CREATE TRIGGER set_count BEFORE INSERT ON requests FOR EACH ROW EXECUTE FUNCTION set_count();
         GRANT SELECT ON ALL TABLES IN SCHEMA public TO web; REVOKE ALL ON salaries, orders, secrets, products FROM web;
         GRANT INSERT ON requests, commands, messages TO web; GRANT UPDATE (id) ON writable TO web",
    );
    let cluster = TestCluster::start().await;
    let expected_notes = [
        "MATERIALIZED VIEW DATA public behind_function: row security",
        "ACL public TABLE over_wrapper: row security",
        "ACL public TABLE requests: row security",
        "public.list_filtered()",
    ];
    let client = run_import(&cluster, &["--from", &url], &expected_notes).await;
    let set_role = "GRANT web TO owner; SET ROLE web";
    client.batch_execute(set_role).await.unwrap();
    let relations = "filtered restricted behind_function behind_xml nested over_definer stored_definer over_wrapper list_filtered()";
    let counts = relations.split(' ');
    let counts = counts.map(|relation| format!("SELECT count(*) FROM {relation}"));
    let other_queries = [
        "SELECT count_salaries(1)",
        "INSERT INTO requests VALUES (0) RETURNING id",
        "INSERT INTO commands VALUES (0)",
    ];
    let expect_denial = async |query: &str| {
        let error = client.simple_query(query).await.expect_err(query);
        let code = error.code();
        assert_eq!(code, Some(&SqlState::INSUFFICIENT_PRIVILEGE), "{query}");
    };
    for query in counts.chain(other_queries.map(str::to_owned)) {
        let source_count = source.run_sql(&format!("\\c source\nSET ROLE web;\n{query}"));
        assert_eq!(source_count, "2", "{query}");
        expect_denial(&query).await;
    }
    expect_denial("TABLE denied").await;
    expect_denial("UPDATE writable SET id = 0").await;
    for query in [
        "SELECT count(*) FROM catalog",
        "INSERT INTO messages VALUES (10) RETURNING id",
    ] {
        assert_eq!(query_text(&client, query).await, "10", "{query}");
    }
}

#[tokio::test]
async fn keeps_every_grant_of_a_source_with_one_owner() {
    let (_source, url) = start_source(
        "CREATE ROLE web; CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application;
         CREATE EXTENSION pg_stat_statements; SET ROLE application;
         CREATE TABLE orders AS SELECT generate_series(1, 10) id; ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
         CREATE FUNCTION count_orders() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM public.orders';
         CREATE MATERIALIZED VIEW totals AS SELECT count_orders() total;
         CREATE VIEW report AS SELECT total + count_orders() FROM totals; GRANT SELECT ON report TO web",
    );
    let cluster = TestCluster::start().await;
    let client = run_import(&cluster, &["--from", &url], &[]).await;
    let set_role = "GRANT web TO owner; SET ROLE web";
    client.batch_execute(set_role).await.unwrap();
    assert_eq!(query_text(&client, "TABLE report").await, "20");
}

#[tokio::test]
async fn keeps_an_icu_collation() {
    let (_source, url) = start_source(
        r"CREATE DATABASE source_icu ENCODING UTF8 LOCALE_PROVIDER icu ICU_LOCALE 'en-US' TEMPLATE template0;
          \c source_icu
          CREATE TABLE fruits (name text PRIMARY KEY) PARTITION BY RANGE (name);
          CREATE TABLE early_fruits PARTITION OF fruits FOR VALUES FROM ('a') TO ('M');
          INSERT INTO fruits VALUES ('Banana'), ('apple'), ('Äpfel')",
    );
    let url = format!("{url}_icu");
    let cluster = TestCluster::start().await;
    let arguments = ["--from", &url, "--collation", "english"];
    expect_refusal(&cluster, &arguments, &["no ICU locale \"english\""]).await;
    let client = run_import(&cluster, &["--from", &url], &[]).await;
    let query = "SELECT string_agg(name, ',' ORDER BY name) FROM fruits";
    assert_eq!(query_text(&client, query).await, "Äpfel,apple,Banana");
    let copy = cluster.run_command(&["branch", "create", "shop", "copy"]);
    let client = Branch::from(copy.await).connect_client().await;
    assert_eq!(query_text(&client, query).await, "Äpfel,apple,Banana");
}

#[tokio::test]
async fn converts_sql_ascii_from_one_declared_encoding() {
    let (source, url) = start_source(
        r#"CREATE DATABASE source_ascii ENCODING SQL_ASCII TEMPLATE template0;
           \c source_ascii
           CREATE TABLE menu AS SELECT E'caf\xe9 \x80' name, ARRAY[E'\xed\xa0\x80'] tags, '\xe9'::bytea image,
             E'\xc3\xa9\xe2\x82\xac\xf0\x9f\x98\x80' remark;
           ALTER TABLE menu ADD label text GENERATED ALWAYS AS (name || '!') STORED;
           COMMENT ON TABLE menu IS E'men\xfc'"#,
    );
    let url = format!("{url}_ascii");
    let cluster = TestCluster::start().await;
    let expected_texts = [
        "of public.menu.name, public.menu.tags, public.menu.label are not UTF-8",
        "--source-encoding",
    ];
    expect_refusal(&cluster, &["--from", &url], &expected_texts).await;
    let arguments = ["--from", &url, "--source-encoding", "windows-1252"];
    expect_refusal(&cluster, &arguments, &["of public.menu.remark are UTF-8"]).await;
    source.run_sql("\\c source_ascii\nUPDATE menu SET remark = NULL");
    expect_refusal(&cluster, &arguments, &["by the bytes of WIN1252"]).await;
    let arguments = [&arguments[..], &["--collation", "C"]].concat();
    let client = run_import(&cluster, &arguments, &["sorts by code point here"]).await;
    let query = "SELECT concat_ws(',', name, tags[1], image, obj_description(tableoid)) FROM menu";
    assert_eq!(
        query_text(&client, query).await,
        "café €,í\u{a0}€,\\xe9,menü"
    );
}

#[tokio::test]
async fn a_failed_import_leaves_no_tenant() {
    let (_source, url) = start_source(
        "CREATE TABLE t AS SELECT generate_series(1, 500000); ALTER TABLE t ADD CHECK (current_database() = 'source')",
    );
    let cluster = TestCluster::start().await;
    for (url, exit_code, expected) in [
        ("source".to_owned(), 2, "must be a URL"),
        (
            url.replace("p%40ss", "other"),
            1,
            "password authentication failed",
        ),
        (url.clone(), 1, "violates check constraint"),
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
            list_fields(
                &cluster.run_command(&["tenant", "list"]).await["tenants"],
                "tenant"
            ),
            [""; 0]
        );
    }
}

#[tokio::test]
async fn an_interrupted_import_leaves_no_tenant() {
    let (source, url) = start_source("CREATE TABLE t ()");
    // The dump waits for this lock.
    let socket_directory = source.get_socket_directory().display();
    let locker = test_cluster::connect_client(&format!(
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
