//! Tells whose commits the undo of a period reverses.

use crate::branch::Branch;
use crate::messages::UndoTask;
use outcomes::{ErrorCode, RowChangeKind, UndoSession};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use types::changes::{Change, ChangeQuery, CommitSelection, Operation};
use undo_facts::Facts;
use undo_plan::Result;
use undo_plan::steps::halve_selection;

const SESSION_COUNT_MAX: usize = 100;

fn get_kind(change: &Change) -> RowChangeKind {
    match change.operation {
        Operation::Insert | Operation::CancelInsert => RowChangeKind::Insert,
        Operation::Delete => RowChangeKind::Delete,
        Operation::Update(_) | Operation::MoveOut => RowChangeKind::Update,
    }
}

/// Counts the selected commits that made a selected kind of change in a table of `facts`. Needs format version 3.
pub async fn list_sessions(
    branch: &Branch,
    task: &UndoTask,
    facts: &Facts,
) -> Result<Vec<UndoSession>> {
    // A cascade belongs to the commit of its delete.
    let histories = facts
        .histories
        .values()
        .filter(|it| it.cascade_conflict_ids.is_none());
    let files = BTreeSet::from_iter(
        histories
            .flat_map(|it| &it.steps)
            .flat_map(|it| it.files)
            .flatten(),
    );
    let mut periods = Vec::from_iter((!files.is_empty()).then(|| task.selection.clone()));
    let mut commit_counts = BTreeMap::<_, u64>::new();
    while let Some(period @ CommitSelection::Period { since, until }) = periods.pop() {
        let filter = task.sessions.clone();
        let query = ChangeQuery {
            selection: CommitSelection::Sessions {
                since,
                until,
                filter,
            },
            relations: Some(files.iter().copied().collect()),
        };
        let commits = match branch.resolve_changes(query).await {
            Err(error) if error.code == ErrorCode::LimitExceeded => {
                periods.extend(halve_selection(&period).ok_or(error)?);
                continue;
            }
            changes => changes?.commits,
        };
        for commit in commits {
            let is_selected =
                |change: &Change| task.options.only.is_none_or(|it| it == get_kind(change));
            if commit.changes.iter().any(is_selected)
                || commit.dropped_relations.iter().any(|it| files.contains(it))
            {
                let session = commit.provenance.as_ref().map(|it| &it.session);
                let names = session.map(|it| (it.role.clone(), it.application_name.clone()));
                *commit_counts.entry(names).or_default() += 1;
            }
        }
    }
    let mut sessions = Vec::from_iter(commit_counts.into_iter().map(|(names, commit_count)| {
        let (role, application_name) = names.unzip();
        UndoSession {
            role,
            application_name,
            commit_count,
        }
    }));
    sessions.sort_by_key(|it| Reverse(it.commit_count));
    sessions.truncate(SESSION_COUNT_MAX);
    Ok(sessions)
}
