//! Requests that a compute host serves.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{
    BranchId, BranchKey, ComputeSpec, EndedTransactions, Lsn, MajorVersion, NodeAddress,
    TemplateInfo, TenantId, Term,
    host_load::{HostLoad, Reservation},
};

crate::define_requests! {
    StartCompute => ComputeStatus,
    UpdateCompute => (),
    StopCompute => (),
    RevokeCompute => (),
    HasUnsavedState => bool,
    ReleaseCompute => bool,
    PreloadCompute => (),
    GetWorkingSet => Option<ComputeWorkingSet>,
    HandOverCompute => HandOverOutcome,
    StoreStateCopy => (),
    CompleteMove => (),
    GetCompute => Option<ComputeStatus>,
    ListComputes => Vec<ComputeStatus>,
    ListDisplacedComputes => Vec<DisplacedCompute>,
    GetHostLoad => HostLoad,
    ReserveHost => bool,
    PurgeBranches => (),
    BuildTemplate => TemplateInfo,
    WriteUpgrade => types::Lsn,
}

/// Starts the branch's compute unless it runs, and returns once it accepts connections.
/// Fails with `Superseded` if the host or the log has seen a higher writer generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartCompute {
    pub spec: ComputeSpec,
}

/// Gives a running compute a newer spec. Does nothing if the compute does not run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateCompute {
    pub spec: ComputeSpec,
    /// Makes the host keep the verifier on disk, for later starts from an older spec.
    pub is_rotation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopMode {
    /// A clean shutdown, which saves sequences, statistics and free-space maps.
    Suspend,
    Kill,
}

/// Returns once every process of the compute has exited. The next connection starts it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopCompute {
    pub key: BranchKey,
    pub mode: StopMode,
    /// The generation in the caller's record. A host that has seen a higher one stops nothing, and
    /// fails with `Superseded`.
    #[serde(default)]
    pub writer_generation: Option<u32>,
    /// A compute that runs in a higher term has started since the request, and continues.
    #[serde(default)]
    pub term_max: Option<Term>,
}

/// Precedes a fence. The host starts no more computes below `writer_generation`, and suspends the
/// one that runs, as for [`StopCompute`]. A compute of that generation or a later one continues.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeCompute {
    pub key: BranchKey,
    pub writer_generation: u32,
    /// The catalog names another host than the receiver, which therefore kills the compute unless it has
    /// unlogged rows to save or convert. It is set only during an upgrade.
    #[serde(default)]
    pub is_for_other_host: bool,
}

/// Returns whether the host has unlogged rows from a stop of an earlier release that the object store
/// does not have yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasUnsavedState {
    pub key: BranchKey,
}

/// Prepares a move that ends no session. Returns true if the host has no compute of the branch, not
/// even one that starts or stops, and for some seconds starts none under
/// `writer_generation`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseCompute {
    pub key: BranchKey,
    pub writer_generation: u32,
    /// Unless it is stopping, the host declines below this load. The caller's figure may include the
    /// stopped compute.
    pub cpu_percent_min: u32,
}

/// Sent to the target of a move. Returns once it has read the pages that the compute on `spec.host`
/// uses, which it keeps for a start within the next minutes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PreloadCompute {
    pub spec: ComputeSpec,
}

/// Returns `None` if the compute does not run or uses few blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetWorkingSet {
    pub key: BranchKey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComputeWorkingSet {
    /// The blocks, in the format of the saved working set.
    pub list: Bytes,
    /// A committed position.
    pub lsn: Lsn,
    pub ended_transactions: EndedTransactions,
}

/// Suspends the compute for a move, and returns once the next host can get its saved state. From the
/// request until some seconds after that, the host starts no compute under `writer_generation`,
/// because a start would make the state obsolete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOverCompute {
    pub key: BranchKey,
    pub writer_generation: u32,
    /// The next host, which gets a copy of the saved state if sessions end.
    #[serde(default)]
    pub target: Option<NodeAddress>,
    /// Without it, the host declines if it has a compute of the branch.
    pub may_end_sessions: bool,
    /// With it, the host declines instead of aborting a transaction that has run for seconds.
    #[serde(default)]
    pub keeps_long_transactions: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandOverOutcome {
    Declined,
    Suspended,
    /// The compute is suspended, and its clients are expected to reconnect.
    SessionsEnded,
}

/// From the source of a move to its target, whose start then needs no download.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreStateCopy {
    pub key: BranchKey,
    pub state: Bytes,
}

/// Sent to the target of a move that the catalog has recorded. Like [`StartCompute`], but also tells
/// the proxies to route the clients of `previous_generation` there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompleteMove {
    pub previous_generation: u32,
    pub spec: ComputeSpec,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCompute {
    pub key: BranchKey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListComputes;

/// Lists the computes whose spec has a shard with one of these page nodes as its `displaced_owner`.
/// Needs format version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDisplacedComputes {
    pub node_names: std::collections::BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisplacedCompute {
    pub key: BranchKey,
    pub tenant_name: String,
    /// That of the compute's spec.
    pub catalog_version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHostLoad;

/// Precedes and follows the moves off overloaded hosts. Returns whether the host has applied it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveHost {
    pub reservation: Reservation,
}

/// Ends the uploads of one purged branch, or of all of a tenant's, and removes their files.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PurgeBranches {
    pub tenant: TenantId,
    pub branch: Option<BranchId>,
}

impl PurgeBranches {
    pub fn covers_branch(&self, key: BranchKey) -> bool {
        key.tenant == self.tenant && self.branch.is_none_or(|id| id == key.branch)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputeStatus {
    pub key: BranchKey,
    pub tenant_name: String,
    /// The postmaster's process ID.
    pub pid: u32,
    pub term: Term,
    /// The name of the host that is ready to take over.
    pub successor_host: Option<String>,
}

/// Initializes a data directory and uploads it as a template under a new ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildTemplate {
    pub postgres_version: MajorVersion,
}

pub const UPGRADE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1800);

/// Upgrades the state of `source` at the start of the empty `log`, and writes the changes into that log.
/// Returns the end of their commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteUpgrade {
    pub source: ComputeSpec,
    pub log: types::LogSpec,
    pub writer_generation: u32,
    pub upgrade: types::upgrade::Upgrade,
}
