//! A host that may become a branch's writer without a catalog write.

use crate::{ComputeSpec, NodeAddress};
use serde::{Deserialize, Serialize};

/// Names one process's permission to campaign once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DesignationId {
    /// Random, and different after each restart of a compute host.
    pub process_id: u64,
    pub number: u64,
}

/// Stored in the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Successor {
    pub host: NodeAddress,
    pub designation: DesignationId,
    /// Reserved for `host`, and above the branch's current one.
    pub writer_generation: u32,
}

/// A process's statement about a designation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Attestation {
    /// It has never campaigned.
    Unused,
    Used,
    /// The designation names another process, or the process did not answer.
    Unknown,
}

impl ComputeSpec {
    /// Returns the spec that the catalog has once it records the takeover in `writer_generation`.
    pub fn build_successor_spec(&self, writer_generation: u32) -> Option<Self> {
        let index = self
            .successors
            .iter()
            .position(|successor| successor.writer_generation == writer_generation)?;
        Some(Self {
            host: self.successors[index].host.clone(),
            writer_generation,
            successors: self.successors[index + 1..].to_vec(),
            // A takeover follows the writer's failure, and must not wait for that host.
            is_fence_pending: false,
            ..self.clone()
        })
    }
}
