//! The chunks of frame indexes that do not fit into memory, in an unnamed file.
//!
//! The file is never synchronized: a start builds the indexes from the journal again. It is created
//! by the first write that succeeds, so that a node starts on a full disk.

use crate::{index::Extent, journal::Location};
use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use std::{
    fs::File,
    io,
    num::NonZeroU64,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};
use types::Lsn;

pub const CHUNK_EXTENTS_MAX: usize = 512;
const ENCODED_EXTENT_BYTES: usize = 28;
const SLOT_BYTES: u64 = (CHUNK_EXTENTS_MAX * ENCODED_EXTENT_BYTES) as u64;

#[derive(Debug)]
pub struct IndexFile {
    directory: PathBuf,
    file: OnceLock<File>,
    slots: Mutex<Slots>,
}

#[derive(Debug, Default)]
struct Slots {
    count: u64,
    free_offsets: Vec<u64>,
}

/// A chunk in the file, with all that a search or a removal of the whole chunk needs.
#[derive(Debug)]
pub struct PagedChunk {
    pub first: Extent,
    pub last: Extent,
    pub extent_count: usize,
    pub stored_bytes: u64,
    file: Arc<IndexFile>,
    offset: u64,
    checksum: u32,
}

impl IndexFile {
    pub fn new(directory: &Path) -> Arc<Self> {
        Arc::new(Self {
            directory: directory.to_owned(),
            file: OnceLock::new(),
            slots: Mutex::default(),
        })
    }

    fn get_file(&self) -> &File {
        self.file.get().expect("a slot must imply the file")
    }

    /// `extents` must not be empty.
    pub fn write_chunk(self: &Arc<Self>, extents: &[Extent]) -> io::Result<PagedChunk> {
        if self.file.get().is_none() {
            let file = tempfile::tempfile_in(&self.directory)?;
            self.file.get_or_init(|| file);
        }
        let mut bytes = Vec::with_capacity(SLOT_BYTES as usize);
        for extent in extents {
            bytes.put_u64_le(extent.start_lsn.0);
            bytes.put_u64_le(extent.end_lsn.0);
            bytes.put_u64_le(extent.location.position);
            bytes.put_u32_le(extent.location.length);
        }
        let mut slots = self.slots.lock();
        let offset = slots.free_offsets.pop().unwrap_or_else(|| {
            slots.count += 1;
            (slots.count - 1) * SLOT_BYTES
        });
        drop(slots);
        let chunk = PagedChunk {
            first: extents[0],
            last: extents[extents.len() - 1],
            extent_count: extents.len(),
            stored_bytes: extents.iter().map(|it| u64::from(it.location.length)).sum(),
            file: self.clone(),
            offset,
            checksum: crc_fast::crc32_iscsi(&bytes),
        };
        self.get_file().write_all_at(&bytes, offset).map(|()| chunk)
    }

    /// Frees the file's space if it holds no chunk, and returns its size. No chunk may be written meanwhile.
    pub fn truncate_if_unused(&self) -> io::Result<u64> {
        let mut slots = self.slots.lock();
        if slots.count > 0 && slots.free_offsets.len() as u64 == slots.count {
            *slots = Slots::default();
            drop(slots);
            return self.get_file().set_len(0).map(|()| 0);
        }
        Ok(slots.count * SLOT_BYTES)
    }
}

impl PagedChunk {
    /// Panics if the disk fails, which ends the process.
    pub fn read_extents(&self) -> Vec<Extent> {
        let mut bytes = vec![0; self.extent_count * ENCODED_EXTENT_BYTES];
        let result = self.file.get_file().read_exact_at(&mut bytes, self.offset);
        assert!(
            result.is_ok() && crc_fast::crc32_iscsi(&bytes) == self.checksum,
            "the index file is damaged at offset {}: {result:?}",
            self.offset
        );
        let decode_extent = |mut input: &[u8]| Extent {
            start_lsn: Lsn(input.get_u64_le()),
            end_lsn: Lsn(input.get_u64_le()),
            location: Location {
                position: input.get_u64_le(),
                length: input.get_u32_le(),
            },
        };
        bytes
            .chunks(ENCODED_EXTENT_BYTES)
            .map(decode_extent)
            .collect()
    }

    /// Starts a read by the kernel, so that [`Self::read_extents`] need not wait for the disk.
    pub fn prefetch_extents(&self) {
        let length = NonZeroU64::new(SLOT_BYTES);
        let _ = fadvise(self.file.get_file(), self.offset, length, Advice::WillNeed);
    }
}

impl Drop for PagedChunk {
    fn drop(&mut self) {
        self.file.slots.lock().free_offsets.push(self.offset);
    }
}
