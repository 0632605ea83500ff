//! ListObjectsV2, as an ordered walk of the directory tree.

use std::fs::{self, Metadata};
use std::io;

use percent_encoding::percent_decode_str;

use crate::directory_index::{INDEXED_KEYS_MIN, iter_keys};
use crate::storage::{FILE_SUFFIX, Storage, get_directory_path, ignore_absence};

#[derive(Clone, Debug)]
pub(crate) struct ListQuery {
    pub prefix: String,
    pub start_after: String,
    /// With the delimiter `/`, a directory is reported as a common prefix and not entered.
    pub has_delimiter: bool,
    pub key_count_max: usize,
}

pub(crate) struct ListEntry {
    pub key: String,
    /// `None` for a common prefix.
    pub metadata: Option<Metadata>,
}

pub(crate) struct Listing {
    pub entries: Vec<ListEntry>,
    pub is_truncated: bool,
}

pub(crate) fn list_objects(storage: &Storage, query: &ListQuery) -> io::Result<Listing> {
    let directory_length = query.prefix.rfind('/').map_or(0, |index| index + 1);
    let mut entries = Vec::new();
    walk_directory(
        storage,
        query,
        &query.prefix[..directory_length],
        &mut entries,
    )?;
    let is_truncated = entries.len() > query.key_count_max;
    entries.truncate(query.key_count_max);
    Ok(Listing {
        entries,
        is_truncated,
    })
}

/// Appends the matches under `directory` until `entries` holds one more than a page.
fn walk_directory(
    storage: &Storage,
    query: &ListQuery,
    directory: &str,
    entries: &mut Vec<ListEntry>,
) -> io::Result<()> {
    for key in read_children(storage, query, directory)? {
        if entries.len() > query.key_count_max {
            break;
        }
        if !key.ends_with('/') {
            let metadata = storage.get_metadata(&key)?;
            entries.extend(metadata.is_some().then_some(ListEntry { key, metadata }));
        } else if !query.has_delimiter {
            walk_directory(storage, query, &key, entries)?;
        } else if key != query.start_after {
            let metadata = None;
            entries.push(ListEntry { key, metadata });
        }
    }
    Ok(())
}

/// Returns the sorted keys and subdirectories (with a trailing `/`) that can hold a match.
fn read_children<'a>(
    storage: &Storage,
    query: &'a ListQuery,
    directory: &str,
) -> io::Result<Box<dyn Iterator<Item = String> + 'a>> {
    let first_key = (&query.prefix).max(&query.start_after);
    let is_match = |key: &String| {
        let contains_start = key.ends_with('/') && query.start_after.starts_with(key);
        key.starts_with(&query.prefix) && (*key > query.start_after || contains_start)
    };
    let indexes = &storage.directory_indexes;
    if let Some(index) = indexes.get_index(directory) {
        let keys = iter_keys(index, first_key.clone());
        let keys = keys.take_while(|key| key.starts_with(&query.prefix));
        return Ok(Box::new(keys.filter(is_match)));
    }
    let mut children = list_directory(storage, directory)?;
    if children.len() >= INDEXED_KEYS_MIN {
        indexes.create_index(directory, || list_directory(storage, directory))?;
    }
    children.retain(is_match);
    children.sort_unstable();
    Ok(Box::new(children.into_iter()))
}

fn list_directory(storage: &Storage, directory: &str) -> io::Result<Vec<String>> {
    let path = get_directory_path(&storage.data_directory, directory);
    let mut children = Vec::new();
    for entry in ignore_absence(fs::read_dir(path))?.into_iter().flatten() {
        let Some(entry) = ignore_absence(entry)? else {
            break;
        };
        let name = entry.file_name();
        let name = name.to_string_lossy();
        let (name, separator) = match name.strip_suffix(FILE_SUFFIX) {
            Some(name) => (name, ""),
            None if entry.file_type()?.is_dir() => (&*name, "/"),
            None => continue,
        };
        let name = percent_decode_str(name).decode_utf8_lossy();
        children.push([directory, &name, separator].concat());
    }
    Ok(children)
}
