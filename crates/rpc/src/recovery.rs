//! What a log node serves so that the loss of the bucket loses no commit. Needs format version 3.

use log_protocol::{Reply, Request};
use serde::{Deserialize, Serialize};
use types::KeptRecord;

crate::define_requests! {
    KeepRecord => (),
    ListKeptRecords => Vec<KeptVersion>,
    ReadKeptRecord => Option<KeptRecord>,
    ReleaseKeptRecords => (),
    FreezeLogs => (),
    InspectFrozenLog => Reply,
}

/// Returns once the node's disk holds this version of the record, or a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepRecord(pub KeptRecord);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListKeptRecords;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptVersion {
    pub key: String,
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadKeptRecord {
    pub key: String,
}

/// States that the backup has these versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseKeptRecords {
    pub records: Vec<KeptVersion>,
}

/// The node never again answers a request of the log protocol, also after a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreezeLogs;

/// Freezes the node, and returns the reply that the request would get, without applying it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectFrozenLog(pub Request);
