//! The sorted keys of large directories, in memory. A page of a listing then takes the same time for any
//! number of objects, as on S3. A file that another process adds to such a directory is listed after a restart.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::RwLock;

/// Reading a smaller directory takes a few milliseconds.
pub(crate) const INDEXED_KEYS_MIN: usize = 2000;

pub(crate) type Index = Arc<RwLock<BTreeSet<String>>>;

/// By the directory's key, with its trailing `/`. A directory with a subdirectory has no index.
#[derive(Default)]
pub(crate) struct DirectoryIndexes(RwLock<HashMap<String, Index>>);

fn get_directory(key: &str) -> &str {
    &key[..key.rfind('/').map_or(0, |index| index + 1)]
}

impl DirectoryIndexes {
    pub fn get_index(&self, directory: &str) -> Option<Index> {
        self.0.read().get(directory).cloned()
    }

    /// A write that `list_keys` misses waits for the lock, and then updates the index.
    pub fn create_index(
        &self,
        directory: &str,
        list_keys: impl FnOnce() -> io::Result<Vec<String>>,
    ) -> io::Result<()> {
        let mut indexes = self.0.write();
        if !indexes.contains_key(directory) {
            let keys = list_keys()?;
            if !keys.iter().any(|key| key.ends_with('/')) {
                let index = RwLock::new(BTreeSet::from_iter(keys));
                indexes.insert(directory.to_owned(), index.into());
            }
        }
        Ok(())
    }

    /// Must follow the file's creation.
    pub fn insert_key(&self, key: &str) {
        let mut directory = get_directory(key);
        if let Some(index) = self.get_index(directory) {
            index.write().insert(key.to_owned());
        }
        while let Some(name) = directory.strip_suffix('/') {
            directory = get_directory(name);
            if self.get_index(directory).is_some() {
                self.0.write().remove(directory);
            }
        }
    }

    pub fn remove_key(&self, key: &str) {
        if let Some(index) = self.get_index(get_directory(key)) {
            index.write().remove(key);
        }
    }
}

/// Iterates from `first_key`, and holds no lock between two keys.
pub(crate) fn iter_keys(index: Index, first_key: String) -> impl Iterator<Item = String> {
    let mut bound = Bound::Included(first_key);
    std::iter::from_fn(move || {
        let index = index.read();
        let mut keys = index.range::<String, _>((bound.as_ref(), Bound::Unbounded));
        let key = keys.next()?.clone();
        bound = Bound::Excluded(key.clone());
        Some(key)
    })
}
