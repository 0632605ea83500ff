//! Gathers the changes of the selected commits into a [`ChangeSet`], in bounded memory. No I/O.

use super::format::{Effect, Effects, Header};
use crate::{Error, Result};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use types::changes::{CHANGE_COUNT_MAX, COMMIT_COUNT_MAX, Change, ChangeSet, Commit};
use types::history::WriteCounts;
use types::{Lsn, RelationId};

/// The files that `initdb` gives `pg_statistic`, `pg_statistic_ext_data` and their TOAST tables.
pub(crate) const STATISTICS_FILE_NUMBERS: [u32; 4] = [2619, 2840, 3429, 3430];

/// A commit whose transaction may have changes before the segment of its commit record.
pub(super) struct IncompleteCommit {
    pub index: usize,
    pub segment_lsn: Lsn,
    pub full_xids: Vec<u64>,
}

/// Sorted by file.
pub(crate) type RowCounts = Vec<(RelationId, WriteCounts)>;

struct CollectedCommit {
    commit: Commit,
    /// The changes of one transaction ID in one segment, newest segment first.
    parts: SmallVec<[(u64, Vec<Change>); 1]>,
    /// Replaces `parts` unless the collector keeps changes.
    counts: RowCounts,
    is_only_statistics: bool,
}

#[derive(Default)]
pub(super) struct Collector {
    pub keeps_changes: bool,
    selected_relations: Option<FxHashSet<RelationId>>,
    commits: Vec<CollectedCommit>,
    pub incomplete_commits: Vec<IncompleteCommit>,
    /// The `after` of each commit that may have changes from before the horizon.
    pub expired_lsns: FxHashSet<Lsn>,
    change_count: usize,
    counts: RowCounts,
}

fn count_rows(change: &Change, counts: &mut RowCounts) {
    let index = counts.partition_point(|entry| entry.0 < change.relation);
    if counts
        .get(index)
        .is_none_or(|entry| entry.0 != change.relation)
    {
        counts.insert(index, (change.relation, WriteCounts::default()));
    }
    change.count_rows(&mut counts[index].1);
}

pub(super) fn check_limits(commit_count: usize, change_count: usize) -> Result<()> {
    let (count_max, name) = if commit_count > COMMIT_COUNT_MAX {
        (COMMIT_COUNT_MAX, "commits")
    } else if change_count > CHANGE_COUNT_MAX {
        (CHANGE_COUNT_MAX, "ranges of rows")
    } else {
        return Ok(());
    };
    Err(Error::LimitExceeded(format!(
        "the selection has more than {count_max} {name}; select fewer commits or tables"
    )))
}

impl Collector {
    pub fn new(relations: Option<&[RelationId]>) -> Self {
        Self {
            selected_relations: relations.map(|relations| relations.iter().copied().collect()),
            keeps_changes: true,
            ..Self::default()
        }
    }

    /// `effects` are those in the segment of `header`.
    pub fn add_commit(
        &mut self,
        header: &Header,
        commit: Commit,
        effects: &[Effects],
    ) -> Result<()> {
        let (index, is_complete) = (self.commits.len(), commit.full_xid >= header.next_full_xid);
        self.commits.push(CollectedCommit::new(commit));
        for effects in effects {
            self.add_effects(index, effects.clone())?;
        }
        if !is_complete {
            self.incomplete_commits.push(IncompleteCommit {
                index,
                segment_lsn: header.start_lsn,
                full_xids: effects.iter().map(|effects| effects.full_xid).collect(),
            });
        } else if self.selected_relations.is_some() && self.commits[index].is_empty() {
            self.commits.pop();
        }
        check_limits(self.commits.len(), 0)
    }

    /// Collects what `full_xids` changed before `lsn`, as one commit.
    pub fn add_open_transactions(&mut self, lsn: Lsn, full_xids: Vec<u64>) {
        if !full_xids.is_empty() {
            self.incomplete_commits.push(IncompleteCommit {
                index: self.commits.len(),
                segment_lsn: lsn,
                full_xids,
            });
            self.commits.push(CollectedCommit::new(Commit::default()));
        }
    }

    pub fn add_effects(&mut self, index: usize, effects: Effects) -> Result<()> {
        let (collected, selected) = (&mut self.commits[index], self.selected_relations.as_ref());
        let (commit, full_xid, mut changes) = (&mut collected.commit, effects.full_xid, Vec::new());
        for effect in effects {
            let effect = effect?;
            let relation = effect.get_relation();
            if commit.database == 0 {
                commit.database = relation.database;
            }
            collected.is_only_statistics &= STATISTICS_FILE_NUMBERS.contains(&relation.file_number);
            match effect {
                Effect::CreateFile(_) if commit.created_relations.last() == Some(&relation) => {}
                Effect::CreateFile(_) => commit.created_relations.push(relation),
                Effect::DropFile(_) => commit.dropped_relations.push(relation),
                Effect::Rows(change) => {
                    count_rows(&change, &mut self.counts);
                    if selected.is_some_and(|selected| !selected.contains(&relation)) {
                        continue;
                    }
                    if self.keeps_changes {
                        changes.push(change);
                    } else {
                        count_rows(&change, &mut collected.counts);
                    }
                }
            }
        }
        if !changes.is_empty() {
            self.change_count += changes.len();
            collected.parts.push((full_xid, changes));
        }
        check_limits(0, self.change_count)
    }

    pub fn mark_expired(&mut self, indexes: impl Iterator<Item = usize>) {
        let lsns = indexes.map(|index| self.commits[index].commit.after);
        self.expired_lsns.extend(lsns);
    }

    /// No commit may be incomplete, because this changes their indexes.
    pub fn remove_empty_commits(&mut self) {
        if self.selected_relations.is_some() {
            self.commits.retain(|commit| !commit.is_empty());
        }
    }

    pub fn list_counted_commits(mut self) -> Vec<(Commit, RowCounts)> {
        let keeps_expired = self.selected_relations.is_none();
        self.commits.retain(|it| {
            !it.counts.is_empty() || (keeps_expired && self.expired_lsns.contains(&it.commit.after))
        });
        self.commits.sort_unstable_by_key(|it| it.commit.after);
        let commits = self.commits.into_iter();
        commits.map(|it| (it.commit, it.counts)).collect()
    }

    pub fn build_change_set(mut self) -> ChangeSet {
        self.commits.sort_unstable_by_key(|it| it.commit.after);
        let commits = self.commits.into_iter().filter_map(|mut collected| {
            collected.commit.has_catalog_changes &= !collected.is_only_statistics;
            if self.selected_relations.is_some() && collected.is_empty() {
                return None;
            }
            collected.parts.reverse();
            collected.parts.sort_by_key(|(full_xid, _)| *full_xid);
            let parts = collected.parts.into_iter();
            let changes = &mut collected.commit.changes;
            changes.extend(parts.flat_map(|(_, changes)| changes));
            changes.dedup_by(|next, previous| previous.try_extend(next));
            Some(collected.commit)
        });
        ChangeSet {
            commits: commits.collect(),
            counts: self.counts,
        }
    }
}

impl CollectedCommit {
    fn new(commit: Commit) -> Self {
        Self {
            commit,
            parts: SmallVec::new(),
            counts: Vec::new(),
            is_only_statistics: true,
        }
    }

    fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.counts.is_empty() && !self.commit.has_catalog_changes
    }
}
