//! The race between branching and cleanup, on the production catalog record.
//!
//! A change applies atomically to the current record, as compare-and-swap ensures. A restore finds
//! its branch point arbitrarily long before it adds the branch, and cleanup acts on an arbitrarily
//! old copy of the record.

use crate::fixture::{LOG_KEY, LOG_START, build_configuration, build_new_branch, build_tenant};
use catalog::{BranchState, Horizon, TenantRecord};
use stateright::{Model, Property};
use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
    ops::RangeInclusive,
};
use types::{BranchId, LogPoint, Lsn, Timestamp};

/// Every log ends here.
const END_LSN: u64 = LOG_START.lsn.0 + 3;

#[derive(Clone, Copy, Debug)]
pub struct RetentionModel {
    pub restore_count: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Record(pub TenantRecord);

impl Hash for Record {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.branches.hash(hasher);
    }
}

/// What one cleanup may delete: the positions of a branch that a copy of the record did not need.
type Garbage = BTreeSet<(BranchId, Lsn)>;

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct RetentionState {
    record: Record,
    /// The parent and the branch point that a restore has found.
    restore: Option<(BranchId, Lsn)>,
    started_restore_count: u64,
    planned_garbage: Garbage,
    deleted: Garbage,
    has_refused_restore: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    FindCut(BranchId, Lsn),
    AddBranch,
    AdvanceHorizon(BranchId, Lsn),
    PlanCleanup(BranchId),
    FinishCleanup,
    Delete(BranchId),
    Undelete(BranchId),
    StartPurges,
    FinishPurge(BranchId),
}

fn iter_lsns(first: Lsn) -> impl Iterator<Item = Lsn> {
    RangeInclusive::new(first.0, END_LSN).map(Lsn)
}

pub(super) fn build_point(lsn: Lsn) -> LogPoint {
    LogPoint {
        lsn,
        last_record_lsn: Lsn(lsn.0 - 1),
        max_commit_time: Timestamp(lsn.0 as i64),
    }
}

impl RetentionState {
    /// A branch's own positions are those above its start.
    fn find_garbage(&self, id: BranchId) -> Garbage {
        let record = &self.record.0;
        let (branch, pins) = (&record.branches[&id], record.get_pins(id));
        let is_purging = matches!(branch.state, BranchState::Purging { .. });
        iter_lsns(branch.start.lsn + 1)
            .filter(|lsn| is_purging || (*lsn < branch.horizon.cut.lsn && !pins.contains(lsn)))
            .map(|lsn| (id, lsn))
            .collect()
    }

    /// Each recoverable branch can be read from its horizon on, and at each of its ancestors' exits.
    fn is_history_intact(&self) -> bool {
        let record = &self.record.0;
        let mut branches = record.iter_branches();
        branches.all(|branch| {
            let own = iter_lsns(branch.horizon.cut.lsn).map(|lsn| (branch.id, lsn));
            let lineage = record.iter_lineage(branch);
            let inherited = lineage.filter_map(|child| Some((child.parent?, child.start.lsn)));
            matches!(branch.state, BranchState::Purging { .. })
                || own
                    .chain(inherited)
                    .all(|position| !self.deleted.contains(&position))
        })
    }

    fn has_all_parents(&self) -> bool {
        let record = &self.record.0;
        let mut parents = record.iter_branches().filter_map(|branch| branch.parent);
        parents.all(|parent| record.branches.contains_key(&parent))
    }

    fn add_branch(&mut self) -> Option<()> {
        let (parent, lsn) = self.restore.take()?;
        let id = BranchId(LOG_KEY.branch.0 + self.started_restore_count);
        let configuration = build_configuration(1, &[], None);
        let mut new = build_new_branch(id, Some(parent), build_point(lsn), configuration);
        // The user's source may be any descendant of the parent, so it protects nothing.
        new.source = None;
        self.has_refused_restore |= self.record.0.add_branch(new).is_err();
        Some(())
    }
}

impl Model for RetentionModel {
    type State = RetentionState;
    type Action = Action;

    fn init_states(&self) -> Vec<RetentionState> {
        vec![RetentionState {
            record: Record(build_tenant()),
            restore: None,
            started_restore_count: 0,
            planned_garbage: Garbage::new(),
            deleted: Garbage::new(),
            has_refused_restore: false,
        }]
    }

    fn actions(&self, state: &RetentionState, actions: &mut Vec<Action>) {
        let can_restore =
            state.restore.is_none() && state.started_restore_count < self.restore_count;
        for branch in state.record.0.iter_branches() {
            let id = branch.id;
            for lsn in iter_lsns(branch.start.lsn) {
                actions.extend(can_restore.then_some(Action::FindCut(id, lsn)));
                actions.push(Action::AdvanceHorizon(id, lsn));
            }
            actions.extend([
                Action::PlanCleanup(id),
                Action::Delete(id),
                Action::Undelete(id),
                Action::FinishPurge(id),
            ]);
        }
        actions.extend([
            Action::AddBranch,
            Action::FinishCleanup,
            Action::StartPurges,
        ]);
    }

    fn next_state(&self, state: &RetentionState, action: Action) -> Option<RetentionState> {
        let mut state = state.clone();
        let record = &mut state.record.0;
        match action {
            Action::FindCut(id, lsn) => {
                state.restore = Some((id, lsn));
                state.started_restore_count += 1;
            }
            Action::AddBranch => state.add_branch()?,
            Action::AdvanceHorizon(id, lsn) => {
                let cut = build_point(lsn);
                record
                    .advance_horizon(
                        id,
                        Horizon {
                            time: cut.max_commit_time,
                            cut,
                        },
                    )
                    .ok()?;
            }
            Action::PlanCleanup(id) => {
                let garbage = state.find_garbage(id);
                state
                    .planned_garbage
                    .extend(garbage.difference(&state.deleted));
            }
            Action::FinishCleanup => state.deleted.append(&mut state.planned_garbage),
            Action::Delete(id) => record.delete_branch(id, Timestamp::ZERO).ok()?,
            Action::Undelete(id) => record.undelete_branch(id, &id.to_string()).ok()?,
            Action::StartPurges => record.start_purges(Timestamp::MAX, Timestamp::ZERO),
            Action::FinishPurge(id) => record.finish_purge(id),
        }
        // Writer generations play no part here, and would make the state space infinite.
        for branch in state
            .record
            .0
            .branches
            .values_mut()
            .filter(|it| it.writer_generation > 1)
        {
            std::sync::Arc::make_mut(branch).writer_generation = 1;
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &RetentionState| {
                state.has_all_parents() && state.is_history_intact()
            }),
            Property::sometimes("a restore loses the race", |_, state: &RetentionState| {
                state.has_refused_restore
            }),
            Property::sometimes(
                "a pin outlives its neighbors",
                |_, state: &RetentionState| {
                    state.record.0.iter_branches().any(|branch| {
                        branch.parent.is_some_and(|parent| {
                            state.deleted.contains(&(parent, branch.start.lsn + 1))
                        })
                    })
                },
            ),
        ]
    }
}
