//! What a controller and its worker send each other.
//!
//! The stream carries a [`Job`] to the worker. It returns a `Result<()>` once the response can start, then each chunk
//! of JSON lines as `Some(Bytes)`, and last `None`. The other requests are ordinary calls of the controller.

use outcomes::{Diff, OperationError, UndoMode};
use rpc::ingress::ServiceSetup;
use rpc::lineage::ResolveChanges;
use serde::{Deserialize, Serialize};
use service_session::ServiceRoute;
use std::ops::Range;
use types::changes::{ChangeQuery, CommitSelection, SessionFilter};
use types::sequences::SequenceExtrema;
use types::{BranchId, BranchSpec, LogPoint, Lsn, NodeAddress, RelationId, Timestamp};
pub use undo_plan::{options::Options, positions::Cut};

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub id: u64,
    pub controller_address: String,
    /// Of the node that runs the job.
    pub node_address: String,
    pub task: Task,
}

#[derive(Serialize, Deserialize)]
pub enum Task {
    Undo(Box<UndoTask>),
    Diff(Box<DiffTask>),
}

#[derive(Serialize, Deserialize)]
pub struct UndoTask {
    pub tenant_name: String,
    pub branch_name: String,
    pub branch: BranchId,
    pub database: String,
    pub selection: CommitSelection,
    /// Applies to a period.
    pub sessions: SessionFilter,
    pub options: Options,
    pub mode: UndoMode,
}

#[derive(Serialize, Deserialize)]
pub struct DiffTask {
    /// The old and the new one.
    pub branches: [BranchId; 2],
    pub database: String,
    /// The end of the log that their lineages share.
    pub divergence_lsn: Option<Lsn>,
    pub divergence_point: Option<LogPoint>,
    pub request: Diff,
}

/// `request` applies to `branch`, in the tenant of the running job `job_id`.
#[derive(Serialize, Deserialize)]
pub struct JobCall<R> {
    pub job_id: u64,
    pub branch: BranchId,
    pub request: R,
}

impl<R: rpc::Request> rpc::Request for JobCall<R> {
    const METHOD: &'static str = R::METHOD;
    type Response = Result<R::Response, OperationError>;
}

rpc::define_requests! {
    OpenDatabase => (u64, ServiceRoute),
    CloseDatabase => (),
    ResolveHead => Cut,
    GetBranchSpec => BranchSpec,
    BeginCommit => (),
    EndCommit => (),
    RouteChangeQuery => (NodeAddress, ResolveChanges),
    ConfirmRetention => (),
    FindFirstRecord => Lsn,
    ReadSequenceExtrema => Vec<SequenceExtrema>,
    ListDivergedBlocks => Vec<Range<u32>>,
}

/// Starts the branch's compute, or a snapshot compute at `lsn`. Returns an ID for [`CloseDatabase`].
#[derive(Serialize, Deserialize)]
pub struct OpenDatabase {
    pub lsn: Option<Lsn>,
    pub setup: ServiceSetup,
}

#[derive(Serialize, Deserialize)]
pub struct CloseDatabase {
    pub id: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ResolveHead;

#[derive(Serialize, Deserialize)]
pub struct GetBranchSpec;

/// Fails if the job's token is revoked. Otherwise no revocation returns before the commit's end. Needs format version 4.
#[derive(Serialize, Deserialize)]
pub struct BeginCommit;

/// The server has answered the `COMMIT`, or will get none.
#[derive(Serialize, Deserialize)]
pub struct EndCommit;

/// Returns the request that covers every commit which was acknowledged before the call, and its page node.
#[derive(Serialize, Deserialize)]
pub struct RouteChangeQuery {
    pub query: ChangeQuery,
}

/// Fails if `time` is outside the retention window of the job's lease.
#[derive(Serialize, Deserialize)]
pub struct ConfirmRetention {
    pub time: Timestamp,
}

/// Returns a record boundary, at most `lsn`, that precedes every retained record of transaction `full_xid`.
#[derive(Serialize, Deserialize)]
pub struct FindFirstRecord {
    pub full_xid: u64,
    pub lsn: Lsn,
}

#[derive(Serialize, Deserialize)]
pub struct ReadSequenceExtrema {
    pub files: Vec<RelationId>,
    pub lsns: Range<Lsn>,
}

#[derive(Serialize, Deserialize)]
pub struct ListDivergedBlocks {
    pub other_branch: BranchId,
    pub file: RelationId,
}
