//! `bunting tenant import --follow`, its cut-over, and the guide that uses them.

use std::process::Stdio;

use stock_postgres::StockPostgres;
use test_cluster::{
    Branch, Client, ProcessId, Signal, TestCluster, connect_client, query_i64, query_rows,
    query_text, try_connect, wait_until,
};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio_postgres::error::SqlState;

use crate::import::expect_refusal;
use crate::moving_out::run_guide;

/// `orders` has several ranges of blocks for the initial copy.
const SCHEMA: &str = r#"
CREATE EXTENSION citext;
CREATE TABLE orders (id bigserial PRIMARY KEY, note char(900), doubled bigint GENERATED ALWAYS AS (id * 2) STORED);
INSERT INTO orders (note) SELECT n FROM generate_series(1, 50000) n;
CREATE TABLE "Seats" (name citext PRIMARY KEY, number int UNIQUE, body text, tags text[]);
INSERT INTO "Seats" SELECT 'é' || n, n, (SELECT string_agg(md5(part::text), '') FROM generate_series(n, 300) part) FROM generate_series(1, 9) n;
CREATE TABLE tickets (code int PRIMARY KEY, id int GENERATED ALWAYS AS IDENTITY, price money, sold_at timestamptz);
INSERT INTO tickets (code) SELECT generate_series(1, 9);
ALTER TABLE tickets ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY all_rows ON tickets USING (true);
CREATE TABLE events (kind int, details json); ALTER TABLE events REPLICA IDENTITY FULL;
CREATE TABLE parts (id bigint PRIMARY KEY REFERENCES orders, ratio float8) PARTITION BY HASH (id);
CREATE TABLE parts_0 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE parts_1 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM orders;
CREATE FUNCTION add_event() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO events VALUES (NEW.id % 5, '{"a": 1}'); RETURN NULL; END$$;
CREATE TRIGGER add_event AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION add_event();
CREATE FUNCTION sell() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE n bigint;
BEGIN
  INSERT INTO orders (note) VALUES (E'a\\b\n"c"') RETURNING id INTO n;
  INSERT INTO parts VALUES (n, 1.0 / n);
  UPDATE "Seats" SET number = -number WHERE number IN (n % 9 + 1, (n + 1) % 9 + 1);
  UPDATE "Seats" SET number = n % 9 + (n + 1) % 9 + 2 + number, tags = ARRAY[n::text, NULL, '{'] WHERE number < 0;
  UPDATE "Seats" SET name = 'É' || n WHERE number = n % 30;
  UPDATE tickets SET price = n, sold_at = now() WHERE code = n % 12;
  UPDATE events SET details = to_json(n % 2) WHERE ctid = (SELECT min(ctid) FROM events WHERE kind = n % 5);
  DELETE FROM events WHERE ctid = (SELECT max(ctid) FROM events WHERE kind = n % 15);
  DELETE FROM parts WHERE id = n - 7 AND n % 2 = 0;
  RETURN n;
END$$"#;

const READ_DIGEST: &str = r#"SET TimeZone = UTC; SELECT md5(convert_to(string_agg(contents, '' ORDER BY contents COLLATE "C"), 'UTF8')) FROM (
  SELECT md5(t::text) FROM orders t UNION ALL SELECT t::text FROM "Seats" t UNION ALL SELECT t::text FROM tickets t
  UNION ALL SELECT t::text FROM events t UNION ALL SELECT t::text FROM parts t) rows (contents)"#;

const COUNT_IMPORT_OBJECTS: &str =
    "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication)";

/// Returns a server, and the URL of its database's owner, who is no superuser.
pub fn start_source(settings: &str, schema: &str) -> (StockPostgres, String) {
    let server = StockPostgres::initialize(settings);
    server.start();
    server.run_sql(&format!(
        "CREATE ROLE shop LOGIN REPLICATION BYPASSRLS; CREATE DATABASE shop OWNER shop ENCODING LATIN1 TEMPLATE template0;
         \\c shop shop\n\\encoding UTF8\n{schema}"
    ));
    let host = server.get_socket_directory().display().to_string();
    (
        server,
        format!("postgresql://shop@{}/shop", host.replace('/', "%2F")),
    )
}

/// Returns a session that only the guards of a stopped source keep from writing.
pub async fn connect_read_write(url: &str) -> Client {
    let client = connect_client(url).await;
    query_rows(&client, "SET default_transaction_read_only = off").await;
    client
}

pub fn list_arguments<'a>(url: &'a str, mode: &'a str) -> [&'a str; 7] {
    [
        "tenant",
        "import",
        "shop",
        "--from",
        url,
        "--skip-unsupported",
        mode,
    ]
}

/// Returns once the process has printed a line that starts with `expected`.
pub async fn start_follower(cluster: &TestCluster, url: &str, expected: &str) -> Child {
    start_import(cluster, &list_arguments(url, "--follow"), expected).await
}

pub async fn start_import(cluster: &TestCluster, arguments: &[&str], expected: &str) -> Child {
    let mut command = cluster.build_command();
    command.args(arguments).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    loop {
        let line = lines
            .next_line()
            .await
            .unwrap()
            .expect("the import has ended");
        eprintln!("{line}");
        if line.starts_with(expected) {
            break;
        }
    }
    tokio::spawn(async move {
        while let Ok(Some(line)) = lines.next_line().await {
            eprintln!("{line}");
        }
    });
    child
}

pub async fn get_main(cluster: &TestCluster) -> Branch {
    let shown = cluster.run_command(&["branch", "show", "shop", "main"]);
    shown.await.into()
}

/// Returns the last acknowledged order, once the source refuses writes.
async fn sell_until_refusal(url: String) -> i64 {
    let mut last_id = 0;
    loop {
        if let Ok(client) = try_connect(&url).await {
            last_id = loop {
                match client.query_one("SELECT sell()", &[]).await {
                    Ok(row) => last_id = row.get(0),
                    Err(error) if error.code() == Some(&SqlState::READ_ONLY_SQL_TRANSACTION) => {
                        return last_id;
                    }
                    Err(_) => break last_id,
                }
                tokio::time::sleep(std::time::Duration::from_millis(2)).await;
            };
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

async fn wait_for_later_order(main: &Branch, source: &Client) {
    let query = "SELECT max(id) FROM orders";
    let (id, client) = (
        query_i64(source, query).await,
        main.wait_for_connection().await,
    );
    wait_until("a later order is applied", async || {
        query_i64(&client, query).await > id
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn follows_through_crashes_and_cuts_over_under_load() {
    let (server, url) = start_source("wal_level = logical", SCHEMA);
    let cluster = TestCluster::start().await;
    let seller = tokio::spawn(sell_until_refusal(url.clone()));
    for stage in ["Building indexes", "Following"] {
        start_follower(&cluster, &url, stage)
            .await
            .kill()
            .await
            .unwrap();
    }
    let mut follower = start_follower(&cluster, &url, "Following").await;
    let main = get_main(&cluster).await;
    let refusal = main
        .connect_client()
        .await
        .batch_execute("DELETE FROM events")
        .await;
    assert_eq!(
        refusal.unwrap_err().code(),
        Some(&SqlState::READ_ONLY_SQL_TRANSACTION)
    );
    cluster
        .run_command(&["compute", "restart", "shop", "main", "--kill"])
        .await;
    wait_for_later_order(&main, &connect_client(&url).await).await;
    stock_postgres::run_command(
        server
            .build_command("pg_ctl")
            .args(["stop", "--mode=immediate"]),
    );
    server.start();
    let source = connect_client(&url).await;
    query_rows(
        &source,
        "TRUNCATE parts; INSERT INTO parts SELECT generate_series(1, 20000)",
    )
    .await;
    wait_for_later_order(&main, &source).await;

    cluster.create_branch(&main, "copy").await;
    let arguments = [&list_arguments(&url, "--follow")[..], &["--branch=copy"]].concat();
    assert!(
        cluster
            .expect_failure(&arguments)
            .await
            .get_message()
            .contains("is a copy")
    );

    let result = cluster
        .run_command(&list_arguments(&url, "--cut-over"))
        .await;
    assert!(
        result["cut_over"]["compared_row_count"].as_u64() > Some(70_000),
        "{result}"
    );
    assert!(follower.wait().await.unwrap().success());
    let source = connect_client(&url).await;
    let (last_id, client) = (seller.await.unwrap(), main.connect_client().await);
    assert_eq!(
        query_i64(&client, "SELECT max(id) FROM orders").await,
        last_id
    );
    assert_eq!(
        query_text(&client, READ_DIGEST).await,
        query_text(&source, READ_DIGEST).await
    );
    assert!(query_i64(&client, "SELECT sell()").await > last_id);
    assert!(query_i64(&client, "TABLE totals").await > 50_000);
    let query = "SELECT (relforcerowsecurity, to_regnamespace('bunting_import')) FROM pg_class WHERE relname = 'tickets'";
    assert_eq!(query_text(&client, query).await, "(t,)");
    assert_eq!(query_i64(&source, COUNT_IMPORT_OBJECTS).await, 0);
    let query = "SELECT count(*) FROM pg_database WHERE datname ~ '^import_'";
    assert_eq!(query_i64(&client, query).await, 0);

    cluster
        .run_command(&list_arguments(&url, "--abandon"))
        .await;
    let source = connect_client(&url).await;
    assert!(query_i64(&source, "SELECT sell()").await > last_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_what_it_would_break_or_miss_and_leaves_nothing_in_the_source() {
    let (server, url) = start_source("", "CREATE TABLE items AS SELECT 1 AS id, 1 AS amount");
    let cluster = TestCluster::start().await;
    let arguments = ["--from", &url, "--follow"];
    expect_refusal(&cluster, &arguments, &["wal_level"]).await;
    server.stop();
    server.add_settings("wal_level = logical");
    server.start();
    let source = connect_client(&url).await;
    for (change, expected) in [
        ("", "public.items: a publication would make their updates"),
        (
            "ALTER TABLE items ADD PRIMARY KEY (id), SET UNLOGGED",
            "the changes of public.items",
        ),
        (
            "ALTER TABLE items SET LOGGED; SELECT lo_create(9000)",
            "the changes of large objects",
        ),
        // This one follows the slot's creation.
        (
            "SELECT lo_unlink(9000); CREATE TABLE wide (name text PRIMARY KEY, grantee regrole); INSERT INTO wide VALUES ('a', 'postgres')",
            "does not exist",
        ),
    ] {
        query_rows(&source, change).await;
        expect_refusal(&cluster, &arguments, &[expected]).await;
        assert_eq!(query_i64(&source, COUNT_IMPORT_OBJECTS).await, 0);
    }
    query_rows(&source, "DROP TABLE wide").await;

    let mut follower = start_follower(&cluster, &url, "Following").await;
    let (target, writer) = (
        get_main(&cluster).await.connect_client().await,
        connect_client(&url).await,
    );
    for (client, change, expected, reversal) in [
        (
            &source,
            "CREATE TABLE later ()",
            "CREATE TABLE public.later",
            "DROP TABLE later",
        ),
        (
            &target,
            "SET default_transaction_read_only = off; COMMIT; UPDATE items SET amount = 2",
            "tables differ: public.items",
            "UPDATE items SET amount = 1",
        ),
    ] {
        query_rows(client, change).await;
        expect_refusal(
            &cluster,
            &["--from", &url, "--cut-over"],
            &["nothing was switched", expected],
        )
        .await;
        query_rows(client, reversal).await;
    }
    query_rows(
        &writer,
        "ALTER TABLE items ADD note text; UPDATE items SET note = 'a'",
    )
    .await;
    assert!(!follower.wait().await.unwrap().success());
    cluster.run_command(&["tenant", "delete", "shop"]).await;
    cluster
        .run_command(&list_arguments(&url, "--abandon"))
        .await;
    let query = format!(
        "{COUNT_IMPORT_OBJECTS} + (SELECT count(*) FROM pg_namespace WHERE nspname ~ '^bunting')"
    );
    assert_eq!(query_i64(&source, &query).await, 0);
}

/// The event trigger writes to a table for each of the import's own statements. The subscription gets no worker.
const AUDITED_SCHEMA: &str = "
CREATE TABLE audit (id serial PRIMARY KEY);
CREATE MATERIALIZED VIEW late AS SELECT 7 WITH NO DATA;
CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit DEFAULT VALUES; END';
\\c shop postgres
CREATE EVENT TRIGGER log_ddl ON ddl_command_start EXECUTE FUNCTION log_ddl();
CREATE SUBSCRIPTION upstream CONNECTION 'dbname=shop' PUBLICATION feed WITH (connect = false)";

#[tokio::test(flavor = "multi_thread")]
async fn cut_over_refuses_unstreamed_writes_and_fences_an_earlier_cut_over() {
    let (server, url) = start_source(
        "wal_level = logical\nmax_logical_replication_workers = 0",
        AUDITED_SCHEMA,
    );
    let cluster = TestCluster::start().await;
    let mut follower = start_follower(&cluster, &url, "Following").await;
    follower.kill().await.unwrap();
    for (change, expected, reversal) in [
        (
            "SELECT lo_create(9000)",
            "large objects",
            "SELECT lo_unlink(9000)",
        ),
        (
            "ALTER SUBSCRIPTION upstream ENABLE",
            "subscriptions upstream",
            "ALTER SUBSCRIPTION upstream DISABLE",
        ),
    ] {
        server.run_sql(&format!("\\c shop\n{change}"));
        expect_refusal(
            &cluster,
            &["--from", &url, "--cut-over"],
            &["nothing was switched", expected],
        )
        .await;
        server.run_sql(&format!("\\c shop\n{reversal}"));
    }
    let (source, main) = (connect_client(&url).await, get_main(&cluster).await);
    query_rows(&source, "REFRESH MATERIALIZED VIEW late").await;

    let (blocker, observer) = (main.connect_client().await, main.connect_client().await);
    let start_blocked_cut_over = async || {
        let list_waiters = "SELECT coalesce(max(pid), 0) FROM pg_locks WHERE relation IN ('audit_id_seq'::regclass, 'late'::regclass) AND NOT granted";
        let earlier_pid = query_i64(&observer, list_waiters).await;
        let mut command = cluster.build_command();
        let mut child = command
            .args(list_arguments(&url, "--cut-over"))
            .spawn()
            .unwrap();
        wait_until("the cut-over waits for a lock", async || {
            assert!(child.try_wait().unwrap().is_none());
            ![0, earlier_pid].contains(&query_i64(&observer, list_waiters).await)
        })
        .await;
        child
    };
    // The refresh follows the comparison.
    query_rows(&blocker, "BEGIN READ WRITE; REFRESH MATERIALIZED VIEW late").await;
    let mut outdated = start_blocked_cut_over().await;
    query_rows(&source, "ALTER TABLE audit ALTER id TYPE int USING id + 0").await;
    query_rows(&blocker, "ROLLBACK").await;
    assert!(!outdated.wait().await.unwrap().success());

    // Each cut-over waits for this lock after it has stopped the source's writes.
    query_rows(
        &blocker,
        "BEGIN READ WRITE; ALTER SEQUENCE audit_id_seq CACHE 1",
    )
    .await;
    let send_signal = |child: &Child, signal| {
        let process = ProcessId::find(child.id().unwrap() as _).unwrap();
        process.send_signal(signal).unwrap();
    };
    let mut first = start_blocked_cut_over().await;
    send_signal(&first, Signal::STOP);
    let mut second = start_blocked_cut_over().await;
    send_signal(&first, Signal::CONT);
    assert!(!first.wait().await.unwrap().success());
    drop(blocker);
    assert!(second.wait().await.unwrap().success());

    let insertion = "INSERT INTO audit DEFAULT VALUES";
    // This session precedes the cut-over.
    assert!(source.batch_execute(insertion).await.is_err());
    let source = connect_read_write(&url).await;
    let refusal = source.batch_execute(insertion).await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
    let client = main.connect_client().await;
    assert_eq!(query_i64(&client, "TABLE late").await, 7);
    let query = "SELECT (count(*), max(id)) FROM audit";
    assert_eq!(
        query_text(&client, query).await,
        query_text(&source, query).await
    );
    assert!(
        source
            .batch_execute("SELECT nextval('audit_id_seq')")
            .await
            .is_err()
    );
    query_rows(&client, insertion).await;
    cluster
        .run_command(&list_arguments(&url, "--abandon"))
        .await;
    query_rows(&connect_client(&url).await, insertion).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn guide_moves_a_database_in_and_out_and_another_tenant_follows_it() {
    let schema = "CREATE TABLE orders (id serial PRIMARY KEY); INSERT INTO orders SELECT FROM generate_series(1, 100)";
    let (server, url) = start_source(
        "wal_level = logical\nmax_logical_replication_workers = 4",
        schema,
    );
    server.run_sql("CREATE DATABASE next");
    let next_url = url.replace("shop@", "postgres@").replace("/shop", "/next");
    let cluster = TestCluster::start().await;
    let variables = [("OLD_URL", &*url), ("NEXT_URL", &next_url)];
    run_guide(&cluster, "## Moving in", &variables)
        .await
        .unwrap();
    let insertion = "INSERT INTO orders DEFAULT VALUES RETURNING id";
    let next = connect_client(&next_url).await;
    assert!(query_i64(&next, insertion).await > 100);
    assert_eq!(query_i64(&next, "SELECT count(*) FROM orders").await, 101);

    let main = get_main(&cluster).await;
    assert!(
        main.connect_client()
            .await
            .batch_execute(insertion)
            .await
            .is_err()
    );
    cluster
        .run_command(&["branch", "unprotect", "shop", "main"])
        .await;
    let arguments = ["tenant", "import", "second", "--from", &main.url];
    let [follow, cut_over] = ["--follow", "--cut-over"].map(|it| [&arguments[..], &[it]].concat());
    // As during an initial copy, the tenant `empty` exists and has no import's progress.
    cluster.create_tenant("empty").await;
    for tenant in ["second", "empty"] {
        let early_cut_over = [&["tenant", "import", tenant], &cut_over[3..]].concat();
        let failure = cluster.expect_failure(&early_cut_over).await;
        assert_eq!(failure.get_code(), "not_found", "{failure:?}");
    }
    let mut follower = cluster.build_command().args(follow).spawn().unwrap();
    let (client, mut last_id) = (main.connect_client().await, 0);
    // This covers the initial copy too.
    let timeout = std::time::Duration::from_secs(240);
    let second = test_cluster::wait_for_value("the cut-over succeeds", timeout, async || {
        assert!(follower.try_wait().unwrap().is_none());
        last_id = query_i64(&client, insertion).await;
        let result = cluster.try_run(&cut_over).await;
        let result = result.map_err(|it| assert_eq!(it.get_code(), "not_found", "{it:?}"));
        result.ok().map(Branch::from)
    })
    .await;
    let copy = second.connect_client().await;
    assert_eq!(
        query_i64(&copy, "SELECT max(id) FROM orders").await,
        last_id
    );
    assert!(query_i64(&copy, insertion).await > last_id);
    for session in [client, connect_read_write(&main.url).await] {
        assert!(session.batch_execute(insertion).await.is_err());
    }

    // A later copy of that source lacks the triggers that stop its writes.
    let third = Branch::from(
        cluster
            .run_command(&["tenant", "import", "third", "--from", &main.url])
            .await,
    );
    assert!(query_i64(&third.connect_client().await, insertion).await > last_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn follows_a_branch_that_restarts_with_every_commit_confirmed() {
    let cluster = TestCluster::start().await;
    let source = cluster.create_tenant("source").await;
    let setting = ["tenant", "set", "source", "--logical-replication=true"];
    cluster.run_command(&setting).await;
    cluster.suspend_compute(&source).await;
    let client = source.connect_client().await;
    let schema = "CREATE TABLE orders (id int PRIMARY KEY)";
    client.batch_execute(schema).await.unwrap();
    let mut follower = start_follower(&cluster, &source.url, "Following the source").await;
    let target = get_main(&cluster).await.connect_client().await;
    for id in 1..=3 {
        let client = source.wait_for_connection().await;
        let insertion = format!("INSERT INTO orders VALUES ({id})");
        client.batch_execute(&insertion).await.unwrap();
        let lsn = test_cluster::query_text(&client, "SELECT pg_current_wal_lsn()").await;
        let query = format!(
            "SELECT count(*) FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{lsn}'"
        );
        wait_until("the follower has confirmed the row", async || {
            assert!(follower.try_wait().unwrap().is_none());
            query_i64(&client, &query).await == 1
        })
        .await;
        assert_eq!(query_i64(&target, "SELECT count(*) FROM orders").await, id);
        cluster
            .run_command(&["compute", "restart", "source", "main"])
            .await;
    }
    follower.kill().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_over_during_the_initial_copy_needs_no_session_of_the_replaced_database() {
    let (_server, url) = start_source(
        "wal_level = logical",
        "CREATE TABLE items (id int PRIMARY KEY)",
    );
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let target = main.connect_client().await;
    // The creation of the import's slot waits for this transaction.
    let source = connect_client(&url).await;
    query_rows(&source, "BEGIN; SELECT txid_current()").await;
    let mut command = cluster.build_command();
    let mut follower = command
        .args(list_arguments(&url, "--follow"))
        .spawn()
        .unwrap();
    wait_until("the import has created its database", async || {
        assert!(follower.try_wait().unwrap().is_none());
        query_i64(
            &target,
            "SELECT count(*) FROM pg_database WHERE datname ^@ 'import_'",
        )
        .await
            == 1
    })
    .await;
    // The database refuses sessions, as it does during its rename.
    let name = query_text(&target, "SELECT current_database()").await;
    query_rows(
        &target,
        &format!("ALTER DATABASE {name} CONNECTION LIMIT 0"),
    )
    .await;
    let failure = cluster
        .expect_failure(&list_arguments(&url, "--cut-over"))
        .await;
    assert_eq!(failure.get_code(), "not_found", "{failure:?}");
    follower.kill().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_over_of_a_superuser_stops_large_objects_until_it_is_abandoned() {
    let schema = "CREATE TABLE items (id int PRIMARY KEY);\n\\c shop postgres\nREVOKE EXECUTE ON FUNCTION lo_put FROM PUBLIC";
    let (_server, url) = start_source("wal_level = logical", schema);
    let superuser_url = url.replace("shop@", "postgres@");
    let cluster = TestCluster::start().await;
    let mut follower = start_follower(&cluster, &superuser_url, "Following").await;
    cluster
        .run_command(&list_arguments(&superuser_url, "--cut-over"))
        .await;
    assert!(follower.wait().await.unwrap().success());

    let (client, write) = (
        connect_client(&url).await,
        "SELECT lo_from_bytea(0, 'invoice')",
    );
    let error = client.batch_execute(write).await.unwrap_err();
    let refusals = [
        SqlState::INSUFFICIENT_PRIVILEGE,
        SqlState::READ_ONLY_SQL_TRANSACTION,
    ];
    assert!(refusals.contains(error.code().unwrap()), "{error:?}");
    cluster
        .run_command(&["tenant", "import", "copy", "--from", &url])
        .await;

    cluster
        .run_command(&list_arguments(&superuser_url, "--abandon"))
        .await;
    let client = connect_client(&url).await;
    query_rows(&client, write).await;
    let query = "SELECT has_function_privilege('lo_put'::regproc, 'EXECUTE')::int::int8";
    assert_eq!(query_i64(&client, query).await, 0);
}
