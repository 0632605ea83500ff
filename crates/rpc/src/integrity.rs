//! The requests of the scrubber and of a reingest, which a page node serves.

use crate::page::VerifyReport;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{BranchSpec, LogPoint, Lsn, ShardId, TemplateId, Timestamp};

crate::define_requests! {
    ScrubLayers => ScrubbedLayers,
    RestoreTemplate => bool,
    RewindShard => RewoundShard,
}

/// Verifies the next part of a shard's manifest and layers, and repairs what it can.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScrubLayers {
    pub spec: BranchSpec,
    pub shard: ShardId,
    /// The log below this position may be deleted, so the layers must reach it.
    pub horizon_lsn: Lsn,
    /// The tenant has had no reingest, and none is running, so no copy of the manifest precedes one.
    #[serde(default)]
    pub is_never_rewound: bool,
    /// Otherwise, no copy of a later assignment than this precedes one.
    #[serde(default)]
    pub rewound_assignment: Option<u32>,
    /// From the previous response. A node that cannot decode it starts again.
    pub cursor: Option<Bytes>,
    pub byte_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScrubbedLayers {
    /// Names only the damage that remains.
    pub report: VerifyReport,
    pub repair_count: u64,
    /// `None` after the last part.
    pub cursor: Option<Bytes>,
}

/// Uploads the node's copy of a template, and returns false if it has no intact one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreTemplate(pub TemplateId);

/// Closes the node's replicas of `shard`. Its owner also drops the layers that were stored at or
/// after `since`, as far as the log can replace them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RewindShard {
    /// Every branch of one tenant with its horizon, from a record that holds cleanup.
    pub branches: Vec<(BranchSpec, LogPoint)>,
    pub shard: ShardId,
    pub since: Option<Timestamp>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RewoundShard {
    /// Where ingest resumes in each branch.
    pub lsns: Vec<Lsn>,
    /// The layers stored since then that remain, because their log has expired.
    pub kept_layer_count: u64,
}
