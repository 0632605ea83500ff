//! `tenant import` between major versions, and into an existing tenant.

use test_cluster::{
    Branch,
    MajorVersion::{V15, V18},
    TestCluster, connect_client, get_current_time, query_text,
};

use crate::execute_sql;

const LIST_DATABASES: &str = "SELECT string_agg(datname, ',' ORDER BY datname) FROM pg_database WHERE datdba = 'owner'::regrole";

/// Returns what the import has printed, as `Err` if it has failed.
async fn import_with_token(
    cluster: &TestCluster,
    token: &str,
    arguments: &[&str],
) -> Result<String, String> {
    let mut command = cluster.build_command();
    command
        .env(
            "BUNTING_API_URL",
            &cluster.open_local_cluster().get_api_urls()[0],
        )
        .env("BUNTING_API_TOKEN", token);
    let output = command
        .args(["tenant", "import"])
        .args(arguments)
        .output()
        .await
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() {
        Ok(text)
    } else {
        Err(text)
    }
}

#[tokio::test]
async fn customer_imports_a_tenant_of_15_into_an_empty_database_of_18() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V15, V18])
        .start()
        .await;
    let old = Branch::from(
        cluster
            .run_command(&["tenant", "create", "old", "--postgres-version=15"])
            .await,
    );
    let source = old.connect_client().await;
    let sql = "CREATE EXTENSION pg_stat_statements; CREATE ROLE web;
        CREATE TABLE orders (id serial PRIMARY KEY, note text NOT NULL, CONSTRAINT old CHECK (version() ^@ 'PostgreSQL 15'));
        INSERT INTO orders (note) SELECT 'é' FROM generate_series(1, 1000); GRANT SELECT ON orders TO web;
        CREATE FUNCTION count_orders() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS 'SELECT count(*) FROM public.orders'";
    execute_sql(&source, sql).await;
    // An undo leaves the service role and its ledger in the source.
    let since = format!("--since={}", get_current_time());
    execute_sql(&source, "DELETE FROM orders").await;
    cluster
        .run_command(&["undo", "old", &since, "--until=now", "--apply"])
        .await;

    let new = cluster.create_tenant("new").await;
    let token = cluster
        .run_command(&["tenant", "create-token", "new"])
        .await;
    let import = async |arguments: &[&str]| {
        import_with_token(&cluster, token["token"].as_str().unwrap(), arguments).await
    };
    let (arguments, idle_client) = (["new", "--from", &old.url], new.connect_client().await);
    let error = import(&arguments).await.unwrap_err();
    assert!(error.contains("violates check constraint"), "{error}");
    assert_eq!(query_text(&idle_client, LIST_DATABASES).await, "app");

    execute_sql(&source, "ALTER TABLE orders DROP CONSTRAINT old").await;
    let output = import(&arguments).await.unwrap();
    for internal_name in ["bunting", "compute_query_id"] {
        assert!(!output.contains(internal_name), "{output}");
    }
    let error = import(&arguments).await.unwrap_err();
    assert!(error.contains("name an empty or new one"), "{error}");
    import(&["old", "--from", &new.url, "--database=other"])
        .await
        .unwrap_err();
    import(&["new", "--from", &old.url, "--database=Second shop"])
        .await
        .unwrap();
    for url in [new.url.clone(), new.url.replace("/app", "/Second%20shop")] {
        let client = connect_client(&url).await;
        assert_eq!(query_text(&client, LIST_DATABASES).await, "Second shop,app");
        let sql = "SELECT (sum(id), min(note), nextval('orders_id_seq'), has_table_privilege('web', 'orders', 'SELECT'),
            EXISTS (TABLE pg_stat_statements)) FROM orders";
        assert_eq!(query_text(&client, sql).await, "(500500,é,1001,t,t)");
        let sql = "SELECT has_function_privilege('web', 'count_orders()', 'EXECUTE')";
        assert_eq!(query_text(&client, sql).await, "t");
    }
    let arguments = [
        "tenant",
        "import",
        "older",
        "--from",
        &new.url,
        "--postgres-version=15",
    ];
    let failure = cluster.expect_failure(&arguments).await;
    assert!(
        failure
            .get_message()
            .contains("cannot be loaded into PostgreSQL 15"),
        "{failure:?}"
    );
}

#[tokio::test]
async fn keeps_the_locales_and_membership_options_of_later_versions() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V18])
        .start()
        .await;
    let source = cluster.create_tenant("source").await;
    let client = source.connect_client().await;
    let sql = "CREATE ROLE readers; CREATE ROLE gateway; CREATE ROLE reports NOINHERIT;
        GRANT readers TO gateway WITH INHERIT FALSE; GRANT readers TO reports WITH INHERIT TRUE, SET FALSE";
    execute_sql(&client, sql).await;
    for (name, locale, expected) in [
        (
            "builtin",
            "builtin BUILTIN_LOCALE 'PG_UNICODE_FAST'",
            "abgSS",
        ),
        ("rules", "icu ICU_LOCALE 'en' ICU_RULES '&a < g'", "agbSS"),
    ] {
        execute_sql(
            &client,
            &format!("CREATE DATABASE {name} TEMPLATE template0 LOCALE_PROVIDER {locale}"),
        )
        .await;
        let url = source.url.replace("/app", &format!("/{name}"));
        let sql = "CREATE TABLE letters AS SELECT unnest('{a,b,g}'::text[]) letter;
            GRANT SELECT ON letters TO readers; GRANT MAINTAIN ON letters TO gateway, reports";
        execute_sql(&connect_client(&url).await, sql).await;
        let copy = Branch::from(
            cluster
                .run_command(&["tenant", "import", name, "--from", &url])
                .await,
        );
        let copy = copy.connect_client().await;
        let sql = "SELECT string_agg(letter, '' ORDER BY letter) || upper('ß') FROM letters";
        assert_eq!(query_text(&copy, sql).await, expected);
        let sql = "SELECT (has_table_privilege('gateway', 'letters', 'SELECT'), pg_has_role('gateway', 'readers', 'SET'),
            has_table_privilege('reports', 'letters', 'SELECT'), pg_has_role('reports', 'readers', 'SET'))";
        assert_eq!(query_text(&copy, sql).await, "(f,t,t,f)");
    }
}

#[tokio::test]
async fn imports_a_generated_column_that_reads_a_configuration_table() {
    let builder = TestCluster::builder().with_postgres_versions(&[V18]);
    let cluster = builder.start().await;
    let maps = cluster.create_tenant("maps").await;
    let source = maps.connect_client().await;
    let sql = "CREATE EXTENSION postgis;
        INSERT INTO spatial_ref_sys SELECT 990001, 'custom', 1, srtext, proj4text FROM spatial_ref_sys WHERE srid = 2154;
        CREATE TABLE parcels (location geometry, projected geometry GENERATED ALWAYS AS (st_transform(location, 990001)) STORED);
        INSERT INTO parcels VALUES (st_point(2, 47, 4326))";
    execute_sql(&source, sql).await;
    let arguments = ["tenant", "import", "copy", "--from", &maps.url];
    let copy = Branch::from(cluster.run_command(&arguments).await);
    let sql = "SELECT (parcels, (SELECT count(*) FROM spatial_ref_sys), (SELECT count(*) FROM pg_auth_members)) FROM parcels";
    assert_eq!(
        query_text(&copy.connect_client().await, sql).await,
        query_text(&source, sql).await
    );
}

#[tokio::test]
async fn imports_a_configuration_table_with_one_connection() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V18])
        .start()
        .await;
    let maps = cluster.create_tenant("maps").await;
    let sql = "CREATE EXTENSION postgis; INSERT INTO spatial_ref_sys VALUES (990001, 'custom');
        CREATE TABLE tiles (side int, area int GENERATED ALWAYS AS (side * side) STORED); INSERT INTO tiles VALUES (2);
        CREATE ROLE reader LOGIN PASSWORD 'example' CONNECTION LIMIT 1 IN ROLE pg_read_all_data";
    execute_sql(&maps.connect_client().await, sql).await;
    let url = maps.format_role_url("reader", "example");
    // A backend counts against the limit until it exits, which can be after the next one's start.
    let try_import = async || {
        let result = cluster
            .try_run(&["tenant", "import", "copy", "--from", &url])
            .await;
        result
            .map_err(|failure| {
                assert!(
                    failure.get_message().contains("too many connections"),
                    "{failure:?}"
                )
            })
            .ok()
    };
    let timeout = std::time::Duration::from_secs(180);
    let copy = Branch::from(
        test_cluster::wait_for_value("the import succeeds", timeout, try_import).await,
    );
    let sql = "SELECT auth_name FROM spatial_ref_sys WHERE srid = 990001";
    assert_eq!(
        query_text(&copy.connect_client().await, sql).await,
        "custom"
    );
}
