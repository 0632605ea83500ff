//! The flags of every server role.

use crate::LogFormat;
use object_client::ObjectStoreOptions;
use std::{convert::Infallible, fmt, net::SocketAddr, path::PathBuf, str::FromStr};

const NAME_BYTES_MAX: usize = 63;

#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// This node's name, unique in the cluster
    #[arg(long, env = "BUNTING_NAME", value_parser = parse_name)]
    pub name: String,
    /// The IP:PORT on which this node serves other nodes
    #[arg(long, env = "BUNTING_LISTEN")]
    pub listen: SocketAddr,
    /// The HOST:PORT at which other nodes reach this one [default: --listen]
    #[arg(long, env = "BUNTING_ADVERTISE")]
    pub advertise: Option<String>,
    /// This node's own directory
    #[arg(long = "data-dir", env = "BUNTING_NODE_DATA_DIR")]
    pub data_directory: PathBuf,
    /// The failure zone; a log's members are placed in different zones
    #[arg(long, env = "BUNTING_ZONE", default_value = "default")]
    pub zone: String,
    /// Equal for a compute host and the proxy beside it [default: the host of --advertise]
    #[arg(long, env = "BUNTING_MACHINE")]
    pub machine: Option<String>,
    /// The IP:PORT that serves /metrics and /health over HTTP
    #[arg(long, env = "BUNTING_METRICS_LISTEN")]
    pub metrics_listen: Option<SocketAddr>,
    /// The random secret, at least 16 bytes, that authenticates and encrypts traffic between nodes
    #[arg(long, env = "BUNTING_CLUSTER_SECRET", hide_env_values = true)]
    pub cluster_secret: Secret,
    /// Another secret that peers may use, while the cluster secret is rotated
    #[arg(long, env = "BUNTING_ACCEPTED_CLUSTER_SECRET", hide_env_values = true)]
    pub accepted_cluster_secret: Option<Secret>,
    /// Use TLS between nodes on loopback too, as on every other address. It is off because it costs
    /// CPU time; turn it on to test or measure the path between machines on one (journal/socket-passing.md)
    #[arg(long, env = "BUNTING_ENCRYPT_LOOPBACK")]
    pub encrypt_loopback: bool,
    /// Use `Timeouts::SHORT`, which saves a scenario test 10 to 20 s (journal/test-loop.md). It is off
    /// because those values allow for no real object store's delays
    #[arg(long, env = "BUNTING_SHORT_TIMEOUTS", hide = true)]
    pub short_timeouts: bool,
    /// The format of the log on stderr; BUNTING_LOG sets its level
    #[arg(long, env = "BUNTING_LOG_FORMAT", default_value = "text")]
    pub log_format: LogFormat,
    #[command(flatten)]
    pub object_store: ObjectStoreOptions,
}

impl NodeOptions {
    /// Returns the cluster secret, and the accepted one. An empty variable counts as unset.
    pub fn get_secrets(&self) -> (&str, Option<&str>) {
        let accepted = self
            .accepted_cluster_secret
            .as_ref()
            .map(Secret::expose_value);
        (
            self.cluster_secret.expose_value(),
            accepted.filter(|secret| !secret.is_empty()),
        )
    }
}

/// A string that `Debug` does not print.
#[derive(Clone)]
pub struct Secret(String);

impl Secret {
    pub fn expose_value(&self) -> &str {
        &self.0
    }
}

impl FromStr for Secret {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(Self(text.to_owned()))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}

/// Checks the name of a node, tenant or branch. A valid name needs no quoting in an object key,
/// a URL or a shell command.
pub fn parse_name(text: &str) -> Result<String, String> {
    let is_valid = text.len() <= NAME_BYTES_MAX
        && text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    if is_valid {
        Ok(text.to_owned())
    } else {
        Err(format!(
            "invalid name {:?}: use 1 to {NAME_BYTES_MAX} ASCII letters, digits, '-' or '_', \
         starting with a letter or digit",
            text.chars().take(2 * NAME_BYTES_MAX).collect::<String>()
        ))
    }
}
