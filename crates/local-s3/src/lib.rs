//! An S3-compatible object store on a local disk, with injected latency and faults.
//!
//! It implements the calls that Bunting uses: GetObject, HeadObject, PutObject with preconditions,
//! ListObjectsV2, DeleteObject and DeleteObjects, on one bucket with path-style addresses.

mod admin;
mod bandwidth;
mod directory_index;
mod error;
mod faults;
mod listing;
mod operation;
mod response;
mod server;
mod signature;
mod statistics;
mod storage;
mod writeback;

use std::net::SocketAddr;
use std::path::PathBuf;

pub use admin::AdminClient;
pub use faults::{FaultRule, Method};
pub use server::Server;
pub use statistics::{RequestCounter, Statistics};
pub use storage::get_object_path;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Options {
    /// The IP:PORT that serves the S3 API
    #[arg(long, env = "BUNTING_LISTEN")]
    pub listen: SocketAddr,
    /// The directory that holds the objects
    #[arg(long = "data-dir", env = "BUNTING_NODE_DATA_DIR")]
    pub data_directory: PathBuf,
    /// The name of the only bucket
    #[arg(
        long = "s3-bucket",
        env = "BUNTING_S3_BUCKET",
        default_value = "bunting"
    )]
    pub bucket: String,
    /// The access key ID that clients must present
    #[arg(long = "s3-access-key-id", env = "BUNTING_S3_ACCESS_KEY_ID")]
    pub access_key_id: String,
    /// The secret that clients must sign their requests with
    #[arg(
        long = "s3-secret-access-key",
        env = "BUNTING_S3_SECRET_ACCESS_KEY",
        hide_env_values = true
    )]
    pub secret_access_key: String,
}

/// Serves until the process ends. Every acknowledged write is durable, so no drain is needed.
pub async fn run_server(options: Options) -> anyhow::Result<()> {
    let _ignored_hangups = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup())?;
    Server::bind(options)?.serve_requests().await
}
