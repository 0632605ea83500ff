//! An import copies each value exactly, or refuses the source.

use test_cluster::{Branch, TestCluster, connect_client, query_rows, query_text, wait_until};

use crate::import::{expect_equal_results, expect_refusal, run_import, start_source};
use crate::import_faults::wait_for_blocked_session;

#[tokio::test]
async fn keeps_default_settings_and_omits_the_reserved_column_option() {
    let (source, url) = start_source(
        "CREATE FUNCTION get_words(text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN to_tsvector($1); END';
         CREATE TABLE products (
           id int, name text, words tsvector GENERATED ALWAYS AS (get_words(name)) STORED,
           \"it's\" text DEFAULT '; ALTER TABLE products ALTER id SET (pg_attver=1);');
         UPDATE pg_attribute SET attoptions = CASE attname WHEN 'id' THEN '{pg_attver=7,n_distinct=5}' ELSE '{pg_attver=7}' END::text[]
         WHERE attrelid = 'products'::regclass AND attnum > 0",
    );
    let path = source.get_data_directory().join("postgresql.conf");
    let settings = std::fs::read_to_string(&path).unwrap();
    std::fs::write(
        path,
        settings.replace("\ndefault_text_search_config", "\n#"),
    )
    .unwrap();
    source.stop();
    source.start();
    source.run_sql(
        "\\c source
         INSERT INTO products VALUES (1, 'running shoes');
         CREATE MATERIALIZED VIEW shoes AS SELECT to_tsvector(name) FROM products",
    );
    let cluster = TestCluster::start().await;
    let client = run_import(&cluster, &["--from", &url], &[]).await;
    let queries = [
        "SHOW default_text_search_config",
        "SELECT products FROM products",
        "TABLE shoes",
        "INSERT INTO products VALUES (2, 'walking') RETURNING products",
    ];
    expect_equal_results(&source, &client, &queries).await;
    let query = "SELECT attname FROM pg_attribute WHERE 'n_distinct=5' = ANY (attoptions)";
    assert_eq!(query_text(&client, query).await, "id");
}

#[tokio::test]
async fn refuses_truncated_names_and_a_standby_with_unlogged_tables() {
    let (source, url) = start_source(
        "CREATE DOMAIN label AS name; CREATE TYPE tag AS (id int, labels label[]); CREATE TYPE labelrange AS RANGE (subtype = name);
         CREATE UNLOGGED TABLE items AS SELECT long::name, left(long, 31)::name AS short, ARRAY[(1, ARRAY[long])::tag] AS tags,
           labelmultirange(labelrange('a', long::name)) AS ranges FROM repeat('é', 32) long;
         SELECT format('CREATE TABLE %I ()', long) FROM items \\gexec",
    );
    let cluster = TestCluster::start().await;
    let expected = [
        "pg_catalog.pg_class.relname",
        "public.items.long, public.items.ranges, public.items.tags exceed 63 bytes",
    ];
    expect_refusal(&cluster, &["--from", &url], &expected).await;

    source.stop();
    std::fs::write(source.get_data_directory().join("standby.signal"), "").unwrap();
    source.start();
    let expected = "standby, which lacks the contents of the unlogged relations public.items;";
    expect_refusal(&cluster, &["--from", &url], &[expected]).await;
}

#[tokio::test]
async fn lists_the_unlogged_relations_that_become_logged() {
    let (source, url) = start_source(
        "CREATE UNLOGGED TABLE visits (id serial); INSERT INTO visits DEFAULT VALUES; CREATE TABLE orders ()",
    );
    let cluster = TestCluster::start().await;
    let expected = "writes cost log: public.visits, public.visits_id_seq\n";
    let client = run_import(&cluster, &["--from", &url], &[expected]).await;
    expect_equal_results(
        &source,
        &client,
        &["SELECT (id, nextval('visits_id_seq')) FROM visits"],
    )
    .await;
}

#[tokio::test]
async fn imports_a_materialized_view_that_depends_on_a_primary_key() {
    let (source, url) = start_source(
        "CREATE TABLE customers (id int PRIMARY KEY, name text); INSERT INTO customers VALUES (1, 'a');
         CREATE MATERIALIZED VIEW names AS SELECT name FROM customers;
         CREATE MATERIALIZED VIEW totals AS SELECT id, name, count(*) FROM customers GROUP BY id;
         CREATE VIEW current_totals AS SELECT id, name, count(*) FROM customers GROUP BY id",
    );
    let cluster = TestCluster::start().await;
    let client = run_import(&cluster, &["--from", &url], &[]).await;
    let query = "SELECT (names, totals, current_totals) FROM names, totals, current_totals";
    expect_equal_results(&source, &client, &[query]).await;
}

#[tokio::test]
async fn user_in_the_search_path_keeps_its_schema() {
    let (source, url) = start_source(
        "CREATE ROLE \"Shöp\"; CREATE ROLE web; CREATE SCHEMA AUTHORIZATION \"Shöp\";
         CREATE ROLE analyst; CREATE SCHEMA AUTHORIZATION analyst;
         CREATE TABLE public.orders AS SELECT 'public' origin; GRANT SELECT ON public.orders TO web;
         SET ROLE \"Shöp\"; CREATE TABLE orders AS SELECT 'own' origin; GRANT USAGE ON SCHEMA \"Shöp\" TO web;
         CREATE FUNCTION get_origin() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'TABLE orders';
         CREATE MATERIALIZED VIEW origins AS TABLE orders",
    );
    let cluster = TestCluster::start().await;
    let arguments = ["--from", &url];
    let expected = r#"search_path: "$user", public; "Shöp", public."#;
    expect_refusal(&cluster, &arguments, &[expected]).await;
    let alter_source = |sql| source.run_sql(&format!("\\c source\n\\encoding UTF8\n{sql}"));
    alter_source("ALTER TABLE orders OWNER TO \"Shöp\"");
    expect_refusal(&cluster, &arguments, &["objects: \"Shöp\".get_origin()."]).await;
    alter_source("ALTER FUNCTION \"Shöp\".get_origin SECURITY INVOKER");

    let client = run_import(&cluster, &arguments, &[]).await;
    let query = "SELECT (current_schema, \"Shöp\".get_origin(), origin) FROM orders";
    assert_eq!(query_text(&client, query).await, "(Shöp,own,own)");
    query_rows(&client, "ALTER ROLE web LOGIN PASSWORD 'example'").await;
    let main = Branch::from(
        cluster
            .run_command(&["branch", "show", "shop", "main"])
            .await,
    );
    let client = connect_client(&main.format_role_url("web", "example")).await;
    assert_eq!(query_text(&client, query).await, "(public,public,public)");
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;

    alter_source("ALTER SCHEMA \"Shöp\" RENAME TO owner");
    let client = run_import(&cluster, &arguments, &[]).await;
    expect_equal_results(&source, &client, &["TABLE orders", "SELECT current_schema"]).await;
}

#[tokio::test]
async fn copies_a_table_that_is_replaced_between_the_snapshot_and_the_lock() {
    let (source, url) = start_source(
        "CREATE TABLE prices AS SELECT 1 cents; ALTER TABLE prices OWNER TO reader;
         GRANT CREATE ON SCHEMA public TO reader; SET ROLE reader;
         CREATE TYPE plan AS ENUM ('pro', 'max'); CREATE TYPE address AS (county text, city text); CREATE SEQUENCE other_ids;
         CREATE TABLE users (id serial PRIMARY KEY, plan plan, addresses address[], note text); CREATE TABLE logs ();
         INSERT INTO users VALUES (DEFAULT, 'pro', ARRAY[('Kent', 'Dover')::address])",
    );
    let cluster = TestCluster::start().await;
    let arguments = ["--from", &url];
    let writer = connect_client(&url).await;
    for change in [
        "TRUNCATE prices; INSERT INTO prices VALUES (2)",
        "ALTER TABLE prices ALTER cents TYPE bigint",
        "ALTER TABLE prices RENAME TO old_prices; CREATE TABLE prices AS TABLE old_prices",
        "ALTER TABLE prices RENAME cents TO old_cents; ALTER TABLE prices ADD cents int;
         UPDATE prices SET cents = old_cents",
        "ALTER TYPE plan RENAME VALUE 'max' TO 'custom'; ALTER TYPE plan RENAME VALUE 'pro' TO 'max'",
        "ALTER TYPE address DROP ATTRIBUTE county, ADD ATTRIBUTE country text",
        "ALTER SEQUENCE users_id_seq RENAME TO ids; ALTER SEQUENCE other_ids RENAME TO users_id_seq; ALTER SEQUENCE ids RENAME TO other_ids",
        "ALTER TABLE logs RENAME TO events",
        "ALTER TABLE users DROP note; CREATE TABLE refunds (user_id int REFERENCES users)",
    ] {
        query_rows(&writer, &format!("BEGIN; LOCK prices; {change}")).await;
        let commit_change = async {
            wait_for_blocked_session(&writer).await;
            query_rows(&writer, "COMMIT").await;
        };
        let (client, ()) = tokio::join!(run_import(&cluster, &arguments, &[]), commit_change);
        let query = "SELECT (count(*), sum(cents), min(pg_typeof(cents)::text)) FROM prices";
        let user_query = "SELECT (to_json(users), enum_range(plan), pg_sequence_last_value(pg_get_serial_sequence('users', 'id'))) FROM users";
        expect_equal_results(&source, &client, &[query, user_query]).await;
        cluster
            .run_command(&["tenant", "delete", "shop", "--purge"])
            .await;
    }
}

#[tokio::test]
async fn copies_tables_that_the_source_keeps_truncating() {
    let (_source, url) = start_source(
        r#"CREATE EXTENSION citext; ALTER DATABASE source OWNER TO reader; SET ROLE reader;
           CREATE TABLE batches AS SELECT 0 number; CREATE TABLE markers ();
           CREATE TABLE "Stäging" (id serial PRIMARY KEY, unused int, batch int, "nöte" citext, day date) PARTITION BY HASH (id);
           CREATE TABLE part PARTITION OF "Stäging" FOR VALUES WITH (MODULUS 1, REMAINDER 0);
           ALTER TABLE "Stäging" DROP unused; ALTER DATABASE source SET DateStyle = German;
           CREATE TABLE lines (id int REFERENCES "Stäging", batch int, next_batch int GENERATED ALWAYS AS (batch + 1) STORED)"#,
    );
    let cluster = TestCluster::start().await;
    // The import waits for the locks of this transaction. A later batch has fewer rows.
    let reload = r#"TRUNCATE markers, "Stäging", part, lines RESTART IDENTITY; SELECT pg_sleep(0.1);
        UPDATE batches SET number = number + 1; INSERT INTO markers DEFAULT VALUES;
        INSERT INTO "Stäging" (batch, "nöte", day)
          SELECT number, E'é\n\\.\n', '2020-01-02' FROM batches, generate_series(1, 1 + 1000 / number);
        INSERT INTO lines SELECT id, batch FROM "Stäging""#;
    let client =
        run_during_reloads(&url, reload, run_import(&cluster, &["--from", &url], &[])).await;
    let query = r#"SELECT (count(*) = 1 + 1000 / number, nextval('"Stäging_id_seq"') = count(*) + 1)
        FROM batches, markers, "Stäging" JOIN lines USING (id, batch)
        WHERE (batch, next_batch, "nöte", day) = (number, number + 1, E'é\n\\.\n', '2020-01-02') GROUP BY number"#;
    assert_eq!(query_text(&client, query).await, "(t,t)");
}

#[tokio::test]
async fn copies_a_generated_column_whose_table_the_source_keeps_locking() {
    let (_source, url) = start_source(
        r#"CREATE TABLE invoices (id int, next_id int GENERATED ALWAYS AS (id + 1) STORED); ALTER TABLE invoices OWNER TO reader;
           CREATE MATERIALIZED VIEW "résumé" AS SELECT 1"#,
    );
    let cluster = TestCluster::start().await;
    let insert =
        "LOCK invoices; INSERT INTO invoices SELECT count(*) FROM invoices; SELECT pg_sleep(0.05)";
    let arguments = ["--from", &format!("{url}?client_encoding=LATIN1")];
    let client = run_during_reloads(&url, insert, run_import(&cluster, &arguments, &[])).await;
    assert_eq!(
        query_text(
            &client,
            r#"SELECT max(next_id) - count(*) FROM invoices, "résumé""#
        )
        .await,
        "0"
    );
}

/// Runs `operation` while another session repeats the transaction `reload` in the source.
async fn run_during_reloads<T>(url: &str, reload: &str, operation: impl Future<Output = T>) -> T {
    let writer = connect_client(url).await;
    query_rows(&writer, reload).await;
    let reload_forever = async {
        loop {
            query_rows(&writer, reload).await;
        }
    };
    tokio::select! {
        result = operation => result,
        () = reload_forever => unreachable!(),
    }
}

const CONSTRAINT_WITH_LOOKUP: &str = r#"ALTER DATABASE source OWNER TO reader; SET ROLE reader;
    CREATE TABLE batches AS SELECT 1 number; CREATE SEQUENCE "Nümbers";
    CREATE FUNCTION has_batch() RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (TABLE public.batches)';
    CREATE TABLE staging (id int PRIMARY KEY CHECK (has_batch()))"#;

#[tokio::test]
async fn copies_a_truncated_table_with_an_unowned_sequence_and_a_lookup() {
    let (_source, url) = start_source(&format!(
        "CREATE EXTENSION pg_buffercache; {CONSTRAINT_WITH_LOOKUP};
         CREATE TABLE omitted (id int GENERATED ALWAYS AS IDENTITY, buffer pg_buffercache)"
    ));
    let cluster = TestCluster::start().await;
    let reload = r#"TRUNCATE staging, omitted; ALTER SEQUENCE "Nümbers" RESTART; UPDATE batches SET number = number + 1;
        INSERT INTO staging SELECT nextval('"Nümbers"') FROM batches, generate_series(number, 3000); SELECT pg_sleep(0.1)"#;
    let arguments = ["--from", &url, "--skip-unsupported"];
    let import = run_import(&cluster, &arguments, &["TABLE public omitted"]);
    let client = run_during_reloads(&url, reload, import).await;
    let query = r#"SELECT (nextval('"Nümbers"') - max(id), count(*) + (TABLE batches), to_regclass('staging_pkey')) FROM staging"#;
    assert_eq!(query_text(&client, query).await, "(1,3001,staging_pkey)");
}

#[tokio::test]
async fn copies_a_chain_of_lookups_through_a_truncated_table() {
    let (_source, url) = start_source(&format!(
        "{CONSTRAINT_WITH_LOOKUP}; INSERT INTO staging VALUES (1);
         CREATE FUNCTION is_staged() RETURNS bool LANGUAGE sql AS 'SELECT EXISTS (TABLE public.staging)';
         CREATE TABLE totals (CHECK (is_staged())); INSERT INTO totals DEFAULT VALUES"
    ));
    let (cluster, writer) = tokio::join!(TestCluster::start(), connect_client(&url));
    let reload = "BEGIN; TRUNCATE staging; INSERT INTO staging VALUES (1)";
    query_rows(&writer, reload).await;
    // Each transaction commits while the import waits for its lock.
    let reload_forever = async {
        loop {
            wait_for_blocked_session(&writer).await;
            query_rows(&writer, &format!("COMMIT; {reload}")).await;
        }
    };
    let arguments = ["--from", &url];
    let client = tokio::select! {
        client = run_import(&cluster, &arguments, &[]) => client,
        () = reload_forever => unreachable!(),
    };
    assert_eq!(
        query_text(&client, "SELECT count(*) FROM staging, totals").await,
        "1"
    );
}

/// Runs `reset` while the import waits for a lock. Returns the distance of the copy's next key from its last one,
/// and the next values of two other sequences.
async fn import_during_reset(
    cluster: &TestCluster,
    name: &str,
    options: &str,
    reset: &str,
) -> String {
    let (_source, url) = start_source(&format!(
        r#"CREATE TABLE items (id serial); ALTER SEQUENCE items_id_seq {options}; INSERT INTO items SELECT FROM generate_series(1, 9);
           CREATE TABLE barrier (); ALTER TABLE items OWNER TO reader; ALTER TABLE barrier OWNER TO reader;
           CREATE SEQUENCE unused; CREATE SEQUENCE "zähler's" INCREMENT -2; SELECT nextval('"zähler''s"')"#,
    ));
    let writer = connect_client(&url).await;
    query_rows(&writer, "BEGIN; LOCK barrier").await;
    let restart = async {
        wait_for_blocked_session(&writer).await;
        let sql = format!("DELETE FROM items; {reset}; INSERT INTO items DEFAULT VALUES; COMMIT");
        query_rows(&writer, &sql).await;
    };
    let arguments = ["tenant", "import", name, "--from", &url];
    let (branch, ()) = tokio::join!(cluster.run_command(&arguments), restart);
    let query = r#"SELECT concat_ws(' ', nextval('items_id_seq') - max(id), nextval('unused'), nextval('"zähler''s"')) FROM items"#;
    query_text(&Branch::from(branch).connect_client().await, query).await
}

#[tokio::test]
async fn copies_a_sequence_that_is_restarted_while_the_import_waits() {
    let cluster = TestCluster::start().await;
    for (name, options, reset) in [
        ("restart", "NO CYCLE", "ALTER SEQUENCE items_id_seq RESTART"),
        (
            "setval",
            "NO CYCLE",
            "SELECT setval('items_id_seq', 1, false)",
        ),
        ("cycle", "CYCLE", "SELECT setval('items_id_seq', 1, false)"),
    ] {
        assert_eq!(
            import_during_reset(&cluster, name, options, reset).await,
            "1 1 -3",
            "{name}"
        );
    }
}

/// Runs `change` in the source while the import waits for the target to accept the rows of the table before `items`.
async fn import_during_change(
    cluster: &TestCluster,
    name: &str,
    change: &str,
) -> (Branch, std::process::Output) {
    let (source, url) = start_source(
        "CREATE FUNCTION wait_for_role() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
           WHILE EXISTS (SELECT FROM pg_roles WHERE rolname = 'barrier') LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN true; END $$;
         CREATE TABLE filler (body text CHECK (public.wait_for_role())); INSERT INTO filler SELECT repeat('a', 1 << 20) FROM generate_series(1, 64);
         CREATE TYPE plan AS ENUM ('pro', 'max');
         CREATE TABLE items (id serial, plan plan DEFAULT 'pro', number int GENERATED ALWAYS AS IDENTITY, area int GENERATED ALWAYS AS (id * id) STORED);
         CREATE SEQUENCE tickets OWNED BY items.plan; INSERT INTO items SELECT FROM generate_series(1, 9)",
    );
    let main = cluster.create_tenant(name).await;
    let client = connect_client(&main.url.replace("/app", "/postgres")).await;
    query_rows(&client, "CREATE ROLE barrier").await;
    let run_change = async {
        let sql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        wait_until("the restore waits", async || {
            query_text(&client, sql).await != "0"
        })
        .await;
        let host = source.get_socket_directory().display().to_string();
        let url = format!("postgres:///source?user=postgres&host={host}");
        let (writer, observer) = tokio::join!(connect_client(&url), connect_client(&url));
        let mut write = std::pin::pin!(query_rows(&writer, change));
        let is_blocked = tokio::select! {
            _ = &mut write => false,
            _ = wait_for_blocked_session(&observer) => true,
        };
        query_rows(&client, "DROP ROLE barrier").await;
        if is_blocked {
            write.await;
        }
    };
    let mut command = cluster.build_command();
    command.args(["tenant", "import", name, "--database=app", "--from", &url]);
    (main, tokio::join!(command.output(), run_change).0.unwrap())
}

#[tokio::test]
async fn handles_a_change_outside_the_snapshot_while_it_copies_rows() {
    let cluster = TestCluster::start().await;
    let rename = "ALTER TYPE plan RENAME VALUE 'max' TO 'custom'; ALTER TYPE plan RENAME VALUE 'pro' TO 'max'";
    let replace = "DROP SEQUENCE tickets; CREATE SEQUENCE tickets";
    let recreate = "SET synchronous_commit = off; DROP TABLE items; CREATE TABLE items (id serial, number int GENERATED ALWAYS AS IDENTITY)";
    let reversal = format!(
        "{rename}; ALTER TYPE plan RENAME VALUE 'max' TO 'pro'; ALTER TYPE plan RENAME VALUE 'custom' TO 'max'"
    );
    let (renamed, reversed, replaced, recreated, reset) = tokio::join!(
        import_during_change(&cluster, "renamed", rename),
        import_during_change(&cluster, "reversed", &reversal),
        import_during_change(&cluster, "replaced", replace),
        import_during_change(&cluster, "recreated", recreate),
        import_during_change(&cluster, "reset", "SELECT setval('items_id_seq', 1)")
    );
    for (_, refusal) in [renamed, reversed] {
        assert!(
            !refusal.status.success()
                && String::from_utf8_lossy(&refusal.stderr).contains("enum label"),
            "{refusal:?}"
        );
    }
    for (main, output) in [replaced, recreated, reset] {
        assert!(output.status.success(), "{output:?}");
        let query = "SELECT (nextval('items_id_seq'), nextval('items_number_seq'))";
        let client = main.connect_client().await;
        assert_eq!(query_text(&client, query).await, "(10,10)");
    }
}

#[tokio::test]
async fn copies_a_source_that_always_locks_in_descending_oid_order() {
    let (_source, url) = start_source(
        "ALTER DATABASE source OWNER TO reader; SET ROLE reader;
         CREATE TABLE orders (batch int); CREATE TABLE lines (batch int); CREATE SEQUENCE batches",
    );
    let cluster = TestCluster::start().await;
    // A reader that waits for `lines` while it holds `orders` gets this transaction aborted, which fails the test.
    let reload =
        "TRUNCATE lines; INSERT INTO lines VALUES (nextval('batches')); SELECT pg_sleep(1.5);
        TRUNCATE orders; INSERT INTO orders TABLE lines; SELECT pg_sleep(1)";
    let arguments = ["--from", &url];
    let client = run_during_reloads(&url, reload, run_import(&cluster, &arguments, &[])).await;
    let query =
        "SELECT count(*) FROM orders JOIN lines USING (batch) JOIN batches ON last_value = batch";
    assert_eq!(query_text(&client, query).await, "1");
}

#[tokio::test]
async fn fails_at_once_without_the_privilege_to_lock_a_table() {
    let (_source, url) =
        start_source("CREATE TABLE orders (); REVOKE pg_read_all_data FROM reader");
    let cluster = TestCluster::start().await;
    expect_refusal(
        &cluster,
        &["--from", &url],
        &["permission denied for table orders"],
    )
    .await;
}

#[tokio::test]
async fn names_a_sequence_that_an_open_transaction_has_set_back() {
    let (_source, url) = start_source(
        "ALTER DATABASE source OWNER TO reader; SET ROLE reader;
         CREATE TABLE items (id serial PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY (INCREMENT -1) UNIQUE, ahead serial UNIQUE,
           unindexed serial, amount numeric, unused int);
         CREATE SEQUENCE owned_ids OWNED BY items.amount; CREATE SEQUENCE unused_ids OWNED BY items.unused;
         INSERT INTO items (amount) SELECT nextval('owned_ids') FROM generate_series(1, 9)",
    );
    let (cluster, writer) = tokio::join!(TestCluster::start(), connect_client(&url));
    let reset = "BEGIN; DELETE FROM items; SELECT setval('items_id_seq', 9, false), setval('items_number_seq', -8),
        setval('items_unindexed_seq', 1), setval('owned_ids', 1)";
    query_rows(&writer, reset).await;
    let expected = "setval: public.items_id_seq, public.items_number_seq, public.items_unindexed_seq, public.owned_ids\n";
    run_import(&cluster, &["--from", &url], &[expected]).await;
}

#[tokio::test]
async fn refuses_columns_with_transaction_ids() {
    let (_source, url) = start_source(
        "CREATE DOMAIN progress AS pg_snapshot; CREATE TYPE tick AS (seen progress[]);
         CREATE TABLE outbox (id int, transaction_id xid8, legacy_id bigint DEFAULT txid_current(), tick tick, legacy txid_snapshot)",
    );
    let cluster = TestCluster::start().await;
    let expected = "rows: public.outbox.legacy, public.outbox.legacy_id, public.outbox.tick, public.outbox.transaction_id";
    expect_refusal(&cluster, &["--from", &url], &[&format!("{expected}. ")]).await;
    run_import(
        &cluster,
        &["--from", &url, "--skip-unsupported"],
        &[expected],
    )
    .await;
}

#[tokio::test]
async fn copies_large_objects_and_tables_of_every_shape() {
    let (source, url) = start_source(
        r#"CREATE ROLE "Wéb"; SELECT lo_create(70000), lo_from_bytea(70001, repeat('ab', 1 << 20)::bytea);
           SELECT lo_from_bytea(70002, 'a'), lo_put(70002, 3 << 20, '\x000a5c2e0a');
           GRANT SELECT ON LARGE OBJECT 70000, 70001, 70002 TO reader;
           GRANT UPDATE ON LARGE OBJECT 70001 TO "Wéb" WITH GRANT OPTION; COMMENT ON LARGE OBJECT 70002 IS 'résumé';
           CREATE TABLE "a ""b""
           \!é" ("select" text); INSERT INTO "a ""b""
           \!é" VALUES ('\.'), (''), (NULL);
           CREATE TABLE markers (); INSERT INTO markers SELECT FROM generate_series(1, 3);
           CREATE TABLE parent (a int); CREATE TABLE child (b int) INHERITS (parent); ALTER TABLE parent ADD c int;
           INSERT INTO child (a, b, c) VALUES (1, 2, 3);
           CREATE TYPE size AS ENUM ('s', 'm', 'l', 'xl'); CREATE TABLE shirts (size size) PARTITION BY HASH (size);
           SELECT format('CREATE TABLE shirts_%s PARTITION OF shirts FOR VALUES WITH (MODULUS 5, REMAINDER %1$s)', n) FROM generate_series(0, 4) n \gexec
           INSERT INTO shirts SELECT unnest(enum_range(NULL::size));
           SELECT format('CREATE TABLE wide_%s AS SELECT %s', n, string_agg(format('%s AS %s%s', n, repeat('c', 55), c), ', '))
           FROM generate_series(1, 6) n, generate_series(1, 1000) c GROUP BY n \gexec"#,
    );
    let cluster = TestCluster::start().await;
    let client = run_import(&cluster, &["--from", &url], &[]).await;
    let queries = [
        "SELECT array_agg((oid, md5(lo_get(oid)), obj_description(oid, 'pg_largeobject')) ORDER BY oid) FROM pg_largeobject_metadata",
        "SELECT array_agg((oid, grantee::regrole, privilege_type, is_grantable) ORDER BY oid, privilege_type) FROM pg_largeobject_metadata, aclexplode(lomacl) WHERE grantee <> lomowner",
        "SELECT array_agg(t) FROM \"a \"\"b\"\"\n           \\!é\" t",
        "SELECT (count(*), min(a), min(b), min(c)) FROM markers, child",
        "SELECT array_agg(size ORDER BY size) FROM shirts",
        "SELECT md5(ROW(wide_1, wide_4, wide_6)::text) FROM wide_1, wide_4, wide_6",
    ];
    expect_equal_results(&source, &client, &queries).await;
}

#[tokio::test]
async fn copies_a_source_that_has_one_free_connection() {
    let (source, url) = start_source(
        "CREATE TABLE tiles (side int, area int GENERATED ALWAYS AS (side * side) STORED);
         INSERT INTO tiles VALUES (2)",
    );
    let cluster = TestCluster::start().await;
    let (url, _relay_directory) = start_single_connection_relay(&source, &url);
    let client = run_import(&cluster, &["--from", &url], &[]).await;
    assert_eq!(query_text(&client, "SELECT area FROM tiles").await, "4");
}

/// Returns the URL of a pooler that closes a connection unless the previous one ends within 5 s.
fn start_single_connection_relay(
    source: &stock_postgres::StockPostgres,
    url: &str,
) -> (String, tempfile::TempDir) {
    const SOCKET_NAME: &str = ".s.PGSQL.5432";
    let directory = tempfile::tempdir().unwrap();
    let listener = tokio::net::UnixListener::bind(directory.path().join(SOCKET_NAME)).unwrap();
    let server_path = source.get_socket_directory().join(SOCKET_NAME);
    let server_path = std::sync::Arc::new(tokio::sync::Mutex::new(server_path));
    tokio::spawn(async move {
        loop {
            let (mut client, _) = listener.accept().await.unwrap();
            let lock = server_path.clone().lock_owned();
            tokio::spawn(async move {
                if let Ok(path) =
                    tokio::time::timeout(std::time::Duration::from_secs(5), lock).await
                {
                    let mut server = tokio::net::UnixStream::connect(&*path).await.unwrap();
                    let _ = tokio::io::copy_bidirectional(&mut client, &mut server).await;
                }
            });
        }
    });
    (
        format!("{url}?host={}", directory.path().display()),
        directory,
    )
}

#[tokio::test]
async fn refuses_created_and_altered_system_objects() {
    let (_source, url) = start_source(
        "CREATE EXTENSION citext SCHEMA pg_catalog; SELECT pg_import_system_collations('pg_catalog');
         ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple;
         ALTER TEXT SEARCH CONFIGURATION french ALTER MAPPING FOR asciiword WITH french_stem;
         ALTER TEXT SEARCH CONFIGURATION german DROP MAPPING FOR url;
         ALTER TEXT SEARCH DICTIONARY english_stem (StopWords);
         CREATE FUNCTION pg_catalog.round(float8, int) RETURNS int RETURN 1;
         CREATE OR REPLACE FUNCTION pg_catalog.obj_description(oid) RETURNS text STABLE STRICT RETURN '';
         CREATE OPERATOR pg_catalog.=== (function = int4eq, leftarg = int, rightarg = int);
         CREATE DOMAIN pg_catalog.amount AS int; CREATE COLLATION pg_catalog.plain FROM \"C\";
         CREATE TABLE information_schema.notes AS SELECT 1 id;
         UPDATE pg_cast SET castcontext = 'i' WHERE (castsource, casttarget) = ('int'::regtype, 'bool'::regtype);
         VACUUM (FULL, FREEZE) pg_proc, pg_depend, pg_ts_dict, pg_ts_config_map",
    );
    let cluster = TestCluster::start().await;
    let expected = "as the source has: cast (integer AS boolean), collation pg_catalog.plain, \
        function pg_catalog.obj_description(pg_catalog.oid), function pg_catalog.round(double precision,integer), \
        operator pg_catalog.===(integer,integer), table information_schema.notes, \
        text search configuration pg_catalog.english, text search configuration pg_catalog.german, \
        text search dictionary pg_catalog.english_stem, type pg_catalog.amount";
    expect_refusal(&cluster, &["--from", &url], &[&format!("{expected}. ")]).await;
    run_import(
        &cluster,
        &["--from", &url, "--skip-unsupported"],
        &[expected],
    )
    .await;
}

#[tokio::test]
async fn refuses_generated_columns_whose_values_would_change() {
    let (_source, url) = start_source(
        "CREATE FUNCTION is_taxed(int) RETURNS bool IMMUTABLE RETURN $1 = 1;
         CREATE TABLE items (
           id int, name text, is_taxed bool GENERATED ALWAYS AS (is_taxed(id)) STORED,
           byte_count int GENERATED ALWAYS AS (octet_length(name)) STORED, \"étiquette\" text GENERATED ALWAYS AS (name || '!') STORED);
         CREATE TABLE parts (LIKE items INCLUDING ALL, PRIMARY KEY (id)) PARTITION BY LIST (id);
         CREATE TABLE part PARTITION OF parts DEFAULT;
         INSERT INTO items VALUES (1, 'é'), (2, NULL); INSERT INTO parts VALUES (1, 'a'), (2, 'b');
         CREATE OR REPLACE FUNCTION is_taxed(int) RETURNS bool IMMUTABLE RETURN $1 = 2",
    );
    let cluster = TestCluster::start().await;
    let expected =
        "generated columns: public.items.byte_count, public.items.is_taxed, public.part.is_taxed";
    expect_refusal(&cluster, &["--from", &url], &[&format!("{expected}. ")]).await;
    run_import(
        &cluster,
        &["--from", &url, "--skip-unsupported"],
        &[expected],
    )
    .await;
}

#[tokio::test]
async fn compares_generated_columns_in_the_snapshot_of_the_rows() {
    let cluster = TestCluster::start().await;
    let (main, output) =
        import_during_change(&cluster, "shop", "UPDATE items SET id = id + 1").await;
    assert!(output.status.success(), "{output:?}");
    let query = "SELECT max(area) FROM items";
    assert_eq!(query_text(&main.connect_client().await, query).await, "81");
}
