//! Makes a system read its disk, on a machine whose kernel could cache all of its files.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use walkdir::WalkDir;

use super::{Database, Kind, System};

/// The kernel keeps only what was read or written since the previous pass.
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);

/// The eviction stops when this is dropped.
pub(crate) struct CacheEviction {
    _stop_sender: mpsc::Sender<()>,
}

impl System {
    /// Evicts the tables of a peer's primary, or the open files of the running page nodes.
    pub fn start_cache_eviction(&self, database: &Database) -> anyhow::Result<CacheEviction> {
        let directories: Vec<PathBuf> = match &self.kind {
            Kind::Postgres(postgres) => {
                vec![postgres.get_data_directory(&database.name).join("base")]
            }
            // A page node's cache files have no names.
            _ => (self.get_bunting()?.list_processes().into_iter())
                .filter(|(name, _)| name.starts_with("page"))
                .map(|(_, process)| format!("/proc/{}/fd", process.pid).into())
                .collect(),
        };
        let (_stop_sender, stop_receiver) = mpsc::channel();
        std::thread::spawn(move || {
            while stop_receiver.recv_timeout(EVICTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                directories.iter().for_each(|path| evict_files(path));
            }
        });
        Ok(CacheEviction { _stop_sender })
    }
}

/// Skips a file that is closed or removed meanwhile.
fn evict_files(directory: &Path) {
    for entry in WalkDir::new(directory).into_iter().flatten() {
        if entry.path().is_file()
            && let Ok(file) = File::open(entry.path())
        {
            let _ = fadvise(file, 0, None, Advice::DontNeed);
        }
    }
}
