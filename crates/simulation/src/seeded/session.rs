//! A production proposer on a simulated host, with a connection to each member.

use super::{
    RECOVERY_TIMEOUT,
    log_node::{self, LogNode},
    world::{FAULT_PHASE_END, World},
};
use crate::{Violation, oracle::LogOracle, require};
use futures::{channel::oneshot, future::select};
use log_protocol::{Completion, Goal, Output, Proposer, Read, Reply, Request, StopReason};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    pin::pin,
    rc::{Rc, Weak},
    time::Duration,
};
use types::{CLOCK_SKEW_MAX, DiskId, LogSpec, Term};

/// Messages in each direction arrive in order. Once one is lost, so are all later ones, until the
/// connection is replaced.
#[derive(Default)]
struct Connection {
    serial_number: u64,
    is_broken: bool,
    /// The node's incarnation when the connection was made.
    incarnation: Option<u64>,
    last_request_time: Duration,
    last_reply_time: Duration,
}

/// Dropping it crashes the proposer. Its requests in flight still arrive.
pub struct Session {
    world: Rc<World>,
    pub host: usize,
    pub proposer: RefCell<Proposer>,
    connections: RefCell<BTreeMap<DiskId, Connection>>,
    armed_deadline: Cell<Option<Duration>>,
    has_started: Cell<bool>,
    /// When a later writer or fence was first complete, on this host's monotonic clock.
    superseded_at: Cell<Option<Duration>>,
    finished: Cell<Option<oneshot::Sender<()>>>,
}

impl Session {
    pub fn start(world: &Rc<World>, host: usize, spec: LogSpec, goal: Goal) -> Rc<Self> {
        let session = Rc::new(Self {
            world: world.clone(),
            host,
            proposer: RefCell::new(Proposer::start(spec.clone(), goal)),
            connections: RefCell::default(),
            armed_deadline: Cell::default(),
            has_started: Cell::default(),
            superseded_at: Cell::default(),
            finished: Cell::default(),
        });
        world.update_oracle(&spec, |oracle| {
            oracle.sessions.retain(|session| session.strong_count() > 0);
            oracle.sessions.push(Rc::downgrade(&session));
            if let Goal::Write { writer_generation } = goal
                && *oracle.writer_hosts.entry(writer_generation).or_insert(host) != host
            {
                world.check_result(Err(format!(
                    "two hosts have generation {writer_generation}"
                )));
            }
        });
        session.update_proposer(|_| ());
        session
    }

    pub async fn run_goal(
        world: &Rc<World>,
        host: usize,
        spec: &LogSpec,
        goal: Goal,
    ) -> Result<(Completion, LogSpec), StopReason> {
        let session = Self::start(world, host, spec.clone(), goal);
        // A goal on a parked log is complete at its start.
        if !spec.configuration.is_parked() {
            session
                .wait_until_finished(FAULT_PHASE_END + RECOVERY_TIMEOUT)
                .await;
        }
        let stop_reason = session.proposer.borrow().get_stop_reason();
        let completion = session
            .proposer
            .borrow()
            .get_completion()
            .cloned()
            .ok_or_else(|| stop_reason.expect("the run must end before the timeout"))?;
        world.check_result(world.update_oracle(spec, |oracle| {
            if let Goal::Fence { writer_generation } | Goal::Seal { writer_generation } = goal {
                oracle.log.record_fence(Term::new(writer_generation, 0));
            }
            oracle.log.record_commit(completion.commit)
        }));
        world.check_result(session.check_leases());
        let spec = session.proposer.borrow().get_spec().clone();
        Ok((completion, spec))
    }

    pub async fn wait_until_finished(&self, timeout: Duration) {
        let (sender, receiver) = oneshot::channel();
        self.finished.set(Some(sender));
        select(receiver, pin!(self.world.scheduler.sleep(timeout))).await;
    }

    pub fn update_proposer<T>(self: &Rc<Self>, update: impl FnOnce(&mut Proposer) -> T) -> T {
        let mut proposer = self.proposer.borrow_mut();
        let result = update(&mut proposer);
        while let Some(output) = proposer.take_output() {
            match output {
                Output::Send(request) => self.send_request(request),
                Output::Read(read) => self.start_read(proposer.get_spec(), read),
            }
        }
        if let Some(deadline) = proposer.get_deadline() {
            self.arm_timer(deadline);
        }
        if proposer.get_completion().is_some() || proposer.get_stop_reason().is_some() {
            drop(self.finished.take());
        }
        drop(proposer);
        self.world.check_result(self.check_writer());
        result
    }

    fn schedule_event(self: &Rc<Self>, time: Duration, event: impl FnOnce(&Rc<Self>) + 'static) {
        let session = Rc::downgrade(self);
        self.world.schedule_on_host(self.host, time, move |_| {
            session.upgrade().inspect(event);
        });
    }

    fn arm_timer(self: &Rc<Self>, deadline: Duration) {
        if self
            .armed_deadline
            .get()
            .is_none_or(|armed| deadline < armed)
        {
            self.armed_deadline.set(Some(deadline));
            let time = self.world.convert_deadline(self.host, deadline);
            self.schedule_event(time, move |session| {
                if session.armed_deadline.get() == Some(deadline) {
                    session.armed_deadline.set(None);
                    let now = session.world.read_clocks(session.host);
                    session.update_proposer(|proposer| proposer.handle_timeout(now));
                }
            });
        }
    }

    fn is_lost(&self, from_host: usize, to_host: usize) -> bool {
        self.world
            .partitions
            .borrow()
            .contains(&(from_host, to_host))
            || self.world.draw_fault(self.world.profile.message_loss_rate)
    }

    fn send_request(self: &Rc<Self>, request: Request) {
        let (world, disk) = (&self.world, request.disk);
        let node_host = LogNode::get_host(disk);
        let incarnation = world.log_nodes[node_host].borrow().incarnation;
        let mut connections = self.connections.borrow_mut();
        let connection = connections.entry(disk).or_default();
        let serial_number = connection.serial_number;
        let incarnation = *connection.incarnation.get_or_insert(incarnation);
        if connection.is_broken || self.is_lost(self.host, node_host) {
            drop(connections);
            return self.break_connection(disk, serial_number);
        }
        let time = (world.get_time() + world.draw_latency(2)).max(connection.last_request_time);
        connection.last_request_time = time;
        let duplicate_time = world
            .draw_fault(world.profile.reorder_rate)
            .then(|| time + world.draw_duration(0..2000));
        for time in duplicate_time.into_iter().chain([time]) {
            let route = Route {
                session: Rc::downgrade(self),
                disk,
                serial_number,
            };
            let request = request.clone();
            world.schedule_on_host(node_host, time, move |world| {
                let node = world.log_nodes[node_host].borrow();
                let is_open = node.is_running() && node.incarnation == incarnation;
                drop(node);
                if is_open {
                    let handler = Box::new(move |_: &Rc<World>, reply| route.send_reply(reply));
                    log_node::handle_request(world, node_host, request, handler);
                }
            });
        }
    }

    /// The client notices after a delay, and connects again.
    fn break_connection(self: &Rc<Self>, disk: DiskId, serial_number: u64) {
        let mut connections = self.connections.borrow_mut();
        let connection = connections.entry(disk).or_default();
        if connection.serial_number != serial_number
            || std::mem::replace(&mut connection.is_broken, true)
        {
            return;
        }
        let time = self.world.get_time() + self.world.draw_duration(20..300);
        self.schedule_event(time, move |session| {
            let connection = Connection {
                serial_number: serial_number + 1,
                ..Connection::default()
            };
            session.connections.borrow_mut().insert(disk, connection);
            session.update_proposer(|proposer| {
                proposer.handle_disconnect(disk);
                proposer.handle_connect(disk);
            });
        });
    }

    fn start_read(self: &Rc<Self>, spec: &LogSpec, read: Read) {
        let (branch, source_host) = (spec.key.branch, LogNode::get_host(read.source));
        let time = self.world.get_time() + self.world.draw_latency(5);
        self.schedule_event(time, move |session| {
            let (world, host) = (&session.world, session.host);
            let is_lost = session.is_lost(host, source_host) || session.is_lost(source_host, host);
            let node = world.log_nodes[source_host].borrow();
            let replica = node.get_replica(branch).filter(|_| !is_lost);
            let frame_count = world.draw_index(1..40);
            let frames =
                replica.map_or(Vec::new(), |it| it.read_frames(read.start_lsn, frame_count));
            drop(node);
            world.record_event("catch-up read", (branch, read, frames.len()));
            let now = world.read_clocks(host);
            session.update_proposer(|proposer| proposer.handle_frames(read, frames, now));
        });
    }

    /// Records what a running writer tells its clients.
    fn check_writer(&self) -> Result<(), Violation> {
        let proposer = self.proposer.borrow();
        let (Some(start), Some(commit)) = (proposer.get_writer_start(), proposer.get_commit())
        else {
            return Ok(());
        };
        let spec = proposer.get_spec();
        let generation = spec.configuration.generation;
        if !self.has_started.replace(true) {
            self.world
                .record_event("writer start", (spec.key.branch, start));
            self.world.update_oracle(spec, |oracle| {
                oracle.log.record_writer_start(start, generation)
            })?;
        }
        require!(
            commit.max_commit_time <= self.world.get_true_wall_time() + CLOCK_SKEW_MAX * 2,
            "{commit:?} is committed with a time in the future"
        );
        self.world.update_oracle(spec, |oracle| {
            oracle.log.record_acknowledgement(commit, generation)
        })?;
        self.check_leases()
    }

    /// Any writer of this branch may serve a read now, a paused one as soon as it resumes.
    fn check_leases(&self) -> Result<(), Violation> {
        self.world
            .update_oracle(self.proposer.borrow().get_spec(), |oracle| {
                oracle
                    .sessions
                    .iter()
                    .filter_map(Weak::upgrade)
                    .try_for_each(|writer| {
                        let now = self.world.read_clocks(writer.host).monotonic;
                        writer.check_verification(&oracle.log, now)?;
                        oracle.log.check_lease(&writer.proposer.borrow(), now)
                    })
            })
    }

    /// Holds however long the clock stands still, because it compares no durations.
    fn check_verification(&self, oracle: &LogOracle, now: Duration) -> Result<(), Violation> {
        let proposer = self.proposer.borrow();
        let Some((start, verified_time)) = proposer
            .get_writer_start()
            .zip(proposer.get_verified_time())
        else {
            return Ok(());
        };
        if oracle.is_superseded(start.term) {
            let superseded_at = self.superseded_at.get().unwrap_or(now);
            self.superseded_at.set(Some(superseded_at));
            require!(
                verified_time <= superseded_at,
                "stale read: term {} is verified at {verified_time:?}, after {superseded_at:?}",
                start.term
            );
        }
        Ok(())
    }
}

/// Closes the connections to a node that has crashed, or that were attempted while it was down.
pub fn break_connections(world: &World, node_host: usize) {
    let oracles = world.oracles.borrow();
    let sessions = oracles.values().flat_map(|oracle| &oracle.sessions);
    for session in sessions.filter_map(Weak::upgrade) {
        let connections = session.connections.borrow();
        let serial_numbers = connections
            .iter()
            .map(|(disk, connection)| (*disk, connection.serial_number));
        let serial_numbers: Vec<_> = serial_numbers
            .filter(|(disk, _)| LogNode::get_host(*disk) == node_host)
            .collect();
        drop(connections);
        for (disk, serial_number) in serial_numbers {
            session.break_connection(disk, serial_number);
        }
    }
}

/// The way back for one reply.
struct Route {
    session: Weak<Session>,
    disk: DiskId,
    serial_number: u64,
}

impl Route {
    fn send_reply(self, reply: Reply) {
        let Some(session) = self.session.upgrade() else {
            return;
        };
        let world = &session.world;
        if session.is_lost(LogNode::get_host(self.disk), session.host) {
            return session.break_connection(self.disk, self.serial_number);
        }
        let mut connections = session.connections.borrow_mut();
        let connection = connections.entry(self.disk).or_default();
        if connection.serial_number != self.serial_number || connection.is_broken {
            return;
        }
        let mut time = (world.get_time() + world.draw_latency(2)).max(connection.last_reply_time);
        connection.last_reply_time = time;
        if world.draw_fault(world.profile.reorder_rate) {
            time += world.draw_duration(0..500);
        }
        session.schedule_event(time, move |session| {
            let now = session.world.read_clocks(session.host);
            session.update_proposer(|proposer| proposer.handle_reply(self.disk, reply, now));
        });
    }
}
