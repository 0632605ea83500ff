//! The end of the journal in memory: the open batch, and recent batches for readers.

use super::{Entry, Location, sector::get_batch_sector_count};
use bytes::{BufMut, Bytes, BytesMut};
use std::{collections::VecDeque, ops::Range};

/// Consecutive batches share one allocation of this size.
const ALLOCATION_BYTES: usize = 1 << 20;
const ENTRY_HEADER_BYTES_MAX: usize = 96;

#[derive(Clone, Debug)]
pub struct Batch {
    pub first_sector: u64,
    pub payload: Bytes,
}

impl Batch {
    pub fn get_sectors(&self) -> Range<u64> {
        self.first_sector..self.first_sector + get_batch_sector_count(self.payload.len())
    }

    fn get_memory_bytes(&self) -> u64 {
        (self.payload.len() + size_of::<Self>()) as u64
    }
}

pub struct Tail {
    open_sector: u64,
    open_payload: BytesMut,
    /// Whether the open batch holds an entry that must be durable before the next reply.
    is_write_required: bool,
    /// Always includes the last sealed batch, which may not be on the disk yet.
    cache: VecDeque<Batch>,
    cache_bytes: u64,
    cache_bytes_max: u64,
}

impl Tail {
    pub fn new(open_sector: u64, cache_bytes_max: u64) -> Self {
        Self {
            open_sector,
            open_payload: BytesMut::new(),
            is_write_required: false,
            cache: VecDeque::new(),
            cache_bytes: 0,
            cache_bytes_max,
        }
    }

    /// Returns the first sector of the open batch.
    pub fn get_open_sector(&self) -> u64 {
        self.open_sector
    }

    pub fn get_open_length(&self) -> usize {
        self.open_payload.len()
    }

    pub fn is_write_required(&self) -> bool {
        self.is_write_required
    }

    pub fn append_entry(
        &mut self,
        entry: Entry,
        write_body: impl FnOnce(&mut BytesMut),
    ) -> Location {
        let payload = &mut self.open_payload;
        let length = entry.get_body_length();
        if payload.capacity() - payload.len() < ENTRY_HEADER_BYTES_MAX + length {
            payload.reserve(ALLOCATION_BYTES.max(ENTRY_HEADER_BYTES_MAX + length));
        }
        let mut header = [0; ENTRY_HEADER_BYTES_MAX];
        payload.put_slice(postcard::to_slice(&entry, &mut header).expect("the header must fit"));
        let offset = payload.len();
        write_body(payload);
        assert_eq!(
            payload.len() - offset,
            length,
            "wrong body length for {entry:?}"
        );
        self.is_write_required |= !matches!(entry, Entry::Commit { .. });
        Location::new(self.open_sector, offset, length)
    }

    /// Closes the open batch, which the caller must write before it seals another.
    pub fn seal_batch(&mut self) -> Option<Batch> {
        if self.open_payload.is_empty() {
            return None;
        }
        let batch = Batch {
            first_sector: self.open_sector,
            payload: self.open_payload.split().freeze(),
        };
        self.open_sector = batch.get_sectors().end;
        self.is_write_required = false;
        self.cache_bytes += batch.get_memory_bytes();
        while self.cache_bytes > self.cache_bytes_max
            && let Some(evicted) = self.cache.pop_front()
        {
            self.cache_bytes -= evicted.get_memory_bytes();
        }
        self.cache.push_back(batch.clone());
        Some(batch)
    }

    /// Forgets the batches that end at or before `durable_sector`.
    pub fn evict_batches(&mut self, durable_sector: u64) {
        while let Some(evicted) = self
            .cache
            .pop_front_if(|batch| batch.get_sectors().end <= durable_sector)
        {
            self.cache_bytes -= evicted.get_memory_bytes();
        }
    }

    /// Returns `None` only if the body is on the disk.
    pub fn get_cached_body(&self, location: Location) -> Option<Bytes> {
        let sector = location.get_sectors().start;
        if sector >= self.open_sector {
            let body = &self.open_payload[location.get_range_from(self.open_sector)];
            return Some(Bytes::copy_from_slice(body));
        }
        let count = self
            .cache
            .partition_point(|batch| batch.first_sector <= sector);
        let batch = &self.cache[count.checked_sub(1)?];
        Some(
            batch
                .payload
                .slice(location.get_range_from(batch.first_sector)),
        )
    }
}
