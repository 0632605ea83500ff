//! `bunting history --key`, compared with an audit trigger.

use crate::{list_fields, run_for_text, run_sql};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use test_cluster::{TestCluster, connect_client, get_current_time, query_rows, query_text};
use tokio_postgres::Client;

/// The trigger records each row operation. Its rows roll back with a savepoint, as the table's do.
const AUDIT_SCHEMA: &str = "
    CREATE TABLE audit (number serial, xid xid8 DEFAULT pg_current_xact_id(), key text, operation text,
        role text DEFAULT session_user, application_name text DEFAULT current_setting('application_name'), texts json);
    CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
    DECLARE texts json;
    BEGIN
        EXECUTE (SELECT 'SELECT json_build_object(' || string_agg(
                format('%L, CASE num_nulls($1.%1$I) WHEN 0 THEN concat($1.%1$I) END', attname), ', ') || ')'
            FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0 AND NOT attisdropped) INTO texts USING NEW;
        INSERT INTO audit (key, operation, texts)
        VALUES (coalesce(NEW.id, OLD.id), lower(TG_OP), CASE WHEN TG_OP <> 'DELETE' THEN texts END);
        RETURN NULL;
    END $$;
    CREATE FUNCTION build_text(length int) RETURNS text LANGUAGE sql AS
        $$ SELECT string_agg(md5(random()::text), '') FROM generate_series(1, length / 32) $$;
    CREATE ROLE web LOGIN PASSWORD 'secret'";

/// The net effect of each transaction on the key, newest first.
const EXPECTED_VERSIONS: &str = "
    SELECT coalesce(json_agg(json_build_object('change',
        CASE WHEN operations[1] = 'insert' THEN 'insert' WHEN texts IS NULL THEN 'delete' ELSE 'update' END,
        'role', role, 'application_name', application_name, 'row', texts) ORDER BY number DESC), '[]')
    FROM (SELECT max(number) AS number, array_agg(operation ORDER BY number) AS operations, role, application_name,
            (array_agg(texts ORDER BY number DESC))[1] AS texts
        FROM audit WHERE key = KEY GROUP BY xid, role, application_name) commits
    WHERE operations[1] <> 'insert' OR texts IS NOT NULL";

async fn get_history(cluster: &TestCluster, table: &str, key: &str, options: &[&str]) -> Value {
    let arguments = [
        &["history", "shop", "--table", table, "--key", key],
        options,
    ]
    .concat();
    cluster.run_command(&arguments).await
}

async fn check_against_audit(
    cluster: &TestCluster,
    client: &Client,
    table: &str,
    key: &str,
    options: &[&str],
) {
    let query = EXPECTED_VERSIONS.replace("KEY", &format!("'{key}'"));
    let expected: Vec<Value> = serde_json::from_str(&query_text(client, &query).await).unwrap();
    let mut history = get_history(cluster, table, &format!("id={key}"), options).await;
    let mut versions = history["versions"].as_array().unwrap().clone();
    while let Value::String(lsn) = history["next_before"].take() {
        let options = [options, &["--before", &lsn]].concat();
        history = get_history(cluster, table, &format!("id={key}"), &options).await;
        versions.extend(history["versions"].as_array().unwrap().clone());
    }
    assert_eq!(history["note"], Value::Null);
    for (index, (version, expected)) in versions.iter().zip(&expected).enumerate() {
        for (name, value) in expected.as_object().unwrap() {
            assert_eq!(
                &version[name], value,
                "{name} of version {index} of key {key}"
            );
        }
    }
    assert_eq!(versions.len(), expected.len(), "the versions of key {key}");
}

fn choose_statement(random: &mut StdRng) -> String {
    let id = random.random_range(1..=3) * 1000;
    let update = |assignment: &str| format!("UPDATE items SET {assignment} WHERE id = {id}");
    let (count, delete) = (
        update("count = count + 1"),
        format!("DELETE FROM items WHERE id = {id}"),
    );
    let insert = format!(
        "INSERT INTO items (id, region, body) SELECT {id}, 1, build_text(9000)
         WHERE NOT EXISTS (SELECT FROM items WHERE id = {id})"
    );
    match random.random_range(0..13) {
        0 | 1 => count,
        2 => update("region = 3 - region"),
        3 => update("body = build_text(20000)"),
        4 => update("body = repeat(build_text(3000), 30), tags = ARRAY[repeat('é', 3000), NULL]"),
        5 => update("label = md5(random()::text), body = NULL, tags = NULL"),
        6 => delete,
        7 | 8 => insert,
        9 => format!("SAVEPOINT s; {count}; {delete}; ROLLBACK TO s"),
        10 => format!("SAVEPOINT s; {count}; RELEASE s; {count}"),
        // The lock and the subtransaction's update form a multixact.
        11 => format!(
            "SELECT FROM items WHERE id = {id} FOR KEY SHARE; SAVEPOINT s; {count}; RELEASE s"
        ),
        _ => format!("{delete}; {insert}"),
    }
}

#[tokio::test]
async fn the_versions_equal_those_that_an_audit_trigger_records() {
    let cluster = TestCluster::builder()
        .with_arguments(["--page-nodes", "2"])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .run_command(&["tenant", "split", "shop", "--shards", "2"])
        .await;
    let owner = main.connect_client().await;
    query_rows(&owner, AUDIT_SCHEMA).await;
    let schema = "CREATE TABLE items (id int, region int, count int DEFAULT 0, label text, body text, tags text[],
            price numeric DEFAULT 1.50, is_new bool DEFAULT true, created_at timestamptz DEFAULT now(),
            PRIMARY KEY (id, region)) PARTITION BY LIST (region);
        CREATE TABLE items_1 PARTITION OF items FOR VALUES IN (1);
        CREATE TABLE items_2 (body text, unused int, created_at timestamptz, is_new bool, price numeric,
            tags text[], label text, count int, region int NOT NULL, id int NOT NULL);
        ALTER TABLE items_2 DROP unused; ALTER TABLE items ATTACH PARTITION items_2 FOR VALUES IN (2);
        CREATE INDEX ON items (label); GRANT ALL ON items TO web;
        CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON items FOR EACH ROW EXECUTE FUNCTION record_change();
        INSERT INTO items (id, region) SELECT i, 1 FROM generate_series(1, 3500) i";
    query_rows(&owner, schema).await;
    let web = connect_client(&main.format_role_url("web", "secret")).await;
    let mut random = StdRng::seed_from_u64(crate::get_size("SEED", 1));
    for maintenance in [
        "VACUUM FULL items",
        "ALTER TABLE items ADD note text DEFAULT 'old', DROP price",
        "DELETE FROM items WHERE id < 2900; VACUUM items",
        "ALTER TABLE items ALTER count TYPE bigint, ALTER body SET COMPRESSION lz4",
        "CREATE INDEX ON items_2 (count); REINDEX TABLE CONCURRENTLY items_1; VACUUM FREEZE items",
    ] {
        for index in 0..40 {
            let statements = Vec::from_iter(
                (0..random.random_range(1..3)).map(|_| choose_statement(&mut random)),
            );
            let end = if index % 7 == 6 { "ROLLBACK" } else { "COMMIT" };
            let client = if random.random() { &owner } else { &web };
            let name = format!("SET application_name = 'job {}'", index % 3);
            query_rows(
                client,
                &format!("BEGIN; {name}; {}; {end}", statements.join("; ")),
            )
            .await;
        }
        for statement in maintenance.split("; ") {
            query_rows(&owner, statement).await;
        }
    }
    // Neither a transaction that a crash has ended nor a running one has a version.
    query_rows(&web, "BEGIN; UPDATE items SET count = -1 WHERE id > 2000").await;
    query_rows(&owner, "SELECT pg_current_xact_id()").await;
    let child = cluster
        .create_branch(&main, "child")
        .await
        .connect_client()
        .await;
    query_rows(&child, "UPDATE items SET count = count + 1 WHERE id = 3001").await;
    tokio::join!(
        check_against_audit(&cluster, &owner, "public.items", "1000", &[]),
        check_against_audit(&cluster, &owner, "items", "2000", &["--limit", "20"]),
        check_against_audit(&cluster, &owner, "ITEMS", "3000", &[]),
    );
    tokio::join!(
        check_against_audit(&cluster, &owner, "items", "5", &[]),
        check_against_audit(&cluster, &child, "items", "3001", &["--branch", "child"]),
    );
}

#[tokio::test]
async fn finds_a_row_by_any_key_or_names_the_cause() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    query_rows(&client, AUDIT_SCHEMA).await;
    let schema = r#"CREATE EXTENSION citext; CREATE DOMAIN email AS citext NOT NULL;
        CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE pair AS (a int, b text);
        CREATE TABLE "Users" (id email, mood mood DEFAULT 'sad', pair pair DEFAULT '(,)', t text, code uuid);
        CREATE UNIQUE INDEX ON "Users" (id DESC);
        CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON "Users" FOR EACH ROW EXECUTE FUNCTION record_change();
        CREATE TABLE queue (id bigint PRIMARY KEY, state text); CREATE TABLE plain (a int, b text)"#;
    query_rows(&client, schema).await;
    for sql in [
        r#"INSERT INTO "Users" (id) SELECT 'User' || i || '@example.com' FROM generate_series(1, 2000) i"#,
        r#"INSERT INTO "Users" (id) VALUES ('User7@example.com') ON CONFLICT (id) DO UPDATE SET mood = 'glad'"#,
        r#"DELETE FROM "Users""#,
        "INSERT INTO queue SELECT generate_series(1, 100000)",
        "DO $$ BEGIN FOR i IN 1..1200 LOOP UPDATE queue SET state = i WHERE id = 50000; COMMIT; END LOOP; END $$",
        "DELETE FROM queue WHERE id < 99000",
        "VACUUM",
        "INSERT INTO plain VALUES (1, 'it''s'), (1, 'other')",
        "UPDATE plain SET a = 2 WHERE b <> 'other'",
        "ALTER TABLE plain ALTER a TYPE numeric USING a * 100",
        "ALTER TABLE plain RENAME b TO name",
        "TRUNCATE plain",
        // As a dump loads a table. Its pages are nearly empty, so it is too large to scan.
        "CREATE TABLE loaded (id int, filler char(450) DEFAULT '') WITH (fillfactor = 10)",
        "INSERT INTO loaded SELECT generate_series(1, 33000)",
        "ALTER TABLE loaded ADD PRIMARY KEY (id)",
        "CREATE TABLE replacement AS SELECT 7 AS id, 'new' AS filler",
        "ALTER TABLE loaded RENAME TO replaced; ALTER TABLE replacement RENAME TO loaded",
    ] {
        query_rows(&client, sql).await;
    }
    let before_drop = get_current_time().to_string();
    run_sql(&main, "DROP TABLE plain").await;
    check_against_audit(&cluster, &client, "Users", "User7@example.com", &[]).await;
    let history = get_history(&cluster, r#""Users""#, "ID=USER8@EXAMPLE.COM", &[]).await;
    assert_eq!(
        list_fields(&history["versions"], "change"),
        ["delete", "insert"]
    );

    let history = get_history(&cluster, "queue", "id=50000", &["--limit", "1000"]).await;
    let states = history["versions"].as_array().unwrap()[1..]
        .iter()
        .map(|it| it["row"]["state"].clone());
    assert!(states.eq((202..=1200).rev().map(|it| json!(it.to_string()))));
    assert_eq!(
        history["earlier_row"],
        json!({"id": "50000", "state": "201"})
    );
    for (key, expected) in [
        ("id=3", &["delete", "insert"][..]),
        ("id=100000", &["insert"]),
    ] {
        let history = get_history(&cluster, "queue", key, &[]).await;
        assert_eq!(list_fields(&history["versions"], "change"), expected);
    }

    let history = get_history(&cluster, "loaded", "id=7", &[]).await;
    assert_eq!(
        list_fields(&history["versions"], "change"),
        ["update", "insert"]
    );
    assert!(
        history["note"]
            .as_str()
            .unwrap()
            .contains("no B-tree index")
    );

    let history = get_history(&cluster, "plain", "name=it's", &["--until", &before_drop]).await;
    let expected = [
        "null",
        r#"{"a":"200","b":"it's"}"#,
        r#"{"a":"2","b":"it's"}"#,
        r#"{"a":"1","b":"it's"}"#,
    ];
    assert_eq!(list_fields(&history["versions"], "row"), expected);
    let commit = history["versions"][2]["commit"].as_str().unwrap();
    let arguments = [
        "history", "shop", "--table", "plain", "--key", "b=it's", "--before", commit,
    ];
    let text = run_for_text(&cluster, &arguments).await;
    assert!(text.contains(&format!("{commit}  a='2'\n")), "{text}");

    for (options, code, expected) in [
        (&["plain", "--key", "a=1"][..], "not_found", "no table"),
        (
            &["replaced", "--key", "filler=a"],
            "limit_exceeded",
            "no B-tree index",
        ),
        (&["pg_authid", "--key", "oid=10"], "not_found", "no table"),
        (
            &["queue", "--key", "number=1"],
            "not_found",
            "it has id, state",
        ),
        (
            &["queue", "--key", "id=1'"],
            "invalid_value",
            "invalid input syntax",
        ),
        (
            &["queue", "--key", "id=0"],
            "not_found",
            "no row of public.queue",
        ),
        (
            &["plain", "--key", "a=1", "--before", commit],
            "invalid_value",
            "several rows",
        ),
        (
            &["queue", "--key", "id=1", "--until", "9 days ago"],
            "time_out_of_range",
            "nearest",
        ),
    ] {
        let failure = cluster
            .expect_failure(&[&["history", "shop", "--table"], options].concat())
            .await;
        assert_eq!(failure.get_code(), code, "{}", failure.get_message());
        assert!(
            failure.get_message().contains(expected),
            "{}",
            failure.get_message()
        );
    }
}

#[tokio::test]
async fn a_reused_toast_pointer_has_the_value_of_its_version() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.install_counter_functions(&main).await;
    let client = main.connect_client().await;
    let schema = "CREATE TABLE documents (id int PRIMARY KEY, body text); ALTER TABLE documents ALTER body SET STORAGE EXTERNAL";
    query_rows(&client, schema).await;
    cluster.set_next_oid(&main, 400_000).await;
    query_rows(
        &client,
        "INSERT INTO documents VALUES (1, repeat('a', 9000))",
    )
    .await;
    query_rows(&client, "UPDATE documents SET body = repeat('b', 9000)").await;
    query_rows(&client, "VACUUM documents").await;
    cluster.set_next_oid(&main, 400_000).await;
    query_rows(&client, "UPDATE documents SET body = repeat('c', 9000)").await;
    let history = cluster
        .run_command(&["history", "shop", "--table=documents", "--key=id=1"])
        .await;
    let versions = history["versions"].as_array().unwrap();
    let letters = String::from_iter(
        versions
            .iter()
            .map(|it| &it["row"]["body"].as_str().unwrap()[..1]),
    );
    assert_eq!(letters, "cba");
}

#[tokio::test]
async fn a_backfill_beside_a_rewrite_is_a_version_and_the_condition_has_an_offset() {
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    for sql in [
        "CREATE TABLE prices (hour timestamptz PRIMARY KEY, cents int); INSERT INTO prices VALUES ('2027-01-01 12:00Z', 5)",
        "ALTER TABLE prices ADD tax int; UPDATE prices SET tax = 2; ALTER TABLE prices ALTER cents TYPE bigint",
        "ALTER TABLE prices ADD fee int, ALTER tax TYPE bigint; UPDATE prices SET fee = 1",
        "ALTER TABLE prices ADD noise float DEFAULT random()",
    ] {
        query_rows(&client, sql).await;
    }
    let history = cluster
        .run_command(&[
            "history",
            "shop",
            "--table=prices",
            "--key=hour=2027-01-01 12:00",
        ])
        .await;
    let versions = history["versions"].as_array().unwrap();
    let columns = Value::from_iter(versions.iter().map(|it| it["changed_columns"].clone()));
    assert_eq!(columns, json!([["fee"], ["tax"], []]));
    assert_eq!(history["condition"], "hour = '2027-01-01 12:00:00+00'");
}

#[tokio::test]
async fn a_backfill_between_rewrites_is_a_version_of_only_its_rows() {
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    let rewrite = "ALTER TABLE t ALTER n TYPE int USING n + 0";
    for sql in [
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 1000), 0",
        &format!(
            "ALTER TABLE t ADD a int; {rewrite}; DELETE FROM t WHERE id = 3; UPDATE t SET a = 1 WHERE id = 2; {rewrite}"
        ),
        &format!(
            "ALTER TABLE t ADD b int; {rewrite}; {rewrite}; UPDATE t SET b = 1 WHERE id = 500; {rewrite}; {rewrite}"
        ),
        &format!(
            "ALTER TABLE t ADD c int; {rewrite}; DELETE FROM t WHERE id = 4; INSERT INTO t (id, n, c) VALUES (4, 0, 1); {rewrite}"
        ),
        "ALTER TABLE t ADD d float DEFAULT random(); CLUSTER t USING t_pkey",
    ] {
        query_rows(&client, sql).await;
    }
    let check_columns = async |id: u32, expected: Value| {
        let arguments = ["history", "shop", "--table=t", &format!("--key=id={id}")];
        let history = cluster.run_command(&arguments).await;
        let versions = history["versions"].as_array().unwrap();
        let columns = Value::from_iter(versions.iter().map(|it| it["changed_columns"].clone()));
        assert_eq!(columns, expected, "id {id}");
    };
    check_columns(1, json!([[]])).await;
    check_columns(2, json!([["a"], []])).await;
    check_columns(4, json!([["c"], []])).await;
    check_columns(500, json!([["b"], []])).await;
    check_columns(501, json!([[]])).await;
    let sql = "ALTER TABLE t ADD e int; CLUSTER t; UPDATE t SET e = 1 WHERE id = 1; CLUSTER t";
    query_rows(&client, sql).await;
    check_columns(1, json!([["e"], []])).await;
}
