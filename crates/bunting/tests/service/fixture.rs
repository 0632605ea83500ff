//! A cluster that an earlier release stored still opens, verifies and restores.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::Duration;

use jiff::SignedDuration;
use serde_json::{Value, json};
use test_cluster::{
    Branch, Builder, MajorVersion, TestClock, TestCluster, connect_client, query_text,
    wait_for_value,
};

use crate::branch_access::{
    assert_password_is_refused, assert_passwords_are_separate, rotate_passwords,
};
use crate::fixture_features::{check_features, write_features};

/// The catalog stores addresses, so a fixture keeps its 100 ports. Whoever holds the last may use them.
const BASE_PORT: u16 = 19_800;
/// Of the fixtures of format versions 1 and 2.
pub const EARLY_BASE_PORT: u16 = 19_900;
const EARLY_PREFIXES: [&str; 2] = ["cluster-v1", "cluster-v2"];
const SUMMARY: &str = "SELECT count(*) || ' ' || sum(total) FROM orders";
const TIME_FILE: &str = "before-delete";
const CREDENTIALS_FILE: &str = "credentials.json";
const STORED_PATHS: [&str; 8] = [
    "cluster.json",
    "object-store",
    "backup-store",
    "log-1",
    "log-2",
    "log-3",
    CREDENTIALS_FILE,
    TIME_FILE,
];
const STORED_PREFIXES: [&str; 7] = [
    "catalog",
    "compute",
    "layers",
    "log",
    "manifests",
    "nodes",
    "templates",
];

pub fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

pub async fn lock_fixture_ports(base_port: u16) -> TcpListener {
    let lock = async || TcpListener::bind(("127.0.0.1", base_port + 99)).ok();
    let timeout = Duration::from_secs(300);
    wait_for_value("the fixture's ports are free", timeout, lock).await
}

/// Every fixture has PostgreSQL 15.
fn create_builder() -> Builder {
    TestCluster::builder().with_postgres_versions(&[MajorVersion::V15])
}

/// Starts `BUNTING_TEST_FIXTURE_BINARY`, or else the current binary.
async fn start_past_cluster(clock: &TestClock) -> TestCluster {
    // A writer refuses a log from the future, so the fixture is older than any test machine's clock.
    clock.set_offset(SignedDuration::from_hours(-5 * 365 * 24));
    let mut cluster = create_builder().with_clock(clock).prepare();
    if let Some(binary) = std::env::var_os("BUNTING_TEST_FIXTURE_BINARY") {
        cluster.set_binary(binary.into());
    }
    let command = format!("up --detach --backup --base-port {BASE_PORT} --retention 40years");
    cluster
        .run_command(&Vec::from_iter(command.split(' ')))
        .await;
    cluster
}

/// Stores `STORED_PATHS` of the stopped `cluster`.
fn pack_fixture(cluster: &TestCluster, path: &Path) {
    let directory = cluster.get_data_directory();
    let configuration_path = directory.join("cluster.json");
    let mut configuration: Value =
        serde_json::from_slice(&fs::read(&configuration_path).unwrap()).unwrap();
    configuration["environment"] = json!({});
    fs::write(configuration_path, configuration.to_string()).unwrap();
    let mut encoder = zstd::Encoder::new(File::create_new(path).unwrap(), 19).unwrap();
    // The three journals have the same frames.
    encoder.long_distance_matching(true).unwrap();
    encoder.window_log(27).unwrap();
    let mut archive = tar::Builder::new(encoder.auto_finish());
    for name in STORED_PATHS {
        match directory.join(name) {
            source if source.is_dir() => archive.append_dir_all(name, source).unwrap(),
            source => archive.append_path_with_name(source, name).unwrap(),
        }
    }
}

pub fn prepare_cluster(environment: &[(&str, &str)]) -> TestCluster {
    let add_variable =
        |builder: Builder, (name, value): &(&str, &str)| builder.with_environment(name, value);
    environment
        .iter()
        .fold(create_builder(), add_variable)
        .prepare()
}

pub fn unpack_fixture(cluster: &TestCluster, path: &Path) {
    let mut archive = tar::Archive::new(zstd::Decoder::new(File::open(path).unwrap()).unwrap());
    archive.unpack(cluster.get_data_directory()).unwrap();
}

/// Leaves a deleted branch with a child, and stores the URLs and the token that clients hold.
async fn write_credentials(cluster: &TestCluster, main: &Branch) {
    let deleted = cluster.create_branch(main, "deleted").await;
    let client = deleted.connect_client().await;
    client
        .batch_execute("UPDATE orders SET total = 2")
        .await
        .unwrap();
    let grandchild = cluster.create_branch(&deleted, "grandchild").await;
    cluster
        .run_command(&["branch", "delete", "shop", "deleted"])
        .await;
    let token = cluster
        .run_command(&["tenant", "create-token", "shop"])
        .await;
    let credentials = json!({
        "token": token["token"],
        "main": main.url,
        "deleted": deleted.url,
        "grandchild": grandchild.url,
    });
    let path = cluster.get_data_directory().join(CREDENTIALS_FILE);
    fs::write(path, credentials.to_string()).unwrap();
}

async fn check_credentials(cluster: &TestCluster) {
    let path = cluster.get_data_directory().join(CREDENTIALS_FILE);
    let credentials: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let get_credential = |name: &str| credentials[name].as_str().unwrap();
    let status = cluster.run_command(&["status"]).await;
    let run_with_token = async |arguments: &[&str]| {
        let mut command = cluster.build_command();
        command.env("BUNTING_API_URL", status["api_url"].as_str().unwrap());
        command.env("BUNTING_API_TOKEN", get_credential("token"));
        let output = command
            .arg("--json")
            .args(arguments)
            .output()
            .await
            .unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let refusal = run_with_token(&["node", "list"]).await;
    assert_eq!(refusal["error"]["code"], "forbidden", "{refusal}");
    assert!(
        test_cluster::try_connect(get_credential("deleted"))
            .await
            .is_err()
    );
    let branch = run_with_token(&["branch", "undelete", "shop", "deleted"]).await;
    assert_eq!(branch["branch"], "deleted", "{branch}");
    for (name, expected) in [
        ("main", "101 5057"),
        ("deleted", "100 200"),
        ("grandchild", "100 200"),
    ] {
        let client = connect_client(get_credential(name)).await;
        assert_eq!(query_text(&client, SUMMARY).await, expected, "{name}");
    }
}

fn is_stopped_cleanly(path: &Path) -> bool {
    path.to_string_lossy().ends_with("-stopped.tar.zst")
}

/// Leaves layers, manifests, archived log and saved state. A kill also leaves commits that are only
/// in the journals.
async fn write_fixture(path: &Path) {
    let clock = TestClock::create();
    let cluster = start_past_cluster(&clock).await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let sql = "CREATE TABLE orders (id integer PRIMARY KEY, total integer);
               INSERT INTO orders SELECT id, id FROM generate_series(1, 1000) id";
    client.batch_execute(sql).await.unwrap();
    let time = query_text(&client, "SELECT now()").await;
    client
        .batch_execute("DELETE FROM orders WHERE id > 100")
        .await
        .unwrap();
    let child = cluster.create_branch(&main, "child").await;
    let sql = "UPDATE orders SET total = 1; CREATE UNLOGGED TABLE carts AS SELECT 'saved'::text";
    child
        .connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    if !is_stopped_cleanly(path) {
        cluster.suspend_compute(&child).await;
    }
    write_credentials(&cluster, &main).await;
    let ledger_client = write_features(&cluster).await;
    cluster.stop_node("page-1").await;
    cluster.start_node("page-1").await;
    client
        .batch_execute("BEGIN; INSERT INTO orders VALUES (1001, 7)")
        .await
        .unwrap();
    let stop: &[&str] = if is_stopped_cleanly(path) {
        &["down"]
    } else {
        cluster.kill_node("object-store");
        &["down", "--kill"]
    };
    for client in [client, ledger_client] {
        client.batch_execute("COMMIT").await.unwrap();
    }
    cluster.run_command(stop).await;
    fs::write(cluster.get_data_directory().join(TIME_FILE), time).unwrap();
    pack_fixture(&cluster, path);
}

async fn check_fixture(cluster: &TestCluster, path: &Path) {
    let directory = cluster.get_data_directory();
    for prefix in STORED_PREFIXES {
        let path = cluster.get_object_path(&format!("{prefix}/key"));
        let mut entries = walkdir::WalkDir::new(path.parent().unwrap())
            .into_iter()
            .flatten();
        assert!(
            entries.any(|entry| entry.file_type().is_file()),
            "the fixture has no object under {prefix}/"
        );
    }
    cluster.start_all_nodes().await;
    let get_branch =
        async |name| Branch::from(cluster.run_command(&["branch", "show", "shop", name]).await);
    let read = async |branch: &Branch, sql| query_text(&branch.connect_client().await, sql).await;
    let (main, child) = (get_branch("main").await, get_branch("child").await);
    assert_eq!(read(&main, SUMMARY).await, "101 5057");
    assert_eq!(read(&child, SUMMARY).await, "100 100");
    assert_eq!(read(&child, "TABLE carts").await, "saved");
    let copy = cluster
        .restore_branch(
            &main,
            fs::read_to_string(directory.join(TIME_FILE)).unwrap(),
        )
        .await;
    assert_eq!(read(&copy, SUMMARY).await, "1000 500500");
    let sql = "SELECT set_config('log_min_duration_statement', '1s', false)";
    assert_eq!(read(&copy, sql).await, "1s");
    let history = cluster
        .run_command(&["history", "shop", "--since", "2020-01-01T00:00:00Z"])
        .await;
    assert_eq!(history["events"][0]["row_count"], 900, "{history}");
    assert_eq!(history["events"][1]["kind"], "create_table", "{history}");
    cluster.run_command(&["verify", "shop"]).await;

    if path.ends_with("cluster-v1.tar.zst") {
        // In 0.1.0, every URL of a tenant had the same password, and its route in `options`.
        for branch in ["main", "child"] {
            let url = main.url.replace(".shop.main", "");
            test_cluster::connect_client(&format!("{url}?options=-cbunting.route%3Dshop.{branch}"))
                .await;
        }
    } else {
        check_credentials(cluster).await;
    }
    let sql = "SELECT count(rolpassword) FROM pg_authid";
    assert_eq!(
        query_text(&cluster.connect_as_operator(&copy).await, sql).await,
        "0"
    );
    assert_password_is_refused(&main, &copy).await;
    assert_password_is_refused(&copy, &main).await;
    assert_passwords_are_separate(&rotate_passwords(cluster).await).await;
}

/// Returns the stored clusters of format versions 1 and 2, and the later ones.
fn list_fixtures() -> (Vec<PathBuf>, Vec<PathBuf>) {
    let has_prefix = |path: &PathBuf, prefix| {
        path.file_name()
            .unwrap()
            .to_string_lossy()
            .starts_with(prefix)
    };
    let entries = get_fixture_directory().read_dir().unwrap();
    entries
        .map(|entry| entry.unwrap().path())
        .filter(|path| has_prefix(path, "cluster-"))
        .partition(|path| EARLY_PREFIXES.iter().any(|prefix| has_prefix(path, prefix)))
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_clusters_of_format_versions_1_and_2_open_and_restore() {
    let _lock = lock_fixture_ports(EARLY_BASE_PORT).await;
    let (paths, _) = list_fixtures();
    assert!(!paths.is_empty());
    for path in paths {
        let cluster = prepare_cluster(&[]);
        unpack_fixture(&cluster, &path);
        check_fixture(&cluster, &path).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_clusters_of_later_format_versions_open_with_every_feature() {
    let _lock = lock_fixture_ports(BASE_PORT).await;
    if let Ok(version) = std::env::var("BUNTING_TEST_NEW_FIXTURE") {
        write_fixture(&get_fixture_directory().join(format!("cluster-v{version}.tar.zst"))).await;
    }
    let (_, paths) = list_fixtures();
    assert!(!paths.is_empty());
    for path in paths {
        let cluster = prepare_cluster(&[]);
        unpack_fixture(&cluster, &path);
        let drill = cluster.run_command(&["recover", "--drill"]).await;
        assert_eq!(drill["tenant_count"], 2, "{drill}");
        check_fixture(&cluster, &path).await;
        check_features(&cluster).await;
    }
}
