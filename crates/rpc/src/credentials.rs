//! Keys derived from the cluster secret.

use crate::{ErrorKind, Result};
use rustls::pki_types::{PrivatePkcs8KeyDer, ServerName};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use types::{ClusterFormat, FormatVersion};

const SECRET_BYTES_MIN: usize = 16;
const TLS_SERVER_NAME: &str = "node.bunting.invalid";

/// The PKCS #8 header of an Ed25519 private key, which the 32-byte seed follows (RFC 8410).
const ED25519_PKCS8_HEADER: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Every node derives the same TLS key from the secret, so there are no certificates to distribute.
#[derive(Clone)]
pub struct Credentials {
    /// This node proves the first, and accepts a peer that proves any.
    pub(crate) secrets: Vec<SecretKeys>,
    pub(crate) connector: TlsConnector,
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) encrypts_loopback: bool,
    /// A hash of the zone's name.
    pub(crate) zone_id: [u8; 8],
    pub(crate) format: ClusterFormat,
    /// Clones share it.
    recovery_epoch: Arc<AtomicU64>,
}

/// What one secret yields.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct SecretKeys {
    pub challenge_key: [u8; 32],
    tls_seed: [u8; 32],
}

/// What a node passes to a child process that calls other nodes.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct CredentialKeys {
    secrets: Vec<SecretKeys>,
    encrypts_loopback: bool,
    zone_id: [u8; 8],
    recovery_epoch: u64,
}

impl SecretKeys {
    fn derive(secret: &str) -> Result<Self> {
        if secret.len() < SECRET_BYTES_MIN {
            return Err(ErrorKind::InvalidRequest.with_message(format!(
                "the cluster secret has {} bytes, but needs at least {SECRET_BYTES_MIN}",
                secret.len()
            )));
        }
        Ok(Self {
            challenge_key: blake3::derive_key("bunting rpc 1 challenge", secret.as_bytes()),
            tls_seed: blake3::derive_key("bunting rpc 1 tls key", secret.as_bytes()),
        })
    }
}

impl Credentials {
    pub fn from_secret(secret: &str) -> Result<Self> {
        Self::from_secrets(secret, None)
    }

    /// Proves `secret`, and also accepts a peer that proves `accepted_secret`.
    pub fn from_secrets(secret: &str, accepted_secret: Option<&str>) -> Result<Self> {
        let secrets = std::iter::once(secret).chain(accepted_secret);
        Self::from_keys(CredentialKeys {
            secrets: secrets.map(SecretKeys::derive).collect::<Result<_>>()?,
            encrypts_loopback: false,
            zone_id: [0; 8],
            recovery_epoch: 0,
        })
    }

    pub fn from_keys(keys: CredentialKeys) -> Result<Self> {
        let (connector, acceptor) =
            build_tls(&keys.secrets).map_err(|error| ErrorKind::Internal.with_message(error))?;
        Ok(Self {
            secrets: keys.secrets,
            connector,
            acceptor,
            encrypts_loopback: keys.encrypts_loopback,
            zone_id: keys.zone_id,
            format: ClusterFormat::new(FormatVersion::V2),
            recovery_epoch: Arc::new(keys.recovery_epoch.into()),
        })
    }

    pub fn export_keys(&self) -> CredentialKeys {
        CredentialKeys {
            secrets: self.secrets.clone(),
            encrypts_loopback: self.encrypts_loopback,
            zone_id: self.zone_id,
            recovery_epoch: self.get_recovery_epoch(),
        }
    }

    pub fn get_recovery_epoch(&self) -> u64 {
        self.recovery_epoch.load(Ordering::Acquire)
    }

    /// Later handshakes succeed only with peers of this epoch. It is 0 until the first recovery from a backup.
    pub fn set_recovery_epoch(&self, epoch: u64) {
        self.recovery_epoch.store(epoch, Ordering::Release);
    }

    /// Also encrypts outgoing connections on the loopback interface.
    pub fn with_loopback_encryption(mut self, encrypts_loopback: bool) -> Self {
        self.encrypts_loopback = encrypts_loopback;
        self
    }

    /// Lets both ends of each connection tell whether they share a zone.
    pub fn with_zone(mut self, zone: &str) -> Self {
        self.zone_id = blake3::hash(zone.as_bytes()).as_bytes().as_chunks().0[0];
        self
    }

    /// Refuses each peer that does not support the version that `format` has at its handshake.
    pub fn with_format(mut self, format: ClusterFormat) -> Self {
        self.format = format;
        self
    }

    pub(crate) fn get_server_name() -> ServerName<'static> {
        ServerName::try_from(TLS_SERVER_NAME).expect("TLS_SERVER_NAME must be a DNS name")
    }
}

/// The server presents the certificate of the first secret, and the client trusts that of each.
fn build_tls(
    secrets: &[SecretKeys],
) -> std::result::Result<(TlsConnector, TlsAcceptor), Box<dyn std::error::Error>> {
    let (mut roots, mut identity) = (rustls::RootCertStore::empty(), None);
    for secret in secrets {
        let key = PrivatePkcs8KeyDer::from([ED25519_PKCS8_HEADER, &secret.tls_seed].concat());
        let key_pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
        let certificate =
            rcgen::CertificateParams::new([TLS_SERVER_NAME.to_owned()])?.self_signed(&key_pair)?;
        roots.add(certificate.der().clone())?;
        identity.get_or_insert((certificate, key));
    }
    let (certificate, key) = identity.ok_or("secrets must not be empty")?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let client = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let server = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.der().clone()], key.into())?;
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}
