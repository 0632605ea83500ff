//! The newest version of each record that this process's node has written or read, which it keeps on its disk.
//!
//! They show that a record was put back, or that a copy of the bucket lacks a change, while the store has no such evidence.
//! Invariant: a write returns only after its version was offered to the disk. So does a read of a version that
//! has no copy in the store yet, because it may confirm a write whose response was lost.

use crate::{
    Catalog, Error,
    newest_versions::TenantVersion,
    stored::{Entry, get_tenant_key},
};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use types::TenantId;

const CONCURRENT_READS_MAX: usize = 64;

/// Of two for one key, the greater one counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LocalVersion {
    pub number: u64,
    pub state: VersionState,
    /// Absent for a tombstone, and for the cluster's record.
    pub tenant: Option<TenantId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VersionState {
    /// This node need not copy the version to the store.
    Observed,
    Uncopied,
    Copied,
}

/// Its keys are those of the objects.
pub trait VersionFile: Send + Sync {
    fn get_version(&self, key: &str) -> Option<LocalVersion>;
    fn list_versions(&self) -> Vec<(String, LocalVersion)>;
    /// Ignores a `version` that is not greater than the present one, and returns whether it was.
    fn raise_version(&self, key: &str, version: LocalVersion) -> bool;
    /// Returns once the earlier changes are durable, or after a short timeout.
    fn flush_versions(&self) -> BoxFuture<'_, ()>;
}

impl Catalog {
    /// Call it once, before the first request.
    pub fn set_version_file(&self, file: Arc<dyn VersionFile>) {
        assert!(
            self.version_file.set(file).is_ok(),
            "version_file must be set once"
        );
    }

    pub(crate) fn get_local_version(&self, name: &str) -> Option<TenantVersion> {
        let version = self
            .version_file
            .get()?
            .get_version(&get_tenant_key(name))?;
        TenantVersion::from_local(version)
    }

    /// Returns whether `version` is new.
    pub(crate) fn raise_local_version(&self, key: &str, version: LocalVersion) -> bool {
        (self.version_file.get()).is_some_and(|file| file.raise_version(key, version))
    }

    pub(crate) async fn store_local_version(&self, key: &str, version: LocalVersion) {
        if let Some(file) = self.version_file.get()
            && file.raise_version(key, version)
        {
            file.flush_versions().await;
        }
    }

    /// Returns a key that lacks its version in `versions`. A damaged record is refused by each read anyway.
    pub async fn find_outdated_key(
        &self,
        versions: Vec<(String, LocalVersion)>,
    ) -> Result<Option<String>, Error> {
        let checks = stream::iter(versions).map(|(key, expected)| async move {
            let is_outdated = self.objects.get_object(&key).await?.is_none_or(|object| {
                (self.decode_kept_version(&key, &object.bytes)).is_ok_and(|it| it < expected.number)
            });
            Ok::<_, Error>(is_outdated.then_some(key))
        });
        let results = checks.buffer_unordered(CONCURRENT_READS_MAX);
        let mut keys = results.try_filter_map(|key| std::future::ready(Ok(key)));
        keys.try_next().await
    }
}

impl LocalVersion {
    pub(crate) fn from_entry(entry: &Entry, is_writer: bool) -> Self {
        let tenant = match entry {
            Entry::Tenant(record) => Some(record.id),
            Entry::Tombstone { .. } => None,
        };
        Self {
            number: entry.get_version(),
            state: if is_writer && tenant.is_some() {
                VersionState::Uncopied
            } else {
                VersionState::Observed
            },
            tenant,
        }
    }
}
