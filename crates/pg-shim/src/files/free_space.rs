//! Logs changed free-space map pages as page images.
//!
//! PostgreSQL does not log these maps, and VACUUM never revisits a page that is all-visible. Without
//! the images, every crash and every branch would leak its tables' free space for good.

use super::{barrier::get_insert_boundary, get_backend};
use crate::abi::{
    BM_DIRTY, BUFFER_LOCK_SHARE, BufferDescriptors, CreateAuxProcessResourceOwner, FlushOneBuffer,
    LockBuffer, NBuffers, ReadRecentBuffer, UnlockReleaseBuffer, XLogFlush, get_buffer_file,
    locate_file, log_newpage, offsets::PAGE_LINE_POINTERS, smgrdestroyall,
};
use block_cache::{FileName, Page};
use std::{
    ffi::c_int,
    time::{Duration, Instant},
};
use types::{FileId, Fork, Lsn};

pub const LOGGING_INTERVAL: Duration = Duration::from_secs(10);

#[repr(C, align(8))]
struct AlignedPage(Page);

/// Runs in the background worker only. Another process may be assembling a record when it writes
/// a page.
pub struct FreeSpaceLogger {
    last_time: Instant,
    /// The end of the log after the last pass. Free space changes only when the log grows.
    last_lsn: Lsn,
}

impl FreeSpaceLogger {
    pub fn start() -> Self {
        // SAFETY: the worker has no resource owner yet, and needs one to pin a buffer.
        unsafe { CreateAuxProcessResourceOwner() };
        Self {
            last_time: Instant::now(),
            last_lsn: get_insert_boundary(),
        }
    }

    pub fn log_pages_if_due(&mut self) {
        if self.last_time.elapsed() >= LOGGING_INTERVAL {
            self.log_pages();
        }
    }

    pub fn log_pages(&mut self) {
        self.last_time = Instant::now();
        if get_insert_boundary() != self.last_lsn {
            flush_dirty_buffers();
            get_backend().log_free_space_pages(log_page);
            self.last_lsn = get_insert_boundary();
            // SAFETY: the position is the end of a record.
            unsafe { XLogFlush(self.last_lsn.0) };
        }
    }
}

fn flush_dirty_buffers() {
    let fork = Fork::FreeSpaceMap as c_int;
    // SAFETY: the unlocked read is a guess, which `ReadRecentBuffer` checks when it pins the buffer.
    unsafe {
        for index in 0..NBuffers {
            let descriptor = BufferDescriptors
                .add(index as usize)
                .read_volatile()
                .bufferdesc;
            let (tag, buffer) = (descriptor.tag, index + 1);
            let (database, file_number) = get_buffer_file(&tag);
            if tag.forkNum == fork
                && descriptor.state.value & BM_DIRTY != 0
                && ReadRecentBuffer(
                    locate_file(database, file_number),
                    fork,
                    tag.blockNum,
                    buffer,
                )
            {
                LockBuffer(buffer, BUFFER_LOCK_SHARE as c_int);
                FlushOneBuffer(buffer);
                UnlockReleaseBuffer(buffer);
            }
        }
        // The worker gets no message when a relation is dropped.
        smgrdestroyall();
    }
}

fn log_page(name: FileName, block: u32, page: &Page) {
    let FileId::Relation(relation, fork) = name.file else {
        return;
    };
    let mut file = locate_file(relation.database, relation.file_number);
    // The header declares the whole body as a hole, which is true only of an empty map.
    let has_hole = page[PAGE_LINE_POINTERS..].iter().all(|byte| *byte == 0);
    let (block, mut copy) = (name.get_first_block() + block, AlignedPage(*page));
    // SAFETY: PostgreSQL reads the copy and sets its LSN. It fails only by ending the process.
    unsafe {
        log_newpage(
            &mut file,
            fork as c_int,
            block,
            (&raw mut copy).cast(),
            has_hole,
        )
    };
}
