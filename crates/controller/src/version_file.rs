//! Keeps the catalog's local versions in the data directory.
//!
//! The file is a sequence of batches, each its length (4, little-endian) and an envelope. Appends never wait
//! for a flush, so a kill of the process loses none on a slow disk. A disk that fails delays each change of
//! the catalog by `FLUSH_TIMEOUT`, and stops none.

use catalog::{Catalog, LocalVersion, VersionFile};
use futures::{FutureExt, future::BoxFuture};
use object_client::ObjectClient;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    fs::File,
    io::{self, Write},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};
use tokio::{sync::watch, task::spawn_blocking};
use types::envelope::Format;

const FORMAT: Format = Format {
    name: "batch of catalog versions",
    magic: *b"BLCV",
    version: 1,
};
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The file is rewritten once it has this many more replaced entries than current ones.
const SURPLUS_ENTRIES_MAX: usize = 10_000;

type Batch = Vec<(String, LocalVersion)>;

pub struct LocalVersions {
    path: PathBuf,
    state: Mutex<State>,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct State {
    versions: HashMap<String, LocalVersion>,
    unwritten: Batch,
    /// `None` while the file may be absent or torn, so that the next write replaces it.
    file_entry_count: Option<usize>,
}

/// Each field counts changes.
#[derive(Clone, Copy, Default)]
struct Progress {
    queued: u64,
    written: u64,
    awaited: u64,
    flushed: u64,
}

fn encode_batch(batch: &Batch) -> Vec<u8> {
    let envelope = FORMAT.encode_named(batch);
    [&(envelope.len() as u32).to_le_bytes()[..], &envelope].concat()
}

/// Removes the first batch from `input`.
fn decode_batch(input: &mut &[u8]) -> Option<Batch> {
    let (length, rest) = input.split_first_chunk()?;
    let (envelope, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let batch = FORMAT.decode_named(envelope).ok()?;
    *input = rest;
    Some(batch)
}

impl LocalVersions {
    /// What a damaged file has lost is no evidence, like an empty data directory.
    pub fn open(path: PathBuf) -> Arc<Self> {
        let bytes = std::fs::read(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read {}", path.display());
            }
            Vec::new()
        });
        let (mut input, mut state) = (&bytes[..], State::default());
        while let Some(batch) = decode_batch(&mut input) {
            state.versions.extend(batch);
        }
        if !input.is_empty() {
            let byte_count = input.len();
            tracing::warn!(
                byte_count,
                "ignoring the unreadable end of {}",
                path.display()
            );
        }
        Arc::new(Self {
            path,
            state: Mutex::new(state),
            progress: watch::Sender::default(),
        })
    }

    async fn wait_for_progress(&self, is_ready: impl Fn(&Progress) -> bool) -> Progress {
        let mut progress = self.progress.subscribe();
        *(progress.wait_for(is_ready).await).expect("self must keep the sender")
    }

    pub async fn write_changes(self: Arc<Self>) {
        tokio::join!(self.repeat_writes(), self.repeat_flushes());
    }

    async fn repeat_writes(&self) {
        loop {
            let queued = (self.wait_for_progress(|it| it.queued > it.written).await).queued;
            match self.write_batch().await {
                Ok(()) => self.progress.send_modify(|it| it.written = queued),
                Err(error) => self.handle_failure(error).await,
            }
        }
    }

    async fn write_batch(&self) -> anyhow::Result<()> {
        let (batch, is_appended) = {
            let mut state = self.state.lock();
            let (batch, key_count) = (std::mem::take(&mut state.unwritten), state.versions.len());
            let entry_count = (state.file_entry_count.map(|count| count + batch.len()))
                .filter(|count| *count <= 2 * key_count + SURPLUS_ENTRIES_MAX);
            state.file_entry_count = entry_count.or(Some(key_count));
            match entry_count {
                Some(_) => (batch, true),
                None => (Batch::from_iter(state.versions.clone()), false),
            }
        };
        let (path, bytes) = (self.path.clone(), encode_batch(&batch));
        if !is_appended {
            return node::replace_file(path, bytes).await;
        }
        let append = move || File::options().append(true).open(path)?.write_all(&bytes);
        Ok(spawn_blocking(append).await??)
    }

    async fn repeat_flushes(&self) {
        loop {
            let progress = self.wait_for_progress(|it| it.awaited.min(it.written) > it.flushed);
            let (written, path) = (progress.await.written, self.path.clone());
            // Linux flushes a file's data through any of its descriptors.
            let flush = async { Ok(spawn_blocking(|| File::open(path)?.sync_data()).await??) };
            match flush.await {
                Ok(()) => self.progress.send_modify(|it| it.flushed = written),
                Err(error) => self.handle_failure(error).await,
            }
        }
    }

    async fn handle_failure(&self, error: anyhow::Error) {
        tracing::warn!("cannot write {}: {error:#}", self.path.display());
        self.state.lock().file_entry_count = None;
        self.progress.send_modify(|it| it.queued += 1);
        tokio::time::sleep(RETRY_DELAY).await;
    }

    /// Fails if `objects`, which may be a copy of the bucket, lacks one of the versions. Waits through an outage.
    pub async fn check_copy(self: Arc<Self>, objects: ObjectClient) -> anyhow::Result<()> {
        let catalog = Catalog::new(&objects);
        loop {
            match catalog.find_outdated_key(self.list_versions()).await {
                Ok(None) => return Ok(()),
                Ok(Some(key)) => anyhow::bail!(
                    "it is an outdated copy, which lacks the last change of {key}. Copy the bucket again, or see \
                     docs/bucket.md. If the original has lost that change too, delete {}",
                    self.path.display()
                ),
                Err(error) => {
                    tracing::warn!(%error, "cannot check the catalog at the new location yet")
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

impl VersionFile for LocalVersions {
    fn get_version(&self, key: &str) -> Option<LocalVersion> {
        self.state.lock().versions.get(key).copied()
    }

    fn list_versions(&self) -> Batch {
        Batch::from_iter(self.state.lock().versions.clone())
    }

    fn raise_version(&self, key: &str, version: LocalVersion) -> bool {
        let mut state = self.state.lock();
        if state.versions.get(key) >= Some(&version) {
            return false;
        }
        state.versions.insert(key.to_owned(), version);
        // A disk that blocks must not fill the memory.
        if state.unwritten.len() > state.versions.len() + SURPLUS_ENTRIES_MAX {
            (state.unwritten, state.file_entry_count) = (Batch::new(), None);
        }
        state.unwritten.push((key.to_owned(), version));
        self.progress.send_modify(|it| it.queued += 1);
        true
    }

    fn flush_versions(&self) -> BoxFuture<'_, ()> {
        let mut count = 0;
        (self.progress).send_modify(|it| (it.awaited, count) = (it.queued, it.queued));
        let flush = self.wait_for_progress(move |it| it.flushed >= count);
        let wait = async move {
            if tokio::time::timeout(FLUSH_TIMEOUT, flush).await.is_err() {
                tracing::debug!(
                    "{} is not flushed after {FLUSH_TIMEOUT:?}",
                    self.path.display()
                );
            }
        };
        wait.boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use catalog::VersionState;

    fn build_version(number: u64) -> LocalVersion {
        LocalVersion {
            number,
            state: VersionState::Observed,
            tenant: None,
        }
    }

    /// Opens `path`, stores each of `numbers` in a batch of its own, and returns the version from before.
    async fn store_versions(path: &std::path::Path, numbers: std::ops::Range<u64>) -> Option<u64> {
        let file = LocalVersions::open(path.to_owned());
        let previous = file.get_version("key").map(|it| it.number);
        let store = async {
            for number in numbers {
                assert!(file.raise_version("key", build_version(number)));
                assert!(!file.raise_version("key", build_version(number - 1)));
                file.wait_for_progress(|it| it.written == it.queued).await;
            }
            file.flush_versions().await;
            file.wait_for_progress(|it| it.flushed == it.queued).await;
        };
        tokio::select! {
            () = file.clone().write_changes() => unreachable!(),
            () = store => previous,
        }
    }

    #[tokio::test]
    async fn torn_batch_loses_neither_earlier_nor_later_ones() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("versions");
        assert_eq!(store_versions(&path, 1..4).await, None);
        let bytes = std::fs::read(&path).unwrap();
        std::fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        assert_eq!(store_versions(&path, 3..6).await, Some(2));
        assert_eq!(store_versions(&path, 6..6).await, Some(5));
    }

    #[tokio::test]
    async fn replaced_entries_leave_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let (path, end) = (
            directory.path().join("versions"),
            SURPLUS_ENTRIES_MAX as u64 + 10,
        );
        store_versions(&path, 1..end).await;
        assert!(std::fs::metadata(&path).unwrap().len() < 1000);
        assert_eq!(store_versions(&path, end..end).await, Some(end - 1));
    }

    #[tokio::test]
    async fn catalog_changes_without_a_disk_and_refuses_a_copy_without_that_change() {
        let (objects, copy) = (ObjectClient::in_memory(), ObjectClient::in_memory());
        let (catalog, file) = (Catalog::new(&objects), LocalVersions::open(PathBuf::new()));
        catalog.set_version_file(file.clone());
        for name in ["first", "second"] {
            let update = catalog.update_cluster(|it| _ = it.draining_nodes.insert(name.to_owned()));
            update.await.unwrap();
            file.clone().check_copy(copy.clone()).await.unwrap_err();
            let object = objects
                .get_object("catalog/cluster")
                .await
                .unwrap()
                .unwrap();
            (copy.put_object("catalog/cluster", object.bytes).await).unwrap();
            file.clone().check_copy(copy.clone()).await.unwrap();
        }
    }
}
