//! The owner's verifier after each tenant's latest password rotation, kept across restarts.
//!
//! While the control plane is down, a start uses a cached spec, which can predate a rotation.

use anyhow::Context;
use parking_lot::Mutex;
use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};
use types::{ComputeSpec, TenantId, envelope::Format};

const FORMAT: Format = Format {
    name: "owner verifier",
    magic: *b"BVER",
    version: 1,
};

#[derive(Clone)]
#[cfg_attr(test, derive(Debug, PartialEq))]
pub struct OwnerVerifier {
    pub catalog_version: u64,
    pub scram_verifier: String,
}

impl OwnerVerifier {
    pub fn from_spec(spec: &ComputeSpec) -> Self {
        Self {
            catalog_version: spec.branch.catalog_version,
            scram_verifier: spec.owner_scram_verifier.clone(),
        }
    }
}

pub struct VerifierStore {
    directory: PathBuf,
    /// Makes the comparison of versions and the replacement of a file atomic.
    write_lock: Mutex<()>,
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
            write_lock: Mutex::default(),
        })
    }

    /// Blocks until `verifier`, or one of a later catalog version, is on disk.
    pub fn store_verifier(&self, tenant: TenantId, verifier: &OwnerVerifier) -> anyhow::Result<()> {
        let _guard = self.write_lock.lock();
        if self
            .read_verifier(tenant)
            .is_none_or(|stored| stored.catalog_version < verifier.catalog_version)
        {
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            file.write_all(&FORMAT.encode(&(verifier.catalog_version, &verifier.scram_verifier)))?;
            file.as_file().sync_all()?;
            file.persist(self.directory.join(tenant.to_string()))?;
        }
        (File::open(&self.directory)?.sync_all()).context("cannot flush the verifiers' directory")
    }

    /// The disk is a cache, so a damaged file counts as absent.
    pub fn read_verifier(&self, tenant: TenantId) -> Option<OwnerVerifier> {
        let bytes = fs::read(self.directory.join(tenant.to_string())).ok()?;
        let (catalog_version, scram_verifier) = FORMAT.decode(&bytes).ok()?;
        Some(OwnerVerifier {
            catalog_version,
            scram_verifier,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_format_version_1_and_keeps_the_latest_verifier() {
        let (directory, tenant) = (tempfile::tempdir().unwrap(), TenantId(1));
        let store = VerifierStore::open(directory.path()).unwrap();
        fs::write(
            store.directory.join(tenant.to_string()),
            b"BVER\x01\x00\x07\x06stored\x18\xfcY\x22",
        )
        .unwrap();
        let [older, stored, newer] =
            [(6, "older"), (7, "stored"), (8, "newer")].map(|(catalog_version, text)| {
                OwnerVerifier {
                    catalog_version,
                    scram_verifier: text.into(),
                }
            });
        store.store_verifier(tenant, &older).unwrap();
        assert_eq!(store.read_verifier(tenant), Some(stored));
        store.store_verifier(tenant, &newer).unwrap();
        assert_eq!(store.read_verifier(tenant), Some(newer));
        assert_eq!(store.read_verifier(TenantId(2)), None);
    }
}
