//! The certificate that a proxy or controller presents to clients.

use anyhow::Context;
use parking_lot::RwLock;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::{
    crypto::aws_lc_rs::default_provider,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use std::path::{Path, PathBuf};
use std::{net::SocketAddr, sync::Arc, time::Duration};
use tokio::signal::unix::{Signal, SignalKind, signal};
use x509_cert::{Certificate, der::Decode};

const RELOAD_FAILURE_METRIC: &str = "bunting_tls_reload_failing";
/// In seconds since 1970. Infinite without a certificate.
const EXPIRY_METRIC: &str = "bunting_tls_certificate_expiry_time";
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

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
    /// A task on the current runtime reads the files again at intervals and on SIGHUP.
    pub fn load_server_config(
        &self,
        listen: SocketAddr,
    ) -> anyhow::Result<Option<Arc<rustls::ServerConfig>>> {
        metrics::gauge!(RELOAD_FAILURE_METRIC).set(0);
        metrics::gauge!(EXPIRY_METRIC).set(f64::INFINITY);
        let (Some(certificate), Some(key)) = (&self.tls_certificate, &self.tls_key) else {
            anyhow::ensure!(
                listen.ip().is_loopback(),
                "serving clients on {listen} needs --tls-certificate and --tls-key, \
                 because it is not a loopback address"
            );
            return Ok(None);
        };
        let resolver = Arc::new(CertificateResolver {
            current: RwLock::new(read_certified_key(certificate, key)?),
            certificate_path: certificate.clone(),
            key_path: key.clone(),
        });
        let reload = resolver.clone().watch_files(signal(SignalKind::hangup())?);
        tasks::spawn_critical_loop("the certificate reload", reload);
        let config = rustls::ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(resolver);
        Ok(Some(Arc::new(config)))
    }
}

#[derive(Debug)]
struct CertificateResolver {
    certificate_path: PathBuf,
    key_path: PathBuf,
    current: RwLock<Arc<CertifiedKey>>,
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

impl CertificateResolver {
    /// A renewal replaces the two files one after the other, so an invalid pair is not fatal.
    async fn watch_files(self: Arc<Self>, mut hangups: Signal) {
        loop {
            if let Ok(certificate) = Certificate::from_der(&self.current.read().cert[0]) {
                let expiry = certificate.tbs_certificate.validity.not_after;
                metrics::gauge!(EXPIRY_METRIC).set(expiry.to_unix_duration());
            }
            let _ = tokio::time::timeout(RELOAD_INTERVAL, hangups.recv()).await;
            let result = read_certified_key(&self.certificate_path, &self.key_path);
            metrics::gauge!(RELOAD_FAILURE_METRIC).set(u8::from(result.is_err()));
            match result {
                Ok(renewed) if renewed.cert == self.current.read().cert => {}
                Ok(renewed) => {
                    *self.current.write() = renewed;
                    tracing::info!("loaded a renewed certificate");
                }
                Err(error) => tracing::warn!("keeping the previous certificate: {error:#}"),
            }
        }
    }
}

/// Fails if the key is not that of the certificate.
fn read_certified_key(
    certificate_path: &Path,
    key_path: &Path,
) -> anyhow::Result<Arc<CertifiedKey>> {
    let chain = read_certificates(certificate_path)?;
    let key = PrivateKeyDer::from_pem_slice(&read_pem_file(key_path)?).with_context(|| {
        format!(
            "{} is not an unencrypted private key in UTF-8 PEM",
            key_path.display()
        )
    })?;
    CertifiedKey::from_der(chain, key, &default_provider())
        .map(Arc::new)
        .with_context(|| format!("cannot use certificate {}", certificate_path.display()))
}

/// Removes every byte-order mark, because a bundle is often a concatenation of files. The PEM
/// parser silently skips a section whose first line starts with one.
fn read_pem_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(String::from_utf8_lossy(&bytes)
        .replace('\u{feff}', "")
        .into_bytes())
}

/// Returns the certificates of a PEM file, which must have at least one.
pub fn read_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(&read_pem_file(path)?)
        .collect::<Result<_, _>>()
        .with_context(|| format!("{} is not a valid PEM file", path.display()))?;
    anyhow::ensure!(
        !certificates.is_empty(),
        "{} has no certificate: expected UTF-8 text with a -----BEGIN CERTIFICATE----- line",
        path.display()
    );
    Ok(certificates)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_file(contents: impl AsRef<[u8]>) -> tempfile::NamedTempFile {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, contents).unwrap();
        file
    }

    fn add_mark_and_crlf(pem: &str) -> String {
        format!("\u{feff}{}", pem.replace('\n', "\r\n"))
    }

    #[tokio::test]
    async fn reads_concatenated_files_with_byte_order_marks_and_crlf() {
        let [leaf, issuer] = ["leaf", "issuer"]
            .map(|name| rcgen::generate_simple_self_signed([name.to_owned()]).unwrap());
        let chain = write_file(
            [&leaf, &issuer]
                .map(|it| add_mark_and_crlf(&it.cert.pem()))
                .concat(),
        );
        let key = write_file(add_mark_and_crlf(&leaf.signing_key.serialize_pem()));
        let expected = [leaf.cert.der().clone(), issuer.cert.der().clone()];
        assert_eq!(read_certificates(chain.path()).unwrap(), expected);
        let options = TlsOptions {
            tls_certificate: Some(chain.path().into()),
            tls_key: Some(key.path().into()),
        };
        let config = options.load_server_config("127.0.0.1:0".parse().unwrap());
        assert!(config.unwrap().is_some());
    }

    #[test]
    fn refuses_a_file_without_a_pem_certificate() {
        let generated = rcgen::generate_simple_self_signed(["leaf".to_owned()]).unwrap();
        let utf16 = Vec::from_iter(
            generated
                .cert
                .pem()
                .encode_utf16()
                .flat_map(u16::to_le_bytes),
        );
        let key = generated.signing_key.serialize_pem().into_bytes();
        for contents in [Vec::new(), generated.cert.der().to_vec(), utf16, key] {
            let error = read_certificates(write_file(contents).path()).unwrap_err();
            assert!(error.to_string().contains("has no certificate"), "{error}");
        }
    }
}
