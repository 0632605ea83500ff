//! What happened in a branch: events and write activity.

use crate::RowChangeKind;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListHistory {
    /// Defaults to the start of the retention window.
    pub since: Option<String>,
    /// Defaults to now.
    pub until: Option<String>,
    /// Only the events of this table and its partitions, named with or without its schema.
    pub table: Option<String>,
    /// Only the events of tables whose `schema.name` contains this text, in any letter case.
    pub search: Option<String>,
    /// If true, list every commit that deleted or updated rows, and no other event.
    pub all_commits: Option<bool>,
    /// From 1 to 10,000; 100 by default. One transaction's events are never split.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub tenant: String,
    pub branch: String,
    /// The start of the searched period, which is never outside the retention window.
    pub since: String,
    /// Newest transaction first.
    pub events: Vec<HistoryEvent>,
    /// If older events may exist, the `until` that continues the list.
    pub next_until: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryEvent {
    /// Of a burst, that of its first commit.
    pub commit_time: String,
    /// The instant just before the commit, or before the whole burst or migration.
    pub restore_at: String,
    /// The end of the commit record.
    pub lsn: String,
    pub database: String,
    /// `delete`, `update`, `truncate`, or an action and an object type such as `drop_column`.
    pub kind: String,
    /// The table, view or sequence, as `schema.name` with SQL quoting where needed.
    pub table: Option<String>,
    /// The column, index, function or previous name that the event concerns.
    pub detail: Option<String>,
    pub row_count: Option<u64>,
    /// True if `row_count` is the planner's estimate of the table's size before the event.
    pub is_estimate: bool,
    pub group: Option<HistoryGroup>,
    /// The number of commits in the group, or 1.
    pub commit_count: u64,
    /// Absent for an event of a whole database, which only a restore reverses.
    pub undo: Option<UndoSelection>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HistoryGroup {
    /// The event stands for many small commits.
    Burst,
    /// The event's commit is one of several that a migration tool made for one migration.
    Migration,
}

/// The body of the undo request that reverses an event with its whole group.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct UndoSelection {
    pub branch: String,
    pub database: String,
    pub commits: Vec<String>,
    pub since: Option<String>,
    pub until: Option<String>,
    pub tables: Vec<String>,
    pub only: Option<RowChangeKind>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cascade: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct GetActivity {
    /// Defaults to the start of the retention window.
    pub since: Option<String>,
    /// Defaults to now.
    pub until: Option<String>,
    /// About how many intervals to divide the period into, from 1 to 2,000; 200 by default.
    pub intervals: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// The period that is covered, which is never outside the retention window.
    pub since: String,
    pub until: String,
    pub interval_seconds: u64,
    /// Only the intervals with a commit, oldest first.
    pub intervals: Vec<ActivityInterval>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ActivityInterval {
    pub start: String,
    pub commit_count: u64,
    pub inserted_row_count: u64,
    pub updated_row_count: u64,
    pub deleted_row_count: u64,
}
