//! What each of this process's descriptors refers to.

use block_cache::{FileHandle, FileName, Readahead};
use rustix::io::Errno;
use std::{cell::Cell, ffi::c_int, mem::MaybeUninit};

/// Far above `max_files_per_process`.
const DESCRIPTOR_COUNT_MAX: usize = 16_384;

#[derive(Clone, Copy)]
pub struct Segment {
    pub file: FileHandle,
    pub name: FileName,
    pub position: i64,
    pub readahead: Readahead,
}

#[derive(Clone, Copy)]
pub enum Descriptor {
    Segment(Segment),
    Wal {
        start_lsn: u64,
    },
    /// A WAL segment before it has its name.
    NewWal,
    Temporary,
    QueryTexts,
}

/// Zeroed memory is an empty table, so a process touches only the entries that it uses.
struct Entry {
    is_tracked: Cell<bool>,
    descriptor: Cell<MaybeUninit<Descriptor>>,
}

// SAFETY: PostgreSQL's processes have one thread, and their signal handlers use only pipes and
// standard streams. In any other process no entry is ever written.
unsafe impl Sync for Entry {}

static TABLE: [Entry; DESCRIPTOR_COUNT_MAX] = [const {
    Entry {
        is_tracked: Cell::new(false),
        descriptor: Cell::new(MaybeUninit::uninit()),
    }
}; DESCRIPTOR_COUNT_MAX];

fn get_tracked_entry(number: c_int) -> Option<&'static Entry> {
    TABLE
        .get(number as usize)
        .filter(|entry| entry.is_tracked.get())
}

pub fn get_descriptor(number: c_int) -> Option<Descriptor> {
    // SAFETY: `set_descriptor` initializes an entry before it marks it as tracked.
    get_tracked_entry(number).map(|entry| unsafe { entry.descriptor.get().assume_init() })
}

pub fn get_segment(number: c_int) -> Option<Segment> {
    match get_descriptor(number)? {
        Descriptor::Segment(segment) => Some(segment),
        Descriptor::Wal { .. }
        | Descriptor::NewWal
        | Descriptor::Temporary
        | Descriptor::QueryTexts => None,
    }
}

pub fn set_descriptor(number: c_int, descriptor: Descriptor) -> Result<(), Errno> {
    let entry = TABLE.get(number as usize).ok_or(Errno::MFILE)?;
    entry.descriptor.set(MaybeUninit::new(descriptor));
    entry.is_tracked.set(true);
    Ok(())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn close(number: c_int) -> c_int {
    if let Some(entry) = get_tracked_entry(number) {
        entry.is_tracked.set(false);
    }
    // SAFETY: the caller's arguments are passed on unchanged.
    unsafe { call_next!(close(number: c_int) -> c_int) }
}
