//! The model of one log: the production proposers and acceptors, and every order of their steps.
//!
//! Each proposer has an ordered connection to each node. A request may be delayed for ever, which
//! covers crashed and paused proposers and partitions. A node's records are durable at once,
//! because losing records that no reply has depended on equals losing their request.

pub use super::log_state::{Event, LogState};
use log_protocol::Goal;
use stateright::{Model, Property};
use types::LogConfiguration;

/// The one node whose disk is faulty.
pub const ROLLBACK_NODE: usize = 1;

#[derive(Clone, Copy, Debug)]
pub struct Actor {
    pub goal: Goal,
    /// How many frames a writer appends.
    pub frame_count: u8,
    /// The actor starts, with the catalog's configuration, once that has this generation or more.
    pub generation: u32,
}

/// How often each optional action may occur in one execution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Each advances the clock by half a lease.
    pub tick_count: u8,
    pub reconnect_count: u8,
    /// These restarts keep the disk intact and the node confirmed.
    pub restart_count: u8,
    pub rollback_count: u8,
    pub archive_count: u8,
    pub close_count: u8,
}

#[derive(Clone, Debug, Default)]
pub struct LogModel {
    /// What the catalog publishes, in order. A joint one is followed by its `next_members` only
    /// after a `SynchronizeMembers` actor has completed, and a sealed one by a parked one only after a
    /// `Seal` actor has. That actor's result replaces the bases.
    pub configurations: Vec<LogConfiguration>,
    pub actors: Vec<Actor>,
    pub budget: Budget,
    /// Pairs of an actor and a node that it never reaches, which make a large model tractable.
    pub partitions: Vec<(usize, usize)>,
    /// An actor whose messages arrive at once, which also makes a large model tractable.
    pub undelayed_actor: Option<usize>,
    /// A writer that the catalog lists as a successor, and that starts without a catalog write.
    pub designated_actor: Option<usize>,
    /// An actor that has the first configuration from a cache, whenever it starts.
    pub outdated_actor: Option<usize>,
    /// False drops all lease requests.
    pub has_leases: bool,
    /// False delivers a reply in the same step as its request.
    pub delays_replies: bool,
    /// The first actor is elected by all nodes before the search starts.
    pub has_initial_writer: bool,
    /// The initial writer has seen this node without its disk, which has returned since.
    pub remounted_node: Option<usize>,
    /// Each must occur in some execution, which shows that the model reaches the intended cases.
    pub expected_events: Vec<Event>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Start {
        actor: usize,
    },
    Append {
        actor: usize,
    },
    Close {
        actor: usize,
    },
    DeliverRequest {
        actor: usize,
        node: usize,
    },
    DeliverReply {
        actor: usize,
        node: usize,
    },
    /// Loses everything in flight on one connection.
    Reconnect {
        actor: usize,
        node: usize,
    },
    CompleteRead {
        actor: usize,
    },
    /// Gives a writer the catalog's configuration.
    UpdateConfiguration {
        actor: usize,
    },
    Restart {
        node: usize,
    },
    /// Restarts `ROLLBACK_NODE` with the content that its disk had `age` writes ago.
    RollBack {
        age: usize,
    },
    ConfirmFromCatalog {
        actor: usize,
    },
    /// `source` archives its committed frames, and `node` learns of that outside the protocol.
    Archive {
        source: usize,
        node: usize,
    },
    /// Replaces the successor's process. The requests of the previous one still arrive.
    RestartSuccessor,
    /// Retires the designation, and removes it from the catalog if it is attested as unused.
    RetireSuccessor,
    PublishConfiguration,
    /// Announces the final configuration to a removed member.
    Retire {
        node: usize,
    },
    Tick,
}

/// A property is a plain function, so each index into `expected_events` needs its own.
const EVENT_PROPERTIES: [(&str, Condition); 4] = [
    ("expected event 0", has_expected_event::<0>),
    ("expected event 1", has_expected_event::<1>),
    ("expected event 2", has_expected_event::<2>),
    ("expected event 3", has_expected_event::<3>),
];

type Condition = fn(&LogModel, &LogState) -> bool;

fn has_expected_event<const INDEX: usize>(model: &LogModel, state: &LogState) -> bool {
    state.has_event(model, model.expected_events[INDEX])
}

impl Model for LogModel {
    type State = LogState;
    type Action = Action;

    fn init_states(&self) -> Vec<LogState> {
        vec![LogState::new(self)]
    }

    fn actions(&self, state: &LogState, actions: &mut Vec<Action>) {
        state.list_actions(self, actions);
    }

    fn next_state(&self, state: &LogState, action: Action) -> Option<LogState> {
        let mut state = state.clone();
        state.violation = state.apply_action(self, action).err();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always("safety", |_, state: &LogState| state.violation.is_none());
        let events = EVENT_PROPERTIES[..self.expected_events.len()].iter();
        let events = events.map(|(name, condition)| Property::sometimes(name, *condition));
        events.chain([safety]).collect()
    }
}
