//! The active side of the protocol: a compute's writer, or one operation of a controller.

mod maintenance;
mod read_index;
mod restarts;
mod writer;

pub use writer::Urgency;

use crate::{
    Answer, Command, LogPosition, Now, Output, Read, Rejection, Reply, Status, StatusVersion,
    TermMap,
    inquiry::Inquiries,
    output::Outbox,
    poll::Poll,
    quorum::Trust,
    replicator::{RETRY_DELAY, Replicator},
};
use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};
use types::{CLOCK_SKEW_MAX, DiskId, Frame, LogConfiguration, LogSpec, Term};

/// The timeout doubles each time it expires, so that even the largest frame is copied in the end.
const TRANSFER_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const TRANSFER_TIMEOUT_MAX: Duration = Duration::from_secs(8);

/// Each `writer_generation` must be one that the catalog has published.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Goal {
    /// Wins a term of this generation, commits the recovered tail, and then appends.
    Write { writer_generation: u32 },
    /// Finds the highest archived position in a quorum.
    GetArchived,
    /// Finds a committed position at or above every commit acknowledged before the start.
    ReachHead { writer_generation: u32 },
    /// Finds a position at or above every commit acknowledged before the start, with one query. It may be undecided.
    FindReadIndex,
    /// Makes it safe to replace the joint configuration by its `next_members`.
    SynchronizeMembers { writer_generation: u32 },
    /// Confirms every member whose disk is not lost.
    ConfirmMembers { writer_generation: u32 },
    /// Ensures that no writer of a lower generation commits or holds a lease any more.
    Fence { writer_generation: u32 },
    /// Fixes the end of a log whose configuration is sealed, by winning a term that writes nothing.
    /// That also fences the earlier writers, and outranks every tail that only a minority holds.
    Seal { writer_generation: u32 },
}

impl Goal {
    pub fn get_writer_generation(self) -> Option<u32> {
        match self {
            Self::Write { writer_generation }
            | Self::ReachHead { writer_generation }
            | Self::SynchronizeMembers { writer_generation }
            | Self::ConfirmMembers { writer_generation }
            | Self::Fence { writer_generation }
            | Self::Seal { writer_generation } => Some(writer_generation),
            Self::GetArchived | Self::FindReadIndex => None,
        }
    }
}

/// An elected writer's term, and the committed end of the log that it continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct WriterStart {
    pub term: Term,
    pub end: LogPosition,
}

/// The result of any goal other than `Write`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Completion {
    /// The highest term in the quorum that answered.
    pub term: Term,
    /// Committed. For `ReachHead`, it is the head.
    pub commit: LogPosition,
    /// That of `FindReadIndex`. For the other goals, the LSN of `commit`.
    pub read_index: types::Lsn,
    /// Only from `FindReadIndex`: no writer of a lower generation can answer a request, and no higher one was elected.
    pub sole_writer_generation: Option<u32>,
    pub archived: LogPosition,
    /// The members that know `commit` to be committed, and so can archive it.
    pub holders: Vec<DiskId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum StopReason {
    #[error("the writer is fenced by term {term}")]
    Fenced { term: Term },
    #[error("the branch's log is parked, and only a controller with the object store can wake it")]
    Sealed,
    #[error("the log is deleted")]
    Deleted,
    #[error("the wall clock differs from the log nodes' clocks by more than {CLOCK_SKEW_MAX:?}")]
    ClockSkew,
    #[error("log configuration {generation} has superseded the requested one")]
    ConfigurationSuperseded { generation: u32 },
    #[error("the election of term {term} was abandoned, and only a new writer generation ends it")]
    ElectionAbandoned { term: Term },
    #[error("the writer is closed")]
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Polling(Poll),
    Replicating(Replicator),
    /// Polls again at `Proposer::timer`.
    BackingOff,
    Releasing(Poll),
    Completed(Completion),
    Stopped(StopReason),
}

/// After each input, the driver takes the outputs and arms a timer for `get_deadline`. It reports
/// every new connection, because the proposer retransmits only then. An idle writer has no deadline.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposer {
    goal: Goal,
    outbox: Outbox,
    phase: Phase,
    highest_term: Term,
    /// When to abandon the phase and poll again.
    timer: Option<Duration>,
    transfer_timeout: Duration,
    /// Set once a writer's term is established.
    writer_start: Option<WriterStart>,
    /// A term whose election was unfinished at the last query, and when that was first seen.
    unfinished_election: Option<(Term, Duration)>,
    inquiries: Inquiries,
    /// When to poll the unconfirmed members.
    inquiry_timer: Option<Duration>,
    /// Each was seen before the current round began.
    known_versions: BTreeSet<(DiskId, StatusVersion)>,
    /// The lost disks that the caller has declared.
    destroyed_disks: BTreeSet<DiskId>,
}

impl Proposer {
    pub fn start(spec: LogSpec, goal: Goal) -> Self {
        let mut proposer = Self {
            goal,
            outbox: Outbox {
                spec,
                trust: Trust::default(),
                round: 0,
                queue: VecDeque::new(),
            },
            phase: Phase::BackingOff,
            highest_term: Term::ZERO,
            timer: None,
            transfer_timeout: TRANSFER_TIMEOUT_MIN,
            writer_start: None,
            unfinished_election: None,
            inquiries: Inquiries::default(),
            inquiry_timer: None,
            known_versions: BTreeSet::new(),
            destroyed_disks: BTreeSet::new(),
        };
        proposer.restart_poll();
        proposer
    }

    pub fn get_spec(&self) -> &LogSpec {
        &self.outbox.spec
    }

    pub fn take_output(&mut self) -> Option<Output> {
        self.outbox.queue.pop_front()
    }

    pub fn get_completion(&self) -> Option<&Completion> {
        match &self.phase {
            Phase::Completed(completion) => Some(completion),
            _ => None,
        }
    }

    pub fn get_stop_reason(&self) -> Option<StopReason> {
        match self.phase {
            Phase::Stopped(reason) => Some(reason),
            _ => None,
        }
    }

    /// Returns the monotonic time at which to call `handle_timeout`.
    pub fn get_deadline(&self) -> Option<Duration> {
        let replicator_deadline = self.get_replicator().and_then(Replicator::get_deadline);
        let inquiry_deadline = self.inquiry_timer.filter(|_| self.is_waiting());
        [self.timer, replicator_deadline, inquiry_deadline]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn handle_timeout(&mut self, now: Now) {
        if let Phase::Replicating(replicator) = &mut self.phase {
            replicator.handle_timeout(now, &mut self.outbox);
        }
        self.handle_inquiry_timeout(now);
        if self.timer.take_if(|time| *time <= now.monotonic).is_some() {
            self.handle_phase_timeout(now);
        }
    }

    fn handle_phase_timeout(&mut self, now: Now) {
        if let Phase::Replicating(replicator) = &self.phase {
            if matches!(self.goal, Goal::Write { .. } | Goal::Seal { .. })
                && replicator.is_tail_copied(&self.outbox)
            {
                // Only an earlier writer's lease is left to wait for.
                self.timer = Some(now.monotonic + self.transfer_timeout);
                return;
            }
            self.transfer_timeout = (self.transfer_timeout * 2).min(TRANSFER_TIMEOUT_MAX);
        }
        self.restart_poll();
    }

    /// Requests sent to this member before now may have been lost.
    pub fn handle_connect(&mut self, disk: DiskId) {
        if !self.is_finished() {
            self.inquiries.resend_commands(disk, &mut self.outbox);
        }
        match &mut self.phase {
            Phase::Polling(poll) | Phase::Releasing(poll) => {
                if self.outbox.list_disks().contains(&disk) {
                    poll.resend_command(disk, &mut self.outbox);
                }
            }
            Phase::Replicating(replicator) => replicator.handle_connect(disk, &mut self.outbox),
            Phase::BackingOff | Phase::Completed(_) | Phase::Stopped(_) => {}
        }
    }

    pub fn handle_disconnect(&mut self, disk: DiskId) {
        if let Phase::Replicating(replicator) = &mut self.phase {
            replicator.handle_disconnect(disk);
        }
    }

    pub fn handle_frames(&mut self, read: Read, frames: Vec<Frame>, now: Now) {
        if let Phase::Replicating(replicator) = &mut self.phase {
            replicator.handle_frames(read, frames, now, &mut self.outbox);
        }
    }

    /// Ignores a configuration that is not newer than the current one.
    pub fn update_configuration(&mut self, configuration: LogConfiguration) {
        let generation = configuration.generation;
        if generation <= self.outbox.spec.configuration.generation || self.is_finished() {
            return;
        }
        self.outbox.spec.configuration = configuration;
        self.inquiries = Inquiries::default();
        match self.goal {
            Goal::Write { .. } if self.outbox.spec.configuration.is_sealed => self.restart_poll(),
            Goal::SynchronizeMembers { .. } | Goal::Seal { .. } => {
                self.enter_phase(Phase::Stopped(StopReason::ConfigurationSuperseded {
                    generation,
                }));
            }
            _ => self.discard_replies(),
        }
    }

    /// Forgets every reply that has not completed a quorum yet, and sends the requests again.
    fn discard_replies(&mut self) {
        match (self.goal, &mut self.phase) {
            (Goal::Write { .. }, Phase::Replicating(replicator)) => {
                replicator.reset_peers(&mut self.outbox);
            }
            (_, Phase::Releasing(poll)) => {
                *poll = Poll::start(poll.command.clone(), &mut self.outbox);
            }
            _ => self.restart_poll(),
        }
    }

    /// `reply` must answer a request of this proposer.
    pub fn handle_reply(&mut self, disk: DiskId, reply: Reply, now: Now) {
        if self.is_finished() {
            return;
        }
        match reply {
            Reply::Answered {
                round,
                status,
                configuration,
                answer,
            } => {
                self.highest_term = self.highest_term.max(status.term);
                if let Some(configuration) = configuration {
                    self.update_configuration(*configuration);
                }
                // Votes, acknowledgements and leases count only in the configuration they name.
                if status.generation == self.outbox.spec.configuration.generation
                    && !self.is_finished()
                    && self.admit_reply(disk, round, &status, &answer, now)
                {
                    self.handle_answer(disk, status, answer, now);
                }
            }
            Reply::WrongDisk => self.handle_lost_disk(disk),
            Reply::SpecRequired => self.handle_connect(disk),
            Reply::Deleted => self.enter_phase(Phase::Stopped(StopReason::Deleted)),
        }
    }

    fn handle_answer(&mut self, disk: DiskId, status: Status, answer: Answer, now: Now) {
        match &mut self.phase {
            Phase::Polling(poll) => {
                poll.record_answer(disk, status, answer);
                match poll.command {
                    Command::Vote { term } => self.check_election(term, now),
                    _ => self.check_query(now),
                }
            }
            Phase::Replicating(replicator) => {
                let is_stale = answer == Answer::Rejected(Rejection::StaleTermMap);
                if is_stale || status.term > replicator.term {
                    return self.handle_preemption(now);
                }
                let has_progressed =
                    replicator.handle_answer(disk, &status, &answer, now, &mut self.outbox);
                self.check_replication(has_progressed, now);
            }
            Phase::Releasing(poll) => {
                poll.record_answer(disk, status, answer);
                if poll.has_quorum(&self.outbox.spec.configuration) {
                    self.enter_phase(Phase::Stopped(StopReason::Closed));
                }
            }
            Phase::BackingOff | Phase::Completed(_) | Phase::Stopped(_) => {}
        }
    }

    fn check_election(&mut self, term: Term, now: Now) {
        let Phase::Polling(poll) = &self.phase else {
            return;
        };
        let configuration = &self.outbox.spec.configuration;
        if self.highest_term > term || !poll.can_reach_quorum(configuration) {
            self.handle_preemption(now);
        } else if let Some((best, mut term_map)) = poll.find_best_log(&self.outbox) {
            term_map.start_term(term, best.end);
            self.start_replication(term_map, &best, now);
        } else if !poll.refusals.is_empty() {
            self.timer.get_or_insert(now.monotonic + RETRY_DELAY);
        }
    }

    fn start_replication(&mut self, term_map: TermMap, best: &Status, now: Now) {
        let replicator = Replicator::start(term_map, best, &mut self.outbox);
        self.enter_phase(Phase::Replicating(replicator));
        self.check_replication(true, now);
    }

    /// The only holder of the recovered tail can fail or be removed before the tail is copied, so
    /// a proposer whose transfer makes no progress polls again.
    fn check_replication(&mut self, has_progressed: bool, now: Now) {
        if has_progressed && self.writer_start.is_none() {
            self.timer = Some(now.monotonic + self.transfer_timeout);
        }
        match self.goal {
            Goal::Write { .. } => self.check_writer(now),
            _ => self.check_maintenance(),
        }
    }

    /// An established writer stops, a starting one campaigns again, and a controller yields.
    fn handle_preemption(&mut self, now: Now) {
        match (self.goal, self.writer_start) {
            (Goal::Write { .. }, Some(_)) => self.stop_as_fenced(),
            (Goal::Write { .. }, None) => self.restart_poll(),
            _ => self.back_off(now),
        }
    }

    fn restart_poll(&mut self) {
        let configuration = &self.outbox.spec.configuration;
        match self.goal {
            Goal::Write { .. } if configuration.is_sealed => {
                self.enter_phase(Phase::Stopped(StopReason::Sealed));
            }
            _ if configuration.is_parked() => self.complete_at_base(),
            Goal::Write { writer_generation } | Goal::Seal { writer_generation }
                if self.highest_term.get_writer_generation() > writer_generation =>
            {
                self.stop_as_fenced();
            }
            Goal::Write { writer_generation } | Goal::Seal { writer_generation } => {
                self.start_election(Term::new(writer_generation, 1));
            }
            Goal::Fence { writer_generation } => {
                // No writer uses election count 0. The query reports the effect of the vote.
                let term = Term::new(writer_generation, 0);
                Poll::start(Command::Vote { term }, &mut self.outbox);
                self.start_poll(Command::Query);
            }
            _ => self.start_poll(Command::Query),
        }
    }

    fn start_election(&mut self, lowest_term: Term) {
        let term = lowest_term.max(Term(self.highest_term.0 + 1));
        self.highest_term = term;
        self.start_poll(Command::Vote { term });
    }

    fn start_poll(&mut self, command: Command) {
        let poll = Poll::start(command, &mut self.outbox);
        self.enter_phase(Phase::Polling(poll));
    }

    fn back_off(&mut self, now: Now) {
        self.enter_phase(Phase::BackingOff);
        self.timer = Some(now.monotonic + RETRY_DELAY);
    }

    fn stop_as_fenced(&mut self) {
        let term = self.highest_term;
        self.enter_phase(Phase::Stopped(StopReason::Fenced { term }));
    }

    fn enter_phase(&mut self, phase: Phase) {
        self.phase = phase;
        self.timer = None;
    }

    fn is_finished(&self) -> bool {
        matches!(self.phase, Phase::Completed(_) | Phase::Stopped(_))
    }

    fn get_replicator(&self) -> Option<&Replicator> {
        match &self.phase {
            Phase::Replicating(replicator) => Some(replicator),
            _ => None,
        }
    }
}
