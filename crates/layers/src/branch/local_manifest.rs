//! A copy of the manifest on the local disk, from which a restarted node serves during an outage of
//! the object store.
//!
//! The copy may be outdated. That is the position of any owner whose manifest another has replaced:
//! runs are immutable, so its reads are right or fail, and its next compare-and-swap finds out.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use types::envelope::Format;

use super::publish::StoredManifest;
use super::{BranchCore, RETRY_DELAY};
use crate::manifest::{MANIFEST_FORMAT, Manifest};
use crate::{Error, Result};

const LOCAL_MANIFEST_FORMAT: Format = Format {
    name: "local layer manifest",
    magic: *b"BLML",
    version: MANIFEST_FORMAT.version,
};
const ABSENCE_FORMAT: Format = Format {
    name: "local record of an absent manifest",
    magic: *b"BLMA",
    version: 1,
};
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

impl BranchCore {
    fn get_local_manifest_path(&self) -> PathBuf {
        let directory = self
            .store
            .get_manifest_directory(self.key.tenant, Some(self.key.branch));
        directory.join(self.shard.to_string())
    }

    /// `manifest` must be what the object store has held as `version`. A failure only outdates the copy.
    pub(super) async fn save_local_manifest(
        &self,
        manifest: &Manifest,
        version: &object_client::Version,
    ) {
        self.write_local_file(LOCAL_MANIFEST_FORMAT.encode(&(manifest, version)))
            .await;
    }

    /// Records that neither this shard nor one that it was split from has a manifest.
    pub(super) async fn save_local_absence(&self) {
        self.write_local_file(ABSENCE_FORMAT.encode(&self.assignment_generation))
            .await;
    }

    /// Fences this handle if the object store, once it answers, has another writer's manifest.
    pub(super) async fn confirm_absence(self: Arc<Self>) {
        let stored = loop {
            match self.fetch_manifest(self.shard).await {
                Err(Error::Unavailable(_)) => tokio::time::sleep(RETRY_DELAY).await,
                result => break result,
            }
        };
        if let Ok(Some((manifest, version))) = stored
            && manifest.writer_id != self.writer_id
        {
            self.save_local_manifest(&manifest, &version).await;
            self.mark_fenced();
        }
    }

    async fn write_local_file(&self, bytes: Vec<u8>) {
        let (store, path) = (self.store.clone(), self.get_local_manifest_path());
        let write = move || {
            let directory = path.parent().expect("the path must have a directory");
            let is_written = store.cache.disk.get_capacity() > 0
                && std::fs::create_dir_all(directory).is_ok()
                && std::fs::write(&path, bytes).is_ok();
            if is_written {
                store.outdated_manifests.lock().remove(&path);
            } else if path.exists() {
                store.outdated_manifests.lock().insert(path);
            }
        };
        let _ = self.store.cache.pool.spawn_task(write).await;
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
                    return Ok((local, true));
                }
                None => fetch.await?,
            },
        };
        if let Some((manifest, version)) = &stored {
            self.save_local_manifest(manifest, version).await;
        }
        Ok((stored, false))
    }

    /// Returns the copy of any assignment.
    pub(super) fn read_local_copy(&self) -> Option<Manifest> {
        let bytes = std::fs::read(self.get_local_manifest_path()).ok()?;
        let (manifest, _): StoredManifest = LOCAL_MANIFEST_FORMAT.decode(&bytes).ok()?;
        Some(manifest)
    }

    /// The inner `None` is a recorded absence.
    fn read_local_manifest(&self) -> Option<Option<StoredManifest>> {
        let path = self.get_local_manifest_path();
        if self.store.outdated_manifests.lock().contains(&path) {
            return None;
        }
        let bytes = std::fs::read(path).ok()?;
        if ABSENCE_FORMAT.decode(&bytes).ok() == Some(self.assignment_generation) {
            return Some(None);
        }
        let local: StoredManifest = LOCAL_MANIFEST_FORMAT.decode(&bytes).ok()?;
        (local.0.generation.assignment == self.assignment_generation).then_some(Some(local))
    }
}
