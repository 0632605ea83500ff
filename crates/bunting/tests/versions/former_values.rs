//! SQL on the preview of a masked branch reaches no value from before the masking.

use crate::{create_tenant_of_each_version, execute_sql, expect_error};
use catalog::{Catalog, TokenScope};
use serde_json::json;
use test_cluster::{
    Branch, Client, MajorVersion, TestCluster, connect_client, query_i64, query_rows, query_text,
    wait_until,
};

/// Every value to be masked starts with `secret`.
const SETUP: &str = "
CREATE TABLE customers (id int PRIMARY KEY, email text, notes text) WITH (autovacuum_enabled = off);
ALTER TABLE customers ALTER notes SET STORAGE EXTERNAL;
CREATE INDEX ON customers (lower(email)) WHERE email IS NOT NULL;
INSERT INTO customers SELECT n, 'secret' || n, CASE WHEN n = 1 THEN repeat('secret', 999) END FROM generate_series(1, 50) n;
CREATE VIEW names AS SELECT n % 2 AS id, 'secret' || n % 2 AS name FROM generate_series(1, 50) n;
CREATE TABLE emptied_parent AS TABLE names;
CREATE TABLE kept_child () INHERITS (emptied_parent);
INSERT INTO kept_child VALUES (1, 'public');
CREATE TABLE kept_parent AS SELECT 1 AS id, 'public' AS name;
CREATE TABLE dropped_child () INHERITS (kept_parent);
INSERT INTO dropped_child TABLE names;
CREATE TABLE partitioned (id int, name text) PARTITION BY LIST (id);
CREATE TABLE partition PARTITION OF partitioned DEFAULT;
INSERT INTO partitioned TABLE names;
CREATE TABLE unsampled AS TABLE names;
CREATE STATISTICS pairs ON id, name FROM unsampled;
CREATE TABLE unanalyzed AS TABLE names;
CREATE TABLE \"clés\" AS SELECT 1 AS id;
ALTER TABLE \"clés\" ADD api_key text DEFAULT 'secret', ADD state text DEFAULT 'née';
ALTER TABLE \"clés\" ALTER api_key DROP DEFAULT, ALTER state DROP DEFAULT;
ALTER TABLE kept_child ADD note text DEFAULT 'shown';
ALTER TABLE kept_child ALTER note DROP DEFAULT;
SELECT lo_from_bytea(0, 'secret') FROM names;
ANALYZE";
const MASKING: &str = "
UPDATE customers SET email = NULL;
ALTER TABLE customers DROP notes;
DELETE FROM ONLY emptied_parent;
DROP TABLE dropped_child;
DROP TABLE partition;
ALTER TABLE unsampled ALTER name SET STATISTICS 0;
UPDATE unsampled SET name = 'mask';
UPDATE \"clés\" SET api_key = 'mask';
DROP VIEW names;
ANALYZE;
UPDATE unanalyzed SET name = 'mask';
SELECT lo_unlink(oid) FROM pg_largeobject_metadata";

/// Returns the tables, views and catalogs in which `client` can read the text `secret`.
async fn list_exposing_relations(client: &Client) -> Vec<String> {
    let sql = "SELECT oid::regclass::text FROM pg_class WHERE relkind IN ('r', 'm', 'v', 't', 'p')
        AND (oid >= 16384 OR relname ~ '^pg_(stat(s|istic)|attr|largeobject|toast)') ORDER BY 1";
    let mut names = Vec::new();
    for row in client.query(sql, &[]).await.unwrap() {
        let name: String = row.get(0);
        let is_toast = name.starts_with("pg_toast.");
        let value = if is_toast { "chunk_data" } else { "entry" };
        let sql = format!("SELECT FROM {name} entry WHERE {value}::text ~ 'secret|736563726574'");
        match client.query(&sql, &[]).await {
            Ok(rows) => names.extend((!rows.is_empty()).then_some(name)),
            Err(error) => assert_eq!(error.code().unwrap().code(), "42501", "{name}"),
        }
    }
    names
}

async fn request_copy(cluster: &TestCluster, tenant: &str, token: &str) -> serde_json::Value {
    let url = cluster.build_api_request("POST", &format!("/v1/tenants/{tenant}/branches"));
    let (client, request) = url.build_split();
    let request = client
        .post(request.unwrap().url().clone())
        .bearer_auth(token);
    let response = request.json(&json!({"name": "preview", "from": "masked"}));
    response.send().await.unwrap().json().await.unwrap()
}

#[tokio::test]
async fn preview_shows_no_value_from_before_the_masking() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    for main in branches {
        execute_sql(&main.connect_client().await, SETUP).await;
        let masked = cluster.create_branch(&main, "masked").await;
        let owner = masked.connect_client().await;
        execute_sql(&owner, MASKING).await;
        execute_sql(&owner, "GRANT pg_read_all_data TO owner").await;
        assert!(list_exposing_relations(&owner).await.len() >= 3);
        let command = format!(
            "tenant create-token {} --scope branches --from masked",
            main.tenant
        );
        let command = Vec::from_iter(command.split(' '));
        for (options, expected) in [
            (&["--after", "now"][..], "the statistics of table"),
            (&[], "`VACUUM FULL public.\"clés\"`"),
        ] {
            let failure = cluster.expect_failure(&[&command, options].concat()).await;
            assert!(failure.get_message().contains(expected), "{failure:?}");
        }
        execute_sql(&owner, "VACUUM FULL \"clés\"").await;

        let owner = connect_to_preview(&cluster, &main.tenant, "").await;
        assert_eq!(list_exposing_relations(&owner).await, [""; 0]);
        let sql = "SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'customers'";
        let sql = format!("COPY {} TO STDOUT", query_text(&owner, sql).await);
        expect_error(&owner, &sql, "permission denied").await;
        let sql = "SELECT count(*) FROM pg_stats WHERE tablename = 'unanalyzed'";
        assert_eq!(query_i64(&owner, sql).await, 2);
        query_rows(
            &owner,
            "SET enable_seqscan = off; SET enable_indexscan = off",
        )
        .await;
        let sql = "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF)
            SELECT * FROM customers WHERE lower(email) = 'secret7' AND email IS NOT NULL";
        let plan = format!("{:?}", query_rows(&owner, sql).await);
        assert!(
            plan.contains("customers_lower_idx (actual rows=0"),
            "{plan}"
        );
    }
}

async fn expect_token_refusal(cluster: &TestCluster, command: &str, expected: &str) {
    let arguments = Vec::from_iter(command.split(' '));
    let failure = cluster.expect_failure(&arguments).await;
    assert!(failure.get_message().contains(expected), "{failure:?}");
}

fn format_token_command(tenant: &str) -> String {
    format!("tenant create-token {tenant} --scope branches --from masked")
}

async fn connect_to_preview(cluster: &TestCluster, tenant: &str, options: &str) -> Client {
    let command = format_token_command(tenant) + options;
    let token = cluster
        .run_command(&Vec::from_iter(command.split(' ')))
        .await;
    let copy = request_copy(cluster, tenant, token["token"].as_str().unwrap()).await;
    Branch::from(copy).connect_client().await
}

#[tokio::test]
async fn token_is_refused_until_samples_large_objects_and_views_are_masked() {
    const SETUP: &str = "
CREATE TABLE customers (id int PRIMARY KEY, email text, scan oid, tags char(4)[], born date) WITH (autovacuum_enabled = off);
INSERT INTO customers SELECT n, 'secret' || n, lo_from_bytea(0, 'secret'), '{a,\"b c\"}', '2000-01-01' FROM generate_series(1, 5) n;
CREATE TABLE logos AS SELECT lo_from_bytea(0, 'public') AS image;
CREATE MATERIALIZED VIEW \"reçus\" AS SELECT email FROM customers;
CREATE MATERIALIZED VIEW timed AS SELECT now(), count(*) FROM customers;
CREATE MATERIALIZED VIEW unchanged AS SELECT id, born FROM customers;
ANALYZE";
    let (cluster, branches) = create_tenant_of_each_version().await;
    for main in branches {
        execute_sql(&main.connect_client().await, SETUP).await;
        let masked = cluster.create_branch(&main, "masked").await;
        let owner = masked.connect_client().await;
        execute_sql(&owner, "GRANT pg_read_all_data TO owner").await;
        let command = format_token_command(&main.tenant);
        let past_command = format!("{command} --after now");
        let masking = "UPDATE customers SET email = 'mask', scan = NULL";
        let unlinking =
            "SELECT lo_unlink(oid) FROM pg_largeobject_metadata WHERE oid <> (TABLE logos)";
        for (sql, command, expected) in [
            (
                masking,
                &past_command,
                "statistics of table public.customers",
            ),
            ("ANALYZE", &past_command, "`lo_unlink`"),
            (
                unlinking,
                &command,
                "of public.\"reçus\", public.timed cannot",
            ),
            (
                "REFRESH MATERIALIZED VIEW \"reçus\"; REFRESH MATERIALIZED VIEW timed",
                &command,
                "of public.timed cannot",
            ),
        ] {
            execute_sql(&owner, sql).await;
            expect_token_refusal(&cluster, command, expected).await;
        }
        execute_sql(&owner, "REFRESH MATERIALIZED VIEW timed WITH NO DATA").await;
        let preview = connect_to_preview(&cluster, &main.tenant, "").await;
        execute_sql(&preview, "REFRESH MATERIALIZED VIEW timed").await;
        assert_eq!(list_exposing_relations(&preview).await, [""; 0]);

        execute_sql(
            &owner,
            "SELECT lo_unlink(image) FROM logos; ANALYZE pg_largeobject",
        )
        .await;
        expect_token_refusal(
            &cluster,
            &past_command,
            "statistics of table pg_largeobject",
        )
        .await;
    }
}

#[tokio::test]
async fn token_is_not_refused_for_an_undo_ledger_or_the_settings_of_a_database() {
    const SETUP: &str = "
CREATE SCHEMA shop;
ALTER DATABASE app SET search_path = shop;
ALTER DATABASE app SET TimeZone = 'Asia/Tokyo';
SET search_path = shop;
SET TimeZone = 'Asia/Tokyo';
CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
CREATE FUNCTION get_key(value text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN fold(value); END';
CREATE TABLE customers (email text PRIMARY KEY, created_at timestamptz DEFAULT now());
CREATE INDEX ON customers (get_key(email));
INSERT INTO customers VALUES ('mask');
CREATE MATERIALIZED VIEW days AS SELECT get_key(email), date_trunc('day', created_at) FROM customers;
CREATE TABLE logs (id int PRIMARY KEY);
ALTER TABLE logs ADD note text DEFAULT 'it''s'";
    let builder = TestCluster::builder().with_postgres_versions(&MajorVersion::ALL);
    let cluster = builder.start().await;
    // Later versions require such a function to set its own `search_path`.
    let arguments = ["tenant", "create", "shop", "--postgres-version", "15"];
    let main = Branch::from(cluster.run_command(&arguments).await);
    let owner = main.connect_client().await;
    execute_sql(&owner, SETUP).await;
    let since = test_cluster::get_current_time().to_string();
    execute_sql(&owner, "INSERT INTO logs VALUES (1)").await;
    cluster
        .run_command(&[
            "undo", "shop", "--since", &since, "--until", "now", "--apply",
        ])
        .await;
    cluster.create_branch(&main, "masked").await;
    connect_to_preview(&cluster, "shop", "").await;
}

const MASK_SALARIES: &str = "UPDATE staff SET salary = 0; ANALYZE";

/// Returns the branch `masked`, whose column has an index of `method`, after `masking`.
async fn create_salaries(
    cluster: &TestCluster,
    main: &Branch,
    method: &str,
    row_count: u32,
    masking: &str,
) -> Branch {
    let setup = format!(
        "CREATE TABLE staff WITH (autovacuum_enabled = off) AS SELECT 77000 AS salary FROM generate_series(1, {row_count});
        CREATE INDEX salaries ON staff USING {method} (salary) WITH ({})",
        if method == "brin" { "pages_per_range = 1" } else { "fillfactor = 90" }
    );
    let owner = main.connect_client().await;
    for sql in [&setup, masking] {
        execute_sql(&owner, sql).await;
    }
    // Its compute has no snapshot from before `masking`, not even that of an autovacuum worker.
    cluster.create_branch(main, "masked").await
}

/// `token_options` are added to `create-token`.
async fn check_index_hides_former_key(cluster: &TestCluster, tenant: &str, token_options: &str) {
    let preview = connect_to_preview(cluster, tenant, token_options).await;
    execute_sql(
        &preview,
        "SET enable_seqscan = off; SET enable_indexscan = off",
    )
    .await;
    let mut plans = Vec::new();
    for salary in [77000, 77001] {
        let sql = format!(
            "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) SELECT * FROM staff WHERE salary = {salary}"
        );
        let rows = preview.query(&sql, &[]).await.unwrap();
        let mut lines = rows.iter().map(|row| row.get::<_, String>(0));
        plans.push(
            lines
                .find(|line| line.contains("Bitmap Index Scan"))
                .unwrap(),
        );
    }
    assert_eq!(plans[0], plans[1], "the plan reveals a former key");
}

/// Repeats `VACUUM`, which skips a page that another process has pinned, until `command` refuses only `salaries`.
async fn wait_for_bound_refusal(cluster: &TestCluster, owner: &Client, command: &str) {
    let arguments = Vec::from_iter(command.split(' '));
    wait_until("only the masked column's index is refused", async || {
        execute_sql(owner, "VACUUM (ANALYZE, INDEX_CLEANUP ON)").await;
        let failure = cluster.expect_failure(&arguments).await;
        (failure.get_message()).contains("the inner pages of public.salaries in database")
    })
    .await;
}

#[tokio::test]
async fn brin_index_hides_its_former_bounds() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let masked = create_salaries(&cluster, &main, "brin", 1000, MASK_SALARIES).await;
    execute_sql(&masked.connect_client().await, "VACUUM").await;
    let command = format_token_command("shop") + " --after now";
    expect_token_refusal(&cluster, &command, "BRIN index public.salaries").await;
    check_index_hides_former_key(&cluster, "shop", "").await;
}

#[tokio::test]
async fn only_indexes_that_may_have_former_bounds_are_refused_or_rebuilt() {
    // The keys of the `kept` indexes have NULL values, padding, long headers, duplicates and truncated columns.
    const SETUP: &str = "
CREATE TABLE staff WITH (autovacuum_enabled = off) AS
    SELECT n * 256 AS salary, ARRAY[n] AS tags FROM generate_series(1, 3000) n;
CREATE INDEX salaries ON staff (salary) INCLUDE (tags);
CREATE TABLE items (flag bool, amount int8, note text, label name) WITH (autovacuum_enabled = off);
CREATE INDEX kept_columns ON items (flag, note, amount, label);
CREATE INDEX kept_names ON items (label, amount) INCLUDE (note);
CREATE INDEX kept_duplicates ON items (flag);
INSERT INTO items SELECT nullif(n % 3, 0) = 1, n * 7919 % 1000, repeat('x', n % 5 * 60), n % 700 FROM generate_series(1, 3000) n";
    // Each new key differs from a former one only in its last byte.
    const MASKING: &str = "UPDATE staff SET salary = salary + (1 << 24) WHERE salary > 300000";
    let (cluster, branches) = create_tenant_of_each_version().await;
    for main in branches {
        let owner = main.connect_client().await;
        for sql in [SETUP, MASKING] {
            execute_sql(&owner, sql).await;
        }
        let masked = cluster.create_branch(&main, "masked").await;
        let owner = masked.connect_client().await;
        let command = format_token_command(&main.tenant) + " --after now";
        wait_for_bound_refusal(&cluster, &owner, &command).await;
        execute_sql(&owner, "CREATE INDEX tagged ON staff USING gin (tags)").await;
        expect_token_refusal(&cluster, &command, "index public.tagged may hold former").await;

        let sql = "SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class
            WHERE relkind = 'i' AND oid >= 16384 AND relfilenode <> oid";
        let preview = connect_to_preview(&cluster, &main.tenant, "").await;
        assert_eq!(query_text(&preview, sql).await, "salaries tagged");
    }
}

#[tokio::test]
async fn token_with_a_start_hides_dead_index_entries() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    for main in branches {
        // The former and the new keys fit one leaf, so the index has no bound and needs no rebuild.
        let masked = create_salaries(&cluster, &main, "btree", 100, MASK_SALARIES).await;
        let owner = masked.connect_client().await;
        let command = format_token_command(&main.tenant) + " --after now";
        // The first leaves dead rows, and the second their line pointers. The commit flushes its log.
        for sql in ["SELECT", "VACUUM (INDEX_CLEANUP OFF) staff"] {
            execute_sql(&owner, sql).await;
            execute_sql(&owner, "ANALYZE staff").await;
            expect_token_refusal(&cluster, &command, "table public.staff may hold the keys").await;
        }
        // `VACUUM` skips a page that another process has pinned.
        wait_until("the dead rows are removed", async || {
            execute_sql(&owner, "VACUUM (ANALYZE, INDEX_CLEANUP ON) staff").await;
            let arguments = Vec::from_iter(command.split(' '));
            cluster.try_run(&arguments).await.is_ok()
        })
        .await;
        check_index_hides_former_key(&cluster, &main.tenant, " --after now").await;
    }
}

#[tokio::test]
async fn token_with_a_start_is_refused_until_a_former_bound_is_rebuilt() {
    let (cluster, branches) = create_tenant_of_each_version().await;
    for main in branches {
        let masked = create_salaries(&cluster, &main, "btree", 1000, MASK_SALARIES).await;
        let owner = masked.connect_client().await;
        let command = format_token_command(&main.tenant) + " --after now";
        wait_for_bound_refusal(&cluster, &owner, &command).await;
        execute_sql(&owner, "REINDEX INDEX salaries").await;
        check_index_hides_former_key(&cluster, &main.tenant, " --after now").await;
    }
}

#[tokio::test]
async fn token_is_refused_while_a_transaction_or_a_protection_keeps_dead_index_entries() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let masked = create_salaries(&cluster, &main, "btree", 1000, "").await;
    let (reader, owner) = (masked.connect_client().await, masked.connect_client().await);
    execute_sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await;
    execute_sql(&owner, MASK_SALARIES).await;
    let command = format_token_command("shop");
    expect_token_refusal(&cluster, &command, "and open transactions").await;
    let protection = ["branch", "protect", "shop", "masked", "--read-only"];
    cluster.run_command(&protection).await;
    expect_token_refusal(&cluster, &command, "run `VACUUM (ANALYZE").await;
    cluster
        .run_command(&["branch", "unprotect", "shop", "masked"])
        .await;
    cluster.suspend_compute(&masked).await;

    let maintenance = connect_client(&masked.url.replace("/app", "/postgres")).await;
    execute_sql(
        &maintenance,
        "CREATE DATABASE closed ALLOW_CONNECTIONS false",
    )
    .await;
    check_index_hides_former_key(&cluster, "shop", "").await;
}

#[tokio::test]
async fn token_of_an_earlier_release_copies_only_a_state_without_former_values() {
    let cluster = TestCluster::start().await;
    let catalog = Catalog::new(&cluster.connect_object_store());
    for (name, email, is_refused) in [("stale", "NULL", true), ("fresh", "'mask'", false)] {
        let main = cluster.create_tenant(name).await;
        let sql = "CREATE TABLE customers AS SELECT 'secret' || generate_series(1, 50) AS email;
            CREATE INDEX ON customers (lower(email)) WHERE email IS NOT NULL; ANALYZE customers";
        let owner = main.connect_client().await;
        execute_sql(&owner, sql).await;
        // This rewrite keeps no dead row, whatever snapshots exist.
        let sql = format!(
            "UPDATE customers SET email = {email}; ALTER TABLE customers ADD id float8 DEFAULT random(); ANALYZE customers"
        );
        execute_sql(&owner, &sql).await;
        cluster.create_branch(&main, "masked").await;
        let token = cluster.run_command(&["tenant", "create-token", name]).await;
        let tenant = catalog.read_stored_tenant(name).await.unwrap();
        let scope = TokenScope::CopiesOf {
            source: tenant.find_live_branch("masked").unwrap().id,
            start: Default::default(),
            is_checked: false,
        };
        let update = catalog.update_tenant(&tenant, move |record| {
            record.tokens.values_mut().for_each(|it| *it = scope);
            Ok(())
        });
        update.await.unwrap();
        // This brings the controller's cached record up to date.
        cluster.run_command(&["tenant", "show", name]).await;
        let response = request_copy(&cluster, name, token["token"].as_str().unwrap()).await;
        let actual = (
            response.to_string().contains("must be replaced"),
            response["url"].is_null(),
        );
        assert_eq!(actual, (is_refused, is_refused), "{response}");
    }
}
