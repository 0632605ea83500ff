//! Divides WAL between a tenant's shards, so that each receives and parses only its share. No I/O.
//!
//! Invariant: a shard derives the same versions from its [`RecordBatch`] as from the WAL itself, so
//! a reader may switch between the two at any batch. See `journal/sharded-ingest.md`.

mod batch;
mod splitter;
mod transaction_end;

pub use batch::{Item, RecordBatch};
pub use splitter::{KnownForkSizes, continue_split, split_wal};

use bytes::Bytes;

/// A range of the log that starts and ends on record boundaries.
#[derive(Clone, Debug)]
pub enum LogInput {
    Wal(Bytes),
    Records(RecordBatch),
}
