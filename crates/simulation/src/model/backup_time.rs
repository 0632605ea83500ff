//! The time that a backup node stores for one slot with one log, on the backlog of `backup-protocol`.
//!
//! A peer takes the slot and leaves it, the log moves to log nodes that the node does not know yet, and
//! one clock at a time is far ahead. The log has one commit in each tick at most, and its LSN counts them.

use backup_protocol::{backlog::Backlog, poll_time::choose_poll_time};
use stateright::{Model, Property};
use std::hash::{Hash, Hasher};
use types::Timestamp;

const FAST_CLOCK_OFFSET: i64 = 100;

#[derive(Clone, Copy, Debug)]
pub struct TimeModel {
    pub tick_count: i64,
}

/// A backlog, which is compared by what each position would leave of it.
#[derive(Clone, Default)]
struct Targets(Backlog<(), usize>);

impl Targets {
    fn list_times(&self) -> [Option<Timestamp>; 8] {
        std::array::from_fn(|reached| {
            let mut backlog = self.0.clone();
            backlog.remove_reached(|(), lsn| lsn <= reached);
            backlog.get_complete_until(Some(Timestamp::MAX))
        })
    }
}

impl PartialEq for Targets {
    fn eq(&self, other: &Self) -> bool {
        self.list_times() == other.list_times()
    }
}

impl Hash for Targets {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.list_times().hash(hasher);
    }
}

impl std::fmt::Debug for Targets {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.list_times().fmt(formatter)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct TimeState {
    now: i64,
    /// By LSN minus 1, the tick of the acknowledgement.
    commit_times: Vec<i64>,
    backed_up_lsn: usize,
    stored_time: Option<Timestamp>,
    is_with_peer: bool,
    /// The log nodes that the node polls have a list that names new ones.
    is_announced: bool,
    /// Whether the log is on those.
    is_moved: bool,
    targets: Targets,
    polled_at: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Tick,
    Commit,
    Copy,
    PeerComes,
    PeerGoes,
    AddLogNodes,
    MoveLog,
    FindLogNodes,
    /// With the index of the fast clock. The backup node's has 0.
    RunRound(usize),
}

impl TimeState {
    fn run_round(&mut self, fast_index: usize) {
        let read_clock =
            |index| Timestamp(self.now + FAST_CLOCK_OFFSET * i64::from(index == fast_index));
        let clock = choose_poll_time(read_clock(0), Vec::from_iter((1..=3).map(read_clock)));
        if !self.is_with_peer && !self.is_moved {
            (self.targets.0).add_target((), self.commit_times.len(), self.polled_at);
        }
        let (is_with_peer, backed_up_lsn) = (self.is_with_peer, self.backed_up_lsn);
        (self.targets.0).remove_reached(|(), lsn| is_with_peer || lsn <= backed_up_lsn);
        // An announcement is a target of the records' backlog, from the last poll that has not shown it.
        if !self.is_announced {
            self.polled_at = clock;
        }
        if !self.is_with_peer {
            self.stored_time =
                (self.stored_time).max(self.targets.0.get_complete_until(self.polled_at));
        }
    }
}

impl Model for TimeModel {
    type State = TimeState;
    type Action = Action;

    fn init_states(&self) -> Vec<TimeState> {
        vec![TimeState::default()]
    }

    fn actions(&self, _: &TimeState, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            Tick,
            Commit,
            Copy,
            PeerComes,
            PeerGoes,
            AddLogNodes,
            MoveLog,
            FindLogNodes,
        ]);
        actions.extend([0, 1].map(RunRound));
    }

    fn next_state(&self, state: &TimeState, action: Action) -> Option<TimeState> {
        let mut next = state.clone();
        match action {
            Action::Tick if state.now < self.tick_count => next.now += 1,
            Action::Commit if state.commit_times.last() != Some(&state.now) => {
                next.commit_times.push(state.now)
            }
            Action::Copy if state.backed_up_lsn < state.commit_times.len() => {
                next.backed_up_lsn += 1
            }
            Action::PeerComes => next.is_with_peer = true,
            Action::PeerGoes if state.is_with_peer => {
                (next.is_with_peer, next.polled_at) = (false, None)
            }
            Action::AddLogNodes => next.is_announced = true,
            Action::MoveLog if state.is_announced => next.is_moved = true,
            Action::FindLogNodes if state.is_announced => {
                (next.is_announced, next.is_moved, next.polled_at) = (false, false, None);
            }
            Action::RunRound(fast_index) => next.run_round(fast_index),
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &TimeState| {
                let first_missing = state.commit_times.get(state.backed_up_lsn);
                state.stored_time <= Some(Timestamp(*first_missing.unwrap_or(&state.now)))
            }),
            Property::sometimes(
                "the time passes commits",
                |model: &Self, state: &TimeState| {
                    state.backed_up_lsn > 1
                        && state.stored_time == Some(Timestamp(model.tick_count))
                },
            ),
        ]
    }
}
