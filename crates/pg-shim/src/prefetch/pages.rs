//! Pages in PostgreSQL's buffers and in the block cache, without pins and without waits.

use super::{is_forced, state::ProcessCell};
use crate::abi::*;
use crate::files::get_backend;
use block_cache::{BlockKey, BlockStatus, FileHandle, FileName, HintBatch};
use lookahead::{Page, PageId, Pages, Presence};
use std::ops::RangeInclusive;
use types::FileId;

/// A transaction reads the first pages that its streams find before PostgreSQL can reuse their buffers.
const NEAR_PAGE_COUNT: u32 = 64;

/// The pages that this transaction's streams have looked for.
pub static STREAM_PAGE_COUNT: ProcessCell<u32> = ProcessCell::new(0);

/// Must not outlive one step of prefetch: see [`HintBatch`].
pub struct CachedPages {
    batch: HintBatch<'static>,
    /// Avoids the lock of the file table.
    last_segment: Option<(FileName, FileHandle)>,
    requests_buffered_pages: bool,
}

impl CachedPages {
    pub fn new() -> Self {
        Self {
            batch: HintBatch::new(get_backend()),
            last_segment: None,
            requests_buffered_pages: false,
        }
    }

    /// A stream finds a page up to a window before its read, and PostgreSQL may reuse the page's buffer
    /// in between. So the block cache gets or keeps such a page too, after the first `NEAR_PAGE_COUNT`.
    pub fn for_stream() -> Self {
        Self {
            requests_buffered_pages: true,
            ..Self::new()
        }
    }

    /// See [`HintBatch::for_misses`].
    pub fn for_misses() -> Self {
        Self {
            batch: HintBatch::for_misses(get_backend()),
            last_segment: None,
            requests_buffered_pages: false,
        }
    }

    fn locate_block(&mut self, PageId { file, block }: PageId) -> Option<BlockKey> {
        let (mut name, block) =
            FileName::locate_block(FileId::Relation(file.relation, file.fork), block);
        // SAFETY: reads a variable of this process.
        name.transient_id = file.is_temporary.then_some(unsafe { get_backend_number() });
        if self
            .last_segment
            .is_none_or(|(last_name, _)| last_name != name)
        {
            self.last_segment = Some((name, get_backend().find_file(name).ok()?));
        }
        self.last_segment
            .map(|(_, file)| BlockKey::new(file, block))
    }

    pub fn has_page(&mut self, page: PageId) -> bool {
        let key = self.locate_block(page);
        key.is_some_and(|key| key.get_block() < get_backend().cache.get_block_count(key.get_file()))
    }

    /// Returns false at the end of the file, and while the cache has no free slot.
    pub fn try_preload(&mut self, page: PageId) -> bool {
        matches!(
            self.find_page(page, None),
            BlockStatus::Cached | BlockStatus::Requested
        )
    }

    /// If this has requested any page, sends the requests together with one for the absent `key`, as
    /// misses. Returns whether it did.
    pub fn send_with_miss(self, key: BlockKey) -> bool {
        let has_requests = !self.batch.is_empty();
        if has_requests {
            self.batch.send_with_miss(key);
        }
        has_requests
    }

    fn find_page(&mut self, page: PageId, mut content: Option<&mut Page>) -> BlockStatus {
        let PageId { file, block } = page;
        let (database, file_number) = (file.relation.database, file.relation.file_number);
        let tag = create_buffer_tag(
            locate_file(database, file_number),
            file.fork as ForkNumber,
            block,
        );
        let copy = |buffer: *const Page| {
            if let Some(content) = &mut content {
                // SAFETY: a buffer holds a page. `lookahead` tolerates a concurrent change.
                unsafe { buffer.copy_to_nonoverlapping(*content, 1) };
            }
        };
        let is_in_buffer = if file.is_temporary {
            find_local_buffer(tag).map(copy).is_some()
        } else {
            visit_shared_buffer(tag, copy)
        };
        let is_far = self.requests_buffered_pages
            && STREAM_PAGE_COUNT.update(|count| {
                *count = count.saturating_add(1);
                *count > NEAR_PAGE_COUNT
            });
        if is_in_buffer {
            if is_far
                && !file.is_temporary
                && let Some(key) = self.locate_block(page)
            {
                self.batch.request_block(key, None);
            }
            return BlockStatus::Cached;
        }
        let key = self.locate_block(page);
        key.map_or(BlockStatus::Unavailable, |key| {
            self.batch.request_block(key, content)
        })
    }
}

fn convert_status(status: BlockStatus) -> Presence {
    match status {
        BlockStatus::Cached => Presence::Cached,
        BlockStatus::Requested => Presence::Pending,
        BlockStatus::NoFreeSlot => Presence::Deferred,
        BlockStatus::Unavailable => Presence::Unavailable,
    }
}

impl Pages for CachedPages {
    fn get_window_limits(&self) -> RangeInclusive<usize> {
        let window_max = get_backend().cache.get_hint_window_max() as usize;
        let window_min = if is_forced() { window_max } else { 1 };
        window_min..=window_max
    }

    fn request_page(&mut self, page: PageId) -> Presence {
        convert_status(self.find_page(page, None))
    }

    fn copy_page(&mut self, page: PageId, content: &mut Page) -> Presence {
        convert_status(self.find_page(page, Some(content)))
    }
}

fn find_local_buffer(tag: BufferTag) -> Option<*const Page> {
    let get_key = |tag: &BufferTag| (tag.blockNum, get_buffer_file(tag), tag.forkNum);
    // SAFETY: both arrays have `NLocBuffer` entries, and belong to this process.
    unsafe {
        let index = (0..NLocBuffer as usize).find(|index| {
            let descriptor = &*LocalBufferDescriptors.add(*index);
            get_key(&descriptor.tag) == get_key(&tag) && descriptor.state.value & BM_VALID != 0
        })?;
        Some(LocalBufferBlockPointers.add(index).read().cast())
    }
}

/// Calls `visit` if a buffer holds the page, and returns whether it did.
fn visit_shared_buffer(mut tag: BufferTag, visit: impl FnOnce(*const Page)) -> bool {
    // SAFETY: a buffer keeps its tag while the lock of its partition is held.
    unsafe {
        let hash = BufTableHashCode(&mut tag);
        let lock_index = BUFFER_MAPPING_LWLOCK_OFFSET + hash % NUM_BUFFER_PARTITIONS;
        let lock = &raw mut (*MainLWLockArray.add(lock_index as usize)).lock;
        if !LWLockConditionalAcquire(lock, LW_SHARED) {
            return false;
        }
        let index = usize::try_from(BufTableLookup(&mut tag, hash))
            .ok()
            .filter(|index| {
                let state = &raw const (*BufferDescriptors.add(*index)).bufferdesc.state.value;
                state.read_volatile() & BM_VALID != 0
            });
        if let Some(index) = index {
            visit(BufferBlocks.cast::<Page>().add(index));
        }
        LWLockRelease(lock);
        index.is_some()
    }
}
