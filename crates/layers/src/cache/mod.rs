//! The caches that all branches share: decoded items in memory, and stored bytes of runs on disk.

mod budget;
mod disk;
mod download;
mod duplication;
mod local_read;
mod memory;
mod replacement;
mod run_file;
mod sectors;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use object_client::ObjectClient;
use tokio::sync::Semaphore;
use types::BranchKey;

use crate::run::{Access, Run, RunReader};
use crate::workers::BlockingPool;
use crate::{Result, StoreOptions};
use disk::DiskCache;
use download::Downloads;
use memory::MemoryCache;

pub(crate) use budget::Purpose;
pub(crate) use local_read::{Miss, ReadMode, read_file};
pub(crate) use memory::{CacheItem, HotItem, ItemKey};
pub(crate) use replacement::Protection;

pub(crate) struct Cache {
    pub objects: ObjectClient,
    pub memory: MemoryCache,
    pub disk: DiskCache,
    pub pool: BlockingPool,
    pub filter_permits: Arc<Semaphore>,
    /// About as many searches of an inner node as cost one build of its filter.
    pub searches_per_filter_build: u32,
    pub duplication: duplication::Duplication,
    pub backup: std::sync::OnceLock<crate::BackupSource>,
    downloads: Downloads,
}

impl Cache {
    pub fn new(
        objects: ObjectClient,
        directory: &Path,
        options: &StoreOptions,
    ) -> io::Result<Self> {
        let pool = BlockingPool {
            is_inline: options.has_inline_workers,
        };
        let disk_bytes = options.disk_cache_size.map(|size| size.as_u64());
        Ok(Self {
            objects,
            memory: MemoryCache::new(options.memory_cache_size.as_u64())?,
            disk: DiskCache::open(directory.join("cache"), disk_bytes, pool)?,
            pool,
            filter_permits: Arc::new(Semaphore::new(1)),
            searches_per_filter_build: 2 * options.geometry.node_entries_max as u32,
            duplication: Default::default(),
            backup: Default::default(),
            downloads: Downloads::new(options.prefetch_buffer_size.as_u64()),
        })
    }

    /// Reads ranges of a run from the disk cache or the object store, without verifying them.
    /// `is_index` is false for blocks.
    pub async fn read_ranges(
        self: &Arc<Self>,
        reader: &RunReader,
        ranges: &[Range<u64>],
        is_index: bool,
        access: Access,
    ) -> Result<Vec<Bytes>> {
        let (nonce, is_reference) = (
            reader.run.id.nonce,
            matches!(access, Access::Foreground | Access::CacheOnly),
        );
        let cached = self.disk.read_ranges(nonce, ranges, is_reference).await;
        if cached.iter().all(Option::is_some) {
            return Ok(cached.into_iter().map(Option::unwrap_or_default).collect());
        }
        access.check_download_allowed()?;
        let pairs = ranges.iter().zip(&cached);
        let missing = pairs.filter(|(_, bytes)| bytes.is_none());
        let missing: Vec<_> = missing.map(|(range, _)| range.clone()).collect();
        // Boxed, so that the future of a cache hit stays small.
        let download = Box::pin(self.download_ranges(reader, &missing, is_index, access));
        let mut downloaded = download.await?.into_iter();
        let contents = cached
            .into_iter()
            .filter_map(|bytes| bytes.or_else(|| downloaded.next()));
        Ok(contents.collect())
    }

    /// Stores `bytes`, which a flush wrote at `offset` of `run`. Blocks on the disk.
    pub fn insert_output(&self, branch: BranchKey, run: &Run, offset: u64, bytes: &[u8]) {
        self.protect_output(branch, run);
        let file = self.disk.get_or_create_file(branch, run.id.nonce);
        self.disk.insert_bytes(&file, offset, bytes);
    }

    /// Keeps what is cached of `run` from eviction until the run is published.
    pub fn protect_output(&self, branch: BranchKey, run: &Run) {
        self.disk
            .protect_output(branch.tenant, run.id.nonce, run.layout.byte_count);
    }

    /// Frees the disk space of a run that no read needs any more.
    pub fn remove_run(self: &Arc<Self>, run: &Run) {
        if let Some(file) = self.disk.get_file(run.id.nonce) {
            let cache = self.clone();
            self.pool.spawn_task(move || cache.disk.remove_file(&file));
        }
    }
}

pub(crate) fn concatenate_parts(mut parts: Vec<Bytes>) -> Bytes {
    match parts.len() {
        1 => parts.remove(0),
        _ => parts.concat().into(),
    }
}
