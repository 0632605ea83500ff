//! Pages in the object store: saved state, and spilled pages for which the host's disk has no space.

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
use tokio::runtime::Handle;
use types::{BranchKey, Lsn, PAGE_BYTES, names::format_compute_key};

const UPLOAD_TIMEOUT_MIN: Duration = Duration::from_secs(5);
const UPLOAD_TIMEOUT_MAX: Duration = Duration::from_secs(160);

/// Concatenated pages. A temporary object is deleted when no block and no read refers to it.
pub struct PageObject {
    pub key: String,
    is_temporary: AtomicBool,
    objects: ObjectClient,
    runtime: Handle,
}

impl PageObject {
    /// Whether dropping the object deletes it.
    pub fn is_temporary(&self) -> bool {
        self.is_temporary.load(SeqCst)
    }

    /// Keeps the object beyond this term, for saved state.
    pub fn retain_object(&self) {
        self.is_temporary.store(false, SeqCst);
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
    /// Doubles after each timeout, so that uploads complete on a slow link too.
    upload_timeout: Mutex<Duration>,
}

impl PageObjects {
    pub fn new(branch: BranchKey, boot_lsn: Lsn, objects: ObjectClient) -> Self {
        Self {
            branch,
            boot_lsn,
            objects,
            upload_timeout: Mutex::new(UPLOAD_TIMEOUT_MIN),
        }
    }

    pub fn refer_to_object(&self, key: String, is_temporary: bool) -> Arc<PageObject> {
        Arc::new(PageObject {
            key,
            is_temporary: is_temporary.into(),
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

    fn generate_key(&self) -> String {
        let suffix = format!("{:016x}.pages", rand::random::<u64>());
        format_compute_key(self.branch, self.boot_lsn, &suffix)
    }

    /// Waits through an outage.
    pub(super) async fn read_pages(
        &self,
        object: &PageObject,
        indexes: Range<usize>,
    ) -> anyhow::Result<Bytes> {
        let range = (indexes.start * PAGE_BYTES) as u64..(indexes.end * PAGE_BYTES) as u64;
        loop {
            match self.objects.get_range(&object.key, range.clone()).await {
                Err(object_client::Error::Unavailable { .. }) => {}
                result => return Ok(result?),
            }
        }
    }
}
