//! The table of segment files: a chained hash table from name to entry.

use crate::{
    BlockCache, BlockKey, FileName, LockTimeout,
    memory::{FILE_COUNT_MAX, FILE_INDEX_BITS, FileEntry, NO_INDEX, hash_to_index},
    name::BLOCK_BITS,
};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use types::{FileId, Fork};

pub(crate) const GENERATION_MASK: u32 = (1 << (64 - FILE_INDEX_BITS - BLOCK_BITS)) - 1;

/// Identifies one file from its creation to its removal, as an inode does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileHandle(pub(crate) u64);

impl FileHandle {
    fn new(index: u32, generation: u32) -> Self {
        Self(u64::from(generation & GENERATION_MASK) << FILE_INDEX_BITS | u64::from(index))
    }

    pub(crate) fn get_index(self) -> u32 {
        self.0 as u32 % FILE_COUNT_MAX
    }
}

impl FileEntry {
    fn load_name(&self) -> [u64; 2] {
        self.name.each_ref().map(|word| word.load(SeqCst))
    }
}

impl BlockCache {
    /// Returns `None` once the file is removed.
    pub(crate) fn get_live_entry(&self, file: FileHandle) -> Option<&FileEntry> {
        (self.get_handle(file.get_index()) == Some(file))
            .then(|| self.get_file_entry(file.get_index()))
    }

    fn get_handle(&self, index: u32) -> Option<FileHandle> {
        let generation = self.get_file_entry(index).generation.load(SeqCst);
        (generation % 2 == 1).then(|| FileHandle::new(index, generation))
    }

    /// Returns `None` once the file is removed.
    pub fn get_file_name(&self, file: FileHandle) -> Option<FileName> {
        let name = self.get_live_entry(file)?.load_name();
        // The entry may have been reused while its name was read.
        self.get_live_entry(file).and(FileName::decode(name))
    }

    /// Returns zero once the file is removed.
    pub fn get_block_count(&self, file: FileHandle) -> u32 {
        self.get_live_entry(file)
            .map_or(0, |entry| entry.block_count.load(SeqCst))
    }

    /// Whether a block that was written earlier has since been truncated or removed.
    pub fn is_block_removed(&self, key: BlockKey) -> bool {
        // An extension writes its blocks before it raises the size.
        self.get_live_entry(key.get_file()).is_none_or(|entry| {
            !entry.size_lock.is_held() && key.get_block() >= entry.block_count.load(SeqCst)
        })
    }

    /// Returns the most files that have existed at once.
    pub fn estimate_file_count(&self) -> u32 {
        self.get_header().last_file_index.load(SeqCst)
    }

    /// Iterates over every file that exists throughout the iteration, and possibly others.
    pub fn iter_files(&self) -> impl Iterator<Item = (FileHandle, FileName)> {
        let last_index = self.get_header().last_file_index.load(SeqCst);
        (1..=last_index.min(FILE_COUNT_MAX - 1))
            .filter_map(|index| self.get_handle(index))
            .filter_map(|file| Some((file, self.get_file_name(file)?)))
    }

    /// Returns the link that points to the entry of `name`, or else the one that ends its chain.
    /// The caller holds the table's lock.
    fn find_file_link(&self, name: FileName) -> &AtomicU32 {
        let name = name.encode();
        let buckets = self.get_file_buckets();
        let mut link = &buckets[hash_to_index(name[0] ^ name[1].rotate_left(21), buckets.len())];
        for _ in 0..FILE_COUNT_MAX {
            let index = link.load(SeqCst);
            if index == NO_INDEX || self.get_file_entry(index).load_name() == name {
                return link;
            }
            link = &self.get_file_entry(index).next;
        }
        panic!("the file table has a cycle");
    }

    pub fn find_file(&self, name: FileName) -> Result<Option<FileHandle>, LockTimeout> {
        let _guard = self.get_header().file_table_lock.acquire_guard()?;
        Ok(self.get_handle(self.find_file_link(name).load(SeqCst)))
    }

    /// Whether the file belongs to a relation with an init fork. PostgreSQL creates that fork last,
    /// so the answer for a new relation is reliable only once a barrier has passed.
    pub fn is_unlogged(&self, name: FileName) -> Result<bool, LockTimeout> {
        let (FileId::Relation(relation, _), None) = (name.file, name.transient_id) else {
            return Ok(false);
        };
        let (init_fork, _) = FileName::locate_block(FileId::Relation(relation, Fork::Init), 0);
        Ok(self.find_file(init_fork)?.is_some())
    }

    /// Adds a file whose `block_count` blocks the host can produce. Returns the existing file if
    /// there is one, and `None` if the table is full.
    pub fn add_file(
        &self,
        name: FileName,
        block_count: u32,
    ) -> Result<Option<FileHandle>, LockTimeout> {
        let header = self.get_header();
        let _guard = header.file_table_lock.acquire_guard()?;
        let link = self.find_file_link(name);
        if let Some(file) = self.get_handle(link.load(SeqCst)) {
            return Ok(Some(file));
        }
        let index = match header.free_file_head.load(SeqCst) {
            NO_INDEX if header.last_file_index.load(SeqCst) + 1 == FILE_COUNT_MAX => {
                return Ok(None);
            }
            NO_INDEX => header.last_file_index.fetch_add(1, SeqCst) + 1,
            index => {
                let next = self.get_file_entry(index).next.swap(NO_INDEX, SeqCst);
                header.free_file_head.store(next, SeqCst);
                index
            }
        };
        let entry = self.get_file_entry(index);
        for (word, value) in entry.name.iter().zip(name.encode()) {
            word.store(value, SeqCst);
        }
        entry.block_count.store(block_count, SeqCst);
        entry.wait_count.store(0, SeqCst);
        entry.generation.fetch_add(1, SeqCst);
        link.store(index, SeqCst);
        Ok(self.get_handle(index))
    }

    /// Removes the entry alone. The caller has removed the file's blocks.
    pub(crate) fn remove_file_entry(&self, file: FileHandle) -> Result<(), LockTimeout> {
        let header = self.get_header();
        let _guard = header.file_table_lock.acquire_guard()?;
        if let Some(name) = self.get_file_name(file) {
            let entry = self.get_file_entry(file.get_index());
            let link = self.find_file_link(name);
            // A further use of the entry would repeat the handle of a removed file.
            let is_exhausted = entry.generation.fetch_add(1, SeqCst) == GENERATION_MASK;
            let free_head = if is_exhausted {
                NO_INDEX
            } else {
                header.free_file_head.swap(file.get_index(), SeqCst)
            };
            link.store(entry.next.swap(free_head, SeqCst), SeqCst);
        }
        Ok(())
    }
}
