//! Divides the named commits into steps.

use crate::Result;
use outcomes::ErrorCode;
use std::collections::{HashMap, HashSet};
use types::Timestamp;
use types::changes::{Commit, Operation};
use types::history::WriteCounts;
use types::{Lsn, RelationId};

/// Each step starts two snapshot computes.
const STEP_COUNT_MAX: usize = 100;

/// Named commits with no other commit between them.
pub struct Step {
    /// The cut that precedes the first commit record.
    pub before: Lsn,
    /// The end of the last commit record.
    pub after: Lsn,
    pub has_catalog_changes: bool,
    /// Those of the target database, in log order.
    pub commits: Vec<Commit>,
    /// By file number: the operations on unselected tables that `commits` lack.
    pub omitted_files: HashMap<u32, WriteCounts>,
}

/// Returns the files that `commits` both created and dropped.
pub fn list_transient_files(commits: &[Commit]) -> HashSet<RelationId> {
    let created: HashSet<_> = commits
        .iter()
        .flat_map(|it| &it.created_relations)
        .collect();
    let dropped = commits.iter().flat_map(|it| &it.dropped_relations);
    dropped
        .filter(|file| created.contains(file))
        .copied()
        .collect()
}

/// Returns the files that a row moved out of, and that one commit both created and inserted into. `ALTER TABLE` logs
/// its copies as such inserts, so the net change of a copy that moved is a plain insert.
pub fn list_sources_of_moved_copies(commits: &[Commit]) -> HashSet<RelationId> {
    let (mut filled, mut sources) = (HashSet::new(), HashSet::new());
    for commit in commits {
        for change in &commit.changes {
            let file = change.relation;
            if change.operation == Operation::Insert && commit.created_relations.contains(&file) {
                filled.insert(file);
            } else if change.operation == Operation::MoveOut && filled.contains(&file) {
                sources.insert(file);
            }
        }
    }
    sources
}

/// Whether a commit moved a row and also wrote a file that neither end of the step has, as after two
/// rewrites of a partition. The halves of such a move are not paired.
pub fn has_unpaired_moves(commits: &[Commit]) -> bool {
    let transient = list_transient_files(commits);
    commits.iter().any(|Commit { changes, .. }| {
        changes.iter().any(|it| it.operation == Operation::MoveOut)
            && changes.iter().any(|it| transient.contains(&it.relation))
    })
}

/// With `has_omitted_commits`, the commits between `commits` are named too.
pub fn group_into_steps(commits: Vec<Commit>, has_omitted_commits: bool) -> Result<Vec<Step>> {
    let mut steps: Vec<Step> = Vec::new();
    for commit in commits {
        let mut step = steps
            .pop_if(|step| has_omitted_commits || step.after == commit.previous)
            .unwrap_or(Step {
                before: commit.before,
                after: commit.after,
                has_catalog_changes: false,
                commits: Vec::new(),
                omitted_files: HashMap::new(),
            });
        step.after = commit.after;
        step.has_catalog_changes |= commit.has_catalog_changes;
        step.commits.push(commit);
        steps.push(step);
    }
    if steps.len() > STEP_COUNT_MAX {
        let message = format!(
            "the commits form {} groups with other commits between them, and the limit is \
             {STEP_COUNT_MAX}; name a period with --since, --until and --table instead",
            steps.len()
        );
        return Err(ErrorCode::LimitExceeded.with_message(message));
    }
    Ok(steps)
}

/// Returns `None` unless other commits lie between two of `commits` that changed the schema.
pub fn format_period_hint(commits: &[Commit]) -> Option<String> {
    let groups = commits.chunk_by(|left, right| left.after == right.previous);
    let mut groups = groups.filter(|group| group.iter().any(|it| it.has_catalog_changes));
    groups.nth(1)?;
    let times = commits.iter().map(|commit| commit.time);
    let (since, until) = (Timestamp(times.clone().min()?.0 - 1), times.max()?);
    Some(format!(
        "\nOther commits lie between the named ones. If several of the named ones changed one object, preview \
         their period with each of their tables. It also has other sessions' changes of those tables:\n  \
         --since {since} --until {until} --table TABLE"
    ))
}
