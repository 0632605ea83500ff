//! Pages in the object store: saved state, and spilled pages for which the host's disk has no space.

use super::{
    format_key,
    spill_file::{DiskPage, SpillFile},
};
use crate::staging::{Staging, StateWriter};
use anyhow::Context;
use bytes::Bytes;
use object_client::ObjectClient;
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::{runtime::Handle, sync::Semaphore, task::spawn_blocking};
use types::{BranchKey, Lsn, PAGE_BYTES};

const UPLOAD_TIMEOUT_MIN: Duration = Duration::from_secs(5);
const UPLOAD_TIMEOUT_MAX: Duration = Duration::from_secs(160);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_DOWNLOADS_MAX: usize = 4;
/// Longer reads belong to a scan, which fetches each page once and in parallel.
const SCATTERED_READ_PAGE_COUNT_MAX: usize = 4;

/// Concatenated pages. A temporary object is deleted when no block and no read refers to it.
pub struct PageObject {
    pub key: String,
    is_temporary: AtomicBool,
    copy: Mutex<LocalCopy>,
    objects: ObjectClient,
    runtime: Handle,
}

/// A whole object takes about as long as two requests, so its second scattered read downloads it.
enum LocalCopy {
    Unread,
    ReadOnce,
    Downloading,
    Complete(Arc<[DiskPage]>),
}

impl PageObject {
    /// Keeps the object beyond this term, for saved state.
    pub fn retain_object(&self) {
        self.is_temporary.store(false, SeqCst);
    }

    /// Whether dropping the object would free space in the object store or on the disk.
    pub fn occupies_space(&self) -> bool {
        self.is_temporary.load(SeqCst)
            || matches!(
                *self.copy.lock(),
                LocalCopy::Downloading | LocalCopy::Complete(_)
            )
    }

    pub(super) fn get_copy(&self) -> Option<Arc<[DiskPage]>> {
        match &*self.copy.lock() {
            LocalCopy::Complete(pages) => Some(pages.clone()),
            _ => None,
        }
    }

    pub(super) fn discard_copy(&self) {
        *self.copy.lock() = LocalCopy::Unread;
    }

    async fn download_copy(&self, file: Arc<SpillFile>) -> anyhow::Result<()> {
        let objects = self.objects.with_bulk_timeout(DOWNLOAD_TIMEOUT);
        let object = objects.get_object(&self.key).await?;
        let bytes = object.context("the object does not exist")?.bytes;
        let pages = spawn_blocking(move || {
            file.write_pages(&bytes[..bytes.len() / PAGE_BYTES * PAGE_BYTES])
        });
        let pages = pages.await??;
        *self.copy.lock() = LocalCopy::Complete(pages.into());
        Ok(())
    }
}

impl Drop for PageObject {
    fn drop(&mut self) {
        if self.is_temporary.load(SeqCst) {
            let (objects, key) = (self.objects.clone(), std::mem::take(&mut self.key));
            // After a failure, the branch's next clean stop deletes the object.
            self.runtime
                .spawn(async move { objects.delete_object(&key).await });
        }
    }
}

/// Writes and reads the page objects of one compute.
pub struct PageObjects {
    branch: BranchKey,
    boot_lsn: Lsn,
    objects: ObjectClient,
    staging: Arc<Staging>,
    /// Doubles after each timeout, so that uploads complete on a slow link too.
    upload_timeout: Mutex<Duration>,
    download_permits: Arc<Semaphore>,
}

impl PageObjects {
    pub fn new(
        branch: BranchKey,
        boot_lsn: Lsn,
        objects: ObjectClient,
        staging: Arc<Staging>,
    ) -> Self {
        Self {
            branch,
            boot_lsn,
            objects,
            staging,
            upload_timeout: Mutex::new(UPLOAD_TIMEOUT_MIN),
            download_permits: Arc::new(Semaphore::new(CONCURRENT_DOWNLOADS_MAX)),
        }
    }

    pub fn refer_to_object(&self, key: String, is_temporary: bool) -> Arc<PageObject> {
        Arc::new(PageObject {
            key,
            is_temporary: is_temporary.into(),
            copy: Mutex::new(LocalCopy::Unread),
            objects: self.objects.clone(),
            runtime: Handle::current(),
        })
    }

    /// Uploads concatenated pages as a temporary object.
    pub async fn upload_pages(&self, pages: Bytes) -> object_client::Result<Arc<PageObject>> {
        let object = self.refer_to_object(self.generate_key(), true);
        let timeout = *self.upload_timeout.lock();
        let objects = self.objects.with_timeout(timeout);
        let result = objects.put_immutable(&object.key, pages).await;
        if let Err(object_client::Error::Unavailable { .. }) = result {
            *self.upload_timeout.lock() = UPLOAD_TIMEOUT_MAX.min(2 * timeout);
        }
        result.map(|()| object)
    }

    /// Like `upload_pages`, but the object is part of the state that `writer` saves.
    pub async fn stage_pages(&self, writer: &StateWriter, pages: Bytes) -> Arc<PageObject> {
        let object = self.refer_to_object(self.generate_key(), false);
        writer.write_pages(&object.key, pages).await;
        object
    }

    fn generate_key(&self) -> String {
        let suffix = format!("{:016x}.pages", rand::random::<u64>());
        format_key(self.branch, self.boot_lsn, &suffix)
    }

    /// Waits through an outage. May start to copy the whole object to `file`.
    pub(super) async fn read_pages(
        &self,
        object: &Arc<PageObject>,
        indexes: Range<usize>,
        file: &Arc<SpillFile>,
    ) -> anyhow::Result<Bytes> {
        let range = (indexes.start * PAGE_BYTES) as u64..(indexes.end * PAGE_BYTES) as u64;
        loop {
            if let Some(bytes) = self
                .staging
                .read_range(self.branch, &object.key, range.clone())?
            {
                return Ok(bytes);
            }
            if indexes.len() <= SCATTERED_READ_PAGE_COUNT_MAX && file.has_space_for_copies() {
                self.record_scattered_read(object, file);
            }
            match self.objects.get_range(&object.key, range.clone()).await {
                Err(object_client::Error::Unavailable { .. }) => {}
                result => return Ok(result?),
            }
        }
    }

    fn record_scattered_read(&self, object: &Arc<PageObject>, file: &Arc<SpillFile>) {
        let mut copy = object.copy.lock();
        if let LocalCopy::Unread = *copy {
            *copy = LocalCopy::ReadOnce;
        } else if let LocalCopy::ReadOnce = *copy
            && let Ok(permit) = self.download_permits.clone().try_acquire_owned()
        {
            *copy = LocalCopy::Downloading;
            let (object, file) = (object.clone(), file.clone());
            tokio::spawn(async move {
                if let Err(error) = object.download_copy(file).await {
                    tracing::warn!("cannot copy {} to the disk: {error:#}", object.key);
                    object.discard_copy();
                }
                drop(permit);
            });
        }
    }
}
