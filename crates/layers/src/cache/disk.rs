//! Chunks of runs in the fixed-size slots of one unnamed file, with CLOCK replacement.
//!
//! The cache starts empty, and any failure of its file is a miss. Readers verify the checksums
//! that the run's index holds.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;

use super::{CHUNK_BYTES_MAX, ChunkId};

pub(super) struct DiskCache {
    file: File,
    slot_count_max: usize,
    table: Mutex<SlotTable>,
}

#[derive(Default)]
struct SlotTable {
    slots: Vec<Slot>,
    indexes: HashMap<ChunkId, usize>,
    free_indexes: Vec<usize>,
    clock_index: usize,
}

#[derive(Default)]
struct Slot {
    /// `None` while the slot is free or being written.
    chunk: Option<ChunkId>,
    is_referenced: bool,
    allocation_count: u64,
}

impl DiskCache {
    pub fn new(directory: &Path, byte_count: u64) -> io::Result<Self> {
        Ok(Self {
            file: tempfile::tempfile_in(directory)?,
            slot_count_max: (byte_count / CHUNK_BYTES_MAX) as usize,
            table: Mutex::default(),
        })
    }

    pub fn contains_chunk(&self, chunk: ChunkId) -> bool {
        self.table.lock().indexes.contains_key(&chunk)
    }

    pub fn read_chunk(&self, chunk: ChunkId, within: Range<u64>) -> Option<Bytes> {
        let (index, allocation_count) = {
            let mut table = self.table.lock();
            let index = *table.indexes.get(&chunk)?;
            table.slots[index].is_referenced = true;
            (index, table.slots[index].allocation_count)
        };
        let mut buffer = vec![0; (within.end - within.start) as usize];
        let offset = index as u64 * CHUNK_BYTES_MAX + within.start;
        if let Err(error) = self.file.read_exact_at(&mut buffer, offset) {
            tracing::warn!(%error, "cannot read the disk cache");
            self.remove_chunk(chunk);
            return None;
        }
        let is_reused = self.table.lock().slots[index].allocation_count != allocation_count;
        (!is_reused).then(|| buffer.into())
    }

    pub fn insert_chunk(&self, chunk: ChunkId, bytes: &[u8]) {
        let Some(index) = self.table.lock().allocate_slot(self.slot_count_max) else {
            return;
        };
        let result = (self.file).write_all_at(bytes, index as u64 * CHUNK_BYTES_MAX);
        let mut table = self.table.lock();
        if result.is_err() {
            metrics::counter!("bunting_page_disk_cache_write_errors_total").increment(1);
            // On a full disk, the next insertion must overwrite a slot that has its blocks.
            table.free_indexes.push(index);
            let evicted_index = table.evict_slot();
            table.free_indexes.extend(evicted_index);
        } else if table.indexes.contains_key(&chunk) {
            table.free_indexes.push(index);
        } else {
            table.slots[index].chunk = Some(chunk);
            table.indexes.insert(chunk, index);
        }
    }

    pub fn remove_chunk(&self, chunk: ChunkId) {
        let mut table = self.table.lock();
        if let Some(index) = table.indexes.remove(&chunk) {
            table.slots[index].chunk = None;
            table.free_indexes.push(index);
        }
    }
}

impl SlotTable {
    fn allocate_slot(&mut self, slot_count_max: usize) -> Option<usize> {
        let index = match self.free_indexes.pop() {
            Some(index) => index,
            None if self.slots.len() < slot_count_max => {
                self.slots.push(Slot::default());
                self.slots.len() - 1
            }
            None => self.evict_slot()?,
        };
        self.slots[index].is_referenced = false;
        self.slots[index].allocation_count += 1;
        Some(index)
    }

    fn evict_slot(&mut self) -> Option<usize> {
        for _ in 0..2 * self.slots.len() {
            self.clock_index = (self.clock_index + 1) % self.slots.len();
            let slot = &mut self.slots[self.clock_index];
            if !std::mem::take(&mut slot.is_referenced)
                && let Some(chunk) = slot.chunk.take()
            {
                self.indexes.remove(&chunk);
                return Some(self.clock_index);
            }
        }
        None
    }
}
