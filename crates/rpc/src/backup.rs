//! Requests to and from backup nodes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{BranchKey, Lsn, backup::BackupState};

crate::define_requests! {
    ExchangeBackedUp => Vec<PendingLog>,
    WaitForBackup => bool,
    RefreshBackupState => BackupState,
    FetchBackupObject => Option<Bytes>,
    FindBackupLog => Option<String>,
}

/// Tells a log node how far the backup has each log. Returns the node's logs that end above that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeBackedUp {
    pub positions: Vec<(BranchKey, Lsn)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingLog {
    pub key: BranchKey,
    pub archived_lsn: Lsn,
    /// Includes frames that the node does not know to be committed.
    pub end_lsn: Lsn,
    /// That of the last configuration that the node knows.
    pub generation: u32,
}

/// Returns whether a log node may leave the log: it holds no archived frame for the backup. Waits for up to 2 s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForBackup {
    pub key: BranchKey,
    /// The end of a sealed log, which replaces the archived position. A node that lacks it answers `Unavailable`.
    pub end_lsn: Option<Lsn>,
}

/// Returns the stored state, once a backup node has asked the log nodes again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefreshBackupState;

/// Reads a whole object of the backup bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchBackupObject {
    pub key: String,
}

/// Returns the key of an object of the backup bucket that holds the log at `lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindBackupLog {
    pub key: BranchKey,
    pub lsn: Lsn,
}
