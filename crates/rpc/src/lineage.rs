//! Requests for the history and the row changes of a branch's lineage, which page nodes serve.

use serde::{Deserialize, Serialize};
use std::ops::Range;
use types::changes::{ChangeQuery, ChangeSet};
use types::history::{Activity, EventFilter, EventPage};
use types::{BranchSpec, Lsn, RelationId, ShardId, Timestamp};

crate::define_requests! {
    ResolveChanges => ChangeSet,
    ListChangedBlocks => Vec<Range<u32>>,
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
