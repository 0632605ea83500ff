//! What a compute's data directory is built from.

use crate::{Fork, Lsn, RelationId, Slru};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};

/// Everything in a data directory at one LSN, except the contents of pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootState {
    /// The start of the record that ends at the requested LSN.
    pub last_record_lsn: Lsn,
    /// The template's `global/pg_control`.
    pub control_file: Bytes,
    /// PostgreSQL's `CheckPoint` struct with every counter valid for the requested LSN.
    pub checkpoint: Bytes,
    /// Includes database 0, the shared catalogs.
    pub databases: Vec<DatabaseFiles>,
    pub slru_segments: Vec<SlruSegment>,
    /// The encoded table of replication slots, which may be an ancestor's.
    #[serde(default)]
    pub slots: Bytes,
    /// The end of the last commit record.
    #[serde(default)]
    pub last_commit_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseFiles {
    pub database: u32,
    /// The contents of `pg_filenode.map`.
    pub relation_map: Bytes,
    /// Sorted. Free-space maps are not stored, and an unlogged relation has only its init fork.
    pub forks: Vec<ForkSize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct ForkSize {
    pub relation: RelationId,
    pub fork: Fork,
    pub block_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlruSegment {
    pub slru: Slru,
    pub segment_number: u32,
    pub block_count: u32,
}

/// The transactions that run at one LSN.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningState {
    /// Oldest first, without the subtransactions of `assignments`.
    pub xids: Vec<u32>,
    /// Top-level transactions, each with the subtransactions that the log has assigned to it.
    pub assignments: Vec<(u32, Vec<u32>)>,
    /// The transaction, database and relation of each `ACCESS EXCLUSIVE` lock.
    pub locks: Vec<[u32; 3]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunningStateReply {
    Known(RunningState),
    /// A transaction has changed a relation map or a database, which the boot state shows only after its end.
    HasDeferredEffects,
    /// The writer started before format version 3.
    Unrecorded,
}
