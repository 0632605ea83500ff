//! Moves the resident parts of a busy server's shared memory to huge pages (journal/quorum-wait.md).
//!
//! PostgreSQL's own `huge_pages` needs pages that the operator has reserved, and makes all of that
//! memory resident. Most computes are idle, and use little of theirs.

use std::{
    collections::VecDeque,
    ffi::{c_int, c_void},
    ptr,
    sync::OnceLock,
};
use types::Lsn;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The smallest page size of any architecture.
const SMALL_PAGE_BYTES_MIN: usize = 4 << 10;
/// The server's main mapping is larger, and every other anonymous shared one is smaller.
const MAIN_MAPPING_BYTES_MIN: usize = 16 << 20;
/// From `linux/mman.h`, since Linux 6.1.
const MADV_COLLAPSE: c_int = 25;
/// One candidate is examined for this much log, so an idle server examines none.
const LOG_BYTES_PER_CANDIDATE: u64 = 256 << 10;
/// A collapse copies its pages, and a process that needs one of them waits.
const CANDIDATES_PER_STEP_MAX: u64 = 2;
/// Bounds the candidates that are still due after the log has stopped growing.
const BACKLOG_LOG_BYTES_MAX: u64 = 1024 * LOG_BYTES_PER_CANDIDATE;

/// The address and length of the server's main shared memory.
static MAIN_MAPPING: OnceLock<(usize, usize)> = OnceLock::new();

/// Aligns the server's main shared memory, because the kernel maps a huge page only where the address
/// and the offset agree.
#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    address: *mut c_void,
    length: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    // SAFETY: each call passes the caller's arguments, or lets the kernel choose a free address.
    let map_memory = |address, length, protection, flags| unsafe {
        call_next!(mmap(
            address: *mut c_void,
            length: usize,
            protection: c_int,
            flags: c_int,
            descriptor: c_int,
            offset: libc::off_t
        ) -> *mut c_void)
    };
    let is_main = address.is_null()
        && flags == libc::MAP_SHARED | libc::MAP_ANONYMOUS
        && length >= MAIN_MAPPING_BYTES_MIN
        && MAIN_MAPPING.get().is_none();
    if !is_main {
        return map_memory(address, length, protection, flags);
    }
    let reserved_length = length.saturating_add(HUGE_PAGE_BYTES);
    let private_flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    let reserved = map_memory(address, reserved_length, libc::PROT_NONE, private_flags);
    if reserved == libc::MAP_FAILED {
        return reserved;
    }
    let aligned = reserved.map_addr(|start| start.next_multiple_of(HUGE_PAGE_BYTES));
    let result = map_memory(aligned, length, protection, flags | libc::MAP_FIXED);
    if result != libc::MAP_FAILED {
        MAIN_MAPPING.get_or_init(|| (result.expose_provenance(), length));
    }
    result
}

pub struct HugePageCollapser {
    /// The addresses of the ranges that are not huge pages yet, in the order of their examination.
    candidates: VecDeque<usize>,
    /// The log below this position has been accounted for.
    examined_lsn: Lsn,
}

impl HugePageCollapser {
    pub fn new(insert_lsn: Lsn) -> Self {
        let (start, length) = MAIN_MAPPING.get().copied().unwrap_or_default();
        let get_address = |index| start + index * HUGE_PAGE_BYTES;
        Self {
            candidates: (0..length / HUGE_PAGE_BYTES).map(get_address).collect(),
            examined_lsn: insert_lsn,
        }
    }

    /// Examines a few candidates, and returns whether more are due.
    pub fn collapse_due_pages(&mut self, insert_lsn: Lsn) -> bool {
        let oldest_lsn = Lsn(insert_lsn.0.saturating_sub(BACKLOG_LOG_BYTES_MAX));
        self.examined_lsn = self.examined_lsn.max(oldest_lsn);
        for _ in 0..CANDIDATES_PER_STEP_MAX {
            if self.examined_lsn + LOG_BYTES_PER_CANDIDATE > insert_lsn {
                return false;
            }
            let Some(address) = self.candidates.pop_front() else {
                return false;
            };
            self.examined_lsn = self.examined_lsn + LOG_BYTES_PER_CANDIDATE;
            let start = ptr::with_exposed_provenance_mut(address);
            if is_mostly_resident(start) {
                // It fails without a free huge page, and on a kernel that lacks or forbids them.
                // SAFETY: the range lies in the main mapping, and the advice changes none of its bytes.
                unsafe { libc::madvise(start, HUGE_PAGE_BYTES, MADV_COLLAPSE) };
            } else {
                self.candidates.push_back(address);
            }
        }
        true
    }
}

/// Returns whether a huge page at `start` would at most double the resident memory of its range.
fn is_mostly_resident(start: *mut c_void) -> bool {
    let mut flags = [0; HUGE_PAGE_BYTES / SMALL_PAGE_BYTES_MIN];
    // SAFETY: `flags` has a byte for each page of the range, and `sysconf` only reads.
    let (status, page_bytes) = unsafe {
        (
            libc::mincore(start, HUGE_PAGE_BYTES, flags.as_mut_ptr()),
            libc::sysconf(libc::_SC_PAGESIZE) as usize,
        )
    };
    let resident_count = flags.iter().filter(|flag| *flag & 1 != 0).count();
    status == 0 && resident_count * page_bytes >= HUGE_PAGE_BYTES / 2
}
