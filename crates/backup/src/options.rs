//! The flags of `bunting backup-node`.

use node::NodeOptions;
use object_client::ObjectStoreOptions;
use std::time::Duration;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,
    /// URL of the backup's S3 service. Several URLs partition the keys; never change their number or order
    #[arg(
        long,
        env = "BUNTING_BACKUP_S3_ENDPOINT",
        value_name = "URL",
        value_delimiter = ',',
        required = true
    )]
    backup_s3_endpoint: Vec<String>,
    /// The backup bucket [default: the name of --s3-bucket]
    #[arg(long, env = "BUNTING_BACKUP_S3_BUCKET", value_name = "BUCKET")]
    backup_s3_bucket: Option<String>,
    /// The backup's region, for request signatures [default: that of --s3-region]
    #[arg(long, env = "BUNTING_BACKUP_S3_REGION", value_name = "REGION")]
    backup_s3_region: Option<String>,
    /// The backup's S3 access key ID
    #[arg(long, env = "BUNTING_BACKUP_S3_ACCESS_KEY_ID", value_name = "ID")]
    backup_s3_access_key_id: Option<String>,
    /// The backup's S3 secret access key
    #[arg(
        long,
        env = "BUNTING_BACKUP_S3_SECRET_ACCESS_KEY",
        value_name = "KEY",
        hide_env_values = true,
        required_unless_present = "backup_s3_credentials_command",
        requires = "backup_s3_access_key_id"
    )]
    backup_s3_secret_access_key: Option<String>,
    /// Instead of a key, a shell command that prints temporary credentials for the backup
    #[arg(
        long,
        env = "BUNTING_BACKUP_S3_CREDENTIALS_COMMAND",
        value_name = "COMMAND",
        hide_env_values = true,
        conflicts_with = "backup_s3_access_key_id"
    )]
    backup_s3_credentials_command: Option<String>,
    /// How long log waits for the archive before it is read from the log nodes. The lag exceeds it by
    /// about a second. Below their --archive-interval, it costs one upload for each active log in this time
    #[arg(long, env = "BUNTING_BACKUP_LOG_DELAY", default_value = "12s", value_name = "DURATION", value_parser = parse_interval)]
    pub log_delay: Duration,
    /// The time between two copies of changed layers. The log and the catalog are copied at once
    #[arg(long, env = "BUNTING_BACKUP_LAYER_INTERVAL", default_value = "1m", value_name = "DURATION", value_parser = parse_interval)]
    pub layer_interval: Duration,
    /// How long the backup keeps what the primary no longer needs
    #[arg(long, env = "BUNTING_BACKUP_DELETION_DELAY", default_value = "3d", value_name = "DURATION", value_parser = parse_interval)]
    pub deletion_delay: Duration,
}

impl Options {
    /// The backup shares the primary's addressing style and layout, and none of its credentials.
    pub fn build_backup_store(&self) -> ObjectStoreOptions {
        let (own, primary) = (self.clone(), self.node.object_store.clone());
        ObjectStoreOptions {
            endpoints: own.backup_s3_endpoint,
            bucket: own.backup_s3_bucket.unwrap_or(primary.bucket),
            region: own.backup_s3_region.unwrap_or(primary.region),
            access_key_id: own.backup_s3_access_key_id.unwrap_or_default(),
            secret_access_key: own.backup_s3_secret_access_key.unwrap_or_default(),
            credentials_command: own.backup_s3_credentials_command,
            ..primary
        }
    }
}

fn parse_interval(text: &str) -> anyhow::Result<Duration> {
    types::check_duration_units(text).map_err(anyhow::Error::msg)?;
    let interval = humantime::parse_duration(text)?;
    let range = Duration::from_secs(1)..=Duration::from_secs(3650 * 24 * 3600);
    anyhow::ensure!(range.contains(&interval), "it must be from 1s to 3650d");
    Ok(interval)
}
