//! The options of `bunting up`, and the nodes, ports and secrets derived from them.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use object_client::ObjectStoreOptions;
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

use crate::Error;

const FORMAT_VERSION: u32 = 1;
const DEFAULT_BASE_PORT: u16 = 5500;
const DEFAULT_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
const NODE_COUNT_MAX: i64 = 200;
const SECRET_LENGTH: usize = 40;

/// What a new cluster consists of. An existing cluster keeps its stored options.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct ClusterOptions {
    /// The first port, which the first proxy gets; other nodes get those above it [default: 5500]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
    /// How far back a restore can go, such as 7d or 90s [default: 7d]
    #[arg(long, value_name = "DURATION", value_parser = parse_retention)]
    pub retention: Option<Duration>,
    /// Number of log nodes [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(3..=NODE_COUNT_MAX))]
    pub log_nodes: Option<u16>,
    /// Number of page nodes [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=NODE_COUNT_MAX))]
    pub page_nodes: Option<u16>,
    /// Number of compute hosts [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=NODE_COUNT_MAX))]
    pub compute_hosts: Option<u16>,
    /// Number of controllers [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=NODE_COUNT_MAX))]
    pub controllers: Option<u16>,
    /// Number of proxies [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=NODE_COUNT_MAX))]
    pub proxies: Option<u16>,
    /// Number of processes that the object store's keys are partitioned over [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=NODE_COUNT_MAX))]
    pub object_stores: Option<u16>,
    /// Number of failure zones, to which each role's nodes are assigned in turn [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=NODE_COUNT_MAX))]
    pub zones: Option<u16>,
    /// The pg_config of a PostgreSQL installation; repeat for each major version [default: all found]
    #[arg(long, value_name = "PATH", value_delimiter = ',', value_parser = |text: &str| std::path::absolute(text.trim()))]
    #[serde(with = "path_list")]
    pub pg_config: Vec<PathBuf>,
    /// Use this S3 service instead of a local object store. Reads BUNTING_S3_ACCESS_KEY_ID and
    /// BUNTING_S3_SECRET_ACCESS_KEY, and optionally BUNTING_S3_BUCKET and BUNTING_S3_REGION
    #[arg(long, value_name = "URL", conflicts_with = "object_stores")]
    pub s3_endpoint: Option<String>,
    /// Also start a backup node, and a second local object store for it. An existing cluster gets them too
    #[arg(long)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub backup: bool,
}

/// Stores paths as one string, which may be null.
mod path_list {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use std::path::PathBuf;

    pub fn serialize<S: Serializer>(paths: &[PathBuf], serializer: S) -> Result<S::Ok, S::Error> {
        let text = (!paths.is_empty()).then(|| pg_installation::format_path_list(paths));
        text.serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<PathBuf>, D::Error> {
        let text = Option::<String>::deserialize(deserializer)?;
        Ok(pg_installation::parse_path_list(&text.unwrap_or_default()))
    }
}

fn parse_retention(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        Ok(Duration::ZERO) => Err("the retention must be longer than zero".to_owned()),
        result => result.map_err(|error| error.to_string()),
    }
}

/// In the order in which nodes get their ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Proxy,
    Controller,
    #[value(skip)]
    ObjectStore,
    LogNode,
    PageNode,
    ComputeHost,
    #[value(skip)]
    BackupStore,
    BackupNode,
}

impl Role {
    /// Returns the role's subcommand.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Proxy => "proxy",
            Self::Controller => "controller",
            Self::ObjectStore | Self::BackupStore => "object-store",
            Self::LogNode => "log-node",
            Self::PageNode => "page-node",
            Self::ComputeHost => "compute-host",
            Self::BackupNode => "backup-node",
        }
    }

    pub fn is_store(self) -> bool {
        matches!(self, Self::ObjectStore | Self::BackupStore)
    }

    fn format_node_name(self, number: usize) -> String {
        match self {
            Self::ObjectStore if number == 1 => "object-store".to_owned(),
            Self::BackupStore if number == 1 => "backup-store".to_owned(),
            Self::BackupStore => format!("backup-store-{number}"),
            Self::BackupNode => format!("backup-{number}"),
            Self::LogNode => format!("log-{number}"),
            Self::PageNode => format!("page-{number}"),
            Self::ComputeHost => format!("compute-{number}"),
            _ => format!("{}-{number}", self.get_name()),
        }
    }

    /// A proxy or controller has a client port, then every role but the object store has a port
    /// for other nodes and one for metrics.
    fn get_port_count(self) -> u16 {
        match self {
            Self::ObjectStore | Self::BackupStore => 1,
            Self::LogNode | Self::PageNode | Self::ComputeHost | Self::BackupNode => 2,
            Self::Proxy | Self::Controller => 3,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeConfiguration {
    pub name: String,
    pub role: Role,
    pub zone: String,
    first_port: u16,
}

impl NodeConfiguration {
    pub(crate) fn get_ports(&self) -> std::ops::Range<u16> {
        self.first_port..self.first_port + self.role.get_port_count()
    }

    pub fn get_client_address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.first_port).into()
    }

    /// Returns the address that serves other nodes.
    pub fn get_internal_address(&self) -> SocketAddr {
        let port = self.first_port + self.role.get_port_count().saturating_sub(2);
        (Ipv4Addr::LOCALHOST, port).into()
    }

    /// Returns the address that serves `/metrics` and `/health`.
    pub fn get_metrics_address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.get_ports().end - 1).into()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ObjectStoreConfiguration {
    pub endpoints: Vec<String>,
    pub bucket: String,
    pub region: String,
    pub access_key_id: String,
    pub secret_access_key: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Configuration {
    format_version: u32,
    pub options: ClusterOptions,
    pub nodes: Vec<NodeConfiguration>,
    pub api_token: String,
    pub cluster_secret: String,
    pub object_store: ObjectStoreConfiguration,
    /// The `BUNTING_*` variables at creation, so that a restarted node keeps its settings.
    pub environment: BTreeMap<String, String>,
}

impl Configuration {
    pub fn new(
        options: ClusterOptions,
        environment: BTreeMap<String, String>,
    ) -> Result<Self, Error> {
        let local_store_count = match options.s3_endpoint {
            Some(_) => 0,
            None => options.object_stores.unwrap_or(1),
        };
        let node_counts = [
            (Role::Proxy, options.proxies.unwrap_or(1)),
            (Role::Controller, options.controllers.unwrap_or(1)),
            (Role::ObjectStore, local_store_count),
            (Role::LogNode, options.log_nodes.unwrap_or(3)),
            (Role::PageNode, options.page_nodes.unwrap_or(1)),
            (Role::ComputeHost, options.compute_hosts.unwrap_or(1)),
        ];
        let mut configuration = Self {
            format_version: FORMAT_VERSION,
            nodes: Vec::new(),
            api_token: generate_secret(),
            cluster_secret: generate_secret(),
            object_store: configure_object_store(options.s3_endpoint.as_deref(), &environment)?,
            options,
            environment,
        };
        for (role, node_count) in node_counts {
            for _ in 0..node_count {
                configuration.add_node(role)?;
            }
        }
        if configuration.options.backup {
            configuration.add_backup_node()?;
        }
        Ok(configuration)
    }

    /// Returns the new nodes. The first call also adds as many stores as the primary has partitions.
    pub fn add_backup_node(&mut self) -> Result<Vec<NodeConfiguration>, Error> {
        self.options.backup = true;
        let stores = self.find_nodes(Role::BackupStore).count()..self.object_store.endpoints.len();
        let roles = stores.map(|_| Role::BackupStore).chain([Role::BackupNode]);
        roles.map(|role| self.add_node(role)).collect()
    }

    pub fn list_backup_endpoints(&self) -> Vec<String> {
        let stores = self.find_nodes(Role::BackupStore);
        Vec::from_iter(stores.map(|node| format!("http://{}", node.get_client_address())))
    }

    pub fn parse(content: &[u8]) -> anyhow::Result<Self> {
        let configuration: Self = serde_json::from_slice(content)?;
        let version = configuration.format_version;
        anyhow::ensure!(
            version == FORMAT_VERSION,
            "unknown format_version {version}"
        );
        Ok(configuration)
    }

    pub fn add_node(&mut self, role: Role) -> Result<NodeConfiguration, Error> {
        let base_port = self.options.base_port.unwrap_or(DEFAULT_BASE_PORT);
        let first_port = self
            .nodes
            .last()
            .map_or(base_port, |node| node.get_ports().end);
        if first_port.checked_add(role.get_port_count()).is_none() {
            return Err(Error::InvalidValue(format!(
                "--base-port {base_port} leaves too few ports for the cluster's nodes"
            )));
        }
        let index = self.find_nodes(role).count();
        let node = NodeConfiguration {
            name: role.format_node_name(index + 1),
            role,
            zone: format!(
                "zone-{}",
                index % usize::from(self.options.zones.unwrap_or(1)) + 1
            ),
            first_port,
        };
        if role == Role::ObjectStore {
            let endpoint = format!("http://{}", node.get_client_address());
            self.object_store.endpoints.push(endpoint);
        }
        self.nodes.push(node.clone());
        Ok(node)
    }

    pub fn find_nodes(&self, role: Role) -> impl Iterator<Item = &NodeConfiguration> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn get_retention(&self) -> Duration {
        self.options.retention.unwrap_or(DEFAULT_RETENTION)
    }
}

fn configure_object_store(
    external_endpoint: Option<&str>,
    environment: &BTreeMap<String, String>,
) -> Result<ObjectStoreConfiguration, Error> {
    let defaults = ObjectStoreOptions::new(Vec::new(), "bunting", &generate_secret());
    let mut store = ObjectStoreConfiguration {
        endpoints: defaults.endpoints,
        bucket: defaults.bucket,
        region: defaults.region,
        access_key_id: defaults.access_key_id,
        secret_access_key: defaults.secret_access_key,
    };
    if let Some(endpoint) = external_endpoint {
        let get_variable = |name: &str| {
            let value = environment.get(name).cloned();
            value.ok_or_else(|| Error::InvalidValue(format!("--s3-endpoint needs {name}")))
        };
        store.endpoints.push(endpoint.to_owned());
        store.access_key_id = get_variable("BUNTING_S3_ACCESS_KEY_ID")?;
        store.secret_access_key = get_variable("BUNTING_S3_SECRET_ACCESS_KEY")?;
        store.bucket = get_variable("BUNTING_S3_BUCKET").unwrap_or(store.bucket);
        store.region = get_variable("BUNTING_S3_REGION").unwrap_or(store.region);
    }
    Ok(store)
}

pub(crate) fn generate_secret() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), SECRET_LENGTH)
}
