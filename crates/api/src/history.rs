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
    /// Only the events of sessions that logged in as this role.
    pub role: Option<String>,
    /// Only the events that were committed under exactly this `application_name`.
    pub application: Option<String>,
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
    /// The actions that `events` are part of, newest first.
    #[serde(default)]
    pub actions: Vec<HistoryAction>,
    /// If older events may exist, the `until` that continues the list.
    pub next_until: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryEvent {
    /// Of a burst, that of its first commit.
    pub commit_time: String,
    /// The instant just before the commit, or before the whole burst or action.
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
    /// The role that the session logged in as. Absent for a commit of a release that did not record it.
    /// A burst has the role and `application_name` of its first commit.
    pub role: Option<String>,
    pub application_name: Option<String>,
    /// The `number` of the event's action.
    pub action: Option<usize>,
    pub group: Option<HistoryGroup>,
    /// The number of commits in the group, or 1.
    pub commit_count: u64,
    /// Absent for an event of a whole database, which only a restore reverses, for an action with
    /// `undo_choices`, and for one of more than 1,000 commits with other commits between them.
    pub undo: Option<UndoSelection>,
}

/// A session's consecutive commits that contain DDL or a migration tool's bookkeeping write, such as a
/// migration, a schema push or the load of a dump. It ends with the session, or at an idle time of over 2 s.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryAction {
    /// Counts from 1 in each response.
    pub number: usize,
    pub role: Option<String>,
    pub application_name: Option<String>,
    /// Oldest first. Empty if there are more than 20,000, or the first is no longer retained. Each
    /// event then has the instant and the undo of its own commit.
    pub commits: Vec<ActionCommit>,
    /// The instant just before the first commit.
    pub restore_at: Option<String>,
    /// Covers exactly `commits`. Absent if `is_session_shared`, or if there are `undo_choices`.
    pub undo: Option<UndoSelection>,
    /// Present if some commits have neither DDL nor a bookkeeping write. The log does not show whether
    /// those are the migration's or, behind a transaction pooler, other clients', so the caller chooses.
    pub undo_choices: Option<UndoChoices>,
    /// The session has served other work too, so a pooler or an application may have added commits.
    /// Each event then has the instant and the undo of its own commit.
    pub is_session_shared: bool,
    /// Up to 20 schema changes of other actions that overlap this one or follow each other within
    /// 2 s, oldest first. A tool with several sessions makes such changes.
    pub adjacent_changes: Vec<AdjacentChange>,
    pub adjacent_change_count: u64,
    /// The period of this action and all adjacent ones, with every other session's commits in it. Its
    /// `since` is the instant to restore. Present if `undo` may not cover the whole task, unless `is_session_shared`.
    pub period: Option<UndoSelection>,
}

/// Each is absent if it has more than 1,000 commits, with other commits between them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UndoChoices {
    /// For a session that served only the migration.
    pub all_commits: Option<UndoSelection>,
    /// The commits with DDL or a bookkeeping write.
    pub schema_commits: Option<UndoSelection>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ActionCommit {
    pub lsn: String,
    pub commit_time: String,
    /// The tags of its DDL statements and truncations, such as `ALTER TABLE`.
    pub commands: Vec<String>,
    /// It wrote a migration tool's table.
    pub has_bookkeeping_write: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AdjacentChange {
    /// Just before its commit.
    pub time: String,
    pub role: String,
    pub application_name: String,
    pub commands: Vec<String>,
    pub has_bookkeeping_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HistoryGroup {
    /// The event stands for many small commits.
    Burst,
    /// The event's commit is one of several of an action.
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
