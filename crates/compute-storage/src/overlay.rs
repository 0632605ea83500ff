//! Blocks that the page service cannot supply, kept in the object store: pinned pages that were
//! spilled, and saved state that is too large to load at start. The overlay takes precedence.

use crate::staging::{Staging, StateWriter};
use anyhow::ensure;
use block_cache::{BlockKey, Pin};
use bytes::Bytes;
use object_client::ObjectClient;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::runtime::Handle;
use types::{BranchKey, Lsn, PAGE_BYTES};

const UPLOAD_TIMEOUT_MIN: Duration = Duration::from_secs(5);
const UPLOAD_TIMEOUT_MAX: Duration = Duration::from_secs(160);

pub fn format_prefix(branch: BranchKey) -> String {
    format!("compute/{branch}/")
}

/// Every key begins with an LSN, so that a clean stop can delete what earlier terms left.
pub fn format_key(branch: BranchKey, lsn: Lsn, suffix: &str) -> String {
    format!("{}{:016x}-{suffix}", format_prefix(branch), lsn.0)
}

/// Concatenated pages. A temporary object is deleted when no block and no read refers to it.
pub struct PageObject {
    pub key: String,
    is_temporary: AtomicBool,
    objects: ObjectClient,
    runtime: Handle,
}

impl PageObject {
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

#[derive(Clone)]
pub struct OverlayBlock {
    pub object: Arc<PageObject>,
    pub page_index: u32,
    pub checksum: u32,
    pub pin: Pin,
}

impl OverlayBlock {
    pub fn is_followed_by(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.object, &other.object) && self.page_index + 1 == other.page_index
    }
}

fn list_blocks(object: &Arc<PageObject>, pages: &[u8]) -> Vec<OverlayBlock> {
    let blocks = (0..).zip(pages.chunks(PAGE_BYTES));
    let blocks = blocks.map(|(page_index, page)| OverlayBlock {
        object: object.clone(),
        page_index,
        checksum: crc32c::crc32c(page),
        pin: Pin::Permanent,
    });
    blocks.collect()
}

/// **Invariant:** unless the cache holds a written version of a block, an entry is its latest
/// version. Evicting a written slot therefore replaces or removes the entry.
pub struct Overlay {
    branch: BranchKey,
    boot_lsn: Lsn,
    objects: ObjectClient,
    staging: Arc<Staging>,
    /// Doubles after each timeout, so that uploads complete on a slow link too.
    upload_timeout: Mutex<Duration>,
    blocks: Mutex<HashMap<BlockKey, OverlayBlock>>,
}

impl Overlay {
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
            blocks: Mutex::default(),
        }
    }

    pub fn find_block(&self, key: BlockKey) -> Option<OverlayBlock> {
        self.blocks.lock().get(&key).cloned()
    }

    pub fn insert_block(&self, key: BlockKey, block: OverlayBlock) {
        self.blocks.lock().insert(key, block);
    }

    pub fn remove_block(&self, key: BlockKey) {
        self.blocks.lock().remove(&key);
    }

    pub fn take_blocks(&self) -> HashMap<BlockKey, OverlayBlock> {
        std::mem::take(&mut self.blocks.lock())
    }

    /// Removes the blocks that `is_obsolete` accepts. Returns whether a spilled block remains.
    pub fn remove_blocks(&self, mut is_obsolete: impl FnMut(BlockKey, Pin) -> bool) -> bool {
        let mut blocks = self.blocks.lock();
        blocks.retain(|key, block| !is_obsolete(*key, block.pin));
        let length = blocks.len();
        blocks.shrink_to(2 * length);
        (blocks.values()).any(|block| block.object.is_temporary.load(SeqCst))
    }

    pub fn refer_to_object(&self, key: String, is_temporary: bool) -> Arc<PageObject> {
        Arc::new(PageObject {
            key,
            is_temporary: is_temporary.into(),
            objects: self.objects.clone(),
            runtime: Handle::current(),
        })
    }

    /// Uploads concatenated pages as a temporary object, and returns a permanent pin's block for each.
    pub async fn upload_pages(&self, pages: Bytes) -> object_client::Result<Vec<OverlayBlock>> {
        let object = self.refer_to_object(self.generate_key(), true);
        let timeout = *self.upload_timeout.lock();
        let objects = self.objects.with_timeout(timeout);
        let result = objects.put_immutable(&object.key, pages.clone()).await;
        if let Err(object_client::Error::Unavailable { .. }) = result {
            *self.upload_timeout.lock() = UPLOAD_TIMEOUT_MAX.min(2 * timeout);
        }
        result.map(|()| list_blocks(&object, &pages))
    }

    /// Like `upload_pages`, but the object is part of the state that `writer` saves.
    pub async fn stage_pages(&self, writer: &StateWriter, pages: Bytes) -> Vec<OverlayBlock> {
        let object = self.refer_to_object(self.generate_key(), false);
        writer.write_pages(&object.key, pages.clone()).await;
        list_blocks(&object, &pages)
    }

    fn generate_key(&self) -> String {
        let suffix = format!("{:016x}.pages", rand::random::<u64>());
        format_key(self.branch, self.boot_lsn, &suffix)
    }

    /// Reads adjacent blocks of one object. Waits through an outage.
    pub async fn read_blocks(&self, blocks: &[&OverlayBlock]) -> anyhow::Result<Bytes> {
        let key = &blocks[0].object.key;
        let start = u64::from(blocks[0].page_index) * PAGE_BYTES as u64;
        let range = start..start + (blocks.len() * PAGE_BYTES) as u64;
        let bytes = loop {
            if let Some(bytes) = self.staging.read_range(self.branch, key, range.clone())? {
                break bytes;
            }
            match self.objects.get_range(key, range.clone()).await {
                Err(object_client::Error::Unavailable { .. }) => {}
                result => break result?,
            }
        };
        for (block, page) in blocks.iter().zip(bytes.chunks(PAGE_BYTES)) {
            let index = block.page_index;
            ensure!(
                crc32c::crc32c(page) == block.checksum,
                "page {index} of {key} has a checksum mismatch"
            );
        }
        Ok(bytes)
    }
}
