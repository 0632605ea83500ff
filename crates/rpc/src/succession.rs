//! The requests that concern a branch's designated successor.

use serde::{Deserialize, Serialize};
use types::{Attestation, BranchId, BranchKey, ComputeSpec, DesignationId, Successor};

crate::define_requests! {
    DesignateSuccessor => ComputeSpec,
    ResolveSuccessors => ComputeSpec,
    OpenDesignation => DesignationId,
    WatchWriter => (),
    AttestDesignation => Attestation,
    PollWriter => WriterReport,
    AnnounceTakeover => (),
}

/// From a writer to a controller. Replaces the branch's successor, and returns the current spec.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DesignateSuccessor {
    pub tenant_name: String,
    pub branch: BranchId,
    /// Nothing changes if the branch has left this generation.
    pub writer_generation: u32,
}

/// To a controller. Records a takeover or removes the unused successors, and returns the current spec.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveSuccessors {
    pub tenant_name: String,
    pub branch: BranchId,
    /// Nothing changes if the branch has left this generation.
    pub writer_generation: u32,
    /// Allows a new generation, which revokes the successors that cannot attest.
    pub is_writer_stopped: bool,
}

/// From a controller to the host that it is about to name in the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenDesignation {
    pub key: BranchKey,
    pub writer_generation: u32,
}

/// From a controller to a host, once the catalog has published `successor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchWriter {
    pub spec: ComputeSpec,
    pub successor: Successor,
}

/// To a successor's host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttestDesignation {
    pub key: BranchKey,
    pub designation: DesignationId,
    /// Makes the answer final.
    pub retires: bool,
}

/// From a successor to the writer's host, which then keeps its lease valid even while idle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollWriter {
    pub key: BranchKey,
    pub writer_generation: u32,
    pub catalog_version: u64,
    pub successor_name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriterReport {
    pub state: WriterState,
    /// Present if it is newer than the request's `catalog_version`.
    pub spec: Option<ComputeSpec>,
    /// Set only by the previous release, whose unlogged rows a takeover would lose.
    #[serde(default)]
    pub has_unlogged_relations: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriterState {
    Starting,
    Serving,
    /// It runs without a valid lease.
    Stalled,
    /// It may still be saving its state.
    Stopped,
}

/// From a successor to each proxy, repeatedly until the catalog has recorded the takeover. The
/// target of a move sends it once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceTakeover {
    pub previous_generation: u32,
    pub spec: ComputeSpec,
}
