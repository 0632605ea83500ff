//! A directory with one [`RunFile`] for each run of which anything is cached. It survives a restart,
//! and any failure of a file is a miss.

use std::collections::VecDeque;
use std::fs::{DirBuilder, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard, RwLock};
use rustix::fs::{Advice, fadvise, statvfs};
use rustix::process::{Resource, getrlimit};
use types::{BranchKey, TenantId};
use writeback::PacedWriteback;

use super::local_read::{Miss, ReadMode, read_file};
use super::replacement::{Protection, Replacement};
use super::run_file::{RunFile, list_stored_ranges};
use super::sectors::{CHUNK_BYTES, merge_ranges};
use crate::workers::BlockingPool;

/// Without a configured size, the cache takes this share of the space that no other file uses.
const DEFAULT_CAPACITY_PERCENT: u64 = 80;
/// Materialized values get this share of the capacity, as far as they and the protected runs stay
/// within the second share.
const VALUE_PERCENT_MAX: u64 = 15;
const VALUE_AND_PROTECTED_PERCENT_MAX: u64 = 95;
/// The cache takes one in this many of the process's file descriptors.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 4;
const DESCRIPTOR_COUNT_MAX: u64 = 16_384;

pub(crate) struct DiskCache {
    directory: PathBuf,
    pool: BlockingPool,
    pub writeback: PacedWriteback,
    configured_bytes: Option<u64>,
    capacity_bytes: AtomicU64,
    /// The part of the capacity that materialized values use.
    value_bytes: AtomicU64,
    /// By the run's nonce.
    files: RwLock<HashMap<u64, Arc<RunFile>>>,
    replacement: Mutex<Replacement>,
    /// In the order in which their descriptors were opened.
    open_files: Mutex<VecDeque<Weak<RunFile>>>,
    descriptor_count_max: usize,
}

/// Adjacent ranges that one system call reads.
struct Span {
    offset: u64,
    buffer: Vec<u8>,
    is_complete: bool,
}

impl DiskCache {
    /// Adopts the files that an earlier process left in `directory`.
    pub fn open(
        directory: PathBuf,
        configured_bytes: Option<u64>,
        pool: BlockingPool,
    ) -> io::Result<Self> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let writeback = (!pool.is_inline).then(PacedWriteback::start).transpose()?;
        let cache = Self {
            directory,
            pool,
            writeback: writeback.unwrap_or_default(),
            configured_bytes,
            capacity_bytes: AtomicU64::new(configured_bytes.unwrap_or(0)),
            value_bytes: AtomicU64::new(0),
            files: RwLock::default(),
            replacement: Mutex::default(),
            open_files: Mutex::default(),
            descriptor_count_max: (descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR)
                .min(DESCRIPTOR_COUNT_MAX) as usize,
        };
        for entry in std::fs::read_dir(&cache.directory)? {
            if let Some((branch, nonce)) = entry?.file_name().to_str().and_then(RunFile::parse_name)
            {
                let file = cache.get_or_create_file(branch, nonce);
                for range in list_stored_ranges(&file.path).unwrap_or_default() {
                    cache.replacement.lock().add_sectors(&file, range);
                }
                if file.get_byte_count() == 0 {
                    cache.remove_file(&file);
                }
            }
        }
        cache.update_capacity(0);
        Ok(cache)
    }

    pub fn get_capacity(&self) -> u64 {
        self.capacity_bytes.load(Ordering::Relaxed)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.replacement.lock().get_byte_count()
    }

    pub fn compute_value_capacity(&self) -> u64 {
        let percent_bytes = self.get_capacity() / 100;
        let protected_bytes = self.replacement.lock().get_protected_bytes();
        (percent_bytes * VALUE_AND_PROTECTED_PERCENT_MAX)
            .saturating_sub(protected_bytes)
            .min(percent_bytes * VALUE_PERCENT_MAX)
    }

    /// Follows the file system's free space, unless a size is configured. Blocks on the disk.
    pub fn update_capacity(&self, value_bytes: u64) {
        self.value_bytes.store(value_bytes, Ordering::Relaxed);
        if self.configured_bytes.is_none()
            && let Ok(status) = statvfs(&self.directory)
        {
            let free_bytes = status.f_bavail * status.f_frsize + writeback::get_pending_bytes();
            let usable_bytes = free_bytes + self.get_byte_count() + value_bytes;
            self.capacity_bytes.store(
                usable_bytes / 100 * DEFAULT_CAPACITY_PERCENT,
                Ordering::Relaxed,
            );
        }
        self.evict_chunks(self.get_capacity());
    }

    pub fn set_protection(&self, protection: Protection) {
        self.replacement.lock().set_protection(protection);
    }

    pub fn protect_output(&self, tenant: TenantId, nonce: u64, byte_count: u64) {
        self.replacement
            .lock()
            .protect_output(tenant, nonce, byte_count, self.get_capacity());
    }

    pub fn get_file(&self, nonce: u64) -> Option<Arc<RunFile>> {
        self.files.read().get(&nonce).cloned()
    }

    /// The file exists on disk from its first insertion.
    pub fn get_or_create_file(&self, branch: BranchKey, nonce: u64) -> Arc<RunFile> {
        let create_file = || Arc::new(RunFile::new(&self.directory, branch, nonce));
        self.get_file(nonce).unwrap_or_else(|| {
            self.files
                .write()
                .entry(nonce)
                .or_insert_with(create_file)
                .clone()
        })
    }

    /// Returns the contents of each of `ranges` that is cached. It reads what the kernel has in
    /// memory on this thread, and waits for the disk on another.
    pub async fn read_ranges(
        &self,
        nonce: u64,
        ranges: &[Range<u64>],
        is_reference: bool,
    ) -> Vec<Option<Bytes>> {
        let mut spans = Vec::new();
        if let Some(file) = self.get_file(nonce) {
            match self.read_spans(&file, ranges, is_reference).await {
                Ok(contents) => spans = contents,
                Err(error) => {
                    tracing::debug!(%error, path = %file.path.display(), "cannot read the disk cache");
                    self.invalidate_ranges(nonce, ranges);
                }
            }
        }
        let slice_range = |range: &Range<u64>| {
            let index = spans.partition_point(|(offset, _)| *offset <= range.start);
            let (offset, bytes) = &spans[index.checked_sub(1)?];
            let within = (range.start - offset) as usize..(range.end - offset) as usize;
            (within.end <= bytes.len()).then(|| bytes.slice(within))
        };
        ranges.iter().map(slice_range).collect()
    }

    /// Fills `buffer` with the bytes from `offset` of a run, which counts as a use of them.
    pub fn read_into(
        &self,
        nonce: u64,
        offset: u64,
        buffer: &mut [u8],
        mode: ReadMode,
    ) -> Result<(), Miss> {
        let range = offset..offset + buffer.len() as u64;
        let find_descriptor = |file: &Arc<RunFile>| {
            let state = file.state.read();
            state
                .contains_range(&range, true)
                .then(|| state.descriptor.clone())?
        };
        let descriptor = self.files.read().get(&nonce).and_then(find_descriptor);
        read_file(&*descriptor.ok_or(Miss::Unavailable)?, offset, buffer, mode)
    }

    /// Returns ascending offsets, each with the bytes from there.
    async fn read_spans(
        &self,
        file: &Arc<RunFile>,
        ranges: &[Range<u64>],
        is_reference: bool,
    ) -> io::Result<Vec<(u64, Bytes)>> {
        let mut ranges = ranges.to_vec();
        let descriptor = {
            let state = file.state.read();
            ranges.retain(|range| state.contains_range(range, is_reference));
            state.descriptor.clone()
        };
        if ranges.is_empty() {
            return Ok(Vec::new());
        }
        merge_ranges(&mut ranges, 0);
        let descriptor = descriptor.map_or_else(|| self.open_descriptor(file, false), Ok)?;
        let read_from_memory = |range: Range<u64>| {
            let (offset, mut buffer) = (range.start, vec![0; (range.end - range.start) as usize]);
            let result = read_file(&descriptor, offset, &mut buffer, ReadMode::NonBlocking);
            Span {
                offset,
                is_complete: result.is_ok(),
                buffer,
            }
        };
        let mut spans: Vec<Span> = ranges.into_iter().map(read_from_memory).collect();
        if !spans.iter().all(|span| span.is_complete) {
            let read = move || complete_spans(&descriptor, &mut spans).map(|()| spans);
            spans = self.pool.spawn_task(read).await??;
        }
        Ok(spans
            .into_iter()
            .map(|span| (span.offset, span.buffer.into()))
            .collect())
    }

    /// Only the holder of the file's write lock may set `is_created`.
    fn open_descriptor(&self, file: &Arc<RunFile>, is_created: bool) -> io::Result<Arc<File>> {
        if let Some(descriptor) = &file.state.read().descriptor {
            return Ok(descriptor.clone());
        }
        let descriptor = File::options()
            .read(true)
            .write(true)
            .create(is_created)
            .open(&file.path)?;
        // Readers request whole ranges, so the kernel's readahead would mostly read unused bytes.
        fadvise(&descriptor, 0, None, Advice::Random)?;
        let descriptor = match &mut *file.state.write() {
            state if state.is_removed => return Err(io::ErrorKind::NotFound.into()),
            state => state.descriptor.insert(Arc::new(descriptor)).clone(),
        };
        let mut open_files = self.open_files.lock();
        open_files.push_back(Arc::downgrade(file));
        if open_files.len() > self.descriptor_count_max
            && let Some(oldest) = open_files.pop_front().and_then(|file| file.upgrade())
        {
            oldest.state.write().descriptor = None;
        }
        Ok(descriptor)
    }

    /// `bytes` start at a sector boundary, and end at one or at the end of the run. Blocks on the disk.
    pub fn insert_bytes(&self, file: &Arc<RunFile>, offset: u64, bytes: &[u8]) {
        let (mut capacity_bytes, byte_count) = (self.get_capacity(), bytes.len() as u64);
        let write_guard = file.write_lock.lock();
        if byte_count <= capacity_bytes && !file.is_removed() {
            let descriptor = self.open_descriptor(file, true);
            if let Ok(descriptor) = descriptor
                && descriptor.write_all_at(bytes, offset).is_ok()
            {
                let range = offset..offset + byte_count;
                self.writeback.queue_range(&descriptor, range.clone());
                self.replacement.lock().add_sectors(file, range);
            } else {
                metrics::counter!("bunting_page_disk_cache_write_errors_total").increment(1);
                // On a full disk, the next insertion needs this much space.
                let used_bytes = self.get_byte_count() + self.value_bytes.load(Ordering::Relaxed);
                capacity_bytes = used_bytes.saturating_sub(byte_count);
            }
        }
        if file.state.read().chunks.is_empty() {
            self.remove_locked_file(file, &write_guard);
        }
        drop(write_guard);
        self.evict_chunks(capacity_bytes);
    }

    fn evict_chunks(&self, capacity_bytes: u64) {
        let capacity_bytes =
            capacity_bytes.saturating_sub(self.value_bytes.load(Ordering::Relaxed));
        let evicted = self.replacement.lock().evict_chunks(capacity_bytes);
        for (file, index) in evicted {
            let write_guard = file.write_lock.lock();
            if file.state.read().chunks.is_empty() {
                self.remove_locked_file(&file, &write_guard);
            } else if file.get_sectors(index) == 0 {
                let range = index * CHUNK_BYTES..(index + 1) * CHUNK_BYTES;
                let punch_hole = |descriptor: Arc<File>| writeback::punch_hole(&descriptor, range);
                if let Err(error) = self.open_descriptor(&file, false).and_then(punch_hole) {
                    tracing::warn!(%error, path = %file.path.display(), "removing a cache file that cannot be shrunk");
                    self.remove_locked_file(&file, &write_guard);
                }
            }
        }
        // Removed files count against the capacity until their space is free.
        if let pending_bytes @ 1.. = writeback::get_pending_bytes() {
            let unused_bytes = capacity_bytes.saturating_sub(self.get_byte_count());
            writeback::free_pending_bytes(pending_bytes.saturating_sub(unused_bytes));
        }
    }

    /// Forgets `ranges`, whose cached contents are unreadable or wrong.
    pub fn invalidate_ranges(&self, nonce: u64, ranges: &[Range<u64>]) {
        if let Some(file) = self.get_file(nonce) {
            let mut replacement = self.replacement.lock();
            for range in ranges {
                replacement.remove_sectors(&file, range.clone());
            }
        }
    }

    /// Blocks on the disk.
    pub fn remove_file(&self, file: &RunFile) {
        self.remove_locked_file(file, &file.write_lock.lock());
    }

    /// Returns the branch of each file.
    pub fn list_branches(&self) -> Vec<BranchKey> {
        self.files.read().values().map(|file| file.branch).collect()
    }

    /// Removes the runs of the branches for which `is_selected` holds. Blocks on the disk.
    pub fn remove_branches(&self, is_selected: impl Fn(BranchKey) -> bool) {
        let files: Vec<_> = self
            .files
            .read()
            .values()
            .filter(|file| is_selected(file.branch))
            .cloned()
            .collect();
        files.iter().for_each(|file| self.remove_file(file));
    }

    /// The entry in `files` goes last, so that no successor uses the path before it is unlinked.
    fn remove_locked_file(&self, file: &RunFile, _write_guard: &MutexGuard<'_, ()>) {
        if !file.is_removed() {
            self.replacement.lock().remove_file(file);
            // The file is absent if nothing was inserted.
            let _ = writeback::remove_file(&file.path);
            self.files.write().remove(&file.nonce);
        }
    }
}

/// Reads the incomplete spans, which the disk serves in parallel.
fn complete_spans(descriptor: &File, spans: &mut [Span]) -> io::Result<()> {
    for span in spans.iter().filter(|span| !span.is_complete).skip(1) {
        let length = std::num::NonZeroU64::new(span.buffer.len() as u64);
        fadvise(descriptor, span.offset, length, Advice::WillNeed)?;
    }
    let mut incomplete = spans.iter_mut().filter(|span| !span.is_complete);
    incomplete.try_for_each(|span| descriptor.read_exact_at(&mut span.buffer, span.offset))
}
