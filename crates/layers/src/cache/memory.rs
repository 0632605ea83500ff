//! Decoded items in memory. A read needs an index node of every run and a block of only a few, so
//! blocks get only the memory that indexes leave.

use std::any::Any;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync::DefaultLifecycle};
use types::TenantId;

use crate::manifest::Segment;
use crate::run::{KeyFilter, Node};
use crate::tombstones::TombstoneSet;

/// Few, because an item must fit in one shard.
const SHARD_COUNT: usize = 16;
const CPU_TABLE_COUNT: usize = 64;
const CPU_TABLE_ITEMS_MAX: usize = 1024;
const ITEM_OVERHEAD_BYTES: usize = 128;
/// Blocks and the tables of values get at least one in this many bytes.
const BLOCK_CAPACITY_DIVISOR: u64 = 4;
const BLOCK_CAPACITY_MIN_DIVISOR: u64 = 16;

/// A tenant, a run's nonce, and an extent's offset and checksum.
pub(crate) type ItemKey = (TenantId, u64, u128);
/// An item with a reference count that only one CPU uses.
pub(crate) type HotItem<T> = Arc<T>;
type ItemCache = quick_cache::sync::Cache<ItemKey, Item, ItemWeighter>;

pub(crate) struct MemoryCache {
    indexes: ItemCache,
    blocks: ItemCache,
    capacity_bytes: AtomicU64,
    cpu_tables: [CpuTable; CPU_TABLE_COUNT],
}

/// The items that one CPU has used since the last rebalancing.
#[derive(Default)]
#[repr(align(64))]
struct CpuTable(Mutex<HashMap<ItemKey, Arc<dyn Any + Send + Sync>>>);

#[derive(Clone)]
pub(crate) enum Item {
    Block(Bytes),
    Node(Arc<Node>),
    Filter(Arc<KeyFilter>),
    Tombstones(Arc<TombstoneSet>),
    Segment(Arc<Segment>),
}

/// A type that the memory cache can hold.
pub(crate) trait CacheItem: Clone {
    const IS_INDEX: bool;
    fn into_item(self) -> Item;
    fn from_item(item: Item) -> Option<Self>;
}

macro_rules! implement_cache_item {
    ($($variant:ident($type:ty): $is_index:literal),*) => {$(
        impl CacheItem for $type {
            const IS_INDEX: bool = $is_index;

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
    Block(Bytes): false,
    Node(Arc<Node>): true,
    Filter(Arc<KeyFilter>): true,
    Tombstones(Arc<TombstoneSet>): true,
    Segment(Arc<Segment>): true
);

#[derive(Clone)]
struct ItemWeighter;

impl Weighter<ItemKey, Item> for ItemWeighter {
    fn weight(&self, _: &ItemKey, item: &Item) -> u64 {
        let byte_count = match item {
            Item::Block(block) => block.len(),
            Item::Filter(filter) => filter.get_byte_count(),
            Item::Node(node) => node.get_byte_count(),
            Item::Tombstones(tombstones) => tombstones.get_byte_count(),
            Item::Segment(segment) => segment.get_byte_count(),
        };
        (byte_count + ITEM_OVERHEAD_BYTES) as u64
    }
}

fn create_item_cache(byte_count: u64) -> io::Result<ItemCache> {
    let options = OptionsBuilder::new()
        .shards(SHARD_COUNT)
        .estimated_items_capacity(1024.max(byte_count as usize / (4 << 10)))
        .weight_capacity(byte_count)
        .build()
        .map_err(io::Error::other)?;
    Ok(ItemCache::with_options(
        options,
        ItemWeighter,
        DefaultHashBuilder::default(),
        DefaultLifecycle::default(),
    ))
}

/// The tables of values take `reserved_bytes`. Blocks leave as much again unused, because the reads that
/// fill a table need none, and a process at its memory limit shrinks every cache (journal/page-node-cpu.md).
fn compute_block_capacity(capacity_bytes: u64, spare_bytes: u64, reserved_bytes: u64) -> u64 {
    let bytes_min = spare_bytes.min(capacity_bytes / BLOCK_CAPACITY_MIN_DIVISOR);
    spare_bytes.saturating_sub(reserved_bytes).max(bytes_min)
}

impl MemoryCache {
    pub fn new(byte_count: u64) -> io::Result<Self> {
        let block_bytes = byte_count / BLOCK_CAPACITY_DIVISOR;
        Ok(Self {
            indexes: create_item_cache(byte_count - block_bytes)?,
            blocks: create_item_cache(block_bytes)?,
            capacity_bytes: AtomicU64::new(byte_count),
            cpu_tables: std::array::from_fn(|_| CpuTable::default()),
        })
    }

    fn select_cache<T: CacheItem>(&self) -> &ItemCache {
        if T::IS_INDEX {
            &self.indexes
        } else {
            &self.blocks
        }
    }

    pub fn get_item<T: CacheItem>(&self, key: ItemKey) -> Option<T> {
        self.select_cache::<T>().get(&key).and_then(T::from_item)
    }

    /// Like [`Self::get_item`], for an item that most reads need. It writes to no lock or reference
    /// count that other CPUs use.
    pub fn get_hot_item<T: CacheItem + Any + Send + Sync>(
        &self,
        key: ItemKey,
    ) -> Option<HotItem<T>> {
        let table = &self.cpu_tables[rustix::thread::sched_getcpu() % CPU_TABLE_COUNT].0;
        if let Some(item) = table.lock().get(&key) {
            return item.clone().downcast().ok();
        }
        let (item, mut table) = (Arc::new(self.get_item::<T>(key)?), table.lock());
        if table.len() < CPU_TABLE_ITEMS_MAX {
            table.insert(key, item.clone());
        }
        Some(item)
    }

    pub fn insert_item<T: CacheItem>(&self, key: ItemKey, value: T) {
        self.select_cache::<T>().insert(key, value.into_item());
    }

    pub fn remove_item<T: CacheItem>(&self, key: ItemKey) -> Option<T> {
        T::from_item(self.select_cache::<T>().remove(&key)?.1)
    }

    pub fn get_capacity(&self) -> u64 {
        self.capacity_bytes.load(Ordering::Relaxed)
    }

    /// Evicts the items that exceed `byte_count`.
    pub fn set_capacity(&self, byte_count: u64, reserved_bytes: u64) {
        self.capacity_bytes.store(byte_count, Ordering::Relaxed);
        self.rebalance_capacity(reserved_bytes);
    }

    /// Gives blocks the memory that indexes and `reserved_bytes` leave.
    pub fn rebalance_capacity(&self, reserved_bytes: u64) {
        for table in &self.cpu_tables {
            table.0.lock().clear();
        }
        let byte_count = self.get_capacity();
        let other_bytes = reserved_bytes.max(byte_count / BLOCK_CAPACITY_DIVISOR);
        self.indexes
            .set_capacity(byte_count.saturating_sub(other_bytes));
        let spare_bytes = byte_count.saturating_sub(self.indexes.weight() + reserved_bytes);
        self.blocks.set_capacity(compute_block_capacity(
            byte_count,
            spare_bytes,
            reserved_bytes,
        ));
    }

    pub fn retain_tenants(&self, tenants: &HashSet<TenantId>) {
        for cache in [&self.indexes, &self.blocks] {
            cache.retain(|(tenant, ..), _| tenants.contains(tenant));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_do_not_fill_the_memory_beside_large_tables() {
        let capacities = [(1500, 0), (1400, 100), (600, 640), (50, 640)]
            .map(|(spare, reserved)| compute_block_capacity(1600, spare, reserved));
        assert_eq!(capacities, [1500, 1300, 100, 50]);
    }
}
