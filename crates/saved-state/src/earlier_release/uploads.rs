//! Uploads the states that an earlier release left on this host's disk.

use super::UPLOAD_MARKER_SUFFIX;
use crate::{
    branch_files::{format_file_name, list_branches, map_absence},
    store::{SavedStore, decode_state, format_state_key},
    verification::{find_damaged_page, list_page_checksums},
};
use anyhow::{Context, bail};
use bytes::Bytes;
use object_client::ObjectClient;
use parking_lot::Mutex;
use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::task::block_in_place;
use tokio_util::sync::CancellationToken;
use types::BranchKey;
use types::names::{format_compute_key, format_compute_prefix};

/// Each has one subdirectory for each branch: the host's own states, and those of other hosts.
const DIRECTORY_NAMES: [&str; 2] = ["staging", "replicas"];
const RETRY_DELAY: Duration = Duration::from_secs(1);
const OBJECT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone)]
struct StagedState {
    branch: BranchKey,
    directory: PathBuf,
    purged: CancellationToken,
}

pub struct StagedUploads(Mutex<Vec<StagedState>>);

impl StagedUploads {
    pub fn find_states(host_directory: &Path) -> io::Result<Self> {
        let mut states = Vec::new();
        for parent in DIRECTORY_NAMES.map(|name| host_directory.join(name)) {
            states.extend(
                list_branches(&parent)?
                    .into_iter()
                    .map(|branch| StagedState {
                        branch,
                        directory: parent.join(format_file_name(branch)),
                        purged: CancellationToken::new(),
                    }),
            );
        }
        Ok(Self(states.into()))
    }

    pub fn is_pending(&self, is_selected: impl Fn(BranchKey) -> bool) -> bool {
        self.0.lock().iter().any(|state| is_selected(state.branch))
    }

    pub fn purge_branches(&self, is_purged: impl Fn(BranchKey) -> bool) -> io::Result<()> {
        let mut states = self.0.lock();
        for state in states.iter().filter(|state| is_purged(state.branch)) {
            state.purged.cancel();
            map_absence(fs::remove_dir_all(&state.directory))?;
        }
        states.retain(|state| !is_purged(state.branch));
        Ok(())
    }

    /// Returns once each state is uploaded or purged.
    pub async fn upload_states(self: Arc<Self>, store: SavedStore) {
        let objects = store.objects.with_bulk_timeout(OBJECT_TIMEOUT);
        loop {
            let states = self.0.lock().clone();
            metrics::gauge!("bunting_compute_pending_state_uploads").set(states.len() as f64);
            if states.is_empty() {
                return;
            }
            for state in states {
                let upload = state.upload_files(&objects, &store);
                match state.purged.run_until_cancelled(upload).await {
                    Some(Err(error)) => {
                        tracing::warn!(branch = %state.branch, "cannot upload a staged state yet: {error:#}");
                    }
                    _ => self.0.lock().retain(|it| it.directory != state.directory),
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

impl StagedState {
    fn read_file(&self, key: &str) -> io::Result<Option<Bytes>> {
        let name = key.trim_start_matches(&format_compute_prefix(self.branch));
        map_absence(block_in_place(|| fs::read(self.directory.join(name))).map(Bytes::from))
    }

    /// Names start with the LSN at a fixed width. Without a state, the stop did not complete.
    fn find_state_key(&self) -> io::Result<Option<String>> {
        let mut latest = None;
        for entry in map_absence(fs::read_dir(&self.directory))?
            .into_iter()
            .flatten()
        {
            let name = entry?.file_name().into_string().ok();
            latest = latest.max(name.filter(|name| name.ends_with("-state")));
        }
        Ok(latest.map(|name| format_compute_prefix(self.branch) + &name))
    }

    /// The state follows its page objects, and no damaged file takes the key of an intact copy.
    async fn upload_files(&self, objects: &ObjectClient, store: &SavedStore) -> anyhow::Result<()> {
        if let Some(state_key) = self.find_state_key()?
            && objects.get_object(&state_key).await?.is_none()
        {
            let copies = [
                self.read_file(&state_key)?,
                store.read_local_copy(self.branch),
            ];
            let decode_copy = |bytes: Bytes| {
                let state = decode_state(&bytes).ok()?;
                (format_state_key(self.branch, state.stop_lsn) == state_key)
                    .then_some((state, bytes))
            };
            let intact_copy = copies.into_iter().flatten().find_map(decode_copy);
            let (state, bytes) = intact_copy
                .with_context(|| format!("the state in {} is damaged", self.directory.display()))?;
            for (key, checksums) in list_page_checksums(&state) {
                // A page object without a file is uploaded already.
                if let Some(pages) = self.read_file(&key)? {
                    if let Some(index) = find_damaged_page(&pages, &checksums) {
                        let directory = self.directory.display();
                        bail!("the file of {key} in {directory} is damaged at page {index}");
                    }
                    objects.put_immutable(&key, pages).await?;
                }
            }
            objects.put_immutable(&state_key, bytes).await?;
            let marker_key = format_compute_key(self.branch, state.stop_lsn, UPLOAD_MARKER_SUFFIX);
            objects.put_immutable(&marker_key, Bytes::new()).await?;
        }
        map_absence(block_in_place(|| fs::remove_dir_all(&self.directory)))?;
        Ok(())
    }
}
