//! A real local cluster for integration tests, driven through the `bunting` binary.
//!
//! ```no_run
//! # async fn example() {
//! use test_cluster::{TestCluster, query_i64};
//!
//! let cluster = TestCluster::builder().with_arguments(["--page-nodes", "2"]).start().await;
//! let main = cluster.create_tenant("shop").await;
//! let client = main.connect_client().await;
//! cluster.kill_node("page-1");
//! assert_eq!(query_i64(&client, "SELECT 1").await, 1);
//! # }
//! ```
//!
//! Methods panic on failure, unless their name starts with `try_`. When a test panics, the tail of
//! each node's log is printed; with `BUNTING_TEST_KEEP=1` the directory is kept too. The processes
//! are stopped even if the test is killed.

mod clock;
mod commands;
mod counters;
mod earlier_release;
mod mounts;
mod nodes;
mod operator;
mod seaweedfs;
mod sql;
pub mod undo;
mod undo_selection;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use local_cluster::{LocalCluster, PortBlock, TemporaryDirectory};
use object_client::ObjectClient;
use pg_installation::{PG_CONFIG_VARIABLE, find_installation, format_path_list};

pub use clock::TestClock;
pub use commands::{Branch, CommandFailure};
pub use earlier_release::{get_earlier_binary_path, get_previous_binary_path};
pub use local_cluster::{NodeState, NodeStatus, ProcessId, Signal};
pub use local_s3::{FaultRule, Method, Statistics};
pub use mounts::{
    can_mount_btrfs, enter_mount_namespace, enter_network_namespace, mount_btrfs, mount_tmpfs,
};
pub use pg_installation::{MajorVersion, get_test_version};
pub use seaweedfs::SeaweedFs;
pub use sql::{
    connect_client, get_postgres_program, query_i64, query_rows, query_text, try_connect,
};
pub use tokio_postgres::Client;

/// Generous, because tests share the machine. A test that passes never waits this long.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOG_TAIL_LINE_COUNT: usize = 40;

#[derive(Default)]
pub struct Builder {
    arguments: Vec<String>,
    environment: BTreeMap<String, String>,
}

impl Builder {
    /// Adds arguments of `bunting up`.
    pub fn with_arguments(mut self, arguments: impl IntoIterator<Item = impl ToString>) -> Self {
        let arguments = arguments.into_iter();
        self.arguments
            .extend(arguments.map(|argument| argument.to_string()));
        self
    }

    /// Sets a variable for every node and command.
    pub fn with_environment(mut self, name: &str, value: impl ToString) -> Self {
        self.environment.insert(name.to_owned(), value.to_string());
        self
    }

    /// Selects `Timeouts::SHORT`. A test whose subject is a timeout's real value must not.
    pub fn with_short_timeouts(self) -> Self {
        let interval = node::Timeouts::SHORT.archive_interval.as_millis();
        let mut builder = self.with_environment("BUNTING_SHORT_TIMEOUTS", true);
        let entry = builder
            .environment
            .entry("BUNTING_ARCHIVE_INTERVAL".to_owned());
        entry.or_insert(format!("{interval}ms"));
        builder
    }

    /// Gives the cluster these versions, instead of only that of [`get_test_version`].
    pub fn with_postgres_versions(self, versions: &[MajorVersion]) -> Self {
        self.with_environment(PG_CONFIG_VARIABLE, format_pg_configs(versions))
    }

    /// Reserves ports and a directory, and starts nothing.
    pub fn prepare(mut self) -> TestCluster {
        if !self.environment.contains_key(PG_CONFIG_VARIABLE) {
            self = self.with_postgres_versions(&[get_test_version()]);
        }
        let binary = get_binary_path();
        TestCluster {
            directory: TemporaryDirectory::create(&binary, &std::env::temp_dir()).unwrap(),
            ports: PortBlock::reserve().unwrap(),
            binary,
            builder: self,
        }
    }

    pub async fn start(self) -> TestCluster {
        let cluster = self.prepare();
        cluster.start_all_nodes().await;
        cluster
    }
}

pub struct TestCluster {
    // Dropped in this order: the nodes stop before their ports are released.
    directory: TemporaryDirectory,
    ports: PortBlock,
    binary: PathBuf,
    builder: Builder,
}

impl TestCluster {
    pub fn builder() -> Builder {
        Builder::default()
    }

    /// Starts a cluster with the default options.
    pub async fn start() -> Self {
        Self::builder().start().await
    }

    /// Selects the binary of later commands, and of the nodes that they start.
    pub fn set_binary(&mut self, binary: PathBuf) {
        self.binary = binary;
    }

    /// The cluster's nodes use ports from here upward. Those from 80 to 98 above it are the test's.
    pub fn get_base_port(&self) -> u16 {
        self.ports.base_port
    }

    /// Returns a directory for the test's own files.
    pub fn get_scratch_directory(&self) -> &Path {
        self.directory.get_path()
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.get_cluster_path()
    }

    /// Gives access to addresses, the API token and the cluster secret.
    pub fn open_local_cluster(&self) -> LocalCluster {
        LocalCluster::open(&self.get_data_directory()).unwrap()
    }

    /// Returns a client of the cluster's object store. Injected faults apply to it too.
    pub fn connect_object_store(&self) -> ObjectClient {
        ObjectClient::new(&self.open_local_cluster().get_object_store_options()).unwrap()
    }

    /// Returns the file that holds the object `key`, in a cluster with one object-store process.
    pub fn get_object_path(&self, key: &str) -> PathBuf {
        local_s3::get_object_path(&self.get_node("object-store").data_dir, key)
    }

    /// Injects faults, given as arguments of `bunting object-store fault`.
    pub async fn inject_faults(&self, arguments: &[&str]) {
        self.run_command(&[&["object-store", "fault"], arguments].concat())
            .await;
    }

    pub async fn clear_faults(&self) {
        self.inject_faults(&["--clear"]).await;
    }

    pub async fn get_object_store_statistics(&self) -> Statistics {
        let admin = self
            .open_local_cluster()
            .connect_object_store_admin()
            .unwrap();
        admin.get_statistics().await.unwrap()
    }

    /// Returns an authenticated request for `path`, such as `/v1/tenants`, to a running controller.
    pub fn build_api_request(&self, method: &str, path: &str) -> reqwest::RequestBuilder {
        let cluster = self.open_local_cluster();
        let url = format!("{}{path}", cluster.get_api_urls()[0]);
        let request = build_http_client().request(method.parse().unwrap(), url);
        request.bearer_auth(cluster.get_api_token())
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let Ok(cluster) = LocalCluster::open(&self.get_data_directory()) else {
            return;
        };
        if !std::thread::panicking() {
            return;
        }
        for node in cluster.get_status() {
            let tail = cluster.read_log_tail(&node.name, LOG_TAIL_LINE_COUNT);
            eprintln!("--- {} ({:?}) ---\n{tail}", node.name, node.state);
        }
        if std::env::var_os("BUNTING_TEST_KEEP").is_some() && self.directory.keep_files().is_ok() {
            eprintln!("kept {}", self.directory.get_path().display());
        }
    }
}

/// Returns `BUNTING_TEST_BINARY`, or else the binary that Cargo built for this test.
pub fn get_binary_path() -> PathBuf {
    let names = [
        "BUNTING_TEST_BINARY",
        "NEXTEST_BIN_EXE_bunting",
        "CARGO_BIN_EXE_bunting",
    ];
    let path = names.into_iter().find_map(std::env::var_os);
    path.expect("run this test through Cargo, or set BUNTING_TEST_BINARY")
        .into()
}

/// Returns the value of `BUNTING_PG_CONFIG` that selects `versions`.
pub fn format_pg_configs(versions: &[MajorVersion]) -> String {
    let find_path = |&version| find_installation(&[], Some(version)).unwrap().pg_config;
    format_path_list(&versions.iter().map(find_path).collect::<Vec<_>>())
}

fn build_http_client() -> reqwest::Client {
    let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
    builder.build().unwrap()
}

/// Polls `is_met` until it returns true. Panics after [`WAIT_TIMEOUT`], naming `condition`.
pub async fn wait_until(condition: &str, mut is_met: impl AsyncFnMut() -> bool) {
    wait_for_value(condition, WAIT_TIMEOUT, async || {
        is_met().await.then_some(())
    })
    .await;
}

/// Polls `get_value` until it returns `Some`. Panics after `timeout`, naming `condition`.
pub async fn wait_for_value<T>(
    condition: &str,
    timeout: Duration,
    mut get_value: impl AsyncFnMut() -> Option<T>,
) -> T {
    let deadline = Instant::now() + timeout;
    loop {
        match tokio::time::timeout_at(deadline.into(), get_value()).await {
            Ok(Some(value)) => return value,
            Ok(None) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            _ => panic!("timed out after {timeout:?} waiting until {condition}"),
        }
    }
}

/// Returns the current time, truncated to the microseconds that commit timestamps have.
pub fn get_current_time() -> jiff::Timestamp {
    jiff::Timestamp::from_microsecond(jiff::Timestamp::now().as_microsecond()).unwrap()
}

/// Returns the paths of a new certificate for 127.0.0.1 and of its key.
pub fn create_certificate(directory: &Path) -> [String; 2] {
    let directory = directory.display();
    let [certificate, key] =
        ["certificate.pem", "key.pem"].map(|name| format!("{directory}/{name}"));
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(&certificate, certified.cert.pem()).unwrap();
    std::fs::write(&key, certified.signing_key.serialize_pem()).unwrap();
    [certificate, key]
}

/// Returns the `SET` after which a worker runs every query that is parallel safe.
pub fn get_parallel_mode_statement() -> &'static str {
    match get_test_version() {
        pg_installation::MajorVersion::V15 => "SET force_parallel_mode = on",
        pg_installation::MajorVersion::V18 => "SET debug_parallel_query = on",
    }
}
