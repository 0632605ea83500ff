//! A backup node's decisions, without I/O or clocks: the order of its copies, what it keeps, and how
//! far it is complete. `simulation::model::backup` checks them against cleanup and compaction.

pub mod backlog;
pub mod inventory;
pub mod order;
pub mod poll_time;
pub mod record_barrier;
pub mod retention;
pub mod steps;
