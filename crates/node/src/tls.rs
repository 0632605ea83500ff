//! The certificate that a proxy or controller presents to clients.

use anyhow::Context;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use std::{net::SocketAddr, path::PathBuf, sync::Arc};

#[derive(Clone, Debug, clap::Args)]
pub struct TlsOptions {
    /// The PEM certificate chain presented to clients; required outside loopback
    #[arg(long, env = "BUNTING_TLS_CERTIFICATE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    /// The PEM private key of --tls-certificate
    #[arg(long, env = "BUNTING_TLS_KEY", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
}

impl TlsOptions {
    /// Returns `None` if no certificate is set, which only a loopback `listen` address allows.
    pub fn load_server_config(
        &self,
        listen: SocketAddr,
    ) -> anyhow::Result<Option<Arc<rustls::ServerConfig>>> {
        let (Some(certificate), Some(key)) = (&self.tls_certificate, &self.tls_key) else {
            anyhow::ensure!(
                listen.ip().is_loopback(),
                "serving clients on {listen} needs --tls-certificate and --tls-key, \
                 because it is not a loopback address"
            );
            return Ok(None);
        };
        let chain = CertificateDer::pem_file_iter(certificate)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read certificate {}", certificate.display()))?;
        let key = PrivateKeyDer::from_pem_file(key)
            .with_context(|| format!("cannot read private key {}", key.display()))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .with_context(|| format!("cannot use certificate {}", certificate.display()))?;
        Ok(Some(Arc::new(config)))
    }
}
