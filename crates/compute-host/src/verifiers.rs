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
    pub fn store_verifier(
        &self,
        tenant: TenantId,
        catalog_version: u64,
        verifier: &str,
    ) -> anyhow::Result<()> {
        let _guard = self.write_lock.lock();
        if self
            .read_verifier(tenant)
            .is_none_or(|(version, _)| version < catalog_version)
        {
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            file.write_all(&FORMAT.encode(&(catalog_version, verifier)))?;
            file.as_file().sync_all()?;
            file.persist(self.directory.join(tenant.to_string()))?;
        }
        (File::open(&self.directory)?.sync_all()).context("cannot flush the verifiers' directory")
    }

    pub fn copy_with_latest_verifier(&self, spec: &ComputeSpec) -> ComputeSpec {
        let mut spec = spec.clone();
        if let Some((version, verifier)) = self.read_verifier(spec.branch.log.key.tenant)
            && version > spec.branch.catalog_version
        {
            spec.owner_scram_verifier = verifier;
        }
        spec
    }

    /// The disk is a cache, so a damaged file counts as absent.
    fn read_verifier(&self, tenant: TenantId) -> Option<(u64, String)> {
        FORMAT
            .decode(&fs::read(self.directory.join(tenant.to_string())).ok()?)
            .ok()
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
        store.store_verifier(tenant, 6, "older").unwrap();
        assert_eq!(store.read_verifier(tenant), Some((7, "stored".into())));
        store.store_verifier(tenant, 8, "newer").unwrap();
        assert_eq!(store.read_verifier(tenant), Some((8, "newer".into())));
        assert_eq!(store.read_verifier(TenantId(2)), None);
    }
}
