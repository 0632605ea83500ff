//! A copy of the manifest on the local disk, from which a restarted node serves during an outage of
//! the object store.
//!
//! The copy may be outdated. That is the position of any owner whose manifest another has replaced:
//! runs are immutable, so its reads are right or fail, and its next compare-and-swap finds out.

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use types::envelope::Format;

use super::BranchCore;
use super::publish::StoredManifest;
use crate::Result;
use crate::manifest::{MANIFEST_FORMAT, Manifest};

const LOCAL_MANIFEST_FORMAT: Format = Format {
    name: "local layer manifest",
    magic: *b"BLML",
    version: MANIFEST_FORMAT.version,
};
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

impl BranchCore {
    fn get_local_manifest_path(&self) -> PathBuf {
        let directory = self
            .store
            .get_manifest_directory(self.key.tenant, Some(self.key.branch));
        directory.join(self.shard.to_string())
    }

    /// `manifest` must be what the object store has held as `version`. A failure is ignored.
    pub(super) async fn save_local_manifest(
        &self,
        manifest: &Manifest,
        version: &object_client::Version,
    ) {
        if self.store.cache.disk.get_capacity() > 0 {
            let (path, bytes) = (
                self.get_local_manifest_path(),
                LOCAL_MANIFEST_FORMAT.encode(&(manifest, version)),
            );
            let write = move || {
                std::fs::create_dir_all(path.parent().expect("the path must have a directory"))?;
                std::fs::write(path, bytes)
            };
            let _ = self.store.cache.pool.spawn_task(write).await;
        }
    }

    /// Returns the stored manifest or, if the object store is slow, this assignment's local copy.
    /// The flag is set for the copy.
    pub(super) async fn fetch_initial_manifest(&self) -> Result<(Option<StoredManifest>, bool)> {
        let mut fetch = pin!(self.fetch_manifest(self.shard));
        let stored = match tokio::time::timeout(FETCH_TIMEOUT, &mut fetch).await {
            Ok(result) => result?,
            Err(_) => match self.read_local_manifest() {
                Some(local) => {
                    tracing::warn!(branch = %self.key, "using the local manifest, because the object store does not answer");
                    return Ok((Some(local), true));
                }
                None => fetch.await?,
            },
        };
        if let Some((manifest, version)) = &stored {
            self.save_local_manifest(manifest, version).await;
        }
        Ok((stored, false))
    }

    fn read_local_manifest(&self) -> Option<StoredManifest> {
        let bytes = std::fs::read(self.get_local_manifest_path()).ok()?;
        let local: StoredManifest = LOCAL_MANIFEST_FORMAT.decode(&bytes).ok()?;
        (local.0.generation.assignment == self.assignment_generation).then_some(local)
    }
}
