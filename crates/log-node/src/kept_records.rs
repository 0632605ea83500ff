//! Keeps each changed catalog record until the backup has it, in one file for each key.
//!
//! Only the newest version of a key is kept, so the directory never outgrows the catalog.

use crate::shared::{Shared, run_blocking};
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    recovery::{KeepRecord, KeptVersion, ListKeptRecords, ReadKeptRecord, ReleaseKeptRecords},
};
use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::Arc,
};
use types::{KeptRecord, envelope::Format};

const FORMAT: Format = Format {
    name: "kept record",
    magic: *b"BKRC",
    version: 1,
};
const FILE_LOCK_COUNT: usize = 16;

pub struct KeptRecords {
    directory: PathBuf,
    versions: Mutex<HashMap<String, u64>>,
    /// Each serializes the changes of the files whose hash selects it.
    file_locks: [tokio::sync::Mutex<()>; FILE_LOCK_COUNT],
}

impl KeptRecords {
    /// A damaged file counts as absent, because another log node has a copy.
    pub fn open(data_directory: &Path) -> Self {
        let directory = data_directory.join(node::KEPT_RECORDS_DIRECTORY_NAME);
        let entries = std::fs::read_dir(&directory)
            .into_iter()
            .flatten()
            .flatten();
        let records = entries.filter_map(|entry| read_record(&entry.path()));
        Self {
            versions: Mutex::new(records.map(|it| (it.key, it.version)).collect()),
            directory,
            file_locks: Default::default(),
        }
    }

    async fn lock_file(&self, key: &str) -> (PathBuf, tokio::sync::MutexGuard<'_, ()>) {
        let hash = blake3::hash(key.as_bytes());
        let lock = &self.file_locks[usize::from(hash.as_bytes()[0]) % FILE_LOCK_COUNT];
        (self.directory.join(&*hash.to_hex()), lock.lock().await)
    }

    async fn create_directory(&self) -> rpc::Result<()> {
        let directory = self.directory.clone();
        let creation = run_blocking(move || {
            if !directory.try_exists()? {
                std::fs::create_dir_all(&directory)?;
                std::fs::File::open(directory.with_file_name(""))?.sync_all()?;
            }
            std::io::Result::Ok(())
        });
        creation.await.map_err(convert_file_error)
    }

    fn set_version(&self, key: String, version: Option<u64>) {
        let mut versions = self.versions.lock();
        match version {
            Some(version) => versions.insert(key, version),
            None => versions.remove(&key),
        };
        metrics::gauge!("bunting_log_node_kept_records").set(versions.len() as f64);
    }

    fn get_version(&self, key: &str) -> Option<u64> {
        self.versions.lock().get(key).copied()
    }
}

fn read_record(path: &Path) -> Option<KeptRecord> {
    FORMAT.decode(&std::fs::read(path).ok()?).ok()
}

fn convert_file_error(error: impl std::fmt::Display) -> rpc::Error {
    ErrorKind::Unavailable.with_message(format!("cannot keep a catalog record: {error}"))
}

pub async fn keep_record(shared: Arc<Shared>, KeepRecord(record): KeepRecord) -> rpc::Result<()> {
    // A cancelled call must not release the lock while its write continues.
    let write = tokio::spawn(async move {
        let kept = &shared.kept_records;
        let (path, _guard) = kept.lock_file(&record.key).await;
        if kept.get_version(&record.key) < Some(record.version) {
            kept.create_directory().await?;
            let write = node::replace_file(path, FORMAT.encode(&record));
            write.await.map_err(convert_file_error)?;
            kept.set_version(record.key, Some(record.version));
        }
        Ok(())
    });
    write.await.map_err(convert_file_error)?
}

/// The directory also tells the node that its cluster has a backup.
pub async fn list_records(
    shared: Arc<Shared>,
    _: ListKeptRecords,
) -> rpc::Result<Vec<KeptVersion>> {
    // A full disk must not keep a recovery from the records.
    let _ = shared.kept_records.create_directory().await;
    let versions = shared.kept_records.versions.lock().clone().into_iter();
    Ok(Vec::from_iter(
        versions.map(|(key, version)| KeptVersion { key, version }),
    ))
}

pub async fn read_kept_record(
    shared: Arc<Shared>,
    request: ReadKeptRecord,
) -> rpc::Result<Option<KeptRecord>> {
    let (path, _guard) = shared.kept_records.lock_file(&request.key).await;
    Ok(run_blocking(move || read_record(&path)).await)
}

pub async fn release_records(shared: Arc<Shared>, request: ReleaseKeptRecords) -> rpc::Result<()> {
    let release = tokio::spawn(async move {
        let kept = &shared.kept_records;
        for KeptVersion { key, version } in request.records {
            let (path, _guard) = kept.lock_file(&key).await;
            if kept.get_version(&key).is_some_and(|kept| kept <= version) {
                // A file that stays is released again after the next start.
                let _ = tokio::fs::remove_file(path).await;
                kept.set_version(key, None);
            }
        }
    });
    release.await.map_err(convert_file_error)
}
