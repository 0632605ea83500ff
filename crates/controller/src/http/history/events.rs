//! Gives each event and action the instant to restore and the undo that reverses it. No I/O.

use api::{HistoryAction, HistoryEvent, HistoryGroup, RowChangeKind, UndoChoices, UndoSelection};
use std::time::Duration;
use types::Timestamp;
use types::history::{
    Action, ActionCommit, Event, EventGroup, EventPage, LISTED_COMMIT_COUNT_MAX, Period,
};

/// A pooler forwards each client's `application_name` or none, so every commit under this one loads a dump.
const DUMP_LOADER_NAME: &str = "pg_restore";

/// A restore cuts before the first commit that is stamped after its time.
fn format_instant_before(time: Timestamp) -> String {
    (time - Duration::from_micros(1)).to_string()
}

fn select_period(scope: &UndoSelection, period: Period) -> UndoSelection {
    UndoSelection {
        since: Some(format_instant_before(period.first_time)),
        until: Some(period.last_time.to_string()),
        ..scope.clone()
    }
}

/// Returns `None` if `commits` are too many to name, or none.
fn select_commits(scope: &UndoSelection, commits: &[ActionCommit]) -> Option<UndoSelection> {
    let is_listable = (1..=LISTED_COMMIT_COUNT_MAX).contains(&commits.len());
    is_listable.then(|| UndoSelection {
        commits: commits.iter().map(|it| it.lsn.to_string()).collect(),
        ..scope.clone()
    })
}

pub fn describe_page(branch: &str, page: EventPage) -> (Vec<HistoryEvent>, Vec<HistoryAction>) {
    let (mut events, mut actions) = (Vec::new(), Vec::new());
    let mut remaining_actions = page.actions.into_iter();
    for event in page.events {
        let scope = UndoSelection {
            branch: branch.to_owned(),
            database: event.database.clone(),
            ..UndoSelection::default()
        };
        if event.action_index == Some(actions.len())
            && let Some(action) = remaining_actions.next()
        {
            actions.push(describe_action(actions.len() + 1, action, &event, &scope));
        }
        let action = event.action_index.and_then(|index| actions.get(index));
        events.push(describe_event(event, action, scope));
    }
    (events, actions)
}

/// `event` is one of its events, and `scope` names their branch and database.
fn describe_action(
    number: usize,
    action: Action,
    event: &Event,
    scope: &UndoSelection,
) -> HistoryAction {
    let own_period = (!action.commits.is_empty()).then(|| Period::span_commits(&action.commits));
    // Nothing shows which commits of a shared session are one client's.
    let attributed_period = own_period.filter(|_| !action.is_session_shared);
    let mut undo = attributed_period.and_then(|period| {
        let whole_period = action.is_whole_period.then(|| select_period(scope, period));
        select_commits(scope, &action.commits).or(whole_period)
    });
    let period = action.chain_period.filter(|_| !action.is_session_shared);
    let period = period.or(attributed_period.filter(|_| undo.is_none()));
    // A transaction pooler leaves no trace in a session before its first idle time, reset or new `application_name`.
    let mut schema_commits = action.commits.clone();
    schema_commits.retain(|commit| commit.has_ddl || commit.has_bookkeeping_write);
    let is_ambiguous = !action.is_session_shared
        && schema_commits.len() < action.commits.len()
        && event.application_name.as_deref() != Some(DUMP_LOADER_NAME);
    let undo_choices = is_ambiguous.then(|| UndoChoices {
        all_commits: undo.take(),
        schema_commits: select_commits(scope, &schema_commits),
    });
    let commits = action.commits.into_iter().map(|commit| api::ActionCommit {
        lsn: commit.lsn.to_string(),
        commit_time: commit.time.to_string(),
        commands: commit.commands,
        has_bookkeeping_write: commit.has_bookkeeping_write,
    });
    let adjacent_changes = action
        .adjacent_changes
        .into_iter()
        .map(|change| api::AdjacentChange {
            time: change.time.to_string(),
            role: change.role,
            application_name: change.application_name,
            commands: change.commands,
            has_bookkeeping_write: change.has_bookkeeping_write,
        });
    HistoryAction {
        number,
        role: event.role.clone(),
        application_name: event.application_name.clone(),
        commits: commits.collect(),
        restore_at: own_period.map(|period| format_instant_before(period.first_time)),
        undo,
        undo_choices,
        is_session_shared: action.is_session_shared,
        adjacent_changes: adjacent_changes.collect(),
        adjacent_change_count: action.adjacent_change_count,
        period: period.map(|period| select_period(scope, period)),
    }
}

fn describe_event(
    event: Event,
    action: Option<&HistoryAction>,
    scope: UndoSelection,
) -> HistoryEvent {
    let mut restore_at = format_instant_before(event.commit_time);
    let (group, commit_count, undo) = match (event.group, action) {
        (
            Some(EventGroup::Burst {
                commit_count,
                last_commit_time,
                is_whole_period,
            }),
            _,
        ) => {
            let period = Period {
                first_time: event.commit_time,
                last_time: last_commit_time,
            };
            let mut undo = select_period(&scope, period);
            if !is_whole_period {
                undo.tables.extend(event.table.clone());
                undo.only = Some(match &*event.kind {
                    "delete" => RowChangeKind::Delete,
                    _ => RowChangeKind::Update,
                });
                undo.cascade = event.kind == "delete" && event.table.is_some();
            }
            (Some(HistoryGroup::Burst), commit_count, Some(undo))
        }
        (_, Some(action)) if action.commits.len() > 1 && !action.is_session_shared => {
            restore_at = action.restore_at.clone().unwrap_or(restore_at);
            let commit_count = action.commits.len() as u64;
            (
                Some(HistoryGroup::Migration),
                commit_count,
                action.undo.clone(),
            )
        }
        _ => {
            let commits = vec![event.lsn.to_string()];
            (None, 1, Some(UndoSelection { commits, ..scope }))
        }
    };
    HistoryEvent {
        commit_time: event.commit_time.to_string(),
        restore_at,
        role: event.role,
        application_name: event.application_name,
        action: action.map(|action| action.number),
        group,
        commit_count,
        undo: undo.filter(|_| !event.kind.ends_with("_database")),
        lsn: event.lsn.to_string(),
        is_estimate: event.row_count.is_some() && !matches!(&*event.kind, "delete" | "update"),
        database: event.database,
        kind: event.kind,
        table: event.table,
        detail: event.detail,
        row_count: event.row_count,
    }
}
