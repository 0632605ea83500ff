//! A versioned key-value store on object storage, with copy-on-write branches. It orders keys and
//! LSNs, and leaves the meaning of values to a [`Materializer`].
//!
//! | Term | Meaning |
//! |---|---|
//! | chain | One key's consecutive versions, of which only the first may be a base |
//! | run | An immutable B-tree of chains for one LSN range, cut into objects of a fixed size |
//! | history run | A run that holds every version in its range |
//! | summary | A run that holds only the final state of each key that changed in its range |
//! | epoch | The summaries that give the state at one LSN, and the history runs that follow it |
//! | view | The memtables and runs that a read at one LSN consults, newest first |
//!
//! Invariants: an object's key is never reused for other bytes; the durable LSN and the set
//! of live runs change only by compare-and-swap on the manifest; an object is deleted only after a
//! published manifest has stopped naming it.

mod batch;
mod branch;
mod cache;
mod chain;
mod compaction;
mod coverage;
mod error;
mod horizon;
mod key_ranges;
mod manifest;
mod materializer;
mod memory_pressure;
mod memtable;
mod named_objects;
mod options;
mod point_read;
mod readahead;
mod run;
mod spill;
mod store;
mod tombstones;
mod value_table;
mod varint;
mod view;
mod workers;

pub use batch::Batch;
pub use branch::{
    Branch, BranchOptions, BranchStatistics, JoinOutcome, MissPolicy, Rebuild, RewindOutcome,
    ScrubCursor, VerifyReport,
};
pub use chain::VersionKind;
pub use coverage::WarmingOutcome;
pub use error::{Error, Result};
pub use horizon::HorizonStep;
pub use manifest::Checkpoint;
pub use materializer::{Delta, Materializer};
pub use named_objects::{NamedRun, RootSummary, ShardRoot};
pub use options::{Geometry, StoreOptions};
#[cfg(feature = "fuzzing")]
pub use run::fuzzing;
pub use run::{BackupSource, RemoteCache, RunId};
pub use store::Store;
pub use value_table::LocalValue;
