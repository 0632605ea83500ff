//! Saved state that cannot be recomputed, from the stop until the object store has it.
//!
//! A stop writes the state to the host's disk and is then complete, so the next start on this host
//! does not depend on the object store. The upload is retried after any error, and resumes after a
//! restart of the host (journal/saved-state-staging.md).
//!
//! **Invariants:** a file is deleted only once it is uploaded or obsolete. A state is uploaded after
//! all page objects that it refers to, and before its marker.

use crate::{
    branch_files::{create_private_directory, format_file_name, list_branches, map_absence},
    last_stop::format_marker_key,
    overlay::format_prefix,
    saved_state::SavedState,
    saved_store::{decode_last_copy, decode_state, delete_obsolete_objects, format_state_key},
    state_verification::{PageChecksums, find_damaged_page, list_page_checksums},
};
use anyhow::Context;
use bytes::Bytes;
use futures::StreamExt;
use object_client::ObjectClient;
use parking_lot::Mutex;
use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::{
    sync::{Semaphore, watch},
    task::{JoinHandle, block_in_place},
    time::sleep,
};
use types::{BranchKey, Lsn};

const STATE_FILE_SUFFIX: &str = "-state";
/// For the whole host. It bounds the memory of uploads, and the share of a slow link that each gets.
const CONCURRENT_UPLOADS_MAX: usize = 8;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// An upload's first timeout, before the allowance for its size. It doubles after each timeout.
const UPLOAD_TIMEOUT_MIN: Duration = Duration::from_secs(5);
const UPLOAD_TIMEOUT_MAX: Duration = Duration::from_secs(600);
const SLOWEST_BYTES_PER_SECOND: u64 = 256 << 10;
/// An error that is resolved sooner is not reported to a caller that waits.
const ERROR_REPORT_DELAY: Duration = Duration::from_secs(3);

/// The last error of a branch's upload, until an attempt succeeds. Closed when the upload ends.
type ErrorSender = watch::Sender<Option<UploadError>>;

#[derive(Clone)]
struct UploadError {
    message: String,
    /// Whether a staged file is unreadable or damaged.
    is_local: bool,
}

pub enum StagingRole {
    /// The states of this host's stops. `copy_directory` holds their local copies.
    Source { copy_directory: PathBuf },
    /// The states of other hosts' stops.
    Replica,
}

pub struct Staging {
    /// Has one subdirectory for each branch.
    directory: PathBuf,
    role: StagingRole,
    objects: ObjectClient,
    is_disk_low: watch::Receiver<bool>,
    permits: Semaphore,
    uploads: Mutex<HashMap<BranchKey, Upload>>,
}

struct Upload {
    task: JoinHandle<()>,
    last_error: watch::Receiver<Option<UploadError>>,
    is_obsolete: Arc<AtomicBool>,
}

impl Staging {
    /// Resumes the uploads of an earlier process, on the current runtime.
    pub fn open(
        directory: PathBuf,
        role: StagingRole,
        objects: ObjectClient,
        is_disk_low: watch::Receiver<bool>,
    ) -> anyhow::Result<Arc<Self>> {
        create_private_directory(&directory)?;
        let branches = list_branches(&directory)
            .with_context(|| format!("cannot read {}", directory.display()))?;
        let staging = Arc::new(Self {
            directory,
            role,
            objects,
            is_disk_low,
            permits: Semaphore::new(CONCURRENT_UPLOADS_MAX),
            uploads: Mutex::default(),
        });
        staging.set_gauge(0);
        for branch in branches {
            staging.start_upload(branch);
        }
        Ok(staging)
    }

    /// Replaces the branch's staged state, whose page objects the new one may refer to.
    pub async fn begin_state(self: &Arc<Self>, branch: BranchKey) -> StateWriter {
        self.cancel_upload(branch).await;
        StateWriter {
            staging: self.clone(),
            branch,
            errors: ErrorSender::default(),
            is_staged: false,
        }
    }

    /// Drops a staged state that a crash or a purge has made obsolete.
    pub async fn discard_state(&self, branch: BranchKey) {
        if let Some(is_obsolete) = self.get_obsolescence_flag(branch) {
            is_obsolete.store(true, SeqCst);
            self.cancel_upload(branch).await;
            block_in_place(|| self.remove_files(branch));
        }
    }

    pub async fn purge_branches(&self, is_purged: impl Fn(BranchKey) -> bool) {
        for branch in self.list_uploads() {
            if is_purged(branch) {
                self.discard_state(branch).await;
            }
        }
    }

    pub fn is_disk_low(&self) -> bool {
        *self.is_disk_low.borrow()
    }

    /// The flag is set before the files of the pending upload are removed, but not if they are lost.
    pub fn get_obsolescence_flag(&self, branch: BranchKey) -> Option<Arc<AtomicBool>> {
        Some(self.uploads.lock().get(&branch)?.is_obsolete.clone())
    }

    /// Returns the upload's last error, if a staged file has caused it.
    pub fn get_local_error(&self, branch: BranchKey) -> Option<String> {
        let error = self
            .uploads
            .lock()
            .get(&branch)?
            .last_error
            .borrow()
            .clone()?;
        error.is_local.then_some(error.message)
    }

    pub fn has_upload(&self, branch: BranchKey) -> bool {
        self.uploads.lock().contains_key(&branch)
    }

    pub fn list_uploads(&self) -> Vec<BranchKey> {
        self.uploads.lock().keys().copied().collect()
    }

    /// Fails if the upload keeps failing. It continues then.
    pub async fn wait_for_upload(&self, branch: BranchKey) -> anyhow::Result<()> {
        let subscribe = |upload: &Upload| upload.last_error.clone();
        let Some(mut errors) = self.uploads.lock().get(&branch).map(subscribe) else {
            return Ok(());
        };
        while errors.wait_for(Option::is_some).await.is_ok() {
            let recovery = async { errors.wait_for(Option::is_none).await.is_ok() };
            if tokio::time::timeout(ERROR_REPORT_DELAY, recovery).await != Ok(true)
                && let Some(error) = errors.borrow().clone()
            {
                anyhow::bail!(error.message);
            }
        }
        Ok(())
    }

    /// Returns the staged state and its encoding. If the file is damaged, they come from the local
    /// copy, provided that is of the stop that the file's name identifies.
    pub fn read_state(&self, branch: BranchKey) -> anyhow::Result<Option<(SavedState, Bytes)>> {
        let Some(path) = self.find_state_path(branch)? else {
            return Ok(None);
        };
        let Some(mut bytes) = read_file(&path)? else {
            return Ok(None);
        };
        let is_same_stop = |state: SavedState| self.get_state_path(branch, state.stop_lsn) == path;
        let state = decode_state(&bytes).or_else(|_| {
            if let StagingRole::Source { copy_directory } = &self.role
                && let Some(copy) = read_file(&copy_directory.join(format_file_name(branch)))?
                && decode_state(&copy).is_ok_and(is_same_stop)
            {
                bytes = copy;
            }
            decode_last_copy(&path.to_string_lossy(), &bytes)
        })?;
        Ok(Some((state, bytes)))
    }

    /// Returns the object key of the latest staged stop.
    pub fn find_state_key(&self, branch: BranchKey) -> io::Result<Option<String>> {
        let path = self.find_state_path(branch)?;
        Ok(path.and_then(|path| Some(format_prefix(branch) + path.file_name()?.to_str()?)))
    }

    /// Returns `None` unless `key` is a staged page object, or the latest staged state.
    pub fn read_object(&self, branch: BranchKey, key: &str) -> anyhow::Result<Option<Bytes>> {
        if key.ends_with(STATE_FILE_SUFFIX) {
            let state = self.read_state(branch)?;
            let state = state.filter(|(state, _)| format_state_key(branch, state.stop_lsn) == key);
            return Ok(state.map(|(_, bytes)| bytes));
        }
        let name = key.strip_prefix(&format_prefix(branch));
        anyhow::ensure!(
            name.is_some_and(|name| !name.contains('/')),
            "{key:?} is not an object of {branch}"
        );
        Ok(read_file(&self.get_object_path(branch, key))?)
    }

    /// Returns the file of the latest staged stop. Names start with the LSN at a fixed width.
    fn find_state_path(&self, branch: BranchKey) -> io::Result<Option<PathBuf>> {
        let mut latest = None;
        for entry in map_absence(fs::read_dir(self.get_directory(branch)))?
            .into_iter()
            .flatten()
        {
            let path = entry?.path();
            if path.to_string_lossy().ends_with(STATE_FILE_SUFFIX) {
                latest = latest.max(Some(path));
            }
        }
        Ok(latest)
    }

    fn get_state_path(&self, branch: BranchKey, stop_lsn: Lsn) -> PathBuf {
        self.get_object_path(branch, &format_state_key(branch, stop_lsn))
    }

    /// Returns `None` if the page object `key` is not staged.
    pub fn read_range(
        &self,
        branch: BranchKey,
        key: &str,
        range: Range<u64>,
    ) -> io::Result<Option<Bytes>> {
        let Some(file) = map_absence(File::open(self.get_object_path(branch, key)))? else {
            return Ok(None);
        };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        block_in_place(|| file.read_exact_at(&mut bytes, range.start))?;
        Ok(Some(bytes.into()))
    }

    fn get_directory(&self, branch: BranchKey) -> PathBuf {
        self.directory.join(format_file_name(branch))
    }

    fn get_object_path(&self, branch: BranchKey, key: &str) -> PathBuf {
        let name = key.strip_prefix(&format_prefix(branch));
        self.get_directory(branch)
            .join(name.expect("key must belong to branch"))
    }

    fn remove_files(&self, branch: BranchKey) {
        if let Err(error) = map_absence(fs::remove_dir_all(self.get_directory(branch))) {
            tracing::warn!(%branch, %error, "cannot remove the staged state");
        }
    }

    /// Without this, each stop during an outage would add a copy of the changed pages.
    fn remove_obsolete_files(
        &self,
        branch: BranchKey,
        stop_lsn: Lsn,
        object_keys: &[String],
    ) -> io::Result<()> {
        let paths = object_keys
            .iter()
            .map(|key| self.get_object_path(branch, key));
        let retained_paths: HashSet<_> = paths
            .chain([self.get_state_path(branch, stop_lsn)])
            .collect();
        for entry in fs::read_dir(self.get_directory(branch))? {
            let path = entry?.path();
            if !retained_paths.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn update_uploads<T>(&self, change: impl FnOnce(&mut HashMap<BranchKey, Upload>) -> T) -> T {
        let mut uploads = self.uploads.lock();
        let result = change(&mut uploads);
        self.set_gauge(uploads.len());
        result
    }

    fn set_gauge(&self, upload_count: usize) {
        let name = match self.role {
            StagingRole::Source { .. } => "bunting_compute_pending_state_uploads",
            StagingRole::Replica => "bunting_compute_state_replicas",
        };
        metrics::gauge!(name).set(upload_count as f64);
    }

    async fn cancel_upload(&self, branch: BranchKey) {
        if let Some(upload) = self.update_uploads(|uploads| uploads.remove(&branch)) {
            upload.task.abort();
            let _ = upload.task.await;
        }
    }

    /// An unreadable state stays pending, which keeps its branch on this host.
    async fn wait_for_state(&self, branch: BranchKey, errors: &ErrorSender) -> Option<SavedState> {
        loop {
            match self.read_state(branch) {
                Ok(state) => return state.map(|(state, _)| state),
                Err(error) => report_error(errors, &format_prefix(branch), &error),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    fn start_upload(self: &Arc<Self>, branch: BranchKey) {
        let (staging, (errors, last_error)) = (self.clone(), watch::channel(None));
        let is_obsolete = Arc::<AtomicBool>::default();
        let is_uploaded = is_obsolete.clone();
        let upload = async move {
            let is_stored = tokio::select! {
                is_stored = staging.upload_staged_state(branch, &errors) => is_stored,
                Some(()) = staging.wait_for_other_upload(branch, &errors) => true,
            };
            is_uploaded.store(is_stored, SeqCst);
            block_in_place(|| staging.remove_files(branch));
            staging.update_uploads(|uploads| uploads.remove(&branch));
        };
        self.update_uploads(|uploads| {
            let task = tasks::spawn_critical_task("an upload of saved state", upload);
            uploads.insert(
                branch,
                Upload {
                    task,
                    last_error,
                    is_obsolete,
                },
            )
        });
    }

    /// Returns once another host has uploaded the state whose upload fails on this one.
    async fn wait_for_other_upload(&self, branch: BranchKey, errors: &ErrorSender) -> Option<()> {
        let key = self.find_state_key(branch).ok()??;
        loop {
            sleep(ERROR_REPORT_DELAY).await;
            if errors.borrow().is_some()
                && let Ok(Some(object)) = self.objects.get_object(&key).await
                && let Ok(state) = decode_state(&object.bytes)
                && let marker_key = format_marker_key(branch, state.stop_lsn)
                && let Ok(Some(_)) = self.objects.get_object(&marker_key).await
            {
                return Some(());
            }
        }
    }

    /// Returns false if the files are incomplete, or have vanished.
    async fn upload_staged_state(&self, branch: BranchKey, errors: &ErrorSender) -> bool {
        // A damaged file must not take the key of an object that another host has intact.
        let summarize = |state: SavedState| {
            let checksums = list_page_checksums(&state);
            (state.stop_lsn, state.object_keys, checksums)
        };
        let Some((stop_lsn, object_keys, checksums)) =
            self.wait_for_state(branch, errors).await.map(summarize)
        else {
            return false;
        };
        // After a failure, they are removed with their directory.
        let _ = block_in_place(|| self.remove_obsolete_files(branch, stop_lsn, &object_keys));
        let read_state = || Ok(self.read_state(branch)?.map(|(_, bytes)| bytes));
        self.upload_state(
            branch,
            stop_lsn,
            object_keys,
            &checksums,
            read_state,
            errors,
        )
        .await
    }

    /// Fails if a page of object `key` differs from its entry in `checksums`.
    fn read_pages(
        &self,
        branch: BranchKey,
        key: &str,
        checksums: &PageChecksums,
    ) -> anyhow::Result<Option<Bytes>> {
        let path = self.get_object_path(branch, key);
        let bytes = read_file(&path)?;
        if let (Some(bytes), Some(pages)) = (&bytes, checksums.get(key))
            && let Some(index) = find_damaged_page(bytes, pages)
        {
            anyhow::bail!("{} is damaged at page {index}", path.display());
        }
        Ok(bytes)
    }

    /// Returns false if `read_state` finds no state.
    async fn upload_state(
        &self,
        branch: BranchKey,
        stop_lsn: Lsn,
        object_keys: Vec<String>,
        checksums: &PageChecksums,
        read_state: impl Fn() -> anyhow::Result<Option<Bytes>>,
        errors: &ErrorSender,
    ) -> bool {
        let upload_pages = |key: String| async move {
            let path = self.get_object_path(branch, &key);
            self.upload_object(&key, || self.read_pages(branch, &key, checksums), errors)
                .await;
            // A file that remains is removed with its directory.
            let _ = fs::remove_file(path);
        };
        futures::stream::iter(object_keys.clone())
            .for_each_concurrent(CONCURRENT_UPLOADS_MAX, upload_pages)
            .await;
        let key = format_state_key(branch, stop_lsn);
        if !self.upload_object(&key, read_state, errors).await {
            return false;
        }
        let marker_key = format_marker_key(branch, stop_lsn);
        self.upload_object(&marker_key, || Ok(Some(Bytes::new())), errors)
            .await;
        let objects = self.objects.clone();
        tokio::spawn(delete_obsolete_objects(
            objects,
            branch,
            stop_lsn,
            object_keys,
        ));
        true
    }

    /// Returns true once `key` is stored, and false if `read_content` returns `None`.
    async fn upload_object(
        &self,
        key: &str,
        read_content: impl Fn() -> anyhow::Result<Option<Bytes>>,
        errors: &ErrorSender,
    ) -> bool {
        let mut timeout = UPLOAD_TIMEOUT_MIN;
        loop {
            let attempt = async {
                let _permit = self.permits.acquire().await;
                if let Some(bytes) = read_content()? {
                    let allowance =
                        Duration::from_secs(bytes.len() as u64 / SLOWEST_BYTES_PER_SECOND);
                    let objects = self.objects.with_bulk_timeout(timeout + allowance);
                    objects.put_immutable(key, bytes).await?;
                    errors.send_replace(None);
                    return Ok(true);
                }
                anyhow::Ok(false)
            };
            let error = match attempt.await {
                Ok(is_stored) => return is_stored,
                Err(error) => error,
            };
            if let Some(object_client::Error::Unavailable { .. }) = error.downcast_ref() {
                timeout = UPLOAD_TIMEOUT_MAX.min(2 * timeout);
            }
            report_error(errors, key, &error);
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Writes one state. If the host's disk is low or fails, each call waits for the object store
/// instead, however long that takes. Dropping it unfinished removes the branch's files.
pub struct StateWriter {
    staging: Arc<Staging>,
    branch: BranchKey,
    errors: ErrorSender,
    is_staged: bool,
}

impl StateWriter {
    pub fn has_intact_pages(&self, key: &str, checksums: &PageChecksums) -> bool {
        matches!(
            self.staging.read_pages(self.branch, key, checksums),
            Ok(Some(_))
        )
    }

    pub fn remove_pages(&self, key: &str) -> io::Result<()> {
        map_absence(fs::remove_file(
            self.staging.get_object_path(self.branch, key),
        ))
        .map(drop)
    }

    pub async fn write_pages(&self, key: &str, pages: Bytes) {
        let path = self.staging.get_object_path(self.branch, key);
        if self.staging.is_disk_low() || !self.try_write_file(&path, &pages) {
            let read_pages = || Ok(Some(pages.clone()));
            self.staging
                .upload_object(key, read_pages, &self.errors)
                .await;
        }
    }

    /// `encoded` is the encoding of `state`.
    pub async fn finish_state(mut self, state: SavedState, encoded: Bytes) {
        let (staging, branch) = (&self.staging, self.branch);
        let path = staging.get_state_path(branch, state.stop_lsn);
        self.is_staged = self.try_write_file(&path, &encoded);
        if self.is_staged {
            return staging.start_upload(branch);
        }
        let read_state = || Ok(Some(encoded.clone()));
        staging
            .upload_state(
                branch,
                state.stop_lsn,
                state.object_keys,
                &PageChecksums::new(),
                read_state,
                &self.errors,
            )
            .await;
    }

    fn try_write_file(&self, path: &Path, bytes: &[u8]) -> bool {
        let directory = self.staging.get_directory(self.branch);
        let write_durably = || {
            fs::create_dir_all(&directory)?;
            let mut file = tempfile::NamedTempFile::new_in(&directory)?;
            file.write_all(bytes)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            File::open(&directory)?.sync_all()?;
            File::open(&self.staging.directory)?.sync_all()
        };
        let report = |error: &io::Error| tracing::warn!(%error, "cannot write {}", path.display());
        block_in_place(write_durably).inspect_err(report).is_ok()
    }
}

impl Drop for StateWriter {
    fn drop(&mut self) {
        if !self.is_staged {
            self.staging.remove_files(self.branch);
        }
    }
}

fn report_error(errors: &ErrorSender, key: &str, error: &anyhow::Error) {
    let (message, is_local) = (error.to_string(), !error.is::<object_client::Error>());
    if errors
        .send_replace(Some(UploadError { message, is_local }))
        .is_none()
    {
        tracing::warn!(key, %error, "cannot upload saved state yet");
    }
}

fn read_file(path: &Path) -> io::Result<Option<Bytes>> {
    map_absence(block_in_place(|| fs::read(path)).map(Bytes::from))
}
