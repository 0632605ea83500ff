//! Objects as files. The directory tree is the only stored index, so a restart reads nothing.
//!
//! A write is staged in a temporary file, flushed, and renamed into place under its key's lock.
//! The lock is held until the rename is durable, so no reader sees an object that could vanish.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use anyhow::Context;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::directory_index::DirectoryIndexes;
use crate::error::S3Error;
use crate::writeback::write_with_writeback;

/// Lets the keys `a` and `a/b` coexist. Directory names have their dots escaped.
pub(crate) const FILE_SUFFIX: &str = ".object";
const ESCAPED_IN_DIRECTORY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
const ESCAPED_IN_FILE: &AsciiSet = &ESCAPED_IN_DIRECTORY.remove(b'.');
const OBJECT_DIRECTORY: &str = "objects";
const LOCK_STRIPE_COUNT: usize = 16384;
/// Up to this size the ETag is a hash of the content, as on S3. Above it, the ETag comes from the
/// file's metadata, so that a range read need not read the whole file.
const HASHED_BYTES_MAX: u64 = 256 << 10;

/// Returns the file that holds `key` in a store with the given data directory.
pub fn get_object_path(data_directory: &Path, key: &str) -> PathBuf {
    let (directory, name) = key.rsplit_once('/').unwrap_or(("", key));
    let name = utf8_percent_encode(name, ESCAPED_IN_FILE);
    get_directory_path(data_directory, directory).join(format!("{name}{FILE_SUFFIX}"))
}

pub(crate) fn get_directory_path(data_directory: &Path, directory: &str) -> PathBuf {
    let mut path = data_directory.join(OBJECT_DIRECTORY);
    let segments = directory.split('/').filter(|segment| !segment.is_empty());
    path.extend(segments.map(|name| utf8_percent_encode(name, ESCAPED_IN_DIRECTORY).to_string()));
    path
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Precondition {
    None,
    Absent,
    Etag(String),
}

pub(crate) struct Storage {
    pub data_directory: PathBuf,
    pub directory_indexes: DirectoryIndexes,
    object_directory: PathBuf,
    staging_directory: PathBuf,
    staged_count: AtomicU64,
    key_locks: Vec<RwLock<()>>,
    /// Directories whose entry in their parent may not be durable yet.
    unsynced_directories: Mutex<HashSet<PathBuf>>,
    /// Held exclusively to remove an empty directory, and shared to put a file into one.
    directory_lock: RwLock<()>,
    _lock_file: File,
}

/// One version of an object, which stays readable after the key is replaced or deleted.
pub(crate) struct OpenObject {
    pub file: File,
    pub metadata: Metadata,
    pub etag: String,
    /// The whole content, if it was read to compute `etag`.
    pub content: Option<Bytes>,
}

/// A durable file that has no key yet.
pub(crate) struct StagedObject {
    path: PathBuf,
    etag: String,
}

impl Drop for StagedObject {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

impl Storage {
    pub fn open(data_directory: &Path) -> anyhow::Result<Self> {
        let data_directory = std::path::absolute(data_directory)?;
        let object_directory = data_directory.join(OBJECT_DIRECTORY);
        fs::create_dir_all(&object_directory)?;
        let lock_file = File::create(data_directory.join("lock"))?;
        lock_file.try_lock().context("another process uses it")?;
        let staging_directory = data_directory.join("staging");
        ignore_absence(fs::remove_dir_all(&staging_directory))?;
        fs::create_dir(&staging_directory)?;
        // On a journaling file system, this also commits a killed predecessor's last renames.
        for directory in data_directory.ancestors().take(2) {
            File::open(directory)?.sync_all()?;
        }
        Ok(Self {
            data_directory,
            directory_indexes: DirectoryIndexes::default(),
            object_directory,
            staging_directory,
            staged_count: AtomicU64::new(0),
            key_locks: (0..LOCK_STRIPE_COUNT).map(|_| RwLock::new(())).collect(),
            unsynced_directories: Mutex::default(),
            directory_lock: RwLock::new(()),
            _lock_file: lock_file,
        })
    }

    fn get_stripe_index(key: &str) -> usize {
        crc_fast::crc32_iscsi(key.as_bytes()) as usize % LOCK_STRIPE_COUNT
    }

    pub fn open_object(&self, key: &str) -> io::Result<Option<OpenObject>> {
        let _guard = self.key_locks[Self::get_stripe_index(key)].read();
        open_file(&get_object_path(&self.data_directory, key))
    }

    pub fn get_metadata(&self, key: &str) -> io::Result<Option<Metadata>> {
        let _guard = self.key_locks[Self::get_stripe_index(key)].read();
        ignore_absence(fs::metadata(get_object_path(&self.data_directory, key)))
    }

    pub fn stage_object(&self, chunks: &[Bytes]) -> io::Result<StagedObject> {
        let index = self.staged_count.fetch_add(1, Ordering::Relaxed);
        let mut staged = StagedObject {
            path: self.staging_directory.join(index.to_string()),
            etag: String::new(),
        };
        let mut file = File::create_new(&staged.path)?;
        write_with_writeback(&mut file, chunks)?;
        // The kernel's own timestamps are too coarse to tell two versions apart.
        file.set_modified(SystemTime::now())?;
        file.sync_all()?;
        staged.etag = compute_etag(&file.metadata()?, chunks);
        Ok(staged)
    }

    /// Atomically checks `precondition` and gives `staged` its key. Returns the new ETag.
    pub fn publish_object(
        &self,
        key: &str,
        staged: &StagedObject,
        precondition: &Precondition,
    ) -> Result<String, S3Error> {
        let path = get_object_path(&self.data_directory, key);
        let _guard = self.key_locks[Self::get_stripe_index(key)].write();
        match precondition {
            Precondition::Absent if path.try_exists()? => {
                return Err(S3Error::precondition_failed());
            }
            Precondition::Etag(expected) => {
                let current = open_file(&path)?.ok_or_else(S3Error::no_such_key)?;
                if current.etag.trim_matches('"') != expected.trim_matches('"') {
                    return Err(S3Error::precondition_failed());
                }
            }
            Precondition::None | Precondition::Absent => {}
        }
        let directory = get_parent(&path);
        let unsynced = {
            let _guard = self.directory_lock.read();
            let unsynced = self.create_directories(directory)?;
            fs::rename(&staged.path, &path)?;
            unsynced
        };
        self.directory_indexes.insert_key(key);
        sync_directory(directory);
        for created in unsynced {
            sync_directory(get_parent(created));
            self.unsynced_directories.lock().remove(created);
        }
        Ok(staged.etag.clone())
    }

    /// Returns the ancestors of `directory`, itself included, that are not known to be durable.
    fn create_directories<'a>(&self, directory: &'a Path) -> io::Result<Vec<&'a Path>> {
        let mut unsynced = self.unsynced_directories.lock();
        let missing = directory.ancestors().take_while(|path| !path.exists());
        unsynced.extend(missing.map(Path::to_owned));
        let ancestors = directory.ancestors();
        let ancestors: Vec<_> = ancestors.filter(|path| unsynced.contains(*path)).collect();
        drop(unsynced);
        if !ancestors.is_empty() {
            fs::create_dir_all(directory)?;
        }
        Ok(ancestors)
    }

    pub fn delete_objects(&self, keys: &[String]) -> io::Result<()> {
        let mut directories = BTreeSet::new();
        for key in keys {
            let path = get_object_path(&self.data_directory, key);
            let _guard = self.key_locks[Self::get_stripe_index(key)].write();
            if ignore_absence(::writeback::remove_file(&path))?.is_some() {
                self.directory_indexes.remove_key(key);
                directories.insert(get_parent(&path).to_owned());
            }
        }
        for directory in directories {
            let remaining = self.remove_empty_directories(&directory);
            sync_directory(remaining);
        }
        Ok(())
    }

    /// Returns the closest ancestor of `directory`, itself included, that was not removed.
    fn remove_empty_directories<'a>(&self, mut directory: &'a Path) -> &'a Path {
        let _guard = self.directory_lock.write();
        while directory != self.object_directory
            && ignore_absence(fs::remove_dir(directory)).is_ok()
        {
            directory = get_parent(directory);
        }
        directory
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent().expect("an object's path has a parent")
}

/// After a failed flush, visible objects might not be durable, so the process stops.
fn sync_directory(path: &Path) {
    let result = File::open(path).and_then(|directory| directory.sync_all());
    if let Err(error) = ignore_absence(result) {
        tracing::error!(%error, path = %path.display(), "cannot flush a directory");
        std::process::abort();
    }
}

fn open_file(path: &Path) -> io::Result<Option<OpenObject>> {
    let Some(file) = ignore_absence(File::open(path))? else {
        return Ok(None);
    };
    let metadata = file.metadata()?;
    let is_hashed = metadata.len() <= HASHED_BYTES_MAX;
    let content = is_hashed.then(|| read_range(&file, 0, metadata.len()));
    let content = content.transpose()?;
    Ok(Some(OpenObject {
        etag: compute_etag(&metadata, content.as_slice()),
        file,
        metadata,
        content,
    }))
}

pub(crate) fn read_range(file: &File, offset: u64, byte_count: u64) -> io::Result<Bytes> {
    let mut buffer = vec![0; byte_count as usize];
    file.read_exact_at(&mut buffer, offset)?;
    Ok(buffer.into())
}

fn compute_etag(metadata: &Metadata, chunks: &[Bytes]) -> String {
    let size = metadata.len();
    if size <= HASHED_BYTES_MAX {
        format!("\"{size:016x}{:016x}\"", compute_crc64(chunks))
    } else {
        let (seconds, nanoseconds) = (metadata.mtime(), metadata.mtime_nsec());
        format!("\"{size:012x}{seconds:012x}{nanoseconds:08x}\"")
    }
}

pub(crate) fn compute_crc64(chunks: &[Bytes]) -> u64 {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
    chunks.iter().for_each(|chunk| digest.update(chunk));
    digest.finalize()
}

pub(crate) fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
