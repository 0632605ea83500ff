//! What happened in a branch: events and write activity.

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
    /// Only the events of this table, named with or without its schema.
    pub table: Option<String>,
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
    pub commit_time: String,
    /// The instant just before the commit. A restore to it excludes this transaction.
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
