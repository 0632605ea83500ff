//! The events and the write activity in a branch's history.

use crate::{Lsn, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventFilter {
    /// Both bounds are inclusive. `since` must be within the retention window.
    pub since: Timestamp,
    pub until: Timestamp,
    /// A table name, with or without its schema.
    pub table: Option<String>,
    /// A part of a table's qualified name.
    pub search: Option<String>,
    /// Instead of the notable events, list every commit that deleted or updated rows.
    pub lists_all_commits: bool,
    /// The events of one transaction are never split, so a page can be longer than this.
    pub event_count_max: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventPage {
    /// Newest transaction first.
    pub events: Vec<Event>,
    /// If older events may exist, the `until` that continues the list.
    pub next_until: Option<Timestamp>,
}

/// One effect of a committed transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub commit_time: Timestamp,
    /// The end of the commit record.
    pub lsn: Lsn,
    pub database: String,
    /// `delete`, `update`, `truncate`, or an action and an object type such as `drop_column`.
    pub kind: String,
    /// The affected table, view or sequence, as `schema.name` with SQL quoting where needed.
    pub table: Option<String>,
    /// The column, index, function or previous name that the event concerns.
    pub detail: Option<String>,
    /// Exact for `delete` and `update`. Otherwise the planner's estimate for the table.
    pub row_count: Option<u64>,
    pub group: Option<EventGroup>,
}

/// Commits that are reversed together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventGroup {
    /// The event stands for many commits. Its time and LSN are those of the first.
    Burst {
        commit_count: u64,
        last_commit_time: Timestamp,
        /// The commits changed other tables too and inserted nothing, and their period has no other commit.
        #[serde(default)]
        is_whole_period: bool,
    },
    /// The event's commit is one of `commits`, which include the migration tool's bookkeeping.
    Migration {
        first_commit_time: Timestamp,
        commits: Vec<Lsn>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub interval_seconds: u64,
    /// The start of each interval that has a commit, in ascending order, with its counts.
    pub intervals: Vec<(Timestamp, WriteCounts)>,
}

/// Counts only committed work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCounts {
    pub commit_count: u64,
    pub inserted_row_count: u64,
    pub updated_row_count: u64,
    pub deleted_row_count: u64,
}

impl std::ops::AddAssign for WriteCounts {
    fn add_assign(&mut self, other: Self) {
        self.commit_count += other.commit_count;
        self.inserted_row_count += other.inserted_row_count;
        self.updated_row_count += other.updated_row_count;
        self.deleted_row_count += other.deleted_row_count;
    }
}
