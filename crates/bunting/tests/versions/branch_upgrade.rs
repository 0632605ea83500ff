//! `bunting branch upgrade`.

use std::time::Duration;

use test_cluster::{
    Branch, Builder, MajorVersion, TestCluster, connect_client, get_current_time, query_i64,
    query_text,
    undo::{run_target_commits, run_undo},
    wait_until,
};

use crate::{execute_sql, expect_error};

const SCHEMA: &str = "
CREATE ROLE application LOGIN PASSWORD 'secret'; CREATE ROLE team; GRANT team, pg_monitor TO owner;
CREATE SCHEMA shop; CREATE EXTENSION pg_trgm;
CREATE FUNCTION shop.is_even(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 % 2 = 0; END';
CREATE TABLE shop.items (id serial PRIMARY KEY, body text, tags int[], location point);
INSERT INTO shop.items (body, tags, location) SELECT md5(n::text), ARRAY[n % 99], point(n, n) FROM generate_series(1, 20000) n;
INSERT INTO shop.items (body) SELECT string_agg(md5(n::text), '') FROM generate_series(1, 9999) n;
CREATE INDEX ON shop.items USING gin (tags); CREATE INDEX ON shop.items USING gist (location);
CREATE INDEX ON shop.items USING brin (id); CREATE INDEX ON shop.items (body) WHERE shop.is_even(id);
GRANT USAGE ON SCHEMA shop TO application; GRANT SELECT ON shop.items TO application;
SELECT lo_from_bytea(4242, repeat('x', 100000)::bytea); CREATE TABLE dropped AS SELECT 1";

const READ_DIGEST: &str = "SELECT ((SELECT md5(string_agg(items::text, '' ORDER BY id)) FROM shop.items), md5(lo_get(4242)),
    (SELECT count(*) FROM shop.items WHERE tags @> '{3}'), (SELECT count(*) FROM shop.items WHERE location <@ box '(0,0),(50,50)'))";
const INSERT_ITEM: &str = "INSERT INTO shop.items (body) VALUES ('new') RETURNING id";

pub async fn start_with_items(builder: Builder) -> (TestCluster, Branch) {
    let cluster = builder.with_postgres_versions(&MajorVersion::ALL);
    let cluster = cluster.start().await;
    let creation = ["tenant", "create", "shop", "--postgres-version=15"];
    let main = Branch::from(cluster.run_command(&creation).await);
    execute_sql(&main.connect_client().await, SCHEMA).await;
    (cluster, main)
}

pub const UPGRADE: [&str; 5] = ["branch", "upgrade", "shop", "main", "--postgres-version=18"];

async fn expect_state(branch: &Branch, version: i64, digest: &str) {
    let client = branch.wait_for_connection().await;
    let number = query_i64(&client, "SHOW server_version_num").await;
    assert_eq!(number / 10_000, version, "{}", branch.name);
    assert_eq!(query_text(&client, READ_DIGEST).await, digest);
}

#[tokio::test]
async fn upgrade_keeps_the_url_the_roles_and_every_instant() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    cluster
        .run_command(&["tenant", "split", "shop", "--shards=2"])
        .await;
    let (client, uncommitted) = (main.connect_client().await, main.connect_client().await);
    for statement in [
        "VACUUM FULL pg_class, pg_namespace",
        "CREATE DATABASE second",
        "BEGIN; SELECT FROM shop.items WHERE id < 99 FOR SHARE; SAVEPOINT inner_update;
         UPDATE shop.items SET body = 'x' WHERE id = 5; COMMIT",
    ] {
        execute_sql(&client, statement).await;
    }
    let early_undo = run_target_commits(&main, "DROP TABLE dropped").await;
    let digest = query_text(&client, READ_DIGEST).await;
    let child = cluster.create_branch(&main, "child").await;
    let earlier_time = get_current_time();
    execute_sql(
        &uncommitted,
        "BEGIN; CREATE TABLE open (); DELETE FROM shop.items",
    )
    .await;

    let upgraded = Branch::from(cluster.run_command(&UPGRADE).await);
    assert_eq!(upgraded.url, main.url);
    assert_eq!(upgraded.json["postgres_major_version"], 18);
    assert!(uncommitted.batch_execute("COMMIT").await.is_err());
    let previous = Branch::from(upgraded.json["previous"].clone());
    let copy = cluster.create_branch(&main, "copy").await;
    let earlier_copy = cluster.restore_branch(&main, earlier_time).await;
    for (branch, version) in [
        (&main, 18),
        (&copy, 18),
        (&earlier_copy, 15),
        (&child, 15),
        (&previous, 15),
    ] {
        expect_state(branch, version, &digest).await;
    }
    let instant = [
        "branch",
        "url",
        "shop",
        "main",
        "--at",
        &earlier_time.to_string(),
    ];
    let instant = cluster.run_command(&instant).await;
    let past = connect_client(instant["url"].as_str().unwrap()).await;
    assert_eq!(query_text(&past, READ_DIGEST).await, digest);

    let application = connect_client(&main.format_role_url("application", "secret")).await;
    let count = query_i64(&application, "SELECT count(*) FROM shop.items").await;
    assert_eq!(count, 20_001);
    connect_client(&main.url.replace("/app", "/second")).await;
    let client = main.connect_client().await;
    execute_sql(&client, "ALTER ROLE application NOLOGIN; SET ROLE team; RESET ROLE; SET log_min_duration_statement = 5").await;
    let query =
        "SELECT pg_has_role('pg_monitor', 'USAGE') AND NOT pg_has_role('application', 'USAGE')";
    assert_eq!(query_text(&client, query).await, "t");
    expect_error(
        &client,
        "GRANT pg_execute_server_program TO owner",
        "permission denied",
    )
    .await;
    let issued_id = query_i64(&client, INSERT_ITEM).await;
    assert!(issued_id > 20_001);

    let later_digest = query_text(&client, READ_DIGEST).await;
    let later_time = get_current_time();
    let undo = run_target_commits(&main, "DELETE FROM shop.items WHERE id % 2 = 0").await;
    let history = cluster.run_command(&["history", "shop"]).await;
    let events = history["events"].as_array().unwrap();
    assert_eq!(events[0]["table"], "shop.items", "{history}");
    assert!(
        events.iter().any(|it| it["table"] == "public.dropped"),
        "{history}"
    );
    run_undo(&cluster, &undo, &["--apply"]).await.unwrap();
    expect_state(&main, 18, &later_digest).await;
    let row_history = ["history", "shop", "--table=shop.items", "--key=id=2"];
    let versions = cluster.run_command(&row_history).await;
    assert_eq!(versions["versions"][1]["change"], "delete", "{versions}");
    let refusal = run_undo(&cluster, &early_undo, &[]).await.unwrap_err();
    assert!(
        refusal.get_message().contains(&previous.name),
        "{refusal:?}"
    );
    let refusal = cluster
        .expect_failure(&["diff", "shop", "child", "main"])
        .await;
    assert!(refusal.get_message().contains("cannot cross the upgrade"));
    expect_state(
        &cluster.restore_branch(&main, later_time).await,
        18,
        &later_digest,
    )
    .await;

    cluster.run_command(&["reingest", "shop"]).await;
    expect_state(&main, 18, &later_digest).await;

    // The way back repeats no value that a restarted sequence has issued on 18.
    let client = main.connect_client().await;
    execute_sql(&client, "ALTER SEQUENCE shop.items_id_seq RESTART").await;
    let promotion = ["branch", "promote", "shop", &earlier_copy.name];
    cluster.run_command(&promotion).await;
    expect_state(&main, 15, &digest).await;
    assert!(query_i64(&main.connect_client().await, INSERT_ITEM).await > issued_id);
    cluster.run_command(&["verify", "shop"]).await;
}

#[tokio::test]
async fn failed_rehearsal_names_the_cause_and_ends_no_session() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    let client = main.connect_client().await;
    for (obstacle, expected, removal) in [
        (
            "CREATE TABLE handlers (handler regproc)",
            "public.handlers.handler",
            "DROP TABLE handlers",
        ),
        (
            "CREATE ROLE deputy IN ROLE owner",
            "its members deputy",
            "DROP ROLE deputy",
        ),
        // The superuser would run the function.
        (
            "CREATE TABLE folded (is_even bool GENERATED ALWAYS AS (shop.is_even(2)) STORED)",
            "TABLE folded",
            "DROP TABLE folded",
        ),
    ] {
        execute_sql(&client, obstacle).await;
        let failure = cluster.expect_failure(&UPGRADE).await;
        for expected in ["stays on PostgreSQL 15", expected] {
            assert!(failure.get_message().contains(expected), "{failure:?}");
        }
        execute_sql(&client, removal).await;
    }
    let query = "SELECT collversion FROM pg_collation WHERE collname = 'sv-x-icu'";
    let later = cluster.create_tenant("later").await.connect_client().await;
    if query_text(&client, query).await != query_text(&later, query).await {
        execute_sql(
            &client,
            r#"CREATE INDEX ON shop.items (body COLLATE "en-x-icu") WHERE id < 9"#,
        )
        .await;
        let failure = cluster.expect_failure(&UPGRADE).await;
        assert!(
            failure.get_message().contains("versions of ICU"),
            "{failure:?}"
        );
    }
    let list = cluster
        .run_command(&["branch", "list", "shop", "--deleted"])
        .await;
    assert_eq!(list["branches"], serde_json::json!([]));
}

#[tokio::test]
async fn upgrade_survives_a_killed_controller_and_cleanup_of_its_log() {
    let builder = TestCluster::builder().with_short_timeouts();
    let (cluster, main) = start_with_items(builder.with_arguments(["--retention=5s"])).await;
    cluster
        .run_command(&["tenant", "set", "shop", "--logical-replication=true"])
        .await;
    cluster
        .run_command(&["compute", "restart", "shop", "main"])
        .await;
    let client = main.connect_client().await;
    execute_sql(&client, "CREATE PUBLICATION feed FOR ALL TABLES").await;
    execute_sql(
        &client,
        "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')",
    )
    .await;
    let digest = query_text(&client, READ_DIGEST).await;
    tokio::select! {
        result = cluster.try_run(&UPGRADE) => panic!("the upgrade has ended: {result:?}"),
        _ = client.batch_execute("SELECT pg_sleep(3600)") => cluster.kill_node("controller-1"),
    }
    cluster.start_node("controller-1").await;
    expect_state(&main, 15, &digest).await;

    let upgraded = cluster.run_command(&UPGRADE).await;
    let previous = upgraded["previous"]["branch"].as_str().unwrap();
    cluster
        .run_command(&["branch", "delete", "shop", previous])
        .await;
    let prefix = ["tenant_id", "branch_id"].map(|name| upgraded[name].as_str().unwrap());
    let (prefix, store) = (
        format!("log/{}/", prefix.join("/")),
        cluster.connect_object_store(),
    );
    let first_object = store.list_objects(&prefix).await.unwrap().remove(0).key;
    let client = main.connect_client().await;
    assert_eq!(
        query_text(&client, "SELECT wal_status FROM pg_replication_slots").await,
        "lost"
    );
    execute_sql(&client, "SELECT pg_drop_replication_slot('feed')").await;
    wait_until("cleanup has deleted the upgrade's log", async || {
        execute_sql(&client, "UPDATE shop.items SET body = body WHERE id < 5000").await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        !cluster.get_object_path(&first_object).exists()
    })
    .await;
    for node in ["compute-1", "page-1"] {
        cluster.kill_node(node);
        cluster.wipe_node(node);
    }
    cluster.start_all_nodes().await;
    expect_state(&main, 18, &digest).await;
    cluster.run_command(&["verify", "shop"]).await;
}

#[tokio::test]
async fn upgrade_continues_after_its_host_has_missed_pings() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    let digest = query_text(&main.connect_client().await, READ_DIGEST).await;
    let computes_directory = cluster.get_node("compute-1").data_dir.join("computes");
    let pause_host = async {
        wait_until("the host runs the upgrade", async || {
            let mut entries = std::fs::read_dir(&computes_directory).unwrap().flatten();
            entries.any(|it| it.file_name().to_string_lossy().starts_with("upgrade"))
        })
        .await;
        let count_reports = || {
            cluster
                .read_log("controller-1")
                .matches("node is down name=\"compute-1\"")
                .count()
        };
        let report_count = count_reports();
        cluster.pause_node("compute-1");
        wait_until("the host is down", async || count_reports() > report_count).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.resume_node("compute-1");
    };
    tokio::join!(cluster.run_command(&UPGRADE), pause_host);
    expect_state(&main, 18, &digest).await;
}

#[tokio::test]
async fn upgrade_and_reset_invalidate_the_replication_slots() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    let setting = ["tenant", "set", "shop", "--logical-replication=true"];
    cluster.run_command(&setting).await;
    cluster.suspend_compute(&main).await;
    let creation = "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')";
    execute_sql(&main.connect_client().await, creation).await;
    cluster.run_command(&UPGRADE).await;
    let status = "SELECT string_agg(slot_name || ' ' || wal_status, ',') FROM pg_replication_slots";
    assert_eq!(
        query_text(&main.connect_client().await, status).await,
        "feed lost"
    );

    let copy = cluster.create_branch(&main, "copy").await;
    let client = copy.connect_client().await;
    for sql in [creation, INSERT_ITEM] {
        execute_sql(&client, sql).await;
    }
    let changes = "SELECT count(*) FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data ^@ 'table'";
    assert_eq!(query_i64(&client, changes).await, 1);
    cluster
        .run_command(&["branch", "reset", "shop", "copy"])
        .await;
    assert_eq!(
        query_text(&copy.connect_client().await, status).await,
        "feed lost"
    );
}
