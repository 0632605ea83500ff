//! Keeps saved state in the object store, with a copy on the host's disk for a warm start.

use crate::{
    SavedState,
    branch_files::{create_private_directory, format_file_name, remove_branch_files},
};
use anyhow::Context;
use bytes::Bytes;
use object_client::ObjectClient;
use std::{collections::HashSet, fs, io, path::PathBuf, time::Duration};
use tokio::task::block_in_place;
use types::names::{format_compute_key, format_compute_prefix};
use types::{BranchKey, Lsn, envelope::Format};

/// The stored bytes are this envelope, compressed with zstd.
const FORMAT: Format = Format {
    name: "saved compute state",
    magic: *b"BSAV",
    version: 1,
};
const COMPRESSION_LEVEL: i32 = 1;
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);
const STORE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds how long a deleted branch leaves data on the host.
const LOCAL_COPY_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(3600);

fn encode_state(state: &SavedState) -> io::Result<Bytes> {
    Ok(zstd::bulk::compress(&FORMAT.encode(state), COMPRESSION_LEVEL)?.into())
}

pub fn decode_state(bytes: &[u8]) -> anyhow::Result<SavedState> {
    Ok(FORMAT.decode(&zstd::decode_all(bytes)?)?)
}

pub fn format_state_key(branch: BranchKey, stop_lsn: Lsn) -> String {
    format_compute_key(branch, stop_lsn, "state")
}

#[derive(Clone)]
pub struct SavedStore {
    /// Holds the local copies.
    directory: PathBuf,
    pub(crate) objects: ObjectClient,
}

impl SavedStore {
    pub fn open(directory: PathBuf, objects: ObjectClient) -> anyhow::Result<Self> {
        create_private_directory(&directory)?;
        Ok(Self { directory, objects })
    }

    fn get_local_path(&self, branch: BranchKey) -> PathBuf {
        self.directory.join(format_file_name(branch))
    }

    /// A torn or missing local copy only costs a read from the object store.
    pub fn write_local_copy(&self, branch: BranchKey, bytes: &[u8]) -> io::Result<()> {
        block_in_place(|| fs::write(self.get_local_path(branch), bytes))
    }

    pub fn read_local_copy(&self, branch: BranchKey) -> Option<Bytes> {
        fs::read(self.get_local_path(branch)).ok().map(Bytes::from)
    }

    /// Returns `None` if the stop at `stop_lsn` saved nothing, as when its host crashed first.
    pub async fn read_state(
        &self,
        branch: BranchKey,
        stop_lsn: Lsn,
        timeout: Duration,
    ) -> anyhow::Result<Option<SavedState>> {
        let local_copy = self.read_local_copy(branch);
        let local_state = local_copy.and_then(|bytes| decode_state(&bytes).ok());
        if let Some(state) = local_state.filter(|state| state.stop_lsn == stop_lsn) {
            return Ok(Some(state));
        }
        let key = format_state_key(branch, stop_lsn);
        let object = self.objects.with_timeout(timeout).get_object(&key).await?;
        let state = object.map(|object| decode_state(&object.bytes)).transpose();
        state.with_context(|| format!("object {key} is damaged; repair it"))
    }

    /// Like `read_state`, for a start that can do without the state.
    pub async fn load_state(&self, branch: BranchKey, stop_lsn: Lsn) -> Option<SavedState> {
        let result = self.read_state(branch, stop_lsn, LOAD_TIMEOUT).await;
        result.unwrap_or_else(|error| {
            tracing::warn!(%branch, "starting without the saved statistics: {error:#}");
            None
        })
    }

    /// A failed upload is not repeated, and is not waited for once `send_copy` has given the state to
    /// the next host.
    pub async fn store_state(
        &self,
        branch: BranchKey,
        state: SavedState,
        send_copy: impl AsyncFnOnce(Bytes) -> Option<()>,
    ) -> anyhow::Result<()> {
        let bytes = block_in_place(|| encode_state(&state))?;
        if let Err(error) = self.write_local_copy(branch, &bytes) {
            tracing::warn!(%branch, %error, "cannot write the local copy of the saved state");
        }
        let SavedState {
            stop_lsn,
            object_keys,
            ..
        } = state;
        let (objects, key) = (self.objects.clone(), format_state_key(branch, stop_lsn));
        let copy = send_copy(bytes.clone());
        let upload = tokio::spawn(async move {
            objects.put_immutable(&key, bytes).await?;
            tokio::spawn(delete_obsolete_objects(
                objects,
                branch,
                stop_lsn,
                object_keys,
            ));
            anyhow::Ok(())
        });
        // The upload continues in the background.
        tokio::select! {
            _ = tokio::time::timeout(STORE_TIMEOUT, upload) => {}
            Some(()) = copy => {}
        }
        Ok(())
    }

    /// Deletes, in the background, what the terms before a crash at `end_lsn` spilled or saved.
    pub fn discard_objects(&self, branch: BranchKey, end_lsn: Lsn) {
        let objects = self.objects.clone();
        tokio::spawn(delete_obsolete_objects(
            objects,
            branch,
            end_lsn,
            Vec::new(),
        ));
    }

    pub fn purge_branches(&self, is_purged: impl Fn(BranchKey) -> bool) -> io::Result<()> {
        block_in_place(|| remove_branch_files(&self.directory, is_purged))
    }

    pub async fn expire_local_copies(self) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            block_in_place(|| {
                for entry in fs::read_dir(&self.directory)
                    .into_iter()
                    .flatten()
                    .flatten()
                {
                    let modified_at = entry.metadata().and_then(|metadata| metadata.modified());
                    let age = modified_at.ok().and_then(|time| time.elapsed().ok());
                    if age.is_some_and(|age| age > LOCAL_COPY_LIFETIME) {
                        let _ = fs::remove_file(entry.path());
                    }
                }
            });
        }
    }
}

/// Later terms use only `retained_keys` and keys with a higher LSN, so this is safe at any delay.
/// After a failure, the next clean stop deletes the objects.
async fn delete_obsolete_objects(
    objects: ObjectClient,
    branch: BranchKey,
    stop_lsn: Lsn,
    retained_keys: Vec<String>,
) -> object_client::Result<()> {
    let retained_keys: HashSet<_> = retained_keys.into_iter().collect();
    let first_current_key = format_compute_key(branch, stop_lsn, "");
    let listing = objects.list_objects(&format_compute_prefix(branch)).await?;
    let obsolete_keys: Vec<_> = listing
        .into_iter()
        .map(|object| object.key)
        .filter(|key| *key < first_current_key && !retained_keys.contains(key))
        .collect();
    objects.delete_batch(&obsolete_keys).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SavedPage, SavedSegment};
    use block_cache::FileName;

    const FIXTURE: &[u8] = include_bytes!("../tests/fixtures/saved-state-v1");

    fn build_fixture_state() -> SavedState {
        let stored = SavedPage::Stored {
            object_index: 0,
            page_index: 3,
            checksum: 0x1234_5678,
        };
        let inline = SavedPage::Inline(Bytes::from(vec![7; types::PAGE_BYTES]));
        SavedState {
            stop_lsn: Lsn(0x0200_0028),
            unlogged_lsn: Lsn(1000),
            data_files: vec![("pg_stat/pgstat.stat".to_owned(), "statistics".into())],
            object_keys: vec!["compute/tenant/branch/object.pages".to_owned()],
            segments: vec![SavedSegment {
                name: FileName::parse("base/16384/16400_fsm").unwrap(),
                block_count: 3,
                pages: [(0, inline), (2, stored)].into(),
            }],
        }
    }

    #[test]
    fn reads_the_stored_fixture() {
        let expected = build_fixture_state();
        assert_eq!(decode_state(FIXTURE).unwrap(), expected);
        assert_eq!(
            decode_state(&encode_state(&expected).unwrap()).unwrap(),
            expected
        );
    }

    #[test]
    fn index_pages_of_an_earlier_release_are_not_loaded() {
        for (path, is_unlogged, expected_blocks) in [
            ("base/5/16400", false, &[0][..]),
            ("base/5/16400.1", false, &[]),
            ("base/5/16400", true, &[0, 2]),
            ("base/5/16400_fsm", false, &[0, 2]),
        ] {
            let mut state = build_fixture_state();
            state.segments[0].name = FileName::parse(path).unwrap();
            state.remove_index_pages(|_| is_unlogged);
            assert!(state.segments[0].pages.keys().eq(expected_blocks), "{path}");
        }
    }

    #[test]
    fn damage_never_yields_another_state() {
        let expected = build_fixture_state();
        for bit_index in 0..FIXTURE.len() * 8 {
            let mut damaged = FIXTURE.to_vec();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(
                decode_state(&damaged)
                    .ok()
                    .is_none_or(|state| state == expected)
            );
            assert!(decode_state(&FIXTURE[..bit_index / 8]).is_err());
        }
    }
}
