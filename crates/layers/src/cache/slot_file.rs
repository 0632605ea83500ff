//! An unnamed file of equal slots. A slot is written once and is reused only after its handle is
//! dropped, so no read races with a write.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate, fcntl_setfl};

use super::local_read::{Miss, ReadMode, read_file};

pub(super) struct SlotFile {
    file: File,
    pub slot_bytes: u64,
    allocation: Mutex<Allocation>,
}

#[derive(Default)]
struct Allocation {
    slot_count: u32,
    /// Unused slots that still have their contents. The last is likely to be in the kernel's cache.
    free_indexes: Vec<u32>,
    /// Unused slots that take no disk space.
    hole_indexes: Vec<u32>,
}

pub(super) struct Slot {
    file: Arc<SlotFile>,
    index: u32,
    pub length: u32,
}

impl SlotFile {
    pub fn create(directory: &Path, slot_bytes: u64) -> io::Result<Arc<Self>> {
        let file = tempfile::tempfile_in(directory)?;
        fcntl_setfl(&file, OFlags::NOATIME)?;
        fadvise(&file, 0, None, Advice::Random)?;
        Ok(Arc::new(Self {
            file,
            slot_bytes,
            allocation: Mutex::default(),
        }))
    }

    pub fn get_byte_count(&self) -> u64 {
        let allocation = self.allocation.lock();
        (u64::from(allocation.slot_count) - allocation.hole_indexes.len() as u64) * self.slot_bytes
    }

    fn get_offset(&self, index: u32) -> u64 {
        u64::from(index) * self.slot_bytes
    }

    /// Blocks on the disk.
    pub fn write_slot(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Slot> {
        assert!(
            bytes.len() as u64 <= self.slot_bytes,
            "a value must fit in one slot"
        );
        let index = {
            let allocation = &mut *self.allocation.lock();
            let unused_index = allocation.free_indexes.pop();
            let unused_index = unused_index.or_else(|| allocation.hole_indexes.pop());
            allocation.slot_count += u32::from(unused_index.is_none());
            unused_index.unwrap_or(allocation.slot_count - 1)
        };
        let slot = Slot {
            file: self.clone(),
            index,
            length: bytes.len() as u32,
        };
        self.file.write_all_at(bytes, self.get_offset(index))?;
        Ok(slot)
    }

    /// Erases the unused slots, and frees their disk space. Blocks on the disk.
    pub fn erase_free_slots(&self) {
        let mut indexes = std::mem::take(&mut self.allocation.lock().free_indexes);
        indexes.sort_unstable();
        for indexes in indexes.chunk_by(|left, right| left + 1 == *right) {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let length = indexes.len() as u64 * self.slot_bytes;
            let result = fallocate(&self.file, flags, self.get_offset(indexes[0]), length);
            let mut allocation = self.allocation.lock();
            match result {
                Ok(()) => allocation.hole_indexes.extend(indexes),
                Err(_) => allocation.free_indexes.extend(indexes),
            }
        }
    }
}

impl Slot {
    pub fn read_into(&self, buffer: &mut [u8], mode: ReadMode) -> Result<(), Miss> {
        let offset = self.file.get_offset(self.index);
        read_file(&self.file.file, offset, buffer, mode)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.file.allocation.lock().free_indexes.push(self.index);
    }
}
