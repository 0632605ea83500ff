//! A promoted branch issues no sequence value that the replaced branch has issued.

use std::{ffi::OsString, os::unix::ffi::OsStringExt};

use test_cluster::{Branch, TestCluster, connect_client, query_i64, query_text, wait_until};

use crate::run_sql;

/// The statements before the branch point, on `main` and on the copy, and the next value of `$sequence`.
const CASES: [(&str, &str, &str, i64); 14] = [
    ("CREATE SEQUENCE $sequence", "DRAW(1, 100)", "", 101),
    ("CREATE SEQUENCE $sequence", "DRAW(1, 5)", "DRAW(1, 100)", 101),
    ("CREATE SEQUENCE $sequence", "", "", 1),
    ("CREATE SEQUENCE $sequence INCREMENT -2", "DRAW(1, 50)", "", -101),
    ("CREATE SEQUENCE $sequence CACHE 500", "DRAW(1, 1)", "", 501),
    // The promotion stops both computes, which resets an ephemeral sequence.
    ("CREATE UNLOGGED SEQUENCE $sequence", "DRAW(1, 100)", "", 1),
    (
        "CREATE SEQUENCE $sequence",
        "ALTER SEQUENCE $sequence RESTART 700",
        "",
        700,
    ),
    (
        "CREATE SEQUENCE $sequence MAXVALUE 99 CYCLE START 90",
        "DRAW(1, 50)",
        "DRAW(1, 3)",
        41,
    ),
    (
        "CREATE SEQUENCE $sequence",
        "DRAW(1, 100); ALTER SEQUENCE $sequence RENAME TO renamed",
        "",
        101,
    ),
    (
        "CREATE SEQUENCE $sequence",
        "DROP SEQUENCE $sequence; CREATE SEQUENCE $sequence START 80; DRAW(1, 1)",
        "",
        81,
    ),
    (
        "CREATE TABLE invoices (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME $sequence))",
        "DRAW(1, 100)",
        "",
        101,
    ),
    (
        "CREATE TABLE orders (id int NOT NULL); CREATE SEQUENCE $sequence OWNED BY orders.id",
        "DROP SEQUENCE $sequence; ALTER TABLE orders ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 60)",
        "",
        60,
    ),
    (
        "CREATE ROLE clerk; GRANT clerk TO owner; GRANT CREATE ON SCHEMA public TO clerk;
         CREATE SEQUENCE $sequence; GRANT USAGE ON $sequence TO PUBLIC; ALTER SEQUENCE $sequence OWNER TO clerk;
         REVOKE clerk FROM owner",
        "DRAW(1, 100)",
        "",
        101,
    ),
    (
        "CREATE SEQUENCE $sequence;
         CREATE FUNCTION setval(text, text, bool) RETURNS int LANGUAGE sql AS 'SELECT 1 / 0';
         ALTER DATABASE app SET search_path = public, pg_catalog",
        "DRAW(1, 100)",
        "",
        101,
    ),
];

/// Like `CASES`, for sequences that `main` resets. `nextval` logs values 33 at a time, so 100 calls
/// reach 132.
const RESET_CASES: [(&str, &str, &str, i64); 9] = [
    (
        "CREATE SEQUENCE $sequence",
        "DRAW(1, 100); ALTER SEQUENCE $sequence RESTART; DRAW(1, 5)",
        "",
        133,
    ),
    (
        "CREATE TABLE emptied (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME $sequence))",
        "DRAW(1, 5); TRUNCATE emptied RESTART IDENTITY; DRAW(1, 100); TRUNCATE emptied RESTART IDENTITY",
        "",
        133,
    ),
    (
        "CREATE SEQUENCE $sequence",
        "DRAW(1, 100); DROP SEQUENCE $sequence",
        "",
        133,
    ),
    (
        "CREATE SEQUENCE $sequence",
        "DRAW(1, 100); SELECT setval('$sequence', 7)",
        "",
        133,
    ),
    (
        "CREATE SEQUENCE $sequence INCREMENT -1",
        "DRAW(1, 100); SELECT setval('$sequence', -1, false)",
        "",
        -133,
    ),
    (
        "CREATE SEQUENCE $sequence",
        "DROP SEQUENCE $sequence; CREATE SEQUENCE $sequence; DRAW(1, 100); DROP SEQUENCE $sequence",
        "",
        133,
    ),
    (
        "CREATE SEQUENCE original",
        "SELECT setval('original', 100); DROP SEQUENCE original",
        "ALTER SEQUENCE original RENAME TO $sequence",
        101,
    ),
    (
        "CREATE SEQUENCE $sequence; CREATE SCHEMA other; CREATE SEQUENCE other.$sequence",
        "SELECT setval('other.$sequence', 100); DROP SCHEMA other CASCADE",
        "",
        1,
    ),
    (
        "CREATE SEQUENCE $sequence",
        "DRAW(1, 5); DROP SEQUENCE $sequence",
        "DRAW(1, 100)",
        101,
    ),
];

fn expand_case(index: usize, sql: &str) -> String {
    sql.replace("DRAW", "SELECT nextval('$sequence') FROM generate_series")
        .replace("$sequence", &format!("\"Case; {index}\""))
}

pub fn select_database(branch: &Branch, database: &str) -> Branch {
    let mut branch = branch.clone();
    branch.url = branch.url.replace("/app", &format!("/{database}"));
    branch
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_advances_every_kind_of_shared_sequence() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.make_unlogged_ephemeral(&main).await;
    for name in ["second", "closed"] {
        run_sql(&main, &format!("CREATE DATABASE {name}")).await;
        // `ids` follows several batches of other sequences.
        let sql: String = (0..150)
            .map(|index| format!("CREATE SEQUENCE other_{index};"))
            .collect();
        run_sql(
            &select_database(&main, name),
            &(sql + "CREATE SEQUENCE ids"),
        )
        .await;
    }
    for (index, case) in CASES.iter().chain(&RESET_CASES).enumerate() {
        run_sql(&main, &expand_case(index, case.0)).await;
    }
    run_sql(&main, "CREATE DATABASE dropped").await;
    run_sql(
        &select_database(&main, "dropped"),
        "CREATE SEQUENCE ids; CREATE SEQUENCE recreated",
    )
    .await;
    run_sql(&main, "CREATE UNLOGGED TABLE truncated (id serial)").await;
    let copy = cluster.create_branch(&main, "copy").await;
    // After a crash, `main` continues from the same logged OID as the copy.
    cluster
        .run_command(&["compute", "restart", "shop", "main", "--kill"])
        .await;
    let mut oids = Vec::new();
    for (branch, name, start) in [(&main, "on_main", 500), (&copy, "on_copy", 1)] {
        let sql = format!("CREATE SEQUENCE {name} START {start}; SELECT '{name}'::regclass::oid");
        oids.push(query_text(&branch.wait_for_connection().await, &sql).await);
    }
    assert_eq!(oids[0], oids[1]);
    for (index, case) in CASES.iter().chain(&RESET_CASES).enumerate() {
        run_sql(&main, &expand_case(index, case.1)).await;
        run_sql(&copy, &expand_case(index, case.2)).await;
    }
    for name in ["second", "closed"] {
        run_sql(
            &select_database(&main, name),
            "SELECT setval(seqrelid, 100) FROM pg_sequence",
        )
        .await;
    }
    run_sql(&main, "ALTER DATABASE second RENAME TO renamed").await;
    run_sql(&main, "ALTER DATABASE closed CONNECTION LIMIT 0").await;
    run_sql(
        &main,
        "REVOKE CONNECT ON DATABASE closed FROM PUBLIC, owner",
    )
    .await;
    run_sql(&copy, "ALTER DATABASE closed ALLOW_CONNECTIONS false").await;
    let dropped = select_database(&main, "dropped");
    for (branch, sql) in [
        (&dropped, "SELECT setval('ids', 100)"),
        (&main, "DROP DATABASE dropped WITH (FORCE)"),
        (&main, "CREATE DATABASE dropped"),
        (
            &dropped,
            "CREATE SEQUENCE recreated; SELECT setval('recreated', 200)",
        ),
        (&main, "DROP DATABASE dropped WITH (FORCE)"),
        (&main, "TRUNCATE truncated RESTART IDENTITY"),
        (&main, "VACUUM FULL pg_class"),
    ] {
        run_sql(branch, sql).await;
    }
    // The history is then in runs that both shards share.
    cluster
        .run_command(&["tenant", "split", "shop", "--shards=2"])
        .await;
    let sql = "SELECT setval('other_0', 300); SELECT setval('other_0', 1)";
    run_sql(&select_database(&main, "renamed"), sql).await;
    let read_row_version = async |url: &str| {
        let sql = "SELECT xmin::text FROM pg_database WHERE datname = 'closed'";
        query_text(&connect_client(url).await, sql).await
    };
    let row_versions = [
        read_row_version(&copy.url).await,
        read_row_version(&main.url).await,
    ];

    let promotion = cluster
        .run_command(&["branch", "promote", "shop", "copy"])
        .await;
    let mut resets: Vec<_> = promotion["reset_sequences"]
        .as_array()
        .unwrap()
        .iter()
        .map(|reset| ["database", "sequence", "change"].map(|name| reset[name].as_str().unwrap()))
        .collect();
    resets.sort_unstable();
    let unlogged = ["public.\"Case; 5\"", "public.truncated_id_seq"];
    assert_eq!(resets, unlogged.map(|name| ["app", name, "restarted"]));
    // Neither branch has written the row, so no interruption can leave the database open.
    let urls = [
        main.url.as_str(),
        promotion["previous"]["url"].as_str().unwrap(),
    ];
    for (url, expected) in urls.into_iter().zip(row_versions) {
        assert_eq!(read_row_version(url).await, expected);
        assert!(
            test_cluster::try_connect(&url.replace("/app", "/closed"))
                .await
                .is_err()
        );
    }
    let client = main.connect_client().await;
    for (index, case) in CASES.iter().chain(&RESET_CASES).enumerate() {
        let value = query_i64(&client, &expand_case(index, "DRAW(1, 1)")).await;
        assert_eq!(value, case.3, "{case:?}");
    }
    assert_eq!(query_i64(&client, "SELECT nextval('on_copy')").await, 1);
    let sql = "SELECT datallowconn FROM pg_database WHERE datname = 'closed'";
    assert_eq!(query_text(&client, sql).await, "f");
    run_sql(&main, "ALTER DATABASE closed ALLOW_CONNECTIONS true").await;
    for (database, sequence, expected) in [
        ("second", "ids", 101),
        ("second", "other_0", 301),
        ("closed", "ids", 101),
        ("dropped", "ids", 101),
        ("dropped", "recreated", 201),
    ] {
        let client = connect_client(&select_database(&main, database).url).await;
        let value = query_i64(&client, &format!("SELECT nextval('{sequence}')")).await;
        assert_eq!(value, expected, "{sequence} in {database}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn first_client_gets_new_values_after_the_controller_dies_during_a_promotion() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(&main, "CREATE SEQUENCE ids").await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    for (name, value, deletes_previous) in [("first", 100, false), ("second", 200, true)] {
        cluster.create_branch(&main, name).await;
        run_sql(&main, &format!("SELECT setval('ids', {value})")).await;
        // Two more catalog writes follow the exchange.
        cluster
            .inject_faults(&[
                "--latency-ms=2000",
                "--method=PUT",
                "--prefix=catalog/tenants/",
            ])
            .await;
        cluster
            .inject_faults(&["--outage", "--method", "PUT", "--prefix", "compute/"])
            .await;
        let kill_controller = async {
            wait_until("the names are exchanged", async || {
                let tenant = catalog.read_stored_tenant("shop").await.unwrap();
                tenant.find_live_branch(name).is_err()
            })
            .await;
            cluster.kill_node("controller-1");
        };
        let arguments = ["branch", "promote", "shop", name];
        let (result, ()) = tokio::join!(cluster.try_run(&arguments), kill_controller);
        assert!(result.is_err());
        cluster.clear_faults().await;
        cluster.start_node("controller-1").await;
        if deletes_previous {
            let promoted = cluster.show_branch(&main).await;
            let previous = promoted["parent"].as_str().unwrap();
            cluster
                .run_command(&["branch", "delete", "shop", previous])
                .await;
        }
        let draw =
            async |_| query_i64(&main.wait_for_connection().await, "SELECT nextval('ids')").await;
        // A cached route can reach the replaced branch until it is fenced.
        cluster.restart_node("proxy-1").await;
        let mut values = futures::future::join_all((0..8).map(draw)).await;
        values.sort_unstable();
        assert_eq!(values, Vec::from_iter(value + 1..=value + 8));
    }
}

const PROMOTE_COPY: [&str; 4] = ["branch", "promote", "shop", "copy"];

async fn query_value(branch: &Branch, sql: &str) -> i64 {
    query_i64(&branch.wait_for_connection().await, sql).await
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_sequence_is_matched_by_its_past_column_and_schema() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .run_command(&["tenant", "split", "shop", "--shards=2"])
        .await;
    run_sql(&main, "CREATE TABLE orders (id serial, unrelated serial)").await;
    let copy = cluster.create_branch(&main, "copy").await;
    // After a crash, `billing` gets the OID that `audit` has on the copy.
    cluster
        .run_command(&["compute", "restart", "shop", "main", "--kill"])
        .await;
    let create_numbers = |schema| format!("CREATE SCHEMA {schema} CREATE SEQUENCE numbers");
    for (branch, schema) in [(&copy, "audit"), (&copy, "billing"), (&main, "billing")] {
        run_sql(branch, &create_numbers(schema)).await;
    }
    for sql in [
        "CREATE TABLE successor (key bigserial); DROP TABLE orders; ALTER TABLE successor RENAME TO orders",
        "ALTER TABLE orders RENAME key TO id; SELECT setval('successor_key_seq', 1000), setval('billing.numbers', 2000)",
        "DROP TABLE orders; DROP SCHEMA billing CASCADE",
        "VACUUM FULL pg_class, pg_attribute, pg_depend, pg_namespace",
    ] {
        run_sql(&main, sql).await;
    }
    cluster.run_command(&PROMOTE_COPY).await;
    let sql = "SELECT array_agg(nextval(name)) FROM unnest('{orders_id_seq, orders_unrelated_seq, billing.numbers, audit.numbers}'::text[]) name";
    assert_eq!(
        query_text(&main.connect_client().await, sql).await,
        "{1001,1,2001,1}"
    );
}

/// Sends `sql` in Latin-1, and returns the output.
async fn run_in_latin1(branch: &Branch, database: &str, sql: &str) -> String {
    let sql = Vec::from_iter(sql.chars().map(|character| character as u8));
    let mut command = tokio::process::Command::new(test_cluster::get_postgres_program("psql"));
    command
        .env("PGCLIENTENCODING", "LATIN1")
        .arg("-XAtqc")
        .arg(OsString::from_vec(sql));
    let output = command
        .arg(select_database(branch, database).url)
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_advances_sequences_in_every_encoding() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let create_database = async |name: &str, encoding: &str| {
        run_sql(
            &main,
            &format!("CREATE DATABASE {name} ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0"),
        )
        .await;
        run_in_latin1(&main, name, "CREATE TABLE cafés (id serial)").await;
    };
    let encodings = ["sql_ascii", "mule_internal", "latin1"];
    for encoding in encodings {
        create_database(encoding, encoding).await;
    }
    run_in_latin1(&main, "latin1", "CREATE DATABASE café").await;
    cluster.create_branch(&main, "copy").await;
    run_sql(&main, "DROP DATABASE latin1 WITH (FORCE)").await;
    create_database("latin1", "utf8").await;
    for database in encodings {
        run_in_latin1(&main, database, "SELECT setval('cafés_id_seq', 100)").await;
    }
    cluster.run_command(&PROMOTE_COPY).await;
    for database in encodings {
        let value = run_in_latin1(&main, database, "SELECT nextval('cafés_id_seq')").await;
        assert_eq!(value, "101\n", "{database}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_unreadable_sequence_fails_a_promotion_and_the_names_stay() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    run_sql(
        &main,
        "CREATE SEQUENCE ids; REVOKE SELECT, UPDATE ON ids FROM owner; CREATE SEQUENCE locked",
    )
    .await;
    cluster.create_branch(&main, "copy").await;
    let operator = connect_client(&cluster.get_operator_url(&main, "app").await).await;
    operator
        .batch_execute("CREATE SEQUENCE public.private")
        .await
        .unwrap();
    let failure = cluster.expect_failure(&PROMOTE_COPY).await;
    assert!(
        failure.get_message().contains("nothing is promoted"),
        "{failure:?}"
    );
    assert_eq!(
        query_value(
            &main,
            "SELECT max(nextval('ids')) FROM generate_series(1, 100)"
        )
        .await,
        100
    );
    operator
        .batch_execute("DROP SEQUENCE public.private; ALTER DATABASE app CONNECTION LIMIT 1")
        .await
        .unwrap();

    // The fence ends this session, which has the database's only connection and a lock.
    operator
        .batch_execute("BEGIN; DROP SEQUENCE public.locked")
        .await
        .unwrap();
    cluster.run_command(&PROMOTE_COPY).await;
    let sql = "SELECT nextval('ids') WHERE NOT has_sequence_privilege('ids', 'SELECT')";
    assert_eq!(query_value(&main, sql).await, 101);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_locked_unreadable_sequence_does_not_leave_a_promotion_pending() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    let operator = cluster.connect_as_operator(&main).await;
    for sql in [
        "CREATE SEQUENCE public.private",
        "BEGIN; DROP SEQUENCE public.private",
    ] {
        operator.batch_execute(sql).await.unwrap();
    }
    let failure = cluster.expect_failure(&PROMOTE_COPY).await;
    assert!(
        cluster.show_branch(&main).await["parent"].is_null(),
        "{failure:?}"
    );
    operator.batch_execute("COMMIT").await.unwrap();
    cluster.run_command(&PROMOTE_COPY).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_lists_each_shared_unlogged_sequence_that_was_set_back() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.make_unlogged_ephemeral(&main).await;
    let sql = "CREATE UNLOGGED SEQUENCE assigned; CREATE UNLOGGED SEQUENCE initial;
        CREATE UNLOGGED SEQUENCE used; CREATE SEQUENCE converted; CREATE SEQUENCE logged";
    run_sql(&main, sql).await;
    let copy = cluster.create_branch(&main, "copy").await;
    run_sql(&copy, "CREATE UNLOGGED SEQUENCE created").await;
    for sql in [
        "CREATE UNLOGGED SEQUENCE unshared; CREATE UNLOGGED SEQUENCE created; ALTER SEQUENCE converted SET UNLOGGED",
        "SELECT nextval(seqrelid) FROM pg_sequence, generate_series(1, 100)",
        "SELECT setval(seqrelid, 1) FROM pg_sequence",
        "SELECT setval('initial', 1, false), nextval('used'), nextval('converted'), nextval('created')",
    ] {
        run_sql(&main, sql).await;
    }
    let promotion = cluster.run_command(&PROMOTE_COPY).await;
    let resets = promotion["reset_sequences"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(resets.map(|reset| reset["sequence"].as_str().unwrap())),
        ["assigned", "initial", "used", "converted", "created"]
            .map(|name| format!("public.{name}"))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_lists_a_sequence_that_was_unlogged_temporarily() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.make_unlogged_ephemeral(&main).await;
    let sql = "CREATE SEQUENCE dropped; CREATE SEQUENCE converted; CREATE SEQUENCE recreated; CREATE SEQUENCE logged";
    run_sql(&main, sql).await;
    cluster.create_branch(&main, "copy").await;
    for sql in [
        "ALTER SEQUENCE dropped SET UNLOGGED; ALTER SEQUENCE converted SET UNLOGGED; DROP SEQUENCE recreated;
         CREATE UNLOGGED SEQUENCE recreated; CREATE SCHEMA other; CREATE UNLOGGED SEQUENCE other.logged",
        "SELECT nextval(seqrelid) FROM pg_sequence, generate_series(1, 100)",
        "DROP SEQUENCE dropped, recreated, other.logged; ALTER SEQUENCE converted RESTART; ALTER SEQUENCE converted SET LOGGED",
    ] {
        run_sql(&main, sql).await;
    }
    let resets = &cluster.run_command(&PROMOTE_COPY).await["reset_sequences"];
    assert_eq!(
        crate::list_fields(resets, "sequence"),
        ["public.dropped", "public.converted", "public.recreated"]
    );
    assert_eq!(
        crate::list_fields(resets, "change"),
        ["dropped", "restarted", "dropped"]
    );
}
