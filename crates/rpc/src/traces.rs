//! Requests for the past of single pages and transactions, from which a row's history is derived.

use bytes::Bytes;
use page_trace::{
    Outcome, StableRange, WatchedRelations,
    btree::LeafTrace,
    heap::{HeapTrace, ValueFilter, Writer},
};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use types::{BranchSpec, LogPoint, Lsn, RelationId, ShardId};

crate::define_requests! {
    ReadPastPages => Vec<Bytes>,
    TraceLeaf => LeafTrace,
    TraceHeap => HeapTrace,
    FindOutcomes => Vec<Outcome>,
    FindStableRange => StableRange,
}

/// One shard of a lineage, up to the committed position `head_lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceScope {
    pub spec: BranchSpec,
    pub shard: ShardId,
    pub head_lsn: Lsn,
}

/// Returns one page for each of `blocks` of the main fork.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPastPages {
    pub scope: TraceScope,
    pub file: RelationId,
    pub blocks: Vec<u32>,
    pub lsn: Lsn,
}

/// Covers the page at the start of `lsns`, and each later version up to and including the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceLeaf {
    pub scope: TraceScope,
    pub file: RelationId,
    pub block: u32,
    pub lsns: Range<Lsn>,
}

/// Like [`TraceLeaf`], for those blocks of a table that the shard has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceHeap {
    pub scope: TraceScope,
    pub file: RelationId,
    /// `None` selects all.
    pub blocks: Option<Vec<u32>>,
    pub lsns: Range<Lsn>,
    pub filter: Option<ValueFilter>,
    pub tuple_bytes_max: usize,
}

/// Sent to shard 0. Returns the outcome of each of `writers` at the end of `lsns`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindOutcomes {
    pub scope: TraceScope,
    pub writers: Vec<Writer>,
    pub lsns: Range<Lsn>,
}

/// Sent to shard 0. The start of `lsns` is lowered to a record boundary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindStableRange {
    pub scope: TraceScope,
    pub relations: WatchedRelations,
    pub lsns: Range<Lsn>,
    /// A retained position that is not above `lsns`. Its time is at least the tenant's creation.
    pub floor: LogPoint,
}
