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
