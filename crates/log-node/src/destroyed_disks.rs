//! Keeps the newest list of destroyed disks across restarts, for a removed peer that returns in an outage.

use crate::shared::Shared;
use log_protocol::DestroyedDisks;
use std::path::{Path, PathBuf};
use tokio::sync::Mutex;
use types::envelope::Format;

const FILE_NAME: &str = "destroyed-disks";
const FORMAT: Format = Format {
    name: "destroyed disks",
    magic: *b"BDDS",
    version: 1,
};

pub struct DestroyedDisksFile {
    path: PathBuf,
    stored: Mutex<DestroyedDisks>,
}

impl DestroyedDisksFile {
    /// A missing or damaged file gives an empty list.
    pub fn open(data_directory: &Path) -> (Self, DestroyedDisks) {
        let path = data_directory.join(FILE_NAME);
        let bytes = std::fs::read(&path).unwrap_or_default();
        let destroyed: DestroyedDisks = FORMAT.decode(&bytes).unwrap_or_default();
        let stored = Mutex::new(destroyed.clone());
        (Self { path, stored }, destroyed)
    }
}

/// The next call repeats a write that fails.
pub async fn store_destroyed_disks(shared: &Shared) {
    let file = &shared.destroyed_disks_file;
    let mut stored = file.stored.lock().await;
    let destroyed = shared.removal_check.lock().get_destroyed().clone();
    if destroyed.disks != stored.disks {
        match node::replace_file(file.path.clone(), FORMAT.encode(&destroyed)).await {
            Ok(()) => *stored = destroyed,
            Err(error) => tracing::warn!("cannot write {}: {error:#}", file.path.display()),
        }
    }
}
