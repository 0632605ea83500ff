//! Requests that a page node serves.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{ops::Range, time::Duration};
use types::{
    BlockRange, BranchId, BranchKey, BranchSpec, EndedTransactions, LogPoint, Lsn, ShardId,
    TenantId, Timestamp, boot::BootState, coverage::CacheUsage,
};

crate::define_requests! {
    OpenBranch => (),
    GetBootState => BootState,
    GetRunningState => types::boot::RunningStateReply,
    GetLogicalSize => u64,
    FindUnchangedPages => Vec<bool>,
    WaitForIngest => IngestStatus,
    FindCut => LogPoint,
    FindShutdownCheckpoint => Lsn,
    ResolveLsn => LogPoint,
    FlushBranch => IngestStatus,
    VerifyHorizon => VerifyReport,
    ReadCachedRun => Vec<Option<Bytes>>,
    CollectGarbage => (),
    VerifyBranch => VerifyReport,
    WarmStandby => StandbyStatus,
    CloseBranches => (),
    GetCacheUsage => CacheUsage,
}

/// Starts ingest, or updates the spec of an open branch. A branch closes itself when unused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenBranch {
    pub spec: BranchSpec,
    pub shard: ShardId,
}

/// Opens the branch on the shard's standby, and waits until the committed position `lsn` is ingested.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WarmStandby {
    pub spec: BranchSpec,
    pub shard: ShardId,
    pub lsn: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyStatus {
    /// The node has downloaded all that it will of the shard's current pages.
    pub is_warm: bool,
}

/// Sent to shard 0. Opens the branch and waits until the committed position `lsn` is ingested.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBootState {
    pub spec: BranchSpec,
    pub lsn: Lsn,
}

/// Like `GetBootState`, for the transactions that run at `lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRunningState {
    pub spec: BranchSpec,
    pub lsn: Lsn,
}

/// Sent to shard 0. Returns the bytes of all relation forks at the committed position `lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLogicalSize {
    pub spec: BranchSpec,
    pub lsn: Lsn,
}

/// The most pages that one [`GetPages`] may request.
pub const PAGES_PER_REQUEST_MAX: u64 = 4096;

/// Returns the pages of `ranges` at `lsn`, concatenated. Every block must belong to `shard`.
/// A block that the log never wrote, or that lies past the end of its file, is all zeros.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPages {
    pub key: BranchKey,
    pub shard: ShardId,
    pub lsn: Lsn,
    pub ranges: Vec<BlockRange>,
    /// The limit on this node for all of the tenant's computes together.
    pub pages_per_second_max: Option<u64>,
    /// Without it, the pages are exactly as redo leaves them.
    pub hints: Option<HintRequest>,
    /// Allows an empty response instead of a wait for the object store.
    #[serde(default)]
    pub is_cache_only: bool,
}

/// Allows hint bits for those of `ended` whose outcome the log has at the read LSN.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HintRequest {
    pub ended: EndedTransactions,
    /// Distinguishes the computes that read one branch.
    pub boot_lsn: Lsn,
    /// The node that has `pg_xact`. `None` in a request to shard 0.
    pub first_shard_address: Option<String>,
}

/// The response's body is the pages themselves, which neither side copies.
impl crate::Request for GetPages {
    const METHOD: &'static str = "GetPages";
    type Response = Bytes;

    fn encode_response(pages: Bytes) -> crate::Result<Bytes> {
        Ok(pages)
    }

    fn decode_response(body: Bytes) -> crate::Result<Bytes> {
        Ok(body)
    }
}

/// Returns, for each block of `ranges`, whether the log has neither written nor removed it above
/// `after` and at or below `lsn`. Every block must belong to `shard`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindUnchangedPages {
    pub key: BranchKey,
    pub shard: ShardId,
    pub after: Lsn,
    pub lsn: Lsn,
    pub ranges: Vec<BlockRange>,
}

/// Returns when `lsn` is ingested, or after a second. Each call keeps the branch open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForIngest {
    pub key: BranchKey,
    pub shard: ShardId,
    pub lsn: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IngestStatus {
    pub ingested_lsn: Lsn,
    /// Published layers hold every version up to this position.
    pub durable_lsn: Lsn,
    /// The shard's current pages are on the node's disk.
    #[serde(default)]
    pub is_cached: bool,
}

/// Sent to shard 0. Searches the branch's own log up to the committed position `through_lsn` for
/// the first commit record stamped after `time`, and returns the end of the commit record before
/// it. Without such a record it returns the last commit, and without any commit the branch point.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCut {
    pub spec: BranchSpec,
    pub time: Timestamp,
    pub through_lsn: Lsn,
    /// A compute will start at the cut, so the page node prefetches what it reads first.
    pub expects_boot: bool,
}

/// Sent to shard 0, from format version 4 on. Returns the start of the last shutdown checkpoint before
/// the committed position `lsn`. Each writer's log begins with such a record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindShutdownCheckpoint {
    pub spec: BranchSpec,
    pub lsn: Lsn,
}

/// Sent to shard 0. Returns the end of the last record that ends at or before `lsn`, which must lie
/// between the branch point and the end of the committed log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveLsn {
    pub spec: BranchSpec,
    pub lsn: Lsn,
}

/// Returns once published layers hold every version up to the committed position `lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlushBranch {
    pub spec: BranchSpec,
    pub shard: ShardId,
    pub lsn: Lsn,
}

/// Flushes through `horizon`, and reads back from the object store the layers that cannot be rebuilt
/// after a [`CollectGarbage`] with the same `horizon` and `pins`. Rebuilds the damaged ones first, so
/// the report names only damage that remains.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyHorizon {
    pub spec: BranchSpec,
    pub shard: ShardId,
    pub horizon: Lsn,
    pub pins: Vec<Lsn>,
    /// A layer that was verified more recently than this is not read again.
    pub age_max: Duration,
}

/// Returns the bytes of each of `ranges` of a run that the node's disk cache holds. The caller
/// verifies them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCachedRun {
    /// The run's ID, as in the keys of its objects.
    pub run: String,
    pub ranges: Vec<Range<u64>>,
}

/// Carries one published state of the catalog. Any such state is safe to act on, however old,
/// because a later branch point is at or above `horizon` or equal to one of `pins`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectGarbage {
    pub spec: BranchSpec,
    pub shard: ShardId,
    /// Every LSN at or above this position, and every time at or after `horizon_time`, stays readable.
    pub horizon: LogPoint,
    pub horizon_time: Timestamp,
    /// The branch points of the children.
    pub pins: Vec<Lsn>,
}

/// Reads and checks every manifest and layer of the branch itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyBranch {
    pub spec: BranchSpec,
    pub shard: ShardId,
    /// The log below this position may be deleted, so the layers must reach it.
    pub horizon_lsn: Lsn,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifyReport {
    pub object_count: u64,
    pub byte_count: u64,
    /// Each entry names a missing or damaged object.
    pub problems: Vec<String>,
}

/// Returns the size and the read load of each active shard, as of less than a second ago.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCacheUsage {}

/// Stops all work on one branch, or on all of a tenant's, before their objects are deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseBranches {
    pub tenant: TenantId,
    pub branch: Option<BranchId>,
}
