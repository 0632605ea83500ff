//! Reads tuples from heap and B-tree pages, and reduces the successive versions of a page to the tuples that
//! it has held. No I/O. No input causes a panic.

pub mod btree;
pub mod datum;
pub mod heap;
pub mod page;
pub mod status_search;

use serde::{Deserialize, Serialize};
use types::{LogPoint, Lsn, Timestamp};

/// A commit, and the session that made it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TracedCommit {
    /// The record boundary before the commit record.
    pub before: Lsn,
    pub after: Lsn,
    pub time: Timestamp,
    /// Both are `None` if the log has no provenance record of the commit.
    pub role: Option<String>,
    pub application_name: Option<String>,
}

/// What became of a transaction within a range of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    CommittedEarlier,
    Committed(TracedCommit),
    NotCommitted,
}

/// The relations whose definitions a search depends on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WatchedRelations {
    pub database: u32,
    /// Any invalidation of these is a change.
    pub oids: Vec<u32>,
    /// The same, in a commit that has replaced or removed a row of `pg_class` or `pg_attribute`. Another
    /// commit has only added something to the relation, such as an index or a constraint.
    pub layout_oids: Vec<u32>,
}

/// The latest part of a range of the log in which some relations' definitions are constant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StableRange {
    /// A record boundary.
    pub start: LogPoint,
    /// The commit that ends at `start`, if it may have changed a definition.
    pub change: Option<TracedCommit>,
}
