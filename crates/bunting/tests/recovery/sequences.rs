//! A promoted branch issues no sequence value that the replaced branch has issued.

use test_cluster::{Branch, TestCluster, connect_client, query_i64, query_text, wait_until};

use crate::run_sql;

/// The statements before the branch point, on `main` and on the copy, and the next value of `$sequence`.
const CASES: [(&str, &str, &str, i64); 14] = [
    ("CREATE SEQUENCE $sequence", "DRAW(1, 100)", "", 101),
    ("CREATE SEQUENCE $sequence", "DRAW(1, 5)", "DRAW(1, 100)", 101),
    ("CREATE SEQUENCE $sequence", "", "", 1),
    ("CREATE SEQUENCE $sequence INCREMENT -2", "DRAW(1, 50)", "", -101),
    ("CREATE SEQUENCE $sequence CACHE 500", "DRAW(1, 1)", "", 501),
    ("CREATE UNLOGGED SEQUENCE $sequence", "DRAW(1, 100)", "", 101),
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
    assert_eq!(resets, [["app", "public.truncated_id_seq", "restarted"]]);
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
    let objects = cluster.connect_object_store();
    for (name, value, deletes_previous) in [("first", 100, false), ("second", 200, true)] {
        cluster.create_branch(&main, name).await;
        run_sql(&main, &format!("SELECT setval('ids', {value})")).await;
        // The clean stop of the replaced compute waits for this, after the catalog write.
        cluster
            .inject_faults(&["--outage", "--method", "PUT", "--prefix", "compute/"])
            .await;
        let read_record = async || objects.get_object("catalog/tenants/shop").await.unwrap();
        let initial_record = read_record().await;
        let kill_controller = async {
            wait_until("the names are exchanged", async || {
                read_record().await != initial_record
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
