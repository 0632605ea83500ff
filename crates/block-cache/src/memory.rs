//! The layout of the shared memory. Zeroed memory is an empty cache, so creating one touches nothing.

use crate::{CacheFiles, channel_state::ChannelState, lock::Lock, misses::MissTable};
use rustix::{
    fs::{MemfdFlags, OFlags, SealFlags},
    mm::{MapFlags, ProtFlags},
};
use std::{
    fs::File,
    io,
    os::{fd::OwnedFd, unix::fs::FileExt},
    sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::SeqCst},
};
use types::Lsn;

pub(crate) const FILE_INDEX_BITS: u32 = 22;
pub(crate) const FILE_COUNT_MAX: u32 = 1 << FILE_INDEX_BITS;
const FILE_BUCKET_COUNT_MIN: usize = 1 << 14;
const SLOT_COUNT_MAX: u32 = 1 << 30;
const SLOTS_PER_BUCKET_MAX: u64 = 8;
const SLOT_LIMIT_MIN: u32 = 1024;
const TEMPORARY_LIMIT_BYTES_MIN: u64 = 16 << 20;
const ALIGNMENT_BYTES: usize = 4096;

/// Lists link their elements by index. Index 0 is never allocated, and ends a list.
pub(crate) const NO_INDEX: u32 = 0;

#[repr(C)]
pub(crate) struct Header {
    slot_count: AtomicU32,
    file_bucket_count: AtomicU32,
    bucket_count: AtomicU32,
    /// Stamped on each write. Only the host increments it, up to thousands of times a second.
    pub period: AtomicU64,
    /// Nonzero from the `Reclaim` message until the host has made room.
    pub is_reclaim_requested: AtomicU32,
    /// Every transaction that logged a change at or below this LSN has ended.
    pub settled_lsn: AtomicU64,
    pub temporary_bytes: AtomicU64,
    pub temporary_bytes_max: AtomicU64,
    /// The first free slot in the lower half, and a change count against ABA in the upper half.
    pub free_slot_head: AtomicU64,
    /// The highest slot ever allocated. The cache file grows only when no freed slot is left.
    pub last_slot_index: AtomicU32,
    pub used_slot_count: AtomicU32,
    /// The most slots that may be used. The host sets it from the free space of its disk.
    slot_limit: AtomicU32,
    /// A futex that the host increments after it frees slots.
    pub reclaim_count: AtomicU32,
    pub file_table_lock: Lock,
    pub free_file_head: AtomicU32,
    pub last_file_index: AtomicU32,
    pub misses: MissTable,
    pub fetch_counters: crate::FetchCounters,
    /// The sum of every `FileEntry::wait_count`, including those of removed files.
    pub file_wait_count: AtomicU32,
    pub is_prefetch_forced: AtomicU32,
    pub window_share_count: AtomicU32,
    /// How often the host has halved the reserve since an allocation failed.
    pub reserve_halving_count: AtomicU32,
    /// The slots that got a page of memory, because the cache file refused a fetched page.
    pub fallback_page_count: AtomicU32,
    pub channels: ChannelState,
    pub follower: crate::Follower,
}

#[repr(C)]
pub(crate) struct FileEntry {
    pub name: [AtomicU64; 2],
    /// Odd while the file exists.
    pub generation: AtomicU32,
    pub next: AtomicU32,
    pub block_count: AtomicU32,
    pub slot_count: AtomicU32,
    /// The reads that have found their block absent. It decays.
    pub wait_count: AtomicU32,
    /// Serializes changes of `block_count`. Taken before any bucket lock, and never by the host.
    pub size_lock: Lock,
}

/// `lock` protects the chain's slots and their contents in the cache file.
#[repr(C)]
pub(crate) struct Bucket {
    pub lock: Lock,
    pub head: AtomicU32,
}

#[repr(C)]
pub(crate) struct Slot {
    pub key: AtomicU64,
    /// See `page::get_logged_version`.
    pub logged_version: AtomicU64,
    pub period: AtomicU64,
    pub next: AtomicU32,
    pub flags: AtomicU32,
    /// A futex that increases whenever the slot is filled, written or freed.
    pub sequence: AtomicU32,
    pub checksum: AtomicU32,
    /// The reads since the replacement policy's last visit.
    pub read_count: AtomicU8,
    pub has_been_read: AtomicU8,
    /// The replacement policy's visits since the last read or write.
    pub idle_rotation_count: AtomicU8,
    /// The replacement policy's recent estimate of the block's reads, in units of priority.
    pub frequency: AtomicU8,
    /// Counted in `Header::fallback_page_count`. It stays when the slot is freed, as the memory does.
    pub has_fallback_page: AtomicU8,
    /// The `FetchCause` of a prefetched block until its first read, and otherwise zero.
    pub unread_cause: AtomicU8,
}

#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    pub slot_count: u32,
    file_bucket_count: u32,
    bucket_count: u32,
}

impl Geometry {
    pub fn new(slot_count: u64, expected_file_count: usize) -> Self {
        let slot_count = slot_count.min(SLOT_COUNT_MAX.into()) as u32;
        Self {
            slot_count,
            bucket_count: slot_count,
            file_bucket_count: expected_file_count
                .clamp(FILE_BUCKET_COUNT_MIN, FILE_COUNT_MAX as usize)
                as u32,
        }
    }

    /// Adds slots, up to `slot_count_max`, and no buckets. An unused slot takes no memory, whereas
    /// even a few blocks touch buckets all over their array.
    pub fn extend_slots(self, slot_count_max: u64) -> Self {
        let slot_count = (u64::from(self.bucket_count) * SLOTS_PER_BUCKET_MAX)
            .min(slot_count_max)
            .clamp(self.slot_count.into(), SLOT_COUNT_MAX.into()) as u32;
        Self { slot_count, ..self }
    }

    /// Returns the offsets of the file buckets, file entries, buckets and slots, then the end.
    fn get_offsets(self) -> [usize; 5] {
        let mut end = 0;
        [
            size_of::<Header>(),
            self.file_bucket_count as usize * size_of::<AtomicU32>(),
            FILE_COUNT_MAX as usize * size_of::<FileEntry>(),
            self.bucket_count as usize * size_of::<Bucket>(),
            (self.slot_count as usize + 1) * size_of::<Slot>(),
        ]
        .map(|length| {
            end = (end + length).next_multiple_of(ALIGNMENT_BYTES);
            end
        })
    }
}

pub struct BlockCache {
    address: usize,
    offsets: [usize; 5],
    pub(crate) geometry: Geometry,
    pub files: CacheFiles,
    /// The mapped memory, followed by the pages of the slots that have the flag `IN_MEMORY`.
    memory: File,
}

#[allow(unsafe_code)]
impl BlockCache {
    /// Returns an empty cache and the descriptor of its memory, for [`Self::attach`].
    pub fn create(geometry: Geometry, files: CacheFiles) -> io::Result<(Self, OwnedFd)> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let memory = File::from(rustix::fs::memfd_create("block-cache", flags)?);
        memory.set_len(geometry.get_offsets()[4] as u64)?;
        // Without the seal, PostgreSQL could shrink the memory and the host would get SIGBUS.
        rustix::fs::fcntl_add_seals(&memory, SealFlags::SHRINK)?;
        for (_, file) in files.iter_files() {
            rustix::fs::fcntl_setfl(file, OFlags::NOATIME)?;
        }
        let cache = Self::map_memory(memory.try_clone()?, geometry, files)?;
        let header = cache.get_header();
        header.slot_count.store(geometry.slot_count, SeqCst);
        header
            .file_bucket_count
            .store(geometry.file_bucket_count, SeqCst);
        header.bucket_count.store(geometry.bucket_count, SeqCst);
        header.slot_limit.store(geometry.slot_count, SeqCst);
        header.period.store(1, SeqCst);
        Ok((cache, memory.into()))
    }

    pub fn attach(memory: OwnedFd, files: CacheFiles) -> io::Result<Self> {
        let memory = File::from(memory);
        let mut fields = [[0; 4]; 3];
        memory.read_exact_at(fields.as_flattened_mut(), 0)?;
        let [slot_count, file_bucket_count, bucket_count] = fields.map(u32::from_ne_bytes);
        let geometry = Geometry {
            slot_count,
            file_bucket_count,
            bucket_count,
        };
        Self::map_memory(memory, geometry, files)
    }

    fn map_memory(memory: File, geometry: Geometry, files: CacheFiles) -> io::Result<Self> {
        let offsets = geometry.get_offsets();
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let (anywhere, length) = (std::ptr::null_mut(), offsets[4]);
        // SAFETY: the kernel chooses the address, so the mapping replaces nothing.
        let address = unsafe {
            rustix::mm::mmap(anywhere, length, protection, MapFlags::SHARED, &memory, 0)?
        };
        Ok(Self {
            address: address.expose_provenance(),
            offsets,
            geometry,
            files,
            memory,
        })
    }

    /// Returns the file and the offset of the page of a slot with the flag `IN_MEMORY`.
    pub(crate) fn locate_memory_page(&self, index: u32) -> (&File, u64) {
        (
            &self.memory,
            (self.offsets[4] + index as usize * types::PAGE_BYTES) as u64,
        )
    }

    /// `T` must consist of atomics, and `length` of them must lie at `offset`.
    fn get_array<T>(&self, offset: usize, length: u32) -> &[T] {
        let start = std::ptr::with_exposed_provenance(self.address + offset);
        // SAFETY: `get_offsets` reserves the range, page-aligned, and it is mapped until `drop`.
        // Atomics accept every bit pattern and concurrent modification.
        unsafe { std::slice::from_raw_parts(start, length as usize) }
    }

    pub(crate) fn get_header(&self) -> &Header {
        &self.get_array(0, 1)[0]
    }

    pub(crate) fn get_file_buckets(&self) -> &[AtomicU32] {
        self.get_array(self.offsets[0], self.geometry.file_bucket_count)
    }

    pub(crate) fn get_file_entry(&self, index: u32) -> &FileEntry {
        &self.get_array(self.offsets[1], FILE_COUNT_MAX)[index as usize]
    }

    pub(crate) fn get_buckets(&self) -> &[Bucket] {
        self.get_array(self.offsets[2], self.geometry.bucket_count)
    }

    pub(crate) fn get_slot(&self, index: u32) -> &Slot {
        &self.get_array(self.offsets[3], self.geometry.slot_count + 1)[index as usize]
    }

    pub fn get_slot_count(&self) -> u32 {
        self.geometry.slot_count
    }

    pub fn set_settled_lsn(&self, lsn: Lsn) {
        self.get_header().settled_lsn.fetch_max(lsn.0, SeqCst);
    }

    pub fn get_slot_limit(&self) -> u32 {
        self.get_header()
            .slot_limit
            .load(SeqCst)
            .min(self.get_slot_count())
    }

    /// Lets the cache file grow to `slot_limit` slots. It never shrinks.
    pub fn allow_growth(&self, slot_limit: u64, temporary_bytes_max: u64) {
        let header = self.get_header();
        let limits = [self.get_last_slot_index(), self.get_slot_count()].map(u64::from);
        let slot_limit = slot_limit.clamp(limits[0], limits[1]) as u32;
        header.slot_limit.store(slot_limit, SeqCst);
        header
            .temporary_bytes_max
            .store(temporary_bytes_max, SeqCst);
    }

    /// Limits the cache file and the temporary files to their present sizes, or to small minimums.
    pub fn stop_growth(&self, temporary_bytes_max: u64) {
        let header = self.get_header();
        let slot_limit = self.get_last_slot_index().max(SLOT_LIMIT_MIN);
        header.slot_limit.store(slot_limit, SeqCst);
        let temporary_limit = header
            .temporary_bytes
            .load(SeqCst)
            .max(TEMPORARY_LIMIT_BYTES_MIN);
        header
            .temporary_bytes_max
            .store(temporary_limit.min(temporary_bytes_max), SeqCst);
    }
}

#[allow(unsafe_code)]
impl Drop for BlockCache {
    fn drop(&mut self) {
        let address = std::ptr::with_exposed_provenance_mut(self.address);
        // SAFETY: every reference into the mapping borrows `self`.
        unsafe { rustix::mm::munmap(address, self.offsets[4]) }.expect("the range is mapped");
    }
}

/// Maps `value` to an index below `length`.
pub(crate) fn hash_to_index(value: u64, length: usize) -> usize {
    let mixed = (value ^ (value >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (((mixed >> 32) * length as u64) >> 32) as usize
}
