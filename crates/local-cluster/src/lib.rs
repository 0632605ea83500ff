//! A cluster on one machine: each node is its own process on loopback.
//!
//! Layout of the cluster's directory:
//!
//! | Path | Content |
//! |---|---|
//! | `cluster.json` | Nodes, ports and secrets; readable by its owner only |
//! | `NAME/` | A node's data directory |
//! | `logs/NAME.log`, `run/NAME.json` | A node's output and process ID, which outlive a wiped disk |

mod configuration;
mod launch;
mod metrics;
mod ports;
mod process;
mod readiness;
mod recovery;
mod service_options;
mod stop;
mod temporary;

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use object_client::ObjectStoreOptions;
use serde::{Deserialize, Serialize};

pub use configuration::{ClusterOptions, NodeConfiguration, Role};
pub use launch::Launcher;
pub use ports::PortBlock;
pub use process::{NodeState, ProcessId, find_descendants};
pub use recovery::LocalRecovery;
pub use rustix::process::Signal;
pub use service_options::ServiceOptions;
pub use stop::{find_postgres_processes, kill_processes};
pub use temporary::TemporaryDirectory;

use configuration::Configuration;

const CONFIGURATION_FILE: &str = "cluster.json";

/// Failures that a user can correct. Find them with `anyhow::Error::downcast_ref`.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("no local cluster in {0}: run `bunting up`, or set BUNTING_DATA_DIR")]
    NoCluster(PathBuf),
    #[error("node {name:?} does not exist; the nodes are {known_names}")]
    UnknownNode { name: String, known_names: String },
    #[error("node {name} is already running with pid {pid}")]
    AlreadyRunning { name: String, pid: i32 },
    #[error("port {port}, which {name} needs, is in use: {advice}")]
    PortInUse {
        port: u16,
        name: String,
        advice: &'static str,
    },
    #[error("{0}")]
    InvalidValue(String),
}

#[derive(Clone, Debug, clap::Args)]
pub struct DataDirectory {
    /// The local cluster's directory
    #[arg(
        long = "data-dir",
        global = true,
        env = "BUNTING_DATA_DIR",
        value_name = "DIR",
        default_value = ".bunting"
    )]
    pub data_directory: PathBuf,
}

impl DataDirectory {
    pub fn open_cluster(&self) -> anyhow::Result<LocalCluster> {
        LocalCluster::open(&self.data_directory)
    }
}

/// The stored description of a local cluster, whether or not it runs.
#[derive(Clone)]
pub struct LocalCluster {
    directory: PathBuf,
    configuration: Configuration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    pub state: NodeState,
    pub pid: Option<i32>,
    /// Where the node's clients connect: PostgreSQL for a proxy, HTTP for a controller.
    pub address: String,
    #[serde(serialize_with = "serialize_path")]
    pub data_dir: PathBuf,
    #[serde(serialize_with = "serialize_path")]
    pub log_file: PathBuf,
    pub metrics_url: String,
}

/// Replaces the bytes that are not UTF-8, which JSON cannot hold.
fn serialize_path<S: serde::Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&path.display())
}

impl LocalCluster {
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(CONFIGURATION_FILE);
        let content = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(Error::NoCluster(directory.to_owned()).into());
            }
            result => result.map_err(anyhow::Error::from),
        };
        let configuration = content.and_then(|content| Configuration::parse(&content));
        Ok(Self {
            configuration: configuration
                .with_context(|| format!("cannot read {}", path.display()))?,
            directory: directory.canonicalize()?,
        })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_nodes(&self) -> &[NodeConfiguration] {
        &self.configuration.nodes
    }

    pub fn get_node(&self, name: &str) -> Result<&NodeConfiguration, Error> {
        let mut nodes = self.get_nodes().iter();
        nodes.find(|node| node.name == name).ok_or_else(|| {
            let names: Vec<_> = self.get_nodes().iter().map(|node| &*node.name).collect();
            Error::UnknownNode {
                name: name.to_owned(),
                known_names: names.join(", "),
            }
        })
    }

    /// Returns the base URL of each controller, running ones first.
    pub fn get_api_urls(&self) -> Vec<String> {
        let mut controllers: Vec<_> = self.configuration.find_nodes(Role::Controller).collect();
        controllers.sort_by_cached_key(|node| self.get_node_status(node).state != NodeState::Up);
        controllers
            .iter()
            .map(|node| self.format_api_url(node))
            .collect()
    }

    fn format_api_url(&self, controller: &NodeConfiguration) -> String {
        let has_tls = self
            .configuration
            .environment
            .contains_key("BUNTING_TLS_CERTIFICATE");
        let scheme = if has_tls { "https" } else { "http" };
        format!("{scheme}://{}", controller.get_client_address())
    }

    /// Returns the options that the cluster was created with.
    pub fn get_options(&self) -> &ClusterOptions {
        &self.configuration.options
    }

    pub fn get_api_token(&self) -> &str {
        &self.configuration.api_token
    }

    pub fn get_cluster_secret(&self) -> &str {
        &self.configuration.cluster_secret
    }

    pub fn get_object_store_options(&self) -> ObjectStoreOptions {
        let store = &self.configuration.object_store;
        let (key_id, secret) = (&store.access_key_id, &store.secret_access_key);
        ObjectStoreOptions {
            bucket: store.bucket.clone(),
            region: store.region.clone(),
            ..ObjectStoreOptions::new(store.endpoints.clone(), key_id, secret)
        }
    }

    /// Has no endpoint if the cluster has no backup.
    pub fn get_backup_store_options(&self) -> ObjectStoreOptions {
        ObjectStoreOptions {
            endpoints: self.configuration.list_backup_endpoints(),
            ..self.get_object_store_options()
        }
    }

    pub fn connect_object_store_admin(&self) -> anyhow::Result<local_s3::AdminClient> {
        if self.configuration.find_nodes(Role::ObjectStore).count() == 0 {
            let message = "this cluster uses an external object store".to_owned();
            return Err(Error::InvalidValue(message).into());
        }
        let store = &self.configuration.object_store;
        local_s3::AdminClient::new(store.endpoints.clone(), &store.secret_access_key)
    }

    pub fn get_status(&self) -> Vec<NodeStatus> {
        let nodes = self.get_nodes().iter();
        nodes.map(|node| self.get_node_status(node)).collect()
    }

    pub fn get_node_status(&self, node: &NodeConfiguration) -> NodeStatus {
        let process = self.find_process(&node.name);
        NodeStatus {
            name: node.name.clone(),
            role: node.role,
            state: process.map_or(NodeState::Down, ProcessId::get_state),
            pid: process.map(|process| process.pid),
            address: node.get_client_address().to_string(),
            data_dir: self.directory.join(&node.name),
            log_file: self.get_log_path(&node.name),
            metrics_url: format!("http://{}/metrics", node.get_metrics_address()),
        }
    }

    /// Returns the process of the node `name`, unless it has exited.
    pub fn find_process(&self, name: &str) -> Option<ProcessId> {
        let content = std::fs::read(self.get_process_path(name)).ok()?;
        let process: ProcessId = serde_json::from_slice(&content).ok()?;
        process.is_alive().then_some(process)
    }

    /// Returns the last `line_count` lines that the node `name` logged.
    pub fn read_log_tail(&self, name: &str, line_count: usize) -> String {
        let content = std::fs::read(self.get_log_path(name)).unwrap_or_default();
        let content = String::from_utf8_lossy(&content);
        let mut lines: Vec<_> = content.lines().rev().take(line_count).collect();
        lines.reverse();
        lines.join("\n")
    }

    fn get_log_path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("logs/{name}.log"))
    }

    fn get_process_path(&self, name: &str) -> PathBuf {
        self.directory.join(format!("run/{name}.json"))
    }

    fn save_configuration(&self) -> anyhow::Result<()> {
        let path = self.directory.join(CONFIGURATION_FILE);
        let file = replace_file(&path, &self.configuration)?;
        file.sync_all()?;
        Ok(File::open(&self.directory)?.sync_all()?)
    }
}

/// Atomically replaces `path` with `value` as JSON, readable by its owner only.
fn replace_file(path: &Path, value: &impl Serialize) -> anyhow::Result<File> {
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().context("no parent")?)?;
        file.write_all(&serde_json::to_vec_pretty(value)?)?;
        anyhow::Ok(file.persist(path)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Excludes other commands that start or stop nodes in `directory` until the result is dropped.
fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let file = File::open(directory).and_then(|file| file.lock().map(|()| file));
    file.with_context(|| format!("cannot lock {}", directory.display()))
}
