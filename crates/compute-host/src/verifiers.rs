//! The owner's SCRAM verifier and the allowed addresses. Those of each branch's latest change are kept across restarts.
//!
//! While the control plane is down, a start uses a cached spec, which can predate a rotation.

use anyhow::Context;
use aws_lc_rs::{digest, hmac, pbkdf2};
use base64::prelude::{BASE64_STANDARD, Engine};
use compute_storage::branch_files::{format_file_name, remove_branch_files};
use parking_lot::Mutex;
use rpc::compute::PurgeBranches;
use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, Write},
    net::IpAddr,
    num::NonZeroU32,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
};
use types::{AllowedAddresses, BranchKey, ComputeSpec, Password, envelope::Format};

/// The minimum of RFC 7677, and PostgreSQL's default.
const SCRAM_ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(4096).unwrap();

const RECENT_PURGES_MAX: usize = 16_384;

const FORMAT: Format = Format {
    name: "owner verifier",
    magic: *b"BVER",
    version: 1,
};

/// Adds the allowed addresses, and is written only if there are any.
const ADDRESSES_FORMAT: Format = Format {
    version: 2,
    ..FORMAT
};

#[derive(Clone)]
#[cfg_attr(test, derive(Debug, PartialEq))]
pub struct OwnerVerifier {
    pub catalog_version: u64,
    pub scram_verifier: String,
    pub allowed_addresses: AllowedAddresses,
}

impl OwnerVerifier {
    /// Blocks for the key derivation.
    pub fn from_spec(spec: &ComputeSpec) -> Self {
        let salt = spec.branch.log.key.branch.to_string();
        Self {
            catalog_version: spec.branch.catalog_version,
            scram_verifier: derive_scram_verifier(&spec.owner_password, salt.as_bytes()),
            allowed_addresses: spec.settings.allowed_addresses.clone(),
        }
    }
}

/// Returns the keys of RFC 5802 in the form of `pg_authid.rolpassword`. `password` is ASCII, which
/// SASLprep leaves unchanged.
fn derive_scram_verifier(password: &Password, salt: &[u8]) -> String {
    let mut salted_password = [0; digest::SHA256_OUTPUT_LEN];
    pbkdf2::derive(
        pbkdf2::PBKDF2_HMAC_SHA256,
        SCRAM_ITERATION_COUNT,
        salt,
        password.0.as_bytes(),
        &mut salted_password,
    );
    let key = hmac::Key::new(hmac::HMAC_SHA256, &salted_password);
    let stored_key = digest::digest(&digest::SHA256, hmac::sign(&key, b"Client Key").as_ref());
    let server_key = hmac::sign(&key, b"Server Key");
    let [salt, stored_key, server_key] =
        [salt, stored_key.as_ref(), server_key.as_ref()].map(|bytes| BASE64_STANDARD.encode(bytes));
    format!("SCRAM-SHA-256${SCRAM_ITERATION_COUNT}:{salt}${stored_key}:{server_key}")
}

/// Provides one compute's verifier.
pub struct VerifierSource {
    /// From the host's disk. It can be newer than several successive specs.
    stored: Option<OwnerVerifier>,
    /// The last derivation, which every connection would otherwise repeat.
    derived: Mutex<Option<(Password, String)>>,
}

impl VerifierSource {
    pub fn new(stored: Option<OwnerVerifier>) -> Self {
        Self {
            stored,
            derived: Mutex::default(),
        }
    }

    /// Returns the catalog version from which the verifier for `spec` comes.
    pub fn get_catalog_version(&self, spec: &ComputeSpec) -> u64 {
        let stored = self.find_newer_verifier(spec);
        stored.map_or(spec.branch.catalog_version, |stored| stored.catalog_version)
    }

    pub fn check_address(&self, spec: &ComputeSpec, client: Option<IpAddr>) -> rpc::Result<()> {
        let stored = self.find_newer_verifier(spec);
        let allowed = stored.map_or(&spec.settings.allowed_addresses, |it| &it.allowed_addresses);
        Ok(allowed.check_address(client)?)
    }

    pub async fn get_scram_verifier(&self, spec: Arc<ComputeSpec>) -> String {
        if let Some(stored) = self.find_newer_verifier(&spec) {
            return stored.scram_verifier.clone();
        }
        if let Some((password, verifier)) = &*self.derived.lock()
            && *password == spec.owner_password
        {
            return verifier.clone();
        }
        let password = spec.owner_password.clone();
        let derivation = tokio::task::spawn_blocking(move || OwnerVerifier::from_spec(&spec));
        let verifier = derivation.await.expect("key derivation cannot panic");
        *self.derived.lock() = Some((password, verifier.scram_verifier.clone()));
        verifier.scram_verifier
    }

    fn find_newer_verifier(&self, spec: &ComputeSpec) -> Option<&OwnerVerifier> {
        let stored = self.stored.as_ref();
        stored.filter(|stored| stored.catalog_version > spec.branch.catalog_version)
    }
}

pub struct VerifierStore {
    directory: PathBuf,
    /// The latest purges, which a delayed rotation must not undo. The lock also makes the comparison
    /// of versions and the replacement of a file atomic.
    purges: Mutex<VecDeque<PurgeBranches>>,
}

impl VerifierStore {
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let directory = data_directory.join("verifiers");
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        File::open(data_directory)?.sync_all()?;
        Ok(Self {
            directory,
            purges: Mutex::default(),
        })
    }

    /// Blocks until `verifier`, or one of a later catalog version, is on disk. Stores nothing for a
    /// purged branch.
    pub fn store_verifier(&self, key: BranchKey, verifier: &OwnerVerifier) -> anyhow::Result<()> {
        let purges = self.purges.lock();
        if purges.iter().any(|purge| purge.covers_branch(key)) {
            return Ok(());
        }
        if self
            .read_verifier(key)
            .is_none_or(|stored| stored.catalog_version < verifier.catalog_version)
        {
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            let fields = (verifier.catalog_version, &verifier.scram_verifier);
            file.write_all(&if verifier.allowed_addresses.is_unrestricted() {
                FORMAT.encode(&fields)
            } else {
                ADDRESSES_FORMAT.encode(&(fields, &verifier.allowed_addresses))
            })?;
            file.as_file().sync_all()?;
            file.persist(self.get_path(key))?;
        }
        File::open(&self.directory)?
            .sync_all()
            .context("cannot flush the verifiers' directory")
    }

    pub fn purge_verifiers(&self, purge: &PurgeBranches) -> io::Result<()> {
        let mut purges = self.purges.lock();
        purges.truncate(RECENT_PURGES_MAX - 1);
        purges.push_front(*purge);
        drop(purges);
        remove_branch_files(&self.directory, |key| purge.covers_branch(key))
    }

    fn get_path(&self, key: BranchKey) -> PathBuf {
        self.directory.join(format_file_name(key))
    }

    /// The disk is a cache, so a damaged file counts as absent.
    pub fn read_verifier(&self, key: BranchKey) -> Option<OwnerVerifier> {
        let bytes = fs::read(self.get_path(key)).ok()?;
        let fields = FORMAT
            .decode(&bytes)
            .map(|it| (it, AllowedAddresses::default()));
        let ((catalog_version, scram_verifier), allowed_addresses) =
            fields.or_else(|_| ADDRESSES_FORMAT.decode(&bytes)).ok()?;
        Some(OwnerVerifier {
            catalog_version,
            scram_verifier,
            allowed_addresses,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifier_equals_that_of_the_client_library() {
        let expected = postgres_protocol::password::scram_sha_256(b"secret");
        let salt = BASE64_STANDARD.decode(expected.split(['$', ':']).nth(2).unwrap());
        assert_eq!(
            derive_scram_verifier(&Password("secret".into()), &salt.unwrap()),
            expected
        );
    }

    #[test]
    fn opens_format_version_1_and_keeps_the_latest_verifier() {
        let directory = tempfile::tempdir().unwrap();
        let [key, other_key] = [1, 2].map(|id| BranchKey {
            tenant: types::TenantId(1),
            branch: types::BranchId(id),
        });
        let store = VerifierStore::open(directory.path()).unwrap();
        fs::write(
            store.get_path(key),
            b"BVER\x01\x00\x07\x06stored\x18\xfcY\x22",
        )
        .unwrap();
        let [older, stored, newer] =
            [(6, "older"), (7, "stored"), (8, "newer")].map(|(catalog_version, text)| {
                OwnerVerifier {
                    catalog_version,
                    scram_verifier: text.into(),
                    allowed_addresses: AllowedAddresses::default(),
                }
            });
        store.store_verifier(key, &older).unwrap();
        assert_eq!(store.read_verifier(key), Some(stored));
        store.store_verifier(key, &newer).unwrap();
        assert_eq!(store.read_verifier(key), Some(newer));
        assert_eq!(store.read_verifier(other_key), None);
    }

    #[test]
    fn rotation_that_arrives_after_a_purge_stores_no_verifier() {
        let directory = tempfile::tempdir().unwrap();
        let store = VerifierStore::open(directory.path()).unwrap();
        let verifier = OwnerVerifier {
            catalog_version: 1,
            scram_verifier: "late".into(),
            allowed_addresses: AllowedAddresses::parse_list(&["10.0.0.0/8 ::1".into()]).unwrap(),
        };
        let (tenant, branch) = (types::TenantId(1), types::BranchId(1));
        store
            .purge_verifiers(&PurgeBranches {
                tenant,
                branch: None,
            })
            .unwrap();
        for (tenant, expected) in [(tenant, None), (types::TenantId(2), Some(verifier.clone()))] {
            let key = BranchKey { tenant, branch };
            store.store_verifier(key, &verifier).unwrap();
            assert_eq!(store.read_verifier(key), expected);
        }
    }
}
