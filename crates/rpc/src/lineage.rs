//! Requests for the history and the row changes of a branch's lineage, which page nodes serve.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use types::changes::{ChangeQuery, ChangeSet};
use types::history::{Activity, EventFilter, EventPage};
use types::sequences::{NameCatalog, NameVersion, SequenceCatalog, SequenceExtrema};
use types::{BranchSpec, Lsn, RelationId, ShardId, Timestamp};

crate::define_requests! {
    ResolveChanges => ChangeSet,
    ListChangedBlocks => Vec<Range<u32>>,
    ListPastSequences => SequenceCatalog,
    GetSequenceExtrema => Vec<SequenceExtrema>,
    ListPastNames => BTreeSet<NameVersion>,
    FindTransactionStart => Lsn,
    ListEvents => EventPage,
    GetActivity => Activity,
}

/// Sent to shard 0. Searches the lineage up to the committed position `through_lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveChanges {
    pub spec: BranchSpec,
    pub through_lsn: Lsn,
    pub query: ChangeQuery,
}

/// Sent to every shard. The union of the responses has each block of `relation` whose visible rows
/// can differ between the record boundary `after` and the committed position `through_lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListChangedBlocks {
    pub spec: BranchSpec,
    pub shard: ShardId,
    pub relation: RelationId,
    pub after: Lsn,
    pub through_lsn: Lsn,
}

/// Sent to every shard. The union of the responses has each sequence that existed between the record
/// boundary `after` and the committed position `through_lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPastSequences {
    pub spec: BranchSpec,
    pub shard: ShardId,
    pub after: Lsn,
    pub through_lsn: Lsn,
}

/// Returns the extrema of each of `files` within `range`, whose shard must own their first blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSequenceExtrema {
    pub range: ListPastSequences,
    pub files: Vec<RelationId>,
}

/// Sent to shard 0. Returns the end of the last commit of `range` before which no record has the transaction ID
/// `full_xid` or a later one, or else the start of `range`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindTransactionStart {
    pub range: ListPastSequences,
    pub full_xid: u64,
}

/// Sent to every shard. Returns the versions within `range` of the rows of `objects` in `catalog`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPastNames {
    pub range: ListPastSequences,
    pub catalog: NameCatalog,
    /// From `SequenceCatalog`.
    pub catalog_files: BTreeSet<(NameCatalog, RelationId)>,
    /// The OIDs of a database and of an object in it.
    pub objects: BTreeSet<(u32, u32)>,
}

/// Returns the newest events of the lineage up to the committed position `through_lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListEvents {
    pub spec: BranchSpec,
    pub through_lsn: Lsn,
    pub filter: EventFilter,
}

/// Returns the lineage's write activity up to the committed position `through_lsn`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetActivity {
    pub spec: BranchSpec,
    pub through_lsn: Lsn,
    pub since: Timestamp,
    pub until: Timestamp,
    pub interval_count_max: u32,
}
