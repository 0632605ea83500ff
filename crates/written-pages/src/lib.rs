//! What the page service cannot supply of the blocks that are not in the cache: either a patch for
//! its version, or the whole page. Whole pages are pinned ones that were spilled, and saved state that
//! is too large to load at start (journal/page-patches.md).

mod objects;
mod patches;
mod spill_file;

use anyhow::{Context, ensure};
use block_cache::{BlockCache, BlockKey, Page, PagePatch, Pin};
use bytes::Bytes;
use objects::PageObject;
use parking_lot::Mutex;
use patches::PatchTable;
use spill_file::DiskPage;
use std::{collections::BTreeMap, ops::Bound, sync::Arc};
use tokio::task::spawn_blocking;
use types::PAGE_BYTES;

pub use objects::PageObjects;
pub use spill_file::SpillFile;

#[derive(Clone)]
pub enum Location {
    Disk {
        page: Arc<DiskPage>,
        /// The result of `PagePatch::can_reproduce`.
        is_reproducible: bool,
    },
    Object {
        object: Arc<PageObject>,
        page_index: u32,
    },
}

impl PartialEq for Location {
    fn eq(&self, other: &Self) -> bool {
        let identify = |location: &Self| match location {
            Self::Disk { page, .. } => (Arc::as_ptr(page).addr(), 0),
            Self::Object { object, page_index } => (Arc::as_ptr(object).addr(), *page_index),
        };
        identify(self) == identify(other)
    }
}

#[derive(Clone)]
pub struct OverlayBlock {
    pub location: Location,
    pub checksum: u32,
    pub pin: Pin,
}

impl OverlayBlock {
    fn new(location: Location, page: &Page) -> Self {
        Self {
            location,
            checksum: crc_fast::crc32_iscsi(page),
            pin: Pin::Permanent,
        }
    }

    /// Returns a block with a permanent pin for each of the concatenated `pages` of `object`.
    pub fn list_in_object(object: &Arc<PageObject>, pages: &[u8]) -> Vec<Self> {
        let locations = (0..).map(|page_index| Location::Object {
            object: object.clone(),
            page_index,
        });
        let blocks = locations.zip(pages.as_chunks().0);
        blocks
            .map(|(location, page)| Self::new(location, page))
            .collect()
    }

    pub fn is_on_disk(&self) -> bool {
        matches!(self.location, Location::Disk { .. })
    }

    /// Whether one call of `Overlay::read_blocks` can read this block and then `next`.
    pub fn is_followed_by(&self, next: &Self) -> bool {
        match self.location.clone() {
            Location::Disk { .. } => next.is_on_disk(),
            Location::Object { object, page_index } => {
                let page_index = page_index + 1;
                next.location == Location::Object { object, page_index }
            }
        }
    }
}

fn verify_pages(blocks: &[&OverlayBlock], pages: Bytes) -> anyhow::Result<Bytes> {
    let checksums = pages.chunks(PAGE_BYTES).map(crc_fast::crc32_iscsi);
    let is_intact = checksums.eq(blocks.iter().map(|block| block.checksum));
    ensure!(is_intact, "a page has a checksum mismatch");
    Ok(pages)
}

/// `read_page` gets an index into `blocks`, and may block its thread.
async fn read_from_disk(
    blocks: &[&OverlayBlock],
    read_page: impl Fn(usize, &mut [u8]) -> std::io::Result<()> + Send + 'static,
) -> anyhow::Result<Bytes> {
    let mut bytes = vec![0; blocks.len() * PAGE_BYTES];
    let read = spawn_blocking(move || {
        let mut pages = bytes.chunks_mut(PAGE_BYTES).enumerate();
        let result = pages.try_for_each(|(index, page)| read_page(index, page));
        result.map(|()| bytes)
    });
    verify_pages(blocks, read.await??.into())
}

/// **Invariant:** unless the cache holds a written version of a block, the block's entry, or else its
/// patch, describes its latest version. Evicting a written slot therefore replaces or removes both.
pub struct Overlay {
    pub objects: PageObjects,
    pub file: Arc<SpillFile>,
    pub patches: PatchTable,
    /// Has a mark for each entry and each patch. A new one is marked before the old one is unmarked.
    cache: Arc<BlockCache>,
    /// Locked before `patches`.
    blocks: Mutex<BTreeMap<BlockKey, OverlayBlock>>,
}

impl Overlay {
    pub fn new(objects: PageObjects, file: Arc<SpillFile>, cache: Arc<BlockCache>) -> Self {
        Self {
            objects,
            file,
            patches: PatchTable::new(cache.clone()),
            cache,
            blocks: Mutex::default(),
        }
    }

    pub fn find_block(&self, key: BlockKey) -> Option<OverlayBlock> {
        self.blocks.lock().get(&key).cloned()
    }

    pub fn insert_block(&self, key: BlockKey, block: OverlayBlock) {
        let mut blocks = self.blocks.lock();
        if blocks.insert(key, block).is_none() {
            self.cache.mark_block(key);
        }
        self.patches.set_patch(key, None);
    }

    /// Records that the page service has the latest version of `key`, apart from `patch`.
    pub fn release_block(&self, key: BlockKey, patch: Option<PagePatch>) {
        let mut blocks = self.blocks.lock();
        self.replace_with_patch(&mut blocks, key, patch);
    }

    fn replace_with_patch(
        &self,
        blocks: &mut BTreeMap<BlockKey, OverlayBlock>,
        key: BlockKey,
        patch: Option<PagePatch>,
    ) {
        self.patches.set_patch(key, patch);
        if blocks.remove(&key).is_some() {
            self.cache.unmark_blocks(key..key.get_successor());
        }
    }

    /// Like `release_block`, unless `expected` is no longer the block's entry.
    pub fn release_unchanged(
        &self,
        key: BlockKey,
        expected: &OverlayBlock,
        patch: Option<PagePatch>,
    ) {
        let mut blocks = self.blocks.lock();
        if blocks
            .get(&key)
            .is_some_and(|block| block.location == expected.location)
        {
            self.replace_with_patch(&mut blocks, key, patch);
        }
    }

    pub fn take_blocks(&self) -> BTreeMap<BlockKey, OverlayBlock> {
        std::mem::take(&mut self.blocks.lock())
    }

    /// Returns the first `count_max` blocks from `start`.
    pub fn list_blocks(
        &self,
        start: Bound<BlockKey>,
        count_max: usize,
    ) -> Vec<(BlockKey, OverlayBlock)> {
        let blocks = self.blocks.lock();
        let entries = blocks.range((start, Bound::Unbounded)).take(count_max);
        entries.map(|(key, block)| (*key, block.clone())).collect()
    }

    /// Returns a block with a permanent pin for as many of the concatenated `pages` as fit on the
    /// disk. Blocks the thread.
    pub fn write_to_disk(&self, pages: &[u8]) -> std::io::Result<Vec<OverlayBlock>> {
        let written = self.file.write_pages(pages)?.into_iter().map(Arc::new);
        let blocks = written.zip(pages.as_chunks().0).map(|(page, bytes)| {
            let is_reproducible = PagePatch::can_reproduce(bytes);
            OverlayBlock::new(
                Location::Disk {
                    page,
                    is_reproducible,
                },
                bytes,
            )
        });
        Ok(blocks.collect())
    }

    /// Reads blocks, each of which is followed by the next. Waits through an outage.
    pub async fn read_blocks(&self, blocks: &[&OverlayBlock]) -> anyhow::Result<Bytes> {
        let Location::Object { object, page_index } = &blocks[0].location else {
            let pages = Vec::from_iter(blocks.iter().filter_map(|block| match &block.location {
                Location::Disk { page, .. } => Some(page.clone()),
                Location::Object { .. } => None,
            }));
            let read = read_from_disk(blocks, move |index, page| pages[index].read_page(page));
            return read.await.context("cannot read the spill file");
        };
        let indexes = *page_index as usize..*page_index as usize + blocks.len();
        let pages = self.objects.read_pages(object, indexes.clone());
        let result = verify_pages(blocks, pages.await?);
        result.with_context(|| format!("cannot read pages {indexes:?} of {}", object.key))
    }
}
