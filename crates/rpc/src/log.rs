//! Requests that a log node serves to writers and controllers.

pub use log_protocol::DestroyedDisks;
use log_protocol::{LogPosition, RemovalReport, Reply, Request};
use serde::{Deserialize, Serialize};
use types::{BranchKey, Frame, Lsn, TenantId};

crate::define_requests! {
    CallAcceptor => Reply,
    ReadStoredFrames => Vec<Frame>,
    ArchiveLog => LogPosition,
    ExchangeArchived => PeerLog,
    ExchangeDestroyedDisks => RemovalReport,
    EraseTenant => bool,
}

/// The node keeps the newer of this list and its own, also on its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeDestroyedDisks {
    pub destroyed: DestroyedDisks,
}

/// Deletes the node's logs of a purged tenant, and starts to erase their frames from its disk. Returns
/// whether that is finished. A restart of the node ends an erasure, so the caller repeats the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseTenant {
    pub tenant: TenantId,
}

/// One protocol request, handled like one that arrives on a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallAcceptor(pub Request);

/// Returns consecutive frames from `start_lsn`, committed or not: at least one, and no more once
/// `max_bytes` or the node's own limit is reached. Returns none, without waiting, if no stored frame
/// starts there. The caller checks each frame's term against its term map, so a concurrent
/// truncation is harmless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStoredFrames {
    pub key: BranchKey,
    pub start_lsn: Lsn,
    pub max_bytes: u32,
}

/// Uploads at once, and returns the archived position when it has reached `lsn`. Fails with
/// `Unavailable` if `lsn` exceeds the node's commit position or the upload fails.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveLog {
    pub key: BranchKey,
    pub lsn: Lsn,
}

/// Sent between the members of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeArchived {
    pub key: BranchKey,
    pub archived: LogPosition,
    /// The sender's rank, if its own upload has just advanced `archived`.
    pub uploader_rank: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerLog {
    Absent,
    Deleted,
    Archived(LogPosition),
}
