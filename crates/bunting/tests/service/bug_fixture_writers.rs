//! Writes the fixtures of `bug_fixtures`. `BUNTING_TEST_FIXTURE_BINARY` must be release 5a2e65e.

use std::time::Duration;

use serde_json::{Value, json};
use test_cluster::{
    Branch, Client, TestClock, TestCluster, enter_mount_namespace, mount_tmpfs, query_i64,
    query_text, undo::run_transactions, wait_for_value, wait_until,
};

use crate::bug_fixtures::{FACTS_FILE, LOG_NODES};
use crate::erased_branches::{create_orders, restore_beside_deletion};
use crate::fixture::{get_fixture_directory, lock_fixture_ports, pack_fixture, start_past_cluster};

const LOG_OUTAGE: [&str; 3] = ["--outage", "--method=PUT", "--prefix=log/"];

async fn create_items(cluster: &TestCluster, tenant: &str) -> (Branch, Client) {
    let main = cluster.create_tenant(tenant).await;
    run_transactions(
        &main,
        "CREATE TABLE items AS SELECT generate_series(1, 100)",
    )
    .await;
    cluster.create_branch(&main, "archived").await;
    cluster
        .run_command(&["branch", "delete", tenant, "archived"])
        .await;
    let client = main.connect_client().await;
    (main, client)
}

async fn read_time(branch: &Branch) -> String {
    tokio::time::sleep(Duration::from_millis(20)).await;
    let sql = "SELECT to_json(clock_timestamp()) #>> '{}'";
    let time = query_text(&branch.connect_client().await, sql).await;
    tokio::time::sleep(Duration::from_millis(20)).await;
    time
}

async fn run_line(cluster: &TestCluster, line: &str) {
    cluster.run_command(&Vec::from_iter(line.split(' '))).await;
}

async fn write_applied_undo(cluster: &TestCluster) -> String {
    let (main, _) = create_items(cluster, "undone").await;
    let undo = format!(
        "undo undone --table items --since {}",
        read_time(&main).await
    );
    run_transactions(&main, "DELETE FROM items").await;
    let until = read_time(&main).await;
    run_line(cluster, &format!("{undo} --apply")).await;
    run_transactions(&main, "INSERT INTO items VALUES (0)").await;
    format!("{undo} --until {until}")
}

async fn write_pending_undos(cluster: &TestCluster) -> Value {
    let main = cluster.create_tenant("replaced").await;
    let tables = "CREATE TABLE t (id int PRIMARY KEY, name text); CREATE TABLE orders (user_id int REFERENCES t)
        INSERT INTO t VALUES (1, 'ann'), (2, 'bob')";
    run_transactions(&main, tables).await;
    let copy = cluster.create_branch(&main, "copy").await;
    let writes = "DELETE FROM t WHERE id = 1\nINSERT INTO t VALUES (1)\nUPDATE t SET name = 'new'";
    let mut undos = json!({});
    for (branch, undo_count) in [(main, 1), (copy, 2)] {
        let format_undo = async |since| {
            let (name, until) = (&branch.name, read_time(&branch).await);
            format!("undo replaced --branch {name} --since {since} --until {until}")
        };
        let since = read_time(&branch).await;
        run_transactions(&branch, writes).await;
        let mut undo = format_undo(since).await;
        for _ in 0..undo_count {
            let since = read_time(&branch).await;
            run_line(cluster, &format!("{undo} --apply")).await;
            undo = format_undo(since).await;
        }
        undos[&branch.name] = undo.into();
    }
    undos
}

async fn write_outdated_gin_page(cluster: &TestCluster) -> String {
    let main = cluster.create_tenant("gin").await;
    let sql = "SELECT string_agg(encode(sha256(int8send(part)), 'hex'), '') FROM generate_series(1, 15) part";
    let payload = query_text(&main.connect_client().await, sql).await;
    let sql = format!("CREATE FUNCTION make_tags(id integer) RETURNS text[] IMMUTABLE RETURN ARRAY[lpad(id::text, 6, '0') || '{payload}']
        CREATE TABLE documents (id integer)
        CREATE INDEX tags ON documents USING gin (make_tags(id)) WITH (fastupdate = off)
        INSERT INTO documents SELECT generate_series(0, 250000, 10)");
    run_transactions(&main, &sql).await;
    let sql = "CREATE EXTENSION pageinspect;
        CREATE VIEW left_siblings AS SELECT page
            FROM generate_series(1, 5910) block, get_raw_page('tags', block) page
            WHERE (gin_page_opaque_info(page)).rightlink = 5911;
        SELECT substring(encode(page, 'escape') FROM '([0-9]{6})(?:[0-9a-f]{240}){4}\\\\') FROM left_siblings";
    let id = query_i64(&cluster.connect_as_operator(&main).await, sql).await;
    cluster.suspend_compute(&main).await;
    let sql = format!("INSERT INTO documents SELECT generate_series({id} - 50, {id} + 50)");
    run_transactions(&main, &sql).await;
    cluster.suspend_compute(&main).await;
    let query = format!(
        "SET enable_seqscan = off; SET jit = off;
        SELECT count(*) FROM generate_series({id} - 50, {id} + 50) expected
        WHERE EXISTS (SELECT FROM documents WHERE make_tags(id) @> make_tags(expected))"
    );
    assert!(query_i64(&main.connect_client().await, &query).await < 101);
    cluster.suspend_compute(&main).await;
    query
}

async fn write_erased_branch(cluster: &TestCluster) -> String {
    create_orders(cluster).await;
    wait_for_value("a copy is erased", Duration::from_secs(240), async || {
        let copy = restore_beside_deletion(cluster).await?;
        let failure = cluster
            .try_run(&["verify", "shop", &copy.name])
            .await
            .err()?;
        failure
            .get_message()
            .contains("deleted")
            .then_some(copy.name)
    })
    .await
}

async fn store_fixture(cluster: &TestCluster, name: &str, facts: Value, paths: &[&str]) {
    cluster.run_command(&["down", "--kill"]).await;
    std::fs::write(
        cluster.get_data_directory().join(FACTS_FILE),
        facts.to_string(),
    )
    .unwrap();
    let paths = [&[FACTS_FILE], paths].concat();
    pack_fixture(cluster, &get_fixture_directory().join(name), &paths);
}

#[tokio::test(flavor = "multi_thread")]
async fn write_tenants() {
    let (_lock, clock) = (lock_fixture_ports().await, TestClock::create());
    let builder =
        TestCluster::builder().with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = start_past_cluster(builder, &clock).await;
    let spare = cluster.add_node("log-node").await;
    for name in LOG_NODES {
        cluster.kill_node(name);
        wait_until("the node is removed", async || {
            cluster.try_run(&["node", "remove", name]).await.is_ok()
        })
        .await;
        cluster.start_node(name).await;
        wait_until("the node is up", async || {
            let list = cluster.run_command(&["node", "list"]).await;
            let mut nodes = list["nodes"].as_array().unwrap().iter();
            nodes.any(|node| node["name"] == name && node["state"] == "up")
        })
        .await;
    }
    cluster.run_command(&["node", "drain", &spare]).await;
    let facts = json!({
        "applied_undo": write_applied_undo(&cluster).await,
        "pending_undos": write_pending_undos(&cluster).await,
        "gin_query": write_outdated_gin_page(&cluster).await,
        "erased_branch": write_erased_branch(&cluster).await,
    });
    let (main, client) = create_items(&cluster, "unarchived").await;
    wait_until("the log has three copies", async || {
        cluster.show_branch(&main).await["available_log_node_count"] == 3
    })
    .await;
    let objects = object_client::ObjectClient::in_memory();
    let bytes = std::fs::read(cluster.get_object_path("catalog/cluster")).unwrap();
    objects
        .put_object("catalog/cluster", bytes.into())
        .await
        .unwrap();
    let record = catalog::Catalog::new(&objects).get_cluster().await.unwrap();
    assert_eq!(record.destroyed_disks.len(), 3);
    cluster.inject_faults(&LOG_OUTAGE).await;
    client
        .batch_execute("INSERT INTO items VALUES (0)")
        .await
        .unwrap();
    store_fixture(&cluster, "bugs-5a2e65e-tenants.tar.zst", facts, &[&spare]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn write_full_journals() {
    if !enter_mount_namespace() {
        return;
    }
    let (_lock, clock) = (lock_fixture_ports().await, TestClock::create());
    let builder = TestCluster::builder().with_environment("BUNTING_LOG_DISK_BUDGET", "64MiB");
    let cluster = start_past_cluster(builder, &clock).await;
    cluster.run_command(&["down"]).await;
    for name in LOG_NODES {
        mount_tmpfs(&cluster.get_node(name).data_dir);
    }
    cluster.run_command(&["up", "--detach"]).await;
    let (_main, client) = create_items(&cluster, "shop").await;
    cluster.inject_faults(&LOG_OUTAGE).await;
    // The values repeat at a distance that only the fixture's compression spans.
    let load = "CREATE TABLE blobs (value bytea);
        INSERT INTO blobs SELECT (SELECT substr(string_agg(sha512(int8send(id % 1300 * 16 + part)), ''), 1, 1000)
            FROM generate_series(0, 15) part) FROM generate_series(1, 13000) id";
    client.batch_execute(load).await.unwrap();
    let mut row_count = 100;
    let has_crashed = |name| cluster.read_log(name).contains("a journal write failed");
    while !LOG_NODES.into_iter().any(has_crashed) {
        let insert = client.batch_execute("INSERT INTO items VALUES (0)");
        let Ok(Ok(())) = tokio::time::timeout(Duration::from_secs(30), insert).await else {
            break;
        };
        row_count += 1;
    }
    let is_full = |name| cluster.read_log(name).contains("No space left on device");
    assert!(LOG_NODES.into_iter().any(is_full), "{row_count} rows");
    let facts = json!({ "row_count": row_count });
    store_fixture(&cluster, "bugs-5a2e65e-full-journals.tar.zst", facts, &[]).await;
}
