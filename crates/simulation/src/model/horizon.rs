//! Damage to layers against an advancing horizon, on the production catalog record and the
//! production choice of the runs to verify.
//!
//! Any run that still has a source can be damaged at any time, except between the last verification
//! and the deletion that follows it. A child can be added between any two steps of a cleanup.

use super::retention::{Record, build_point};
use crate::fixture::{LOG_KEY, LOG_START, build_configuration, build_new_branch, build_tenant};
use catalog::Horizon;
use layers::HorizonStep;
use stateright::{Model, Property};
use std::{collections::BTreeSet, ops::Range};
use types::{BranchId, Lsn};

/// Positions are offsets from the start of the log.
const END_OFFSET: u64 = 8;
const CHILD_COUNT_MAX: usize = 2;

/// The floor and the ceiling of a run, and whether it is a summary.
type Run = (u64, u64, bool);

/// The second summary is shared by two epochs, and the last history run spans several steps.
const EPOCHS: [(Range<u64>, &[Run]); 4] = [
    (0..2, &[(0, 1, false), (1, 2, false)]),
    (2..4, &[(0, 2, true), (2, 4, false)]),
    (4..5, &[(0, 4, true), (4, 5, false)]),
    (5..9, &[(0, 4, true), (4, 5, true), (5, 8, false)]),
];

#[derive(Clone, Copy, Debug)]
pub struct HorizonModel;

#[derive(Clone, Debug, PartialEq, Hash)]
enum Cleanup {
    Idle,
    Proposed(u64),
    /// A published horizon.
    Verified(u64),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct HorizonState {
    record: Record,
    cleanup: Cleanup,
    /// The log and the epochs below it are deleted.
    shard_horizon: u64,
    damaged_runs: BTreeSet<Run>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Damage(Run),
    Rebuild(Run),
    AddChild(u64),
    VerifyProposal(u64),
    PublishHorizon,
    VerifyPublished,
    CollectGarbage,
    Crash,
}

fn to_lsn(offset: u64) -> Lsn {
    LOG_START.lsn + offset
}

impl HorizonState {
    fn get_pins(&self) -> Vec<Lsn> {
        self.record.0.get_pins(LOG_KEY.branch)
    }

    fn get_published_horizon(&self) -> u64 {
        let horizon = self.record.0.branches[&LOG_KEY.branch].horizon;
        horizon.cut.lsn.bytes_since(LOG_START.lsn)
    }

    fn has_source(&self, (floor, ceiling, is_summary): Run) -> bool {
        if is_summary {
            ceiling > self.shard_horizon
        } else {
            floor >= self.shard_horizon
        }
    }

    /// Returns whether a read at or above the published horizon, or at a pin, consults `run`.
    fn is_needed(&self, run: Run) -> bool {
        let (horizon, pins) = (self.get_published_horizon(), self.get_pins());
        let is_readable = |offset| offset >= horizon || pins.contains(&to_lsn(offset));
        EPOCHS.iter().any(|(offsets, runs)| {
            runs.contains(&run) && offsets.clone().any(|it| it > run.0 && is_readable(it))
        })
    }

    /// Every run counts as too large to be verified twice.
    fn passes_verification(&self, horizon: u64) -> bool {
        let step = HorizonStep::new(
            to_lsn(self.shard_horizon),
            to_lsn(horizon),
            &self.get_pins(),
        );
        !EPOCHS.iter().any(|(offsets, runs)| {
            let lsns = to_lsn(offsets.start)..to_lsn(offsets.end);
            let mut damaged = runs.iter().filter(|run| self.damaged_runs.contains(run));
            damaged.any(|run| {
                step.requires_run(lsns.clone(), (to_lsn(run.0), to_lsn(run.1)), u64::MAX)
            })
        })
    }

    fn add_child(&mut self, offset: u64) -> Option<()> {
        let record = &mut self.record.0;
        let id = BranchId(LOG_KEY.branch.0 + record.branches.len() as u64);
        let (start, configuration) = (
            build_point(to_lsn(offset)),
            build_configuration(1, &[], None),
        );
        let child = build_new_branch(id, Some(LOG_KEY.branch), start, configuration);
        record.add_branch(child).ok().map(drop)
    }
}

impl Model for HorizonModel {
    type State = HorizonState;
    type Action = Action;

    fn init_states(&self) -> Vec<HorizonState> {
        vec![HorizonState {
            record: Record(build_tenant()),
            cleanup: Cleanup::Idle,
            shard_horizon: 0,
            damaged_runs: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &HorizonState, actions: &mut Vec<Action>) {
        let runs = EPOCHS.iter().flat_map(|(_, runs)| runs.iter().copied());
        for run in runs.filter(|run| state.has_source(*run)) {
            let may_damage =
                state.damaged_runs.len() < 2 && !matches!(state.cleanup, Cleanup::Verified(..));
            actions.extend(may_damage.then_some(Action::Damage(run)));
            actions.push(Action::Rebuild(run));
        }
        for offset in 1..=END_OFFSET {
            let may_add = state.record.0.branches.len() <= CHILD_COUNT_MAX;
            actions.extend(may_add.then_some(Action::AddChild(offset)));
            actions.push(Action::VerifyProposal(offset));
        }
        actions.extend([
            Action::PublishHorizon,
            Action::VerifyPublished,
            Action::CollectGarbage,
            Action::Crash,
        ]);
    }

    fn next_state(&self, state: &HorizonState, action: Action) -> Option<HorizonState> {
        let (mut next, published) = (state.clone(), state.get_published_horizon());
        match (action, &state.cleanup) {
            (Action::Damage(run), _) => _ = next.damaged_runs.insert(run),
            (Action::Rebuild(run), _) => _ = next.damaged_runs.remove(&run),
            (Action::AddChild(offset), _) => next.add_child(offset)?,
            (Action::VerifyProposal(offset), Cleanup::Idle)
                if offset > published && state.passes_verification(offset) =>
            {
                next.cleanup = Cleanup::Proposed(offset);
            }
            (Action::PublishHorizon, &Cleanup::Proposed(offset)) => {
                let cut = build_point(to_lsn(offset));
                let time = cut.max_commit_time;
                let record = &mut next.record.0;
                record
                    .advance_horizon(LOG_KEY.branch, Horizon { time, cut })
                    .ok()?;
                next.cleanup = Cleanup::Idle;
            }
            (Action::VerifyPublished, Cleanup::Idle) if state.passes_verification(published) => {
                next.cleanup = Cleanup::Verified(published);
            }
            (Action::CollectGarbage, &Cleanup::Verified(horizon)) => {
                (next.shard_horizon, next.cleanup) = (horizon, Cleanup::Idle);
            }
            (Action::Crash, _) => next.cleanup = Cleanup::Idle,
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &HorizonState| {
                let mut runs = state.damaged_runs.iter();
                runs.all(|&run| state.has_source(run) || !state.is_needed(run))
            }),
            Property::sometimes(
                "damage holds a published horizon",
                |_, state: &HorizonState| !state.passes_verification(state.get_published_horizon()),
            ),
            Property::sometimes(
                "a horizon passes a damaged run that is dropped",
                |_, state: &HorizonState| {
                    state.damaged_runs.iter().any(|&run| !state.has_source(run))
                },
            ),
        ]
    }
}
