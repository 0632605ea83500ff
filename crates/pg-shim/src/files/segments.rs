//! Transfers between PostgreSQL's memory and the blocks of a virtual segment.

use super::{
    descriptors::{Descriptor, Segment, set_descriptor},
    get_backend,
    interrupts::Transfer,
};
use crate::abi::{
    B_CHECKPOINTER, ExitOnAnyError, GetConfigOptionResetString, MyBackendType,
    ShutdownRequestPending,
};
use crate::prefetch;
use block_cache::{BlockKey, FetchCause, FileName, Page, PageKind, WriteKind};
use libc::{iovec, off_t, size_t, ssize_t};
use rustix::io::Errno;
use std::{
    ffi::{CStr, c_int, c_void},
    slice,
};
use types::PAGE_BYTES;

/// A miss in a visibility map fetches this many blocks, which cover 32 GB of its table. Each write
/// or lock of a scattered row reads the map, and no plan predicts that.
const VISIBILITY_GROUP_BLOCK_COUNT: u32 = 128;

/// The postmaster asks the checkpointer to shut down only after every backend and worker has exited.
/// The checkpointer then sets `ExitOnAnyError`. That variable also holds the setting `exit_on_error`,
/// so it indicates a shutdown only while the setting's configured value is off.
pub fn get_page_write_kind() -> WriteKind {
    // SAFETY: the variables are PostgreSQL's, and a signal handler writes the last. The setting exists.
    let is_shutdown = unsafe {
        let get_setting = || CStr::from_ptr(GetConfigOptionResetString(c"exit_on_error".as_ptr()));
        MyBackendType == B_CHECKPOINTER
            && (ExitOnAnyError && get_setting() == c"off"
                || (&raw const ShutdownRequestPending).read_volatile() != 0)
    };
    if is_shutdown {
        WriteKind::Shutdown
    } else {
        WriteKind::Page
    }
}

/// PostgreSQL reads, writes and truncates segments in whole blocks.
pub fn convert_to_block_count(byte_count: off_t) -> Result<u32, Errno> {
    match byte_count % PAGE_BYTES as off_t {
        0 => u32::try_from(byte_count / PAGE_BYTES as off_t).map_err(|_| Errno::INVAL),
        _ => Err(Errno::INVAL),
    }
}

/// Each of `vectors` must describe writable memory.
pub unsafe fn read_segment(
    number: c_int,
    mut segment: Segment,
    vectors: &[iovec],
    offset: off_t,
) -> ssize_t {
    let transfer = Transfer::classify(segment.name, true);
    let mut read_blocks = || {
        let backend = get_backend();
        let first_block = convert_to_block_count(offset)?;
        let count_blocks = |vector: &iovec| convert_to_block_count(vector.iov_len as off_t);
        let block_count = vectors.iter().map(count_blocks).sum::<Result<u32, _>>()?;
        let end_block = backend
            .cache
            .get_block_count(segment.file)
            .min(first_block + block_count);
        let pages = vectors.iter().flat_map(|vector| {
            // SAFETY: as for this function.
            unsafe {
                slice::from_raw_parts_mut(
                    vector.iov_base.cast::<Page>(),
                    vector.iov_len / PAGE_BYTES,
                )
            }
        });
        let is_cancelled = transfer.get_cancellation_check();
        let mut byte_count = 0;
        for (block, page) in (first_block..end_block).zip(pages) {
            if crate::replica::is_discarded_file(segment.name) {
                page.fill(0);
                byte_count += PAGE_BYTES;
                continue;
            }
            let key = BlockKey::new(segment.file, block);
            let mut read = prefetch::Read::begin(segment.name, block);
            if block_count == 1 {
                read.request_known_pages(key);
            }
            if !crate::replica::is_redo_process() {
                backend.read_ahead(key, &mut segment.readahead, read.is_hinted());
            }
            let mut is_uncached = false;
            backend.read_block(key, page, is_cancelled, |is_absent| {
                is_uncached = true;
                if is_absent {
                    backend.prefetch_blocks(segment.file, block + 1..end_block, FetchCause::Demand);
                    if let types::FileId::Relation(_, types::Fork::VisibilityMap) =
                        segment.name.file
                        && backend.cache.admit_prefetch(FetchCause::VisibilityMap)
                    {
                        let start = block - block % VISIBILITY_GROUP_BLOCK_COUNT;
                        for blocks in [
                            start..block,
                            block + 1..start + VISIBILITY_GROUP_BLOCK_COUNT,
                        ] {
                            backend.prefetch_blocks(
                                segment.file,
                                blocks,
                                FetchCause::VisibilityMap,
                            );
                        }
                    }
                }
                read.handle_wait(is_absent)
            })?;
            if is_uncached {
                let kind = PageKind::classify_page(segment.name, page);
                backend.cache.get_fetch_counters().count_uncached_read(kind);
            }
            read.finish();
            byte_count += PAGE_BYTES;
        }
        set_descriptor(number, Descriptor::Segment(segment))?;
        Ok(byte_count)
    };
    transfer.report_result(read_blocks())
}

pub unsafe fn write_segment(
    segment: &Segment,
    buffer: *const c_void,
    length: size_t,
    offset: off_t,
    kind: WriteKind,
) -> ssize_t {
    let transfer = Transfer::classify(segment.name, false);
    let write_blocks = || {
        let first_block = convert_to_block_count(offset)?;
        let end_block = convert_to_block_count(offset + length as off_t)?;
        if end_block > FileName::get_segment_block_count(segment.name.file) {
            return Err(Errno::FBIG);
        }
        if crate::replica::is_discarded_file(segment.name) {
            get_backend().extend_file(segment.file, end_block);
            return Ok(length);
        }
        for (index, block) in (first_block..end_block).enumerate() {
            // Other processes may set hint bits meanwhile, so the checksum needs a private copy.
            // SAFETY: `buffer` holds `length` bytes.
            let page = unsafe { buffer.cast::<Page>().add(index).read() };
            let page = std::hint::black_box(&page);
            let key = BlockKey::new(segment.file, block);
            get_backend().write_block(key, page, kind, transfer.get_cancellation_check())?;
        }
        Ok(length)
    };
    transfer.report_result(write_blocks())
}
