//! The flags of a command that calls the REST API, by default that of the local cluster.

use crate::DataDirectory;
use api_client::{ApiOptions, Service};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ServiceOptions {
    #[command(flatten)]
    pub api: ApiOptions,
    #[command(flatten)]
    pub directory: DataDirectory,
}

impl ServiceOptions {
    /// Returns false if the service is the local cluster.
    pub fn has_api_url(&self) -> bool {
        !self.api.list_urls().is_empty()
    }

    pub fn connect_service(&self) -> anyhow::Result<Service> {
        self.api.connect_service(|| {
            let cluster = self.directory.open_cluster()?;
            Ok((cluster.get_api_urls(), cluster.get_api_token().to_owned()))
        })
    }
}
