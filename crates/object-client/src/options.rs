use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{
    AmazonS3, AmazonS3Builder, AwsCredential, AwsCredentialProvider, Checksum,
};
use object_store::{ClientOptions, ObjectStore, RetryConfig, StaticCredentialProvider};

use crate::credentials::CommandCredentials;
use crate::listing_check::CheckingConnector;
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
    /// Spread each branch's layers over all of several endpoints, not only the branches. Never change this
    // Off by default, because it moves existing keys. Turn it on in a new cluster with a branch that
    // exceeds one endpoint's disk (journal/dense-at-size.md).
    #[arg(long = "s3-spread-layers", env = "BUNTING_S3_SPREAD_LAYERS", value_parser = clap::builder::BoolishValueParser::new())]
    pub spreads_layers: bool,
    /// Bucket that holds the cluster's objects
    #[arg(long = "s3-bucket", env = "BUNTING_S3_BUCKET", default_value = DEFAULT_BUCKET)]
    pub bucket: String,
    /// Region for request signatures
    #[arg(long = "s3-region", env = "BUNTING_S3_REGION", default_value = DEFAULT_REGION)]
    pub region: String,
    /// S3 access key ID
    #[arg(
        long = "s3-access-key-id",
        env = "BUNTING_S3_ACCESS_KEY_ID",
        default_value = "",
        hide_default_value = true
    )]
    pub access_key_id: String,
    /// S3 secret access key
    #[arg(
        long = "s3-secret-access-key",
        env = "BUNTING_S3_SECRET_ACCESS_KEY",
        hide_env_values = true,
        default_value = "",
        hide_default_value = true
    )]
    pub secret_access_key: String,
    /// Instead of a key, a shell command that prints temporary credentials as AWS's credential_process does
    #[arg(
        long = "s3-credentials-command",
        env = "BUNTING_S3_CREDENTIALS_COMMAND",
        value_name = "COMMAND",
        hide_env_values = true
    )]
    pub credentials_command: Option<String>,
    /// Address the bucket as BUCKET.HOST/KEY instead of HOST/BUCKET/KEY
    #[arg(long = "s3-virtual-hosted", env = "BUNTING_S3_VIRTUAL_HOSTED", value_parser = clap::builder::BoolishValueParser::new())]
    pub is_virtual_hosted: bool,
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
            spreads_layers: false,
            bucket: DEFAULT_BUCKET.to_owned(),
            region: DEFAULT_REGION.to_owned(),
            access_key_id: access_key_id.to_owned(),
            secret_access_key: secret_access_key.to_owned(),
            credentials_command: None,
            is_virtual_hosted: false,
            allows_cleartext: false,
            hedge_delay: DEFAULT_HEDGE_DELAY,
        }
    }

    pub(crate) fn build_stores(&self) -> Result<Vec<Arc<dyn ObjectStore>>> {
        if self.endpoints.is_empty() {
            return Err(Error::Configuration(
                "--s3-endpoint must not be empty".to_owned(),
            ));
        }
        let credentials = self.build_credentials()?;
        let build_store =
            |url: &String| Ok(Arc::new(self.build_store(url, credentials.clone())?) as _);
        self.endpoints.iter().map(build_store).collect()
    }

    /// Without a provider, `object_store` would call a cloud metadata address.
    fn build_credentials(&self) -> Result<AwsCredentialProvider> {
        let command = self.credentials_command.as_deref().unwrap_or("").trim();
        let is_set =
            [command, &self.access_key_id, &self.secret_access_key].map(|text| !text.is_empty());
        match is_set {
            [true, false, false] => Ok(Arc::new(CommandCredentials::start(command.to_owned()))),
            [false, true, true] => Ok(Arc::new(StaticCredentialProvider::new(AwsCredential {
                key_id: self.access_key_id.clone(),
                secret_key: self.secret_access_key.clone(),
                token: None,
            }))),
            _ => Err(Error::Configuration(
                "set either --s3-access-key-id with --s3-secret-access-key, or --s3-credentials-command".to_owned(),
            )),
        }
    }

    /// `object_store` expects a virtual-hosted endpoint to contain the bucket.
    fn format_endpoint(&self, endpoint: &str) -> Result<String> {
        if !self.is_virtual_hosted {
            return Ok(endpoint.to_owned());
        }
        let bucket = &self.bucket;
        let is_service_domain = |domain: &str| !domain.starts_with(&format!("{bucket}."));
        if !url::Url::parse(endpoint).is_ok_and(|url| url.domain().is_some_and(is_service_domain)) {
            return Err(Error::Configuration(format!(
                "with --s3-virtual-hosted, --s3-endpoint {endpoint:?} must have a DNS name that does not start with the bucket {bucket:?}"
            )));
        }
        Ok(endpoint
            .trim_end_matches('/')
            .replacen("://", &format!("://{bucket}."), 1))
    }

    fn build_store(&self, endpoint: &str, credentials: AwsCredentialProvider) -> Result<AmazonS3> {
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
        AmazonS3Builder::new()
            .with_endpoint(self.format_endpoint(endpoint)?)
            .with_virtual_hosted_style_request(self.is_virtual_hosted)
            .with_bucket_name(&self.bucket)
            .with_region(&self.region)
            .with_credentials(credentials)
            .with_client_options(client_options)
            .with_http_connector(CheckingConnector)
            .with_retry(no_retries)
            // The store verifies a CRC of each upload, which is much cheaper than SHA-256.
            .with_unsigned_payload(true)
            .with_checksum_algorithm(Checksum::CRC64NVME)
            .build()
            .map_err(|error| Error::Configuration(error.to_string()))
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

#[cfg(test)]
mod tests {
    use super::*;
    use object_store::signer::Signer;

    /// Signing sends no request.
    async fn format_object_url(endpoint: &str, is_virtual_hosted: bool) -> Result<String> {
        let options = ObjectStoreOptions {
            is_virtual_hosted,
            ..ObjectStoreOptions::new(Vec::new(), "id", "secret")
        };
        let store = options.build_store(endpoint, options.build_credentials()?)?;
        let mut url = store
            .signed_url(
                "GET".parse().unwrap(),
                &"a/b".into(),
                Duration::from_secs(1),
            )
            .await
            .unwrap();
        url.set_query(None);
        Ok(url.into())
    }

    #[tokio::test]
    async fn bucket_is_in_the_host_or_in_the_path() {
        for endpoint in ["http://localhost:9000", "http://localhost:9000/"] {
            assert_eq!(
                format_object_url(endpoint, true).await.unwrap(),
                "http://bunting.localhost:9000/a/b"
            );
            assert_eq!(
                format_object_url(endpoint, false).await.unwrap(),
                "http://localhost:9000/bunting/a/b"
            );
        }
        for endpoint in ["http://127.0.0.1:9000", "https://bunting.localhost"] {
            let error = format_object_url(endpoint, true).await.unwrap_err();
            assert!(
                error.to_string().contains("must have a DNS name"),
                "{error}"
            );
        }
    }
}
