//! A controller's decisions, one module per job, without I/O, clocks, randomness or tasks.
//!
//! Each procedure reaches the outside only through an [`Environment`]. The controller implements
//! that with sockets and the object store, and the seeded simulation with simulated ones.
//!
//! Invariant: a procedure is safe to drop at any `await`, and safe beside another controller's.

pub mod archived_positions;
pub mod assignments;
mod backup_holds;
pub mod balancing;
pub mod calls;
pub mod clock;
pub mod closed_branches;
pub mod computes;
mod confirmation;
mod cut_clocks;
mod cut_search;
pub mod deleted_logs;
mod earlier_hosts;
mod environment;
pub mod error;
pub mod evacuation;
pub mod fences;
pub mod fork;
pub mod log_balance;
pub mod log_clocks;
pub mod logs;
mod lost_disks;
pub mod members;
pub mod parking;
pub mod placement;
pub mod promotion;
pub mod records;
mod replicas;
pub mod retention;
pub mod reversed_failovers;
pub mod revocations;
pub mod shard_returns;
pub mod shards;
pub mod shedding;
pub mod successors;
mod takeovers;
pub mod undo_commits;
pub mod upgrade;
mod versions;
pub mod window;
mod zones;

pub use environment::{
    BranchFactory, Clock, ClusterView, Environment, LogNodes, Network, RecordChange, Storage,
};
