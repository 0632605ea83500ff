//! A compute host's decisions, without I/O or clocks. `compute-host` and the simulation run them.
//!
//! [`Registry`] decides which computes start and which a request stops, [`run`] what happens to one
//! compute, and [`detector`] when a successor takes over.

pub mod detector;
mod holds;
mod registry;
mod replica_authority;
pub mod run;

pub use holds::{Assignment, HANDOVER_HOLD_DURATION};
pub use registry::{Registry, Run, StopDecision};
pub use replica_authority::ReplicaAuthority;
