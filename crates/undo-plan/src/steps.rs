//! Divides the named commits into steps.
//!
//! A *group* is a run of named commits with no other commit between them. Each step costs two snapshot computes, so
//! many groups are joined where the other commits between them changed no definition.

use crate::Result;
use crate::positions::Cut;
use crate::references::FIRST_USER_OID;
use crate::rewrites::list_statements;
use outcomes::ErrorCode;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use types::changes::{ChangeSet, Commit, CommitSelection, Operation, Position};
use types::history::WriteCounts;
use types::{Lsn, RelationId, Timestamp};

/// A change's ID has ten bits for its step.
const STEP_COUNT_MAX: usize = 1000;
/// Up to this many groups of row changes are separate steps.
const SEPARATE_GROUP_COUNT_MAX: usize = 8;
/// The first files of `pg_largeobject` and `pg_largeobject_metadata`.
const LARGE_OBJECT_FILE_NUMBERS: [u32; 2] = [2613, 2995];

/// What the other commits within a step, or between two groups, may have done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OtherCommits {
    None,
    /// They changed no definition, and no table that a named commit changed.
    Unrelated,
    /// They changed no definition. [`crate::interleaving`] separates their writes from the named ones.
    Interleaved,
    /// One changed a definition or was an undo. No step contains it.
    Barrier,
}

/// Named commits that are read between one pair of snapshots.
pub struct Step {
    /// The cut that precedes the first commit record.
    pub before: Lsn,
    /// The end of the last commit record.
    pub after: Lsn,
    pub has_catalog_changes: bool,
    /// Those of the target database, in log order.
    pub commits: Vec<Commit>,
    pub other_commits: OtherCommits,
    /// By file number: the operations on unselected tables that `commits` lack.
    pub omitted_files: HashMap<u32, WriteCounts>,
}

impl Step {
    /// The commits between `commits` are named too, and changed only `omitted_files`.
    pub fn from_period(
        commits: Vec<Commit>,
        omitted_files: HashMap<u32, WriteCounts>,
    ) -> Option<Self> {
        Some(Self {
            before: commits.first()?.before,
            after: commits.last()?.after,
            has_catalog_changes: commits.iter().any(|it| it.has_catalog_changes),
            commits,
            other_commits: OtherCommits::None,
            omitted_files,
        })
    }

    pub fn get_cuts(&self) -> Range<Cut> {
        let times = || self.commits.iter().map(|commit| commit.time);
        let build_cut = |lsn, time: Option<Timestamp>| Cut {
            lsn,
            time: time.unwrap_or(Timestamp::ZERO),
        };
        build_cut(self.before, times().min())..build_cut(self.after, times().max())
    }
}

/// False for a commit that changed only temporary objects.
pub fn changes_definitions(commit: &Commit) -> bool {
    commit.has_catalog_changes && list_statements(commit).is_none_or(|it| !it.is_empty())
}

/// Whether each change of `commit` is an insert, update or delete within one table, and the commit is no undo.
fn has_only_plain_writes(commit: &Commit, ledger_file: RelationId) -> bool {
    !changes_definitions(commit)
        && commit.changes.iter().all(|it| {
            it.operation != Operation::MoveOut
                && it.relation != ledger_file
                && !LARGE_OBJECT_FILE_NUMBERS.contains(&it.relation.file_number)
        })
}

/// The rows of users' tables that some commits have inserted.
#[derive(Default)]
pub(crate) struct InsertedRows {
    positions: HashMap<RelationId, HashSet<Position>>,
    /// The log has no positions for the rows that `VACUUM FULL` or `CLUSTER` copies.
    has_unknown_positions: bool,
}

impl InsertedRows {
    /// Returns true at the first of `commits` that may update a row which an earlier commit has inserted.
    pub(crate) fn add_commits(&mut self, commits: &[Commit]) -> bool {
        let find_table =
            |file: RelationId| (file.file_number >= FIRST_USER_OID).then_some(file.file_number);
        for commit in commits {
            for row in commit.list_row_changes(find_table) {
                match (row.old, row.new) {
                    (Some((file, position)), Some(_)) => {
                        let positions = self.positions.get(&file);
                        if self.has_unknown_positions
                            || positions.is_some_and(|it| it.contains(&position))
                        {
                            return true;
                        }
                    }
                    (None, Some((file, position))) => {
                        self.positions.entry(file).or_default().insert(position);
                    }
                    (_, None) => {}
                }
            }
            let mut dropped_files = commit.dropped_relations.iter();
            self.has_unknown_positions |= dropped_files.any(|it| self.positions.contains_key(it));
        }
        false
    }
}

/// Keeps the steps from reducing an insert and a later commit's update of its row to one insert.
/// [`crate::interleaving`] separates plain writes, and any other such pair divides its step.
pub fn separate_inserts(steps: Vec<Step>, ledger_file: RelationId) -> Result<Vec<Step>> {
    let is_plain = |commit: &Commit| {
        has_only_plain_writes(commit, ledger_file) && commit.dropped_relations.is_empty()
    };
    let mut parts = Vec::new();
    for mut step in steps {
        let mut groups = Vec::<(Vec<Commit>, OtherCommits)>::new();
        // Those of the last group, if further commits can join it.
        let mut open_rows = None::<InsertedRows>;
        for commits in step
            .commits
            .chunk_by(|left, right| is_plain(left) && is_plain(right))
        {
            if let Some((rows, (group, _))) = open_rows.as_mut().zip(groups.last_mut())
                && !rows.add_commits(commits)
            {
                group.extend_from_slice(commits);
                continue;
            }
            let (mut rows, mut other_commits) = (InsertedRows::default(), step.other_commits);
            if rows.add_commits(commits) {
                (open_rows, other_commits) = (None, OtherCommits::Interleaved);
            } else {
                open_rows = Some(rows);
            }
            groups.push((commits.to_vec(), other_commits));
        }
        for (commits, other_commits) in groups {
            let part = Step::from_period(commits, std::mem::take(&mut step.omitted_files));
            parts.extend(part.map(|part| Step {
                other_commits,
                ..part
            }));
        }
    }
    check_step_count(parts)
}

fn check_step_count(steps: Vec<Step>) -> Result<Vec<Step>> {
    if steps.len() > STEP_COUNT_MAX {
        return Err(ErrorCode::LimitExceeded.with_message(format!(
            "schema changes, undos, moves between partitions or large objects divide the commits into {} steps, and \
             the limit is {STEP_COUNT_MAX}; undo them in several parts, the latest first",
            steps.len()
        )));
    }
    Ok(steps)
}

/// The groups of the named commits, and what lies between them.
pub struct Groups {
    groups: Vec<Step>,
    /// Before each group.
    gaps: Vec<OtherCommits>,
    /// Every undo writes it.
    ledger_file: RelationId,
    joins_rows: bool,
    /// One definition may pass through several groups, which then can only be reversed together.
    pub joins_definitions: bool,
}

impl Groups {
    /// `commits` are in log order. `can_interleave` is false if the request needs each row's writers in one snapshot pair.
    pub fn new(commits: Vec<Commit>, ledger_file: RelationId, can_interleave: bool) -> Self {
        let mut lists = Vec::<Vec<Commit>>::new();
        for commit in commits {
            match lists.last_mut() {
                Some(list) if list[list.len() - 1].after == commit.previous => list.push(commit),
                _ => lists.push(vec![commit]),
            }
        }
        let groups = Vec::from_iter(
            lists
                .into_iter()
                .flat_map(|it| Step::from_period(it, HashMap::new())),
        );
        let mut defining = groups
            .iter()
            .filter(|it| it.commits.iter().any(changes_definitions));
        let mut commits = groups.iter().flat_map(|it| &it.commits);
        let joins_definitions = defining.nth(1).is_some()
            && commits.all(|it| !it.has_catalog_changes || list_statements(it).is_some());
        let gap = if joins_definitions {
            OtherCommits::Unrelated
        } else {
            OtherCommits::Interleaved
        };
        Self {
            gaps: vec![gap; groups.len()],
            joins_rows: can_interleave && groups.len() > SEPARATE_GROUP_COUNT_MAX,
            groups,
            ledger_file,
            joins_definitions,
        }
    }

    pub fn keep_separate(&mut self) {
        (self.joins_rows, self.joins_definitions) = (false, false);
        self.gaps.fill(OtherCommits::Barrier);
    }

    /// Returns the part of the log that `add_commit` needs, if any groups may be joined.
    pub fn get_searched_cuts(&self) -> Option<Range<Cut>> {
        let (first, last) = self.groups.first().zip(self.groups.last())?;
        (self.joins_rows || self.joins_definitions)
            .then(|| first.get_cuts().start..last.get_cuts().end)
    }

    pub fn iter_commits(&self) -> impl Iterator<Item = &Commit> {
        self.groups.iter().flat_map(|it| &it.commits)
    }

    /// Returns the files whose changes `add_commit` needs, apart from those of the tables whose columns changed.
    pub fn list_searched_files(&self) -> HashSet<RelationId> {
        let mut files = HashSet::from([self.ledger_file]);
        for commit in self.iter_commits().filter(|_| self.joins_definitions) {
            files.extend(commit.changes.iter().map(|it| it.relation));
            files.extend(
                commit
                    .created_relations
                    .iter()
                    .chain(&commit.dropped_relations),
            );
        }
        files
    }

    /// Takes each commit of the searched cuts that changed a catalog or a searched file, with those changes.
    pub fn add_commit(&mut self, commit: &Commit) {
        let index = self.groups.partition_point(|it| it.after < commit.after);
        if self
            .groups
            .get(index)
            .is_none_or(|it| it.before < commit.after)
        {
            return;
        }
        let kind = if changes_definitions(commit) || self.is_undo(commit) {
            OtherCommits::Barrier
        } else if commit.changes.is_empty() {
            OtherCommits::Unrelated
        } else {
            OtherCommits::Interleaved
        };
        self.gaps[index] = self.gaps[index].max(kind);
    }

    fn is_undo(&self, commit: &Commit) -> bool {
        commit
            .changes
            .iter()
            .any(|it| it.relation == self.ledger_file)
    }

    pub fn into_steps(mut self) -> Result<Vec<Step>> {
        // Each has whether it has only plain writes.
        let mut steps = Vec::<(Step, bool)>::new();
        for (group, gap) in std::mem::take(&mut self.groups).into_iter().zip(&self.gaps) {
            let is_plain = group
                .commits
                .iter()
                .all(|it| has_only_plain_writes(it, self.ledger_file));
            let joined = steps.last_mut().filter(|(step, is_step_plain)| {
                match step.other_commits.max(*gap) {
                    OtherCommits::None | OtherCommits::Unrelated => true,
                    OtherCommits::Interleaved => self.joins_rows && is_plain && *is_step_plain,
                    OtherCommits::Barrier => false,
                }
            });
            let Some((step, is_step_plain)) = joined else {
                steps.push((group, is_plain));
                continue;
            };
            *is_step_plain &= is_plain;
            step.after = group.after;
            step.has_catalog_changes |= group.has_catalog_changes;
            step.other_commits = step.other_commits.max(*gap);
            step.commits.extend(group.commits);
        }
        check_step_count(steps.into_iter().map(|(step, _)| step).collect())
    }
}

/// Returns `None` for one commit or one instant.
pub fn halve_selection(selection: &CommitSelection) -> Option<[CommitSelection; 2]> {
    match *selection {
        CommitSelection::Commits(ref lsns) if lsns.len() > 1 => {
            let halves = <[_; 2]>::from(lsns.split_at(lsns.len() / 2));
            Some(halves.map(|it| CommitSelection::Commits(it.to_vec())))
        }
        CommitSelection::Period { since, until } => {
            let middle = Timestamp(since.0.midpoint(until.0));
            let halves = [(since, middle), (middle, until)];
            (middle > since)
                .then(|| halves.map(|(since, until)| CommitSelection::Period { since, until }))
        }
        _ => None,
    }
}

/// Leaves the commits unsorted.
pub fn append_changes(changes: &mut ChangeSet, other: ChangeSet) {
    changes.commits.extend(other.commits);
    let mut counts = BTreeMap::from_iter(std::mem::take(&mut changes.counts));
    for (file, added) in other.counts {
        let sum = counts.entry(file).or_default();
        sum.inserted_row_count += added.inserted_row_count;
        sum.updated_row_count += added.updated_row_count;
        sum.deleted_row_count += added.deleted_row_count;
    }
    changes.counts.extend(counts);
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
