//! The caches that all branches share: decoded items in memory, and stored chunks on disk.
//!
//! The object store is read in aligned chunks. A chunk takes about 2.5 ms to transfer after 20 ms
//! of latency, so it costs little more than one block and usually holds the next ones needed.

mod disk;
mod miss_history;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::future::Shared;
use futures::{FutureExt, StreamExt, stream};
use object_client::ObjectClient;
use parking_lot::Mutex;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync::DefaultLifecycle};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use types::TenantId;

use crate::manifest::Segment;
use crate::run::{Access, Node, Run, RunReader, split_range};
use crate::tombstones::TombstoneSet;
use crate::workers::BlockingPool;
use crate::{Error, Result, StoreOptions};
use disk::DiskCache;
use miss_history::MissHistory;

const CHUNK_BYTES_MAX: u64 = 256 << 10;
/// Adjacent chunks share a request up to this count.
const REQUEST_CHUNKS_MAX: usize = 4;
/// Compaction reads that may wait for downloads at once. Each makes a few requests, so most of the
/// object client's concurrency stays free for foreground reads.
const BACKGROUND_READS_MAX: usize = 64;
const WHOLE_OBJECT_DOWNLOADS_MAX: usize = 8;
/// Few, because an item must fit in one shard.
const MEMORY_SHARD_COUNT: usize = 16;
const ITEM_OVERHEAD_BYTES: usize = 128;

/// A run's nonce and a chunk's index in the run.
type ChunkId = (u64, u64);
/// A tenant, a run's nonce, and an extent's offset and checksum.
type ItemKey = (TenantId, u64, u64, u32);

pub(crate) struct Cache {
    pub objects: ObjectClient,
    memory: quick_cache::sync::Cache<ItemKey, Item, ItemWeighter>,
    disk: DiskCache,
    pub pool: BlockingPool,
    /// A chunk stays here until the disk cache has it.
    downloads: Mutex<HashMap<ChunkId, Download>>,
    background_permits: Semaphore,
    /// One for each chunk that a prefetch may have in memory.
    prefetch_permits: Arc<Semaphore>,
    /// One for each chunk of any download, until the disk cache has it.
    download_permits: Arc<Semaphore>,
    miss_history: Mutex<MissHistory>,
    whole_object_permits: Arc<Semaphore>,
}

#[derive(Clone)]
struct Download {
    response: Shared<oneshot::Receiver<Result<Bytes>>>,
    /// Where the chunk starts in the response.
    offset: u64,
}

#[derive(Clone)]
pub(crate) enum Item {
    Block(Bytes),
    Node(Arc<Node>),
    Tombstones(Arc<TombstoneSet>),
    Segment(Arc<Segment>),
}

/// A type that the memory cache can hold.
pub(crate) trait CacheItem: Clone {
    fn into_item(self) -> Item;
    fn from_item(item: Item) -> Option<Self>;
}

macro_rules! implement_cache_item {
    ($($variant:ident($type:ty)),*) => {$(
        impl CacheItem for $type {
            fn into_item(self) -> Item {
                Item::$variant(self)
            }

            fn from_item(item: Item) -> Option<Self> {
                match item {
                    Item::$variant(value) => Some(value),
                    _ => None,
                }
            }
        }
    )*};
}

implement_cache_item!(
    Block(Bytes),
    Node(Arc<Node>),
    Tombstones(Arc<TombstoneSet>),
    Segment(Arc<Segment>)
);

#[derive(Clone)]
struct ItemWeighter;

impl Weighter<ItemKey, Item> for ItemWeighter {
    fn weight(&self, _: &ItemKey, item: &Item) -> u64 {
        let byte_count = match item {
            Item::Block(block) => block.len(),
            Item::Node(node) => node.get_byte_count(),
            Item::Tombstones(tombstones) => tombstones.get_byte_count(),
            Item::Segment(segment) => segment.get_byte_count(),
        };
        (byte_count + ITEM_OVERHEAD_BYTES) as u64
    }
}

impl Cache {
    pub fn new(
        objects: ObjectClient,
        directory: &Path,
        options: &StoreOptions,
    ) -> io::Result<Self> {
        let memory_bytes = options.memory_cache_size.as_u64();
        let prefetch_chunk_count = REQUEST_CHUNKS_MAX
            .max((options.prefetch_buffer_size.as_u64() / CHUNK_BYTES_MAX) as usize);
        let memory_options = OptionsBuilder::new()
            .shards(MEMORY_SHARD_COUNT)
            .estimated_items_capacity(1024.max(memory_bytes as usize / (32 << 10)))
            .weight_capacity(memory_bytes)
            .build()
            .map_err(io::Error::other)?;
        Ok(Self {
            objects,
            memory: quick_cache::sync::Cache::with_options(
                memory_options,
                ItemWeighter,
                DefaultHashBuilder::default(),
                DefaultLifecycle::default(),
            ),
            pool: BlockingPool {
                is_inline: options.has_inline_workers,
            },
            disk: DiskCache::new(directory, options.disk_cache_size.as_u64())?,
            downloads: Mutex::default(),
            miss_history: Mutex::new(MissHistory::new(
                options.disk_cache_size.as_u64() / u64::from(options.geometry.object_bytes),
            )),
            whole_object_permits: Arc::new(Semaphore::new(WHOLE_OBJECT_DOWNLOADS_MAX)),
            prefetch_permits: Arc::new(Semaphore::new(prefetch_chunk_count)),
            download_permits: Arc::new(Semaphore::new(2 * prefetch_chunk_count)),
            background_permits: Semaphore::new(BACKGROUND_READS_MAX),
        })
    }

    pub fn get_item<T: CacheItem>(&self, key: ItemKey) -> Option<T> {
        self.memory.get(&key).and_then(T::from_item)
    }

    pub fn insert_item(&self, key: ItemKey, value: impl CacheItem) {
        self.memory.insert(key, value.into_item());
    }

    /// Evicts the items that exceed `byte_count`.
    pub fn set_memory_capacity(&self, byte_count: u64) {
        self.memory.set_capacity(byte_count);
    }

    /// The disk cache keeps the chunks of the other tenants.
    pub fn retain_items(&self, tenants: &HashSet<TenantId>) {
        self.memory
            .retain(|(tenant, ..), _| tenants.contains(tenant));
    }

    /// Reads ranges of a run from the disk cache or the object store, without verifying them.
    pub async fn read_ranges(
        self: &Arc<Self>,
        reader: &RunReader,
        ranges: &[Range<u64>],
        access: Access,
    ) -> Result<Vec<Bytes>> {
        let (nonce, chunk_bytes) = (reader.run.id.nonce, get_chunk_bytes(&reader.run));
        let split = |range: &Range<u64>| split_range(range.clone(), chunk_bytes);
        let mut missing_indexes = Vec::new();
        let mut read_cached = |(index, within)| {
            let part = self.disk.read_chunk((nonce, index), within);
            missing_indexes.extend(part.is_none().then_some(index));
            part
        };
        let cached: Vec<_> = ranges
            .iter()
            .flat_map(split)
            .map(&mut read_cached)
            .collect();
        if !missing_indexes.is_empty() {
            access.check_download_allowed()?;
        }
        let _permit = match !access.is_foreground() && !missing_indexes.is_empty() {
            true => self.background_permits.acquire().await.ok(),
            false => None,
        };
        let downloads = self.start_downloads(reader, missing_indexes, None);
        if access == Access::Foreground {
            self.record_misses(reader, downloads.keys().copied());
        }
        let mut cached = cached.into_iter();
        let mut contents = Vec::with_capacity(ranges.len());
        for range in ranges {
            let mut parts = Vec::new();
            for (index, within) in split(range) {
                parts.push(match cached.next().flatten() {
                    Some(part) => part,
                    None => downloads[&index].read_range(within).await?,
                });
            }
            contents.push(concatenate_parts(parts));
        }
        Ok(contents)
    }

    /// Downloads the chunks of `ranges` that the disk cache lacks. Errors are left to later reads.
    pub async fn prefetch_ranges(
        self: &Arc<Self>,
        reader: &RunReader,
        ranges: impl Iterator<Item = Range<u64>>,
    ) {
        let mut indexes: Vec<u64> = list_chunks(&reader.run, ranges).collect();
        let is_missing = |index: &u64| !self.disk.contains_chunk((reader.run.id.nonce, *index));
        indexes.dedup();
        indexes.retain(is_missing);
        // A prefetch queues for one group at a time, so a short one does not wait for all of a long one.
        let start_group = |mut group: Vec<u64>| async move {
            let permits = self.prefetch_permits.clone();
            let permit = permits.acquire_many_owned(group.len() as u32).await;
            group.retain(is_missing);
            stream::iter(
                self.start_downloads(reader, group, permit.ok().map(Arc::new))
                    .into_values(),
            )
        };
        let groups = stream::iter(indexes).chunks(REQUEST_CHUNKS_MAX);
        let downloads = groups.then(start_group).flatten();
        (downloads.for_each_concurrent(None, |download| download.response.map(drop)))
            .boxed()
            .await;
    }

    /// Starts to download the rest of each object that keeps being missed.
    fn record_misses(
        self: &Arc<Self>,
        reader: &RunReader,
        chunk_indexes: impl Iterator<Item = u64>,
    ) {
        let (run, object_bytes) = (&reader.run, u64::from(reader.run.layout.object_bytes));
        let get_object_index = |index| index * get_chunk_bytes(run) / object_bytes;
        for index in chunk_indexes.map(get_object_index).collect::<BTreeSet<_>>() {
            if self.miss_history.lock().record_miss((run.id.nonce, index))
                && let Ok(permit) = self.whole_object_permits.clone().try_acquire_owned()
            {
                let start = index * object_bytes;
                let range = start..run.layout.byte_count.min(start + object_bytes);
                let (cache, reader) = (self.clone(), reader.clone());
                tokio::spawn(async move {
                    cache.prefetch_ranges(&reader, std::iter::once(range)).await;
                    drop(permit);
                });
            }
        }
    }

    /// Stores `bytes`, which start at the chunk boundary `offset` of `run`. Blocks on the disk.
    pub fn insert_chunks(&self, run: &Run, offset: u64, bytes: &[u8]) {
        let chunk_bytes = get_chunk_bytes(run);
        for (index, chunk) in (offset / chunk_bytes..).zip(bytes.chunks(chunk_bytes as usize)) {
            self.disk.insert_chunk((run.id.nonce, index), chunk);
        }
    }

    pub fn evict_ranges(&self, run: &Run, ranges: &[Range<u64>]) {
        for index in list_chunks(run, ranges.iter().cloned()) {
            self.disk.remove_chunk((run.id.nonce, index));
        }
    }

    /// Returns a download for each of the chunk `indexes`, shared with concurrent readers.
    /// `permit` is held until the disk cache has the new chunks.
    fn start_downloads(
        self: &Arc<Self>,
        reader: &RunReader,
        mut indexes: Vec<u64>,
        permit: Option<Arc<OwnedSemaphorePermit>>,
    ) -> HashMap<u64, Download> {
        if indexes.is_empty() {
            return HashMap::default();
        }
        indexes.sort_unstable();
        indexes.dedup();
        let (nonce, chunk_bytes) = (reader.run.id.nonce, get_chunk_bytes(&reader.run));
        let mut downloads = self.downloads.lock();
        let mut new_indexes = indexes.clone();
        new_indexes.retain(|&index| !downloads.contains_key(&(nonce, index)));
        let groups = new_indexes.chunk_by(|left, right| left + 1 == *right);
        for group in groups.flat_map(|group| group.chunks(REQUEST_CHUNKS_MAX)) {
            let (sender, receiver) = oneshot::channel();
            let response = receiver.shared();
            for &index in group {
                let (response, offset) = (response.clone(), (index - group[0]) * chunk_bytes);
                downloads.insert((nonce, index), Download { response, offset });
            }
            let indexes = group[0]..group[0] + group.len() as u64;
            tokio::spawn(self.clone().download_chunks(
                reader.clone(),
                indexes,
                sender,
                permit.clone(),
            ));
        }
        let get_download = |index| (index, downloads[&(nonce, index)].clone());
        indexes.into_iter().map(get_download).collect()
    }

    async fn download_chunks(
        self: Arc<Self>,
        reader: RunReader,
        indexes: Range<u64>,
        sender: oneshot::Sender<Result<Bytes>>,
        permit: Option<Arc<OwnedSemaphorePermit>>,
    ) {
        let (run, chunk_bytes) = (reader.run.clone(), get_chunk_bytes(&reader.run));
        let start = indexes.start * chunk_bytes;
        let end = run.layout.byte_count.min(indexes.end * chunk_bytes);
        let chunk_count = (indexes.end - indexes.start) as u32;
        let download_permit = self
            .download_permits
            .clone()
            .acquire_many_owned(chunk_count)
            .await;
        let unregister = move |cache: &Self, nonce: u64| {
            let mut downloads = cache.downloads.lock();
            indexes.for_each(|index| _ = downloads.remove(&(nonce, index)));
        };
        match reader.read_range(start..end).await {
            Ok(bytes) => {
                metrics::counter!("bunting_page_layer_downloaded_bytes_total")
                    .increment(end - start);
                let _ = sender.send(Ok(bytes.clone()));
                self.pool.spawn_task(move || {
                    self.insert_chunks(&run, start, &bytes);
                    unregister(&self, run.id.nonce);
                    drop((permit, download_permit));
                });
            }
            Err(error) => {
                unregister(&self, run.id.nonce);
                let _ = sender.send(Err(error));
            }
        }
    }
}

impl Download {
    async fn read_range(&self, within: Range<u64>) -> Result<Bytes> {
        let response = self.response.clone().await;
        let bytes =
            response.map_err(|_| Error::Unavailable("a download was cancelled".into()))??;
        Ok(bytes.slice((self.offset + within.start) as usize..(self.offset + within.end) as usize))
    }
}

fn get_chunk_bytes(run: &Run) -> u64 {
    CHUNK_BYTES_MAX.min(run.layout.object_bytes.into())
}

fn list_chunks(run: &Run, ranges: impl Iterator<Item = Range<u64>>) -> impl Iterator<Item = u64> {
    let chunk_bytes = get_chunk_bytes(run);
    ranges.flat_map(move |range| split_range(range, chunk_bytes).map(|(index, _)| index))
}

pub(crate) fn concatenate_parts(mut parts: Vec<Bytes>) -> Bytes {
    match parts.len() {
        1 => parts.remove(0),
        _ => parts.concat().into(),
    }
}
