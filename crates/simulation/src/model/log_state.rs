//! The states and transitions of [`LogModel`]. Node `n` has disk `n`.

use super::{
    log::{Action, Budget, LogModel, ROLLBACK_NODE},
    succession::Succession,
};
use crate::{
    Violation,
    fixture::{LOG_START, build_log_spec},
    oracle::{Acknowledgements, LogOracle},
    replica::Replica,
    require,
};
use log_protocol::{
    Acceptor, Command, Confirmation, Context, GRANTED_LEASE_DURATION, Goal, LogPosition, Now,
    Output, Proposer, Read, Record, Reply, Request, StopReason,
};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use types::{DiskId, Frame, Incarnation, LogBase, LogConfiguration, Term, Timestamp};

/// Two candidates of one generation can outbid each other for ever, so later votes are dropped.
/// A model with a rollback has no such candidates, and needs an election for each round.
const ELECTION_COUNT_MAX: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A node discards frames of a superseded term.
    Truncation,
    /// A node jumps to an archived position.
    Skip,
    /// A node that has lost writes in a rollback is confirmed.
    Confirmation,
    /// The actor completes its goal, or commits all its frames.
    Success {
        actor: usize,
    },
    Fenced {
        actor: usize,
    },
    Lease {
        actor: usize,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    acceptor: Option<Acceptor>,
    replica: Replica,
    /// The disk's earlier contents, oldest first, while a rollback is still possible.
    copies: Vec<Replica>,
    incarnation_number: u64,
    started_at: Duration,
    has_lost_writes: bool,
}

impl Node {
    fn get_confirmation(&self) -> Confirmation {
        let initial = Confirmation::new(Incarnation(self.incarnation_number));
        self.acceptor
            .as_ref()
            .map_or(initial, Acceptor::get_confirmation)
    }

    fn recover_acceptor(&mut self, confirmation: Confirmation, now: Duration) {
        let state = self.replica.state.clone();
        self.acceptor = state.map(|state| Acceptor::recover(state, confirmation, now));
    }

    fn roll_back_disk(&mut self, age: usize, now: Duration) {
        if let Some(copy) = self.copies.drain(self.copies.len() - age..).next() {
            (self.replica, self.has_lost_writes) = (copy, true);
        }
        self.incarnation_number += 1;
        self.started_at = now;
        self.recover_acceptor(Confirmation::new(Incarnation(self.incarnation_number)), now);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Connection {
    requests: VecDeque<Request>,
    replies: VecDeque<Reply>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    proposer: Proposer,
    connections: Vec<Arc<Connection>>,
    reads: VecDeque<Read>,
    /// A started writer's last position.
    end: Option<LogPosition>,
    appended_count: u8,
    /// What `ReachHead`, `FindReadIndex` and `Seal` must cover.
    acknowledged_before_start: Acknowledgements,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LogState {
    pub violation: Option<Violation>,
    budget: Budget,
    time: Duration,
    configuration_index: usize,
    configuration: Arc<LogConfiguration>,
    nodes: Vec<Arc<Node>>,
    processes: Vec<Option<Arc<Process>>>,
    oracle: Arc<LogOracle>,
    has_truncated: bool,
    succession: Option<Succession>,
}

impl LogState {
    pub(super) fn new(model: &LogModel) -> Self {
        let members = model.configurations.iter().flat_map(|c| c.iter_members());
        let node_count = members.map(|member| member.disk.0 as usize + 1).max();
        let mut state = Self {
            violation: None,
            budget: model.budget,
            time: Duration::ZERO,
            configuration_index: 0,
            configuration: Arc::new(model.configurations[0].clone()),
            nodes: vec![Arc::default(); node_count.unwrap_or(0)],
            processes: vec![None; model.actors.len()],
            oracle: Arc::new(LogOracle::new(&LOG_START)),
            has_truncated: false,
            succession: model.designated_actor.map(|_| Succession::new()),
        };
        let mut next_action = Some(Action::Start { actor: 0 }).filter(|_| model.has_initial_writer);
        while let Some(action) = next_action {
            state.violation = state.apply_action(model, action).err();
            let mut actions = Vec::new();
            state.list_actions(model, &mut actions);
            next_action = actions.into_iter().find(|action| {
                matches!(
                    action,
                    Action::DeliverRequest { .. } | Action::DeliverReply { .. }
                )
            });
        }
        if let Some(node) = model.remounted_node {
            state
                .get_connection(0, node)
                .replies
                .push_back(Reply::WrongDisk);
            state.budget.reconnect_count += 1;
            let actor = 0;
            for action in [
                Action::DeliverReply { actor, node },
                Action::Reconnect { actor, node },
            ] {
                state.violation = state.apply_action(model, action).err();
            }
        }
        state
    }

    pub(super) fn has_event(&self, model: &LogModel, event: Event) -> bool {
        let check_process = |actor: usize, predicate: &dyn Fn(&Process) -> bool| {
            self.processes[actor].as_deref().is_some_and(predicate)
        };
        match event {
            Event::Truncation => self.has_truncated,
            Event::Confirmation => self
                .nodes
                .iter()
                .any(|node| node.has_lost_writes && node.get_confirmation().is_confirmed()),
            Event::Skip => self.nodes.iter().any(|node| {
                let state = node.replica.state.as_ref();
                state.is_some_and(|state| state.first_lsn > LOG_START.lsn)
            }),
            Event::Success { actor } => check_process(actor, &|process| {
                process.proposer.get_completion().is_some()
                    || (process.appended_count == model.actors[actor].frame_count
                        && process.end.is_some()
                        && process.proposer.get_commit() == process.end)
            }),
            Event::Fenced { actor } => check_process(actor, &|process| {
                let reason = process.proposer.get_stop_reason();
                matches!(reason, Some(StopReason::Fenced { .. } | StopReason::Sealed))
            }),
            Event::Lease { actor } => check_process(actor, &|process| {
                process.proposer.get_lease_expiry() > Some(self.time)
            }),
        }
    }

    fn get_configuration(&self) -> &LogConfiguration {
        &self.configuration
    }

    fn get_now(&self) -> Now {
        Now {
            monotonic: self.time,
            wall: Timestamp::ZERO + self.time,
        }
    }

    pub(super) fn list_actions(&self, model: &LogModel, actions: &mut Vec<Action>) {
        if self.violation.is_some() {
            return;
        }
        if let Some(action) = model
            .undelayed_actor
            .and_then(|actor| self.find_delivery(actor))
        {
            return actions.push(action);
        }
        for actor in 0..self.processes.len() {
            self.list_actor_actions(model, actor, actions);
        }
        for node in 0..self.nodes.len() {
            self.list_node_actions(node, actions);
        }
        if let Some(succession) = &self.succession {
            succession.list_actions(actions);
        }
        if self.budget.rollback_count > 0 {
            let ages = 0..=self.nodes[ROLLBACK_NODE].copies.len();
            actions.extend(ages.map(|age| Action::RollBack { age }));
        }
        actions.extend((self.budget.tick_count > 0).then_some(Action::Tick));
        actions.extend(
            self.can_publish(model)
                .then_some(Action::PublishConfiguration),
        );
    }

    fn find_delivery(&self, actor: usize) -> Option<Action> {
        let process = self.processes[actor].as_ref()?;
        match process
            .connections
            .iter()
            .position(|connection| !connection.requests.is_empty())
        {
            Some(node) => Some(Action::DeliverRequest { actor, node }),
            None => (!process.reads.is_empty()).then_some(Action::CompleteRead { actor }),
        }
    }

    fn list_actor_actions(&self, model: &LogModel, actor: usize, actions: &mut Vec<Action>) {
        let generation = self.get_configuration().generation;
        let mut add = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        let Some(process) = &self.processes[actor] else {
            let is_premature = matches!(model.actors[actor].goal, Goal::ConfirmMembers { .. })
                && self.budget.rollback_count > 0;
            return add(
                generation >= model.actors[actor].generation && !is_premature,
                Action::Start { actor },
            );
        };
        let is_running = process.proposer.get_commit().is_some();
        let has_frames = process.appended_count < model.actors[actor].frame_count;
        let is_outdated = process.proposer.get_spec().configuration.generation < generation;
        add(is_running && has_frames, Action::Append { actor });
        add(
            is_running && self.budget.close_count > 0,
            Action::Close { actor },
        );
        add(
            is_running && is_outdated,
            Action::UpdateConfiguration { actor },
        );
        add(
            !process.proposer.list_unconfirmed_incarnations().is_empty(),
            Action::ConfirmFromCatalog { actor },
        );
        add(!process.reads.is_empty(), Action::CompleteRead { actor });
        for (node, connection) in process.connections.iter().enumerate() {
            add(
                !connection.requests.is_empty(),
                Action::DeliverRequest { actor, node },
            );
            add(
                !connection.replies.is_empty(),
                Action::DeliverReply { actor, node },
            );
            let is_busy = **connection != Connection::default();
            add(
                is_busy && self.budget.reconnect_count > 0,
                Action::Reconnect { actor, node },
            );
        }
    }

    fn list_node_actions(&self, node: usize, actions: &mut Vec<Action>) {
        let Some(state) = &self.nodes[node].replica.state else {
            return;
        };
        let mut add = |is_enabled: bool, action| actions.extend(is_enabled.then_some(action));
        add(self.budget.restart_count > 0, Action::Restart { node });
        let configuration = self.get_configuration();
        let is_removed = configuration
            .iter_members()
            .all(|member| member.disk.0 != node as u64);
        let is_outdated = state.spec.configuration.generation < configuration.generation;
        add(is_removed && is_outdated, Action::Retire { node });
        for (source, other) in self.nodes.iter().enumerate() {
            let commit_lsn = other.replica.state.as_ref().map(|state| state.commit.lsn);
            let is_commit_unarchived = commit_lsn > Some(state.get_archived().lsn);
            add(
                is_commit_unarchived && self.budget.archive_count > 0,
                Action::Archive { source, node },
            );
        }
    }

    fn can_publish(&self, model: &LogModel) -> bool {
        let current = self.get_configuration();
        let Some(next) = model.configurations.get(self.configuration_index + 1) else {
            return false;
        };
        if next.is_parked() {
            return self.find_sealed_end(model).is_some();
        }
        let mut processes = model.actors.iter().zip(&self.processes);
        next.members == current.members
            || current.is_parked()
            || processes.any(|(actor, process)| {
                matches!(actor.goal, Goal::SynchronizeMembers { .. })
                    && process.as_ref().is_some_and(|process| {
                        process.proposer.get_completion().is_some()
                            && process.proposer.get_spec().configuration == *current
                    })
            })
    }

    fn find_sealed_end(&self, model: &LogModel) -> Option<LogBase> {
        let mut processes = model.actors.iter().zip(&self.processes);
        processes.find_map(|(actor, process)| match actor.goal {
            Goal::Seal { writer_generation } => {
                let completion = process.as_ref()?.proposer.get_completion()?;
                Some(completion.commit.to_base(writer_generation))
            }
            _ => None,
        })
    }

    fn publish_configuration(&mut self, model: &LogModel) {
        self.configuration_index += 1;
        let (current, next) = (
            &self.configuration,
            &model.configurations[self.configuration_index],
        );
        self.configuration = Arc::new(match self.find_sealed_end(model) {
            Some(base) if next.is_parked() => current.build_parked(base),
            Some(base) if current.is_parked() => {
                current.build_unparked(next, base.writer_generation + 1)
            }
            _ => next.clone(),
        });
    }

    pub(super) fn apply_action(
        &mut self,
        model: &LogModel,
        action: Action,
    ) -> Result<(), Violation> {
        let now = self.get_now();
        match action {
            Action::Start { actor } => self.start_actor(model, actor),
            Action::Append { actor } => self.append_frame(actor),
            Action::Close { actor } => {
                self.budget.close_count -= 1;
                self.get_process(actor).proposer.close();
            }
            Action::DeliverRequest { actor, node } => {
                let request = self.get_connection(actor, node).requests.pop_front();
                let reply = self.handle_request(node, request.expect("the action is enabled"))?;
                self.get_connection(actor, node).replies.push_back(reply);
                if !model.delays_replies {
                    self.deliver_reply(actor, node);
                }
            }
            Action::DeliverReply { actor, node } => self.deliver_reply(actor, node),
            Action::Reconnect { actor, node } => {
                self.budget.reconnect_count -= 1;
                *self.get_connection(actor, node) = Connection::default();
                self.get_process(actor)
                    .proposer
                    .handle_connect(DiskId(node as u64));
            }
            Action::CompleteRead { actor } => {
                let read = self.get_process(actor).reads.pop_front();
                let read = read.expect("the action is enabled");
                let source = &self.nodes[read.source.0 as usize];
                let frames = source.replica.read_frames(read.start_lsn, 1);
                self.get_process(actor)
                    .proposer
                    .handle_frames(read, frames, now);
            }
            Action::UpdateConfiguration { actor } => {
                let configuration = self.get_configuration().clone();
                self.get_process(actor)
                    .proposer
                    .update_configuration(configuration);
            }
            Action::Restart { node } => {
                self.budget.restart_count -= 1;
                let node = Arc::make_mut(&mut self.nodes[node]);
                node.recover_acceptor(node.get_confirmation(), now.monotonic);
            }
            Action::RollBack { age } => {
                self.budget.rollback_count -= 1;
                let node = Arc::make_mut(&mut self.nodes[ROLLBACK_NODE]);
                node.roll_back_disk(age, now.monotonic);
                node.copies.retain(|_| self.budget.rollback_count > 0);
            }
            Action::ConfirmFromCatalog { actor } => self.confirm_from_catalog(model, actor),
            Action::Archive { source, node } => self.archive_frames(source, node)?,
            Action::RestartSuccessor => self
                .succession
                .iter_mut()
                .for_each(Succession::restart_process),
            Action::RetireSuccessor => self
                .succession
                .iter_mut()
                .for_each(Succession::retire_designation),
            Action::PublishConfiguration => self.publish_configuration(model),
            Action::Retire { node } => {
                let spec = build_log_spec(self.get_configuration().clone());
                self.handle_request(
                    node,
                    Request::new(&spec, DiskId(node as u64), Command::Query),
                )?;
            }
            Action::Tick => self.advance_time(),
        }
        (0..self.processes.len()).try_for_each(|actor| self.observe_actor(model, actor))?;
        self.check_invariants()
    }

    fn get_process(&mut self, actor: usize) -> &mut Process {
        Arc::make_mut(
            self.processes[actor]
                .as_mut()
                .expect("the actor has started"),
        )
    }

    fn get_connection(&mut self, actor: usize, node: usize) -> &mut Connection {
        Arc::make_mut(&mut self.get_process(actor).connections[node])
    }

    fn start_actor(&mut self, model: &LogModel, actor: usize) {
        if model.designated_actor == Some(actor)
            && !self
                .succession
                .as_mut()
                .is_some_and(Succession::begin_campaign)
        {
            return;
        }
        let spec = build_log_spec(if model.outdated_actor == Some(actor) {
            model.configurations[0].clone()
        } else {
            self.get_configuration().clone()
        });
        let goal = model.actors[actor].goal;
        self.processes[actor] = Some(Arc::new(Process {
            proposer: Proposer::start(spec, goal),
            connections: vec![Arc::default(); self.nodes.len()],
            reads: VecDeque::new(),
            end: None,
            appended_count: 0,
            acknowledged_before_start: match goal {
                Goal::ReachHead { .. } | Goal::FindReadIndex | Goal::Seal { .. } => {
                    self.oracle.acknowledgements.clone()
                }
                _ => Acknowledgements::default(),
            },
        }));
    }

    /// The catalog publishes a writer generation just before the actor that uses it starts, unless
    /// that is the designated one.
    fn confirm_from_catalog(&mut self, model: &LogModel, actor: usize) {
        let actors = model.actors.iter().zip(&self.processes).enumerate();
        let actors = actors.filter(|(index, _)| model.designated_actor != Some(*index));
        let generations = actors.filter_map(|(_, (actor, process))| {
            process.as_ref().and(actor.goal.get_writer_generation())
        });
        let writer_generation = generations.max().expect("a writer is running");
        let generation = self.get_configuration().generation;
        let attestation = self
            .succession
            .as_ref()
            .and_then(Succession::get_attestation);
        let writer = &mut self.get_process(actor).proposer;
        let incarnations = writer.list_unconfirmed_incarnations();
        writer.confirm_from_catalog(
            &incarnations,
            writer_generation,
            generation,
            attestation.as_slice(),
        );
    }

    fn append_frame(&mut self, actor: usize) {
        let process = self.get_process(actor);
        let payload = types::Payload::from_uncompressed("w");
        let end = process
            .proposer
            .append_frame(payload.clone(), Timestamp::ZERO);
        let end = end.expect("the writer is running");
        let previous = process.end.replace(end).expect("the writer has started");
        process.appended_count += 1;
        let frame = Frame {
            term: end.term,
            start_lsn: previous.lsn,
            max_commit_time: Timestamp::ZERO,
            payload,
        };
        Arc::make_mut(&mut self.oracle).record_frame(previous, frame);
    }

    fn deliver_reply(&mut self, actor: usize, node: usize) {
        let now = self.get_now();
        let reply = self.get_connection(actor, node).replies.pop_front();
        let reply = reply.expect("the action is enabled");
        self.get_process(actor)
            .proposer
            .handle_reply(DiskId(node as u64), reply, now);
    }

    /// Timers fire at once. A late timer equals a delay of the requests that it causes.
    fn advance_time(&mut self) {
        self.budget.tick_count -= 1;
        self.time += GRANTED_LEASE_DURATION / 2;
        let now = self.get_now();
        for process in self.processes.iter_mut().flatten() {
            Arc::make_mut(process).proposer.handle_timeout(now);
        }
    }

    fn handle_request(&mut self, node: usize, request: Request) -> Result<Reply, Violation> {
        let context = Context {
            disk: DiskId(node as u64),
            incarnation: Incarnation(self.nodes[node].incarnation_number),
            started_at: self.nodes[node].started_at,
            now: self.get_now(),
            has_space: true,
        };
        let acceptor = &mut Arc::make_mut(&mut self.nodes[node]).acceptor;
        let acceptor = match acceptor {
            Some(acceptor) => acceptor,
            None => match Acceptor::create(&request, &context) {
                Ok(created) => acceptor.insert(created),
                Err(reply) => return Ok(reply),
            },
        };
        let previous_end_lsn = acceptor.get_state().end.lsn;
        let is_synchronize = matches!(request.command, Command::Synchronize { .. });
        let outcome = acceptor.handle_request(request, &context);
        self.has_truncated |= is_synchronize && acceptor.get_state().end.lsn < previous_end_lsn;
        self.store_records(node, &outcome.records)?;
        Ok(outcome.reply)
    }

    fn archive_frames(&mut self, source: usize, node: usize) -> Result<(), Violation> {
        self.budget.archive_count -= 1;
        let archived = self.nodes[source]
            .replica
            .state
            .as_ref()
            .map(|state| state.commit);
        let acceptor = Arc::make_mut(&mut self.nodes[node]).acceptor.as_mut();
        let (acceptor, archived) = acceptor.zip(archived).expect("the action is enabled");
        let record = acceptor.advance_archived(archived);
        self.store_records(node, record.as_slice())
    }

    fn store_records(&mut self, node: usize, records: &[Record]) -> Result<(), Violation> {
        let keeps_copies = node == ROLLBACK_NODE && self.budget.rollback_count > 0;
        let node = Arc::make_mut(&mut self.nodes[node]);
        if keeps_copies && !records.is_empty() {
            node.copies.push(node.replica.clone());
        }
        records
            .iter()
            .for_each(|record| node.replica.apply_record(record));
        require!(
            node.replica.state.as_ref() == node.acceptor.as_ref().map(Acceptor::get_state),
            "the records do not reproduce the acceptor's state: {node:?}"
        );
        Arc::make_mut(&mut self.oracle).check_replica(&node.replica)
    }

    /// Routes the outputs of an actor that has just taken a step, and records its claims.
    fn observe_actor(&mut self, model: &LogModel, actor: usize) -> Result<(), Violation> {
        // A step leaves its actor unshared with the previous state.
        let Some(process) = self.processes[actor].as_mut().and_then(Arc::get_mut) else {
            return Ok(());
        };
        while let Some(output) = process.proposer.take_output() {
            match output {
                Output::Send(request) => {
                    let node = request.disk.0 as usize;
                    let is_explored = match request.command {
                        Command::RenewLease { .. } => model.has_leases,
                        Command::Vote { term } => {
                            term.0 as u32 <= ELECTION_COUNT_MAX || model.budget.rollback_count > 0
                        }
                        _ => true,
                    };
                    if is_explored && !model.partitions.contains(&(actor, node)) {
                        let requests = &mut Arc::make_mut(&mut process.connections[node]).requests;
                        // A query changes no log, and its reply counts only in its own round.
                        requests.retain(|queued| {
                            queued.command != Command::Query || queued.round == request.round
                        });
                        requests.push_back(request);
                    }
                }
                Output::Read(read) => process.reads.push_back(read),
            }
        }
        let oracle = Arc::make_mut(&mut self.oracle);
        let configuration = &process.proposer.get_spec().configuration;
        if let (None, Some(start)) = (process.end, process.proposer.get_writer_start()) {
            process.end = Some(start.end);
            oracle.record_writer_start(start, configuration.generation)?;
        }
        if let Some(commit) = process.proposer.get_commit() {
            oracle.record_acknowledgement(commit, configuration.generation)?;
        }
        if let Some(completion) = process.proposer.get_completion() {
            let acknowledgements = &process.acknowledged_before_start;
            acknowledgements.check_head(completion.read_index, configuration)?;
            oracle.record_commit(completion.commit)?;
            if let Goal::Fence { writer_generation } | Goal::Seal { writer_generation } =
                model.actors[actor].goal
            {
                oracle.record_fence(Term::new(writer_generation, 0));
            }
        }
        Ok(())
    }

    fn check_invariants(&self) -> Result<(), Violation> {
        if let Some(base) = &self.configuration.base {
            self.oracle.check_base(base)?;
        }
        for process in self.processes.iter().flatten() {
            self.oracle.check_lease(&process.proposer, self.time)?;
        }
        self.oracle
            .check_durability(self.get_configuration(), |disk| {
                let node = &self.nodes[disk.0 as usize];
                node.get_confirmation()
                    .is_confirmed()
                    .then_some(&node.replica)
            })
    }
}
