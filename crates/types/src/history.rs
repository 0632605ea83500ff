//! The events and the write activity in a branch's history.

use crate::{Lsn, Timestamp};
use serde::{Deserialize, Serialize};

/// An undo names at most this many commits of an action one by one.
pub const LISTED_COMMIT_COUNT_MAX: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventFilter {
    /// Both bounds are inclusive. `since` must be within the retention window.
    pub since: Timestamp,
    pub until: Timestamp,
    /// A table name, with or without its schema.
    pub table: Option<String>,
    /// A part of a table's qualified name.
    pub search: Option<String>,
    /// Neither of these selects a commit without provenance. Release c1fd502 ignores them.
    pub role: Option<String>,
    pub application_name: Option<String>,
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
    /// In the order of their first events.
    #[serde(default)]
    pub actions: Vec<Action>,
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
    /// These are absent if the commit has no provenance. A burst has those of its first commit.
    pub role: Option<String>,
    pub application_name: Option<String>,
    /// In [`EventPage::actions`].
    pub action_index: Option<usize>,
}

/// A session's run of commits that contains DDL or a migration tool's bookkeeping write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Action {
    /// In log order. Empty if the run is too long, or starts before the retained provenance.
    pub commits: Vec<ActionCommit>,
    /// There are more than [`LISTED_COMMIT_COUNT_MAX`], and no other commit in their period changed the database.
    pub is_whole_period: bool,
    /// The session has served other work, before an idle time or under another `application_name`.
    pub is_session_shared: bool,
    /// The nearest schema changes of the other actions in the chain, and the number of all.
    pub adjacent_changes: Vec<AdjacentChange>,
    pub adjacent_change_count: u64,
    /// Covers the chain of actions that overlap or directly follow each other, if there are several.
    pub chain_period: Option<Period>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ActionCommit {
    pub lsn: Lsn,
    pub time: Timestamp,
    /// The tags of its DDL statements and truncations.
    pub commands: Vec<String>,
    #[serde(default)]
    pub has_ddl: bool,
    pub has_bookkeeping_write: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdjacentChange {
    /// That of its provenance record, which directly precedes the commit.
    pub time: Timestamp,
    pub role: String,
    pub application_name: String,
    pub commands: Vec<String>,
    pub has_bookkeeping_write: bool,
}

/// Both bounds are inclusive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Period {
    pub first_time: Timestamp,
    pub last_time: Timestamp,
}

impl Period {
    /// `commits` must not be empty.
    pub fn span_commits(commits: &[ActionCommit]) -> Self {
        let times = commits.iter().map(|commit| commit.time);
        Self {
            first_time: times.clone().fold(Timestamp::MAX, Timestamp::min),
            last_time: times.fold(Timestamp::ZERO, Timestamp::max),
        }
    }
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
    /// The event's commit is one of `commits`, which are an [`Action`]. Only a controller of release
    /// c1fd502 reads this.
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
