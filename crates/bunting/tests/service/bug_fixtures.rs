//! Stored clusters whose data the bugs of release 5a2e65e have touched.
//! journal/cluster-format-version.md says how each was written.

use serde_json::Value;
use test_cluster::{
    Branch, TestCluster, enter_mount_namespace, mount_tmpfs, query_i64, query_text, wait_until,
};

use crate::fixture::{
    EARLY_BASE_PORT, get_fixture_directory, lock_fixture_ports, prepare_cluster, unpack_fixture,
};

const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];
/// The names, times and counts that only the writer of a fixture knows.
const FACTS_FILE: &str = "facts.json";
const COUNT_ROWS: &str = "SELECT count(*) FROM items";

fn read_facts(cluster: &TestCluster) -> Value {
    let bytes = std::fs::read(cluster.get_data_directory().join(FACTS_FILE)).unwrap();
    serde_json::from_slice(&bytes).unwrap()
}

async fn get_branch(cluster: &TestCluster, tenant: &str, name: &str) -> Branch {
    Branch::from(cluster.run_command(&["branch", "show", tenant, name]).await)
}

async fn wait_for_three_log_copies(cluster: &TestCluster, branch: &Branch) {
    wait_until("the log has three copies", async || {
        cluster.show_branch(branch).await["available_log_node_count"] == 3
    })
    .await;
}

async fn apply_undo(cluster: &TestCluster, arguments: &Value, flags: &[&str]) -> Value {
    let arguments = arguments.as_str().unwrap().split(' ');
    let arguments = arguments.chain(["--apply"]).chain(flags.iter().copied());
    cluster.run_command(&Vec::from_iter(arguments)).await
}

/// The disks of all three members are recorded as destroyed, and only they have the last commit.
async fn check_unarchived_commit(cluster: &TestCluster) {
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    wait_until("the entries are removed", async || {
        let record = catalog.get_cluster().await.unwrap();
        record.destroyed_disks.is_empty()
    })
    .await;
    let main = get_branch(cluster, "unarchived", "main").await;
    wait_for_three_log_copies(cluster, &main).await;
    let client = main.wait_for_connection().await;
    assert_eq!(query_i64(&client, COUNT_ROWS).await, 101);
    cluster.run_command(&["verify", "unarchived"]).await;
}

/// The table has no key, so only the ledger tells that its rows are restored.
async fn check_repeated_undo(cluster: &TestCluster, arguments: &Value) {
    apply_undo(cluster, arguments, &[]).await;
    let main = get_branch(cluster, "undone", "main").await;
    let client = main.connect_client().await;
    assert_eq!(query_i64(&client, COUNT_ROWS).await, 101);
}

/// The ledger does not list the rows that the last undo has replaced. On `copy`, it reversed another undo.
async fn check_replaced_rows(cluster: &TestCluster, undos: &Value) {
    for (name, expected) in [("main", "ann new"), ("copy", "new bob")] {
        let branch = get_branch(cluster, "replaced", name).await;
        let client = branch.connect_client().await;
        let insertion = "INSERT INTO orders VALUES (1), (2)";
        client.batch_execute(insertion).await.unwrap();
        let result = apply_undo(cluster, &undos[name], &["--skip-conflicts"]).await;
        assert_eq!(result["conflict_count"], 1, "{name}");
        let query = "SELECT string_agg(name, ' ' ORDER BY id) FROM t";
        assert_eq!(query_text(&client, query).await, expected);
    }
}

/// The saved state holds a GIN page from before its split, which was taken for a sequence.
async fn check_gin_index(cluster: &TestCluster, query: &str) {
    let client = get_branch(cluster, "gin", "main")
        .await
        .connect_client()
        .await;
    assert_eq!(query_i64(&client, query).await, 101);
}

/// The deletion of the tenant, which was then reversed, has erased the log of the live branch `name`.
async fn check_erased_branch(cluster: &TestCluster, name: &str) {
    let main = get_branch(cluster, "shop", "main").await;
    let client = main.connect_client().await;
    assert_eq!(query_i64(&client, "TABLE orders").await, 7);
    let failure = cluster.expect_failure(&["verify", "shop"]).await;
    let expected = format!("branch {name}: its log is deleted");
    assert!(failure.get_message().contains(&expected), "{failure:?}");
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    cluster
        .run_command(&["branch", "delete", "shop", name])
        .await;
    let client = cluster
        .create_branch(&main, name)
        .await
        .connect_client()
        .await;
    assert_eq!(query_i64(&client, "TABLE orders").await, 7);
    cluster.run_command(&["verify", "shop", name]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tenants_that_bugs_have_touched_open_with_every_commit() {
    let _lock = lock_fixture_ports(EARLY_BASE_PORT).await;
    let cluster = prepare_cluster(&[("BUNTING_POSTGRES_SETTINGS", "autovacuum=off")]);
    let path = get_fixture_directory().join("bugs-5a2e65e-tenants.tar.zst");
    unpack_fixture(&cluster, &path);
    let facts = read_facts(&cluster);
    cluster.start_all_nodes().await;
    check_unarchived_commit(&cluster).await;
    check_repeated_undo(&cluster, &facts["applied_undo"]).await;
    check_replaced_rows(&cluster, &facts["pending_undos"]).await;
    check_gin_index(&cluster, facts["gin_query"].as_str().unwrap()).await;
    check_erased_branch(&cluster, facts["erased_branch"].as_str().unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn journals_that_filled_their_file_systems_open_with_every_commit() {
    // In a user namespace, a compute host would take itself for root, and could not change its user.
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can mount a file system for a cluster");
    }
    if !enter_mount_namespace() {
        return;
    }
    let _lock = lock_fixture_ports(EARLY_BASE_PORT).await;
    let cluster = prepare_cluster(&[("BUNTING_LOG_DISK_BUDGET", "64MiB")]);
    let directories = LOG_NODES.map(|name| cluster.get_data_directory().join(name));
    directories.iter().for_each(|path| mount_tmpfs(path));
    let path = get_fixture_directory().join("bugs-5a2e65e-full-journals.tar.zst");
    unpack_fixture(&cluster, &path);
    let free_bytes = directories.map(|path| {
        let statistics = rustix::fs::statvfs(&path).unwrap();
        statistics.f_bavail * statistics.f_frsize
    });
    assert!(
        free_bytes.iter().any(|bytes| *bytes < 64 << 10),
        "{free_bytes:?}"
    );
    let facts = read_facts(&cluster);
    cluster.start_all_nodes().await;

    let main = get_branch(&cluster, "shop", "main").await;
    let client = main.wait_for_connection().await;
    let unacknowledged_count =
        query_i64(&client, COUNT_ROWS).await - facts["row_count"].as_i64().unwrap();
    assert!(
        matches!(unacknowledged_count, 0 | 1),
        "{unacknowledged_count}"
    );
    let sql =
        "INSERT INTO blobs TABLE blobs; INSERT INTO blobs TABLE blobs; SELECT count(*) FROM blobs";
    assert_eq!(query_i64(&client, sql).await, 4 * 13000);
    wait_for_three_log_copies(&cluster, &main).await;
    cluster.run_command(&["verify", "shop"]).await;
}
