//! SQL on the preview of a masked branch reaches no value from before the masking.

use crate::{create_tenant_of_each_version, execute_sql, expect_error};
use catalog::{Catalog, TokenScope};
use serde_json::json;
use test_cluster::{Branch, Client, TestCluster, query_i64, query_rows, query_text};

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
        let token = cluster.run_command(&command).await;
        let copy = request_copy(&cluster, &main.tenant, token["token"].as_str().unwrap()).await;

        let owner = Branch::from(copy).connect_client().await;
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
        let sql = format!("UPDATE customers SET email = {email}; ANALYZE customers");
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
