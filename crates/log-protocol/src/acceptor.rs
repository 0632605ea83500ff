//! A log node's side of the protocol, for one log.

use crate::{
    AcceptorState, Answer, Command, Confirmation, InvariantViolation, LEASE_DURATION, LogPosition,
    Now, Record, Rejection, Reply, Request, Status, TermMap, lease::GrantedLease,
};
use std::time::Duration;
use types::{CLOCK_SKEW_MAX, DiskId, Frame, Incarnation, LogSpec, Lsn, Term};

/// What an acceptor needs to know about its node.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    pub disk: DiskId,
    pub incarnation: Incarnation,
    /// The monotonic time at which `incarnation` began.
    pub started_at: Duration,
    pub now: Now,
    /// False refuses frames. Other records are small and must still be accepted.
    pub has_space: bool,
}

/// The effects of one request.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub struct Outcome {
    /// To be appended to the journal, in order.
    pub records: Vec<Record>,
    /// To be sent only once every `State` and `Frames` record that this acceptor has produced so
    /// far is durable, those of earlier requests included.
    pub reply: Reply,
}

/// Its state runs ahead of the disk: it changes when a record is produced, not when it is durable.
/// It needs no timer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Acceptor {
    state: AcceptorState,
    /// Whether `state` has changes that no record describes yet.
    is_dirty: bool,
    lease: GrantedLease,
    confirmation: Confirmation,
}

impl Acceptor {
    /// Creates the acceptor that handles `request`, on a node that has no state for its log.
    #[expect(clippy::result_large_err, reason = "the error is sent as it is")]
    pub fn create(request: &Request, context: &Context) -> Result<Self, Reply> {
        if request.disk != context.disk {
            return Err(Reply::WrongDisk);
        }
        let spec = request.spec.as_deref().ok_or(Reply::SpecRequired)?;
        let confirmation =
            Confirmation::from_configuration(context.incarnation, &spec.configuration);
        Ok(Self {
            state: AcceptorState::new(spec.clone()),
            is_dirty: true,
            lease: if confirmation.is_confirmed() {
                GrantedLease::default()
            } else {
                // The disk may be a copy from before the log's creation.
                GrantedLease::assume_after_restart(Term::ZERO, context.started_at)
            },
            confirmation,
        })
    }

    /// Resumes from the durable `state`. `started_at` is the monotonic time of the node's start,
    /// and `confirmation` must belong to the incarnation that began then.
    pub fn recover(
        state: AcceptorState,
        mut confirmation: Confirmation,
        started_at: Duration,
    ) -> Self {
        assert_eq!(state.check_invariants(), Ok(()), "{state:?}");
        // After a kill, `state` can be one journal write ahead of `confirmation`.
        confirmation.confirm_if_initial(&state.spec.configuration);
        Self {
            lease: GrantedLease::assume_after_restart(state.term, started_at),
            state,
            confirmation,
            is_dirty: false,
        }
    }

    /// Frames below `commit` may be archived and served to readers, even before they are durable
    /// on this node. A `Record::State` of this value replaces all earlier records but the frames.
    pub fn get_state(&self) -> &AcceptorState {
        &self.state
    }

    pub fn get_confirmation(&self) -> Confirmation {
        self.confirmation
    }

    pub fn handle_request(&mut self, request: Request, context: &Context) -> Outcome {
        let mut records = Vec::new();
        let reply = if request.disk == context.disk {
            self.build_reply(request, context, &mut records)
        } else {
            Reply::WrongDisk
        };
        records.extend(self.take_state_record());
        Outcome { records, reply }
    }

    /// Notes that the archive holds the whole log up to `archived`, whoever uploaded it. A log
    /// that is shorter, or has diverged below that position, skips ahead to it.
    #[must_use]
    pub fn advance_archived(&mut self, archived: LogPosition) -> Option<Record> {
        if !self.state.is_deleted {
            self.apply_archived(archived);
        }
        self.take_state_record()
    }

    pub fn get_status(&self, now: Duration) -> Status {
        let state = &self.state;
        Status {
            generation: state.spec.configuration.generation,
            version: self.confirmation.version,
            is_confirmed: self.confirmation.is_confirmed(),
            term: state.term,
            is_synchronized: state.is_synchronized(),
            last_log_term: state.get_last_log_term(),
            end: state.end,
            commit: state.commit,
            archived: state.get_archived(),
            prior_term_lease: self.lease.get_prior_term_remainder(state.term, now),
            prior_configuration_lease: self.lease.get_prior_configuration_remainder(now),
        }
    }

    fn take_state_record(&mut self) -> Option<Record> {
        std::mem::take(&mut self.is_dirty).then(|| {
            assert_eq!(self.state.check_invariants(), Ok(()), "{:?}", self.state);
            Record::State(Box::new(self.state.clone()))
        })
    }

    /// Replaces the state, unless the message from which `next` results contradicts it.
    fn replace_state(&mut self, next: AcceptorState) -> Result<(), InvariantViolation> {
        self.state.check_transition(&next)?;
        (self.state, self.is_dirty) = (next, true);
        Ok(())
    }

    fn build_reply(
        &mut self,
        request: Request,
        context: &Context,
        records: &mut Vec<Record>,
    ) -> Reply {
        if request.command == Command::Delete && !self.state.is_deleted {
            self.state.discard_log();
            self.state.is_deleted = true;
            self.is_dirty = true;
        }
        if self.state.is_deleted {
            return Reply::Deleted;
        }
        if request.generation > self.state.spec.configuration.generation {
            match request.spec {
                Some(spec) if spec.configuration.generation == request.generation => {
                    self.install_spec(*spec, context.disk)
                }
                _ => return Reply::SpecRequired,
            }
        }
        let is_outdated = request.generation < self.state.spec.configuration.generation;
        let result = if self.is_member(context.disk) {
            self.execute_command(request.command, is_outdated, context, records)
        } else {
            Err(Rejection::NotMember)
        };
        let rank = (self.state.get_last_log_term(), self.state.end.lsn);
        self.confirmation.confirm_if_reached(rank);
        let configuration = &self.state.spec.configuration;
        Reply::Answered {
            round: request.round,
            status: self.get_status(context.now.monotonic),
            configuration: is_outdated.then(|| Box::new(configuration.clone())),
            answer: result.unwrap_or_else(Answer::Rejected),
        }
    }

    fn is_member(&self, disk: DiskId) -> bool {
        let mut members = self.state.spec.configuration.iter_members();
        members.any(|member| member.disk == disk)
    }

    /// A removed member keeps the configuration, so that it can redirect outdated writers. A member
    /// that has missed the parking of its log may hold frames past the base, which never committed.
    fn install_spec(&mut self, spec: LogSpec, disk: DiskId) {
        self.confirmation.confirm_if_initial(&spec.configuration);
        let has_new_base = spec.configuration.base != self.state.spec.configuration.base;
        self.state.spec = spec;
        self.lease.note_configuration_change();
        self.is_dirty = true;
        if has_new_base || !self.is_member(disk) {
            self.state.discard_log();
        }
    }

    fn execute_command(
        &mut self,
        command: Command,
        is_outdated: bool,
        context: &Context,
        records: &mut Vec<Record>,
    ) -> Result<Answer, Rejection> {
        match command {
            Command::Query => Ok(Answer::TermMap(self.state.term_map.clone())),
            Command::Vote { term } if term <= self.state.term => Err(Rejection::StaleTerm),
            Command::Vote { term } => {
                self.raise_term(term);
                Ok(Answer::VoteGranted(self.state.term_map.clone()))
            }
            Command::Synchronize { term_map, .. } => self.synchronize_log(term_map),
            Command::Append {
                term,
                frames,
                commit,
                archived,
            } => {
                self.require_synchronized(term)?;
                self.apply_archived(archived);
                records.extend(self.take_state_record());
                self.require_synchronized(term)?;
                let result = self.append_frames(frames, context, records);
                records.extend(self.advance_commit(commit));
                result
            }
            Command::RenewLease {
                term,
                requested_at,
                duration,
            } => {
                self.require_synchronized(term)?;
                let duration = duration.min(LEASE_DURATION);
                self.lease
                    .grant_to_term(term, duration, context.now.monotonic);
                Ok(Answer::LeaseGranted {
                    requested_at,
                    duration,
                    granted_at: context.now.wall,
                })
            }
            Command::ReleaseLease { term } => {
                // An unconfirmed member may have forgotten a lease of a higher term.
                if self.confirmation.is_confirmed() {
                    self.lease.release_term(term);
                }
                Ok(Answer::LeaseReleased)
            }
            Command::InspectLease => Ok(Answer::LeaseInspected {
                is_expired: self.lease.is_expired(context.now.monotonic),
            }),
            Command::Inquire { incarnation } => {
                self.confirmation.record_inquiry(incarnation);
                Ok(Answer::Inquired(incarnation))
            }
            Command::Confirm {
                incarnation,
                term,
                rank,
            } => {
                // The members of a sealed configuration do not know what a later one has committed.
                if incarnation == context.incarnation
                    && !is_outdated
                    && !self.state.spec.configuration.is_sealed
                    && !self.confirmation.is_confirmed()
                {
                    self.raise_term(term);
                    self.lease.raise_holder_term(term);
                    self.confirmation.require_rank(rank);
                }
                Ok(Answer::ConfirmationReceived)
            }
            Command::Delete => unreachable!("build_reply handles Delete"),
        }
    }

    fn raise_term(&mut self, term: Term) {
        self.is_dirty |= term > self.state.term;
        self.state.term = self.state.term.max(term);
    }

    fn require_synchronized(&self, term: Term) -> Result<(), Rejection> {
        if term < self.state.term {
            Err(Rejection::StaleTerm)
        } else if term > self.state.term || !self.state.is_synchronized() {
            Err(Rejection::NotSynchronized)
        } else {
            Ok(())
        }
    }

    fn synchronize_log(&mut self, mut term_map: TermMap) -> Result<Answer, Rejection> {
        let term = term_map.get_writer_term().ok_or(Rejection::StaleTermMap)?;
        match self.require_synchronized(term) {
            Err(Rejection::NotSynchronized) => {}
            result => return result.map(|()| Answer::Accepted),
        }
        let mut state = self.state.clone();
        if term_map.check_invariants().is_err()
            || (state.commit.lsn >= term_map.get_archived().lsn
                && !term_map.contains_position(state.commit))
        {
            return Err(Rejection::StaleTermMap);
        }
        match state.term_map.find_common_position(state.end, &term_map) {
            Some(common) => {
                state.end = common;
                state.commit.advance_to(term_map.get_archived());
            }
            None => state.skip_to(term_map.get_archived()),
        }
        term_map.advance_archived(state.get_archived());
        state.term_map = term_map;
        state.term = term;
        self.replace_state(state)
            .map_err(|_| Rejection::StaleTermMap)?;
        Ok(Answer::Accepted)
    }

    /// Ignores a position that contradicts a commit, and so trims nothing for it.
    fn apply_archived(&mut self, archived: LogPosition) {
        if archived.lsn <= self.state.get_archived().lsn {
            return;
        }
        let mut state = self.state.clone();
        let is_contained = state.term_map.contains_position(archived);
        if is_contained {
            state.term_map.advance_archived(archived)
        } else if archived.lsn > state.commit.lsn {
            state.term_map = TermMap::new(archived)
        } else {
            return;
        }
        if !is_contained || archived.lsn > state.end.lsn {
            state.skip_to(archived);
        }
        state.commit.advance_to(archived);
        state.term = state.term.max(archived.term);
        let _ = self.replace_state(state);
    }

    /// Appends all frames that are not stored yet, or none.
    fn append_frames(
        &mut self,
        mut frames: Vec<Frame>,
        context: &Context,
        records: &mut Vec<Record>,
    ) -> Result<Answer, Rejection> {
        let state = &mut self.state;
        frames.retain(|frame| frame.get_end_lsn() > state.end.lsn);
        if frames.is_empty() {
            return Ok(Answer::Accepted);
        }
        let mut end = state.end;
        for frame in &frames {
            let frame_end = LogPosition::from_frame_end(frame);
            if frame.start_lsn != end.lsn
                || frame.max_commit_time < end.max_commit_time
                || !state.term_map.contains_position(frame_end)
            {
                return Err(Rejection::Gap);
            }
            // A recovered frame may be committed already, so only new ones can be refused.
            let latest_time = (context.now.wall + CLOCK_SKEW_MAX).max(end.max_commit_time);
            if frame.term == state.term && frame.max_commit_time > latest_time {
                return Err(Rejection::CommitTimeInFuture);
            }
            end = frame_end;
        }
        if !context.has_space {
            return Err(Rejection::DiskFull);
        }
        state.end = end;
        records.push(Record::Frames(frames));
        Ok(Answer::Accepted)
    }

    fn advance_commit(&mut self, commit: LogPosition) -> Option<Record> {
        let state = &mut self.state;
        let commit = std::cmp::min_by_key(commit, state.end, |position| -> Lsn { position.lsn });
        (state.term_map.contains_position(commit) && state.commit.advance_to(commit))
            .then_some(Record::Commit(commit))
    }
}
