use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::{ClientOptions, ObjectStore, RetryConfig};

use crate::{Error, Result};

const DEFAULT_BUCKET: &str = "bunting";
const DEFAULT_REGION: &str = "us-east-1";
const DEFAULT_HEDGE_DELAY: Duration = Duration::from_millis(40);

/// How to reach the object store. The endpoint and the credentials are always explicit.
#[derive(Clone, clap::Args)]
pub struct ObjectStoreOptions {
    /// URL of the S3 service. Several URLs partition the keys; never change their number or order
    #[arg(
        long = "s3-endpoint",
        env = "BUNTING_S3_ENDPOINT",
        value_name = "URL",
        value_delimiter = ',',
        required = true
    )]
    pub endpoints: Vec<String>,
    /// Bucket that holds the cluster's objects
    #[arg(long = "s3-bucket", env = "BUNTING_S3_BUCKET", default_value = DEFAULT_BUCKET)]
    pub bucket: String,
    /// Region for request signatures
    #[arg(long = "s3-region", env = "BUNTING_S3_REGION", default_value = DEFAULT_REGION)]
    pub region: String,
    /// S3 access key ID
    #[arg(long = "s3-access-key-id", env = "BUNTING_S3_ACCESS_KEY_ID")]
    pub access_key_id: String,
    /// S3 secret access key
    #[arg(
        long = "s3-secret-access-key",
        env = "BUNTING_S3_SECRET_ACCESS_KEY",
        hide_env_values = true
    )]
    pub secret_access_key: String,
    /// Allow an http:// endpoint outside loopback. Tenants' data and passwords then travel in cleartext
    #[arg(long = "s3-allow-cleartext", env = "BUNTING_S3_ALLOW_CLEARTEXT")]
    pub allows_cleartext: bool,
    /// Time after which a slow request is sent a second time; 0s disables hedging
    #[arg(
        long = "s3-hedge-delay",
        env = "BUNTING_S3_HEDGE_DELAY",
        value_parser = humantime::parse_duration,
        default_value = "40ms"
    )]
    pub hedge_delay: Duration,
}

impl ObjectStoreOptions {
    /// Options with the default bucket, region and hedge delay.
    pub fn new(endpoints: Vec<String>, access_key_id: &str, secret_access_key: &str) -> Self {
        Self {
            endpoints,
            bucket: DEFAULT_BUCKET.to_owned(),
            region: DEFAULT_REGION.to_owned(),
            access_key_id: access_key_id.to_owned(),
            secret_access_key: secret_access_key.to_owned(),
            allows_cleartext: false,
            hedge_delay: DEFAULT_HEDGE_DELAY,
        }
    }

    pub(crate) fn build_stores(&self) -> Result<Vec<Arc<dyn ObjectStore>>> {
        if self.endpoints.is_empty()
            || self.access_key_id.is_empty()
            || self.secret_access_key.is_empty()
        {
            return Err(Error::Configuration(
                "--s3-endpoint, --s3-access-key-id and --s3-secret-access-key must not be empty"
                    .to_owned(),
            ));
        }
        let endpoints = self.endpoints.iter();
        endpoints.map(|url| self.build_store(url)).collect()
    }

    fn build_store(&self, endpoint: &str) -> Result<Arc<dyn ObjectStore>> {
        let is_plain_http = endpoint.starts_with("http://");
        if !is_plain_http && !endpoint.starts_with("https://") {
            return Err(Error::Configuration(format!(
                "--s3-endpoint {endpoint:?} must start with http:// or https://"
            )));
        }
        if is_cleartext_outside_loopback(endpoint) && !self.allows_cleartext {
            return Err(Error::Configuration(format!(
                "--s3-endpoint {endpoint:?} is not a loopback address: use https://, or set --s3-allow-cleartext"
            )));
        }
        let mut client_options = ClientOptions::new()
            .with_allow_http(is_plain_http)
            .with_no_system_certificates(is_plain_http)
            .with_timeout_disabled();
        if is_loopback(endpoint) {
            // The HTTP client obeys `HTTP_PROXY` even for loopback. `object_store` can only turn
            // that off with an explicit proxy, from which every loopback host is excluded.
            client_options = client_options
                .with_proxy_url(endpoint)
                .with_proxy_excludes("localhost,127.0.0.0/8,::1");
        }
        // Retries happen in this crate, which must see the outcome of every attempt: a hidden
        // retry would turn a successful conditional write into a conflict.
        let no_retries = RetryConfig {
            max_retries: 0,
            ..RetryConfig::default()
        };
        let store = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_bucket_name(&self.bucket)
            .with_region(&self.region)
            .with_access_key_id(&self.access_key_id)
            .with_secret_access_key(&self.secret_access_key)
            .with_client_options(client_options)
            .with_retry(no_retries)
            // The store verifies a CRC of each upload, which is much cheaper than SHA-256.
            .with_unsigned_payload(true)
            .with_checksum_algorithm(Checksum::CRC64NVME)
            .build()
            .map_err(|error| Error::Configuration(error.to_string()))?;
        Ok(Arc::new(store))
    }
}

/// Returns whether `url` is an `http://` URL of a host other than this machine's loopback.
pub fn is_cleartext_outside_loopback(url: &str) -> bool {
    url::Url::parse(url).is_ok_and(|parsed| parsed.scheme() == "http") && !is_loopback(url)
}

fn is_loopback(url: &str) -> bool {
    url::Url::parse(url).is_ok_and(|url| match url.host() {
        Some(url::Host::Ipv4(address)) => address.is_loopback(),
        Some(url::Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(url::Host::Domain("localhost")),
    })
}

impl fmt::Debug for ObjectStoreOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ObjectStoreOptions")
            .field("endpoints", &self.endpoints)
            .field("bucket", &self.bucket)
            .finish_non_exhaustive()
    }
}
